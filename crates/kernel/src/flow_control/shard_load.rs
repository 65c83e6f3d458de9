//! One figure for how busy a shard is. Every frame carries it, so a peer learns it without a poll.

use std::time::Duration;

use vatwork_types::MonotonicTime;

use crate::{Kernel, scheduler::WorkClass};

/// A shard with this load has a backlog that it does not clear.
pub const OVERLOAD_PERCENT: u8 = 90;
/// The time constants of the moving averages: for placing spawns, and for moving components.
const AVERAGING_TIMES_US: [f64; 2] = [200_000.0, 5_000_000.0];

/// The share of the recent time in which the shard ran, or waited for its thread with foreground work.
#[derive(Default)]
pub struct ShardLoad {
    /// The averages until `slice_time`, from 0 to 1.
    busy_shares: [f64; 2],
    slice_time: MonotonicTime,
    /// The cost of the slice at `slice_time`. `Duration::MAX` if it left foreground work.
    busy_time: Duration,
}

impl ShardLoad {
    fn get_busy_shares(&self, now: MonotonicTime) -> [f64; 2] {
        let elapsed = now.duration_since(self.slice_time);
        let (elapsed_us, busy_us) = (elapsed.as_micros(), elapsed.min(self.busy_time).as_micros());
        std::array::from_fn(|index| {
            let time_us = AVERAGING_TIMES_US[index];
            (self.busy_shares[index] * time_us + busy_us as f64) / (time_us + elapsed_us as f64)
        })
    }

    fn record_slice(&mut self, now: MonotonicTime, busy_time: Duration) {
        *self = Self { busy_shares: self.get_busy_shares(now), slice_time: now, busy_time };
    }
}

impl Kernel {
    /// From 0 to 100.
    pub(crate) fn get_load_percent(&self) -> u8 {
        (100.0 * self.admission.shard_load.get_busy_shares(self.now.monotonic)[0]) as u8
    }

    /// Like [`Self::get_load_percent`], over several seconds.
    pub(crate) fn get_sustained_load_percent(&self) -> u8 {
        (100.0 * self.admission.shard_load.get_busy_shares(self.now.monotonic)[1]) as u8
    }

    pub(crate) fn record_slice_load(&mut self, cost: Duration) {
        let has_backlog = self.scheduler.has_work(&[WorkClass::Foreground]);
        let busy_time = if has_backlog { Duration::MAX } else { cost };
        self.admission.shard_load.record_slice(self.now.monotonic, busy_time);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn load_follows_the_cost_of_slices_and_their_backlog_and_decays_without_them() {
        let (mut load, mut now) = (ShardLoad::default(), MonotonicTime(0));
        let percents =
            [Duration::from_micros(300), Duration::MAX, Duration::ZERO].map(|busy_time| {
                for _ in 0..2000 {
                    load.record_slice(now, busy_time);
                    now = now + Duration::from_millis(1);
                }
                (100.0 * load.get_busy_shares(now)[0]).round()
            });
        assert_eq!(percents, [30.0, 100.0, 0.0]);
    }
}
