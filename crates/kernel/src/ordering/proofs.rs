//! Keeps a queued event that contains a termination proof behind the messages and results that it must follow.
//!
//! Such an event waits, in this order, for:
//!
//! 1. the queued messages of the terminated component and the redelivered dead letters, which can make further watches;
//! 2. a [flush](super::flushes) of watches, which sends nothing if the proof is [private](super::exits);
//! 3. the incomplete joins that have a result of that component by then;
//! 4. the notifications without a proof that are queued by then, and the [held results](super::held_results) of
//!    that component.
//!
//! It stays in its lane meanwhile, so whatever must follow it waits too. [`Lane::Notifications`] waits only for
//! messages, because the awaited results join it. A notification that has to wait for more joins a held lane.
//!
//! Step 3 has no time limit, although a join can stay incomplete for ever. A message that waits there holds its
//! sender's later messages and the ordered timers, and a fulfilled result holds the ordered timers, until the join is
//! complete or an operator [skips](crate::delivery::skips) the event. Any other notification holds only other proofs.
//!
//! A redelivered letter with a proof takes all steps again, once the letters before it have run.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rustc_hash::FxHashMap;
use vatwork_abi::LocalName;
use vatwork_types::{ComponentId, MonotonicTime};

use super::{
    flushes::{FlushKind, FlushTicket},
    held_results::{Source, compute_held_lane, iter_preceding_sources, list_sources},
};
use crate::{
    Kernel,
    identity::{HolderId, Identity, Sender, iter_outcome_slots},
    promises::{
        origins::Origin,
        watchers::{Successor, is_result},
    },
    storage::{
        rows::{Event, Lane},
        schema::{EventKey, HeldResultKey, LaneKey, WatcherKey},
    },
    transaction::get_schema_name,
};

/// The head of a lane requests a flush for up to this many of its events that have none, which then share it.
const MAX_SHARING_EVENT_COUNT: usize = 256;
/// An upgrade whose arguments contain a proof waits this long for what precedes it, and is then refused.
const ADMIN_TIMEOUT: Duration = Duration::from_secs(3);
const ADMIN_REVIEW_DELAY: Duration = Duration::from_millis(5);

/// The lane and the index of an event.
pub(super) type EventPosition = (Lane, u64);
/// Each waiting lane, with a lane that it does not wait for.
type IgnoredEdges = BTreeSet<(Lane, Lane)>;

#[derive(Default)]
pub struct ProofOrder {
    /// The flush of each event that is past step 1. `None` once it is past step 3.
    flushes: FxHashMap<(HolderId, EventPosition), Option<FlushTicket>>,
    /// For each non-empty [`Lane::Notifications`], the events that follow it up to the given index.
    notification_ends: FxHashMap<HolderId, BTreeMap<EventPosition, u64>>,
    /// An event follows the held results before this number, or else the inherited ones.
    held_result_ends: FxHashMap<(HolderId, EventPosition), u64>,
    /// For each component whose first admin request waits.
    admin_deadlines: FxHashMap<HolderId, MonotonicTime>,
}

impl ProofOrder {
    /// Each waiting event of `component` begins another flush at its next turn.
    fn remove_flushes(&mut self, component: HolderId) {
        self.flushes.retain(|(holder, _), _| *holder != component);
    }

    pub(super) fn remove_component(&mut self, component: HolderId) {
        self.remove_flushes(component);
        self.held_result_ends.retain(|(holder, _), _| *holder != component);
        self.notification_ends.remove(&component);
        self.admin_deadlines.remove(&component);
    }
}

/// Why a lane cannot have its turn.
pub enum Wait {
    Flush(FlushTicket),
    Join(JoinWait),
    /// An event that has to run first [waits for the storage quota](crate::quota::waits).
    Quota,
}

pub struct JoinWait {
    name: LocalName,
    /// The message or fulfilled result that waits most directly for the join, if any does.
    blocking_event: Option<EventPosition>,
}

/// Why one lane waits for another. If lanes wait for each other in a cycle, the one with the least dependency runs.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Dependency {
    /// For the redelivered letters. It is the least, so a letter can wait for any event that has a proof.
    Redeliveries,
    /// For the held result with this number, which has arrived before the waiter.
    EarlierResult(Reverse<u64>),
    /// For the held result with this number, from a component whose proof the waiter contains.
    FinalResult(Reverse<u64>),
    Notifications,
    FinalMessages,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Edge {
    dependency: Dependency,
    waiter: Lane,
    preceding_lane: Lane,
    has_proofs: bool,
}

/// The proofs in an event.
struct Proofs {
    components: Vec<ComponentId>,
    /// Of a notification.
    watcher: Option<LocalName>,
    /// An argument of a message is a proof that is not private.
    has_shared_argument: bool,
    /// The event is a redelivered letter. An earlier one can have made a watch after even a private proof existed.
    is_redelivered: bool,
}

fn is_shared_proof(slot: &Identity) -> bool {
    matches!(slot, Identity::Proof(_))
}

impl Proofs {
    fn from_event(event: &Event) -> Self {
        let (watcher, has_shared_argument) = match event {
            Event::Message(message) => (None, message.arguments.slots.iter().any(is_shared_proof)),
            Event::Notification { watcher, .. } => (Some(*watcher), false),
            Event::Migration(_) => (None, false),
        };
        Self {
            components: event.list_proofs(),
            watcher,
            has_shared_argument,
            is_redelivered: false,
        }
    }
}

/// The sender of `lane`, if it can be the decider of a result.
fn find_sending_component(lane: Lane) -> Option<ComponentId> {
    match lane {
        Lane::Messages(sender) if !sender.holder.is_session() => Some(sender.to_component()),
        _ => None,
    }
}

impl Kernel {
    /// Queues the notification of `watcher`, whose outcomes contain `proofs`, and results from `origins`.
    pub(crate) fn queue_proof_notification(
        &mut self,
        component: HolderId,
        watcher: LocalName,
        proofs: Vec<ComponentId>,
        origins: &[Origin],
        has_result: bool,
    ) {
        let sources = list_sources(origins, &proofs);
        let held_lane = compute_held_lane(&sources, &proofs, has_result);
        let event = Event::Notification { watcher, proofs };
        let proofs = Proofs::from_event(&event);
        let results = &self.ordering.held_results;
        let is_held = iter_preceding_sources(&proofs.components)
            .any(|source| results.iter_results(component, source, u64::MAX).next().is_some())
            || self.store.get_lane_length(component, held_lane) > 0
            || self.has_redeliveries(component)
            || (self.request_proof_flush(component, &proofs, true))
                .is_none_or(|flush| self.find_wait(component, &proofs.components, flush).is_some());
        match is_held {
            true => self.hold_notification(component, held_lane, event, sources),
            false => self.push_event(component, Lane::Notifications, event),
        }
    }

    /// `event` is about to be stored at `position`.
    pub(crate) fn add_to_proof_order(
        &mut self,
        component: HolderId,
        position @ (lane, _): EventPosition,
        event: &Event,
    ) {
        if lane == Lane::Notifications {
            return;
        }
        let proofs = Proofs::from_event(event);
        if !proofs.components.is_empty() {
            if lane == Lane::Redeliveries || self.has_redeliveries(component) {
                return;
            }
            let Some(flush) = self.request_proof_flush(component, &proofs, true) else { return };
            match self.find_wait(component, &proofs.components, flush.clone()) {
                Some(_) => {
                    _ = self.ordering.proofs.flushes.insert((component, position), Some(flush))
                }
                None => self.follow_queued_results(component, position),
            }
        } else if find_sending_component(lane).is_some() {
            self.follow_held_results(component, position);
        }
    }

    /// The event at `position` has left its lane.
    pub(crate) fn remove_from_proof_order(
        &mut self,
        component: HolderId,
        position @ (lane, index): EventPosition,
        is_lane_empty: bool,
    ) {
        let order = &mut self.ordering.proofs;
        order.flushes.remove(&(component, position));
        order.held_result_ends.remove(&(component, position));
        if let Some(ends) = order.notification_ends.get_mut(&component) {
            ends.remove(&position);
        }
        match lane {
            // Indexes restart in an emptied lane.
            Lane::Notifications if is_lane_empty => _ = order.notification_ends.remove(&component),
            Lane::Admin => _ = order.admin_deadlines.remove(&component),
            _ if lane.is_held() => self.remove_held_result(component, lane, index),
            _ => {}
        }
    }

    fn has_redeliveries(&mut self, component: HolderId) -> bool {
        self.store.get_lane_length(component, Lane::Redeliveries) > 0
    }

    /// Finds a lane that still has messages of a component that one of `proofs` names.
    fn find_final_messages(&mut self, component: HolderId, proofs: &[ComponentId]) -> Option<Lane> {
        let mut lanes = proofs.iter().map(|sender| Lane::Messages(Sender::from_component(*sender)));
        lanes.find(|lane| self.store.get(LaneKey(component, *lane)).is_some())
    }

    /// Returns `None` while an event with `proofs` waits for final messages, or for the end of a move.
    fn request_proof_flush(
        &mut self,
        component: HolderId,
        proofs: &Proofs,
        is_arriving: bool,
    ) -> Option<FlushTicket> {
        if self.moves.is_stopped(component)
            || self.find_final_messages(component, &proofs.components).is_some()
        {
            return None;
        }
        let watcher = proofs.watcher.and_then(|name| self.store.get(WatcherKey(component, name)));
        let subscriptions =
            watcher.map(|watcher| watcher.subscriptions.clone()).unwrap_or_default();
        let needs_probes = proofs.has_shared_argument
            || proofs.is_redelivered
            || subscriptions.iter().any(|subscription| {
                let outcome = &self.store.get_promise(subscription.promise).outcome;
                outcome.iter().flat_map(iter_outcome_slots).any(is_shared_proof)
            });
        let kind = if needs_probes { FlushKind::Watches } else { FlushKind::SettledWatches };
        // The delivery that sends a proof to its own component can add further watches in the same commit.
        Some(match is_arriving && self.channels.get_producer() == component {
            true => self.schedule_flush(component, kind),
            false => self.request_flush(component, kind),
        })
    }

    /// Finds what an event with `proofs` and `flush` awaits in the steps 2 and 3.
    fn find_wait(
        &self,
        component: HolderId,
        proofs: &[ComponentId],
        flush: FlushTicket,
    ) -> Option<Wait> {
        let Some(end) = flush.get_end() else { return Some(Wait::Flush(flush)) };
        let name = self.ordering.watches.find_join(component, proofs, end.number_end)?;
        Some(Wait::Join(JoinWait { name, blocking_event: None }))
    }

    /// Begins step 4 for the event at `position`.
    fn follow_queued_results(&mut self, component: HolderId, position: EventPosition) {
        let order = &mut self.ordering.proofs;
        order.flushes.insert((component, position), None);
        if let Some(bounds) = self.store.get(LaneKey(component, Lane::Notifications)) {
            order
                .notification_ends
                .entry(component)
                .or_default()
                .insert(position, bounds.events.end);
        }
        self.follow_held_results(component, position);
    }

    /// Makes the event at `position` follow those of the present held results that concern it.
    fn follow_held_results(&mut self, component: HolderId, position: EventPosition) {
        if self.has_held_results(component) {
            let number_end = self.ordering.held_results.get_number_end();
            self.ordering.proofs.held_result_ends.insert((component, position), number_end);
        }
    }

    /// Takes the first event of a lane, which has `proofs` and is past step 1, through the steps 2 and 3.
    fn await_flush_and_joins(
        &mut self,
        component: HolderId,
        position: EventPosition,
        proofs: &[ComponentId],
    ) -> Result<(), Wait> {
        if !self.ordering.proofs.flushes.contains_key(&(component, position)) {
            self.request_lane_flushes(component, position.0);
        }
        let Some(flush) = self.ordering.proofs.flushes[&(component, position)].clone() else {
            return Ok(());
        };
        self.find_wait(component, proofs, flush).map_or(Ok(()), Err)?;
        self.release_delayed_results(component, Successor::Proof { proofs, is_selective: true });
        self.follow_queued_results(component, position);
        Ok(())
    }

    /// Requests a flush for the first events of `lane` that have waited for final messages, or under another leader.
    fn request_lane_flushes(&mut self, component: HolderId, lane: Lane) {
        let indexes =
            self.store.get(LaneKey(component, lane)).expect("lane has a head").events.clone();
        // Each letter can make watches that the proof in the next has to follow.
        let is_redelivered = lane == Lane::Redeliveries;
        for index in indexes.take(if is_redelivered { 1 } else { MAX_SHARING_EVENT_COUNT }) {
            let key = (component, (lane, index));
            let event = self.store.get(EventKey(component, lane, index)).expect("lane is dense");
            let proofs = Proofs { is_redelivered, ..Proofs::from_event(event) };
            if !proofs.components.is_empty()
                && !self.ordering.proofs.flushes.contains_key(&key)
                && let Some(flush) = self.request_proof_flush(component, &proofs, false)
            {
                self.ordering.proofs.flushes.insert(key, Some(flush));
            }
            if !self.has_step_budget() {
                break;
            }
        }
    }

    /// Returns the lane to serve instead of `lane`, so that a termination proof never overtakes the terminated
    /// component's messages and results, nor a timer an earlier event.
    pub(crate) fn select_causal_lane(
        &mut self,
        component: HolderId,
        lane: Lane,
    ) -> Result<Lane, Wait> {
        let lane = self.find_preceding_lane(component, lane)?;
        if self.quota_waits.is_waiting(component, lane) { Err(Wait::Quota) } else { Ok(lane) }
    }

    fn find_preceding_lane(&mut self, component: HolderId, lane: Lane) -> Result<Lane, Wait> {
        if lane != Lane::Timers || self.has_trapped(component, lane) {
            return self.follow_prerequisites(component, lane);
        }
        let Some(first_lane) = self.iter_lanes_before_timer(component, lane).next() else {
            return Ok(lane);
        };
        let follow_lane = |kernel: &mut Self, earlier_lane: Lane| match kernel
            .follow_prerequisites(component, earlier_lane)
        {
            Err(Wait::Join(_)) if !kernel.holds_timers(component, earlier_lane) => None,
            result => Some(result),
        };
        follow_lane(self, first_lane).unwrap_or_else(|| {
            let lanes = Vec::from_iter(self.iter_lanes_before_timer(component, lane).skip(1));
            lanes
                .into_iter()
                .find_map(|other_lane| follow_lane(self, other_lane))
                .unwrap_or(Ok(lane))
        })
    }

    /// Whether the head of `lane` is a message or has a fulfilled result. Either can be a payment, so no ordered timer
    /// passes it. The same holds for a letter with further letters behind it.
    fn holds_timers(&mut self, component: HolderId, lane: Lane) -> bool {
        if lane == Lane::Redeliveries && self.store.get_lane_length(component, lane) > 1 {
            return true;
        }
        let Event::Notification { watcher, .. } = *self.store.peek_event(component, lane) else {
            return true;
        };
        let watcher = self.store.get(WatcherKey(component, watcher));
        let subscriptions = watcher.map_or(Vec::new(), |watcher| watcher.subscriptions.clone());
        subscriptions
            .iter()
            .any(|watch| is_result(watch.promise, self.store.get_promise(watch.promise)))
    }

    /// An event that bypasses the inbox has no position.
    fn find_head_position(&mut self, component: HolderId, lane: Lane) -> Option<EventPosition> {
        Some((lane, self.store.get(LaneKey(component, lane))?.events.start))
    }

    /// Holds `lane` until `wait` has ended.
    pub(crate) fn hold_waiting_lane(&mut self, component: HolderId, lane: Lane, wait: Wait) {
        match wait {
            Wait::Flush(flush) => flush.add_held_lane(lane),
            Wait::Quota => self.quota_waits.add_held_lane(component, lane),
            Wait::Join(JoinWait { name, blocking_event }) => {
                self.ordering.watches.add_join_waiter(component, name, lane, blocking_event)
            }
        }
        self.scheduler.hold_lane(component, lane);
    }

    fn follow_prerequisites(&mut self, component: HolderId, mut lane: Lane) -> Result<Lane, Wait> {
        // The waiter of each edge is the preceding lane of the edge before it, and the last one waits for `lane`.
        let (mut path, mut ignored_edges) = (Vec::<Edge>::new(), IgnoredEdges::new());
        loop {
            let ignored_index = match self.find_prerequisite(component, lane, &ignored_edges) {
                Ok(None) => return Ok(lane),
                Ok(Some(edge)) => {
                    path.push(edge);
                    lane = edge.preceding_lane;
                    let cycle_start = path.iter().position(|edge| edge.waiter == lane);
                    cycle_start
                        .and_then(|start| (start..path.len()).min_by_key(|index| path[*index]))
                }
                // A notification that waits for a join holds no message without a proof.
                Err(Wait::Join(wait)) => match path.iter().rposition(|edge| !edge.has_proofs) {
                    None => {
                        let mut lanes = path.iter().map(|edge| edge.waiter).chain([lane]);
                        let blocking_event = (lanes
                            .rfind(|lane| self.holds_timers(component, *lane)))
                        .and_then(|lane| self.find_head_position(component, lane));
                        return Err(Wait::Join(JoinWait { blocking_event, ..wait }));
                    }
                    index => index,
                },
                Err(wait) => return Err(wait),
            };
            if let Some(index) = ignored_index {
                lane = path[index].waiter;
                ignored_edges.insert((lane, path[index].preceding_lane));
                path.truncate(index);
            }
        }
    }

    /// Whether a proof in the head of the admin lane would overtake anything.
    pub(crate) fn is_admin_request_premature(&mut self, component: HolderId) -> bool {
        !matches!(self.find_prerequisite(component, Lane::Admin, &IgnoredEdges::new()), Ok(None))
    }

    /// Blocks the admin lane for a short time if its head is premature, until it has waited for [`ADMIN_TIMEOUT`].
    /// Returns whether it has.
    pub(crate) fn delay_premature_admin_request(&mut self, component: HolderId) -> bool {
        let now = self.now.monotonic;
        let is_delayed = self.is_admin_request_premature(component)
            && now
                < *self
                    .ordering
                    .proofs
                    .admin_deadlines
                    .entry(component)
                    .or_insert(now + ADMIN_TIMEOUT);
        if is_delayed {
            self.scheduler.block_lane(component, Lane::Admin);
            self.scheduler.schedule_wake(component, now + ADMIN_REVIEW_DELAY);
        }
        is_delayed
    }

    /// An event that has trapped had its turn already, and stays the next one.
    fn has_trapped(&mut self, component: HolderId, lane: Lane) -> bool {
        self.store.get_component(component).trapped_lane == Some(lane)
    }

    /// Finds a lane whose head must precede that of `lane`.
    fn find_prerequisite(
        &mut self,
        component: HolderId,
        lane: Lane,
        ignored_edges: &IgnoredEdges,
    ) -> Result<Option<Edge>, Wait> {
        if self.has_trapped(component, lane) {
            return Ok(None);
        }
        let proofs = self.store.peek_event(component, lane).list_proofs();
        let follow_lane = |(preceding_lane, dependency)| {
            let edge =
                Edge { dependency, waiter: lane, preceding_lane, has_proofs: !proofs.is_empty() };
            (!ignored_edges.contains(&(lane, preceding_lane))).then_some(edge)
        };
        if let Some(lane) = self.find_final_messages(component, &proofs) {
            return Ok(follow_lane((lane, Dependency::FinalMessages)));
        }
        if lane == Lane::Notifications || (proofs.is_empty() && !self.has_held_results(component)) {
            return Ok(None);
        }
        let Some(position) = self.find_head_position(component, lane) else { return Ok(None) };
        if !proofs.is_empty() {
            if lane != Lane::Redeliveries
                && self.has_redeliveries(component)
                && let Some(edge) = follow_lane((Lane::Redeliveries, Dependency::Redeliveries))
            {
                return Ok(Some(edge));
            }
            self.await_flush_and_joins(component, position, &proofs)?;
        }
        let notifications = (self.follows_notifications(component, position))
            .then_some((Lane::Notifications, Dependency::Notifications));
        let results = self.iter_preceding_results(component, position, &proofs);
        Ok(notifications.into_iter().chain(results).find_map(follow_lane))
    }

    fn follows_notifications(&mut self, component: HolderId, position: EventPosition) -> bool {
        let ends = self.ordering.proofs.notification_ends.get(&component);
        ends.and_then(|ends| ends.get(&position)).is_some_and(|end| {
            let bounds = self.store.get(LaneKey(component, Lane::Notifications));
            bounds.is_some_and(|bounds| bounds.events.start < *end)
        })
    }

    /// The lanes of the held results that the event at `position`, which has `proofs`, must follow.
    fn iter_preceding_results(
        &mut self,
        component: HolderId,
        position @ (lane, index): EventPosition,
        proofs: &[ComponentId],
    ) -> impl Iterator<Item = (Lane, Dependency)> {
        let held_results = &self.ordering.held_results;
        let end = self.ordering.proofs.held_result_ends.get(&(component, position));
        let end = end.copied().unwrap_or(held_results.get_inherited_end(component));
        let own_result = self.store.get(HeldResultKey(component, lane, index));
        let iter_results = move |source, create_dependency: fn(_) -> Dependency| {
            // Results from one source keep their order of arrival.
            let same_source =
                own_result.filter(|result| result.iter_sources().any(|own| own == source));
            let results = held_results.iter_results(
                component,
                source,
                same_source.map_or(end, |result| result.number),
            );
            results.map(move |(number, lane)| (lane, create_dependency(Reverse(number))))
        };
        let sender = find_sending_component(lane).map(Source::Contributor);
        (iter_preceding_sources(proofs)
            .flat_map(move |source| iter_results(source, Dependency::FinalResult)))
        .chain(
            sender
                .into_iter()
                .flat_map(move |source| iter_results(source, Dependency::EarlierResult)),
        )
    }

    /// Finds the lane whose head is a message or a fulfilled result that waits for a join, and describes that wait.
    pub(crate) fn find_join_blocked_lane(&mut self, component: HolderId) -> Option<(Lane, String)> {
        let events = Vec::from_iter(self.ordering.watches.iter_blocking_events(component));
        let (position, name) = events.into_iter().find(|&(position @ (lane, _), _)| {
            self.find_head_position(component, lane) == Some(position)
                && !self.store.peek_event(component, lane).list_proofs().is_empty()
        })?;
        Some((position.0, self.describe_join(component, name)?))
    }

    /// `component` is about to run again. A promise may have got a follower since the flushes of its proofs.
    pub(crate) fn repeat_proof_flushes(&mut self, component: HolderId) {
        self.ordering.proofs.remove_flushes(component);
    }

    pub(super) fn describe_awaited_join(&mut self, component: HolderId) -> Option<String> {
        let name = self.ordering.watches.find_awaited_join(component)?;
        self.describe_join(component, name)
    }

    fn describe_join(&mut self, component: HolderId, name: LocalName) -> Option<String> {
        let handler = self.store.get(WatcherKey(component, name))?.handler;
        let handler = get_schema_name(&self.store.get_component(component).schemas, handler);
        Some(format!("the incomplete join with handler={handler} and name={name}"))
    }
}
