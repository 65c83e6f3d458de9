//! Finds the modules in what a replica writes, so that a follower has compiled them before it
//! becomes the leader.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard, mpsc::Sender},
};

use bytes::Bytes;
use vatwork_kernel::{ModuleWrite, parse_module_write, read_stored_module};
use vatwork_storage::{AppliedState, SnapshotReader, StateStore};
use vatwork_types::{
    ShardId,
    abi::ModuleHash,
    module_chunks::{get_next_chunk_index, is_last_chunk},
    state::{StateReader, WriteSet},
};

/// Delegates to `store`, and sends each module that is written to a kernel shard to `modules`.
pub struct ModuleObserver {
    store: Arc<dyn StateStore>,
    modules: Sender<(ModuleHash, Bytes)>,
    /// The chunks so far of each module that is being written.
    prefixes: Mutex<BTreeMap<(ShardId, ModuleHash), Vec<u8>>>,
}

impl ModuleObserver {
    pub fn new(store: Arc<dyn StateStore>, modules: Sender<(ModuleHash, Bytes)>) -> Self {
        Self { store, modules, prefixes: Mutex::default() }
    }

    fn lock_prefixes(&self) -> MutexGuard<'_, BTreeMap<(ShardId, ModuleHash), Vec<u8>>> {
        self.prefixes.lock().expect("only one thread uses the observer")
    }

    fn scan_write_set(&self, shard: ShardId, write_set: &[u8]) {
        if shard == ShardId::CONTROL {
            return;
        }
        // The store reports a malformed write set.
        _ = WriteSet::visit_writes(write_set, |write| {
            if let Some(write) = parse_module_write(&write) {
                self.handle_module_write(shard, write);
            }
        });
    }

    fn handle_module_write(&self, shard: ShardId, write: ModuleWrite<'_>) {
        let ModuleWrite { module, chunk_index, chunk } = write;
        let mut prefix = self.lock_prefixes().remove(&(shard, module)).unwrap_or_default();
        let Some(chunk) = chunk else { return };
        let wasm = if chunk_index == get_next_chunk_index(&prefix) {
            prefix.extend_from_slice(chunk);
            if !is_last_chunk(chunk) {
                self.lock_prefixes().insert((shard, module), prefix);
                return;
            }
            Some(prefix.into())
        } else if is_last_chunk(chunk) {
            // An earlier process wrote the first chunks.
            read_stored_module(&*self.store.create_reader(shard), module)
        } else {
            None
        };
        if let Some(wasm) = wasm {
            // The receiver is dropped only together with the replicator that calls this.
            _ = self.modules.send((module, wasm));
        }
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

    fn estimate_shard_bytes(&self, shard: ShardId) -> u64 {
        self.store.estimate_shard_bytes(shard)
    }

    fn open_snapshot(&self, shard: ShardId) -> Box<dyn SnapshotReader> {
        self.store.open_snapshot(shard)
    }

    fn clear_shard(&self, shard: ShardId) {
        self.store.clear_shard(shard);
        self.lock_prefixes().retain(|(prefix_shard, _), _| *prefix_shard != shard);
    }
}

#[cfg(test)]
mod tests {
    use vatwork_storage::MemoryState;
    use vatwork_types::{
        module_chunks::{CHUNK_BYTES, get_chunk},
        state::Write,
    };

    use super::*;

    #[test]
    fn module_is_reported_once_and_whole_despite_a_restart_between_its_chunks() {
        let wasm = Bytes::from_iter((0..2 * CHUNK_BYTES + 5).map(|offset| (offset % 251) as u8));
        for restart_index in 0..3 {
            let (store, module) = (Arc::new(MemoryState::default()), ModuleHash([7; 32]));
            let (sender, modules) = std::sync::mpsc::channel();
            let mut observer = ModuleObserver::new(store.clone(), sender.clone());
            for index in 0..3 {
                if index == restart_index {
                    observer = ModuleObserver::new(store.clone(), sender.clone());
                }
                let key = [&[1], &module.0[..], &[index as u8]].concat();
                let value = postcard::to_stdvec(get_chunk(&wasm, index)).unwrap();
                let mut write_set = WriteSet::default();
                write_set.push(Write::Put { key: &key, value: &value });
                let applied = AppliedState { index, metadata: Bytes::new() };
                observer.apply_write_sets(ShardId(1), &[write_set.into_bytes()], &applied);
            }
            assert!(Vec::from_iter(modules.try_iter()) == [(module, wasm.clone())]);
        }
    }
}
