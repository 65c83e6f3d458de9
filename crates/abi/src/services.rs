//! Methods of the objects that the kernel implements. Components and operators call them like any
//! other object. A refusal is a `Failed` rejection whose error is a [`ServiceError`].

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{
    Incarnation, ModuleHash, Value,
    codec::{Slot, nested_value},
};

/// `Spawner.spawn(SpawnArguments) -> Spawned`
pub const SPAWN: &str = "spawn";
/// `Spawner.cancel_spawn(KeyArguments) -> SpawnStatus`: refuses, from now on, the spawn with this
/// key in the shard of the calling session. Operators only.
pub const CANCEL_SPAWN: &str = "cancel_spawn";
/// `Admin.upgrade(UpgradeArguments) -> UpgradeReport`
pub const UPGRADE: &str = "upgrade";
/// `Admin.cancel_upgrade(KeyArguments) -> null`: refuses later upgrades with this key.
pub const CANCEL_UPGRADE: &str = "cancel_upgrade";
/// `Admin.terminate(TerminateArguments) -> null`
pub const TERMINATE: &str = "terminate";
/// `Admin.terminate_tree(TerminateArguments) -> null`: also ends every descendant. Operators only.
pub const TERMINATE_TREE: &str = "terminate_tree";
/// `Admin.suspend({}) -> null`
pub const SUSPEND: &str = "suspend";
/// `Admin.resume({}) -> null`
pub const RESUME: &str = "resume";
/// `Admin.skip(SkipArguments) -> SkipReport`: turns the event whose trap has suspended the component, or that
/// waits without a time limit, into a dead letter, and resumes.
pub const SKIP: &str = "skip";
/// `Admin.migrate({}) -> u64`: migrates every old record in the background; returns their count.
pub const MIGRATE: &str = "migrate";
/// `Admin.redeliver_dead_letter(DeadLetterArguments) -> null`
pub const REDELIVER_DEAD_LETTER: &str = "redeliver_dead_letter";
/// `Admin.discard_dead_letter(DeadLetterArguments) -> null`
pub const DISCARD_DEAD_LETTER: &str = "discard_dead_letter";
/// `Admin.move(MoveArguments) -> MoveReport`: moves the component to another shard.
pub const MOVE: &str = "move";

pub const DEFAULT_MAX_PAUSE_MS: u64 = 250;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpawnArguments {
    pub module: ModuleHash,
    /// Passed to `start`.
    #[serde(with = "nested_value")]
    pub arguments: Value,
    pub labels: BTreeMap<String, String>,
    pub placement: Placement,
    /// Identifies this request for `cancel_spawn`. A shard creates one component for each key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyArguments {
    pub key: String,
}

/// What became of a spawn with a key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SpawnStatus {
    /// It has created no component, and never will.
    Cancelled,
    /// It has been admitted, and its `start` has yet to commit or fail.
    Pending,
    /// The ID of the component that it created.
    Committed(String),
}

/// The shard of a new component. `R` is how the caller designates another component.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Placement<R = Slot> {
    /// The kernel chooses among the shards that are not dedicated.
    #[default]
    Any,
    /// Automatic placement never moves the component.
    Shard(u32),
    /// The shard of this reference's component, even a dedicated one. The new component does not get the reference.
    Near(R),
    /// Like `Shard`, but automatic placement may move the component.
    InitialShard(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spawned {
    pub root: Slot,
    pub admin: Slot,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpgradeArguments {
    /// `None` rolls back to the previous module.
    pub module: Option<ModuleHash>,
    /// Passed to `start`.
    #[serde(with = "nested_value")]
    pub arguments: Value,
    pub options: UpgradeOptions,
    /// Kept in the component's history, where the requester can recognize its own upgrade.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct UpgradeOptions {
    /// Run the checks and `start`, report, and discard every effect.
    pub dry_run: bool,
    pub allow_removed_methods: bool,
    /// The requester states that the defaults which the check cannot compare are unchanged.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub confirm_defaults: bool,
    /// Refuse unless this is the current incarnation.
    pub expected_incarnation: Option<Incarnation>,
}

/// What an upgrade did or, in a dry run, would do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpgradeReport {
    pub previous_module: ModuleHash,
    pub module: ModuleHash,
    /// The new incarnation.
    pub incarnation: Incarnation,
    /// Interface and schema differences, one sentence each.
    pub changes: Vec<String>,
    /// Sentences that start with `irreversible`, `depends on live records`, `a rollback needs`,
    /// `kept in place` or `unchecked`.
    #[serde(default)]
    pub warnings: Vec<String>,
    pub rejected_promise_count: u64,
    pub abandoned_object_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TerminateArguments {
    pub reason: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeadLetterArguments {
    pub sequence: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MoveArguments {
    pub shard: u32,
    /// The move is refused if it would stop the component for longer. `None` is [`DEFAULT_MAX_PAUSE_MS`].
    #[serde(default)]
    pub max_pause_ms: Option<u64>,
    /// Automatic placement then leaves the component in `shard`.
    #[serde(default)]
    pub pin: bool,
}

impl MoveArguments {
    /// A move with the default limit on its pause, after which the component stays in `shard`.
    pub fn new(shard: u32) -> Self {
        Self { shard, max_pause_ms: None, pin: true }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MoveReport {
    /// Equals `shard` if the component was there already.
    pub previous_shard: u32,
    pub shard: u32,
    /// How long the component was stopped, by the clocks of both shards.
    pub pause_us: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct SkipArguments {
    /// The event's number, which the component's queue reports. It is required while the component has the dead
    /// letter of its last skip, so that a repeated request skips no second event.
    pub trap: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SkipReport {
    /// The sequence number of the skipped event's dead letter.
    pub dead_letter: u64,
    /// An earlier request has skipped it, and this one changed nothing.
    pub is_repetition: bool,
}

/// A definite refusal: nothing changed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum ServiceError {
    #[error("module={module} is not in the module registry")]
    UnknownModule { module: ModuleHash },
    #[error("invalid module: {message}")]
    InvalidModule { message: String },
    /// Decided from the sender's copy of the cluster map, which may lack a shard that was just added.
    #[error("shard={shard} does not exist")]
    UnknownShard { shard: u32 },
    #[error("incompatible module: {}", .problems.join("; "))]
    Incompatible { problems: Vec<String> },
    #[error("start failed: {message}")]
    StartFailed { message: String },
    #[error("expected incarnation={expected}, but the current incarnation={actual}")]
    IncarnationMismatch { expected: Incarnation, actual: Incarnation },
    #[error("the component has no previous module")]
    NoPreviousModule,
    #[error("the component has terminated")]
    AlreadyTerminated,
    #[error("no dead letter has sequence={sequence}")]
    UnknownDeadLetter { sequence: u64 },
    #[error("migration failed: {message}")]
    MigrationFailed { message: String },
    #[error("the request was cancelled")]
    Cancelled,
    #[error(
        "the move would pause the component for estimated_ms={estimated_ms}, above max_pause_ms={max_pause_ms}"
    )]
    PauseTooLong { estimated_ms: u64, max_pause_ms: u64 },
    /// The component has stayed in its shard, and the request can be repeated.
    #[error("the move was aborted: {message}")]
    MoveAborted { message: String },
    #[error("nothing was skipped: {message}")]
    SkipRefused { message: String },
}
