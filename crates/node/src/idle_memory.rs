//! Decides when a node has become idle and should release its caches. See `journal/design/node-memory.md`.

use std::time::Duration;

use vatwork_types::MonotonicTime;

const CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// An interval that logs more is busy. Syncs would be a poor measure: a pending timer or a session's
/// renewal causes up to one a second in each shard.
const MAX_IDLE_LOG_BYTES: u64 = 32 << 10;

#[derive(Default)]
pub(crate) struct IdleDetector {
    next_check_time: MonotonicTime,
    log_bytes: u64,
    idle_interval_count: u32,
}

impl IdleDetector {
    /// `log_bytes` is the total written to the log. True after 10 s of idleness, and whenever that
    /// time has doubled, because flushes, compactions and reads fill the caches again.
    pub(crate) fn should_release_memory(&mut self, now: MonotonicTime, log_bytes: u64) -> bool {
        if now < self.next_check_time {
            return false;
        }
        let is_idle = log_bytes - self.log_bytes <= MAX_IDLE_LOG_BYTES;
        let idle_interval_count = if is_idle { self.idle_interval_count + 1 } else { 0 };
        *self = Self { next_check_time: now + CHECK_INTERVAL, log_bytes, idle_interval_count };
        idle_interval_count > 1 && idle_interval_count.is_power_of_two()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_is_released_at_doubling_intervals_despite_small_commits_and_never_while_busy() {
        let (mut detector, mut log_bytes) = (IdleDetector::default(), 0);
        let release_times_s = (0..200).filter(|time_s| {
            log_bytes += if time_s % 100 < 50 { 10_000 } else { 2000 };
            let now = MonotonicTime::default() + Duration::from_secs(*time_s);
            detector.should_release_memory(now, log_bytes)
        });
        assert_eq!(Vec::from_iter(release_times_s), [60, 70, 90, 160, 170, 190]);
    }
}
