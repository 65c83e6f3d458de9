//! Spaces the syncs of a log that is busy, and of no other. See `journal/design/sync-pacing.md`.
//!
//! A sync costs the same CPU time and interrupts whatever it holds. Waiting saves one only if another
//! batch is about to arrive, so a submitter that waits for each of its batches is never delayed.

use std::time::{Duration, Instant};

/// A log is busy if this many of its last 32 syncs overlapped with a further batch.
const MIN_BUSY_OVERLAP_COUNT: u32 = 24;

#[derive(Default)]
pub(super) struct SyncPacer {
    /// One bit for each recent sync, set if it overlapped with a further batch.
    overlaps: u32,
    last_start_time: Option<Instant>,
}

impl SyncPacer {
    /// How long the next sync must wait, if those of a busy log start `interval` apart.
    pub fn get_delay(&self, now: Instant, interval: Duration) -> Duration {
        let is_busy = self.overlaps.count_ones() >= MIN_BUSY_OVERLAP_COUNT;
        let start_time = self.last_start_time.filter(|_| is_busy);
        start_time.map_or(Duration::ZERO, |time| (time + interval).duration_since(now))
    }

    /// `batch_count` counts the sync's own batches, and those that arrived during it.
    pub fn record_sync(&mut self, start_time: Instant, batch_count: usize) {
        self.overlaps = self.overlaps << 1 | u32::from(batch_count > 1);
        self.last_start_time = Some(start_time);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_millis(2);

    /// Runs 100 syncs of 0.1 ms each, and returns the delay before the next.
    fn run_syncs(pacer: &mut SyncPacer, batch_counts: &[usize]) -> Duration {
        let mut now = Instant::now();
        for &batch_count in batch_counts.iter().cycle().take(100) {
            now += pacer.get_delay(now, INTERVAL);
            pacer.record_sync(now, batch_count);
            now += Duration::from_micros(100);
        }
        pacer.get_delay(now, INTERVAL)
    }

    #[test]
    fn syncs_are_spaced_only_while_most_of_them_overlap_with_further_batches() {
        let mut pacer = SyncPacer::default();
        assert_eq!(run_syncs(&mut pacer, &[1]), Duration::ZERO);
        assert_eq!(run_syncs(&mut pacer, &[1, 5]), Duration::ZERO);
        assert_eq!(run_syncs(&mut pacer, &[2]), INTERVAL - Duration::from_micros(100));
        assert_eq!(run_syncs(&mut pacer, &[1]), Duration::ZERO);
    }
}
