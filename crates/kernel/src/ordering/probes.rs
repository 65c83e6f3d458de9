//! Finds out whether a promise is *decided*: whether the resolver at the end of its chain of followers is used.
//!
//! A probe follows the [locations](super::locations) in the records. It asks the shard that holds a resolver, which
//! returns it behind its results and reports for that record.
//!
//! Invariant: the answer is `Undecided` only if the promise was not decided when the probe left its owner, or an
//! upgrade has rejected it. A probe is a channel item, and no shard keeps any state for it.

use serde::{Deserialize, Serialize};
use vatwork_types::ShardId;

use super::{flushes::FlushId, locations::Location};
use crate::{
    Kernel,
    channels::{flows::Destination, frame::Item},
    identity::{HolderId, PromiseId, Sender},
    promises::settlements::find_upgraded_component,
    storage::schema::PromiseKey,
};

/// After this many records in one shard, a probe returns to its owner, whose task continues it.
const MAX_STEP_RECORD_COUNT: usize = 256;
const RECORD_COST_NS: u64 = 300;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Answer {
    Undecided,
    /// The outcome is on its way, unless a location is about to change. The owner asks again after a delay.
    Decided,
    /// The probe has used the budget of a step.
    Interrupted,
}

/// A round trip from a record to the `shard` that holds its resolver. It follows that shard's reports, and its
/// results for the promises of `creator`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct RoundTrip {
    pub shard: ShardId,
    pub creator: HolderId,
}

impl RoundTrip {
    /// The flows that its return follows.
    pub(super) fn get_destination(self) -> Destination {
        Destination::Results(self.creator)
    }
}

/// What the record of a promise other than a monitor tells a flush.
pub(super) enum RecordState {
    Undecided,
    Decided,
    HeldIn(RoundTrip),
    WaitsFor(PromiseId),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Leg {
    /// To the record of `current`.
    Record,
    /// To the shard that holds the resolver of `current`.
    Holder(RoundTrip),
    /// From that shard to the record of `current`.
    Return(RoundTrip),
    /// To the owner.
    Answer(Answer),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct WatchProbe {
    pub(super) owner: Sender,
    /// The shard that runs the flush.
    pub(super) host: ShardId,
    pub(super) flush: FlushId,
    /// The promise that the owner awaits.
    pub(super) awaited: PromiseId,
    leg: Leg,
    /// The promise in the chain of `awaited` that the probe has reached.
    current: PromiseId,
    /// The shards that have returned the probe to the record of `current`.
    passed_shards: Vec<ShardId>,
    /// The number of records that it has left.
    hop_count: u64,
    /// For some shards, a promise ID that was allocated while the probe was there. A later promise was undecided
    /// then, which ends a chain that grows ahead of the probe. Only the hops 1, 2, 4 and so on add an element.
    newest_promises: Vec<PromiseId>,
}

impl WatchProbe {
    pub(super) fn new(
        owner: Sender,
        host: ShardId,
        flush: FlushId,
        awaited: PromiseId,
    ) -> Box<Self> {
        let (passed_shards, hop_count, newest_promises) = Default::default();
        let (leg, current) = (Leg::Record, awaited);
        Box::new(Self {
            owner,
            host,
            flush,
            awaited,
            leg,
            current,
            passed_shards,
            hop_count,
            newest_promises,
        })
    }

    /// The shard in which the probe takes its next step.
    pub fn get_destination(&self) -> ShardId {
        match self.leg {
            Leg::Record | Leg::Return(_) => self.current.shard,
            Leg::Holder(trip) => trip.shard,
            Leg::Answer(_) => self.host,
        }
    }

    /// Prepares a probe that has returned to its owner to be sent again.
    pub(super) fn restart(&mut self) {
        if let Leg::Answer(Answer::Decided) = self.leg {
            self.move_to(self.awaited);
        }
        self.leg = Leg::Record;
    }

    pub(super) fn move_to(&mut self, promise: PromiseId) {
        self.current = promise;
        self.passed_shards.clear();
    }

    fn find_newest_promise(&self, shard: ShardId) -> Option<PromiseId> {
        self.newest_promises.iter().copied().find(|promise| promise.shard == shard)
    }

    fn is_at_later_promise(&self) -> bool {
        // The high half of an epoch is its generation, which has no order.
        let get_age = |promise: PromiseId| (promise.epoch as u32, promise.counter);
        let newest = self.find_newest_promise(self.current.shard);
        !self.current.is_monitor
            && newest.is_some_and(|newest| get_age(newest) < get_age(self.current))
    }
}

impl Kernel {
    /// Takes `probe` as far as it gets in this shard.
    pub(super) fn advance_probe(&mut self, mut probe: Box<WatchProbe>) {
        let mut record_count = 0;
        while probe.get_destination() == self.shard {
            probe.leg = match probe.leg {
                Leg::Answer(answer) => return self.receive_answer(probe, answer),
                Leg::Holder(trip) if probe.current.shard == self.shard => Leg::Return(trip),
                Leg::Holder(trip) => {
                    probe.leg = Leg::Return(trip);
                    let (peer, destination) = (probe.current.shard, trip.get_destination());
                    return self.send_behind_flows(peer, destination, Item::WatchProbe(probe));
                }
                Leg::Return(trip) => {
                    self.end_round_trip(&probe, trip);
                    probe.passed_shards.push(trip.shard);
                    Leg::Record
                }
                Leg::Record if record_count == MAX_STEP_RECORD_COUNT => {
                    Leg::Answer(Answer::Interrupted)
                }
                Leg::Record => {
                    record_count += 1;
                    self.examine_record(&mut probe)
                }
            };
        }
        self.record_probed_shard(&probe);
        if let Leg::Holder(trip) = probe.leg {
            let Some(unshared_probe) = self.share_round_trip(probe, trip) else { return };
            probe = unshared_probe;
        }
        self.send_item(probe.get_destination(), Item::WatchProbe(probe));
    }

    pub(super) fn read_record_state(&mut self, promise: PromiseId, flush: FlushId) -> RecordState {
        self.store.add_cost(RECORD_COST_NS);
        let Some(row) = self.store.get(PromiseKey(promise)) else { return RecordState::Decided };
        // The rejections of an upgrade are paced by deliveries, so a suspension could withhold them.
        if row.outcome.is_some() && find_upgraded_component(row).is_none() {
            return RecordState::Decided;
        }
        if row.outcome.is_some() || flush.stops_at_records() {
            return RecordState::Undecided;
        }
        let creator = row.creator.unwrap_or(HolderId::KERNEL);
        match self.find_location(promise) {
            None => RecordState::Decided,
            Some(Location::HeldIn(shard)) if shard == self.shard => RecordState::Undecided,
            Some(Location::HeldIn(shard)) => RecordState::HeldIn(RoundTrip { shard, creator }),
            Some(Location::WaitsFor(next)) => RecordState::WaitsFor(next),
        }
    }

    /// Returns the next leg of a probe that is at the record of its `current` promise.
    fn examine_record(&mut self, probe: &mut WatchProbe) -> Leg {
        let promise = probe.current;
        let answer =
            |is_decided| Leg::Answer(if is_decided { Answer::Decided } else { Answer::Undecided });
        if probe.is_at_later_promise() {
            return answer(false);
        }
        if let Some(component) = promise.get_monitored() {
            // The proof of a component that has moved can be on its way from the host, even an unknown one.
            let shard = self.get_location(component);
            return match self.get_monitor_outcome(component).is_some()
                || !self.store.routes.get_route(component).is_open()
            {
                false if shard != self.shard && !probe.passed_shards.contains(&shard) => {
                    Leg::Holder(RoundTrip { shard, creator: HolderId::KERNEL })
                }
                is_decided => answer(is_decided),
            };
        }
        match self.read_record_state(promise, probe.flush) {
            RecordState::Undecided => answer(false),
            RecordState::Decided => answer(true),
            RecordState::HeldIn(trip)
                if probe.passed_shards.contains(&trip.shard)
                    || self.has_round_trip_ended(probe, trip) =>
            {
                answer(false)
            }
            RecordState::HeldIn(trip) => Leg::Holder(trip),
            RecordState::WaitsFor(next) => {
                probe.hop_count = probe.hop_count.saturating_add(1);
                if probe.hop_count.is_power_of_two()
                    && probe.find_newest_promise(self.shard).is_none()
                {
                    probe.newest_promises.push(self.names.allocate_promise(self.shard));
                }
                probe.move_to(next);
                Leg::Record
            }
        }
    }
}
