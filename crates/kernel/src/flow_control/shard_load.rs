//! One figure for how busy a shard is. Every frame carries it, so a peer learns it without a poll.

use std::time::Duration;

use vatwork_types::MonotonicTime;

use crate::{Kernel, scheduler::WorkClass};

/// A shard with this load has a backlog that it does not clear.
pub const OVERLOAD_PERCENT: u8 = 90;
/// The time constant of the moving average.
const AVERAGING_TIME_US: f64 = 200_000.0;

/// The share of the recent time in which the shard ran, or waited for its thread with foreground work.
#[derive(Default)]
pub struct ShardLoad {
    /// The average until `slice_time`, from 0 to 1.
    busy_share: f64,
    slice_time: MonotonicTime,
    /// The cost of the slice at `slice_time`. `Duration::MAX` if it left foreground work.
    busy_time: Duration,
}

impl ShardLoad {
    fn get_busy_share(&self, now: MonotonicTime) -> f64 {
        let elapsed = now.duration_since(self.slice_time);
        let (elapsed_us, busy_us) = (elapsed.as_micros(), elapsed.min(self.busy_time).as_micros());
        (self.busy_share * AVERAGING_TIME_US + busy_us as f64)
            / (AVERAGING_TIME_US + elapsed_us as f64)
    }

    fn record_slice(&mut self, now: MonotonicTime, busy_time: Duration) {
        *self = Self { busy_share: self.get_busy_share(now), slice_time: now, busy_time };
    }
}

impl Kernel {
    /// From 0 to 100.
    pub(crate) fn get_load_percent(&self) -> u8 {
        (100.0 * self.admission.shard_load.get_busy_share(self.now.monotonic)) as u8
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
                (100.0 * load.get_busy_share(now)).round()
            });
        assert_eq!(percents, [30.0, 100.0, 0.0]);
    }
}
