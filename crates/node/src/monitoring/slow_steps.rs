//! Measures the iterations of the event loop and of each worker, and logs those and the log syncs that
//! delay calls noticeably.

use std::time::{Duration, Instant};

use vatwork_host::TOLERATED_STALL;
use vatwork_storage::segmented_log::LogStatistics;
use vatwork_types::status::WorkerTimes;

/// Reading the CPU clock is a system call, so it happens at most this often per threshold. A record's
/// `cpu_us` can therefore include that fraction of the threshold from earlier steps.
const CPU_READINGS_PER_THRESHOLD: u32 = 16;
/// A longer interval would hide stalls behind the CPU time of earlier steps.
const MAX_CPU_READING_INTERVAL: Duration = Duration::from_millis(4);

/// Each record takes at least the threshold to cause, which bounds their rate.
pub(crate) struct SlowStepLog {
    threshold: Duration,
    read_cpu_time: fn() -> Duration,
    cpu_time: Duration,
    previous_end: Instant,
    busy_time: Duration,
    lost_time: Duration,
    cpu_reading_time: Instant,
    log_statistics: LogStatistics,
}

/// The instants of one iteration of a loop that runs shards.
pub(crate) struct StepTimes {
    /// When the oldest input was queued or the deadline passed.
    pub due: Instant,
    pub start: Instant,
    pub inputs_end: Instant,
}

impl SlowStepLog {
    pub(crate) fn new(threshold: Duration, read_cpu_time: fn() -> Duration) -> Self {
        Self {
            threshold,
            read_cpu_time,
            cpu_time: read_cpu_time(),
            previous_end: Instant::now(),
            busy_time: Duration::ZERO,
            lost_time: Duration::ZERO,
            cpu_reading_time: Instant::now(),
            log_statistics: LogStatistics::default(),
        }
    }

    /// Returns the totals if it has read the CPU clock.
    pub(crate) fn finish_step(&mut self, times: StepTimes) -> Option<WorkerTimes> {
        let end = Instant::now();
        let due = times.due.max(std::mem::replace(&mut self.previous_end, end));
        self.busy_time += end - due;
        let interval = MAX_CPU_READING_INTERVAL.min(self.threshold / CPU_READINGS_PER_THRESHOLD);
        if end - self.cpu_reading_time < interval {
            return None;
        }
        self.cpu_reading_time = end;
        let previous_cpu_time = std::mem::replace(&mut self.cpu_time, (self.read_cpu_time)());
        if end - due >= self.threshold {
            tracing::warn!(
                start_delay_us = times.start.duration_since(due).as_micros() as u64,
                inputs_us = times.inputs_end.duration_since(times.start).as_micros() as u64,
                turn_us = end.duration_since(times.inputs_end).as_micros() as u64,
                cpu_us = (self.cpu_time - previous_cpu_time).as_micros() as u64,
                thread = std::thread::current().name(),
                "slow step"
            );
        }
        let running_time = self.cpu_time - previous_cpu_time;
        self.lost_time += (end - due).saturating_sub(running_time + TOLERATED_STALL);
        let [busy_us, cpu_us, lost_us] =
            [self.busy_time, self.cpu_time, self.lost_time].map(|time| time.as_micros() as u64);
        Some(WorkerTimes { busy_us, cpu_us, lost_us })
    }

    /// Checks the mean duration of the syncs since the previous call, which is normally one.
    pub(crate) fn check_log_syncs(&mut self, statistics: LogStatistics) {
        let previous = std::mem::replace(&mut self.log_statistics, statistics);
        let sync_count = statistics.sync_count - previous.sync_count;
        let duration = statistics.write_duration - previous.write_duration;
        if duration > self.threshold * sync_count as u32 {
            let bytes = statistics.written_bytes - previous.written_bytes;
            let duration_us = duration.as_micros() as u64;
            tracing::warn!(duration_us, sync_count, bytes, "slow log sync");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn step_loses_the_time_in_which_its_thread_did_not_run() {
        let stall = TOLERATED_STALL * 3;
        let mut log = SlowStepLog::new(Duration::from_secs(60), || Duration::ZERO);
        let due = Instant::now();
        std::thread::sleep(stall);
        let times = log.finish_step(StepTimes { due, start: due, inputs_end: due }).unwrap();
        assert!(times.busy_us >= stall.as_micros() as u64);
        assert_eq!(times.busy_us - times.lost_us, TOLERATED_STALL.as_micros() as u64);
    }
}
