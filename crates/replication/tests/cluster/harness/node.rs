//! One simulated machine: a disk, and the process that may be running on it.

use std::collections::BTreeMap;

use rand::Rng;
use rand_chacha::ChaCha8Rng;
use vatwork_replication::Replicator;
use vatwork_storage::LogSequence;
pub use vatwork_storage::MemoryDisk as Disk;
use vatwork_types::{NodeId, ShardId};

use super::workload::Writer;

pub struct Process {
    pub replicator: Replicator,
    pub boot_id: u64,
    pub writers: BTreeMap<ShardId, Writer>,
    /// The time of the latest heartbeat from each peer that is considered up.
    pub heartbeat_times_ms: BTreeMap<NodeId, u64>,
    /// The completion time of the running sync, and the last batch that it covers.
    pub running_sync: Option<(u64, LogSequence)>,
}

#[derive(Default)]
pub struct Node {
    pub disk: Disk,
    pub process: Option<Process>,
    pub is_paused: bool,
    pub is_disk_stalled: bool,
    /// A sync takes this long plus 1 ms.
    pub extra_sync_delay_ms: u64,
    pub sync_count: u64,
}

impl Node {
    pub fn get_running_process(&mut self) -> Option<&mut Process> {
        self.process.as_mut().filter(|_| !self.is_paused)
    }

    /// Returns whether a sync completed.
    pub fn advance_disk(&mut self, random: &mut ChaCha8Rng, now_ms: u64) -> bool {
        let Some(process) = self.process.as_mut().filter(|_| !self.is_disk_stalled) else {
            return false;
        };
        if self.disk.state.is_flush_requested() && random.random_ratio(1, 20) {
            self.disk.state.flush_all();
        }
        let log = &self.disk.log;
        if process.running_sync.is_none() && log.has_unsynced_batches() {
            process.running_sync =
                Some((now_ms + self.extra_sync_delay_ms, log.get_submitted_sequence()));
        }
        let completed_sync = process.running_sync.take_if(|(time_ms, _)| *time_ms <= now_ms);
        let Some((_, sequence)) = completed_sync else { return false };
        log.sync_through(sequence);
        self.sync_count += 1;
        true
    }
}
