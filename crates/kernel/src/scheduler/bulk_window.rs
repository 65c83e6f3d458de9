//! Measures how much bulk data the shard's replicas commit without delaying other commits much.
//!
//! The right amount is 1 MiB between fast machines, and 64 KiB on a link of 100 Mbit/s. Like TCP Vegas,
//! this compares the latency of commits behind bulk data with that of the others.

use std::{collections::VecDeque, time::Duration};

use vatwork_types::MonotonicTime;

use crate::tuning::{MAX_BULK_WINDOW_BYTES, MIN_BULK_DELAY, STEP_BYTES};

struct SealedBatch {
    number: u64,
    seal_time: MonotonicTime,
    /// Its own bytes, and those ahead of it.
    unapplied_bytes: u64,
}

pub struct BulkWindow {
    byte_count: u64,
    /// The moving average over commits with little data.
    base_latency: Option<Duration>,
    batches: VecDeque<SealedBatch>,
}

impl Default for BulkWindow {
    fn default() -> Self {
        Self { byte_count: STEP_BYTES, base_latency: None, batches: VecDeque::new() }
    }
}

impl BulkWindow {
    pub fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    /// Call it for each batch that has writes.
    pub fn record_batch(&mut self, number: u64, seal_time: MonotonicTime, unapplied_bytes: u64) {
        self.batches.push_back(SealedBatch { number, seal_time, unapplied_bytes });
    }

    pub fn handle_applied(&mut self, applied_number: u64, now: MonotonicTime) {
        while let Some(batch) = self.batches.pop_front_if(|batch| batch.number <= applied_number) {
            self.add_sample(batch.unapplied_bytes, now.duration_since(batch.seal_time));
        }
    }

    fn add_sample(&mut self, byte_count: u64, latency: Duration) {
        let base_latency = self.base_latency.get_or_insert(latency);
        let average_with = |sample| (*base_latency * 15 + sample) / 16;
        if byte_count < STEP_BYTES / 2 {
            *base_latency = average_with(latency);
            return;
        }
        // A disk that became slower would otherwise keep the window small for ever. This target
        // exceeds `latency` by an eighth, so the window grows only if that hardly adds a delay.
        if self.byte_count < STEP_BYTES + STEP_BYTES / 4 {
            *base_latency = average_with(latency * 3 / 4);
        }
        let target_latency = *base_latency + MIN_BULK_DELAY.max(*base_latency / 2);
        let estimate =
            byte_count * target_latency.as_micros() as u64 / (latency.as_micros() as u64).max(1);
        let byte_count = match latency <= target_latency {
            true => estimate.min(2 * byte_count).max(self.byte_count),
            false => estimate.clamp(self.byte_count / 4 * 3, self.byte_count),
        };
        self.byte_count = byte_count.clamp(STEP_BYTES, MAX_BULK_WINDOW_BYTES);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Keeps the window full for `commit_count` commits, and returns the latency of the last.
    fn run_commits(
        window: &mut BulkWindow,
        commit_count: u32,
        (base_us, bytes_per_us): (u64, u64),
    ) -> Duration {
        let get_latency = |byte_count| Duration::from_micros(base_us + byte_count / bytes_per_us);
        for _ in 0..commit_count {
            window.add_sample(window.byte_count, get_latency(window.byte_count));
        }
        get_latency(window.byte_count)
    }

    #[test]
    fn window_follows_the_bandwidth_and_recovers_from_a_slower_disk() {
        let mut window = BulkWindow::default();
        window.add_sample(100, Duration::from_millis(2));
        run_commits(&mut window, 8, (2000, 1000));
        assert_eq!(window.get_byte_count(), MAX_BULK_WINDOW_BYTES);
        let latency = run_commits(&mut window, 30, (2000, 40));
        assert!(latency < Duration::from_millis(7), "latency={latency:?}");
        let latency = run_commits(&mut window, 1000, (2000, 12));
        assert!(latency < Duration::from_millis(12), "latency={latency:?}");
        run_commits(&mut window, 200, (50_000, 1000));
        assert_eq!(window.get_byte_count(), MAX_BULK_WINDOW_BYTES);
    }
}
