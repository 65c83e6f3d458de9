//! Indexes the results in [held lanes](Lane::Held) by the components that have decided or relayed them.
//!
//! Notifications share a held lane only if they have the same sources and the same proofs, and all or none have a
//! fulfilled result. They then wait for the same events and hold the same timers, so the head stands for its lane.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound::{Excluded, Included},
};

use serde::{Deserialize, Serialize};
use vatwork_types::ComponentId;

use crate::{
    Kernel,
    identity::HolderId,
    promises::origins::Origin,
    storage::{
        encode,
        rows::{Event, Lane},
        schema::{HeldResultKey, LaneKey},
    },
};

/// Says which events have to follow a held result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Source {
    /// This component's proof and its later messages.
    Contributor(ComponentId),
    /// This component's proof. The notification contains that too, so it follows the component's messages.
    TerminatedContributor(ComponentId),
    /// Only format version 3 wrote these three. It added the first to every relayed result.
    AnyComponent,
    Follower(ComponentId),
    TerminatedFollower(ComponentId),
    /// Every proof, because an origin omits a follower.
    UnknownFollower,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HeldResult {
    /// The order of arrival in the shard.
    pub number: u64,
    /// Not empty.
    sources: Vec<Source>,
}

impl HeldResult {
    pub fn iter_sources(&self) -> impl Iterator<Item = Source> {
        self.sources.iter().filter_map(|source| match *source {
            Source::AnyComponent => None,
            Source::Follower(component) => Some(Source::Contributor(component)),
            Source::TerminatedFollower(component) => Some(Source::TerminatedContributor(component)),
            source => Some(source),
        })
    }
}

#[derive(Default)]
pub struct HeldResults {
    /// Each source of each row of `held_results`, with the row's number and lane.
    entries: BTreeSet<(HolderId, Source, u64, Lane)>,
    next_number: u64,
    /// The results before this number arrived under an earlier leader.
    inherited_end: u64,
    /// The same for each component that has arrived with held results, until it has none.
    imported_ends: BTreeMap<HolderId, u64>,
}

impl HeldResults {
    /// Every held result so far has a number below this.
    pub fn get_number_end(&self) -> u64 {
        self.next_number
    }

    /// The results of `component` before this number arrived under an earlier leader or in another shard.
    pub fn get_inherited_end(&self, component: HolderId) -> u64 {
        self.imported_ends.get(&component).copied().unwrap_or(self.inherited_end)
    }

    pub(super) fn remove_component(&mut self, component: HolderId) {
        self.entries.retain(|entry| entry.0 != component);
        self.imported_ends.remove(&component);
    }

    /// The numbers and lanes of the results from `source` before `number_end`, oldest first.
    pub fn iter_results(
        &self,
        component: HolderId,
        source: Source,
        number_end: u64,
    ) -> impl Iterator<Item = (u64, Lane)> {
        let [start, end] = [0, number_end].map(|number| (component, source, number, Lane::Admin));
        self.entries.range((Included(start), Excluded(end))).map(|entry| (entry.2, entry.3))
    }

    fn insert_result(&mut self, component: HolderId, lane: Lane, result: &HeldResult) {
        self.entries
            .extend(result.iter_sources().map(|source| (component, source, result.number, lane)));
        self.next_number = self.next_number.max(result.number + 1);
    }
}

/// The sources of a notification that has `proofs`, and results from `origins`.
pub fn list_sources(origins: &[Origin], proofs: &[ComponentId]) -> Vec<Source> {
    let contributors = origins.iter().flat_map(Origin::iter_contributors);
    let sources = contributors.map(|contributor| match contributor {
        Some(component) if proofs.binary_search(&component).is_ok() => {
            Source::TerminatedContributor(component)
        }
        Some(component) => Source::Contributor(component),
        None => Source::UnknownFollower,
    });
    Vec::from_iter(BTreeSet::from_iter(sources))
}

/// The sources of the results that precede an event with `proofs`.
pub fn iter_preceding_sources(proofs: &[ComponentId]) -> impl Iterator<Item = Source> {
    let list_sources =
        |proof: &ComponentId| [Source::Contributor(*proof), Source::TerminatedContributor(*proof)];
    proofs.iter().flat_map(list_sources).chain(proofs.first().map(|_| Source::UnknownFollower))
}

pub fn compute_held_lane(sources: &[Source], proofs: &[ComponentId], has_result: bool) -> Lane {
    Lane::Held(xxhash_rust::xxh3::xxh3_64(&encode(&(sources, proofs, has_result))))
}

impl Kernel {
    pub(crate) fn has_held_results(&self, component: HolderId) -> bool {
        // `Source::UnknownFollower` is the last variant.
        let end = (component, Source::UnknownFollower, u64::MAX, Lane::Admin);
        let last = self.ordering.held_results.entries.range(..=end).next_back();
        last.is_some_and(|entry| entry.0 == component)
    }

    /// `lanes` are all non-empty ones.
    pub(crate) fn load_held_results(&mut self, lanes: &[LaneKey]) {
        let mut keys = self.store.load_table::<HeldResultKey>();
        for key @ &LaneKey(component, lane) in lanes.iter().filter(|key| key.1 == Lane::HeldResults)
        {
            let last_index = self.store.get(key.clone()).expect("lane is loaded").events.end - 1;
            let key = HeldResultKey(component, lane, last_index);
            *self.store.get_slot(key.clone()) =
                Some(HeldResult { number: 0, sources: list_sources(&[Origin::UNKNOWN], &[]) });
            keys.push(key);
        }
        let results = &mut self.ordering.held_results;
        for key @ HeldResultKey(component, lane, _) in keys {
            results.insert_result(
                component,
                lane,
                self.store.get(key).expect("row was just loaded"),
            );
        }
        results.inherited_end = results.next_number;
    }

    pub(super) fn load_imported_results(&mut self, component: HolderId) {
        let results = &mut self.ordering.held_results;
        for (HeldResultKey(_, lane, _), result) in
            self.store.scan_prefix::<HeldResultKey>(component)
        {
            results.insert_result(component, lane, &result);
            results.imported_ends.insert(component, results.next_number);
        }
    }

    /// Appends the notification `event`, which has results from `sources`, to the held `lane`.
    pub(super) fn hold_notification(
        &mut self,
        component: HolderId,
        lane: Lane,
        event: Event,
        sources: Vec<Source>,
    ) {
        if !sources.is_empty() {
            let index =
                self.store.get(LaneKey(component, lane)).map_or(0, |bounds| bounds.events.end);
            let result = HeldResult { number: self.ordering.held_results.next_number, sources };
            self.ordering.held_results.insert_result(component, lane, &result);
            self.store.insert(HeldResultKey(component, lane, index), result);
        }
        self.push_event(component, lane, event);
    }

    /// The event at `index` has left the held `lane`.
    pub(super) fn remove_held_result(&mut self, component: HolderId, lane: Lane, index: u64) {
        if let Some(result) = self.store.remove(HeldResultKey(component, lane, index)) {
            for source in result.iter_sources() {
                self.ordering.held_results.entries.remove(&(
                    component,
                    source,
                    result.number,
                    lane,
                ));
            }
            if !self.has_held_results(component) {
                self.ordering.held_results.imported_ends.remove(&component);
            }
        }
    }
}
