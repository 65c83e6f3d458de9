//! How far a worker thread is behind its queue. The host and the thread share these counters,
//! because reporting them in messages would wake the host.

use std::{
    mem,
    sync::atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use vatwork_types::progress::{Stall, WorkQueue};

use super::{Command, stalls::create_stall};
use crate::count_ticks;

const MAX_QUEUED_BYTES: usize = 32 << 20;
/// A busy worker reads its queue every few milliseconds, so only a blocked one reaches this.
const MIN_STALL_TICK_COUNT: u32 = count_ticks(Duration::from_secs(3));
/// A thread that was blocked for longer had an outage, which does not raise its limit.
const MAX_RECORDED_TICK_COUNT: u32 = count_ticks(Duration::from_secs(30));
/// A step that has raised the limit is forgotten after this long.
const RECORD_LIFETIME_TICK_COUNT: u32 = count_ticks(Duration::from_secs(60));
/// A step that has used this much CPU time counts as blocked. The longest legal one uses a twentieth.
const MAX_STEP_CPU_TIME: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Backlog {
    byte_count: AtomicUsize,
    tick_count: AtomicU32,
}

impl Backlog {
    pub fn add_command(&self, command: &Command) {
        match command {
            Command::Tick { .. } => _ = self.tick_count.fetch_add(1, Relaxed),
            _ => _ = self.byte_count.fetch_add(command.estimate_size(), Relaxed),
        }
    }

    pub fn remove_command(&self, command: &Command) {
        match command {
            Command::Tick { .. } => _ = self.tick_count.fetch_sub(1, Relaxed),
            _ => _ = self.byte_count.fetch_sub(command.estimate_size(), Relaxed),
        }
    }

    /// If so, the worker gets no more requests, frames or replication messages.
    pub fn is_full(&self) -> bool {
        self.byte_count.load(Relaxed) > MAX_QUEUED_BYTES
    }
}

/// Tells a thread in a long step from a blocked one, whose groups must fail over.
///
/// The next leader would repeat a long step, so a failover would not help. A tick in which the thread
/// ran therefore does not count, and a step that blocks and then ends gets twice as long the next time.
#[derive(Default)]
pub struct LongStep {
    /// `None` while the thread reads its queue in every tick.
    current: Option<CurrentStep>,
    /// The `blocked_tick_count` of the latest step that was a stall and has ended.
    recorded_tick_count: u32,
    record_age_tick_count: u32,
}

struct CurrentStep {
    first_cpu_time: Option<Duration>,
    latest_cpu_time: Option<Duration>,
    blocked_tick_count: u32,
}

impl LongStep {
    /// Call this before each tick is added to `backlog`.
    pub fn handle_tick(
        &mut self,
        backlog: &Backlog,
        read_cpu_time: impl FnOnce() -> Option<Duration>,
    ) {
        if backlog.tick_count.load(Relaxed) == 0 {
            return self.end_step();
        }
        let cpu_time = read_cpu_time();
        let step = self.current.get_or_insert(CurrentStep {
            first_cpu_time: cpu_time,
            latest_cpu_time: cpu_time,
            blocked_tick_count: 1,
        });
        let has_run = cpu_time > mem::replace(&mut step.latest_cpu_time, cpu_time)
            && cpu_time < step.first_cpu_time.map(|time| time + MAX_STEP_CPU_TIME);
        step.blocked_tick_count += u32::from(!has_run);
    }

    fn end_step(&mut self) {
        let tick_count = self.current.take().map_or(0, |step| step.blocked_tick_count);
        if (MIN_STALL_TICK_COUNT..=MAX_RECORDED_TICK_COUNT).contains(&tick_count) {
            (self.recorded_tick_count, self.record_age_tick_count) = (tick_count, 0);
        } else if self.record_age_tick_count < RECORD_LIFETIME_TICK_COUNT {
            self.record_age_tick_count += 1;
        } else {
            self.recorded_tick_count = 0;
        }
    }

    /// Whether the thread has not read its queue for a whole tick.
    pub fn is_running(&self) -> bool {
        self.current.is_some()
    }

    pub fn find_stall(&self) -> Option<Stall> {
        let tick_count = self.current.as_ref()?.blocked_tick_count;
        (tick_count >= MIN_STALL_TICK_COUNT.max(2 * self.recorded_tick_count))
            .then(|| create_stall(WorkQueue::Thread, tick_count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The ticks until a stall, if the thread reads none and uses `tick_cpu_ms` in each.
    fn count_ticks_until_stall(step: &mut LongStep, tick_cpu_ms: u64) -> Option<u64> {
        let backlog = Backlog::default();
        (1..1000).find(|tick_count| {
            step.handle_tick(&backlog, || Some(Duration::from_millis(tick_count * tick_cpu_ms)));
            backlog.add_command(&Command::Tick { machine_busy_percent: 0 });
            step.find_stall().is_some()
        })
    }

    #[test]
    fn thread_is_stalled_once_it_is_blocked_or_has_computed_for_too_long() {
        let tick_counts = [0, 10, 150]
            .map(|tick_cpu_ms| count_ticks_until_stall(&mut LongStep::default(), tick_cpu_ms));
        assert_eq!(tick_counts, [20, 20 + 499, 20 + 33].map(Some));
    }

    #[test]
    fn stall_that_ends_doubles_the_limit_for_a_minute() {
        let mut step = LongStep::default();
        assert_eq!(count_ticks_until_stall(&mut step, 0), Some(20));
        assert_eq!(count_ticks_until_stall(&mut step, 0), Some(40));
        (0..=RECORD_LIFETIME_TICK_COUNT).for_each(|_| step.end_step());
        assert_eq!(count_ticks_until_stall(&mut step, 0), Some(20));
    }
}
