//! Lowers the storage quota as the replicas' disks fill.
//!
//! The quota is proportional to the space that remains. So the largest components stop growing
//! first, and however many do, they leave space for the smaller ones. No sum over components or
//! shards is needed. A delivery that exceeds only this lowered quota waits instead of trapping, so
//! a shortage of space changes no outcome, except as in [`Kernel::get_start_quota`]. The disks of a
//! minority only slow growth, because the shard would survive their loss. See `journal/design/disk-limits.md`.

mod peer_shards;
mod quotas;

use std::time::Duration;

pub use peer_shards::DiskLevel;
pub use quotas::DiskLimits;
use vatwork_types::{DiskSpace, ShardId};

use crate::{
    Kernel,
    identity::{HolderId, Sender},
    storage::{rows::Lane, schema::ChargeKey},
};

/// With more queued events in the shard, each retry of a spawn exhausts its requester's credit.
const MAX_WAITING_SPAWN_COUNT: u64 = 16_384;
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

impl Kernel {
    /// Sets the space of each reachable replica's disk.
    pub fn set_disk_spaces(&mut self, spaces: Vec<DiskSpace>) {
        self.disk_limits.set_spaces(spaces);
        self.schedule_outcome_review();
        if self.get_shard_quota() == self.get_majority_quota() {
            self.disk_limits.revoke_grants();
        }
    }

    pub(crate) fn get_majority_disk_quota(&self) -> u64 {
        self.disk_limits.get_majority_quota()
    }

    fn get_majority_quota(&self) -> u64 {
        self.config.storage_quota_bytes.min(self.get_majority_disk_quota())
    }

    pub(crate) fn get_shard_quota(&self) -> u64 {
        self.config.storage_quota_bytes.min(self.disk_limits.get_shard_quota())
    }

    pub(crate) fn get_storage_quota(&mut self, component: HolderId) -> u64 {
        let tree_share = self.find_tree_disk_share(component).unwrap_or(u64::MAX);
        let local_quota = self
            .disk_limits
            .get_local_quota(component)
            .min(tree_share)
            .min(self.config.storage_quota_bytes);
        local_quota.min(self.find_remote_quota(component).unwrap_or(u64::MAX))
    }

    /// The quota in another shard that the rows of `holder` there exceed.
    fn find_remote_quota(&mut self, holder: HolderId) -> Option<u64> {
        let get_queued_bytes = || self.store.get_usage(holder).get_queued_bytes();
        let (quota_bytes, queried_shard) =
            self.disk_limits.check_remote_quota(self.now.monotonic, holder, get_queued_bytes)?;
        if let Some(shard) = queried_shard {
            self.channels.get_signals_mut(shard).quota_queries.push(holder);
        }
        Some(quota_bytes)
    }

    /// Pauses `component`, whose discarded delivery stays at the head of its lane and runs again.
    pub(crate) fn wait_for_disk_space(&mut self, component: HolderId, quota_bytes: u64) {
        let now = self.now.monotonic;
        self.scheduler.schedule_wake(component, now + RETRY_INTERVAL);
        self.scheduler.block_lane(component, Lane::Notifications);
        if quota_bytes < self.get_majority_quota() {
            let usage = self.store.get_usage(component);
            let used_bytes = usage.get_total_bytes();
            self.disk_limits.grant_quota(component, quota_bytes, used_bytes);
        }
        self.disk_limits.warn_of_wait(now, self.get_component_id(component));
    }

    /// A `start` cannot wait for space. So one that a component requests gets the lowered quota, and
    /// can fail, shortly before clients would be [refused](Self::is_disk_exhausted).
    pub(crate) fn get_start_quota(&mut self, component: HolderId) -> u64 {
        let space = self.disk_limits.get_median_space();
        let is_limited = space.get_free_bytes() < space.get_reserve_bytes() / 4 * 3
            && !self.store.peek_message(component, Lane::Admin).sender.holder.is_session();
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
            self.send_remote_quota(self.get_signal_destination(sender), sender);
        }
    }

    fn find_exceeded_quota(&mut self, sender: Sender) -> Option<u64> {
        let quota_bytes = match sender.holder.is_session() {
            true => self.disk_limits.get_client_quota(),
            false => self.get_shard_quota(),
        };
        (*self.store.get(ChargeKey(sender))? > quota_bytes).then_some(quota_bytes)
    }

    pub(crate) fn send_remote_quota(&mut self, peer: ShardId, sender: Sender) {
        let quota_bytes = self.find_exceeded_quota(sender);
        self.signal_quota(peer, sender, self.shard, quota_bytes);
    }

    fn signal_quota(
        &mut self,
        peer: ShardId,
        sender: Sender,
        shard: ShardId,
        quota_bytes: Option<u64>,
    ) {
        let quotas = &mut self.channels.get_signals_mut(peer).exceeded_quotas;
        quotas.insert((sender.to_holder(peer), shard), quota_bytes);
    }

    pub(crate) fn receive_remote_quota(
        &mut self,
        shard: ShardId,
        component: HolderId,
        quota_bytes: Option<u64>,
    ) {
        let sender = self.get_sender(component);
        let host = self.get_sender_location(sender);
        if host == self.shard && shard != self.shard {
            let quota_bytes = quota_bytes.filter(|_| {
                component.is_session() || self.store.get_live_incarnation(component).is_some()
            });
            self.disk_limits.set_remote_quota(self.now.monotonic, shard, component, quota_bytes);
        } else if host != self.shard && self.accepts_signals(sender) {
            self.signal_quota(host, sender, shard, quota_bytes);
        }
    }

    /// Returns false if the spawn of `component` has to wait for space.
    ///
    /// Each new component has a quota of its own, so components must stop spawning while the existing
    /// ones still have space. An operator can always spawn.
    pub(crate) fn admit_spawn(&mut self, component: HolderId, requester: Sender) -> bool {
        let is_tree_full = self.find_tree_disk_share(component).is_some();
        let id = self.get_component_id(component);
        let (limits, now) = (&mut self.disk_limits, self.now.monotonic);
        if requester.holder.is_session() || (!is_tree_full && limits.admit_spawn(now)) {
            return true;
        }
        limits.warn_of_wait(now, id);
        if self.scheduler.get_total_queue_length() > MAX_WAITING_SPAWN_COUNT {
            self.exhaust_start_credit(requester);
        }
        self.scheduler.schedule_wake(component, now + RETRY_INTERVAL);
        self.scheduler.block_lane(component, Lane::Admin);
        false
    }

    /// Whether clients' messages, which count toward no quota, are to be refused.
    pub(crate) fn is_disk_exhausted(&self) -> bool {
        self.disk_limits.get_level() == DiskLevel::Exhausted
    }
}
