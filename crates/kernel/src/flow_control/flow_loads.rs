//! Measures sets of short queues like one inbox, whose lanes they are: the flow queues for one peer, and the pending
//! spawns of all parents. A single one says too little: among thousands, each empties in its turn, however long it waits.
//! All of this state is volatile. See `journal/design/admission.md`.

use std::hash::Hash;

use rustc_hash::FxHashMap;
use vatwork_types::{MonotonicTime, ShardId, overload::MAX_QUEUE_DELAY, stall::StallDetector};

use super::admission::{Prediction, QueueLoad};
use crate::channels::flows::Flow;

pub struct LaneLoads<K> {
    /// Only the lanes that are not empty.
    lengths: FxHashMap<K, u64>,
    load: QueueLoad,
}

impl<K> Default for LaneLoads<K> {
    fn default() -> Self {
        Self { lengths: FxHashMap::default(), load: QueueLoad::default() }
    }
}

impl<K: Eq + Hash> LaneLoads<K> {
    /// Returns the new length of `lane`.
    pub fn add_entries(&mut self, lane: K, entry_count: u64, now: MonotonicTime) -> u64 {
        let length = self.lengths.entry(lane).or_default();
        self.load.record_arrival(now);
        self.load.resize_lane(*length, *length + entry_count);
        *length += entry_count;
        *length
    }

    pub fn record_late_entry(&mut self, now: MonotonicTime) {
        self.load.detector.record_late_arrival(now);
    }

    pub fn remove_entry(&mut self, lane: K, now: MonotonicTime, stalls: &mut StallDetector) {
        self.withdraw_entry(lane);
        self.load.record_departure(now, stalls);
    }

    /// Removes an entry of `lane` that has not been served.
    pub fn withdraw_entry(&mut self, lane: K) {
        let length = self.lengths.get_mut(&lane).expect("the entry was counted");
        self.load.resize_lane(*length, *length - 1);
        *length -= 1;
        if *length == 0 {
            self.lengths.remove(&lane);
        }
        if self.lengths.is_empty() {
            self.lengths.shrink_to(1);
        }
    }

    /// Whether the queue holds half of the work at which an overloaded one refuses.
    pub fn has_backlog(&self) -> bool {
        self.load.estimate_backlog() > MAX_QUEUE_DELAY / 2
    }

    /// The wait of an entry behind `lane_length` others in its lane.
    pub fn predict_delay(&self, lane_length: u64, now: MonotonicTime) -> Option<Prediction> {
        self.load.predict_delay(lane_length, now)
    }
}

/// The foreground items for each peer whose queues are not empty, or were overloaded when they emptied.
#[derive(Default)]
pub struct FlowLoads(FxHashMap<ShardId, LaneLoads<Flow>>);

impl FlowLoads {
    pub fn add_items(&mut self, flow: Flow, item_count: u64, now: MonotonicTime) {
        self.0.entry(flow.peer).or_default().add_entries(flow, item_count, now);
    }

    pub fn record_late_item(&mut self, flow: Flow, now: MonotonicTime) {
        if let Some(flows) = self.0.get_mut(&flow.peer) {
            flows.record_late_entry(now);
        }
    }

    /// `remaining_count` items of any class are left in the queue. A new leader counts all that it
    /// finds as foreground, so a background item is subtracted too if the count would exceed that.
    pub fn remove_item(
        &mut self,
        flow: Flow,
        is_foreground: bool,
        remaining_count: u64,
        now: MonotonicTime,
        stalls: &mut StallDetector,
    ) {
        let Some(flows) = self.0.get_mut(&flow.peer) else { return };
        if flows.lengths.get(&flow).is_some_and(|length| is_foreground || *length > remaining_count)
        {
            flows.remove_entry(flow, now, stalls);
            if flows.load.is_expired(now) {
                self.0.remove(&flow.peer);
            }
        }
    }

    /// The wait of the next item of `flow`, if it has a queue and its channel is overloaded or delayed.
    pub fn predict_delay(&self, flow: Flow, now: MonotonicTime) -> Option<Prediction> {
        let flows = self.0.get(&flow.peer)?;
        flows.predict_delay(*flows.lengths.get(&flow)?, now)
    }
}
