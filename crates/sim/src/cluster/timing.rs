//! The simulated latencies of links, disks and threads.

use std::time::Duration;

use rand::Rng;
use vatwork_types::NodeId;

/// A distribution of durations in which each order of magnitude is about equally likely.
#[derive(Clone, Copy, Debug)]
pub struct Delay {
    min_us: u64,
    max_us: u64,
}

impl Delay {
    pub const ZERO: Self = Self::from_micros(0, 0);

    pub const fn new(min: Duration, max: Duration) -> Self {
        Self::from_micros(min.as_micros() as u64, max.as_micros() as u64)
    }

    pub const fn from_micros(min_us: u64, max_us: u64) -> Self {
        Self { min_us, max_us }
    }

    /// Uses no floating-point function, so a seed gives the same result on every platform.
    pub fn sample(self, random: &mut impl Rng) -> Duration {
        let max_shift = (self.max_us / self.min_us.max(1)).checked_ilog2().unwrap_or(0);
        let upper_us = self.max_us >> random.random_range(0..=max_shift);
        Duration::from_micros(random.random_range(self.min_us.max(upper_us / 2)..=upper_us))
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Timing {
    pub link: Delay,
    /// Added on a third of the links, in one direction, so that an indirect route can be faster.
    pub slow_link: Duration,
    pub log_sync: Delay,
    pub state_flush: Delay,
    /// The time after a turn during which a host only accumulates inputs.
    pub turn: Delay,
    /// The time from when a worker thread has work until it runs.
    pub worker_wakeup: Delay,
    /// The most by which the rate of a monotonic clock differs from that of simulated time.
    pub max_clock_drift_percent: u64,
}

impl Timing {
    pub(super) fn sample_link_delay(
        &self,
        sender: NodeId,
        receiver: NodeId,
        random: &mut impl Rng,
    ) -> Duration {
        let is_slow = (sender.0 + 1) % 3 == receiver.0 % 3;
        self.link.sample(random) + self.slow_link * u32::from(is_slow)
    }
}

impl Default for Timing {
    /// Constant delays, and computation that takes no time.
    fn default() -> Self {
        Self {
            link: Delay::from_micros(500, 500),
            slow_link: Duration::ZERO,
            log_sync: Delay::from_micros(1000, 1000),
            state_flush: Delay::ZERO,
            turn: Delay::ZERO,
            worker_wakeup: Delay::ZERO,
            max_clock_drift_percent: 0,
        }
    }
}
