//! Waits until each promise that a component awaits is either undecided or has served the component.
//!
//! Invariant: a ticket ends with a flush that began after it was requested. A component runs one flush of each kind
//! at a time, and the requests that arrive meanwhile share the next.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
    rc::Rc,
    time::Duration,
};

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use vatwork_types::{MonotonicTime, ShardId};

use super::{
    probe_groups::ProbeGroup,
    probes::{Answer, RoundTrip, WatchProbe},
    record_queries::{RecordAnswer, RecordQuery},
    watches::WatchKey,
};
use crate::{
    Kernel,
    identity::{HolderId, PromiseId, Sender},
    promises::settlements::find_upgraded_component,
    scheduler::{Task, TaskKind, TaskState, WorkClass},
    storage::{
        KeyRange,
        rows::Lane,
        schema::{DependencyKey, PromiseKey},
    },
};

/// The promises or lanes that a flush handles between two checks of its step's budget.
const PAGE_LENGTH: usize = 128;
/// A flush that awaits this many promises probes no further ones, which bounds its items in the channels.
const MAX_AWAITED_COUNT: usize = 4096;
/// The delay before a decided promise is probed again doubles between these bounds.
const MIN_PROBE_DELAY: Duration = Duration::from_millis(5);
const MAX_PROBE_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) enum FlushKind {
    /// The watches whose promises have settled in this shard. It sends nothing, unless the component has moved away
    /// from the records of its own calls: it then [queries](super::record_queries) their shards first.
    SettledWatches,
    /// All watches, except monitors.
    Watches,
    /// The promises that a terminated component follows or has sent to.
    Dependencies,
}

const FLUSH_KINDS: [FlushKind; 3] =
    [FlushKind::SettledWatches, FlushKind::Watches, FlushKind::Dependencies];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlushId {
    kind: FlushKind,
    epoch: u64,
    number: u64,
}

impl FlushId {
    /// Whether it awaits only the results that are in their records already, as those of a private proof are.
    pub(super) fn stops_at_records(self) -> bool {
        self.kind == FlushKind::SettledWatches
    }
}

#[derive(Clone, Copy)]
pub(super) struct FlushEnd {
    /// The results that joins had by then have lower numbers.
    pub number_end: u64,
}

#[derive(Default)]
struct TicketState {
    end: Cell<Option<FlushEnd>>,
    held_lanes: RefCell<BTreeSet<Lane>>,
}

/// Shows whether a requested flush has ended.
#[derive(Clone, Default)]
pub struct FlushTicket(Rc<TicketState>);

impl FlushTicket {
    pub fn has_ended(&self) -> bool {
        self.get_end().is_some()
    }

    pub(super) fn get_end(&self) -> Option<FlushEnd> {
        self.0.end.get()
    }

    /// Records that `lane` is held until the flush has ended.
    pub(super) fn add_held_lane(&self, lane: Lane) {
        self.0.held_lanes.borrow_mut().insert(lane);
    }
}

#[derive(Default)]
struct AwaitedPromise {
    /// The flush awaits the component's watches before this subscriber index.
    subscriber_end: u64,
    /// A probe that waits to be sent again.
    returned_probe: Option<Box<WatchProbe>>,
    delay: Duration,
    /// Where the probe went when it last left this shard.
    probed_shard: Option<ShardId>,
}

/// The promises that a flush has yet to visit.
enum Cursor {
    /// The watches from this key on, with a number below the given one.
    Watches(Bound<WatchKey>, u64),
    Dependencies(KeyRange),
    End,
}

struct Flush {
    id: FlushId,
    ticket: FlushTicket,
    cursor: Cursor,
    awaited: BTreeMap<PromiseId, AwaitedPromise>,
    /// When to probe elements of `awaited`.
    probe_times: BTreeSet<(MonotonicTime, PromiseId)>,
    /// The round trips from the records in this shard, each with the further elements of `awaited` whose probes
    /// wait for it. `None` once it has ended.
    round_trips: BTreeMap<RoundTrip, Option<Vec<PromiseId>>>,
    /// By the shard of their records, the elements of `awaited` that are about to be probed as a group.
    groups: BTreeMap<ShardId, Vec<PromiseId>>,
    /// The shards that have yet to answer a query. `cursor` advances only once all have.
    queried_shards: BTreeSet<ShardId>,
    /// The `unserved_promises` of each answer, unless they were empty.
    unserved_promises: BTreeMap<ShardId, Option<Vec<PromiseId>>>,
}

impl Flush {
    fn may_be_unserved(&self, promise: PromiseId) -> bool {
        self.unserved_promises.get(&promise.shard).is_some_and(|promises| {
            promises.as_ref().is_none_or(|promises| promises.binary_search(&promise).is_ok())
        })
    }
}

#[derive(Default)]
pub struct Flushes {
    running: FxHashMap<(HolderId, FlushKind), Flush>,
    /// The ticket of the next flush, if that is requested.
    requested: FxHashMap<(HolderId, FlushKind), FlushTicket>,
    /// For each terminated component without a proof.
    exit_tickets: FxHashMap<HolderId, FlushTicket>,
    /// The components that this leader has spawned, and that have ever had a dependency. Its others exit without a scan.
    dependent_components: FxHashSet<HolderId>,
    /// The promises that a message of a terminated component has moved on to, until the move has ended.
    next_dependencies: Vec<PromiseId>,
    flush_count: u64,
}

impl Flushes {
    pub(super) fn is_running(&self, component: HolderId) -> bool {
        FLUSH_KINDS.iter().any(|kind| self.running.contains_key(&(component, *kind)))
    }
}

fn get_flush_task(component: HolderId) -> Task {
    Task::new(TaskKind::Flushes, component, WorkClass::Flush)
}

impl Kernel {
    /// The ticket ends once each watch of `component` whose promise is decided now has been served. That calls
    /// `resume_held_timers`, unless the ticket has ended already.
    pub(super) fn request_watch_flush(&mut self, component: HolderId) -> FlushTicket {
        self.request_flush(component, FlushKind::Watches)
    }

    pub(super) fn request_flush(&mut self, component: HolderId, kind: FlushKind) -> FlushTicket {
        if self.is_flush_empty(component, kind) {
            let ticket = FlushTicket::default();
            self.end_ticket(&ticket);
            return ticket;
        }
        self.schedule_flush(component, kind)
    }

    /// The flush begins in a later step, even if it would be empty now.
    pub(super) fn schedule_flush(&mut self, component: HolderId, kind: FlushKind) -> FlushTicket {
        self.wake_task(get_flush_task(component));
        self.ordering.flushes.requested.entry((component, kind)).or_default().clone()
    }

    /// Does nothing if `ticket` has ended.
    fn end_ticket(&self, ticket: &FlushTicket) {
        let number_end = self.ordering.watches.get_number_end();
        ticket.0.end.update(|end| end.or(Some(FlushEnd { number_end })));
    }

    /// Whether `dependent_components` covers `component`.
    fn is_spawned_by_leader(&self, component: HolderId) -> bool {
        component.get_local_epoch() == Some(self.names.get_epoch())
    }

    fn may_have_moved(&self, component: HolderId) -> bool {
        self.store.routes.find_route(self.get_component_id(component)).is_some()
    }

    /// The shards to which a flush of `kind` sends a query.
    fn list_queried_shards(&self, component: HolderId, kind: FlushKind) -> BTreeSet<ShardId> {
        let index = self.ordering.watches.find_index(component);
        let index =
            index.filter(|_| kind == FlushKind::SettledWatches && self.may_have_moved(component));
        let shards = index.into_iter().flat_map(|index| index.iter_record_shards(ShardId::CONTROL));
        shards.filter(|shard| *shard != self.shard).collect()
    }

    pub(crate) fn may_have_dependencies(&self, component: HolderId) -> bool {
        !self.is_spawned_by_leader(component)
            || self.ordering.flushes.dependent_components.contains(&component)
    }

    fn is_flush_empty(&mut self, component: HolderId, kind: FlushKind) -> bool {
        if !self.list_queried_shards(component, kind).is_empty() {
            return false;
        }
        let index = self.ordering.watches.find_index(component).filter(|index| index.is_complete());
        match (kind, index) {
            (FlushKind::Dependencies, _) => !self.may_have_dependencies(component),
            (_, None) => !self.has_watchers(component),
            (FlushKind::Watches, Some(index)) => !index.has_watches(),
            (FlushKind::SettledWatches, Some(index)) => {
                let queued_promises = self.settlements.iter_queued_promises();
                !index.has_watches()
                    || (queued_promises.len() <= PAGE_LENGTH && { queued_promises }
                        .all(|promise| index.find_last_watch(promise, u64::MAX).is_none()))
            }
        }
    }

    /// Returns whether the terminated `component` has flushed its dependencies. If not, its sweep resumes then.
    pub(super) fn flush_dependencies(&mut self, component: HolderId) -> bool {
        if !self.ordering.flushes.exit_tickets.contains_key(&component) {
            let ticket = self.request_flush(component, FlushKind::Dependencies);
            self.ordering.flushes.exit_tickets.insert(component, ticket);
        }
        self.ordering.flushes.exit_tickets[&component].has_ended()
    }

    /// Ends every wait of a component that has terminated, or that has got its proof since.
    pub(super) fn discard_flushes(&mut self, component: HolderId) {
        for key in FLUSH_KINDS.map(|kind| (component, kind)) {
            let Flushes { running, requested, .. } = &mut self.ordering.flushes;
            let tickets = [running.remove(&key).map(|flush| flush.ticket), requested.remove(&key)];
            tickets.iter().flatten().for_each(|ticket| self.end_ticket(ticket));
        }
        // Only a component that has got its proof has an exit ticket.
        if self.ordering.flushes.exit_tickets.remove(&component).is_some() {
            self.ordering.flushes.dependent_components.remove(&component);
        }
        self.ordering.watches.remove_index(component);
        for lane in Vec::from_iter(self.scheduler.iter_lanes(component)) {
            self.scheduler.release_lane(component, lane);
        }
        self.resume_held_timers(component);
    }

    /// `component` has arrived from another shard, perhaps with dependencies.
    pub(super) fn record_imported_dependencies(&mut self, component: HolderId) {
        if self.is_spawned_by_leader(component) {
            self.ordering.flushes.dependent_components.insert(component);
        }
    }

    /// Sends every probe and query again, because a shard that has lost its state may have had it.
    pub(super) fn repeat_probes(&mut self) {
        let (mut components, mut queries) = (BTreeSet::new(), BTreeMap::new());
        for (&(component, _), flush) in &mut self.ordering.flushes.running {
            flush
                .probe_times
                .extend(flush.awaited.keys().map(|promise| (self.now.monotonic, *promise)));
            flush.round_trips.clear();
            components.insert(component);
            queries
                .extend(flush.queried_shards.iter().map(|shard| ((component, *shard), flush.id)));
        }
        for ((component, shard), id) in queries {
            self.query_records(shard, component, id);
        }
        components.into_iter().for_each(|component| self.wake_task(get_flush_task(component)));
    }

    pub(super) fn run_flush_step(&mut self, component: HolderId) -> TaskState {
        while FLUSH_KINDS.map(|kind| self.advance_flush(component, kind)).contains(&true) {
            if !self.has_step_budget() {
                return TaskState::Ready;
            }
        }
        let flushes = FLUSH_KINDS.map(|kind| self.ordering.flushes.running.get(&(component, kind)));
        let probe_times = flushes.into_iter().filter_map(|flush| flush?.probe_times.first());
        let first_time = probe_times.map(|(time, _)| *time).min();
        if first_time.is_none() {
            self.scheduler.cancel_timer(get_flush_task(component));
        }
        TaskState::from_deadline(first_time)
    }

    /// Does a bounded amount of work. Returns false if there was none.
    fn advance_flush(&mut self, component: HolderId, kind: FlushKind) -> bool {
        let now = self.now.monotonic;
        let Some(flush) = self.ordering.flushes.running.get_mut(&(component, kind)) else {
            return self.begin_flush(component, kind);
        };
        if let Some(&(_, promise)) = flush.probe_times.first().filter(|(time, _)| *time <= now) {
            flush.probe_times.pop_first();
            self.probe_promise(component, kind, promise);
        } else if let Some((_, promises)) = flush.groups.pop_first() {
            let id = flush.id;
            for page in promises.chunks(PAGE_LENGTH) {
                self.send_probe_group(component, id, page);
            }
        } else if !flush.queried_shards.is_empty() {
            return false;
        } else if !matches!(flush.cursor, Cursor::End) && flush.awaited.len() < MAX_AWAITED_COUNT {
            self.visit_next_promises(component, kind);
        } else if flush.awaited.is_empty() {
            self.end_flush(component, kind);
        } else {
            return false;
        }
        true
    }

    fn begin_flush(&mut self, component: HolderId, kind: FlushKind) -> bool {
        let key = (component, kind);
        if !self.ordering.flushes.requested.contains_key(&key) {
            return false;
        }
        let cursor = match kind {
            FlushKind::Dependencies => {
                Cursor::Dependencies(KeyRange::from_prefix::<DependencyKey>(component))
            }
            _ if self.extend_watch_index(component) => return true,
            // The watches that the index has read have the number 0.
            _ => Cursor::Watches(Bound::Unbounded, self.ordering.watches.get_number_end().max(1)),
        };
        let queried_shards = self.list_queried_shards(component, kind);
        self.ordering.flushes.flush_count += 1;
        let number = self.ordering.flushes.flush_count;
        let id = FlushId { kind, epoch: self.names.get_epoch(), number };
        queried_shards.iter().for_each(|shard| self.query_records(*shard, component, id));
        let flushes = &mut self.ordering.flushes;
        let ticket = flushes.requested.remove(&key).expect("flush is requested");
        let (awaited, probe_times, round_trips, groups, unserved_promises) = Default::default();
        let flush = Flush {
            id,
            ticket,
            cursor,
            awaited,
            probe_times,
            round_trips,
            groups,
            queried_shards,
            unserved_promises,
        };
        flushes.running.insert(key, flush);
        true
    }

    /// Moves the cursor of a running flush past a page of promises, and awaits those.
    fn visit_next_promises(&mut self, component: HolderId, kind: FlushKind) {
        let flush = self.ordering.flushes.running.get_mut(&(component, kind)).expect("flush runs");
        let mut promises = Vec::new();
        let has_more = match &mut flush.cursor {
            Cursor::Watches(start, number_end) => {
                let index =
                    self.ordering.watches.find_index(component).expect("flush has an index");
                let page = Vec::from_iter(index.iter_watches(*start).take(PAGE_LENGTH));
                *start = page.last().map_or(*start, |(key, _)| Bound::Excluded(*key));
                let earlier_watches = page.iter().filter(|(_, number)| number < number_end);
                promises.extend(earlier_watches.map(|((promise, index), _)| (*promise, index + 1)));
                page.len() == PAGE_LENGTH
            }
            Cursor::Dependencies(range) => {
                let page = self.store.scan_bounded_page::<DependencyKey>(range, PAGE_LENGTH);
                promises
                    .extend(page.into_iter().map(|(DependencyKey(_, promise), _)| (promise, 0)));
                !range.is_empty()
            }
            Cursor::End => false,
        };
        if !has_more {
            flush.cursor = Cursor::End;
        }
        if kind == FlushKind::SettledWatches {
            promises.retain(|(promise, _)| {
                self.settlements.is_queued(*promise) || flush.may_be_unserved(*promise)
            });
        }
        self.store.add_cost(100 * PAGE_LENGTH as u64);
        for (promise, subscriber_end) in promises {
            self.await_promise(component, kind, promise, subscriber_end);
        }
    }

    fn await_promise(
        &mut self,
        component: HolderId,
        kind: FlushKind,
        promise: PromiseId,
        subscriber_end: u64,
    ) {
        let flush = self.ordering.flushes.running.get_mut(&(component, kind)).expect("flush runs");
        let state = flush.awaited.entry(promise).or_insert_with(|| {
            flush.probe_times.insert((self.now.monotonic, promise));
            AwaitedPromise::default()
        });
        state.subscriber_end = subscriber_end;
    }

    /// Does nothing unless the running flush still awaits `promise`.
    fn probe_promise(&mut self, component: HolderId, kind: FlushKind, promise: PromiseId) {
        let owner = self.get_sender(component);
        let joins_group =
            promise.shard != self.shard && !promise.is_monitor && self.may_have_moved(component);
        let flush = self.ordering.flushes.running.get_mut(&(component, kind)).expect("flush runs");
        let Some(state) = flush.awaited.get_mut(&promise) else { return };
        let is_served = kind == FlushKind::Dependencies
            && self.store.get(DependencyKey(component, promise)).is_none();
        match self.store.get(PromiseKey(promise)).filter(|_| !is_served) {
            Some(row) if row.outcome.is_none() && joins_group && state.returned_probe.is_none() => {
                state.probed_shard = Some(promise.shard);
                flush.groups.entry(promise.shard).or_default().push(promise);
            }
            Some(row) if row.outcome.is_none() => {
                let mut probe = state
                    .returned_probe
                    .take()
                    .unwrap_or_else(|| WatchProbe::new(owner, self.shard, flush.id, promise));
                probe.restart();
                self.advance_probe(probe);
            }
            // The settled promise is about to serve the component.
            Some(row) if find_upgraded_component(row).is_none() => {}
            _ => _ = flush.awaited.remove(&promise),
        }
    }

    /// Releases a page of the lanes that wait for a flush that awaits nothing more, and removes it after the last.
    fn end_flush(&mut self, component: HolderId, kind: FlushKind) {
        let ticket = self.ordering.flushes.running[&(component, kind)].ticket.clone();
        self.end_ticket(&ticket);
        let mut lanes = ticket.0.held_lanes.borrow_mut();
        for lane in std::iter::from_fn(|| lanes.pop_first()).take(PAGE_LENGTH) {
            self.store.add_cost(200);
            self.scheduler.release_lane(component, lane);
        }
        if lanes.is_empty() {
            self.ordering.flushes.running.remove(&(component, kind));
            self.review_watch_index(component);
            match kind {
                FlushKind::SettledWatches => {}
                FlushKind::Watches => self.resume_held_timers(component),
                FlushKind::Dependencies => self.resume_waiting_sweep(component),
            }
        }
    }

    /// The component `owner` and its flush `id`, if that runs and this shard is `host`.
    fn find_flush(
        &mut self,
        owner: Sender,
        host: ShardId,
        id: FlushId,
    ) -> Option<(HolderId, &mut Flush)> {
        let component = self.find_local_component(owner).filter(|_| host == self.shard)?;
        let flush = self.ordering.flushes.running.get_mut(&(component, id.kind))?;
        (flush.id == id).then_some((component, flush))
    }

    fn find_probing_flush(&mut self, probe: &WatchProbe) -> Option<(HolderId, &mut Flush)> {
        self.find_flush(probe.owner, probe.host, probe.flush)
    }

    /// Clears the undecided promises of `group`, and lets a probe continue where it has left each other one.
    pub(super) fn receive_group_answer(&mut self, group: &ProbeGroup) {
        let now = self.now.monotonic;
        for &(promise, reached) in &group.promises {
            let Some((component, flush)) = self.find_flush(group.owner, group.host, group.flush)
            else {
                return;
            };
            match (flush.awaited.get_mut(&promise), reached) {
                (Some(state), Some(reached)) => {
                    let mut probe = WatchProbe::new(group.owner, group.host, group.flush, promise);
                    probe.move_to(reached);
                    state.returned_probe = Some(probe);
                    flush.probe_times.insert((now, promise));
                    self.wake_task(get_flush_task(component));
                }
                _ => self.clear_promise(component, group.flush.kind, promise),
            }
        }
    }

    pub(super) fn receive_record_answer(&mut self, peer: ShardId, answer: RecordAnswer) {
        let RecordAnswer { query: RecordQuery { owner, flush }, unserved_promises } = answer;
        let Some((component, flush)) = self.find_flush(owner, self.shard, flush) else { return };
        if flush.queried_shards.remove(&peer) {
            if unserved_promises.as_ref().is_none_or(|promises| !promises.is_empty()) {
                flush.unserved_promises.insert(peer, unserved_promises);
            }
            self.wake_task(get_flush_task(component));
        }
    }

    /// `probe` is about to leave this shard.
    pub(super) fn record_probed_shard(&mut self, probe: &WatchProbe) {
        let flush = self.find_probing_flush(probe);
        if let Some(state) = flush.and_then(|(_, flush)| flush.awaited.get_mut(&probe.awaited)) {
            state.probed_shard = Some(probe.get_destination());
        }
    }

    /// Returns `probe`, unless it waits because another probe of its flush is making the same `trip`.
    pub(super) fn share_round_trip(
        &mut self,
        probe: Box<WatchProbe>,
        trip: RoundTrip,
    ) -> Option<Box<WatchProbe>> {
        let Some((_, flush)) = self.find_probing_flush(&probe) else { return Some(probe) };
        let Some(Some(waiting_promises)) = flush.round_trips.get_mut(&trip) else {
            flush.round_trips.insert(trip, Some(Vec::new()));
            return Some(probe);
        };
        let state = flush.awaited.get_mut(&probe.awaited)?;
        waiting_promises.push(probe.awaited);
        state.returned_probe = Some(probe);
        None
    }

    /// `probe` has returned to a record in this shard.
    pub(super) fn end_round_trip(&mut self, probe: &WatchProbe, trip: RoundTrip) {
        let now = self.now.monotonic;
        let Some((component, flush)) = self.find_probing_flush(probe) else { return };
        let waiting_promises = flush.round_trips.insert(trip, None).flatten().unwrap_or_default();
        flush.probe_times.extend(waiting_promises.into_iter().map(|promise| (now, promise)));
        self.wake_task(get_flush_task(component));
    }

    /// Whether any probe of the same flush has made `trip` from this shard.
    pub(super) fn has_round_trip_ended(&mut self, probe: &WatchProbe, trip: RoundTrip) -> bool {
        let flush = self.find_probing_flush(probe);
        flush.is_some_and(|(_, flush)| flush.round_trips.get(&trip) == Some(&None))
    }

    pub(super) fn receive_answer(&mut self, probe: Box<WatchProbe>, answer: Answer) {
        let (promise, mut time) = (probe.awaited, self.now.monotonic);
        let Some((component, flush)) = self.find_probing_flush(&probe) else { return };
        let Some(state) = flush.awaited.get_mut(&promise) else { return };
        if answer == Answer::Undecided {
            return self.clear_promise(component, probe.flush.kind, promise);
        }
        if answer == Answer::Decided {
            state.delay = (2 * state.delay).clamp(MIN_PROBE_DELAY, MAX_PROBE_DELAY);
            time = time + state.delay;
        }
        state.returned_probe = Some(probe);
        flush.probe_times.insert((time, promise));
        self.wake_task_at(get_flush_task(component), time);
    }

    fn clear_promise(&mut self, component: HolderId, kind: FlushKind, promise: PromiseId) {
        let flush = self.ordering.flushes.running.get_mut(&(component, kind));
        let Some(flush) = flush.filter(|flush| flush.awaited.contains_key(&promise)) else {
            return;
        };
        flush.awaited.remove(&promise);
        if flush.awaited.is_empty() {
            flush.probe_times.clear();
        }
        if flush.awaited.is_empty() || !matches!(flush.cursor, Cursor::End) {
            self.wake_task(get_flush_task(component));
        }
    }

    /// A watch of `promise` has left the index of `component`.
    pub(super) fn review_awaited_watches(&mut self, component: HolderId, promise: PromiseId) {
        for kind in [FlushKind::SettledWatches, FlushKind::Watches] {
            if let Some(flush) = self.ordering.flushes.running.get(&(component, kind))
                && let Some(state) = flush.awaited.get(&promise)
                && let Some(index) = self.ordering.watches.find_index(component)
                && index.find_last_watch(promise, state.subscriber_end).is_none()
            {
                self.clear_promise(component, kind, promise);
            }
        }
        // The component no longer depends on a shard without a watched record.
        if let Some(flush) =
            self.ordering.flushes.running.get_mut(&(component, FlushKind::SettledWatches))
            && let Some(index) = self.ordering.watches.find_index(component)
            && index.iter_record_shards(promise.shard).next() != Some(promise.shard)
            && flush.queried_shards.remove(&promise.shard)
        {
            self.wake_task(get_flush_task(component));
        }
    }

    /// A message or a follower of `component` has begun to wait for `promise`.
    pub(super) fn record_next_dependency(&mut self, component: HolderId, promise: PromiseId) {
        if self.is_spawned_by_leader(component) {
            self.ordering.flushes.dependent_components.insert(component);
        }
        let flushes = &mut self.ordering.flushes;
        if flushes.running.contains_key(&(component, FlushKind::Dependencies)) {
            flushes.next_dependencies.push(promise);
        }
    }

    /// `promise` has served a dependent of `component`, and `is_last` says that it has no other.
    ///
    /// A message can have moved on to another promise. The flush awaits that one too, unless it has found `promise`
    /// undecided, which shows that the message could not move before the termination.
    pub(super) fn review_awaited_dependency(
        &mut self,
        component: HolderId,
        promise: PromiseId,
        is_last: bool,
    ) {
        let (flushes, kind) = (&mut self.ordering.flushes, FlushKind::Dependencies);
        let Some(flush) = flushes.running.get(&(component, kind)) else { return };
        let next_dependencies = std::mem::take(&mut flushes.next_dependencies);
        let is_awaited =
            flush.awaited.contains_key(&promise) || !matches!(flush.cursor, Cursor::End);
        if is_last {
            self.clear_promise(component, kind, promise);
        }
        for next in next_dependencies.into_iter().filter(|_| is_awaited) {
            self.await_promise(component, kind, next, 0);
            self.wake_task(get_flush_task(component));
        }
    }

    /// Names a promise that a flush of `component` awaits, and the shard that its probe went to.
    pub(super) fn describe_flush(&self, component: HolderId) -> Option<String> {
        let flushes = FLUSH_KINDS.map(|kind| self.ordering.flushes.running.get(&(component, kind)));
        if let Some(shard) = flushes.into_iter().find_map(|flush| flush?.queried_shards.first()) {
            return Some(format!("shard={shard}, which has the records of watched promises"));
        }
        let (promise, state) =
            flushes.into_iter().find_map(|flush| flush?.awaited.first_key_value())?;
        Some(match state.probed_shard {
            Some(shard) => {
                format!("shard={shard}, or one that it depends on, for promise={promise}")
            }
            None => format!("the outcome of promise={promise}"),
        })
    }
}
