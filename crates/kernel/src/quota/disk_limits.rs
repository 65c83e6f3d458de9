//! Lowers the storage quota as the replicas' disks fill.
//!
//! The quota is proportional to the space that remains. So the largest components stop growing
//! first, and however many do, they leave space for the smaller ones. No sum over components or
//! shards is needed. A delivery that exceeds only this lowered quota waits instead of trapping, so
//! a shortage of space changes no outcome, except as in [`Kernel::get_start_quota`]. The disks of a
//! minority only slow growth, because the shard would survive their loss. See `journal/disk-limits.md`.

use std::time::Duration;

use rustc_hash::FxHashMap;
use vatwork_types::{ComponentId, DiskSpace, MonotonicTime, ShardId};

use crate::{
    Kernel,
    identity::{HolderId, Sender},
    storage::{rows::Lane, schema::ChargeKey},
};

/// A single component can thus fill two thirds of the available space.
const QUOTA_PER_AVAILABLE_BYTE: u64 = 2;
/// The part of a minority's free space by which a component can exceed its quota after each wait.
const GRANT_DIVISOR: u64 = 1024;
const MIN_GRANT_BYTES: u64 = 64 << 10;
/// The mean time between components' spawns while a minority is short of space.
const SLOW_SPAWN_INTERVAL: Duration = Duration::from_millis(20);
/// With more queued events in the shard, each retry of a spawn exhausts its requester's credit.
const MAX_WAITING_SPAWN_COUNT: u64 = 16_384;
const QUERY_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

struct RemoteQuota {
    shard: ShardId,
    quota_bytes: u64,
    /// Its next use after this time asks `shard` whether it still applies.
    query_time: MonotonicTime,
}

#[derive(Default)]
pub struct DiskLimits {
    fullest: DiskSpace,
    /// The fullest disk that a quorum needs.
    median: DiskSpace,
    /// For each component whose queued rows in another shard exceed the quota there. That shard
    /// repeats its quota whenever they grow, so a new leader soon learns it again.
    remote_quotas: FxHashMap<HolderId, RemoteQuota>,
    /// The quotas of the components that have waited for the disks of a minority.
    granted_quotas: FxHashMap<HolderId, u64>,
    next_spawn_time: MonotonicTime,
    next_warning_time: MonotonicTime,
}

fn get_disk_quota(space: DiskSpace) -> u64 {
    QUOTA_PER_AVAILABLE_BYTE * space.get_available_bytes()
}

impl Kernel {
    /// Sets the space of each reachable replica's disk.
    pub fn set_disk_spaces(&mut self, mut spaces: Vec<DiskSpace>) {
        spaces.sort_by_key(|space| (space.get_available_bytes(), space.get_free_bytes()));
        let get_space = |index: usize| spaces.get(index).copied().unwrap_or_default();
        self.disk_limits.fullest = get_space(0);
        self.disk_limits.median = get_space(spaces.len().saturating_sub(1) / 2);
        if self.get_shard_quota() == self.get_majority_quota() {
            self.disk_limits.granted_quotas.clear();
        }
    }

    pub(crate) fn get_majority_disk_quota(&self) -> u64 {
        get_disk_quota(self.disk_limits.median)
    }

    fn get_majority_quota(&self) -> u64 {
        self.config.storage_quota_bytes.min(self.get_majority_disk_quota())
    }

    /// Another program can fill a disk too. The shard survives the loss of a minority, so the disks
    /// of a minority never stop small components.
    pub(crate) fn get_shard_quota(&self) -> u64 {
        let fullest = self.disk_limits.fullest;
        self.get_majority_quota().min(get_disk_quota(fullest).max(fullest.get_reserve_bytes() / 2))
    }

    pub(crate) fn get_storage_quota(&mut self, component: HolderId) -> u64 {
        let (mut shard_quota, now) = (self.get_shard_quota(), self.now.monotonic);
        if let Some(&granted_bytes) = self.disk_limits.granted_quotas.get(&component) {
            shard_quota = granted_bytes.clamp(shard_quota, self.get_majority_quota());
        }
        shard_quota = shard_quota.min(self.find_tree_disk_share(component).unwrap_or(u64::MAX));
        let Some(remote) = self.disk_limits.remote_quotas.get_mut(&component) else {
            return shard_quota;
        };
        if self.store.get_usage(component).queued_bytes <= remote.quota_bytes {
            self.disk_limits.remote_quotas.remove(&component);
            return shard_quota;
        }
        if remote.query_time <= now {
            remote.query_time = now + QUERY_INTERVAL;
            self.channels.get_signals_mut(remote.shard).quota_queries.push(component);
        }
        shard_quota.min(remote.quota_bytes)
    }

    /// Pauses `component`, whose discarded delivery stays at the head of its lane and runs again.
    pub(crate) fn wait_for_disk_space(&mut self, component: HolderId, quota_bytes: u64) {
        let now = self.now.monotonic;
        self.scheduler.schedule_wake(component, now + RETRY_INTERVAL);
        self.scheduler.block_lane(component, Lane::Notifications);
        if quota_bytes < self.get_majority_quota() {
            let usage = self.store.get_usage(component);
            let used_bytes = usage.get_state_bytes() + usage.queued_bytes;
            let grant_bytes = self.disk_limits.fullest.get_free_bytes() / GRANT_DIVISOR;
            let granted_bytes = quota_bytes.max(used_bytes) + grant_bytes.max(MIN_GRANT_BYTES);
            self.disk_limits.granted_quotas.insert(component, granted_bytes);
        }
        self.disk_limits.warn_of_wait(now, component.to_component(self.shard));
    }

    /// A `start` cannot wait for space. So one that a component requests gets the lowered quota, and
    /// can fail, shortly before clients would be [refused](Self::is_disk_exhausted).
    pub(crate) fn get_start_quota(&mut self, component: HolderId) -> u64 {
        let space = self.disk_limits.median;
        let is_limited = space.get_free_bytes() < space.get_reserve_bytes() / 4 * 3
            && !self.store.peek_message(component, Lane::Admin).sender.holder.is_session;
        if is_limited { self.get_majority_quota() } else { self.config.storage_quota_bytes }
    }

    /// Slows a component whose upgrades grow `component` past the lowered quota. `previous_bytes` is
    /// the state of `component` before the `start`.
    pub(crate) fn throttle_excess_growth(
        &mut self,
        component: HolderId,
        previous_bytes: u64,
        requester: Sender,
    ) {
        let limit_bytes = previous_bytes.max(self.get_shard_quota());
        if self.store.get_usage(component).get_state_bytes() > limit_bytes {
            self.exhaust_start_credit(requester);
        }
    }

    /// Tells the shard of `sender` if its rows in this shard exceed the quota here.
    pub(crate) fn enforce_remote_quota(&mut self, sender: Sender) {
        if self.find_exceeded_quota(sender).is_some() {
            self.send_remote_quota(sender);
        }
    }

    fn find_exceeded_quota(&mut self, sender: Sender) -> Option<u64> {
        let quota_bytes = self.get_shard_quota();
        (*self.store.get(ChargeKey(sender))? > quota_bytes).then_some(quota_bytes)
    }

    pub(crate) fn send_remote_quota(&mut self, sender: Sender) {
        let quota_bytes = self.find_exceeded_quota(sender);
        self.channels
            .get_signals_mut(sender.shard)
            .exceeded_quotas
            .insert(sender.holder, quota_bytes);
    }

    pub(crate) fn receive_remote_quota(
        &mut self,
        shard: ShardId,
        component: HolderId,
        quota_bytes: Option<u64>,
    ) {
        let quotas = &mut self.disk_limits.remote_quotas;
        if let Some(quota_bytes) = quota_bytes
            && self.store.get_live_incarnation(component).is_some()
        {
            let query_time = self.now.monotonic + QUERY_INTERVAL;
            quotas.insert(component, RemoteQuota { shard, quota_bytes, query_time });
        } else if quotas.get(&component).is_some_and(|known| known.shard == shard) {
            quotas.remove(&component);
        }
    }

    /// Returns false if the spawn of `component` has to wait for space.
    ///
    /// Each new component has a quota of its own, so components must stop spawning while the existing
    /// ones still have space. An operator can always spawn.
    pub(crate) fn admit_spawn(&mut self, component: HolderId, requester: Sender) -> bool {
        let is_short =
            |space: DiskSpace| space.get_free_bytes() < space.get_reserve_bytes() / 2 * 3;
        let is_tree_full = self.find_tree_disk_share(component).is_some();
        let (limits, now) = (&mut self.disk_limits, self.now.monotonic);
        if requester.holder.is_session || !(is_tree_full || is_short(limits.fullest)) {
            return true;
        }
        if !is_tree_full
            && !is_short(limits.median)
            && limits.next_spawn_time < now + RETRY_INTERVAL
        {
            limits.next_spawn_time = limits.next_spawn_time.max(now) + SLOW_SPAWN_INTERVAL;
            return true;
        }
        limits.warn_of_wait(now, component.to_component(self.shard));
        if self.scheduler.get_total_queue_length() > MAX_WAITING_SPAWN_COUNT {
            self.exhaust_start_credit(requester);
        }
        self.scheduler.schedule_wake(component, now + RETRY_INTERVAL);
        self.scheduler.block_lane(component, Lane::Admin);
        false
    }

    /// Whether clients' messages, which count toward no quota, are to be refused.
    pub(crate) fn is_disk_exhausted(&self) -> bool {
        let space = self.disk_limits.median;
        space.get_free_bytes() < space.get_reserve_bytes() / 2
    }
}

impl DiskLimits {
    fn warn_of_wait(&mut self, now: MonotonicTime, component: ComponentId) {
        if self.next_warning_time <= now {
            self.next_warning_time = now + WARNING_INTERVAL;
            let min_free_bytes = self.fullest.get_free_bytes();
            tracing::warn!(%component, min_free_bytes, "a delivery waits for disk space");
        }
    }

    pub fn remove_holder(&mut self, holder: HolderId) {
        self.remote_quotas.remove(&holder);
        self.granted_quotas.remove(&holder);
    }
}
