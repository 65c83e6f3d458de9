//! Keeps a queued event that contains a termination proof behind the results that it must follow.
//!
//! Such an event first waits for the watches that were [pending](crate::promises::pending_watches) on its
//! arrival, and then for the notifications that are queued by then. It stays in its lane meanwhile, so
//! whatever must follow it waits too. No delivery is needed to end a pending watch, so this cannot deadlock.
//! The terminated component's last messages can make further watches, so an event arrives only after them.
//!
//! [`Lane::Notifications`] never waits for a watch, because the awaited results join it. A result that has to
//! wait joins [`Lane::HeldResults`]. This state is volatile: under a new leader each event waits again.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use vatwork_types::ComponentId;

use crate::{
    Kernel,
    identity::HolderId,
    promises::watchers::Successor,
    storage::{
        rows::{Event, Lane, LaneBounds},
        schema::LaneKey,
    },
};

const RESULT_LANES: [Lane; 2] = [Lane::Notifications, Lane::HeldResults];

/// The lane and the index of an event.
type EventPosition = (Lane, u64);

#[derive(Default)]
pub struct ProofOrder {
    /// An event with a proof waits for the pending watches before this number. `None` once they have ended.
    watch_ends: FxHashMap<(HolderId, EventPosition), Option<u64>>,
    /// For each non-empty element of `RESULT_LANES`, the events that follow it up to the given index.
    result_ends: FxHashMap<(HolderId, Lane), BTreeMap<EventPosition, u64>>,
}

/// Whether the sender of `lane` can be the decider of a result.
fn is_component_lane(lane: Lane) -> bool {
    matches!(lane, Lane::Messages(sender) if !sender.holder.is_session)
}

impl Kernel {
    /// The previous leader may have queued the head of `lane` after a held result.
    pub(super) fn inherit_proof_order(&mut self, component: HolderId, lane: Lane) {
        if is_component_lane(lane)
            && let Some(position) = self.find_head_position(component, lane)
        {
            self.follow_sent_results(component, position);
        }
    }

    /// A component has sent the last held result, so later messages must follow it. They need not follow the
    /// proof of a monitor.
    pub(crate) fn order_messages_behind_held_results(&mut self, component: HolderId) {
        if let Some(bounds) = self.store.get_mut(LaneKey(component, Lane::HeldResults)) {
            bounds.foreground_end = bounds.events.end;
        }
    }

    /// Makes the message at `position` follow the held results that components have sent by now.
    fn follow_sent_results(&mut self, component: HolderId, position: EventPosition) {
        self.follow_result_lane(component, position, Lane::HeldResults, |bounds| {
            bounds.foreground_end
        });
    }

    pub(super) fn add_to_proof_order(
        &mut self,
        component: HolderId,
        position @ (lane, _): EventPosition,
        event: &Event,
    ) {
        let proofs = event.list_proofs();
        if lane != Lane::Notifications && !proofs.is_empty() {
            if self.find_final_messages(component, &proofs).is_none() {
                let watch_end = self.find_pending_watch_end(component);
                self.set_watch_end(component, position, watch_end);
            }
        } else if is_component_lane(lane) {
            self.follow_sent_results(component, position);
        }
    }

    pub(super) fn remove_from_proof_order(
        &mut self,
        component: HolderId,
        position @ (lane, _): EventPosition,
        is_lane_empty: bool,
    ) {
        let ProofOrder { watch_ends, result_ends } = &mut self.proof_order;
        watch_ends.remove(&(component, position));
        for result_lane in RESULT_LANES {
            if let Some(ends) = result_ends.get_mut(&(component, result_lane)) {
                ends.remove(&position);
            }
        }
        // Indexes restart in an emptied lane.
        if is_lane_empty {
            result_ends.remove(&(component, lane));
        }
    }

    /// Finds a lane that still has messages of a component that one of `proofs` names.
    pub(crate) fn find_final_messages(
        &mut self,
        component: HolderId,
        proofs: &[ComponentId],
    ) -> Option<Lane> {
        let mut lanes = proofs.iter().map(|sender| Lane::Messages((*sender).into()));
        lanes.find(|lane| self.store.get(LaneKey(component, *lane)).is_some())
    }

    fn set_watch_end(&mut self, component: HolderId, position: EventPosition, end: Option<u64>) {
        self.proof_order.watch_ends.insert((component, position), end);
        if end.is_none() {
            for lane in RESULT_LANES.into_iter().filter(|lane| *lane != position.0) {
                self.follow_result_lane(component, position, lane, |bounds| bounds.events.end);
            }
        }
    }

    /// Makes the event at `position` follow those of `lane` before the index that `get_end` returns.
    fn follow_result_lane(
        &mut self,
        component: HolderId,
        position: EventPosition,
        lane: Lane,
        get_end: fn(&LaneBounds) -> u64,
    ) {
        if let Some(bounds) = self.store.get(LaneKey(component, lane)) {
            let ends = self.proof_order.result_ends.entry((component, lane)).or_default();
            ends.insert(position, get_end(bounds));
        }
    }

    /// Returns `None` for an event that bypasses the inbox.
    fn find_head_position(&mut self, component: HolderId, lane: Lane) -> Option<EventPosition> {
        Some((lane, self.store.get(LaneKey(component, lane))?.events.start))
    }

    /// If the head of `lane`, which has `proofs`, still waits for watches, returns the end of their numbers.
    fn review_watch_end(
        &mut self,
        component: HolderId,
        lane: Lane,
        proofs: &[ComponentId],
    ) -> Option<u64> {
        let position = self.find_head_position(component, lane)?;
        let end = match self.proof_order.watch_ends.get(&(component, position)) {
            Some(end) => {
                Some((*end)?).filter(|end| self.pending_watches.has_watch(component, *end))
            }
            None => self.find_pending_watch_end(component),
        };
        if end.is_none() {
            let successor = Successor::Proof { proofs, is_admin_request: lane == Lane::Admin };
            self.release_delayed_results(component, successor);
        }
        self.set_watch_end(component, position, end);
        end
    }

    /// Returns the lane to serve instead of `lane`, so that a termination proof never overtakes the
    /// terminated component's messages and results, nor a timer any earlier event. The error is the end of the
    /// numbers of the pending watches that have to precede both.
    pub(super) fn select_causal_lane(
        &mut self,
        component: HolderId,
        mut lane: Lane,
    ) -> Result<Lane, u64> {
        let (mut visited, mut result_waiter) = (Vec::new(), None);
        loop {
            let preceding_lane = match self.find_prerequisite(component, lane) {
                None => return Ok(lane),
                Some(Prerequisite::Watches { number_end }) => return Err(number_end),
                Some(Prerequisite::Lane(lane)) => lane,
            };
            if matches!(lane, Lane::Messages(_)) && RESULT_LANES.contains(&preceding_lane) {
                result_waiter = Some(lane);
            }
            if visited.contains(&preceding_lane) {
                // A message also waits for notifications that arrived after it, such as its sender's proof.
                return Ok(result_waiter.unwrap_or(lane));
            }
            visited.push(std::mem::replace(&mut lane, preceding_lane));
        }
    }

    /// Finds something that must precede the head of `lane`.
    pub(crate) fn find_prerequisite(
        &mut self,
        component: HolderId,
        lane: Lane,
    ) -> Option<Prerequisite> {
        // An event that has trapped had its turn already, and stays the next one.
        if self.store.get_component(component).trapped_lane == Some(lane) {
            return None;
        }
        if lane == Lane::Timers {
            return self.find_lane_before_timer(component).map(Prerequisite::Lane);
        }
        let proofs = self.store.peek_event(component, lane).list_proofs();
        if let Some(lane) = self.find_final_messages(component, &proofs) {
            return Some(Prerequisite::Lane(lane));
        }
        if !proofs.is_empty()
            && lane != Lane::Notifications
            && let Some(number_end) = self.review_watch_end(component, lane, &proofs)
        {
            return Some(Prerequisite::Watches { number_end });
        }
        let position = self.find_head_position(component, lane)?;
        RESULT_LANES.into_iter().find_map(|lane| {
            let end = *self.proof_order.result_ends.get(&(component, lane))?.get(&position)?;
            let start = self.store.get(LaneKey(component, lane))?.events.start;
            (start < end).then_some(Prerequisite::Lane(lane))
        })
    }
}

pub enum Prerequisite {
    /// The head of this lane.
    Lane(Lane),
    /// The pending watches before `number_end`.
    Watches { number_end: u64 },
}
