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

    pub fn find_stall(&self) -> Option<Stall> {
        let tick_count = self.tick_count.load(Relaxed);
        (tick_count >= STALL_TICK_COUNT).then(|| create_stall(WorkQueue::Thread, tick_count))
    }
}
