//! Detects overload by how long work has waited in the shard's queues.
//!
//! Delays are measured in busy time, which a pause of the process or a slow commit barely advances.
//! So a fault alone refuses no call. All of this state is volatile. See `journal/load-shedding.md`.

use std::{ops::Range, time::Duration};

use rustc_hash::FxHashMap;
use vatwork_types::{MonotonicTime, burst::DelaySeries};

use crate::{Kernel, identity::HolderId, storage::rows::Lane};

/// The most busy time between two slices.
const MAX_SLICE_INTERVAL: Duration = Duration::from_millis(20);
/// A shard with fewer queued events samples none of them.
const MIN_SAMPLED_QUEUE_LENGTH: u64 = 16;
/// A lane this long from an earlier leader has already had its burst.
const MIN_INHERITED_LANE_LENGTH: u64 = 256;

/// One queued message whose delay stands for that of its lane.
#[derive(Clone, Copy)]
struct Sample {
    index: u64,
    arrival_time: Duration,
    /// The message arrived under an earlier leader.
    is_inherited: bool,
}

#[derive(Default)]
pub struct OverloadDetector {
    busy_time: Duration,
    last_slice_time: MonotonicTime,
    delays: DelaySeries,
    /// A non-empty lane's current sample, and its newest message, which succeeds that.
    samples: FxHashMap<(HolderId, Lane), (Sample, Sample)>,
}

impl OverloadDetector {
    pub fn get_busy_time(&self) -> Duration {
        self.busy_time
    }

    pub fn begin_slice(&mut self, now: MonotonicTime) {
        self.busy_time += now.duration_since(self.last_slice_time).min(MAX_SLICE_INTERVAL);
        self.last_slice_time = now;
    }

    pub fn handle_idle_shard(&mut self) {
        self.delays.end_burst();
    }

    /// Keeps each new leader from adding another burst to a lane that is already long.
    pub fn inherit_lane(&mut self, component: HolderId, lane: Lane, events: &Range<u64>) {
        if events.end - events.start >= MIN_INHERITED_LANE_LENGTH {
            let sample =
                Sample { index: events.end - 1, arrival_time: self.busy_time, is_inherited: true };
            self.samples.insert((component, lane), (sample, sample));
        }
    }

    /// The event at `index` has left its lane.
    pub fn finish_sample(&mut self, component: HolderId, lane: Lane, index: u64) {
        match self.samples.get_mut(&(component, lane)) {
            Some((_, newest)) if newest.index == index => {
                _ = self.samples.remove(&(component, lane))
            }
            Some((current, newest)) if current.index == index => *current = *newest,
            _ => {}
        }
    }
}

impl Kernel {
    /// Records that work has waited since the busy time `arrival_time`. Returns whether that delay
    /// is excessive and the shard is overloaded.
    pub(crate) fn check_queue_delay(&mut self, arrival_time: Duration) -> bool {
        let (detector, now) = (&mut self.overload, self.now.monotonic);
        detector.busy_time - arrival_time > self.config.max_queue_delay
            && detector.delays.record_delay(now, detector.busy_time, self.config.max_burst_duration)
    }

    /// Like [`Self::check_queue_delay`], for a lane. Returns its delay in multiples of the limit, or
    /// 0 without overload. A blocked component's messages are limited only by their number.
    pub(crate) fn measure_lane_overload(&mut self, component: HolderId, lane: Lane) -> u8 {
        let Some(&(sample, _)) = self.overload.samples.get(&(component, lane)) else { return 0 };
        let delay = self.overload.busy_time - sample.arrival_time;
        let is_overloaded = self.scheduler.is_runnable(component)
            && (self.check_queue_delay(sample.arrival_time)
                || (sample.is_inherited && delay > self.config.max_queue_delay));
        if !is_overloaded {
            return 0;
        }
        delay.div_duration_f32(self.config.max_queue_delay) as u8
    }

    /// A message has joined `lane` at `index`.
    pub(crate) fn start_sample(&mut self, component: HolderId, lane: Lane, index: u64) {
        if self.scheduler.get_total_queue_length() >= MIN_SAMPLED_QUEUE_LENGTH {
            let sample =
                Sample { index, arrival_time: self.overload.busy_time, is_inherited: false };
            self.overload.samples.entry((component, lane)).or_insert((sample, sample)).1 = sample;
        }
    }
}
