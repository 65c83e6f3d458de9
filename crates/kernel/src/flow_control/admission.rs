//! The one rule that refuses a client's call, and the measurements that it needs.
//! All of this state is volatile. See `journal/design/admission.md`.

use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use vatwork_types::{
    ComponentId, MonotonicTime,
    overload::{Cause, MAX_QUEUE_DELAY, Overload, OverloadDetector},
    stall::StallDetector,
};

use super::{
    flow_loads::{FlowLoads, LaneLoads},
    pruning::Pruner,
};
use crate::{
    identity::{HolderId, Sender},
    tuning::{INBOX_MESSAGE_BYTES, LANE_MESSAGE_BYTES, MAX_REFUSAL_DURATION},
};

/// The queues that a call would join.
#[derive(Clone, Copy, Debug, Default)]
pub struct QueueState {
    pub target: Option<ComponentId>,
    /// How long the call would wait for its target, behind foreground work.
    pub delay: Duration,
    /// The target's backlog is not that of a burst or a stall.
    pub is_overloaded: bool,
    /// The refusal by a queue in another shard, or by one that the called method feeds.
    pub downstream: Option<Refusal>,
    /// The sum over each queue that the call would join, so a flood leaves capacity for others.
    pub byte_count: u64,
}

/// The wait in a queue that is overloaded, or whose delay is excessive although it is served.
#[derive(Clone, Copy, Debug, Default)]
pub struct Prediction {
    pub delay: Duration,
    pub is_overloaded: bool,
}

impl QueueState {
    pub fn from_delay(target: Option<ComponentId>, prediction: Option<Prediction>) -> Self {
        let Prediction { delay, is_overloaded } = prediction.unwrap_or_default();
        Self { target, delay, is_overloaded, ..Self::default() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refusal {
    pub overload: Overload,
    /// For how long a repetition would be refused too.
    pub duration: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Admit,
    Refuse(Refusal),
}

/// The foreground messages that wait for one holder, and how fast they leave.
#[derive(Default)]
pub(super) struct QueueLoad {
    /// At the ingress.
    request_count: u64,
    /// In the inbox.
    message_count: u64,
    lane_count: u64,
    /// Departures and the backlogged time that they took. Both are halved as they age.
    departure_count: u32,
    service_time: Duration,
    /// The last departure, or the arrival at an empty queue.
    service_start: MonotonicTime,
    pub detector: OverloadDetector,
    /// Until then, departures are the end of a backlog that has not been an overload.
    backlog_end: MonotonicTime,
}

impl QueueLoad {
    fn get_length(&self) -> u64 {
        self.request_count + self.message_count
    }

    pub fn is_expired(&self, now: MonotonicTime) -> bool {
        self.get_length() == 0 && !self.detector.is_overloaded_at(now)
    }

    fn estimate_delay(&self, message_count: u64) -> Duration {
        let total_ns = (self.service_time.as_nanos() as u64).saturating_mul(message_count);
        Duration::from_nanos(total_ns / u64::from(self.departure_count.max(1)))
    }

    pub fn estimate_backlog(&self) -> Duration {
        self.estimate_delay(self.get_length())
    }

    /// Call it before an entry is counted.
    pub fn record_arrival(&mut self, now: MonotonicTime) {
        if self.is_expired(now) {
            *self = Self::default();
        }
        if self.get_length() == 0 {
            self.service_start = now;
        }
    }

    pub fn resize_lane(&mut self, old_length: u64, new_length: u64) {
        self.message_count = self.message_count + new_length - old_length;
        self.lane_count = self.lane_count + u64::from(new_length > 0) - u64::from(old_length > 0);
    }

    /// The delay of a message behind `lane_length` others in its lane. `None` for a short queue, and for one that has
    /// stopped, once its overload has expired.
    pub fn predict_delay(&self, lane_length: u64, now: MonotonicTime) -> Option<Prediction> {
        // Lanes take turns. The message in service is not counted, so that one can wait behind it.
        let lane_count = self.lane_count + u64::from(lane_length == 0);
        let turn_count = ((lane_length + 1) * lane_count - 1).min(self.message_count);
        let is_overloaded = self.detector.is_overloaded_at(now);
        let is_delayed = self.detector.is_observing() && now < self.service_start + MAX_QUEUE_DELAY;
        (is_overloaded || is_delayed).then(|| Prediction {
            delay: self.estimate_delay(turn_count.saturating_sub(1)),
            is_overloaded,
        })
    }

    pub fn record_departure(&mut self, now: MonotonicTime, stalls: &mut StallDetector) {
        let sample = now.duration_since(std::mem::replace(&mut self.service_start, now));
        // A stall says nothing about the service rate, so an estimate can at most double.
        self.service_time += match sample > MAX_QUEUE_DELAY {
            true => sample.min(self.estimate_delay(2).max(MAX_QUEUE_DELAY)),
            false => sample,
        };
        self.departure_count += 1;
        if self.service_time > 2 * MAX_QUEUE_DELAY && self.departure_count.is_multiple_of(2) {
            self.service_time /= 2;
            self.departure_count /= 2;
        }
        let (length, delay) = (self.get_length(), self.estimate_backlog());
        self.detector.record_departure(now, delay, length, stalls);
        if self.detector.is_observing() || stalls.is_stalled() {
            self.backlog_end = now + 2 * MAX_QUEUE_DELAY;
        }
    }
}

pub struct Admission {
    budget_bytes: u64,
    /// The queues that are not empty, or were overloaded recently.
    loads: FxHashMap<HolderId, QueueLoad>,
    pruner: Pruner,
    pub stalls: StallDetector,
    pub(super) next_log_time: MonotonicTime,
    pub flow_loads: FlowLoads,
    pub shard_load: super::shard_load::ShardLoad,
    /// The components that wait for their first `start`, with a lane for each parent.
    pub spawns: LaneLoads<Sender>,
    /// Those that have left `spawns` to wait for their modules.
    pub(super) blocked_spawns: FxHashSet<HolderId>,
}

impl Admission {
    pub fn new(budget_bytes: u64) -> Self {
        Self {
            budget_bytes,
            loads: FxHashMap::default(),
            pruner: Pruner::default(),
            stalls: StallDetector::default(),
            next_log_time: MonotonicTime::default(),
            flow_loads: FlowLoads::default(),
            shard_load: Default::default(),
            spawns: LaneLoads::default(),
            blocked_spawns: FxHashSet::default(),
        }
    }

    /// Reads nothing but `state` and the budget.
    pub fn decide(&self, state: &QueueState) -> Verdict {
        let refuse = |cause, duration: Duration| {
            let overload = Overload { cause, component: state.target };
            Verdict::Refuse(Refusal { overload, duration: duration.min(MAX_REFUSAL_DURATION) })
        };
        if state.byte_count >= self.budget_bytes {
            refuse(Cause::QueueBytes, MAX_QUEUE_DELAY)
        } else if state.is_overloaded && state.delay > MAX_QUEUE_DELAY {
            refuse(Cause::TargetQueue, state.delay - MAX_QUEUE_DELAY)
        } else {
            state.downstream.map_or(Verdict::Admit, Verdict::Refuse)
        }
    }

    /// For a message that has `lane_length` others of its sender ahead of it in the inbox of `owner`.
    pub fn describe_queue(
        &self,
        owner: HolderId,
        lane_length: u64,
        now: MonotonicTime,
    ) -> QueueState {
        let Some(load) = self.loads.get(&owner) else { return QueueState::default() };
        QueueState {
            byte_count: lane_length * LANE_MESSAGE_BYTES + load.message_count * INBOX_MESSAGE_BYTES,
            ..QueueState::from_delay(None, load.predict_delay(lane_length, now))
        }
    }

    /// Whether the deliveries of `component` come out of the backlog of a burst or a stall.
    pub fn is_late(&self, component: HolderId, now: MonotonicTime) -> bool {
        self.stalls.is_stalled()
            || self.loads.get(&component).is_some_and(|load| now < load.backlog_end)
    }

    pub fn record_late_message(&mut self, component: HolderId, now: MonotonicTime) {
        if let Some(load) = self.loads.get_mut(&component) {
            load.detector.record_late_arrival(now);
        }
    }

    /// The messages for `owner` at the ingress.
    pub fn count_requests(&self, owner: HolderId) -> u64 {
        self.loads.get(&owner).map_or(0, |load| load.request_count)
    }

    /// A message for `owner` has joined the ingress.
    pub fn add_request(&mut self, owner: HolderId, now: MonotonicTime) {
        self.stalls.record_input(now);
        self.open_load(owner, now).request_count += 1;
    }

    /// It has left the ingress. A component's messages depart only when they leave its inbox.
    pub fn remove_request(&mut self, owner: HolderId, now: MonotonicTime) {
        self.reduce_load(owner, now, owner.is_session(), |load| load.request_count -= 1);
    }

    /// The number of foreground messages in one lane of `component` has changed.
    pub fn update_lane(&mut self, component: HolderId, (old, new): (u64, u64), now: MonotonicTime) {
        let update_counts = |load: &mut QueueLoad| load.resize_lane(old, new);
        if new > old {
            update_counts(self.open_load(component, now));
        } else if new < old {
            self.reduce_load(component, now, true, update_counts);
        }
    }

    fn open_load(&mut self, owner: HolderId, now: MonotonicTime) -> &mut QueueLoad {
        self.pruner.prune_map(&mut self.loads, |load| load.is_expired(now));
        let load = self.loads.entry(owner).or_default();
        load.record_arrival(now);
        load
    }

    fn reduce_load(
        &mut self,
        owner: HolderId,
        now: MonotonicTime,
        is_departure: bool,
        update_counts: impl FnOnce(&mut QueueLoad),
    ) {
        let load = self.loads.get_mut(&owner).expect("the message was counted");
        update_counts(load);
        if is_departure {
            self.stalls.record_departure(now);
        }
        if load.is_expired(now) {
            self.loads.remove(&owner);
        } else if is_departure {
            load.record_departure(now, &mut self.stalls);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUDGET_BYTES: u64 = 1 << 30;
    const HUB: HolderId = HolderId { counter: 1, ..HolderId::KERNEL };

    fn get_cause(state: QueueState) -> Option<Cause> {
        match Admission::new(BUDGET_BYTES).decide(&state) {
            Verdict::Admit => None,
            Verdict::Refuse(refusal) => Some(refusal.overload.cause),
        }
    }

    /// Each of `lane_count` lanes gains two messages for each that leaves it, one in a millisecond.
    fn create_overloaded_hub(lane_count: usize) -> Admission {
        let (mut admission, mut lengths) = (Admission::new(BUDGET_BYTES), vec![0; lane_count]);
        for time_ms in 0..2000 {
            let (now, length) =
                (MonotonicTime(1000 * time_ms), &mut lengths[time_ms as usize % lane_count]);
            admission.update_lane(HUB, (*length, *length + 2), now);
            admission.update_lane(HUB, (*length + 2, *length + 1), now);
            *length += 1;
        }
        admission
    }

    #[test]
    fn delay_refuses_only_in_an_overload_and_until_it_would_be_acceptable() {
        let target = Some("c1.1.1".parse().unwrap());
        let state = QueueState { target, delay: 3 * MAX_QUEUE_DELAY, ..QueueState::default() };
        assert_eq!(get_cause(state), None);
        let state = QueueState { is_overloaded: true, ..state };
        let overload = Overload { cause: Cause::TargetQueue, component: target };
        let refusal = Refusal { overload, duration: 2 * MAX_QUEUE_DELAY };
        assert_eq!(Admission::new(BUDGET_BYTES).decide(&state), Verdict::Refuse(refusal));
        assert_eq!(get_cause(QueueState { delay: MAX_QUEUE_DELAY, ..state }), None);
    }

    #[test]
    fn byte_budget_and_downstream_queue_refuse_without_a_local_overload() {
        let state = QueueState { byte_count: BUDGET_BYTES - 1, ..QueueState::default() };
        assert_eq!(get_cause(state), None);
        assert_eq!(
            get_cause(QueueState { byte_count: BUDGET_BYTES, ..state }),
            Some(Cause::QueueBytes)
        );
        let overload = Overload::from_cause(Cause::DownstreamQueue);
        let downstream = Some(Refusal { overload, duration: Duration::ZERO });
        assert_eq!(get_cause(QueueState { downstream, ..state }), Some(Cause::DownstreamQueue));
    }

    #[test]
    fn delay_is_that_of_the_own_lane_among_lanes_that_take_turns() {
        // The number of lanes, the length of the call's own, and its delay.
        for (lane_count, lane_length, expected_ms) in
            [(1, 2000, 1999), (1, 0, 0), (10, 20, 208), (10, 0, 9), (500, 0, 499)]
        {
            let state = create_overloaded_hub(lane_count).describe_queue(
                HUB,
                lane_length,
                MonotonicTime(2_000_000),
            );
            assert!(state.is_overloaded);
            assert_eq!(state.delay.as_secs_f64().mul_add(1e3, 0.5) as u64, expected_ms);
        }
    }

    #[test]
    fn emptied_queues_are_freed() {
        let mut admission = Admission::new(BUDGET_BYTES);
        for counter in 0..10_000 {
            let (owner, now) = (HolderId { counter, ..HUB }, MonotonicTime(10_000 * counter));
            let length = counter % 2 + 1;
            admission.update_lane(owner, (0, length), now);
            if length > 1 {
                admission.loads.get_mut(&owner).unwrap().detector =
                    OverloadDetector::from_overload(now);
            }
            admission.update_lane(owner, (length, 0), now);
        }
        assert!(admission.loads.len() < 2000);
    }
}
