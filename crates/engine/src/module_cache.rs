//! The process-wide cache of compiled modules, and the threads that fill it.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use vatwork_abi::ModuleHash;

use crate::{
    linking::{CompiledModule, InvalidModule, compile_module, link_module},
    machine_code::cache::{CodeCache, MAX_CONCURRENT_COMPILATIONS},
};

/// Above this size the least recently used modules that no kernel holds are evicted.
const CACHE_CAPACITY_BYTES: usize = 64 << 20;
/// What a cached refusal counts against the capacity, besides its message.
const REFUSAL_BYTES: usize = 4 << 10;
/// A module is not compiled ahead of its use if this much is already waiting for that.
const MAX_PRECOMPILE_QUEUE_BYTES: usize = 16 << 20;

/// Where `prepare_module` compiles.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CompileMode {
    /// On low-priority threads that exist only while there is work.
    Background,
    /// Before it returns, which keeps tests and simulations deterministic.
    Blocking,
}

/// Compiled modules by hash. Clones share one cache.
#[derive(Clone)]
pub struct ModuleCache {
    mode: CompileMode,
    code_cache: Option<Arc<CodeCache>>,
    state: Arc<Mutex<CacheState>>,
}

#[derive(Clone)]
pub(crate) enum CacheEntry {
    Compiling,
    Ready(Arc<CompiledModule>),
    Invalid(InvalidModule),
}

#[derive(Default)]
struct CacheState {
    /// Each entry with the `use_count` of its last use.
    entries: FxHashMap<ModuleHash, (CacheEntry, u64)>,
    use_count: u64,
    queue: VecDeque<(ModuleHash, Bytes)>,
    compiler_thread_count: usize,
    /// Modules that nothing needs yet. A thread works on the first, and exists while there is one.
    precompile_queue: VecDeque<Bytes>,
}

impl ModuleCache {
    pub fn new(mode: CompileMode) -> Self {
        Self { mode, code_cache: None, state: Arc::default() }
    }

    /// Obtains machine code through `code_cache`.
    pub fn with_code_cache(self, code_cache: Arc<CodeCache>) -> Self {
        Self { code_cache: Some(code_cache), ..self }
    }

    pub(crate) fn get_entry(&self, module: ModuleHash) -> Option<CacheEntry> {
        let state = &mut *self.state.lock();
        let (entry, last_use) = state.entries.get_mut(&module)?;
        state.use_count += 1;
        *last_use = state.use_count;
        Some(entry.clone())
    }

    pub(crate) fn prepare_module(&self, module: ModuleHash, wasm: Bytes) {
        let mut state = self.state.lock();
        if state.entries.contains_key(&module) {
            return;
        }
        if self.mode == CompileMode::Blocking {
            // The lock stays held, so that no thread ever observes `Compiling`.
            return state.insert_entry(module, self.compile_entry(&wasm));
        }
        state.insert_entry(module, CacheEntry::Compiling);
        state.queue.push_back((module, wasm));
        if state.compiler_thread_count < MAX_CONCURRENT_COMPILATIONS {
            state.compiler_thread_count += 1;
            self.spawn_compiler(Self::run_compiler);
        }
    }

    /// Fills the code cache, and keeps nothing in memory.
    pub(crate) fn precompile_module(&self, wasm: Bytes) {
        let queue = &mut self.state.lock().precompile_queue;
        let queued_bytes: usize = queue.iter().map(Bytes::len).sum();
        if self.code_cache.is_some() && queued_bytes < MAX_PRECOMPILE_QUEUE_BYTES {
            queue.push_back(wasm);
            if queue.len() == 1 {
                self.spawn_compiler(Self::run_precompiler);
            }
        }
    }

    fn spawn_compiler(&self, run: fn(&Self)) {
        let cache = self.clone();
        let thread = std::thread::Builder::new().name("compiler".to_owned()).spawn(move || {
            lower_thread_priority();
            run(&cache);
        });
        thread.expect("cannot spawn a compiler thread");
    }

    fn run_precompiler(&self) {
        let mut next_wasm = self.state.lock().precompile_queue.front().cloned();
        while let Some(wasm) = next_wasm {
            // An invalid module is reported when something needs it.
            drop(link_module(&wasm, self.code_cache.as_deref()));
            let queue = &mut self.state.lock().precompile_queue;
            queue.pop_front();
            next_wasm = queue.front().cloned();
        }
    }

    fn compile_entry(&self, wasm: &[u8]) -> CacheEntry {
        compile_module(wasm, self.code_cache.as_deref())
            .map_or_else(CacheEntry::Invalid, |module| CacheEntry::Ready(module.into()))
    }

    fn run_compiler(&self) {
        while let Some((module, wasm)) = self.take_job() {
            let entry = self.compile_entry(&wasm);
            self.state.lock().insert_entry(module, entry);
        }
    }

    /// `None` retires the calling compiler thread.
    fn take_job(&self) -> Option<(ModuleHash, Bytes)> {
        let mut state = self.state.lock();
        let job = state.queue.pop_front();
        state.compiler_thread_count -= usize::from(job.is_none());
        job
    }
}

impl CacheState {
    fn insert_entry(&mut self, module: ModuleHash, entry: CacheEntry) {
        self.evict_unused_entries();
        self.use_count += 1;
        self.entries.insert(module, (entry, self.use_count));
    }

    fn evict_unused_entries(&mut self) {
        let mut unused_entries: Vec<_> = (self.entries.iter())
            .filter_map(|(module, (entry, last_use))| {
                Some((*last_use, *module, entry.get_evictable_bytes()?))
            })
            .collect();
        unused_entries.sort_unstable();
        let mut total_bytes = 0;
        for (_, module, byte_count) in unused_entries.into_iter().rev() {
            total_bytes += byte_count;
            if total_bytes > CACHE_CAPACITY_BYTES {
                self.entries.remove(&module);
            }
        }
    }
}

impl CacheEntry {
    fn get_evictable_bytes(&self) -> Option<usize> {
        match self {
            Self::Ready(module) if Arc::strong_count(module) == 1 => {
                Some(module.linked.get_resident_bytes())
            }
            Self::Invalid(error) => {
                let manifest_bytes =
                    error.manifest.as_ref().map_or(0, |_| crate::imports::MAX_ENVELOPE_BYTES);
                Some(REFUSAL_BYTES + error.message.len() + manifest_bytes)
            }
            Self::Ready(_) | Self::Compiling => None,
        }
    }
}

/// Niceness 10 still gets a tenth of a saturated core, so an upgrade under overload finishes. Only
/// Linux applies niceness to one thread. Failure leaves the priority unchanged, which is harmless.
pub fn lower_thread_priority() {
    if cfg!(target_os = "linux") {
        let _ = rustix::process::nice(10);
    }
}
