//! Lowers the storage quota as the replicas' disks fill.
//!
//! The quota is proportional to the space that remains. So the largest components stop growing
//! first, and however many do, they leave space for the smaller ones. No sum over components or
//! shards is needed. See `journal/disk-limits.md`.

use rustc_hash::FxHashMap;
use vatwork_abi::services::ServiceError;
use vatwork_types::DiskSpace;

use crate::{
    Kernel,
    identity::{HolderId, Sender},
};

/// A single component can thus fill two thirds of the available space.
const QUOTA_PER_AVAILABLE_BYTE: u64 = 2;

#[derive(Default)]
pub struct DiskLimits {
    fullest: DiskSpace,
    /// The fullest disk that a quorum needs.
    median: DiskSpace,
    /// The quota of another shard, for each component whose queued rows there exceed it. That shard
    /// repeats it whenever they grow, so a new leader soon learns it again.
    remote_quotas: FxHashMap<HolderId, u64>,
}

impl Kernel {
    /// Sets the space of each reachable replica's disk.
    pub fn set_disk_spaces(&mut self, mut spaces: Vec<DiskSpace>) {
        spaces.sort_by_key(|space| (space.get_available_bytes(), space.get_free_bytes()));
        let get_space = |index: usize| spaces.get(index).copied().unwrap_or_default();
        self.disk_limits.fullest = get_space(0);
        self.disk_limits.median = get_space(spaces.len().saturating_sub(1) / 2);
    }

    /// Another program can fill a disk too. The shard survives the loss of a minority, so the disks
    /// of a minority never stop small components.
    pub(crate) fn get_shard_quota(&self) -> u64 {
        let DiskLimits { fullest, median, .. } = self.disk_limits;
        let get_quota = |space: DiskSpace| QUOTA_PER_AVAILABLE_BYTE * space.get_available_bytes();
        let minority_quota = get_quota(fullest).max(fullest.get_reserve_bytes() / 2);
        self.config.storage_quota_bytes.min(get_quota(median)).min(minority_quota)
    }

    pub(crate) fn get_storage_quota(&mut self, component: HolderId) -> u64 {
        let shard_quota = self.get_shard_quota();
        let Some(&remote_quota) = self.disk_limits.remote_quotas.get(&component) else {
            return shard_quota;
        };
        if self.store.get_usage(component).queued_bytes > remote_quota {
            return shard_quota.min(remote_quota);
        }
        self.disk_limits.forget_holder(component);
        shard_quota
    }

    /// This shard has reported `queued_bytes` for `sender`, a component of another shard.
    pub(crate) fn enforce_remote_quota(&mut self, sender: Sender, queued_bytes: u64) {
        let quota_bytes = self.get_shard_quota();
        if queued_bytes > quota_bytes {
            self.channels
                .get_signals_mut(sender.shard)
                .exceeded_quotas
                .insert(sender.holder, quota_bytes);
        }
    }

    pub(crate) fn set_remote_quota(&mut self, component: HolderId, quota_bytes: u64) {
        if self.store.get_live_incarnation(component).is_some() {
            self.disk_limits.remote_quotas.insert(component, quota_bytes);
        }
    }

    /// Each new component has a quota of its own, so components must stop spawning while the existing
    /// ones still have space. An operator can always spawn.
    pub(crate) fn check_spawn_space(&self, requester: Sender) -> Result<(), ServiceError> {
        let space = self.disk_limits.fullest;
        let (free_bytes, min_free_bytes) =
            (space.get_free_bytes(), space.get_reserve_bytes() / 2 * 3);
        if requester.holder.is_session || free_bytes >= min_free_bytes {
            return Ok(());
        }
        Err(ServiceError::DiskNearlyFull { shard: self.shard.0, free_bytes, min_free_bytes })
    }

    /// Whether clients' messages, which count toward no quota, are to be refused.
    pub(crate) fn is_disk_exhausted(&self) -> bool {
        let space = self.disk_limits.median;
        space.get_free_bytes() < space.get_reserve_bytes() / 2
    }
}

impl DiskLimits {
    pub fn forget_holder(&mut self, holder: HolderId) {
        self.remote_quotas.remove(&holder);
    }
}
