//! The time base of a run.

use std::time::{Duration, Instant};

/// Microseconds since the coordinating generator started. The clock of another generator process
/// is ahead by less than one round trip and never behind, so effects do not precede their causes.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    origin: Instant,
    origin_us: u64,
}

impl Clock {
    /// A clock that read `origin_us` at `origin`.
    pub fn new(origin: Instant, origin_us: u64) -> Self {
        Self { origin, origin_us }
    }

    pub fn get_time_us(&self) -> u64 {
        self.origin_us + self.origin.elapsed().as_micros() as u64
    }

    pub fn get_instant(&self, time_us: u64) -> Instant {
        self.origin + Duration::from_micros(time_us.saturating_sub(self.origin_us))
    }

    pub async fn sleep_until(&self, time_us: u64) {
        tokio::time::sleep_until(self.get_instant(time_us).into()).await;
    }
}
