//! The lifecycle of a component: its modules, spawn, upgrades, migrations, termination and clean-up.

pub mod admin;
pub mod exit_records;
mod feeders;
mod history;
mod migration;
pub mod module_rows;
mod modules;
pub mod obsolete;
pub mod placement;
mod progress;
mod record_sample;
mod rejection_queues;
pub mod rejections;
mod restore_hooks;
pub mod retry_window;
pub mod spawn;
mod start_budget;
pub mod sweeper;
pub mod termination;
pub mod upgrade;
mod upgrade_check;
mod waiting_messages;

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashSet;
use vatwork_abi::ModuleHash;
use vatwork_types::{MonotonicTime, ShardId};

use self::{modules::Modules, placement::Placer, restore_hooks::RestoreHookScan};
use crate::identity::HolderId;

/// The volatile state of this module. A new leader rebuilds or forgets all of it.
pub struct Lifecycle {
    placer: Placer,
    modules: Modules,
    /// A copy of those in the cluster map.
    module_tags: BTreeMap<String, ModuleHash>,
    restore_hook_scan: RestoreHookScan,
    /// The components whose last migration under their running module failed.
    failed_migrations: FxHashSet<HolderId>,
    /// A component that was just upgraded, and when its pause began. The next clock reading ends it.
    unmeasured_pause: Option<(HolderId, MonotonicTime)>,
}

impl Lifecycle {
    /// `seed` varies the placement of new components.
    pub fn new(seed: u64) -> Self {
        Self {
            placer: Placer::new(seed),
            modules: Modules::default(),
            module_tags: BTreeMap::new(),
            restore_hook_scan: RestoreHookScan::default(),
            failed_migrations: FxHashSet::default(),
            unmeasured_pause: None,
        }
    }

    /// The shards that can host components.
    pub fn get_shards(&self) -> &BTreeSet<ShardId> {
        self.placer.get_shards()
    }

    /// `component` has terminated, or has left this shard.
    pub fn remove_component(&mut self, component: HolderId) {
        self.failed_migrations.remove(&component);
    }

    pub fn find_tagged_module(&self, tag: &str) -> Option<ModuleHash> {
        self.module_tags.get(tag).copied()
    }

    /// If so, the slice must end, so that the clock is read.
    pub fn has_unmeasured_pause(&self) -> bool {
        self.unmeasured_pause.is_some()
    }
}
