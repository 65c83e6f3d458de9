//! Operations of a durable client session.
//!
//! A session lives in one shard and has its own reference table. A call to a component of that
//! shard takes one commit; a call to another shard travels over a channel and takes three.

use std::{num::NonZeroU32, ops::Range, time::Duration};

use serde::{Deserialize, Serialize};
use vatwork_abi::{LocalName, Value};

use crate::{ComponentId, ProcessId, TraceId};

/// Starts a key that only deduplicates the resends of one request. Nobody repeats it later, so such
/// a command keeps no idle session from expiring, and nobody opens such a session again.
pub const SINGLE_USE_KEY_PREFIX: &str = "\0";

/// A shard remembers a key's expiry at least this long, whatever its session's idle timeout was.
pub const MIN_EXPIRY_RETENTION: Duration = Duration::from_secs(3600);

const SESSIONLESS_KEY_PREFIX: &str = "http ";

/// The key of the session that stores a client's sessionless keyed HTTP requests to `component`. No
/// caller can use the names in their outcomes, so each name lasts only as long as its results.
pub fn format_sessionless_key(component: ComponentId) -> String {
    format!("{SESSIONLESS_KEY_PREFIX}{component}")
}

/// The key of the session that `vatwork call` opens for `--session name`.
pub fn format_command_line_key(name: &str) -> String {
    format!("cli {name}")
}

/// The session name that `vatwork call --idempotency-key` implies.
pub const DEFAULT_COMMAND_LINE_SESSION: &str = "default";

/// Whether a caller has chosen `session_key`, which then is a namespace of idempotency keys.
pub fn is_key_namespace(session_key: &str) -> bool {
    !session_key.starts_with(SINGLE_USE_KEY_PREFIX)
        && !is_sessionless_key(session_key)
        && session_key != format_command_line_key(DEFAULT_COMMAND_LINE_SESSION)
}

/// The inverse of [`format_sessionless_key`].
pub fn parse_sessionless_key(session_key: &str) -> Option<ComponentId> {
    session_key.strip_prefix(SESSIONLESS_KEY_PREFIX)?.parse().ok()
}

pub fn is_sessionless_key(session_key: &str) -> bool {
    parse_sessionless_key(session_key).is_some()
}

/// How many sequence numbers a takeover skips. No process can hold that many unsaved commands.
pub const TAKEOVER_SEQUENCE_GAP: u64 = 1 << 32;
/// A takeover that would skip beyond this sequence number is refused.
pub const MAX_TAKEOVER_SEQUENCE: u64 = 1 << 60;

const KEEP_ALIVES_PER_IDLE_TIMEOUT: u32 = 5;
const MAX_KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(120);
/// The bits of a name's counter below its order group.
pub const ORDER_GROUP_SHIFT: u32 = 44;

/// A session's names for the objects of one component have the same order group, so messages to
/// different groups need no order. `None` if `name` may reach any component, as a promise does.
pub fn get_order_group(name: LocalName) -> Option<NonZeroU32> {
    NonZeroU32::new((name.counter >> ORDER_GROUP_SHIFT) as u32)
}

/// How the kernel treats one request of a session. A resend may differ in these.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestOptions {
    /// Unless it is the session's owner, the request is refused as `SessionFenced`. With 0, only
    /// the operations that [require the owner](SessionOperation::requires_owner) are checked.
    pub process: ProcessId,
    /// The message follows every sequential one to the same component that was answered before it
    /// was sent, whichever sessions sent them. It has no order with unanswered ones.
    pub is_sequential: bool,
    /// A `Send` to another shard returns `Accepted`, then `Settled` once that shard has saved it.
    /// One to a promise also settles if that is unsettled. `is_sequential` implies this.
    pub needs_receipt: bool,
    /// The target is the cached binding of a name. Unless it is running in the session's shard, the name may
    /// have another component, so a new message is refused as `NotFound`. Only the gateway sets this.
    pub is_target_cached: bool,
    /// If the session has ended, a key that it still stores is answered all the same. An HTTP caller
    /// may have no session key with which to continue it. `Close` also frees the results of
    /// single-use keys. Only the gateway sets this.
    pub reads_ended_keys: bool,
    /// In a session that its key can open again, a `Release` skips the names that an import or a
    /// keyed command's result has returned, since other processes may hold those.
    pub keeps_shared_names: bool,
    /// A numbered command needs only this one to be admitted before it, or none if it is 0. Without
    /// it, the command needs all earlier ones. See [`get_order_group`]. A keyed command needs it too, and
    /// without it has no order.
    pub predecessor: Option<u64>,
    /// From this service time on, a keyed command without a stored result is refused as
    /// `NoStoredResult`, because an earlier attempt's result may have expired. Every attempt of one
    /// submission has the same value, from a `SessionOpened` that preceded the first. The command
    /// is also refused if its key has expired since that `SessionOpened`. 0 is no limit.
    pub key_deadline: u64,
    /// A `Fetch` discards the result instead, and returns `Done`. A resend would run again, so the
    /// command must be a watch or a monitor. Only the gateway sets this.
    pub cancels_watch: bool,
    /// How long before its `key_deadline` was issued the request may have been made, in microseconds.
    /// It is also refused if its key may have expired in that time. Only the gateway sets this.
    pub request_age_us: u64,
    /// The sequence number of the first numbered message of this one's chain, or 0 if it has none. Once a message is
    /// refused for good, the later ones of its chain get `PredecessorRefused`. A chain stays within one order group, and
    /// its messages must be admitted in order. The group has one chain at a time.
    pub chain_start: u64,
    /// From the command's `Accepted`. A `Fetch` is refused as `NoStoredResult` if the key has expired
    /// and now has another command's result. 0 accepts any result.
    pub fingerprint: u64,
    /// The Unix time at which a keyed message was submitted, the same in each attempt. It is
    /// refused if its target may have forgotten the key since. 0 stands for the time of its admission.
    pub submission_time_us: u64,
    /// A keyed message may be a delayed copy of one of any age, so it cannot reuse a key that its target still has.
    /// Only the gateway sets this.
    pub has_unknown_age: bool,
    /// For a `TakeOver`, or a `KeepAlive` with a `process`: see [`OpenOptions::has_automatic_cleanup`].
    pub has_automatic_cleanup: bool,
    /// A message to a component is recorded in the audit log. Only the gateway sets this.
    pub is_audited: bool,
    /// The client will change to a session in the target's host if that moves, so this message is no reason to keep
    /// the target in the session's shard.
    pub follows_moves: bool,
    /// A `Call` to an object runs no method. It returns `null` once the session's earlier messages to that component
    /// have been delivered.
    pub is_barrier: bool,
    /// The trace ID of the unacknowledged keyed message that directly precedes this command in its order group. Unless
    /// the leader has admitted that one with a `predecessor`, the command gets `OutOfSequence`.
    pub predecessor_trace: Option<TraceId>,
    /// An earlier message of this one's chain was refused. Unless it has a stored result, it gets `PredecessorRefused`.
    pub follows_refusal: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenOptions {
    /// No other process reads the owner's numbered results. A takeover by a process that states the
    /// same frees them.
    pub has_automatic_cleanup: bool,
    /// The Unix time of the request, or 0. It cannot continue a session that an operator has closed
    /// since. Only the gateway sets this, because its opens have no `process`.
    pub submission_time_us: u64,
}

/// How often to renew a session and its `key_deadline`. An expired key cannot be reused until then.
pub fn compute_keep_alive_interval(idle_timeout_s: u32) -> Duration {
    (Duration::from_secs(idle_timeout_s.into()) / KEEP_ALIVES_PER_IDLE_TIMEOUT)
        .min(MAX_KEEP_ALIVE_INTERVAL)
}

/// Each variant names its `Response`. Every operation restarts the idle timeout.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SessionOperation {
    /// Adds a reference to the table. The accepting node has checked the token's grants; the
    /// kernel gives `Admin` and `Spawner` to operators only. Returns `Imported`.
    Import(Capability),
    /// Operators only. Returns `Identified`: the component that a component name or proof
    /// designates, or that owns an object.
    Identify(LocalName),
    /// Performs `command` exactly once. A resend gets the stored responses, and redirects a
    /// pending `Settled` to its own reply address.
    Submit { id: CommandId, trace: TraceId, command: Command },
    /// Like a resend of `Submit`, for a client that no longer has the command.
    Fetch(CommandId),
    /// Frees the stored results of these sequence numbers. Returns `Done`.
    DiscardResults(Vec<Range<u64>>),
    /// Returns `SessionOpened`.
    KeepAlive,
    /// Releases the session's references and numbered results. Saved messages are still delivered,
    /// and idempotency keys stay until they expire. Returns `Done`.
    Close,
    /// Makes the request's process the owner, if `previous_owner` still is. A delayed duplicate
    /// therefore has no effect. With `skips_sequences`, no number that an earlier process gave an
    /// unsaved command is used again. Returns `SessionOpened`.
    TakeOver { previous_owner: ProcessId, skips_sequences: bool },
    /// Operators only, for a session of any client. Like `Close`, but references stay as long as
    /// idempotency keys do. `discards_keys` frees both at once. Returns `Done`.
    ForceClose { discards_keys: bool },
}

impl SessionOperation {
    /// Whether the operation consumes a sequence number, discards results or closes the session.
    pub fn requires_owner(&self) -> bool {
        matches!(
            self,
            Self::Submit { id: CommandId::Sequence(_), .. } | Self::DiscardResults(_) | Self::Close
        )
    }

    pub fn get_payload_size(&self) -> usize {
        let get_id_size = |id: &CommandId| if let CommandId::Key(key) = id { key.len() } else { 0 };
        match self {
            Self::Submit { id, command, .. } => get_id_size(id) + command.get_payload_size(),
            Self::Fetch(id) => get_id_size(id),
            Self::DiscardResults(ranges) => size_of_val(&ranges[..]),
            _ => 0,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Capability {
    Root(ComponentId),
    Admin(ComponentId),
    Spawner,
}

/// How a command is deduplicated. Reusing an ID for a different command is a `Conflict`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum CommandId {
    /// Starts at 1. [`RequestOptions::predecessor`] says when a number is admitted.
    Sequence(u64),
    /// An idempotency key. Its result is kept for the session's idle timeout after it settles.
    Key(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Returns `Accepted`, then `Settled`. With `names_promise`, `Accepted` carries the result
    /// promise, which can be a target or an argument of later commands.
    Call { target: LocalName, method: String, arguments: Value, names_promise: bool },
    /// A one-way message. Returns `Done` once it is saved.
    Send { target: LocalName, method: String, arguments: Value },
    /// Returns `Accepted`, then `Settled` with the promise's outcome.
    Watch { promise: LocalName },
    /// Returns `Accepted`, then `Settled` with a proof when the owner of `object` terminates.
    Monitor { object: LocalName },
    /// Returns `Settled` with a boolean: whether `proof` concerns the owner of `object`.
    CheckProof { proof: LocalName, object: LocalName },
    /// A session holds each name that it receives until it releases it. A name that also occurs
    /// in a result not yet discarded stays held, as does one that was imported while the session had
    /// it. A name that is not held is ignored. At most `MAX_SLOT_COUNT` names. Returns `Done`.
    Release { names: Vec<LocalName> },
}

impl Command {
    /// `None` unless the command is a message.
    pub fn get_target(&self) -> Option<LocalName> {
        match self {
            Self::Call { target, .. } | Self::Send { target, .. } => Some(*target),
            _ => None,
        }
    }

    /// The approximate size of the variable-length parts, for bounding queues.
    pub fn get_payload_size(&self) -> usize {
        match self {
            Self::Call { method, arguments, .. } | Self::Send { method, arguments, .. } => {
                method.len() + arguments.estimate_size()
            }
            Self::Release { names } => size_of_val(&names[..]),
            _ => 0,
        }
    }
}
