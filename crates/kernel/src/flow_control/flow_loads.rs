//! Measures the flow queues for each peer like one inbox, whose lanes are the flows. A single flow
//! says too little: among thousands, each is short and empties in its turn, however long it waits.
//! All of this state is volatile. See `journal/design/admission.md`.

use std::time::Duration;

use rustc_hash::FxHashMap;
use vatwork_types::{MonotonicTime, ShardId};

use super::admission::QueueLoad;
use crate::channels::flows::Flow;

#[derive(Default)]
pub struct FlowLoads {
    /// The foreground items of each flow that has any.
    lengths: FxHashMap<Flow, u64>,
    /// The peers whose queues are not empty, or were overloaded when they emptied.
    loads: FxHashMap<ShardId, QueueLoad>,
}

impl FlowLoads {
    pub fn add_items(&mut self, flow: Flow, item_count: u64, now: MonotonicTime) {
        let length = self.lengths.entry(flow).or_default();
        let load = self.loads.entry(flow.peer).or_default();
        load.record_arrival(now);
        load.resize_lane(*length, *length + item_count);
        *length += item_count;
    }

    /// `remaining_count` items of any class are left in the queue. A new leader counts all that it
    /// finds as foreground, so a background item is subtracted too if the count would exceed that.
    pub fn remove_item(
        &mut self,
        flow: Flow,
        is_foreground: bool,
        remaining_count: u64,
        now: MonotonicTime,
    ) {
        let length = self.lengths.get_mut(&flow);
        let Some(length) = length.filter(|length| is_foreground || **length > remaining_count)
        else {
            return;
        };
        let load = self.loads.get_mut(&flow.peer).expect("the item was counted");
        load.resize_lane(*length, *length - 1);
        load.record_departure(now);
        *length -= 1;
        if *length == 0 {
            self.lengths.remove(&flow);
        }
        if load.is_expired(now) {
            self.loads.remove(&flow.peer);
        }
        if self.lengths.is_empty() {
            self.lengths = FxHashMap::default();
        }
    }

    /// The wait of the next item of `flow`, if it has a queue and its channel is overloaded.
    pub fn predict_delay(&self, flow: Flow) -> Option<Duration> {
        let length = *self.lengths.get(&flow)?;
        self.loads[&flow.peer].predict_delay(length)
    }
}
