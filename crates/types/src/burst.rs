//! The rule by which shards and clients distinguish an overload from a burst.

use std::time::Duration;

use crate::MonotonicTime;

/// Excessive delays that last this long are an overload.
pub const MAX_BURST_DURATION: Duration = Duration::from_secs(1);
/// A burst has ended after this long without an excessive delay.
const BURST_EXPIRY: Duration = Duration::from_millis(500);
/// The same for an overload. It is longer, because clients that have backed off return gradually.
const OVERLOAD_EXPIRY: Duration = Duration::from_secs(3);

/// The latest series of excessive delays.
#[derive(Default)]
pub struct DelaySeries {
    start_busy_time: Duration,
    expiry: MonotonicTime,
    is_overload: bool,
}

impl DelaySeries {
    /// Adds an excessive delay, and returns whether the series has lasted for `max_burst_duration`.
    /// That is measured in `busy_time`, which may advance more slowly than `now`.
    pub fn record_delay(
        &mut self,
        now: MonotonicTime,
        busy_time: Duration,
        max_burst_duration: Duration,
    ) -> bool {
        if self.expiry <= now {
            self.start_busy_time = busy_time;
        }
        self.is_overload = busy_time - self.start_busy_time >= max_burst_duration;
        self.expiry = now + if self.is_overload { OVERLOAD_EXPIRY } else { BURST_EXPIRY };
        self.is_overload
    }

    /// The backlog is gone, which ends a burst. Otherwise consecutive batches would add up.
    pub fn end_burst(&mut self) {
        if !self.is_overload {
            self.expiry = MonotonicTime::default();
        }
    }
}
