//! The source of a move. Until the export, an abort or a failover leaves the component as it was.
//!
//! Invariant: at the export, no message for the component is in a channel, and each of its own messages and results
//! is acknowledged. So nothing that it sends from the destination, not even its proof, can overtake them.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use vatwork_abi::services::ServiceError;
use vatwork_types::{ComponentId, MonotonicTime, Now, ShardId};

use super::{
    Arrival, MOVE_TASK, MoveSignal, image::ImageRequest, policy::MoveHint, requests::Requester,
    routes::HoldAnswer,
};
use crate::{
    Kernel,
    identity::HolderId,
    scheduler::{Task, TaskKind, WorkClass},
    storage::routes::{Route, RouteState},
};

/// Bounds the time for which the component's later admin requests wait, while it keeps running.
const PREPARATION_TIMEOUT: Duration = Duration::from_secs(10);
/// A component that keeps freeing collections is stopped all the same, once its preparation has this long left.
const GARBAGE_TIMEOUT_MARGIN: Duration = Duration::from_secs(5);
/// A longer `max_pause` is for the transfer of the rows, and not for an unavailable shard.
const MAX_HOLD_TIME: Duration = Duration::from_secs(5);
/// A quarter of the wait so far, within these bounds, separates the offers to a destination that is not ready.
const MIN_OFFER_DELAY: Duration = Duration::from_millis(20);
const MAX_OFFER_DELAY: Duration = Duration::from_millis(200);
/// How often a move checks the conditions whose end wakes no task, while its component runs.
const REVIEW_DELAY: Duration = Duration::from_millis(5);
/// The same while the component is stopped. Answers and acknowledgements wake the task at once.
const STOPPED_REVIEW_DELAY: Duration = Duration::from_millis(1);

/// Unique within a source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttemptId {
    epoch: u64,
    counter: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// Sends the modules and keys that the destination lacks, and repeats the offer after each part.
    Offer,
    /// The component runs until nothing is in the way of its export.
    Preparation,
    /// It begins no delivery, and its yielded one has yet to end.
    Stop,
    Hold,
}

pub(super) struct Departure {
    id: AttemptId,
    pub(super) destination: ShardId,
    max_pause: Duration,
    requester: Requester,
    phase: Phase,
    deadline: MonotonicTime,
    /// The offer describes the modules of this incarnation.
    incarnation: vatwork_abi::Incarnation,
    request: Option<ImageRequest>,
    /// When to repeat the offer. `None` while one is unanswered.
    offer_time: Option<MonotonicTime>,
    /// For each peer, the segments before this one are acknowledged or have no item of the component.
    outbox_cursors: BTreeMap<ShardId, u64>,
    /// For each edge of the tree, its `Hold` items minus their answers. An answer can precede its parent's. Never 0.
    unanswered_edges: BTreeMap<(ShardId, ShardId), i32>,
    /// The shards that have answered.
    members: BTreeSet<ShardId>,
    stop_unix_us: u64,
    /// Why the next step aborts.
    failure: Option<String>,
}

impl Departure {
    fn adjust_edge(&mut self, edge: (ShardId, ShardId), delta: i32) {
        let count = self.unanswered_edges.entry(edge).or_default();
        *count += delta;
        if *count == 0 {
            self.unanswered_edges.remove(&edge);
        }
    }

    fn is_stopped(&self) -> bool {
        matches!(self.phase, Phase::Stop | Phase::Hold)
    }
}

/// Why a departure cannot take its next phase.
enum Obstacle {
    /// What it waits for, until its deadline.
    Wait(String),
    Failure(String),
    /// Like `Failure`, with the error that the requester gets.
    Refusal(ServiceError),
}

fn check_pause(estimated_pause: Duration, max_pause: Duration) -> Result<(), ServiceError> {
    (estimated_pause <= max_pause).then_some(()).ok_or(ServiceError::PauseTooLong {
        estimated_ms: estimated_pause.as_micros().div_ceil(1000) as u64,
        max_pause_ms: max_pause.as_millis() as u64,
    })
}

fn wait_for(is_awaited: bool, subject: &str) -> Result<(), Obstacle> {
    if is_awaited { Err(Obstacle::Wait(subject.to_owned())) } else { Ok(()) }
}

impl Kernel {
    /// Begins a move that no request waits for. Its end calls [`Self::record_move_end`] or
    /// [`Self::record_move_deferral`], unless this fails.
    pub(crate) fn start_move(
        &mut self,
        component: HolderId,
        destination: ShardId,
        max_pause: Duration,
        hint: MoveHint,
    ) -> Result<(), ServiceError> {
        self.begin_departure(component, destination, max_pause, Requester::Placement(Some(hint)))
    }

    /// Begins a move of `component`, if it is here, as automatic placement does but without its policy. For tests.
    pub fn start_unrequested_move(
        &mut self,
        now: Now,
        component: ComponentId,
        destination: ShardId,
        max_pause: Duration,
    ) {
        self.set_time(now);
        if let Some(holder) = self.find_local_holder(component).filter(|_| self.has_epoch()) {
            _ = self.begin_departure(holder, destination, max_pause, Requester::Placement(None));
        }
    }

    pub(super) fn begin_departure(
        &mut self,
        component: HolderId,
        destination: ShardId,
        max_pause: Duration,
        requester: Requester,
    ) -> Result<(), ServiceError> {
        let incarnation =
            self.store.get_live_incarnation(component).ok_or(ServiceError::AlreadyTerminated)?;
        if destination == self.shard || !self.lifecycle.get_shards().contains(&destination) {
            return Err(ServiceError::UnknownShard { shard: destination.0 });
        }
        if self.is_moving(component) {
            return Err(ServiceError::MoveAborted {
                message: "the component is moving already".into(),
            });
        }
        let offer = self.create_image_offer(component);
        check_pause(offer.estimate_pause(), max_pause)?;
        self.moves.attempt_count += 1;
        let id = AttemptId { epoch: self.names.get_epoch(), counter: self.moves.attempt_count };
        let signal = MoveSignal::Offer(id, offer, requester.find_hint());
        self.send_move_signal(destination, self.get_component_id(component), signal);
        let departure = Departure {
            id,
            destination,
            max_pause,
            requester,
            phase: Phase::Offer,
            deadline: self.now.monotonic + PREPARATION_TIMEOUT,
            incarnation,
            request: None,
            offer_time: None,

            outbox_cursors: BTreeMap::new(),
            unanswered_edges: BTreeMap::new(),
            members: BTreeSet::new(),
            stop_unix_us: 0,
            failure: None,
        };
        self.wake_task_at(MOVE_TASK, departure.deadline);
        self.moves.departures.insert(component, departure);
        Ok(())
    }

    /// Whether the request at the head of the admin lane of `component` has begun a move.
    pub(super) fn has_requested_departure(&self, component: HolderId) -> bool {
        let departure = self.moves.departures.get(&component);
        departure.is_some_and(|departure| matches!(departure.requester, Requester::Admin { .. }))
    }

    pub(super) fn receive_offer_answer(
        &mut self,
        component: ComponentId,
        id: AttemptId,
        answer: Result<Option<ImageRequest>, String>,
    ) {
        let holder = self.get_holder_id(component);
        let Some(departure) = self.moves.departures.get_mut(&holder) else { return };
        if departure.id != id || departure.phase != Phase::Offer {
            return;
        }
        match answer {
            Ok(None) => {
                let now = self.now.monotonic;
                let wait = (now + PREPARATION_TIMEOUT).duration_since(departure.deadline);
                departure.offer_time =
                    Some(now + (wait / 4).clamp(MIN_OFFER_DELAY, MAX_OFFER_DELAY));
            }
            Ok(request) => departure.request = request,
            Err(cause) => {
                departure.failure =
                    Some(format!("shard={} refused it: {cause}", departure.destination))
            }
        }
        self.wake_task(MOVE_TASK);
    }

    /// The destination has recorded nothing, and the component has not stopped. So this is no aborted move.
    pub(super) fn receive_deferral(
        &mut self,
        component: ComponentId,
        id: AttemptId,
        delay: Duration,
    ) {
        let holder = self.get_holder_id(component);
        let departure = self.moves.departures.get(&holder);
        if departure.is_some_and(|departure| departure.id == id && departure.phase == Phase::Offer)
        {
            self.moves.departures.remove(&holder);
            self.end_image_preparation(holder);
            self.record_move_deferral(component, delay);
        }
    }

    pub(super) fn receive_hold_answer(
        &mut self,
        peer: ShardId,
        component: ComponentId,
        answer: HoldAnswer,
    ) {
        let is_current = self.store.routes.get_route(component).version == answer.version;
        let departure = self.moves.departures.get_mut(&self.get_holder_id(component));
        let Some(departure) =
            departure.filter(|departure| is_current && departure.phase == Phase::Hold)
        else {
            // After an abort, the parent of `peer` may have failed before it could pass the release on.
            return self.send_route(peer, component);
        };
        departure.members.insert(peer);
        departure.adjust_edge((answer.parent, peer), -1);
        match answer.children {
            Some(children) => {
                children.into_iter().for_each(|child| departure.adjust_edge((peer, child), 1))
            }
            None => {
                departure.failure = Some(format!("shard={peer} is rebuilding its reference trees"))
            }
        }
        self.wake_task(MOVE_TASK);
    }

    /// A peer has acknowledged segments.
    pub(crate) fn resume_departures(&mut self) {
        if self.moves.departures.values().any(Departure::is_stopped) {
            self.wake_task(MOVE_TASK);
        }
    }

    /// Returns when to call this again.
    pub(super) fn advance_departures(&mut self) -> Option<MonotonicTime> {
        for component in Vec::from_iter(self.moves.departures.keys().copied()) {
            let Some(mut departure) = self.moves.departures.remove(&component) else { continue };
            match self.advance_departure(component, &mut departure) {
                Ok(()) => self.export_component(component, departure),
                Err(Obstacle::Wait(_)) if self.now.monotonic < departure.deadline => {
                    self.moves.departures.insert(component, departure);
                }
                Err(Obstacle::Wait(subject)) => self.abort_departure(
                    component,
                    departure,
                    format!("it timed out waiting for {subject}"),
                ),
                Err(Obstacle::Failure(cause)) => self.abort_departure(component, departure, cause),
                Err(Obstacle::Refusal(error)) => {
                    self.fail_departure(component, departure, &error.to_string(), error)
                }
            }
        }
        let get_review_time = |departure: &Departure| match departure.phase {
            Phase::Offer => departure.offer_time.unwrap_or(departure.deadline),
            Phase::Preparation => self.now.monotonic + REVIEW_DELAY,
            Phase::Stop | Phase::Hold => self.now.monotonic + STOPPED_REVIEW_DELAY,
        };
        self.moves.departures.values().map(get_review_time).min()
    }

    /// Takes `departure` through as many phases as possible. Returns `Ok` if `component` is to be exported now.
    fn advance_departure(
        &mut self,
        component: HolderId,
        departure: &mut Departure,
    ) -> Result<(), Obstacle> {
        let failure = match self.store.get_live_incarnation(component) {
            Some(incarnation) if incarnation == departure.incarnation => departure.failure.take(),
            _ => Some("the component was upgraded".into()),
        };
        failure.map_or(Ok(()), |cause| Err(Obstacle::Failure(cause)))?;
        let (id, destination) = (self.get_component_id(component), departure.destination);
        if departure.phase == Phase::Offer {
            if let Some(request) = departure.request.take_if(|request| !request.is_complete()) {
                self.send_image_prerequisites(component, destination, &request);
                departure.deadline = self.now.monotonic + PREPARATION_TIMEOUT;
                departure.offer_time = Some(self.now.monotonic);
            }
            if departure.offer_time.take_if(|time| *time <= self.now.monotonic).is_some() {
                let signal =
                    MoveSignal::Offer(departure.id, self.create_image_offer(component), None);
                self.send_move_signal(destination, id, signal);
            }
            wait_for(
                departure.request.is_none(),
                &format!("shard={destination}, the destination"),
            )?;
            departure.phase = Phase::Preparation;
        }
        if departure.phase == Phase::Preparation {
            let has_room = self.moves.export_slots.has_room(id, self.now.monotonic);
            wait_for(!has_room, "the exports of other components")?;
            self.check_preparation(component, departure)?;
            self.moves.export_slots.acquire_slot(id, self.now.monotonic);
            self.moves.stopped.insert(component);
            departure.deadline = self.now.monotonic + departure.max_pause.min(MAX_HOLD_TIME);
            (departure.phase, departure.stop_unix_us) = (Phase::Stop, self.now.unix_us);
        }
        if departure.phase == Phase::Stop {
            wait_for(self.executions.has_delivery(component), "the end of a long delivery")?;
            let version = self.store.routes.get_route(id).version + 1;
            self.store
                .set_route(id, Route { version, host: self.shard, state: RouteState::Stopped });
            for shard in self.send_holds(id, version, self.shard) {
                departure.adjust_edge((self.shard, shard), 1);
            }
            departure.phase = Phase::Hold;
        }
        self.check_hold(component, departure)
    }

    /// The peers that have yet to acknowledge a message or a result of `component`.
    fn list_unacknowledging_peers(
        &mut self,
        component: HolderId,
        departure: &mut Departure,
    ) -> Result<Vec<ShardId>, Obstacle> {
        let peers = self.scan_outboxes(component, &mut departure.outbox_cursors);
        let mut peers = peers.ok_or_else(|| Obstacle::Wait("the scan of a long outbox".into()))?;
        peers.extend(self.find_backlogged_peer(component));
        Ok(peers)
    }

    /// Finds what would prolong the pause, or end it with an abort.
    fn check_preparation(
        &mut self,
        component: HolderId,
        departure: &mut Departure,
    ) -> Result<(), Obstacle> {
        let (id, destination) = (self.get_component_id(component), departure.destination);
        wait_for(!self.has_complete_ordering(), "the registration of references")?;
        wait_for(
            self.has_held_messages(self.get_sender(component)),
            "the move of a component that it has sent to",
        )?;
        if let Some(subject) = self.find_export_obstacle(component) {
            return wait_for(true, subject);
        }
        if self.now.monotonic + GARBAGE_TIMEOUT_MARGIN < departure.deadline {
            self.check_garbage(component)?;
        }
        let mut peers = self.list_unacknowledging_peers(component, departure)?;
        peers.extend(self.list_tree_children(id).into_iter().chain([id.shard, destination]));

        if let Some(peer) =
            peers.into_iter().find(|peer| self.channels.is_stalled(*peer, self.now.monotonic))
        {
            return Err(Obstacle::Failure(format!("shard={peer} does not respond")));
        }
        check_pause(self.measure_image(component).estimate_pause(), departure.max_pause)
            .map_err(Obstacle::Refusal)
    }

    fn check_hold(
        &mut self,
        component: HolderId,
        departure: &mut Departure,
    ) -> Result<(), Obstacle> {
        let sender = self.get_sender(component);
        // Two moves could otherwise wait for each other.
        if self.has_held_messages(sender) {
            return Err(Obstacle::Failure(
                "another move holds one of the component's messages".into(),
            ));
        }
        let peers = self.list_unacknowledging_peers(component, departure)?;
        peers.iter().for_each(|peer| self.channels.request_acknowledgement(*peer));

        if let Some(((_, shard), _)) =
            departure.unanswered_edges.iter().max_by_key(|(_, count)| **count)
        {
            return Err(Obstacle::Wait(format!("shard={shard}, which references the component")));
        }
        if let Some(peer) = peers.first() {
            return Err(Obstacle::Wait(format!(
                "shard={peer}, to acknowledge the component's messages"
            )));
        }

        let has_settlements = self.settlements.has_groups(component)
            || self.forwarding.get_first_promise(sender).is_some();
        wait_for(has_settlements, "the waiters of the component's results")?;
        self.find_export_obstacle(component).map_or(Ok(()), |subject| wait_for(true, subject))?;
        self.check_garbage(component)
    }

    fn check_garbage(&mut self, component: HolderId) -> Result<(), Obstacle> {
        let has_garbage = self.garbage.may_have_elements(component);
        if has_garbage {
            self.wake_task(Task::for_shard(TaskKind::Garbage, WorkClass::Foreground));
        }
        wait_for(has_garbage, "the deletion of a collection")
    }

    /// Whether a move waits for the garbage queue, which is then foreground work.
    pub(crate) fn is_garbage_awaited(&self) -> bool {
        self.moves.departures.keys().any(|component| self.garbage.may_have_elements(*component))
    }

    fn export_component(&mut self, component: HolderId, departure: Departure) {
        let Departure { destination, requester, request, mut members, stop_unix_us, .. } =
            departure;
        let id = self.get_component_id(component);
        let route = Route { state: RouteState::InTransfer, ..self.store.routes.get_route(id) };
        self.store.set_route(id, route);
        self.introduce_shard(id, destination);
        let hold_us = self.now.unix_us.saturating_sub(stop_unix_us);
        tracing::info!(
            shard = %self.shard, component = %id, hold_us, member_count = members.len(), "exporting a component"
        );
        members.insert(self.shard);
        let arrival = Arrival {
            source: self.shard,
            version: route.version,
            members,
            requester,
            stop_unix_us,
        };
        self.send_move_signal(destination, id, MoveSignal::Departure(arrival));
        self.record_move_end(component, true);
        self.export_image(
            component,
            destination,
            &request.expect("the destination has accepted the offer"),
        );
    }

    /// The whole image of `component` is in the channel, and [`Self::set_host`] has named the destination.
    pub(crate) fn finish_export(&mut self, component: ComponentId) {
        let route = Route { state: RouteState::Held, ..self.store.routes.get_route(component) };
        self.store.set_route(component, route);
        self.moves.stopped.remove(&self.get_holder_id(component));
        self.moves.export_slots.release_slot(component);
        self.moves.last_export_unix_us = Some(self.now.unix_us);
        self.send_move_signal(route.host, component, MoveSignal::Handover);
    }

    /// In the source and in the destination of a transfer: the rows of `component` now count as those of `host`.
    pub(crate) fn set_host(&mut self, component: ComponentId, host: ShardId) {
        self.store.set_route(component, Route { host, ..self.store.routes.get_route(component) });
    }

    /// Does nothing unless `component` has a move that can still be aborted.
    pub(crate) fn abort_move(&mut self, component: HolderId, cause: &str) {
        if let Some(departure) = self.moves.departures.remove(&component) {
            self.abort_departure(component, departure, cause.to_owned());
        }
    }

    /// `destination` may have lost the modules and keys that it has been sent.
    pub(crate) fn abort_moves_to(&mut self, destination: ShardId) {
        let departures = self
            .moves
            .departures
            .iter()
            .filter(|(_, departure)| departure.destination == destination);
        for component in Vec::from_iter(departures.map(|(component, _)| *component)) {
            self.abort_move(component, &format!("shard={destination} is being recovered"));
        }
    }

    pub(crate) fn abort_all_moves(&mut self, cause: &str) {
        while let Some((component, departure)) = self.moves.departures.pop_first() {
            self.abort_departure(component, departure, cause.to_owned());
        }
    }

    fn abort_departure(&mut self, component: HolderId, departure: Departure, cause: String) {
        self.fail_departure(
            component,
            departure,
            &cause.clone(),
            ServiceError::MoveAborted { message: cause },
        );
    }

    fn fail_departure(
        &mut self,
        component: HolderId,
        departure: Departure,
        cause: &str,
        error: ServiceError,
    ) {
        let id = self.get_component_id(component);
        tracing::info!(shard = %self.shard, component = %id, cause, "aborted a move");
        self.send_move_signal(departure.destination, id, MoveSignal::Cancellation);
        match departure.phase {
            Phase::Offer | Phase::Preparation => {}
            Phase::Stop => self.begin_release(id),
            Phase::Hold => self.release_component(id, departure.members),
        }
        self.moves.export_slots.release_slot(id);
        self.end_image_preparation(component);
        self.record_move_end(component, false);
        if let Requester::Admin { .. } = departure.requester {
            self.answer_move_request(component, Err(error));
        }
    }

    /// A request at the head of an admin lane then begins its move again.
    pub(super) fn abort_interrupted_moves(&mut self) {
        for component in std::mem::take(&mut self.moves.interrupted) {
            if self.store.routes.get_route(component).state == RouteState::Stopped {
                tracing::info!(shard = %self.shard, %component, "aborted the move of an earlier leader");
                self.release_component(component, BTreeSet::new());
            }
        }
    }
}
