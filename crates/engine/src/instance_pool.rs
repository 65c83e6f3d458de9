//! One thread's idle instances. See `journal/design/instance-pool.md`.

use std::{
    cell::RefCell,
    sync::atomic::{AtomicU64, Ordering},
};

use rustc_hash::FxHashMap;
use vatwork_abi::ModuleHash;

use crate::{instance::GuestInstance, linking::LinkedModule};

const CAPACITY_BYTES: usize = 64 << 20;
/// What an instance uses besides its guest's memory: its store, native stack and page tables.
const INSTANCE_OVERHEAD_BYTES: usize = 64 << 10;
/// An instance counts as at least this much, which bounds the address space that a pool reserves.
const MIN_INSTANCE_BYTES: usize = 256 << 10;
pub(crate) const MAX_IDLE_INSTANCE_COUNT: usize = CAPACITY_BYTES / MIN_INSTANCE_BYTES;

static MISS_COUNT: AtomicU64 = AtomicU64::new(0);

/// How many deliveries in this process have found no idle instance of their module.
pub fn get_instance_miss_count() -> u64 {
    MISS_COUNT.load(Ordering::Relaxed)
}

#[derive(Default)]
pub(crate) struct InstancePool(RefCell<IdleInstances>);

#[derive(Default)]
struct IdleInstances {
    /// Each is in its initial state. A list is empty while its module's instances run.
    #[expect(clippy::vec_box, reason = "an instance moves into the future of each delivery")]
    lists: FxHashMap<ModuleHash, Vec<Box<GuestInstance>>>,
    byte_count: usize,
    eviction_count: usize,
}

fn get_charged_bytes(instance: &GuestInstance) -> usize {
    (INSTANCE_OVERHEAD_BYTES + instance.get_resident_bytes()).max(MIN_INSTANCE_BYTES)
}

impl IdleInstances {
    fn pop_instance(&mut self, module: ModuleHash) -> Option<Box<GuestInstance>> {
        let instance = self.lists.get_mut(&module)?.pop()?;
        self.byte_count -= get_charged_bytes(&instance);
        Some(instance)
    }

    /// An instance keeps its module's machine code in memory, which the pool does not count.
    fn remove_unloaded_modules(&mut self) {
        self.lists.retain(|_, list| {
            for instance in list.extract_if(.., |idle| idle.module_token.strong_count() == 0) {
                self.byte_count -= get_charged_bytes(&instance);
            }
            !list.is_empty()
        });
    }

    /// The victim is arbitrary. By recency, one module too many in a cycle would miss every time.
    fn evict_instance(&mut self) {
        const STRIDE: usize = 7919;
        self.eviction_count += 1;
        let index = self.eviction_count * STRIDE % self.lists.len();
        let module = *self.lists.keys().nth(index).expect("the index is below the length");
        if self.pop_instance(module).is_none() {
            self.lists.remove(&module);
        }
    }
}

impl InstancePool {
    pub fn clear(&self) {
        self.0.take();
    }

    pub fn take_or_create_instance(&self, module: &LinkedModule) -> Box<GuestInstance> {
        let idle = &mut *self.0.borrow_mut();
        idle.pop_instance(module.hash).unwrap_or_else(|| {
            MISS_COUNT.fetch_add(1, Ordering::Relaxed);
            idle.remove_unloaded_modules();
            // Compilation instantiated this module once, so a failure here means that the process is
            // out of memory. That is a crash of this node; as a trap it would change the call's answer.
            module.create_instance().expect("cannot allocate a Wasm instance")
        })
    }

    pub fn release_instance(&self, mut instance: Box<GuestInstance>) {
        if !instance.reset_state() {
            return;
        }
        let idle = &mut *self.0.borrow_mut();
        let charged_bytes = get_charged_bytes(&instance);
        while idle.byte_count > 0 && idle.byte_count + charged_bytes > CAPACITY_BYTES {
            idle.evict_instance();
        }
        idle.byte_count += charged_bytes;
        idle.lists.entry(instance.module).or_default().push(instance);
    }
}
