//! The storage schema: every table of a shard.
//!
//! A key is the table's tag byte followed by its fields, encoded as in [`super::key`]. A value is a
//! type of [`super::rows`] in postcard. [`ShardHeader::schema_version`] versions all of it.
//!
//! A *resident* table is loaded by each new leader and never evicted; its size follows the backlog
//! of work, not the amount of state. Every other table is read lazily through a bounded cache.
//! Queues have dense indexes between stored bounds, so they are read without scans.

use std::rc::Rc;

use bytes::Bytes;
use vatwork_abi::{Incarnation, LocalName, Manifest, ModuleHash, Record};
use vatwork_layouts::{description::ModuleLayouts, stamps::Stamps};
use vatwork_types::{
    ClientId, ComponentId, ProcessId, ShardId, TokenId, TraceId,
    backup::RestoreProgress,
    format::FormatVersion,
    inspect::{LogRecord, UpgradeRecord},
    keys::KeyHash,
    session::CommandId,
    state_machine::AdminRecord,
    streams::StreamPosition,
};

use super::{
    Key,
    cache::{Backend, TableCache},
    key::KeyPart,
    rows::*,
    verbatim::Table,
};
use crate::{
    channels::{flows::Destination, frame::Item},
    identity::{HolderId, Identity, Message, ObjectId, PromiseId, Sender},
    references::bodies::{BodyId, StoredBody},
};

pub const SCHEMA_VERSION: u8 = FormatVersion::CURRENT.0;

enum Residency {
    Resident,
    Lazy,
    /// Lazy, with rows that are created in large numbers and rarely read soon afterwards.
    Bulk,
}

/// What happens to a component's rows in a table when it moves to another shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MoveClass {
    /// They move without any further code. The key must begin with the component's `HolderId`, and neither it nor
    /// the row may contain another `HolderId`, a service time or anything that the shard counts.
    Verbatim,
    /// They move, through code of their own in `moves::image`.
    Translated,
    /// The rows belong to the shard, and both shards update them.
    Adjusted,
    /// The destination gets a copy, if possible while the component still runs.
    Copied,
    /// The move waits until the component has none.
    Drained,
    /// They belong to the shard, a session, a promise or a terminated component.
    Stays,
}

/// What happens to the stale rows of a table when their shard is [replaced](crate::replacement).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplacementClass {
    /// They are deleted. `replacement::rows` builds those that other shards rely on.
    Deleted,
    /// They stay. They must hold no count, and must not need a component, a promise or a channel.
    Retained,
    /// Like `Retained` for each session that keeps a keyed result, and otherwise like `Deleted`. The key must begin
    /// with the session's `HolderId`.
    PerSession,
    /// They stay, except as code of their own in `replacement` decides.
    Edited,
}

macro_rules! define_tables {
    ($(
        $(#[$documentation:meta])*
        $tag:literal $residency:ident $move_class:ident $replacement_class:ident $field:ident:
        $key:ident($($part:ident: $part_type:ty),+) => $row:ty;
    )+) => {
        $(
            $(#[$documentation])*
            #[derive(Clone, Debug, PartialEq, Eq, Hash)]
            pub struct $key($(pub $part_type),+);

            impl KeyPart for $key {
                fn write_to(&self, output: &mut Vec<u8>) {
                    let Self($($part),+) = self;
                    $($part.write_to(output);)+
                }

                fn read_from(input: &mut &[u8]) -> Self {
                    Self($(<$part_type>::read_from(input)),+)
                }
            }

            impl Key for $key {
                const TAG: u8 = $tag;
                const IS_RESIDENT: bool = matches!(Residency::$residency, Residency::Resident);
                const IS_BULK: bool = matches!(Residency::$residency, Residency::Bulk);
                const MOVE_CLASS: MoveClass = MoveClass::$move_class;
                const REPLACEMENT_CLASS: ReplacementClass = ReplacementClass::$replacement_class;
                type Row = $row;

                fn select_cache(caches: &mut Caches) -> &mut TableCache<Self> {
                    &mut caches.$field
                }
            }
        )+

        pub const TABLES: &[Table] = &[$(Table::new::<$key>(stringify!($($part_type),+))),+];

        /// The name of the table whose keys start with `tag`.
        pub fn get_table_name(tag: u8) -> &'static str {
            match tag {
                $($tag => stringify!($field),)+
                _ => "unknown",
            }
        }

        #[cfg(test)]
        pub(super) fn add_table_pins(pins: &mut vatwork_pins::Pins) {$(
            #[derive(serde::Deserialize)]
            #[expect(dead_code, reason = "it is only traced")]
            struct $key { $($part: $part_type),+ }
            pins.add_stored::<$key>(concat!("table ", $tag, " key"));
            pins.add_stored::<$row>(concat!("table ", $tag, " row"));
        )+}

        /// One cache for each table.
        #[derive(Default)]
        pub struct Caches {
            $($field: TableCache<$key>,)+
        }

        impl Caches {
            pub(super) fn flush_all(&mut self, backend: &mut Backend) {
                $(self.$field.flush(backend);)+
            }

            pub(super) fn release_all(&mut self, backend: &mut Backend) {
                self.flush_all(backend);
                $(if !$key::IS_RESIDENT {
                    self.$field = TableCache::default();
                })+
            }

            pub(super) fn list_evictable_bytes(&self) -> [usize; [$($tag),+].len()] {
                [$(self.$field.get_evictable_bytes()),+]
            }

            pub(super) fn evict_all(&mut self, backend: &mut Backend, limit_bytes: usize) {
                $(self.$field.evict(backend, limit_bytes);)+
            }
        }
    };
}

define_tables! {
    /// The schema version, the newest epoch and the bounds of the shard-wide queues.
    0 Resident Stays Deleted header: HeaderKey(unit: ()) => ShardHeader;

    /// The chunks of each module that a component runs or can roll back to, and of a few recent others.
    1 Lazy Copied Deleted module_chunks: ModuleChunkKey(module: ModuleHash, chunk_index: u64) => Bytes;
    /// How many components run a stored module or can roll back to it. Written with its first chunk.
    2 Lazy Adjusted Deleted module_uses: ModuleUseKey(module: ModuleHash) => u64;
    /// The manifest of each module that ever ran here, for inspection.
    3 Lazy Copied Deleted manifests: ManifestKey(module: ModuleHash) => Manifest;

    /// Components. The row of a terminated component is its exit record, until that is collected.
    4 Lazy Translated Deleted components: ComponentKey(component: HolderId) => Component;
    /// The components that have started and not terminated. The scan of `exit_collection` adds the older ones.
    250 Lazy Translated Deleted live_components: LiveComponentKey(component: HolderId) => ();
    /// Each terminated component that a rollout has upgraded. It outlasts the exit record.
    251 Lazy Stays Deleted rollout_exits: RolloutExitKey(component: HolderId) => crate::inspect::rollout_targets::RolloutExit;
    /// The collected components of an epoch, from counter `4096 * index`. The high half of `index` is a foreign home.
    231 Lazy Stays Deleted exit_bits: ExitBitsKey(epoch: u64, index: u64) => crate::lifecycle::exit_records::ExitBits;
    /// Absent until the first component is swept.
    232 Resident Stays Deleted exit_collection: ExitCollectionKey(unit: ())
        => crate::lifecycle::exit_records::ExitCollection;
    /// Queue of exit records, each with the service time at which its retention began.
    233 Lazy Stays Deleted exit_queue: ExitQueueKey(index: u64) => (HolderId, u64);
    /// The exit records that have outlasted their retention because of dead letters or queued data.
    234 Lazy Stays Deleted parked_exits: ParkedExitKey(component: HolderId) => ();
    /// Live counts, so that an upgrade is checked without reading any table.
    5 Lazy Translated Deleted usage: UsageKey(holder: HolderId) => Usage;
    /// The spawn and the most recent upgrade attempts.
    6 Lazy Verbatim Deleted history: HistoryKey(component: HolderId) => Vec<UpgradeRecord>;
    /// The component of each spawn with a key, or `None` if the spawn was cancelled.
    130 Lazy Stays Edited keyed_spawns: KeyedSpawnKey(key: String) => Option<HolderId>;
    /// The reverse of `keyed_spawns`, until the component's exit record is collected.
    212 Lazy Copied Deleted spawn_keys: SpawnKeyKey(component: HolderId) => String;
    /// The most recent log records.
    7 Lazy Verbatim Deleted logs: LogKey(component: HolderId, sequence: u64) => LogRecord;
    8 Lazy Translated Deleted dead_letters: DeadLetterKey(component: HolderId, sequence: u64) => StoredDeadLetter;
    /// The component's last skip, for as long as its dead letter exists.
    150 Lazy Verbatim Deleted last_skips: LastSkipKey(component: HolderId) => crate::delivery::skips::LastSkip;
    /// How many dead letters no leader has reported for long enough to be scraped. Never 0.
    171 Lazy Stays Deleted unreported_letters: UnreportedLettersKey(unit: ()) => u64;
    /// The one-way messages whose methods have deferred their results, by the promise of that result.
    201 Lazy Stays Edited one_way_results: OneWayResultKey(promise: PromiseId)
        => crate::delivery::one_way_results::OneWayResult;
    /// A copy of each failed handler's context, without counts. It outlasts the handler's watcher.
    135 Lazy Verbatim Deleted dead_letter_contexts: DeadLetterContextKey(component: HolderId, sequence: u64) => vatwork_abi::Value<String>;

    /// Reference tables. An own object's entry includes its record.
    9 Bulk Translated Deleted entries: EntryKey(holder: HolderId, name: LocalName) => Entry;
    /// The reverse of each [`Referent::Import`] entry.
    10 Bulk Adjusted Deleted import_names: ImportNameKey(identity: Identity, holder: HolderId) => LocalName;
    /// This shard's counts of objects that other shards own.
    11 Bulk Adjusted Deleted remote_objects: RemoteObjectKey(object: ObjectId) => RemoteObject;
    /// The contents of collections. `lifetime` is 0 for a durable collection, and otherwise the
    /// incarnation that wrote the element.
    12 Bulk Verbatim Deleted elements: ElementKey(
        component: HolderId, lifetime: Incarnation, collection: LocalName, key: Vec<u8>
    ) => Record;

    /// This shard's promises, and its proxies of other shards' promises.
    13 Lazy Stays Deleted promises: PromiseKey(promise: PromiseId) => Promise;
    /// A promise's subscribers after the first.
    14 Lazy Adjusted Deleted subscribers: SubscriberKey(promise: PromiseId, index: u64) => Subscriber;
    /// Messages sent to a promise from this shard. The move of a sender leaves gaps after the first.
    15 Lazy Translated Deleted pipelined_messages: PipelinedKey(promise: PromiseId, index: u64) => Box<Message>;
    /// One past the index of each sender's last message to a promise. Absent for a short queue.
    100 Lazy Adjusted Deleted pipelined_senders: PipelinedSendersKey(promise: PromiseId) => SenderEnds;
    /// The watchers that back off with a result or an error of a component. True if there is a result.
    107 Resident Translated Deleted delayed_results: DelayedResultKey(component: HolderId, name: LocalName) => bool;
    /// The promises that a component follows or has sent a message to, which its exit flushes.
    211 Lazy Translated Deleted dependencies: DependencyKey(component: HolderId, promise: PromiseId)
        => crate::ordering::exits::DependentEnds;
    /// Present if the shard has run format version 3.
    210 Resident Stays Deleted ordering_switch: OrderingSwitchKey(unit: ()) => crate::ordering::OrderingSwitch;
    /// The components whose proof is not private: they have used the resolver of a promise that is not.
    108 Lazy Verbatim Deleted deciders: DeciderKey(component: HolderId) => ();
    /// Continuations: watches, joins and timers.
    16 Lazy Translated Deleted watchers: WatcherKey(component: HolderId, name: LocalName) => Watcher;
    /// The watchers whose handler has failed, and whose notification is queued instead of being a dead letter.
    109 Resident Verbatim Deleted failed_watchers: FailedWatcherKey(component: HolderId, name: LocalName) => ();
    /// The deadlines of components, in service time: timers, and the ends of back-offs.
    103 Lazy Translated Deleted timers: TimerKey(component: HolderId, time_us: u64, name: LocalName) => Alarm;
    /// The deadlines of sessions. `is_session` is false only before format version 3.
    17 Bulk Adjusted Edited alarms: AlarmKey(
        is_session: bool, time_us: u64, holder: HolderId, name: LocalName
    ) => Alarm;

    /// The non-empty lanes of every inbox.
    18 Resident Translated Deleted lanes: LaneKey(component: HolderId, lane: Lane) => LaneBounds;
    19 Lazy Translated Deleted events: EventKey(component: HolderId, lane: Lane, index: u64) => Event;
    /// The last event of its lane before a due timer, and that timer's index in its own lane.
    104 Resident Verbatim Deleted timer_prerequisites: TimerPrerequisiteKey(
        component: HolderId, lane: Lane, index: u64
    ) => u64;
    /// The same for an unordered timer.
    230 Resident Verbatim Deleted unordered_prerequisites: UnorderedPrerequisiteKey(
        component: HolderId, lane: Lane, index: u64
    ) => u64;
    /// The events in held lanes that contain a component's result.
    110 Resident Verbatim Deleted held_results: HeldResultKey(component: HolderId, lane: Lane, index: u64)
        => crate::ordering::held_results::HeldResult;
    /// Both directions of the channel with each peer shard.
    20 Resident Stays Deleted channels: ChannelKey(peer: ShardId) => Channel;
    /// The outbox: unacknowledged channel data, normally one row for each batch and peer.
    21 Lazy Stays Deleted segments: SegmentKey(peer: ShardId, sequence: u64) => Segment;

    22 Lazy Stays Edited sessions: SessionKey(session: HolderId) => Session;
    /// Finds the session that a token opened with a key in format version 1.
    23 Lazy Stays Edited session_index: SessionIndexKey(token: TokenId, key: String) => HolderId;
    24 Lazy Stays Edited results: ResultKey(session: HolderId, command: CommandId) => CommandResult;
    /// The trace ID of the submission that stored a key's result, if its target was cached, unless the result's alarm has it.
    148 Bulk Stays Edited cached_traces: CachedTraceKey(session: HolderId, key: String) => TraceId;
    /// The [idempotency keys](crate::keys) of the messages that this shard's components have received.
    236 Bulk Copied Retained used_keys: UsedKeyKey(scope: ComponentId, hash: KeyHash) => crate::keys::StoredKey;
    /// The number of each client's rows in `used_keys`. Never 0.
    213 Lazy Adjusted Retained key_counts: KeyCountKey(client: ClientId) => u64;
    /// The scope of each component that has replaced another under a name. It outlasts the component's keys.
    237 Lazy Verbatim Retained key_scopes: KeyScopeKey(component: HolderId) => ComponentId;
    /// The latest Unix time in the retention of a row that `used_keys` no longer has.
    238 Lazy Adjusted Retained key_horizon: KeyHorizonKey(unit: ()) => u64;
    /// The scope for a spawn that has yet to arrive.
    239 Lazy Stays Retained spawn_scopes: SpawnScopeKey(spawn_key: String) => ComponentId;
    /// The claim of each keyed message that waits in a promise's queue, by the promise of its reply.
    240 Resident Stays Deleted unsent_claims: UnsentClaimKey(reply: PromiseId) => crate::keys::KeyClaim;
    /// The keys whose results have expired within the last retention.
    145 Lazy Stays PerSession expired_keys: ExpiredKey(session: HolderId, key: String)
        => crate::session::expired_keys::Expiry;
    /// A session's idle timeout was raised, so none of its results expires before this service time.
    146 Lazy Stays PerSession min_expiry_times: MinExpiryTimeKey(session: HolderId) => u64;
    /// The part of an entry's count that comes from results with idempotency keys. A client cannot
    /// discard those, so they do not prevent the release of the name.
    25 Lazy Stays Deleted keyed_uses: KeyedUseKey(session: HolderId, name: LocalName) => u64;
    /// A session's imports that any of its processes may hold. See `RequestOptions::keeps_shared_names`.
    140 Lazy Stays Deleted shared_imports: SharedImportKey(session: HolderId, identity: Identity) => ();
    /// A name from before format version 3 whose entry remains beside that of the derived name.
    243 Lazy Stays Deleted replaced_names: ReplacedNameKey(session: HolderId, identity: Identity) => LocalName;
    /// What a session has imported while it held it already. No `Release` removes these.
    143 Lazy Stays Deleted repeated_imports: RepeatedImportKey(session: HolderId, identity: Identity) => ();

    /// The messages and subscribers that settled promises have yet to serve, oldest first.
    26 Resident Drained Deleted settlements: SettlementKey(index: u64) => DependentGroup;
    /// Queue of garbage to free, which bounds the work of one step of a cascade.
    27 Lazy Drained Deleted garbage: GarbageKey(index: u64) => Garbage;
    /// The sweeper's jobs. `incarnation` is the one that ended, or 0 if the holder did.
    28 Resident Drained Deleted sweeps: SweepKey(
        holder: HolderId, phase: SweepPhase, incarnation: Incarnation
    ) => Sweep;

    /// For each upgraded component, its rejections of this shard's promises that are not applied yet.
    246 Resident Stays Deleted rejection_queues: RejectionQueueKey(component: ComponentId) => QueueBounds;
    247 Lazy Stays Deleted rejection_pages: RejectionPageKey(component: ComponentId, index: u64)
        => crate::lifecycle::rejections::RejectionPage;

    /// Present if the shard is restored from a backup.
    29 Lazy Stays Deleted restore: RestoreKey(unit: ()) => RestoreProgress;
    /// Queue of records that the control group has yet to add to the audit log.
    30 Lazy Stays Retained admin_records: AdminRecordKey(index: u64) => AdminRecord;
    /// The bytes in this shard that each component is charged for outside its own tables. Never 0.
    31 Resident Adjusted Deleted charges: ChargeKey(component: Sender) => u64;

    /// The layouts that each stamp number in a component's records stands for.
    32 Lazy Verbatim Deleted stamps: StampsKey(component: HolderId) => Rc<Stamps>;
    /// The layouts of each module in `manifests`, except those that last started in format version 1.
    33 Lazy Copied Deleted layouts: LayoutsKey(module: ModuleHash) => Rc<ModuleLayouts>;
    /// The components that have freed or revoked an object of their first kind, which in the Rust SDK is
    /// the root's. A handler that such an object built may still be pending.
    190 Lazy Verbatim Deleted freed_root_kinds: FreedRootKindKey(component: HolderId) => ();

    /// Absent for a session of format version 1 until the client of its token is known.
    36 Lazy Stays Edited session_details: SessionDetailsKey(session: HolderId) => SessionDetails;
    /// Finds the session that a client opened with a key.
    37 Lazy Stays Edited client_sessions: ClientSessionKey(client: ClientId, key: String) => HolderId;
    /// Finds a session that had ended by the ID under which it was opened again.
    38 Lazy Stays Edited session_aliases: SessionAliasKey(id: HolderId) => HolderId;
    /// A session's ended IDs that have a row in `session_aliases`, oldest first.
    144 Lazy Stays PerSession ended_aliases: EndedAliasesKey(session: HolderId) => Vec<HolderId>;
    /// The processes of a session's latest opens, oldest first, and whether an operator has closed
    /// it since each.
    147 Lazy Stays PerSession session_openers: SessionOpenersKey(session: HolderId) => Vec<(ProcessId, bool)>;
    /// The Unix time at which an operator last closed a session.
    241 Lazy Stays PerSession forced_closes: ForcedCloseKey(session: HolderId) => u64;
    /// The first sequence number of a session's owner, if that has automatic cleanup.
    242 Lazy Stays Deleted automatic_cleanups: AutomaticCleanupKey(session: HolderId) => u64;
    /// The sessions of sessionless requests that have claimed each key at its target. Those of release 0.3 have not.
    90 Lazy Stays PerSession claiming_sessions: ClaimingSessionKey(session: HolderId) => ();
    /// Of the 64 sequence numbers from `64 * index`, those that are admitted ahead of the session's
    /// `next_sequence`. Lower bits have no meaning.
    66 Lazy Stays Deleted sequence_bits: SequenceBitsKey(session: HolderId, index: u64) => u64;
    /// The latest chain of messages to an order group that a refusal has ended.
    244 Lazy Stays Deleted gaps: GapKey(session: HolderId, order_group: u32) => crate::session::gaps::Gap;
    /// How many of a session's `gaps` began with a message to a name that it does not hold.
    245 Lazy Stays Deleted unheld_gap_counts: UnheldGapCountKey(session: HolderId) => u64;
    /// Present until a session that was closed with idempotency keys holds nothing else.
    120 Lazy Stays Deleted closing_sessions: ClosingSessionKey(session: HolderId)
        => crate::session::closing::ClosingSession;
    /// The sums over each client's sessions.
    39 Lazy Stays Deleted client_accounts: ClientAccountKey(client: ClientId) => ClientAccount;

    /// For each component that has a restore hook, the generation that it knows of.
    40 Lazy Verbatim Deleted restore_hooks: RestoreHookKey(component: HolderId) => u32;
    /// The sequence number of the last epoch that is known to have committed. Absent if that is the
    /// header's.
    41 Lazy Stays Deleted confirmed_epoch: ConfirmedEpochKey(unit: ()) => u32;
    /// The results and events that are not known to have committed. Absent if there are none.
    97 Lazy Stays Retained unconfirmed_writes: UnconfirmedWritesKey(unit: ())
        => crate::kernel::unconfirmed_writes::UnconfirmedWrites;
    /// For each shard that has been forced, a sequence number above those of its lost epochs.
    42 Resident Stays Deleted epoch_fences: EpochFenceKey(shard: ShardId) => u32;
    /// The live components that automatic placement does not move.
    111 Lazy Verbatim Deleted pinned_components: PinnedComponentKey(component: HolderId) => ();

    /// The ancestry of each component that another one spawned.
    44 Lazy Translated Deleted tree_members: TreeMemberKey(component: HolderId) => crate::trees::TreeMember;
    /// The sum of the charges of this shard's descendants of each ancestor that has a limit.
    45 Lazy Adjusted Deleted tree_usage: TreeUsageKey(ancestor: ComponentId) => crate::trees::limits::TreeUsage;
    /// Every tree that was terminated as a whole, whether or not it had members here.
    46 Lazy Stays Deleted terminated_trees: TerminatedTreeKey(tree: ComponentId)
        => crate::trees::termination::TerminatedTree;

    /// This shard's node of each reference tree that it is in. `round` is that of `registration`.
    220 Lazy Stays Deleted tree_nodes: TreeNodeKey(round: u64, component: ComponentId)
        => crate::ordering::reference_tree::TreeNode;
    /// Present once the reference trees have been built anew.
    221 Resident Stays Deleted registration: RegistrationKey(unit: ())
        => crate::ordering::reference_tree::registration::Registration;
    /// The latest query of each component's flush of senders, while its answer waits for a settlement.
    223 Resident Stays Deleted sender_queries: SenderQueryKey(component: ComponentId)
        => crate::ordering::senders::SenderFlushId;

    /// The route of each component that has had a hold, in the shards of its reference tree. Each leader has a copy.
    70 Lazy Stays Deleted routes: RouteKey(component: ComponentId) => super::routes::Route;
    /// This shard's messages for a component that is moving. Each has the local counts of its target and slots.
    71 Lazy Stays Deleted held_messages: HeldMessageKey(component: ComponentId, index: u64) => Box<Message>;
    /// The components whose images have begun to arrive.
    72 Lazy Stays Deleted arrivals: ArrivalKey(component: ComponentId) => crate::moves::Arrival;
    /// The moves to this shard that it has accepted, and that have neither passed their commit points nor been cancelled.
    87 Lazy Stays Deleted accepted_offers: AcceptedOfferKey(source: ShardId, component: ComponentId) => ();
    /// The components whose rows are leaving this shard, and those that have left it with their keys still to be deleted.
    80 Resident Stays Deleted image_exports: ImageExportKey(component: HolderId) => crate::moves::image::Export;
    /// The names of objects in the records of a component, until its entries have left.
    81 Lazy Drained Deleted own_occurrences: OwnOccurrenceKey(component: HolderId, index: u64) => Vec<LocalName>;
    /// Queue of the settled promises whose outcomes have yet to join a component's image. Each row holds a count.
    85 Lazy Drained Deleted image_outcomes: ImageOutcomeKey(component: HolderId, index: u64) => PromiseId;
    /// The proxies whose outcomes a move of format version 4 may have left behind, until they have subscribed.
    86 Lazy Stays Deleted missing_outcomes: MissingOutcomeKey(promise: PromiseId) => ();
    /// The components that have only some of their rows here, because the others are still to arrive.
    82 Resident Stays Deleted image_imports: ImageImportKey(component: HolderId) => crate::moves::image::Import;
    /// Which objects of a component that has moved are counted in `remote_objects`.
    83 Lazy Adjusted Deleted residences: ResidenceKey(component: HolderId) => crate::references::residence::Residence;
    /// The epochs and the generation of each live component that has arrived from another shard. Each leader has a copy.
    84 Lazy Translated Deleted name_origins: NameOriginKey(component: HolderId) => crate::names::NameOrigin;

    /// The components that were lost outside their homes: in the home, and in the replacements that routes had named.
    95 Lazy Stays Deleted lost_components: LostComponentKey(component: ComponentId) => ();
    /// In a replacement: the shard that has yet to send the last page of a lost component.
    96 Lazy Stays Deleted lost_images: LostImageKey(component: ComponentId) => ShardId;

    /// The non-empty flow queues.
    52 Resident Drained Deleted flows: FlowKey(sender: HolderId, peer: ShardId, destination: Destination)
        => FlowQueue;
    /// Unlike an item in a segment, each has the local counts of its target and slots.
    53 Lazy Drained Deleted flow_items: FlowItemKey(
        sender: HolderId, peer: ShardId, destination: Destination, index: u64
    ) => Item;
    /// The items that follow several flow queues. `id` names no promise, and only has to be unique.
    222 Lazy Stays Deleted trailers: TrailerKey(id: PromiseId) => crate::channels::trailers::Trailer;

    /// The large bodies of messages, outcomes and results. They belong to no single holder.
    56 Lazy Adjusted Deleted bodies: BodyKey(body: BodyId) => StoredBody;
    57 Lazy Adjusted Deleted body_chunks: BodyChunkKey(body: BodyId, index: u32) => Bytes;
    /// How many chunks of a body a peer has been sent, until it is told to release them.
    58 Resident Adjusted Deleted body_transfers: BodyTransferKey(body: BodyId, peer: ShardId) => u32;

    /// Absent until the shard uses a stream, or is replaced.
    160 Lazy Stays Edited stream_partition: StreamPartitionKey(unit: ()) => crate::streams::Partition;
    /// The last sequence number of each epoch that has numbered events, except the latest such epoch.
    161 Lazy Stays Retained stream_epochs: StreamEpochKey(epoch: u64) => u64;
    162 Lazy Stays Retained streams: StreamKey(stream: String) => crate::streams::Stream;
    /// The position of each stream's newest deleted event.
    163 Lazy Stays Retained expired_streams: ExpiredStreamKey(stream: String) => StreamPosition;
    164 Lazy Stays Retained stream_chunks: StreamChunkKey(stream: String, last_sequence: u64) => crate::streams::StreamChunk;
}

impl Caches {
    pub(super) fn select_component_caches(
        &mut self,
    ) -> (&mut TableCache<ComponentKey>, &mut TableCache<ExitBitsKey>) {
        (&mut self.components, &mut self.exit_bits)
    }
}
