//! Time as an argument of the sans-IO cores.

use std::{ops::Add, time::Duration};

/// Microseconds on one process's monotonic clock. Never stored, and sent only to schedule a cut.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct MonotonicTime(pub u64);

impl MonotonicTime {
    /// Zero if `earlier` is later than `self`.
    pub fn duration_since(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

impl Add<Duration> for MonotonicTime {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(u64::try_from(duration.as_micros()).unwrap_or(u64::MAX)))
    }
}

/// One reading of both clocks. Timeouts use `monotonic`; durable timers and reports use `unix_us`,
/// which can jump in either direction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    pub monotonic: MonotonicTime,
    pub unix_us: u64,
}
