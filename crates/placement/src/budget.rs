//! A token bucket that gives moves a share of the time that a worker has to spare.

use std::time::Duration;

use vatwork_types::MonotonicTime;

/// Moves get a quarter of the time that the worker lacks to this load.
const MAX_LOAD_PERCENT: u32 = 90;
/// The least share lets a saturated shard shed load.
const MIN_SHARE_PERCENT: u32 = 5;
const MAX_SHARE_PERCENT: u32 = 15;
/// A move can begin this long before the earlier ones are paid for, so that jitter wastes no budget.
const BURST_TIME: Duration = Duration::from_millis(50);

/// The time in which a worker at `load_percent` can spare `cost`.
pub fn get_move_interval(cost: Duration, load_percent: u8) -> Duration {
    let spare_percent = MAX_LOAD_PERCENT.saturating_sub(load_percent.into());
    cost * 100 / (spare_percent / 4).clamp(MIN_SHARE_PERCENT, MAX_SHARE_PERCENT)
}

#[derive(Default)]
pub struct Budget {
    /// When the next move can begin.
    ready_time: MonotonicTime,
}

impl Budget {
    pub fn get_ready_time(&self) -> MonotonicTime {
        self.ready_time
    }

    pub fn charge_interval(&mut self, now: MonotonicTime, interval: Duration) {
        self.ready_time = self.ready_time.max(subtract_time(now, BURST_TIME)) + interval;
    }

    pub fn refund_interval(&mut self, interval: Duration) {
        self.ready_time = subtract_time(self.ready_time, interval);
    }
}

fn subtract_time(time: MonotonicTime, duration: Duration) -> MonotonicTime {
    MonotonicTime(time.0.saturating_sub(duration.as_micros() as u64))
}
