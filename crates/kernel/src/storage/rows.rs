//! The values of the tables in [`super::schema`]. The order of fields and variants is part of the
//! disk format.

use std::{collections::BTreeMap, ops::Range, rc::Rc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vatwork_abi::{Incarnation, LocalName, ModuleHash, Outcome, Record, SchemaOwner};
pub use vatwork_layouts::SchemaIndex;
use vatwork_types::{
    ClientId, ComponentId, ProcessId, ShardId, TokenId, inspect::DeadLetter, overload::Overload,
    session::CommandId,
};

use super::KeyRange;
pub use super::counts::{LiveCounts, RecordRole, Usage, adjust_count};
use crate::{
    flow_control::downstream::Trace,
    identity::{
        HolderId, Identity, Message, PromiseId, Resolver, RetryChain, Sender, iter_outcome_slots,
    },
    lifecycle::rejections::RejectionCursor,
    promises::{
        cycles::{Probe, WaitState},
        origins::{Origin, deserialize_origin},
        value_cycles::{CycleSearch, CycleState},
    },
    quota::{Charge, get_outcome_charge},
    references::bodies::{BodyId, ResultSlot, iter_outcome_bodies},
};

/// The indexes in a queue. `next()` pops one, and [`push_index`] appends one.
pub type QueueBounds = Range<u64>;

pub fn push_index(bounds: &mut QueueBounds) -> u64 {
    bounds.end += 1;
    bounds.end - 1
}

/// Pops an index, and restarts an emptied queue at 0 so that its bounds need no write.
pub fn pop_reusable_index(bounds: &mut QueueBounds) -> Option<u64> {
    let index = bounds.next();
    if bounds.is_empty() {
        *bounds = 0..0;
    }
    index
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ShardHeader {
    pub schema_version: u8,
    pub epoch: u64,
    /// The forced recoveries that have been verified.
    pub forced_recovery_count: u64,
    /// A lower bound of how long the shard has had leaders; see [`crate::time::service_clock`].
    pub service_time_us: u64,
    /// Only format version 1 used these bounds.
    pub settlements: QueueBounds,
    pub garbage: QueueBounds,
    pub admin_records: QueueBounds,
    pub origin: ShardOrigin,
}

/// Whether the shard's rows descend from a [replacement](crate::replacement).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShardOrigin {
    #[default]
    Original,
    /// It has yet to compare its channels, and has sent nothing from its outboxes.
    UnverifiedReplacement,
    Replacement,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Component {
    pub status: Status,
    pub incarnation: Incarnation,
    pub module: ModuleHash,
    pub previous_module: Option<ModuleHash>,
    /// Every schema of every incarnation. Append-only, so rows can refer to it by index.
    pub schemas: Rc<[SchemaOwner]>,
    pub labels: BTreeMap<String, String>,
    /// The lane whose head suspended the component. That event is the next one delivered.
    pub trapped_lane: Option<Lane>,
}

impl Component {
    /// The row of [`HolderId::KERNEL`].
    pub fn create_kernel_row() -> Self {
        Self::from_exit_reason("holds the dead letters that belong to no component")
    }

    /// A terminated component without a module.
    pub fn from_exit_reason(reason: &str) -> Self {
        Self::new(
            Status::Terminated { reason: reason.to_owned(), has_proof: true },
            ModuleHash([0; 32]),
            BTreeMap::new(),
        )
    }

    /// A component that has not run yet.
    pub fn new(status: Status, module: ModuleHash, labels: BTreeMap<String, String>) -> Self {
        Self {
            status,
            incarnation: 0,
            module,
            previous_module: None,
            schemas: Rc::new([]),
            labels,
            trapped_lane: None,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Status {
    /// The first `start` has not committed, so the component does not exist for callers.
    Spawning,
    Running,
    /// An upgrade ends a suspension that a trap caused, but not one that an `Admin` ordered.
    Suspended {
        reason: String,
        is_caused_by_trap: bool,
    },
    /// `has_proof` is set once every final message is saved in its target's shard.
    Terminated {
        reason: String,
        has_proof: bool,
    },
}

/// One entry of a reference table.
#[derive(Debug, Serialize, Deserialize)]
pub struct Entry {
    /// Occurrences of the name in the holder's records or stored results, plus 1 while a session
    /// holds it. For an own object, also every count of its [`Identity`].
    pub reference_count: u64,
    /// The part of `reference_count` that is kept on behalf of other shards.
    pub exported_count: u64,
    pub referent: Referent,
}

impl Entry {
    pub fn new(reference_count: u64, referent: Referent) -> Self {
        Self { reference_count, exported_count: 0, referent }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Referent {
    Object(Object),
    Import(Identity),
    /// A resolver name without an entry is stale.
    Resolver(HeldResolver),
    Collection(Collection),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Object {
    pub kind: SchemaIndex,
    /// `None` once revoked.
    pub record: Option<Record>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HeldResolver {
    pub resolver: Resolver,
    pub is_durable: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Collection {
    /// The lifetime of the elements that `length` counts.
    pub lifetime: Incarnation,
    pub length: u64,
    pub schema: Option<SchemaIndex>,
}

impl Collection {
    /// The collection as `incarnation` sees it: a transient one starts empty.
    pub fn view_from(self, incarnation: Incarnation) -> Self {
        match self.lifetime == crate::names::DURABLE || self.lifetime == incarnation {
            true => self,
            false => Self { lifetime: incarnation, length: 0, ..self },
        }
    }

    /// The schema of elements that outlive an upgrade. That of a transient collection may have been
    /// renamed or removed.
    pub fn get_counted_schema(&self) -> Option<SchemaIndex> {
        self.schema.filter(|_| self.lifetime == crate::names::DURABLE)
    }

    pub fn get_element_role(&self, key: &[u8]) -> RecordRole {
        match self.lifetime {
            crate::names::DURABLE => {
                RecordRole::DurableElement { schema: self.schema, key_bytes: key.len() }
            }
            _ => RecordRole::TransientElement { key_bytes: key.len() },
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct RemoteObject {
    pub reference_count: u64,
    /// The part of `reference_count` that is kept on behalf of other shards.
    pub exported_count: u64,
    /// The shard that keeps a count on this shard's behalf. This shard itself if the object has ended, and none does.
    pub parent: ShardId,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Promise {
    /// Counts of its [`Identity`], plus one for each subscriber, for `is_subscribed` and for
    /// `is_queued`.
    pub reference_count: u64,
    /// The part of `reference_count` that is kept on behalf of other shards.
    pub exported_count: u64,
    /// The shard that keeps a count on this proxy's behalf.
    pub parent: Option<ShardId>,
    pub outcome: Option<Outcome<Identity>>,
    /// This proxy awaits the outcome from the promise's shard, even if it has got that in another way.
    pub is_subscribed: bool,
    /// The promise is in the settlement queue.
    pub is_queued: bool,
    /// The subscriber at index 0. Unsubscribing leaves gaps in `subscribers`.
    pub first_subscriber: Option<Subscriber>,
    pub subscribers: QueueBounds,
    pub messages: QueueBounds,
    /// For a call's result: the called component, and the rejections that led to the call.
    pub callee: Option<ComponentId>,
    pub retry: RetryChain,
    /// Who is charged for the outcome. `None` in a proxy, and for a session's unnamed promise.
    pub creator: Option<HolderId>,
    /// Present while it is unsettled and its location has been reported, or another promise waits for it.
    pub wait_state: Option<Box<WaitState>>,
    /// Present once an outcome has contained the promise, or a search for a cycle has visited it.
    pub cycle_state: Option<Box<CycleState>>,
    /// Of the outcome, which it can precede. Absent if `callee` implies it. This must stay the last field.
    #[serde(deserialize_with = "deserialize_origin", skip_serializing_if = "Option::is_none")]
    pub origin: Option<Origin>,
}

impl Promise {
    /// The charge for the outcome of this row of `shard`.
    pub fn get_charge(&self, shard: ShardId) -> Option<Charge> {
        Some(get_outcome_charge(Sender::new(shard, self.creator?), self.outcome.as_ref()?))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Subscriber {
    Watcher(HolderId, LocalName),
    Command(HolderId, CommandId),
    /// Like `ComponentFollower`, in a row that was written without the component.
    Follower(Resolver),
    /// A shard that has a proxy.
    Shard(ShardId),
    /// The resolver of a promise that settles as this one does, and the component that has used it.
    ComponentFollower(Resolver, HolderId),
}

impl Subscriber {
    pub fn is_follower(&self) -> bool {
        self.get_resolver().is_some()
    }

    pub fn get_resolver(&self) -> Option<Resolver> {
        match *self {
            Self::Follower(resolver) | Self::ComponentFollower(resolver, _) => Some(resolver),
            _ => None,
        }
    }
}

/// One past the index of each sender's last message in a promise's queue.
pub type SenderEnds = BTreeMap<Sender, u64>;

/// The messages and subscribers of a settled promise before these indexes, except those of its
/// earlier groups.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DependentGroup {
    pub promise: PromiseId,
    pub message_end: u64,
    pub subscriber_end: u64,
    /// The component of this shard whose termination proof waits for the group.
    pub decider: HolderId,
}

/// A watcher's or command's link to a promise. It owns the subscriber's reference count.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Subscription {
    pub promise: PromiseId,
    pub index: u64,
}

/// A continuation. The row lasts until its notification is consumed, dead letters included.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Watcher {
    pub handler: SchemaIndex,
    pub context: Record,
    /// Empty for a timer.
    pub subscriptions: Vec<Subscription>,
    pub unsettled_count: usize,
    /// The service time of its [`Alarm`]: a timer's deadline, or the end of a rejection's delay.
    pub alarm_time_us: Option<u64>,
    pub trace: Trace,
}

impl Watcher {
    pub fn get_context_role(&self) -> RecordRole {
        RecordRole::from_watcher(self.handler, self.subscriptions.len())
    }
}

/// An alarm's service time and a name that makes its key unique.
pub type AlarmHandle = (u64, LocalName);

#[derive(Debug, Serialize, Deserialize)]
pub enum Alarm {
    /// An ordered timer.
    NotifyWatcher,
    CheckIdleSession,
    ExpireResult(CommandId),
    /// An unordered timer, or the end of a back-off.
    NotifyWatcherWithoutFlush,
    RemoveExpiredKey(String),
    RemoveExpiredKeys(Box<KeyRange>),
    RemoveUsedKey(ComponentId, vatwork_types::keys::KeyHash),
    RemoveSpawnKey(HolderId, String),
    ReviewExitRecord(HolderId),
    RenewClaim(String),
    /// Like `ExpireResult` for this key. It stands for the key's row of `cached_traces`.
    ExpireTracedResult(String, vatwork_types::TraceId),
}

/// A FIFO queue within a component's inbox.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    /// Messages to the component's `Admin`, and its spawn request. They precede all other lanes.
    Admin,
    Notifications,
    /// Notifications of upgrade rejections and of repeated rejections other than `Failed`.
    Rejections,
    Migrations,
    Messages(Sender),
    /// Notifications of due timers. Each follows the events that the inbox had before it.
    Timers,
    /// Like `Held`, with unknown deciders. Only the earliest builds of format version 3 add to it.
    HeldResults,
    /// Notifications with a proof that [have to wait](crate::ordering::proofs), by the hash of their
    /// sources and proofs.
    Held(u64),
    /// Like `Timers`, but each passes the events that wait for another shard or for a join.
    UnorderedTimers,
    /// The due deadlines of decisions. They follow no event, because none can commit their decisions any more.
    Deadlines,
    /// The component's own dead letters, in the order of their redelivery.
    Redeliveries,
}

impl Lane {
    /// Whether a due timer follows the earlier events of this lane.
    pub fn precedes_timers(self) -> bool {
        self.is_held()
            || matches!(
                self,
                Self::Messages(_)
                    | Self::Notifications
                    | Self::Rejections
                    | Self::Deadlines
                    | Self::Redeliveries
            )
    }

    pub fn has_timers(self) -> bool {
        matches!(self, Self::Timers | Self::UnorderedTimers)
    }

    pub fn is_held(self) -> bool {
        matches!(self, Self::HeldResults | Self::Held(_))
    }

    /// Whether its events count against their own component's credit. A held lane can wait for a delivery.
    pub fn has_foreground_notifications(self) -> bool {
        self.has_timers()
            || matches!(self, Self::Notifications | Self::Deadlines | Self::Redeliveries)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LaneBounds {
    pub events: QueueBounds,
    /// One past the last event with normal priority. The events ahead of it inherit that priority.
    pub foreground_end: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Event {
    Message(Box<Message>),
    /// `proofs` are the terminated components that the watched outcomes mention.
    Notification {
        watcher: LocalName,
        proofs: Vec<ComponentId>,
    },
    Migration(Box<Migration>),
}

impl Event {
    /// The terminated components whose proofs the event contains.
    pub fn list_proofs(&self) -> Vec<ComponentId> {
        match self {
            Self::Message(message) => message.iter_proofs().collect(),
            Self::Notification { proofs, .. } => proofs.clone(),
            Self::Migration(_) => Vec::new(),
        }
    }
}

/// The progress of one `Admin.migrate` request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Migration {
    pub reply: Option<Resolver>,
    /// The pass restarts when this is no longer the current incarnation.
    pub incarnation: Incarnation,
    pub objects: KeyRange,
    pub elements: KeyRange,
    pub watchers: KeyRange,
    pub migrated_count: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct StoredDeadLetter {
    pub summary: DeadLetter,
    pub event: Event,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Channel {
    /// Sequence numbers of the unacknowledged segments.
    pub outbox: QueueBounds,
    pub outbox_item_count: u64,
    /// Every segment of the peer before this sequence number has taken effect.
    pub next_inbound_sequence: u64,
    /// The sequence number of the newest epoch in which the peer has sent one of those segments.
    pub peer_epoch: u32,
}

/// Consecutive channel items that are sent, received and acknowledged as a unit.
#[derive(Debug, Serialize, Deserialize)]
pub struct Segment {
    /// Each [`Item`](crate::channels::frame::Item) in postcard.
    pub payload: Bytes,
    pub summary: SegmentSummary,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct SegmentSummary {
    pub item_count: u64,
    /// The counted targets of its messages, and the bodies of its items, held until the acknowledgement.
    pub targets: Vec<Identity>,
    /// Who sent its messages and resolutions, which a termination proof must not overtake.
    pub senders: Vec<HolderId>,
    /// Removed at the acknowledgement. Only format version 1 charged for segments.
    pub charges: Vec<Charge>,
}

/// The items of a flow that wait for room in their channel.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct FlowQueue {
    pub items: QueueBounds,
    pub byte_count: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Session {
    /// The last token that used it.
    pub token: TokenId,
    pub key: String,
    pub idle_timeout_s: u32,
    pub sheds_load: bool,
    pub next_sequence: u64,
    pub result_count: u64,
    pub alarm: AlarmHandle,
}

/// Who can use a [`Session`], and what it is charged for. Most commands do not change it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SessionDetails {
    /// The only ID that requests can use.
    pub id: HolderId,
    /// The session remains only for its idempotency keys.
    pub has_ended: bool,
    pub client: ClientId,
    /// The valid tokens that have used it, the most recent one last. It ends when all are revoked.
    pub tokens: Vec<TokenId>,
    /// The token of its row in `session_index`.
    pub indexed_token: Option<TokenId>,
    pub owner: ProcessId,
    /// What its large results cost beyond the charge for every result.
    pub result_bytes: u64,
    /// Its part of [`ClientAccount::byte_count`].
    pub charged_bytes: u64,
    /// One past the highest command that was admitted ahead of [`Session::next_sequence`].
    pub sequence_end: u64,
}

impl SessionDetails {
    pub fn new(id: HolderId, client: ClientId, token: TokenId) -> Self {
        let (has_ended, indexed_token, owner, result_bytes, charged_bytes) = Default::default();
        Self {
            id,
            has_ended,
            client,
            tokens: vec![token],
            indexed_token,
            owner,
            result_bytes,
            charged_bytes,
            sequence_end: 0,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientAccount {
    pub session_count: u64,
    pub byte_count: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct CommandResult {
    /// Detects the reuse of a command ID for a different command.
    pub fingerprint: [u8; 8],
    pub state: CommandState,
    /// The result promise, if the command asked for its name.
    pub promise_name: Option<LocalName>,
    /// The expiry of a completed command that has an idempotency key, or the renewal of a pending one's claim.
    pub alarm: Option<AlarmHandle>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum CommandState {
    Pending(Subscription),
    Done,
    Settled(Outcome),
    Invalid(String),
    /// Only format version 1 writes this.
    Shed,
    /// Refused because of `RequestOptions::is_target_cached`.
    StaleTarget,
    Overloaded(Overload),
    /// Like `Settled`, with a count of at least one shared body.
    SettledWithBodies(Outcome<ResultSlot>),
}

impl CommandResult {
    /// The names that this row counts.
    pub fn iter_names(&self) -> impl Iterator<Item = &LocalName> {
        let outcome = match &self.state {
            CommandState::Settled(outcome) => Some(outcome),
            _ => None,
        };
        let slots = self.get_shared_outcome().into_iter().flat_map(iter_outcome_slots);
        let names = outcome.into_iter().flat_map(iter_outcome_slots);
        names.chain(slots.filter_map(ResultSlot::as_name)).chain(&self.promise_name)
    }

    /// The bodies that this row counts.
    pub fn iter_bodies(&self) -> impl Iterator<Item = BodyId> {
        self.get_shared_outcome().into_iter().flat_map(iter_outcome_bodies)
    }

    fn get_shared_outcome(&self) -> Option<&Outcome<ResultSlot>> {
        if let CommandState::SettledWithBodies(outcome) = &self.state {
            Some(outcome)
        } else {
            None
        }
    }
}

/// A holder's sweep jobs run in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum SweepPhase {
    /// Waits until a terminated component's messages are acknowledged.
    FinalMessages,
    Resolvers,
    Watchers,
    Results,
    Entries,
    Elements,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Sweep {
    /// The start of the job's rows. Those before `remaining` are already released, or for `FinalMessages` examined.
    #[serde(with = "serde_bytes")]
    pub first_key: Vec<u8>,
    pub remaining: KeyRange,
    pub remaining_count: u64,
    /// For `FinalMessages`: each peer must acknowledge the segments before this sequence number.
    /// While this is empty, the next step takes the current end of each outbox.
    pub unacknowledged: Vec<(ShardId, u64)>,
    /// For `Resolvers`: present if the job keeps the entries that it has rejected until its end.
    pub rejection_cursor: Option<RejectionCursor>,
}

/// One step of freeing.
#[derive(Debug, Serialize, Deserialize)]
pub enum Garbage {
    /// An entry to free if its count is still 0.
    Entry(HolderId, LocalName),
    /// The remaining elements of a freed collection.
    Elements(HolderId, Collection, KeyRange),
    /// The counts that a freed promise's outcome held.
    Identities(Vec<Identity>),
    /// Stored results that a session discarded.
    Results(HolderId, KeyRange),
    /// The search for a cycle of promises continues at this one.
    Probe(PromiseId, Probe),
    CycleSearch(Box<CycleSearch>),
    /// A closed session that leaves its client's account if it is still charged for nothing.
    Account(HolderId),
}
