//! Obtains, compiles and stores modules while components keep running.
//!
//! A module becomes ready only after its bytes are committed, so a new leader needs no registry
//! and the log entry that switches versions is small.

mod tracker;

use std::{collections::BTreeMap, rc::Rc, task::Poll, time::Duration};

use bytes::Bytes;
pub(super) use tracker::Modules;
use tracker::{ModuleResult, Stage};
use vatwork_abi::{ModuleHash, services::ServiceError};
use vatwork_types::{
    engine::{GuestModule, ModuleStatus},
    module_chunks::{MAX_CHUNK_COUNT, get_chunk, is_last_chunk},
    state_machine::Output,
};

use super::module_rows::join_chunks;
use crate::{
    Kernel,
    delivery::{Purpose, dead_letters::truncate_text},
    identity::HolderId,
    scheduler::{Task, TaskKind, TaskState, WorkClass},
    storage::{
        rows::adjust_count,
        schema::{ModuleChunkKey, ModuleUseKey},
    },
};

/// How often the engine is asked whether a compilation has ended.
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// Waits for the modules of the components that are to move here.
const MOVE_WAITER: HolderId = HolderId::KERNEL;
const MODULE_TASK: Task = Task::for_shard(TaskKind::Modules, WorkClass::Foreground);

impl Kernel {
    /// Sets the module that each tag stands for in later spawns and upgrades.
    pub fn set_module_tags(&mut self, tags: &BTreeMap<String, ModuleHash>) {
        if self.lifecycle.module_tags != *tags {
            self.lifecycle.module_tags = tags.clone();
        }
    }

    /// `module` is a hash, or stands for a tag.
    pub(super) fn resolve_module_tag(&self, module: ModuleHash) -> Option<ModuleHash> {
        module.get_tag().map_or(Some(module), |tag| self.lifecycle.find_tagged_module(tag))
    }

    pub(crate) fn load_module_uses(&mut self) {
        for ModuleUseKey(module) in self.store.load_table() {
            self.adjust_module_use(module, 0);
        }
        for module in self.lifecycle.modules.list_unneeded_modules() {
            self.lifecycle.modules.retain_module(module);
        }
    }

    /// After `Pending`, `waiter` is woken to ask again.
    pub(crate) fn load_module(&mut self, hash: ModuleHash, waiter: HolderId) -> Poll<ModuleResult> {
        if let Some(result) = self.lifecycle.modules.request_module(hash, waiter) {
            return result;
        }
        match self.store.get(ModuleUseKey(hash)).copied() {
            None => self.batch.push_output(Output::FetchModule(hash)),
            Some(1..) if let ModuleStatus::Ready(module) = self.engine.get_module_status(hash) => {
                self.finish_module(hash, module)
            }
            Some(use_count) => match self.read_module(hash) {
                // The previous leader wrote only some of its chunks, or it was deleted ahead of an image that uses it.
                None => {
                    if use_count == 0 {
                        self.delete_module_rows(hash);
                    }
                    self.batch.push_output(Output::FetchModule(hash));
                }
                wasm => self.receive_module(hash, wasm),
            },
        }
        self.load_module(hash, waiter)
    }

    /// For a component that is to move here. `None` if this shard needs the bytes of `hash`.
    pub(crate) fn load_present_module(
        &mut self,
        hash: ModuleHash,
    ) -> Option<Poll<Result<(), ServiceError>>> {
        if self.store.get(ModuleUseKey(hash)).is_none()
            && !self.lifecycle.modules.is_known(hash, MOVE_WAITER)
        {
            return None;
        }
        let result =
            self.load_module(hash, MOVE_WAITER).map_ok(|_| self.retain_unused_module(hash));
        (!self.lifecycle.modules.is_fetching(hash)).then_some(result)
    }

    /// Keeps `hash` for a component that is about to move here.
    fn retain_unused_module(&mut self, hash: ModuleHash) {
        if self.store.get(ModuleUseKey(hash)) == Some(&0) {
            self.lifecycle.modules.retain_module(hash);
        }
    }

    /// Compiles and stores `wasm`, which another shard has sent.
    pub(crate) fn supply_module(&mut self, hash: ModuleHash, wasm: Bytes) {
        self.lifecycle.modules.request_module(hash, MOVE_WAITER);
        self.receive_module(hash, Some(wasm));
    }

    /// A component that runs `hash`, or can roll back to it, has arrived.
    pub(crate) fn add_moved_module_use(&mut self, hash: ModuleHash) {
        // So many modules have been retained since the offer that this one was deleted.
        if self.store.get(ModuleUseKey(hash)).is_none() {
            _ = self.load_module(hash, MOVE_WAITER);
        }
        self.adjust_module_use(hash, 1);
    }

    /// `component`, which ran `module`, has terminated or has left.
    pub(crate) fn release_modules(
        &mut self,
        component: HolderId,
        module: ModuleHash,
        previous_module: Option<ModuleHash>,
    ) {
        self.lifecycle.modules.retain_module(module);
        for module in previous_module.into_iter().chain([module]) {
            self.adjust_module_use(module, -1);
        }
        self.prune_modules(component);
    }

    pub(crate) fn receive_module(&mut self, hash: ModuleHash, wasm: Option<Bytes>) {
        if !self.lifecycle.modules.is_fetching(hash) {
            return;
        }
        let Some(wasm) = wasm else {
            return self.fail_module(hash, ServiceError::UnknownModule { module: hash });
        };
        self.engine.prepare_module(hash, wasm.clone());
        self.lifecycle.modules.set_stage(hash, Stage::Compiling { wasm: wasm.clone() });
        self.poll_compilation(hash, wasm);
    }

    pub(crate) fn run_module_step(&mut self) -> TaskState {
        for (hash, stage) in self.lifecycle.modules.list_unfinished_modules() {
            if let Stage::Compiling { wasm } = stage {
                self.poll_compilation(hash, wasm);
            }
        }
        TaskState::Idle
    }

    fn poll_compilation(&mut self, hash: ModuleHash, wasm: Bytes) {
        match self.engine.get_module_status(hash) {
            ModuleStatus::Ready(module) => return self.store_module(hash, wasm, module),
            ModuleStatus::Invalid { message, manifest } => {
                // Release 0.2 may have deployed it, and its replacement is compared with its defaults.
                if let Some(manifest) = manifest {
                    self.store_default_values(hash, &manifest);
                }
                let message = truncate_text(message);
                return self.fail_module(hash, ServiceError::InvalidModule { message });
            }
            ModuleStatus::Unknown => self.engine.prepare_module(hash, wasm),
            ModuleStatus::Compiling => {}
        }
        self.wake_task_at(MODULE_TASK, self.now.monotonic + POLL_INTERVAL);
    }

    fn store_module(&mut self, hash: ModuleHash, wasm: Bytes, module: Rc<dyn GuestModule>) {
        if self.store.get(ModuleUseKey(hash)).is_some() && self.read_module(hash).is_some() {
            self.finish_module(hash, module);
        } else if self.lifecycle.modules.is_awaited(hash) {
            self.adjust_module_use(hash, 0);
            self.store_chunk(hash, wasm, 0, module);
        } else {
            self.lifecycle.modules.remove_module(hash);
        }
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
        self.batch.request_commit();
        let batch_number = self.batch.get_number();
        self.lifecycle
            .modules
            .set_stage(hash, Stage::Committing { batch_number, chunk_index, wasm, module });
    }

    /// Writes the next chunk of each module whose previous one has committed.
    pub(crate) fn release_stored_modules(&mut self, applied_number: u64) {
        for (hash, stage) in self.lifecycle.modules.list_unfinished_modules() {
            if let Stage::Committing { batch_number, chunk_index, wasm, module } = stage
                && batch_number <= applied_number
            {
                match is_last_chunk(get_chunk(&wasm, chunk_index)) {
                    true => self.finish_module(hash, module),
                    false => self.store_chunk(hash, wasm, chunk_index + 1, module),
                }
            }
        }
    }

    fn finish_module(&mut self, hash: ModuleHash, module: Rc<dyn GuestModule>) {
        self.lifecycle.modules.set_stage(hash, Stage::Ready(module));
        // A move that is aborted never asks again.
        if self.lifecycle.modules.withdraw_request(hash, MOVE_WAITER) {
            self.retain_unused_module(hash);
        }
        self.lifecycle
            .modules
            .iter_waiters(hash)
            .for_each(|waiter| self.scheduler.wake_component(waiter));
    }

    fn fail_module(&mut self, hash: ModuleHash, error: ServiceError) {
        for waiter in self.lifecycle.modules.fail_module(hash, error) {
            self.scheduler.wake_component(waiter);
        }
    }

    pub(crate) fn adjust_module_use(&mut self, hash: ModuleHash, delta: i64) {
        let use_count = self.store.get_slot(ModuleUseKey(hash)).get_or_insert_default();
        adjust_count(use_count, delta);
        self.lifecycle.modules.set_use_count(hash, *use_count);
    }

    /// Withdraws the module requests of `component`, whose lanes ask again for what they still
    /// need, and deletes the modules that nothing uses, retains or awaits.
    pub(crate) fn prune_modules(&mut self, component: HolderId) {
        self.scheduler.wake_component(component);
        self.lifecycle.modules.withdraw_requests(component);
        for hash in self.lifecycle.modules.list_unneeded_modules() {
            let is_starting = self.executions.yielded.values().any(
                |delivery| matches!(&delivery.purpose, Purpose::Start(plan) if plan.module == hash),
            );
            if !is_starting {
                self.lifecycle.modules.remove_module(hash);
                self.delete_module_rows(hash);
            }
        }
    }

    fn delete_module_rows(&mut self, hash: ModuleHash) {
        self.store.delete(ModuleUseKey(hash));
        (0..MAX_CHUNK_COUNT).for_each(|index| self.store.delete(ModuleChunkKey(hash, index)));
    }

    fn read_module(&self, hash: ModuleHash) -> Option<Bytes> {
        join_chunks(hash, |key| self.store.read_uncached(key))
    }
}
