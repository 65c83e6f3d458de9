//! Chooses how far apart the log's syncs are. See `journal/design/sync-pacing.md`.
//!
//! Fewer syncs save CPU time, and delay each commit. That pays only where CPU time is scarce, so the
//! interval rises with the utilization of the busiest worker, and with that of the node's cores.

use std::{
    num::NonZeroU16,
    ops::Range,
    time::{Duration, Instant},
};

const MAX_INTERVAL: Duration = Duration::from_millis(2);
/// Over each of these ranges of utilization, the interval rises from zero to [`MAX_INTERVAL`].
const WORKER_PERCENTS: Range<u32> = 70..90;
/// Lower, because a node also spends its machine's time in interrupts and on the network.
const PROCESS_PERCENTS: Range<u32> = 25..35;
/// A node that shares a machine with many others is given one core, but can use more.
const MIN_CORE_COUNT: u32 = 2;
const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(100);

/// Totals since the process started.
pub(crate) struct LoadReading {
    pub process_cpu_time: Duration,
    pub worker_busy_times: Vec<Duration>,
}

pub(crate) struct SyncIntervalMeter {
    core_count: u32,
    previous: Option<(Instant, LoadReading)>,
}

fn interpolate_interval(used: Duration, available: Duration, percents: Range<u32>) -> Duration {
    let percent = (100 * used.as_micros() / available.as_micros()) as u32;
    let excess = percent.clamp(percents.start, percents.end) - percents.start;
    MAX_INTERVAL * excess / (percents.end - percents.start)
}

impl SyncIntervalMeter {
    pub(crate) fn new(core_count: NonZeroU16) -> Self {
        Self { core_count: MIN_CORE_COUNT.max(core_count.get().into()), previous: None }
    }

    /// Returns the interval whenever a measurement ends.
    pub(crate) fn update_interval(
        &mut self,
        now: Instant,
        read_load: impl FnOnce() -> LoadReading,
    ) -> Option<Duration> {
        if self.previous.as_ref().is_some_and(|(time, _)| now - *time < MEASUREMENT_INTERVAL) {
            return None;
        }
        let previous = self.previous.take();
        let (_, end) = self.previous.insert((now, read_load()));
        let (elapsed, start) = previous.map(|(time, reading)| (now - time, reading))?;
        let busy_times = start.worker_busy_times.iter().zip(&end.worker_busy_times);
        let busy_time = busy_times.map(|(&start, &end)| end - start).max().unwrap_or_default();
        let cpu_time = end.process_cpu_time.saturating_sub(start.process_cpu_time);
        let interval = interpolate_interval(cpu_time, elapsed * self.core_count, PROCESS_PERCENTS);
        Some(interval.max(interpolate_interval(busy_time, elapsed, WORKER_PERCENTS)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The interval in µs after a second in which the process and two workers used these percentages.
    fn measure_interval_us(core_count: u16, cpu_percent: u64, busy_percents: [u64; 2]) -> u128 {
        let (mut meter, start) =
            (SyncIntervalMeter::new(core_count.try_into().unwrap()), Instant::now());
        let [_, interval] = [0, 1].map(|time_s| {
            let to_time = |percent| Duration::from_millis(10 * percent * time_s);
            meter.update_interval(start + Duration::from_secs(time_s), || LoadReading {
                process_cpu_time: to_time(cpu_percent),
                worker_busy_times: busy_percents.map(to_time).into(),
            })
        });
        interval.unwrap().as_micros()
    }

    #[test]
    fn interval_rises_with_the_utilization_of_the_busiest_worker_or_of_the_cores() {
        assert_eq!(measure_interval_us(16, 200, [60, 60]), 0);
        assert_eq!(measure_interval_us(16, 200, [10, 80]), 1000);
        assert_eq!(measure_interval_us(16, 200, [100, 0]), 2000);
        assert_eq!(measure_interval_us(2, 100, [40, 0]), 2000);
        assert_eq!(measure_interval_us(2, 60, [40, 0]), 1000);
        assert_eq!(measure_interval_us(1, 45, [30, 0]), 0);
    }
}
