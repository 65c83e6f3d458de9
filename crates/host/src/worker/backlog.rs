//! How far a worker thread is behind its queue. The host and the thread share these counters,
//! because reporting them in messages would wake the host.

use std::{
    sync::atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use vatwork_types::progress::{Stall, WorkQueue};

use super::{Command, stalls::create_stall};
use crate::count_ticks;

const MAX_QUEUED_BYTES: usize = 32 << 20;
/// A busy worker reads its queue every few milliseconds, so only a blocked one reaches this.
const STALL_TICK_COUNT: u32 = count_ticks(Duration::from_secs(3));
/// A thread that uses this much CPU time in a tick is computing, and not blocked.
const MIN_TICK_CPU_TIME: Duration = Duration::from_millis(3);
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
            Command::Tick => _ = self.tick_count.fetch_add(1, Relaxed),
            _ => _ = self.byte_count.fetch_add(command.estimate_size(), Relaxed),
        }
    }

    pub fn remove_command(&self, command: &Command) {
        match command {
            Command::Tick => _ = self.tick_count.fetch_sub(1, Relaxed),
            _ => _ = self.byte_count.fetch_sub(command.estimate_size(), Relaxed),
        }
    }

    /// If so, the worker gets no more requests, frames or replication messages.
    pub fn is_full(&self) -> bool {
        self.byte_count.load(Relaxed) > MAX_QUEUED_BYTES
    }

    pub fn find_stall(&self, step: &LongStep) -> Option<Stall> {
        let tick_count = self.tick_count.load(Relaxed).saturating_sub(step.computing_tick_count);
        (tick_count >= STALL_TICK_COUNT).then(|| create_stall(WorkQueue::Thread, tick_count))
    }
}

/// Tells a thread that computes a long step on a slow machine from a blocked one. The next leader
/// would repeat that step, so a failover would not help.
#[derive(Default)]
pub struct LongStep {
    /// The thread's first and latest CPU time since it stopped reading its queue.
    cpu_times: Option<(Duration, Duration)>,
    computing_tick_count: u32,
}

impl LongStep {
    /// Call this before each tick is added to `backlog`.
    pub fn handle_tick(
        &mut self,
        backlog: &Backlog,
        read_cpu_time: impl FnOnce() -> Option<Duration>,
    ) {
        if backlog.tick_count.load(Relaxed) == 0 {
            *self = Self::default();
        } else if let Some(cpu_time) = read_cpu_time() {
            let (first, latest) = self.cpu_times.get_or_insert((cpu_time, cpu_time));
            self.computing_tick_count += u32::from(
                cpu_time >= *latest + MIN_TICK_CPU_TIME && cpu_time < *first + MAX_STEP_CPU_TIME,
            );
            *latest = cpu_time;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The ticks until a stall, if the thread reads none and uses `tick_cpu_ms` in each.
    fn count_ticks_until_stall(tick_cpu_ms: u64) -> Option<u64> {
        let (backlog, mut step) = (Backlog::default(), LongStep::default());
        (1..1000).find(|tick_count| {
            step.handle_tick(&backlog, || Some(Duration::from_millis(tick_count * tick_cpu_ms)));
            backlog.add_command(&Command::Tick);
            backlog.find_stall(&step).is_some()
        })
    }

    #[test]
    fn thread_is_stalled_once_it_is_blocked_or_has_computed_for_too_long() {
        let tick_counts = [0, 1, 10, 150].map(count_ticks_until_stall);
        assert_eq!(tick_counts, [20, 20, 20 + 499, 20 + 33].map(Some));
    }
}
