//! Obtains, compiles and stores modules while components keep running.
//!
//! A module becomes ready only after its bytes are committed, so a new leader needs no registry
//! and the log entry that switches versions is small.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    task::Poll,
    time::Duration,
};

use bytes::Bytes;
use rustc_hash::FxHashMap;
use vatwork_abi::{ModuleHash, services::ServiceError};
use vatwork_types::{
    MonotonicTime,
    engine::{GuestModule, ModuleStatus},
    module_chunks::{MAX_CHUNK_COUNT, get_chunk, is_last_chunk},
    state_machine::Output,
};

use super::module_rows::join_chunks;
use crate::{
    Kernel,
    delivery::{Purpose, dead_letters::truncate_text},
    identity::HolderId,
    storage::{
        rows::adjust_count,
        schema::{ModuleChunkKey, ModuleUseKey},
    },
};

const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// The dry runs of a rollout then store their module once in each shard, not once for each batch.
const DRY_RUN_RETENTION: Duration = Duration::from_secs(1);

enum Stage {
    Fetching,
    Compiling {
        wasm: Bytes,
    },
    /// The batch `batch_number` holds the chunk `chunk_index`.
    Committing {
        batch_number: u64,
        chunk_index: u64,
        wasm: Bytes,
        module: Rc<dyn GuestModule>,
    },
    Ready(Rc<dyn GuestModule>),
}

struct TrackedModule {
    stage: Stage,
    /// Components that have asked for the module and not yet received it.
    waiters: BTreeSet<HolderId>,
}

#[derive(Default)]
pub struct Modules {
    tracked: FxHashMap<ModuleHash, TrackedModule>,
    /// The modules that are compiling or committing.
    in_progress: BTreeSet<ModuleHash>,
    /// Stored modules with a use count of 0.
    unused: BTreeSet<ModuleHash>,
    /// Errors that their waiters have yet to receive.
    failures: BTreeMap<(HolderId, ModuleHash), ServiceError>,
    poll_time: Option<MonotonicTime>,
    /// The module of the latest dry run, which is not deleted before this time.
    retained: Option<(ModuleHash, MonotonicTime)>,
}

impl Modules {
    pub fn get_deadline(&self) -> Option<MonotonicTime> {
        self.poll_time.into_iter().chain(self.retained.map(|(_, time)| time)).min()
    }
}

impl Kernel {
    pub(crate) fn load_module_uses(&mut self) {
        for ModuleUseKey(module) in self.store.load_table() {
            self.adjust_module_use(module, 0);
            // The previous leader may have written only some of its chunks.
            if self.modules.unused.contains(&module) && self.read_module(module).is_none() {
                self.delete_module(module);
            }
        }
        // It may also have been retaining one. The timer deletes those that nothing asks for again.
        if let Some(&module) = self.modules.unused.first() {
            self.retain_dry_run_module(module);
        }
    }

    /// After `Pending`, `waiter` is woken to ask again.
    pub(crate) fn load_module(
        &mut self,
        hash: ModuleHash,
        waiter: HolderId,
    ) -> Poll<Result<Rc<dyn GuestModule>, ServiceError>> {
        if let Some(error) = self.modules.failures.remove(&(waiter, hash)) {
            return Poll::Ready(Err(error));
        }
        if let Some(tracked) = self.modules.tracked.get_mut(&hash) {
            if let Stage::Ready(module) = &tracked.stage {
                tracked.waiters.remove(&waiter);
                return Poll::Ready(Ok(module.clone()));
            }
            tracked.waiters.insert(waiter);
            return Poll::Pending;
        }
        let tracked = TrackedModule { stage: Stage::Fetching, waiters: BTreeSet::from([waiter]) };
        self.modules.tracked.insert(hash, tracked);
        if self.store.get(ModuleUseKey(hash)).is_none() {
            self.outputs.push(Some(Output::FetchModule(hash)));
        } else if let ModuleStatus::Ready(module) = self.engine.get_module_status(hash) {
            self.set_module_stage(hash, Stage::Ready(module));
        } else {
            let wasm = self.read_module(hash);
            self.receive_module(hash, wasm);
        }
        self.load_module(hash, waiter)
    }

    pub(crate) fn receive_module(&mut self, hash: ModuleHash, wasm: Option<Bytes>) {
        let Some(TrackedModule { stage: Stage::Fetching, .. }) = self.modules.tracked.get(&hash)
        else {
            return;
        };
        let Some(wasm) = wasm else {
            return self.fail_module(hash, ServiceError::UnknownModule { module: hash });
        };
        self.engine.prepare_module(hash, wasm.clone());
        self.set_module_stage(hash, Stage::Compiling { wasm });
        self.poll_compilation(hash);
    }

    pub(super) fn retain_dry_run_module(&mut self, hash: ModuleHash) {
        self.modules.retained = Some((hash, self.now.monotonic + DRY_RUN_RETENTION));
    }

    pub(crate) fn poll_modules(&mut self) {
        if self.modules.retained.take_if(|(_, time)| *time <= self.now.monotonic).is_some() {
            self.delete_unused_modules();
        }
        if self.modules.poll_time.take_if(|time| *time <= self.now.monotonic).is_some() {
            for hash in self.modules.in_progress.clone() {
                self.poll_compilation(hash);
            }
        }
    }

    fn poll_compilation(&mut self, hash: ModuleHash) {
        let Stage::Compiling { wasm } = &self.modules.tracked[&hash].stage else { return };
        match self.engine.get_module_status(hash) {
            ModuleStatus::Ready(module) => return self.store_module(hash, wasm.clone(), module),
            ModuleStatus::Invalid { message } => {
                let message = truncate_text(message);
                return self.fail_module(hash, ServiceError::InvalidModule { message });
            }
            ModuleStatus::Unknown => self.engine.prepare_module(hash, wasm.clone()),
            ModuleStatus::Compiling => {}
        }
        self.modules.poll_time.get_or_insert(self.now.monotonic + POLL_INTERVAL);
    }

    fn store_module(&mut self, hash: ModuleHash, wasm: Bytes, module: Rc<dyn GuestModule>) {
        if self.store.get(ModuleUseKey(hash)).is_some() {
            return self.set_module_stage(hash, Stage::Ready(module));
        }
        if self.modules.tracked[&hash].waiters.is_empty() {
            self.modules.in_progress.remove(&hash);
            self.modules.tracked.remove(&hash);
            return;
        }
        self.adjust_module_use(hash, 0);
        self.store_chunk(hash, wasm, 0, module);
    }

    fn store_chunk(
        &mut self,
        hash: ModuleHash,
        wasm: Bytes,
        chunk_index: u64,
        module: Rc<dyn GuestModule>,
    ) {
        let chunk = wasm.slice_ref(get_chunk(&wasm, chunk_index));
        self.store.write_uncached(ModuleChunkKey(hash, chunk_index), &chunk);
        self.is_commit_due = true;
        let batch_number = self.batch_number;
        self.set_module_stage(hash, Stage::Committing { batch_number, chunk_index, wasm, module });
    }

    /// Writes the next chunk of each module whose previous one has committed.
    pub(crate) fn release_stored_modules(&mut self, applied_number: u64) {
        for hash in self.modules.in_progress.clone() {
            if let Stage::Committing { batch_number, chunk_index, wasm, module } =
                &self.modules.tracked[&hash].stage
                && *batch_number <= applied_number
            {
                match is_last_chunk(get_chunk(wasm, *chunk_index)) {
                    true => self.set_module_stage(hash, Stage::Ready(module.clone())),
                    false => self.store_chunk(hash, wasm.clone(), chunk_index + 1, module.clone()),
                }
            }
        }
    }

    fn set_module_stage(&mut self, hash: ModuleHash, stage: Stage) {
        let tracked = self.modules.tracked.get_mut(&hash).expect("module is tracked");
        if let Stage::Ready(_) = stage {
            self.modules.in_progress.remove(&hash);
            tracked.waiters.iter().for_each(|waiter| self.scheduler.wake_component(*waiter));
        } else {
            self.modules.in_progress.insert(hash);
        }
        tracked.stage = stage;
    }

    fn fail_module(&mut self, hash: ModuleHash, error: ServiceError) {
        self.modules.in_progress.remove(&hash);
        for waiter in self.modules.tracked.remove(&hash).expect("module is tracked").waiters {
            self.modules.failures.insert((waiter, hash), error.clone());
            self.scheduler.wake_component(waiter);
        }
    }

    pub(crate) fn adjust_module_use(&mut self, hash: ModuleHash, delta: i64) {
        let use_count = self.store.get_slot(ModuleUseKey(hash)).get_or_insert_default();
        adjust_count(use_count, delta);
        match *use_count {
            0 => self.modules.unused.insert(hash),
            _ => self.modules.unused.remove(&hash),
        };
    }

    /// Withdraws the module requests of `component`, whose lanes ask again for what they still
    /// need, and deletes the modules that nothing uses or awaits.
    pub(crate) fn prune_modules(&mut self, component: HolderId) {
        self.scheduler.wake_component(component);
        for tracked in self.modules.tracked.values_mut() {
            tracked.waiters.remove(&component);
        }
        self.delete_unused_modules();
    }

    fn delete_unused_modules(&mut self) {
        for hash in self.modules.unused.clone() {
            let is_retained = self.modules.retained.is_some_and(|(module, _)| module == hash);
            let is_awaited =
                self.modules.tracked.get(&hash).is_some_and(|tracked| !tracked.waiters.is_empty());
            let is_starting = self.executions.yielded.values().any(
                |delivery| matches!(&delivery.purpose, Purpose::Start(plan) if plan.module == hash),
            );
            if !is_retained && !is_awaited && !is_starting {
                self.delete_module(hash);
            }
        }
    }

    fn delete_module(&mut self, hash: ModuleHash) {
        self.modules.unused.remove(&hash);
        self.modules.in_progress.remove(&hash);
        self.modules.tracked.remove(&hash);
        self.store.delete(ModuleUseKey(hash));
        (0..MAX_CHUNK_COUNT).for_each(|index| self.store.delete(ModuleChunkKey(hash, index)));
    }

    fn read_module(&self, hash: ModuleHash) -> Option<Bytes> {
        join_chunks(hash, |key| self.store.read_uncached(key))
    }
}
