//! The implementation of [`Engine`] for one thread.

use std::{rc::Rc, sync::Arc};

use bytes::Bytes;
use vatwork_abi::{Manifest, ModuleHash};
use vatwork_types::engine::{Engine, Execution, ExecutionLimits, GuestModule, ModuleStatus};

use crate::{
    execution::FiberExecution,
    instance::EntryPoint,
    instance_pool::InstancePool,
    linking::CompiledModule,
    module_cache::{CacheEntry, ModuleCache},
};

/// Runs guests for all kernels of one thread.
pub struct WasmtimeEngine {
    cache: ModuleCache,
    pool: Rc<InstancePool>,
}

impl WasmtimeEngine {
    pub fn new(cache: ModuleCache) -> Self {
        Self { cache, pool: Rc::default() }
    }
}

impl Engine for WasmtimeEngine {
    fn prepare_module(&self, module: ModuleHash, wasm: Bytes) {
        self.cache.prepare_module(module, wasm);
    }

    fn precompile_module(&self, wasm: Bytes) {
        self.cache.precompile_module(wasm);
    }

    fn release_idle_instances(&self) {
        self.pool.clear();
    }

    fn get_module_status(&self, module: ModuleHash) -> ModuleStatus {
        match self.cache.get_entry(module) {
            None => ModuleStatus::Unknown,
            Some(CacheEntry::Compiling) => ModuleStatus::Compiling,
            Some(CacheEntry::Invalid(error)) => {
                ModuleStatus::Invalid { message: error.message, manifest: error.manifest }
            }
            Some(CacheEntry::Ready(compiled)) => {
                ModuleStatus::Ready(Rc::new(PooledModule { compiled, pool: self.pool.clone() }))
            }
        }
    }
}

struct PooledModule {
    compiled: Arc<CompiledModule>,
    pool: Rc<InstancePool>,
}

impl GuestModule for PooledModule {
    fn get_manifest(&self) -> &Arc<Manifest> {
        &self.compiled.manifest
    }

    fn begin_execution(&self, delivery: Vec<u8>, limits: ExecutionLimits) -> Box<dyn Execution> {
        let instance = self.pool.take_or_create_instance(&self.compiled.linked);
        let pool = self.pool.clone();
        Box::new(FiberExecution::new(instance, pool, EntryPoint::Deliver, delivery, limits))
    }
}
