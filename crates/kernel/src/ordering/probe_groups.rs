//! Probes many records of one other shard with one item.
//!
//! A component that has moved watches its earlier calls through proxies. Their [probes](super::probes) would each
//! make the same round trips from the former host, where no flush has state to share them in. A *group* carries that
//! state with it. It answers `Undecided` exactly where a probe would, and leaves every other case to a probe.

use serde::{Deserialize, Serialize};
use vatwork_types::ShardId;

use super::{
    flushes::FlushId,
    probes::{RecordState, RoundTrip},
};
use crate::{
    Kernel,
    channels::frame::Item,
    identity::{HolderId, PromiseId, Sender},
};

/// The round trips of a group are sequential, so it leaves further ones to probes, which make them in parallel. The
/// first is its way from the host.
const MAX_ROUND_TRIP_COUNT: usize = 5;
/// The records of one chain that a group examines at a time. A retried call has two.
const MAX_RECORD_COUNT: usize = 4;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Leg {
    Records,
    Holder(RoundTrip),
    Owner,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ProbeGroup {
    pub(super) owner: Sender,
    /// The shard that runs the flush.
    pub(super) host: ShardId,
    pub(super) flush: FlushId,
    record_shard: ShardId,
    leg: Leg,
    round_trips: Vec<RoundTrip>,
    /// Each awaited promise, with the one in its chain that the group has reached, or `None` if it is undecided.
    pub(super) promises: Vec<(PromiseId, Option<PromiseId>)>,
}

impl ProbeGroup {
    /// The shard in which the group takes its next step.
    pub fn get_destination(&self) -> ShardId {
        match self.leg {
            Leg::Records => self.record_shard,
            Leg::Holder(trip) => trip.shard,
            Leg::Owner => self.host,
        }
    }
}

impl Kernel {
    /// `promises` are not empty, and have their records in one other shard. The group leaves like one that returns
    /// from a round trip to this shard, which usually has some of their resolvers.
    pub(super) fn send_probe_group(
        &mut self,
        component: HolderId,
        flush: FlushId,
        promises: &[PromiseId],
    ) {
        let (owner, host, record_shard) =
            (self.get_sender(component), self.shard, promises[0].shard);
        let trip = RoundTrip { shard: host, creator: owner.to_holder(record_shard) };
        self.advance_probe_group(Box::new(ProbeGroup {
            owner,
            host,
            flush,
            record_shard,
            leg: Leg::Holder(trip),
            round_trips: vec![trip],
            promises: promises.iter().map(|promise| (*promise, Some(*promise))).collect(),
        }));
    }

    /// Takes `group` as far as it gets in this shard.
    pub(super) fn advance_probe_group(&mut self, mut group: Box<ProbeGroup>) {
        while group.get_destination() == self.shard {
            group.leg = match group.leg {
                Leg::Records => {
                    self.examine_group_records(&mut group).map_or(Leg::Owner, Leg::Holder)
                }
                Leg::Holder(_) if group.record_shard == self.shard => Leg::Records,
                Leg::Holder(trip) => {
                    group.leg = Leg::Records;
                    return self.send_behind_flows(
                        group.record_shard,
                        trip.get_destination(),
                        Item::ProbeGroup(group),
                    );
                }
                Leg::Owner => return self.receive_group_answer(&group),
            };
        }
        self.send_item(group.get_destination(), Item::ProbeGroup(group));
    }

    /// Returns the round trip that `group` makes next.
    fn examine_group_records(&mut self, group: &mut ProbeGroup) -> Option<RoundTrip> {
        let mut next_trip = None;
        for (_, reached) in &mut group.promises {
            for _ in 0..MAX_RECORD_COUNT {
                let Some(promise) =
                    reached.filter(|promise| promise.shard == self.shard && !promise.is_monitor)
                else {
                    break;
                };
                match self.read_record_state(promise, group.flush) {
                    RecordState::WaitsFor(next) => *reached = Some(next),
                    RecordState::HeldIn(trip) if !group.round_trips.contains(&trip) => {
                        next_trip.get_or_insert(trip);
                        break;
                    }
                    RecordState::HeldIn(_) | RecordState::Undecided => *reached = None,
                    RecordState::Decided => break,
                }
            }
        }
        let trip = next_trip.filter(|_| group.round_trips.len() < MAX_ROUND_TRIP_COUNT)?;
        group.round_trips.push(trip);
        Some(trip)
    }
}
