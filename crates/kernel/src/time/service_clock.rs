//! The shard's *service time*: the sum of the monotonic time for which it has had a leader.
//!
//! Every delay is measured in it, so no wall clock affects one. A new leader continues from the
//! stored value. The service time can therefore fall behind at a failover, but it never jumps ahead.
//! A stall of the leader's thread, as in a paused process, counts as time without a leader.
//! See `journal/design/timers.md`.

use std::time::Duration;

use vatwork_types::{MonotonicTime, Now};

use crate::Kernel;

/// A batch stores the service time if the stored value is this old.
const RESOLUTION_US: u64 = 100_000;
/// A deadline can be early by this fraction of its delay, so that few of them cause a write.
const DEADLINE_LAG_DIVISOR: u64 = 10;
/// While a timer is pending, an idle shard commits the service time after this fraction of the
/// remaining delay, within these bounds.
const CHECKPOINT_DIVISOR: u64 = 16;
const MIN_CHECKPOINT_INTERVAL_US: u64 = 1_000_000;
const MAX_CHECKPOINT_INTERVAL_US: u64 = 60_000_000;
/// The host ticks five times as often, so a longer gap between two readings is a stall.
const MAX_READING_GAP: Duration = Duration::from_millis(500);

pub struct ServiceClock {
    /// The start of the leadership, or the end of its last stall.
    takeover_time: MonotonicTime,
    /// The service time at `takeover_time`.
    initial_us: u64,
    /// The service time at the start of the leadership.
    takeover_us: u64,
    stored_us: u64,
    /// `None` before the first tick, because without ticks a gap can be idle time.
    detector: Option<StallDetector>,
}

struct StallDetector {
    last_reading: MonotonicTime,
    read_cpu_time: fn() -> Duration,
    /// The last tick or stall, and the thread's CPU time then.
    cpu_sample: (MonotonicTime, Duration),
}

impl ServiceClock {
    pub fn new(stored_us: u64, takeover_time: MonotonicTime) -> Self {
        let (initial_us, takeover_us) = (stored_us, stored_us);
        Self { takeover_time, initial_us, takeover_us, stored_us, detector: None }
    }

    /// Call [`Self::record_reading`] with `now` first.
    pub fn record_tick(&mut self, now: MonotonicTime, read_cpu_time: fn() -> Duration) {
        let last_reading = self.detector.as_ref().map_or(now, |detector| detector.last_reading);
        let cpu_sample = (last_reading, read_cpu_time());
        self.detector = Some(StallDetector { last_reading, read_cpu_time, cpu_sample });
    }

    /// Of a gap above [`MAX_READING_GAP`], only the CPU time that the thread used is service time.
    pub fn record_reading(&mut self, now: MonotonicTime) {
        let detector = self.detector.as_mut().filter(|detector| detector.last_reading < now);
        let Some(StallDetector { last_reading, read_cpu_time, cpu_sample }) = detector else {
            return;
        };
        let previous = std::mem::replace(last_reading, now);
        let gap = now.duration_since(previous);
        if gap > MAX_READING_GAP {
            let cpu_time = read_cpu_time();
            let (sample_time, sampled_cpu_time) = std::mem::replace(cpu_sample, (now, cpu_time));
            let max_previous_cpu_time = sampled_cpu_time + previous.duration_since(sample_time);
            let busy_time = cpu_time.saturating_sub(max_previous_cpu_time).min(gap);
            self.initial_us = self.to_service_time_us(previous + busy_time);
            self.takeover_time = now;
        }
    }

    fn to_service_time_us(&self, time: MonotonicTime) -> u64 {
        self.initial_us + time.0.saturating_sub(self.takeover_time.0)
    }

    pub fn get_takeover_us(&self) -> u64 {
        self.takeover_us
    }

    /// No earlier leader has committed a write after this service time.
    pub fn get_max_inherited_time_us(&self) -> u64 {
        self.takeover_us + RESOLUTION_US
    }

    /// When the service time reaches `time_us` under this leader.
    pub fn to_monotonic(&self, time_us: u64) -> MonotonicTime {
        MonotonicTime(self.takeover_time.0.saturating_add(time_us.saturating_sub(self.initial_us)))
    }
}

impl Kernel {
    pub(crate) fn get_service_time_us(&self) -> u64 {
        self.clock.to_service_time_us(self.now.monotonic)
    }

    /// The wall-clock time at which the service time is expected to reach `time_us`.
    pub(crate) fn estimate_unix_us(&self, time_us: u64) -> u64 {
        self.now.unix_us.saturating_add(time_us.saturating_sub(self.get_service_time_us()))
    }

    /// Returns a service time about `delay` ahead. Once an alarm that is set later with `delay` has
    /// fired, it has passed under every leader.
    pub(crate) fn issue_deadline(&mut self, delay: Duration) -> u64 {
        let delay_us = delay.as_micros() as u64;
        let max_lag_us = (delay_us / DEADLINE_LAG_DIVISOR).min(MAX_CHECKPOINT_INTERVAL_US);
        if self.get_service_time_us() > self.clock.stored_us + max_lag_us {
            self.store_service_time();
        }
        (self.clock.stored_us + delay_us).saturating_sub(RESOLUTION_US)
    }

    fn store_service_time(&mut self) {
        self.clock.stored_us = self.get_service_time_us();
        self.store.get_header_mut().service_time_us = self.clock.stored_us;
    }

    /// A batch without writes is left as it is, because it needs no log entry.
    pub(crate) fn add_service_time_to_batch(&mut self) {
        if self.get_service_time_us() >= self.clock.stored_us + RESOLUTION_US
            && self.store.flush_changes() > 0
        {
            self.store_service_time();
        }
    }

    /// The interval also starts short under each leader, so that timers advance even if no leader
    /// lasts long.
    pub(crate) fn get_checkpoint_deadline(&self) -> Option<MonotonicTime> {
        let ServiceClock { initial_us, stored_us, .. } = self.clock;
        let remaining_us = self.alarms.timers.get_first_time_us()?.saturating_sub(stored_us);
        let interval_us = (remaining_us / CHECKPOINT_DIVISOR)
            .min(stored_us.saturating_sub(initial_us))
            .clamp(MIN_CHECKPOINT_INTERVAL_US, MAX_CHECKPOINT_INTERVAL_US);
        Some(self.clock.to_monotonic(stored_us + interval_us))
    }

    /// Stores the service time with the next batch if a timer is pending, so that a cut which is
    /// captured after that batch has the timer's remaining delay.
    pub fn checkpoint_clock(&mut self, now: Now) {
        self.set_time(now);
        if self.has_epoch() && self.get_checkpoint_deadline().is_some() {
            self.store_service_time();
            self.batch.request_commit();
        }
    }

    pub(crate) fn run_clock_checkpoint(&mut self) {
        if self.get_checkpoint_deadline().is_some_and(|time| time <= self.now.monotonic) {
            self.store_service_time();
            self.batch.request_commit();
        }
    }
}
