//! Read-only questions that operators ask one shard.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use vatwork_abi::{Incarnation, LocalName, LogLevel, Manifest, ModuleHash, Value};

use crate::{
    ComponentId, SessionId, ShardId, TokenId, TraceId, method_counts::ComponentMethods,
    overload::Cause,
};

/// Each variant is answered by the [`Report`] variant of the same name. Lists are paged: pass the
/// last element's identifier as `after`, until a page is empty.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Query {
    Statistics,
    /// Includes every exit record.
    Components {
        after: Option<ComponentId>,
        limit: u32,
    },
    Component {
        component: ComponentId,
    },
    Logs {
        component: ComponentId,
        after: Option<u64>,
        limit: u32,
    },
    /// Those that belong to no component are kept by the shard's component with epoch and counter 0.
    DeadLetters {
        component: ComponentId,
        after: Option<u64>,
        limit: u32,
    },
    DeadLetter {
        component: ComponentId,
        sequence: u64,
    },
    /// The promises that `component` decides, and who waits for them.
    DecidedPromises {
        component: ComponentId,
        after: Option<LocalName>,
        limit: u32,
    },
    /// The promises and timers that `component` awaits.
    Watchers {
        component: ComponentId,
        after: Option<LocalName>,
        limit: u32,
    },
    /// Who in the queried shard holds transient objects of one incarnation of `owner`. Ask every
    /// shard, and pass each report's `cursor` back until it is `None`.
    TransientHolders {
        owner: ComponentId,
        incarnation: Incarnation,
        cursor: Option<Vec<u8>>,
    },
    /// The latest upgrade attempts under the current leader, and those still being swept.
    Upgrades,
    /// What carries `trace` in the queried shard. Start with an empty `cursor`.
    Trace {
        trace: TraceId,
        cursor: Vec<u8>,
    },
    /// `after` is a [`SessionSummary::first_id`].
    Sessions {
        after: Option<SessionId>,
        limit: u32,
    },
    /// Whether the caller's session with `session_key` stores the idempotency key `key`. Nodes ask
    /// this for any token. It neither opens the session nor restarts its idle timeout.
    KeyStatus {
        session_key: String,
        key: Option<String>,
    },
    /// Whether `component` exists or is lost, so that no later component can get its ID.
    IsAllocated {
        component: ComponentId,
    },
    /// The idempotency keys that `component` and the earlier components of its name have received.
    UsedKeys {
        component: ComponentId,
        after: Option<crate::keys::KeyHash>,
    },
    /// Examines a bounded number of the components that the shard hosts, so a page can be empty. Start with an empty
    /// `cursor`. One that moves between two pages can be missed.
    ComponentSearch {
        filter: ComponentFilter,
        cursor: Vec<u8>,
    },
    /// One incarnation of each component, for at most [`MAX_TARGET_QUERY_LENGTH`] of them.
    TargetStates {
        targets: Vec<(ComponentId, Incarnation)>,
        #[serde(default)]
        includes_methods: bool,
    },
    /// Only a rollout's driver asks this. Runs some events of each component on a module too, for the next seconds,
    /// and returns what `run` has found so far.
    Shadows {
        run: u64,
        targets: Vec<(ComponentId, ModuleHash)>,
    },
    /// The module that this shard's spawns get for `tag`.
    ModuleTag {
        tag: String,
    },
    /// Like `ComponentSearch`, for the components that were spawned in the shard. Moves hide none of them.
    HomeSearch {
        filter: ComponentFilter,
        cursor: Vec<u8>,
    },
    /// For at most [`MAX_TARGET_QUERY_LENGTH`] components. One that fails `filter` is absent.
    Summaries {
        components: Vec<ComponentId>,
        filter: ComponentFilter,
    },
    /// Finds the session through which the caller has sent `key`, outside any namespace, to `component` or to an earlier
    /// component of its name. Nodes ask this for any token.
    KeyLookup {
        component: ComponentId,
        key: Option<String>,
    },
    /// The component of the caller's sessionless `session`, if that stores `key`. Nodes ask this for any token.
    KeyTarget {
        session: SessionId,
        key: String,
    },
    /// Whether the caller's sessionless session with `session_key` dates from release 0.3, so that `KeyLookup` may lack
    /// its keys. Nodes ask this for any token.
    HasUnclaimedKeys {
        session_key: String,
    },
    /// The root, the other objects, the collections' entries and the handlers' contexts. Start with an empty `cursor`.
    State {
        component: ComponentId,
        cursor: Vec<u8>,
    },
    /// Start with an empty `cursor`.
    Queue {
        component: ComponentId,
        cursor: Vec<u8>,
        includes_arguments: bool,
    },
    /// Like `UsedKeys`, for the keys that the addressed shard has of a `component` that was lost with its host.
    LostKeys {
        component: ComponentId,
        after: Option<crate::keys::KeyHash>,
    },
    PendingArrivals,
}

impl Query {
    /// Whether it concerns only the caller's own idempotency keys.
    pub fn is_key_lookup(&self) -> bool {
        matches!(
            self,
            Self::KeyStatus { .. }
                | Self::KeyLookup { .. }
                | Self::KeyTarget { .. }
                | Self::HasUnclaimedKeys { .. }
        )
    }

    /// The component whose host must answer.
    pub fn get_component(&self) -> Option<ComponentId> {
        match self {
            Self::Component { component }
            | Self::Logs { component, .. }
            | Self::DeadLetters { component, .. }
            | Self::DeadLetter { component, .. }
            | Self::DecidedPromises { component, .. }
            | Self::Watchers { component, .. }
            | Self::KeyLookup { component, .. }
            | Self::State { component, .. }
            | Self::Queue { component, .. }
            | Self::UsedKeys { component, .. } => Some(*component),
            Self::Statistics
            | Self::Components { .. }
            | Self::TransientHolders { .. }
            | Self::Upgrades
            | Self::LostKeys { .. }
            | Self::PendingArrivals
            | Self::Trace { .. }
            | Self::Sessions { .. }
            | Self::KeyStatus { .. }
            | Self::KeyTarget { .. }
            | Self::HasUnclaimedKeys { .. }
            | Self::IsAllocated { .. }
            | Self::ComponentSearch { .. }
            | Self::TargetStates { .. }
            | Self::ModuleTag { .. }
            | Self::Shadows { .. }
            | Self::HomeSearch { .. }
            | Self::Summaries { .. } => None,
        }
    }
}

/// The answer for one component of a query about several.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Lookup<T> {
    Found(T),
    Absent,
    /// This shard must answer instead.
    Moved(ShardId),
}

impl Query {
    /// Whether the report has application data, for which a viewer needs a separate grant.
    pub fn reads_state(&self) -> bool {
        matches!(
            self,
            Self::DeadLetter { .. }
                | Self::State { .. }
                | Self::Queue { includes_arguments: true, .. }
        )
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Report {
    Statistics(ShardStatistics),
    Components(Vec<ComponentSummary>),
    Component(Box<ComponentDetails>),
    Logs(Vec<LogRecord>),
    DeadLetters(Vec<DeadLetter>),
    DeadLetter(Box<DeadLetterDetails>),
    DecidedPromises(Vec<DecidedPromise>),
    Watchers(Vec<WatcherSummary>),
    TransientHolders(TransientHolders),
    Upgrades(Vec<UpgradeProgress>),
    Trace(TracePage),
    Sessions(Vec<SessionSummary>),
    KeyStatus(KeyStatus),
    IsAllocated(bool),
    UsedKeys(crate::keys::KeyPage),
    ComponentSearch(ComponentPage),
    /// A component that was lost with its shard is absent.
    TargetStates(Vec<Lookup<TargetState>>),
    HomeSearch(ComponentPage),
    Summaries(Vec<Lookup<ComponentSummary>>),
    KeyLookup(crate::keys::KeyLookup),
    KeyTarget(Option<ComponentId>),
    HasUnclaimedKeys(bool),
    ModuleTag(Option<ModuleHash>),
    State(crate::contents::StatePage),
    Queue(Box<crate::contents::QueuePage>),
    Shadows(Vec<Lookup<Vec<crate::rollout::ShadowFinding>>>),
    /// `None` from the home of a component that is not lost.
    LostKeys(Option<crate::keys::KeyPage>),
    PendingArrivals(PendingArrivals),
}

/// The components that are on their way to a shard, and that no list of it has yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingArrivals {
    /// Whether the shard knows that it is draining, and so accepts no further move.
    pub is_draining: bool,
    /// The shards whose moves it has accepted.
    pub source_shards: BTreeSet<ShardId>,
    /// The spawns whose first `start` has yet to end.
    pub spawn_count: u64,
}

impl PendingArrivals {
    /// Whether the shard is draining, and expects no component.
    pub fn is_final(&self) -> bool {
        self.is_draining && self.source_shards.is_empty() && self.spawn_count == 0
    }
}

pub const MAX_TARGET_QUERY_LENGTH: usize = 128;

/// A component must meet every condition.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ComponentFilter {
    pub exits: ExitFilter,
    pub labels: BTreeSet<(String, String)>,
    /// The first hexadecimal digits of its module's hash, in lower case.
    pub module_prefix: String,
    /// It is this component, or descends from it.
    pub tree: Option<ComponentId>,
    /// It is suspended, has queued events or dead letters, or has trapped since its last upgrade.
    pub has_problem: bool,
}

/// Which terminated components a search includes. It reads the exit records of no others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ExitFilter {
    #[default]
    None,
    WithDeadLetters,
    All,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ComponentPage {
    /// A component that terminates during a search can occur on two pages.
    pub components: Vec<ComponentSummary>,
    /// In a `HomeSearch`, the examined components that other shards host. The filter was not applied to them.
    pub moved_components: Vec<(ComponentId, ShardId)>,
    /// `None` on the last page.
    pub cursor: Option<Vec<u8>>,
}

/// What a rollout needs to know of a component. If a rollout has upgraded it, this outlasts its exit record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TargetState {
    pub incarnation: Incarnation,
    pub module: ModuleHash,
    pub is_live: bool,
    pub has_queued_events: bool,
    /// Whether `incarnation` has had a delivery. A new leader knows that only of a terminated component.
    pub has_delivery: bool,
    /// The record that started the queried incarnation, if the history has it.
    pub start: Option<UpgradeRecord>,
    /// The traps of the queried incarnation, even if it has ended.
    pub trap_count: u64,
    /// Empty unless the query `includes_methods`.
    pub methods: ComponentMethods,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum KeyStatus {
    /// No client has a session with that session key.
    NoSession,
    /// The caller has none, but another client may.
    NoOwnSession,
    /// The caller's session has admitted no command under the key, or its result has expired.
    NotStored,
    Stored,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionSummary {
    pub session: SessionId,
    /// Differs from `session` if it has ended and was opened again. Its messages carry this ID.
    pub first_id: SessionId,
    /// The last token that used it.
    pub token: TokenId,
    pub key: String,
    /// It refuses requests, and remains only for its idempotency keys.
    pub has_ended: bool,
    /// Since its last request, or since the shard's leader took over.
    pub idle_s: u64,
    pub idle_timeout_s: u32,
    /// Pending commands and stored results.
    pub result_count: u64,
    pub reference_count: u64,
    /// What counts toward its client's quota.
    pub byte_count: u64,
}

/// Counters since the current leader took over, then current sizes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardStatistics {
    /// Changes whenever the counters restart from zero.
    pub epoch: u64,
    /// Method deliveries.
    pub message_count: u64,
    pub notification_count: u64,
    pub trap_count: u64,
    pub dead_letter_count: u64,
    /// Upgrade attempts, failed ones included.
    pub upgrade_count: u64,
    pub upgrade_rejection_count: u64,
    pub overload_refusal_count: u64,
    /// The same by cause, without the causes that have not occurred.
    #[serde(default)]
    pub overload_refusal_counts: BTreeMap<Cause, u64>,
    /// Of `message_count`, those sent in response to a rejection.
    pub retry_count: u64,
    /// Rejections withheld by back-off.
    pub delayed_rejection_count: u64,
    /// Messages above their sender's quota.
    pub throttled_message_count: u64,
    /// Channel items that contradicted the shard's state. Each reveals a defect in another node.
    pub refused_item_count: u64,
    /// Components' messages to objects in this shard, and in others.
    #[serde(default)]
    pub local_message_count: u64,
    #[serde(default)]
    pub remote_message_count: u64,
    /// Components that have moved to another shard, and attempts that were aborted.
    #[serde(default)]
    pub move_count: u64,
    #[serde(default)]
    pub aborted_move_count: u64,
    /// The events that the shard's partition has received, and their stored size.
    #[serde(default)]
    pub stream_event_count: u64,
    #[serde(default)]
    pub stream_appended_bytes: u64,

    pub queued_event_count: u64,
    pub outbox_row_count: u64,
    /// Unfinished sweeper jobs and steps of garbage collection.
    pub pending_sweep_count: u64,
    /// What each component can use at present. It falls as the replicas' disks fill.
    pub storage_quota_bytes: u64,
    /// The share of the last few seconds in which the shard was busy.
    #[serde(default)]
    pub load_percent: u8,
    #[serde(default)]
    pub stream_retained_bytes: u64,
}

impl ShardStatistics {
    pub fn count_refusal(&mut self, cause: Cause) {
        self.overload_refusal_count += 1;
        *self.overload_refusal_counts.entry(cause).or_default() += 1;
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ComponentStatus {
    Running,
    Suspended { reason: String },
    Terminated { reason: String },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ComponentSummary {
    pub component: ComponentId,
    /// The shard that runs it, or in which it has terminated. `None` from a node of release 0.3.
    #[serde(default)]
    pub host: Option<ShardId>,
    pub module: ModuleHash,
    pub incarnation: Incarnation,
    pub status: ComponentStatus,
    pub labels: BTreeMap<String, String>,
    pub queued_event_count: u64,
    /// Traps over all incarnations.
    pub trap_count: u64,
    /// Of `trap_count`, those of the current incarnation.
    pub incarnation_trap_count: u64,
    pub dead_letter_count: u64,
    /// Promises of ended incarnations that the sweeper has yet to reject.
    pub pending_rejection_count: u64,
    /// Objects and entries of ended incarnations that the sweeper has yet to free.
    pub pending_cleanup_count: u64,
    /// The component that spawned it. `None` if a client did, or a release that recorded no parent.
    #[serde(default)]
    pub parent: Option<ComponentId>,
    /// From the root of its spawn tree on, as far as they are recorded.
    #[serde(default)]
    pub ancestors: Vec<ComponentId>,
    #[serde(default)]
    pub activity: ComponentActivity,
    /// Automatic placement does not move it.
    #[serde(default)]
    pub is_pinned: bool,
    /// For how long a move would stop it. 0 once it has terminated.
    #[serde(default)]
    pub estimated_pause_ms: u64,
    /// Like [`ComponentDetails::wait`], but only for its queued events, or for a message that withholds its proof.
    #[serde(default)]
    pub wait: Option<String>,
}

impl ComponentSummary {
    pub fn get_host(&self) -> ShardId {
        self.host.unwrap_or(self.component.shard)
    }
}

/// What a component has done, over all incarnations, since its shard's leader took over. The counts
/// of a terminated component are 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ComponentActivity {
    /// How long ago the leader took over.
    pub measured_ms: u64,
    /// Deliveries to methods and handlers.
    pub delivery_count: u64,
    /// Of `delivery_count`, those that returned an error or trapped.
    pub failure_count: u64,
    /// The time of the shard's thread for its deliveries, and for the background work that it caused.
    pub cpu_us: u64,
    /// The rate of `cpu_us` in the last 5 to 10 s.
    pub recent_cpu_us_per_s: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ComponentDetails {
    pub summary: ComponentSummary,
    pub manifest: Manifest,
    /// Oldest first; the first element is the spawn.
    pub history: Vec<UpgradeRecord>,
    pub tables: TableSizes,
    pub storage: StorageUsage,
    /// The shard, join, promise or quota that an event or the exit of the component waits for.
    pub wait: Option<String>,
    /// The latest few that the shard's leader remembers, oldest first.
    #[serde(default)]
    pub recent_traps: Vec<TrapRecord>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrapRecord {
    pub unix_time_us: u64,
    pub incarnation: Incarnation,
    pub trace: TraceId,
    /// The method or handler.
    pub entry_point: String,
    pub cause: String,
}

/// A delivery traps if it would grow `state_bytes + queued_bytes` past `quota_bytes`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorageUsage {
    pub state_bytes: u64,
    /// The component's undelivered messages and the results that it holds, in all shards.
    pub queued_bytes: u64,
    pub quota_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableSizes {
    pub durable_object_count: u64,
    pub transient_object_count: u64,
    pub import_count: u64,
    pub collection_entry_count: u64,
    pub decided_promise_count: u64,
    pub watcher_count: u64,
    pub timer_count: u64,
}

/// A spawn or an attempted upgrade.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpgradeRecord {
    pub unix_time_us: u64,
    pub module: ModuleHash,
    /// The component's incarnation after the attempt.
    pub incarnation: Incarnation,
    pub failure: Option<String>,
    /// For a committed upgrade, how long neither version could receive a delivery: from the leader's
    /// last clock reading before the switch to its first one after it.
    pub pause_us: Option<u64>,
    /// The request's key.
    #[serde(default)]
    pub key: Option<String>,
    /// The traps of the incarnation that this record started. Set when the incarnation ends.
    #[serde(default)]
    pub final_trap_count: u64,
}

impl ComponentDetails {
    /// The record of the spawn or upgrade that started `incarnation`, if the history still has it.
    pub fn find_start(&self, incarnation: Incarnation) -> Option<&UpgradeRecord> {
        let mut records = self.history.iter();
        records.find(|record| record.failure.is_none() && record.incarnation == incarnation)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogRecord {
    pub sequence: u64,
    pub unix_time_us: u64,
    pub incarnation: Incarnation,
    pub trace: TraceId,
    pub level: LogLevel,
    pub message: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeadLetter {
    pub sequence: u64,
    pub unix_time_us: u64,
    pub trace: TraceId,
    /// The method or handler.
    pub entry_point: String,
    pub cause: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeadLetterDetails {
    pub summary: DeadLetter,
    /// The ID of the sending component or session. `None` for a notification.
    pub sender: Option<String>,
    /// A message's arguments, or a handler's stored context. The slots are for display.
    pub arguments: Value<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DecidedPromise {
    pub resolver: LocalName,
    /// The promise's system-wide identifier, for display.
    pub promise: String,
    /// The ID of the component or session that made the call or created the promise.
    pub creator: String,
    /// The incarnation that received the resolver.
    pub incarnation: Incarnation,
    pub is_durable: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WatcherSummary {
    pub watcher: LocalName,
    pub handler: String,
    pub trace: TraceId,
    /// A timer's deadline, or the end of a rejection's back-off.
    pub due_unix_us: Option<u64>,
    /// Empty for a timer.
    pub promises: Vec<AwaitedPromise>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AwaitedPromise {
    /// The promise's system-wide identifier, for display.
    pub promise: String,
    /// The called component, if this shard made the call.
    pub callee: Option<ComponentId>,
    pub is_settled: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransientHolders {
    /// The objects on this page that each component or session holds, by its ID.
    pub reference_counts: BTreeMap<String, u64>,
    pub cursor: Option<Vec<u8>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpgradeProgress {
    pub component: ComponentId,
    /// From the manifest of the module that runs after the attempt.
    pub module_name: String,
    pub record: UpgradeRecord,
    /// The sweeper's work at the switch. A later leader knows only `pending`, and repeats it here.
    pub total: SweepCounts,
    pub pending: SweepCounts,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SweepCounts {
    /// Promises to reject.
    pub rejection_count: u64,
    /// Transient objects and collection entries to free.
    pub cleanup_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TracePage {
    pub events: Vec<(ComponentId, TraceEvent)>,
    /// `None` on the last page.
    pub cursor: Option<Vec<u8>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TraceEvent {
    Log(LogRecord),
    DeadLetter(DeadLetter),
    /// A watcher or timer that has not run yet.
    Waiting {
        handler: String,
    },
    /// Events of the trace may be missing.
    Incomplete(TraceGap),
    /// See [`ComponentDetails::recent_traps`].
    Trap(TrapRecord),
}

/// Why a search may have missed events. Those about a whole shard come with the ID `cSHARD.0.0`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TraceGap {
    /// The component's log has overwritten its records from before this time.
    OverwrittenLog { before_unix_us: u64 },
    /// The shard has deleted the logs of the components that terminated before this time.
    DeletedLogs { before_unix_us: u64 },
    /// The shard did not answer.
    UnavailableShard {},
    /// A component was moving at this time. A concurrent search can miss or repeat its events.
    Move { unix_us: u64 },
}

impl TraceEvent {
    pub fn get_unix_time_us(&self) -> Option<u64> {
        match self {
            Self::Log(record) => Some(record.unix_time_us),
            Self::DeadLetter(letter) => Some(letter.unix_time_us),
            Self::Trap(record) => Some(record.unix_time_us),
            Self::Waiting { .. } | Self::Incomplete(_) => None,
        }
    }
}
