//! Finds promises that wait for each other in a cycle, and rejects one, which settles the others.
//!
//! A promise *waits for* another while its resolver follows that one, or is in a message sent to it,
//! or while that one is the current attempt of its [retried call](super::retried_calls).
//! It has one resolver, so it waits for at most one promise, and only until that one settles.
//!
//! Probes travel along these edges, between the promises' records. A probe that reaches an unsettled
//! promise twice has found a cycle. Where two probes meet only one continues, by the rule of Higham
//! and Przytycka's ring election, which keeps a chain from being traversed once for each of its
//! links. See `journal/design/promise-cycles.md`.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use crate::{
    Kernel,
    channels::frame::Item,
    delivery::forwarded_rejections::create_cycle_rejection,
    identity::PromiseId,
    ordering::locations::{Location, LocationReport},
    storage::{rows::Garbage, schema::PromiseKey},
};

/// After this many edges within one shard, a probe continues through the garbage queue.
const MAX_STEP_EDGE_COUNT: usize = 32;
const EDGE_COST_NS: u64 = 300;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Probe {
    origin: PromiseId,
    round: u8,
}

/// The [location](crate::ordering::locations) of an unsettled promise, and its part in cycle detection.
#[derive(Debug, Serialize, Deserialize)]
pub struct WaitState {
    /// The last probe that continued from this promise, or that will once it has an edge.
    probe: Probe,
    report: Option<LocationReport>,
}

impl WaitState {
    pub fn new(promise: PromiseId, report: Option<LocationReport>) -> Box<Self> {
        Box::new(Self { probe: Probe { origin: promise, round: 0 }, report })
    }

    pub fn get_report(&self) -> Option<LocationReport> {
        self.report
    }

    /// The end of its edge. A monitor has no resolver, and so is in no cycle.
    pub fn get_awaited(&self) -> Option<PromiseId> {
        match self.report?.location {
            Location::WaitsFor(promise) if !promise.is_monitor => Some(promise),
            _ => None,
        }
    }
}

/// The probe that continues when `arriving` reaches a promise that stores a probe of another origin.
///
/// Within a round, only a probe with a preferred origin stops another, so one always survives on a
/// cycle. The preference alternates, so that a chain with ordered IDs needs only two rounds.
fn select_probe(stored: Probe, arriving: Probe) -> Option<Probe> {
    let is_preferred = (arriving.origin > stored.origin) == arriving.round.is_multiple_of(2);
    match arriving.round.cmp(&stored.round) {
        Ordering::Greater => Some(arriving),
        Ordering::Equal if is_preferred => {
            Some(Probe { round: arriving.round.checked_add(1)?, ..arriving })
        }
        _ => None,
    }
}

impl Kernel {
    /// Stores `report` in the record of `promise`, unless that has a later one or is settled.
    pub(crate) fn store_location(&mut self, promise: PromiseId, report: LocationReport) {
        let Some(state) = self.find_wait_state(promise) else { return };
        let state = state.get_or_insert_with(|| WaitState::new(promise, None));
        if state.report.is_none_or(|known| report.supersedes(known)) {
            let previous = state.get_awaited();
            state.report = Some(report);
            // A probe that took one edge twice would show a cycle.
            if let Some(awaited) = state.get_awaited().filter(|awaited| Some(*awaited) != previous)
            {
                let probe = state.probe;
                self.deliver_probe(awaited, probe);
            }
        }
    }

    /// Takes `probe` to the record of `promise`, and from there as far as it continues.
    pub(crate) fn deliver_probe(&mut self, mut promise: PromiseId, mut probe: Probe) {
        for _ in 0..MAX_STEP_EDGE_COUNT {
            if promise.shard != self.shard {
                return self.send_item(promise.shard, Item::Probe(promise, probe));
            }
            let Some(next) = self.apply_probe(promise, probe) else { return };
            (promise, probe) = next;
        }
        self.queue_garbage(Garbage::Probe(promise, probe));
    }

    /// Returns the next promise to probe.
    fn apply_probe(&mut self, promise: PromiseId, probe: Probe) -> Option<(PromiseId, Probe)> {
        self.store.add_cost(EDGE_COST_NS);
        match self.find_wait_state(promise)? {
            Some(state) if state.probe.origin == probe.origin => {
                // A retried call ends through its attempt, which adds the earlier interruption.
                let attempt = self.find_current_attempt(promise);
                let rejection = create_cycle_rejection();
                self.settle_promise(attempt.unwrap_or(promise), Err(rejection));
            }
            Some(state) => {
                state.probe = select_probe(state.probe, probe)?;
                return Some((state.get_awaited()?, state.probe));
            }
            state => *state = Some(Box::new(WaitState { probe, report: None })),
        }
        None
    }

    /// Returns `None` if `promise` is settled, freed or a monitor.
    fn find_wait_state(&mut self, promise: PromiseId) -> Option<&mut Option<Box<WaitState>>> {
        let row = self.store.get_mut(PromiseKey(promise))?;
        (row.outcome.is_none() && !promise.is_monitor).then_some(&mut row.wait_state)
    }
}
