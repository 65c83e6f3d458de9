//! One delivery's staged effects.
//!
//! A running guest reads the store but writes only to its [`Transaction`], so discarding the
//! transaction is the whole rollback. Everything is validated while it is staged, so that a commit
//! cannot fail. What a transaction has read stays valid while it is suspended, because only the
//! component itself changes its records, and its table entries are not freed meanwhile.

pub mod commit;
mod delegation;
mod envelope;
mod footprint;
mod messaging;
mod privacy;
mod quota;
mod spill;
mod state;
mod translation;

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    sync::Arc,
};

pub use envelope::{MigrationTarget, RecordLocation};
use rustc_hash::FxHashMap;
pub use translation::{
    check_method_name, check_name_kind, check_value_size, describe_unknown_name,
};
use vatwork_abi::{
    Incarnation, LocalName, LogLevel, Manifest, NameKind, Outcome, Record, SchemaOwner, Syscall,
    SyscallResult,
};
use vatwork_layouts::stamps::Stamps;
use vatwork_types::{
    ComponentId, ShardId,
    engine::{SyscallFlow, SyscallHandler},
};

pub use self::footprint::Footprint;
use crate::{
    delivery::dead_letters::truncate_text,
    flow_control::downstream::Trace,
    identity::{HolderId, Identity, Message, PromiseId, Resolver, RetryChain},
    inspect::method_meter::EntryIndex,
    names::NameAllocator,
    promises::watchers::Trigger,
    quota::payers::Origin,
    references::bodies::{BodyId, is_service, visit_outcome_values},
    storage::{
        Store, encode_into,
        rows::{Collection, HeldResolver, Object, SchemaIndex},
    },
    streams::StagedEvents,
};

/// Most writes, sends and other staged operations of one delivery.
const MAX_STAGED_COUNT: usize = 1 << 17;
const MAX_STAGED_BYTES: usize = 32 << 20;
const MAX_RECYCLED_CAPACITY: usize = 32;
const SYSCALL_COST_NS: u64 = 300;
/// The guest yields after this much kernel work, and traps after that much in all.
const YIELD_COST_NS: u64 = 500_000;
const MAX_TOTAL_COST_NS: u64 = 5_000_000_000;

/// The message of the trap that a guest's misuse causes.
type Trap = String;

/// The code that a transaction runs as. During an upgrade's `start` it is not yet the current one.
#[derive(Clone)]
pub struct Version {
    pub incarnation: Incarnation,
    pub manifest: Arc<Manifest>,
    pub schemas: Rc<[SchemaOwner]>,
    pub stamps: Option<Rc<Stamps>>,
}

impl Version {
    /// The version that the guest knows for the stamp of a stored or staged record.
    pub fn get_schema_version(&self, schema: Option<SchemaIndex>, record: &Record) -> u32 {
        let stamps = self.stamps.as_ref().zip(schema);
        let stamp = stamps.and_then(|(stamps, schema)| stamps.find_stamp(schema, record));
        stamp.map_or(record.schema_version, |stamp| stamp.version)
    }

    /// Replaces the record's stamp with that version.
    pub fn restore_schema_version(&self, schema: Option<SchemaIndex>, record: Record) -> Record {
        Record { schema_version: self.get_schema_version(schema, &record), ..record }
    }
}

pub fn get_schema_name(schemas: &[SchemaOwner], index: SchemaIndex) -> &str {
    let (SchemaOwner::Kind(name) | SchemaOwner::Handler(name) | SchemaOwner::Entry(name)) =
        &schemas[index.0];
    name
}

/// A created or changed table entry.
struct Staged<T> {
    value: T,
    is_new: bool,
}

/// A name that this delivery received or created. It gets an entry only if a record stores it.
struct NewImport {
    identity: Identity,
    is_stored: bool,
}

#[derive(Clone, Copy)]
enum Reply {
    NotExpected,
    Pending(Resolver),
    /// The guest has the resolver under this name.
    Taken(LocalName),
}

/// The identities in an effect have no counts until the commit.
enum Effect {
    Send(Box<Message>),
    Resolve(Resolver, Outcome<Identity>),
    Follow(Resolver, PromiseId),
    Watch { name: LocalName, handler: SchemaIndex, context: Record, trigger: Trigger },
    ReplaceContext(LocalName, Record),
    CancelTimer(LocalName),
    Log(LogLevel, String),
}

#[derive(Default)]
pub struct Changes {
    imports: FxHashMap<LocalName, NewImport>,
    import_names: FxHashMap<Identity, LocalName>,
    /// Created promises, each with the called component.
    promises: Vec<(PromiseId, Option<ComponentId>)>,
    objects: FxHashMap<LocalName, Staged<Object>>,
    collections: FxHashMap<LocalName, Staged<Collection>>,
    /// `None` is a used or moved resolver.
    resolvers: FxHashMap<LocalName, Staged<Option<HeldResolver>>>,
    /// `None` is a removed element.
    elements: FxHashMap<LocalName, BTreeMap<Vec<u8>, Option<Record>>>,
    new_timers: BTreeSet<LocalName>,
    /// Cancelled timers, and the timer that this delivery consumes.
    ended_timers: BTreeSet<LocalName>,
    effects: Vec<Effect>,
    events: StagedEvents,
    /// The bytes of the shared values in `effects`.
    bodies: BTreeMap<BodyId, Vec<u8>>,
    exit_reason: Option<String>,
}

impl Changes {
    /// Empties it for another delivery, which then allocates no table. Large tables are dropped.
    fn recycle(mut self: Box<Self>) -> Option<Box<Self>> {
        let Self {
            imports,
            import_names,
            promises,
            objects,
            collections,
            resolvers,
            elements,
            new_timers,
            ended_timers,
            effects,
            bodies,
            events,
            exit_reason,
        } = &mut *self;
        macro_rules! clear_tables {
            ($($table:ident),+) => {$(
                if $table.capacity() > MAX_RECYCLED_CAPACITY {
                    return None;
                }
                $table.clear();
            )+};
        }
        clear_tables!(
            imports,
            import_names,
            promises,
            objects,
            collections,
            resolvers,
            elements,
            effects
        );
        (*new_timers, *ended_timers, *bodies, *events, *exit_reason) = Default::default();
        Some(self)
    }
}

pub struct Transaction {
    component: ComponentId,
    /// The host of `component`.
    shard: ShardId,
    version: Version,
    unix_us: u64,
    /// Like `unix_us`, it is that of the delivery's start.
    service_time_us: u64,
    trace: Trace,
    /// Inherited by every message that this delivery sends.
    retry: RetryChain,
    reply: Reply,
    /// The promise of the resolver that a delivery without a caller has taken, and not used for a tail call.
    pub one_way_result: Option<PromiseId>,
    /// That of the delivered message, if it is one-way.
    origin: Option<Origin>,
    /// The delivered message is from the component itself.
    is_own_message: bool,
    /// The first `start` has yet to write the root object.
    is_root_unwritten: bool,
    changes: Box<Changes>,
    /// Present once the guest has finished, if its bodies are stored ahead of the commit.
    spill: Option<Box<spill::Spill>>,
    staged_count: usize,
    staged_bytes: usize,
    /// The part of `staged_bytes` that the commit does not write: repeated and spilled bodies.
    shared_bytes: usize,
    total_cost_ns: u64,
    /// What the delivery of a message or a notification runs.
    entry: Option<EntryIndex>,
    /// The estimated time of the guest's own instructions, once it has finished.
    pub guest_cost_ns: u64,
}

impl Transaction {
    /// `changes` must be empty.
    pub fn new(
        component: ComponentId,
        shard: ShardId,
        version: Version,
        unix_us: u64,
        service_time_us: u64,
        changes: Box<Changes>,
    ) -> Self {
        Self {
            component,
            shard,
            version,
            unix_us,
            service_time_us,
            trace: Trace::default(),
            retry: RetryChain::default(),
            reply: Reply::NotExpected,
            one_way_result: None,
            origin: None,
            is_own_message: false,
            is_root_unwritten: false,
            changes,
            spill: None,
            staged_count: 0,
            staged_bytes: 0,
            shared_bytes: 0,
            total_cost_ns: 0,
            entry: None,
            guest_cost_ns: 0,
        }
    }

    pub fn iter_messages(&self) -> impl Iterator<Item = &Message> {
        self.changes.effects.iter().filter_map(|effect| match effect {
            Effect::Send(message) => Some(&**message),
            _ => None,
        })
    }

    pub fn iter_resolutions(&self) -> impl Iterator<Item = (Resolver, &Outcome<Identity>)> {
        self.changes.effects.iter().filter_map(|effect| match effect {
            Effect::Resolve(resolver, outcome) => Some((*resolver, outcome)),
            _ => None,
        })
    }

    pub fn get_events(&self) -> &StagedEvents {
        &self.changes.events
    }

    /// The handlers of its new watchers and timers.
    pub fn iter_scheduled_handlers(&self) -> impl Iterator<Item = SchemaIndex> {
        self.changes.effects.iter().filter_map(|effect| match effect {
            Effect::Watch { handler, .. } => Some(*handler),
            _ => None,
        })
    }

    /// The new watchers of promises, except those that only repeat a call after an upgrade.
    pub fn count_watchers(&self) -> usize {
        let is_watcher = |effect: &&Effect| {
            matches!(effect, Effect::Watch { handler, trigger: Trigger::Promises(_), .. }
                if get_schema_name(&self.version.schemas, *handler) != vatwork_abi::RETRY_HANDLER)
        };
        self.changes.effects.iter().filter(is_watcher).count()
    }

    pub fn get_holder(&self) -> HolderId {
        HolderId::from_component(self.shard, self.component)
    }

    pub fn get_retry_chain(&self) -> RetryChain {
        self.retry
    }

    pub fn get_staged_bytes(&self) -> usize {
        self.staged_bytes.saturating_sub(self.shared_bytes)
    }

    pub fn get_version(&self) -> &Version {
        &self.version
    }
}

/// A transaction together with what it reads, for as long as the guest has the thread.
pub struct Scope<'a> {
    transaction: &'a mut Transaction,
    holder: HolderId,
    store: &'a mut Store,
    names: &'a mut NameAllocator,
    yield_cost_ns: u64,
}

impl<'a> Scope<'a> {
    pub fn new(
        transaction: &'a mut Transaction,
        store: &'a mut Store,
        names: &'a mut NameAllocator,
    ) -> Self {
        let (holder, yield_cost_ns) =
            (transaction.get_holder(), store.get_cost_ns() + YIELD_COST_NS);
        Self { transaction, holder, store, names, yield_cost_ns }
    }

    fn run_syscall(&mut self, request: &[u8], response: &mut Vec<u8>) -> Result<(), Trap> {
        let initial_cost = self.store.get_cost_ns();
        let syscall =
            postcard::from_bytes(request).map_err(|error| format!("malformed syscall: {error}"))?;
        if !is_read_only(&syscall) {
            self.transaction.staged_count += 1;
            self.transaction.staged_bytes += request.len();
        }
        encode_into(&self.dispatch_syscall(syscall)?, response);
        self.store.add_cost(SYSCALL_COST_NS + (request.len() + response.len()) as u64);
        self.transaction.total_cost_ns += self.store.get_cost_ns() - initial_cost;

        let Transaction { staged_count, staged_bytes, total_cost_ns, .. } = *self.transaction;
        check_limit("staged_operation_count", staged_count, MAX_STAGED_COUNT)?;
        check_limit("staged_bytes", staged_bytes, MAX_STAGED_BYTES)?;
        check_limit("syscall_cost", total_cost_ns, MAX_TOTAL_COST_NS)
    }

    fn dispatch_syscall(&mut self, syscall: Syscall) -> Result<SyscallResult, Trap> {
        match syscall {
            Syscall::CreateObject { kind, record } => self.create_object(kind, record),
            Syscall::ReadObject { object } => self.read_object(object),
            Syscall::WriteObject { object, record } => self.write_object(object, Some(record)),
            Syscall::Revoke { object } => self.write_object(object, None),
            Syscall::CreateCollection { durability, schema } => {
                self.create_collection(durability, schema)
            }
            Syscall::GetEntry { collection, key } => self.get_element(collection, key.into_vec()),
            Syscall::PutEntry { collection, key, record } => {
                self.put_element(collection, key.into_vec(), record)
            }
            Syscall::RemoveEntry { collection, key } => {
                self.remove_element(collection, key.into_vec())
            }
            Syscall::ScanEntries { collection, start, end, limit } => self.scan_elements(
                collection,
                start.into_vec(),
                end.map(|end| end.into_vec()),
                limit,
            ),
            Syscall::CountEntries { collection } => {
                Ok(SyscallResult::Count(self.get_collection(collection)?.length))
            }
            Syscall::Send { target, method, arguments, reply } => {
                self.stage_message(target, method, arguments, reply)
            }
            Syscall::TakeResolver => Ok(SyscallResult::Name(self.take_reply_resolver())),
            Syscall::CreatePromise => Ok(self.create_explicit_promise()),
            Syscall::Resolve { resolver, resolution } => {
                self.stage_resolution(resolver, resolution)
            }
            Syscall::MakeResolverDurable { resolver } => self.make_resolver_durable(resolver),
            Syscall::Watch { promises, handler, context } => {
                self.watch_promises(&promises, handler, context)
            }
            Syscall::SetTimer { delay_us, handler, context } => {
                self.set_timer(delay_us, delay_us > 0, handler, context)
            }
            Syscall::SetUnorderedTimer { delay_us, handler, context } => {
                self.set_timer(delay_us, false, handler, context)
            }
            Syscall::CancelTimer { timer } => self.cancel_timer(timer),
            Syscall::Monitor { object } => self.monitor_object(object),
            Syscall::CheckProof { proof, object } => {
                self.check_owner(proof, NameKind::Proof, object)
            }
            Syscall::CheckOwner { component, object } => {
                self.check_owner(component, NameKind::Component, object)
            }
            Syscall::GetGeneration => {
                Ok(SyscallResult::Count(self.names.get_component_generation(self.holder).into()))
            }
            Syscall::Exit { reason } => {
                self.transaction.changes.exit_reason.get_or_insert(truncate_text(reason));
                Ok(SyscallResult::Done)
            }
            Syscall::Log { level, message } => {
                self.stage_effect(Effect::Log(level, truncate_text(message)));
                Ok(SyscallResult::Done)
            }
            Syscall::AppendEvent { stream, event } => {
                let Transaction { changes, component, version, .. } = self.transaction;
                changes.events.stage_event(
                    self.store,
                    (self.holder, *component),
                    &version.manifest.name,
                    stream,
                    event,
                )?;
                Ok(SyscallResult::Done)
            }
        }
    }

    /// Large bodies are hashed here, where the guest can yield, and kept once.
    fn stage_effect(&mut self, mut effect: Effect) {
        let Transaction { component, changes, shared_bytes, .. } = self.transaction;
        let mut share_value = |value: &mut _| {
            if let Some((body, bytes)) = self.store.take_body(component, value) {
                *shared_bytes += changes.bodies.insert(body, bytes).map_or(0, |bytes| bytes.len());
            }
        };
        match &mut effect {
            Effect::Send(message) if !is_service(message.target) => {
                share_value(&mut message.arguments);
            }
            Effect::Resolve(_, outcome) => visit_outcome_values(outcome, share_value),
            _ => {}
        }
        changes.effects.push(effect);
    }
}

impl SyscallHandler for Scope<'_> {
    fn handle_syscall(&mut self, request: &[u8], response: &mut Vec<u8>) -> SyscallFlow {
        match self.run_syscall(request, response) {
            Err(message) => SyscallFlow::Trap { message },
            Ok(()) if self.store.get_cost_ns() >= self.yield_cost_ns => SyscallFlow::Yield,
            Ok(()) => SyscallFlow::Continue,
        }
    }
}

fn is_read_only(syscall: &Syscall) -> bool {
    matches!(
        syscall,
        Syscall::ReadObject { .. }
            | Syscall::GetEntry { .. }
            | Syscall::ScanEntries { .. }
            | Syscall::CountEntries { .. }
            | Syscall::CheckProof { .. }
            | Syscall::CheckOwner { .. }
            | Syscall::GetGeneration
    )
}

pub fn check_limit<T: PartialOrd + std::fmt::Display>(
    parameter: &str,
    value: T,
    limit: T,
) -> Result<(), String> {
    if value > limit { Err(format!("{parameter}={value} exceeds limit={limit}")) } else { Ok(()) }
}
