//! The stage of each module that a shard knows, and the components that wait for it.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    task::Poll,
};

use bytes::Bytes;
use rustc_hash::FxHashMap;
use vatwork_abi::{ModuleHash, services::ServiceError};
use vatwork_types::engine::GuestModule;

use crate::identity::HolderId;

/// This many modules stay stored for the next spawn or dry run, which then needs neither the registry nor the log.
const MAX_RETAINED_COUNT: usize = 32;

pub type ModuleResult = Result<Rc<dyn GuestModule>, ServiceError>;

#[derive(Clone)]
pub enum Stage {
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
    /// The modules of the latest exits and dry runs, each with the number of its latest one.
    retained: FxHashMap<ModuleHash, u64>,
    retention_count: u64,
}

impl Modules {
    /// Returns `None` if the module was unknown. It is then in the stage `Fetching`.
    pub fn request_module(
        &mut self,
        hash: ModuleHash,
        waiter: HolderId,
    ) -> Option<Poll<ModuleResult>> {
        if let Some(error) = self.failures.remove(&(waiter, hash)) {
            return Some(Poll::Ready(Err(error)));
        }
        let Some(tracked) = self.tracked.get_mut(&hash) else {
            let waiters = BTreeSet::from([waiter]);
            self.tracked.insert(hash, TrackedModule { stage: Stage::Fetching, waiters });
            return None;
        };
        if let Stage::Ready(module) = &tracked.stage {
            tracked.waiters.remove(&waiter);
            return Some(Poll::Ready(Ok(module.clone())));
        }
        tracked.waiters.insert(waiter);
        Some(Poll::Pending)
    }

    /// Whether a request of `waiter` would begin no fetch.
    pub fn is_known(&self, hash: ModuleHash, waiter: HolderId) -> bool {
        self.tracked.contains_key(&hash) || self.failures.contains_key(&(waiter, hash))
    }

    /// Returns whether `waiter` was waiting for the module.
    pub fn withdraw_request(&mut self, hash: ModuleHash, waiter: HolderId) -> bool {
        self.tracked.get_mut(&hash).is_some_and(|tracked| tracked.waiters.remove(&waiter))
    }

    pub fn withdraw_requests(&mut self, waiter: HolderId) {
        self.tracked.values_mut().for_each(|tracked| _ = tracked.waiters.remove(&waiter));
    }

    pub fn iter_waiters(&self, hash: ModuleHash) -> impl Iterator<Item = HolderId> {
        self.tracked.get(&hash).into_iter().flat_map(|tracked| tracked.waiters.iter().copied())
    }

    pub fn is_awaited(&self, hash: ModuleHash) -> bool {
        self.iter_waiters(hash).next().is_some()
    }

    pub fn is_fetching(&self, hash: ModuleHash) -> bool {
        matches!(self.tracked.get(&hash), Some(TrackedModule { stage: Stage::Fetching, .. }))
    }

    /// The modules that are compiling or committing.
    pub fn list_unfinished_modules(&self) -> Vec<(ModuleHash, Stage)> {
        self.in_progress.iter().map(|hash| (*hash, self.tracked[hash].stage.clone())).collect()
    }

    pub fn set_stage(&mut self, hash: ModuleHash, stage: Stage) {
        match stage {
            Stage::Fetching | Stage::Ready(_) => self.in_progress.remove(&hash),
            Stage::Compiling { .. } | Stage::Committing { .. } => self.in_progress.insert(hash),
        };
        self.tracked.get_mut(&hash).expect("module is tracked").stage = stage;
    }

    /// Returns the waiters, whose next requests receive `error`.
    pub fn fail_module(&mut self, hash: ModuleHash, error: ServiceError) -> Vec<HolderId> {
        let waiters = Vec::from_iter(self.iter_waiters(hash));
        self.failures.extend(waiters.iter().map(|waiter| ((*waiter, hash), error.clone())));
        self.in_progress.remove(&hash);
        self.tracked.remove(&hash);
        waiters
    }

    pub fn remove_module(&mut self, hash: ModuleHash) {
        self.unused.remove(&hash);
        self.in_progress.remove(&hash);
        self.tracked.remove(&hash);
    }

    pub fn set_use_count(&mut self, hash: ModuleHash, use_count: u64) {
        match use_count {
            0 => self.unused.insert(hash),
            _ => self.unused.remove(&hash),
        };
    }

    /// Ends the oldest retention if there are too many.
    pub fn retain_module(&mut self, hash: ModuleHash) {
        self.retention_count += 1;
        self.retained.insert(hash, self.retention_count);
        if self.retained.len() > MAX_RETAINED_COUNT {
            let oldest_number = self.retained.values().copied().min();
            self.retained.retain(|_, number| Some(*number) != oldest_number);
        }
    }

    /// The stored modules that are neither used, retained nor awaited.
    pub fn list_unneeded_modules(&self) -> Vec<ModuleHash> {
        let is_unneeded = |hash: &_| !self.retained.contains_key(hash) && !self.is_awaited(*hash);
        self.unused.iter().copied().filter(is_unneeded).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HASH: ModuleHash = ModuleHash([1; 32]);
    const WAITERS: [HolderId; 2] =
        [HolderId { counter: 1, ..HolderId::KERNEL }, HolderId { counter: 2, ..HolderId::KERNEL }];

    #[test]
    fn waiters_share_one_fetch_and_each_receives_its_failure_once() {
        let mut modules = Modules::default();
        assert!(modules.request_module(HASH, WAITERS[0]).is_none());
        assert!(matches!(modules.request_module(HASH, WAITERS[1]), Some(Poll::Pending)));
        modules.set_stage(HASH, Stage::Compiling { wasm: Bytes::new() });
        assert_eq!(modules.list_unfinished_modules().len(), 1);

        assert_eq!(
            modules.fail_module(HASH, ServiceError::UnknownModule { module: HASH }),
            WAITERS
        );
        assert!(modules.list_unfinished_modules().is_empty());
        for waiter in WAITERS {
            assert!(matches!(modules.request_module(HASH, waiter), Some(Poll::Ready(Err(_)))));
        }
        assert!(modules.request_module(HASH, WAITERS[0]).is_none());
    }

    #[test]
    fn module_is_needed_while_it_is_used_awaited_or_retained() {
        let mut modules = Modules::default();
        modules.set_use_count(HASH, 1);
        assert_eq!(modules.list_unneeded_modules(), []);
        modules.set_use_count(HASH, 0);
        modules.request_module(HASH, WAITERS[0]);
        assert_eq!(modules.list_unneeded_modules(), []);
        modules.withdraw_requests(WAITERS[0]);
        modules.retain_module(HASH);
        for index in 0..MAX_RETAINED_COUNT as u8 {
            assert_eq!(modules.list_unneeded_modules(), []);
            modules.retain_module(ModuleHash([2 + index; 32]));
        }
        assert_eq!(modules.list_unneeded_modules(), [HASH]);
    }
}
