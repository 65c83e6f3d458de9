//! Decides when a node has become idle and should release its caches. See `journal/node-memory.md`.

use std::time::Duration;

use vatwork_types::MonotonicTime;

const CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// An interval with more log syncs is busy. Every call takes one, and so does a session's renewal.
const MAX_IDLE_SYNC_COUNT: u64 = 5;
/// Memory is released after these numbers of idle intervals. The second time covers what the flush
/// of the first has freed.
const RELEASE_INTERVAL_COUNTS: [u32; 2] = [2, 3];

#[derive(Default)]
pub(crate) struct IdleDetector {
    next_check_time: MonotonicTime,
    sync_count: u64,
    idle_interval_count: u32,
}

impl IdleDetector {
    /// `sync_count` is the total of the log.
    pub(crate) fn should_release_memory(&mut self, now: MonotonicTime, sync_count: u64) -> bool {
        if now < self.next_check_time {
            return false;
        }
        let is_idle = sync_count - self.sync_count <= MAX_IDLE_SYNC_COUNT;
        let idle_interval_count = if is_idle { self.idle_interval_count + 1 } else { 0 };
        *self = Self { next_check_time: now + CHECK_INTERVAL, sync_count, idle_interval_count };
        RELEASE_INTERVAL_COUNTS.contains(&idle_interval_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_is_released_twice_after_each_busy_period_and_never_during_one() {
        let (mut detector, mut sync_count) = (IdleDetector::default(), 0);
        let release_times_s = (0..200).filter(|time_s| {
            sync_count += if time_s % 100 < 50 { 10 } else { 1 };
            let now = MonotonicTime::default() + Duration::from_secs(*time_s);
            detector.should_release_memory(now, sync_count)
        });
        assert_eq!(Vec::from_iter(release_times_s), [60, 65, 160, 165]);
    }
}
