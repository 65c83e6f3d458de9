//! Finds the modules in what a replica writes, so that a follower has compiled them before it
//! becomes the leader.

use std::sync::{Arc, mpsc::Sender};

use bytes::Bytes;
use vatwork_kernel::parse_module_write;
use vatwork_storage::{AppliedState, SnapshotReader, StateStore};
use vatwork_types::{
    ShardId,
    abi::ModuleHash,
    state::{StateReader, WriteSet},
};

/// Delegates to `store`, and sends each module that is written to a kernel shard to `modules`.
pub struct ModuleObserver {
    pub store: Arc<dyn StateStore>,
    pub modules: Sender<(ModuleHash, Bytes)>,
}

impl ModuleObserver {
    fn scan_write_set(&self, shard: ShardId, write_set: &[u8]) {
        if shard == ShardId::CONTROL {
            return;
        }
        WriteSet::visit_writes(write_set, |write| {
            if let Some((module, wasm)) = parse_module_write(&write) {
                // The receiver is dropped only together with the replicator that calls this.
                _ = self.modules.send((module, Bytes::copy_from_slice(wasm)));
            }
        })
        .expect("the store has accepted the write set");
    }
}

impl StateStore for ModuleObserver {
    fn apply_write_sets(&self, shard: ShardId, write_sets: &[Bytes], applied: &AppliedState) {
        self.store.apply_write_sets(shard, write_sets, applied);
        write_sets.iter().for_each(|write_set| self.scan_write_set(shard, write_set));
    }

    fn write_snapshot_chunk(&self, shard: ShardId, chunk: &[u8]) {
        self.store.write_snapshot_chunk(shard, chunk);
        self.scan_write_set(shard, chunk);
    }

    fn count_pending_writes(&self, shard: ShardId) -> usize {
        self.store.count_pending_writes(shard)
    }

    fn get_applied_state(&self, shard: ShardId) -> Option<AppliedState> {
        self.store.get_applied_state(shard)
    }

    fn create_reader(&self, shard: ShardId) -> Box<dyn StateReader + Send> {
        self.store.create_reader(shard)
    }

    fn get_flushed_index(&self, shard: ShardId) -> u64 {
        self.store.get_flushed_index(shard)
    }

    fn request_flush(&self) {
        self.store.request_flush();
    }

    fn open_snapshot(&self, shard: ShardId) -> Box<dyn SnapshotReader> {
        self.store.open_snapshot(shard)
    }

    fn clear_shard(&self, shard: ShardId) {
        self.store.clear_shard(shard);
    }
}
