//! Keeps a queued event that contains a termination proof behind the messages and results that it must follow.
//!
//! Such an event waits for the terminated component's messages, which can make further watches. It then waits
//! for the watches that are [pending](crate::promises::pending_watches), and then for the notifications that are
//! queued by then. It stays in its lane meanwhile, so whatever must follow it waits too. No delivery is needed to
//! end a pending watch, and the wait for an [incomplete join](crate::promises::incomplete_joins) times out, so
//! this cannot deadlock.
//!
//! [`Lane::Notifications`] never waits for a watch, because the awaited results join it. A notification that has
//! to wait joins a [held lane](super::held_results), and only its deciders' proofs and later messages follow it.
//! This state is volatile: under a new leader each event waits again.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use rustc_hash::FxHashMap;
use vatwork_types::ComponentId;

use super::held_results::{
    HeldResults, Source, iter_decider_sources, iter_follower_sources, iter_preceding_sources,
};
use crate::{
    Kernel,
    identity::HolderId,
    promises::{pending_watches::WatchNumber, watchers::Successor},
    storage::{
        rows::{Event, Lane},
        schema::{HeldResultKey, LaneKey},
    },
};

/// The lane and the index of an event.
type EventPosition = (Lane, u64);
/// Each waiting lane, with a lane that it does not wait for because the two are in a cycle.
type IgnoredEdges = BTreeSet<(Lane, Lane)>;

#[derive(Default)]
pub struct ProofOrder {
    /// An event with a proof waits for the pending watches before this number. `None` once they have ended.
    watch_ends: FxHashMap<(HolderId, EventPosition), Option<u64>>,
    /// For each non-empty [`Lane::Notifications`], the events that follow it up to the given index.
    notification_ends: FxHashMap<HolderId, BTreeMap<EventPosition, u64>>,
    /// An event follows the held results before this number, or else the inherited ones.
    held_result_ends: FxHashMap<(HolderId, EventPosition), u64>,
    pub(super) held_results: HeldResults,
}

/// Why one lane waits for another. A cycle loses its least dependency.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Dependency {
    /// A relayed result with this number, none of whose followers has its proof or message in the waiter.
    UnrelatedResult(Reverse<u64>),
    /// A result with this number that was relayed by a component whose proof the waiter contains.
    RelayedResult(Reverse<u64>),
    /// A result with this number that may precede the waiter.
    PossibleResult(Reverse<u64>),
    /// A result with this number of a component whose proof the waiter contains.
    DecidedResult(Reverse<u64>),
    FinalMessages,
}

pub enum Prerequisite {
    /// The head of this lane.
    Lane(Lane, Dependency),
    Watch(WatchNumber),
}

/// The sender of `lane`, if it can be the decider of a result.
fn find_sending_component(lane: Lane) -> Option<ComponentId> {
    match lane {
        Lane::Messages(sender) if !sender.holder.is_session => Some(sender.to_component()),
        _ => None,
    }
}

impl Kernel {
    pub(super) fn add_to_proof_order(
        &mut self,
        component: HolderId,
        position @ (lane, _): EventPosition,
        event: &Event,
    ) {
        let proofs = event.list_proofs();
        if lane != Lane::Notifications && !proofs.is_empty() {
            if self.find_final_messages(component, &proofs).is_none() {
                let watch_end = self.find_pending_watch_end(component, &proofs);
                self.set_watch_end(component, position, watch_end);
            }
        } else if find_sending_component(lane).is_some() {
            self.follow_held_results(component, position);
        }
    }

    pub(super) fn remove_from_proof_order(
        &mut self,
        component: HolderId,
        position @ (lane, index): EventPosition,
        is_lane_empty: bool,
    ) {
        let ProofOrder { watch_ends, notification_ends, held_result_ends, .. } =
            &mut self.proof_order;
        watch_ends.remove(&(component, position));
        held_result_ends.remove(&(component, position));
        if let Some(ends) = notification_ends.get_mut(&component) {
            ends.remove(&position);
        }
        // Indexes restart in an emptied lane.
        if is_lane_empty && lane == Lane::Notifications {
            notification_ends.remove(&component);
        }
        if lane.is_held() {
            self.remove_held_result(component, lane, index);
        }
    }

    /// Finds a lane that still has messages of a component that one of `proofs` names.
    pub(crate) fn find_final_messages(
        &mut self,
        component: HolderId,
        proofs: &[ComponentId],
    ) -> Option<Lane> {
        let mut lanes = proofs
            .iter()
            .map(|sender| Lane::Messages(crate::identity::Sender::from_component(*sender)));
        lanes.find(|lane| self.store.get(LaneKey(component, *lane)).is_some())
    }

    /// Whether a new event with `proofs` has to follow a held result.
    pub(crate) fn has_preceding_results(
        &self,
        component: HolderId,
        proofs: &[ComponentId],
    ) -> bool {
        let results = &self.proof_order.held_results;
        iter_preceding_sources(proofs)
            .any(|source| results.iter_results(component, source, u64::MAX).next().is_some())
    }

    fn set_watch_end(&mut self, component: HolderId, position: EventPosition, end: Option<u64>) {
        self.proof_order.watch_ends.insert((component, position), end);
        if end.is_none() {
            if let Some(bounds) = self.store.get(LaneKey(component, Lane::Notifications)) {
                let ends = self.proof_order.notification_ends.entry(component).or_default();
                ends.insert(position, bounds.events.end);
            }
            self.follow_held_results(component, position);
        }
    }

    /// Makes the event at `position` follow those of the present held results that concern it.
    fn follow_held_results(&mut self, component: HolderId, position: EventPosition) {
        let ProofOrder { held_results, held_result_ends, .. } = &mut self.proof_order;
        if held_results.has_results(component) {
            held_result_ends.insert((component, position), held_results.get_number_end());
        }
    }

    /// Returns `None` for an event that bypasses the inbox.
    fn find_head_position(&mut self, component: HolderId, lane: Lane) -> Option<EventPosition> {
        Some((lane, self.store.get(LaneKey(component, lane))?.events.start))
    }

    /// If the head of `lane`, which has `proofs`, still waits for watches, returns one of their numbers.
    fn review_watch_end(
        &mut self,
        component: HolderId,
        lane: Lane,
        proofs: &[ComponentId],
    ) -> Option<WatchNumber> {
        let position = self.find_head_position(component, lane)?;
        let end = match self.proof_order.watch_ends.get(&(component, position)) {
            Some(end) => Some((*end)?),
            None => self.find_pending_watch_end(component, proofs),
        };
        let number = end.and_then(|end| self.pending_watches.find_number(component, proofs, end));
        if number.is_none() {
            let successor = Successor::Proof { proofs, is_admin_request: lane == Lane::Admin };
            self.release_delayed_results(component, successor);
        }
        self.set_watch_end(component, position, number.and(end));
        number
    }

    /// Returns the lane to serve instead of `lane`, so that a termination proof never overtakes the
    /// terminated component's messages and results, nor a timer any earlier event. The error is a
    /// watch that has to precede both.
    pub(crate) fn select_causal_lane(
        &mut self,
        component: HolderId,
        mut lane: Lane,
    ) -> Result<Lane, WatchNumber> {
        // Each element of `path` waits for the next one, and the last for `lane`.
        let (mut path, mut ignored_edges) = (Vec::new(), IgnoredEdges::new());
        loop {
            let (preceding_lane, dependency) =
                match self.find_prerequisite(component, lane, &ignored_edges) {
                    None => return Ok(lane),
                    Some(Prerequisite::Watch(number)) => return Err(number),
                    Some(Prerequisite::Lane(lane, dependency)) => (lane, dependency),
                };
            path.push((dependency, lane, preceding_lane));
            lane = preceding_lane;
            if let Some(cycle_start) = path.iter().position(|(_, waiter, _)| *waiter == lane) {
                let index = (cycle_start..path.len()).min_by_key(|index| path[*index]);
                let index = index.expect("a cycle has an edge");
                let (_, waiter, preceding_lane) = path[index];
                ignored_edges.insert((waiter, preceding_lane));
                path.truncate(index);
                lane = waiter;
            }
        }
    }

    /// Whether a proof in the head of the admin lane would overtake anything.
    pub(crate) fn is_admin_request_premature(&mut self, component: HolderId) -> bool {
        self.find_prerequisite(component, Lane::Admin, &IgnoredEdges::new()).is_some()
    }

    /// Finds something that must precede the head of `lane`.
    fn find_prerequisite(
        &mut self,
        component: HolderId,
        lane: Lane,
        ignored_edges: &IgnoredEdges,
    ) -> Option<Prerequisite> {
        // An event that has trapped had its turn already, and stays the next one.
        if self.store.get_component(component).trapped_lane == Some(lane) {
            return None;
        }
        let follow_lane = |preceding_lane, dependency| {
            let is_ignored = ignored_edges.contains(&(lane, preceding_lane));
            (!is_ignored).then_some(Prerequisite::Lane(preceding_lane, dependency))
        };
        let unnumbered = Dependency::PossibleResult(Reverse(0));
        if lane == Lane::Timers {
            return follow_lane(self.find_lane_before_timer(component)?, unnumbered);
        }
        let proofs = self.store.peek_event(component, lane).list_proofs();
        if let Some(lane) = self.find_final_messages(component, &proofs) {
            return follow_lane(lane, Dependency::FinalMessages);
        }
        if lane == Lane::Notifications {
            return None;
        }
        if !proofs.is_empty()
            && let Some(number) = self.review_watch_end(component, lane, &proofs)
        {
            return Some(Prerequisite::Watch(number));
        }
        let position = self.find_head_position(component, lane)?;
        if self.follows_notifications(component, position)
            && let Some(prerequisite) = follow_lane(Lane::Notifications, unnumbered)
        {
            return Some(prerequisite);
        }
        self.iter_preceding_results(component, position, &proofs)?
            .find_map(|(lane, dependency)| follow_lane(lane, dependency))
    }

    fn follows_notifications(&mut self, component: HolderId, position: EventPosition) -> bool {
        let ends = self.proof_order.notification_ends.get(&component);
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
    ) -> Option<impl Iterator<Item = (Lane, Dependency)>> {
        let ProofOrder { held_results, held_result_ends, .. } = &self.proof_order;
        let sender = find_sending_component(lane);
        if (proofs.is_empty() && sender.is_none()) || !held_results.has_results(component) {
            return None;
        }
        let end = held_result_ends
            .get(&(component, position))
            .copied()
            .unwrap_or(held_results.inherited_end);
        let own_result = self.store.get(HeldResultKey(component, lane, index));
        // A result with unknown followers relies on the order of arrival, which `RelayedResult` could change.
        let has_unknown_followers = held_results.has_unknown_followers(component);
        // Two lanes have the first dependency that is found, so the sources are in descending order of dependency.
        let sources = iter_decider_sources(proofs)
            .chain(
                sender
                    .into_iter()
                    .flat_map(|sender| [Source::Decider(sender), Source::Follower(sender)]),
            )
            .chain(iter_follower_sources(if has_unknown_followers { &[] } else { proofs }))
            .chain([Source::AnyComponent]);
        Some(sources.flat_map(move |source| {
            // Results from one source keep their order of arrival.
            let same_source = own_result.filter(|result| result.sources.contains(&source));
            let results = held_results.iter_results(
                component,
                source,
                same_source.map_or(end, |result| result.number),
            );
            let create_dependency = match source {
                Source::Decider(id) | Source::Follower(id) if Some(id) == sender => {
                    Dependency::PossibleResult
                }
                Source::Decider(_) | Source::TerminatedDecider(_) => Dependency::DecidedResult,
                Source::Follower(_) | Source::TerminatedFollower(_) => Dependency::RelayedResult,
                _ if has_unknown_followers => Dependency::PossibleResult,
                _ => Dependency::UnrelatedResult,
            };
            results.map(move |(number, lane)| (lane, create_dependency(Reverse(number))))
        }))
    }
}
