//! The quotas that follow from the replicas' free space. The configured quota caps each of them.

use std::time::Duration;

use rustc_hash::FxHashMap;
use vatwork_types::{ComponentId, DiskSpace, MonotonicTime, ShardId};

use super::{DiskLevel, RETRY_INTERVAL};
use crate::identity::HolderId;

/// A single component can thus fill two thirds of the available space.
const QUOTA_PER_AVAILABLE_BYTE: u64 = 2;
/// A client's quota is this part of the fullest disk's available space, and at least that part of its reserve.
const CLIENT_QUOTA_DIVISOR: u64 = 4;
const MIN_CLIENT_QUOTA_DIVISOR: u64 = 8;
/// The part of a minority's free space by which a component can exceed its quota after each wait.
const GRANT_DIVISOR: u64 = 1024;
const MIN_GRANT_BYTES: u64 = 64 << 10;
/// The mean time between components' spawns while a minority is short of space.
const SLOW_SPAWN_INTERVAL: Duration = Duration::from_millis(20);
const QUERY_INTERVAL: Duration = Duration::from_secs(1);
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
    /// For each component or session whose queued rows in another shard exceed the quota there. That shard
    /// repeats its quota whenever they grow, so a new leader soon learns it again.
    remote_quotas: FxHashMap<HolderId, RemoteQuota>,
    /// The shards that are short of space, each with the time after which the next use of its level asks it again.
    peer_levels: FxHashMap<ShardId, (DiskLevel, MonotonicTime)>,
    /// The quotas of the components that have waited for the disks of a minority.
    granted_quotas: FxHashMap<HolderId, u64>,
    next_spawn_time: MonotonicTime,
    next_warning_time: MonotonicTime,
}

fn get_disk_quota(space: DiskSpace) -> u64 {
    QUOTA_PER_AVAILABLE_BYTE * space.get_available_bytes()
}

impl DiskLimits {
    pub(super) fn set_spaces(&mut self, mut spaces: Vec<DiskSpace>) {
        spaces.sort_by_key(|space| (space.get_available_bytes(), space.get_free_bytes()));
        let get_space = |index: usize| spaces.get(index).copied().unwrap_or_default();
        (self.fullest, self.median) = (get_space(0), get_space(spaces.len().saturating_sub(1) / 2));
    }

    /// The fullest disk that a quorum needs.
    pub(super) fn get_median_space(&self) -> DiskSpace {
        self.median
    }

    pub(crate) fn get_level(&self) -> DiskLevel {
        match self.median {
            space if space.get_available_bytes() > 0 => DiskLevel::Sufficient,
            space if space.get_free_bytes() < space.get_reserve_bytes() / 2 => DiskLevel::Exhausted,
            _ => DiskLevel::BelowReserve,
        }
    }

    pub(crate) fn set_peer_level(&mut self, now: MonotonicTime, shard: ShardId, level: DiskLevel) {
        match level {
            DiskLevel::Sufficient => self.peer_levels.remove(&shard),
            _ => self.peer_levels.insert(shard, (level, now + QUERY_INTERVAL)),
        };
    }

    /// Returns the last known level of `shard`, and whether that shard is due to be asked again.
    pub(super) fn check_peer_level(
        &mut self,
        now: MonotonicTime,
        shard: ShardId,
    ) -> (DiskLevel, bool) {
        let Some(&(level, query_time)) = self.peer_levels.get(&shard) else {
            return (DiskLevel::Sufficient, false);
        };
        if query_time <= now {
            self.set_peer_level(now, shard, level);
        }
        (level, query_time <= now)
    }

    /// What arriving components can store. A quota allows more, since each step of a growth lowers it.
    pub(crate) fn get_arrival_limit(&self) -> u64 {
        self.get_shard_quota() / QUOTA_PER_AVAILABLE_BYTE
    }

    /// No client can fill a replica's disk. One that another program has filled still leaves small clients their quota.
    pub(crate) fn get_client_quota(&self) -> u64 {
        let min_bytes = self.fullest.get_reserve_bytes() / MIN_CLIENT_QUOTA_DIVISOR;
        min_bytes.max(self.fullest.get_available_bytes() / CLIENT_QUOTA_DIVISOR)
    }

    /// The usage of a client above which the deliveries that produce its large outcomes wait.
    pub(crate) fn get_outcome_limit(&self) -> u64 {
        self.get_client_quota().max(self.fullest.get_available_bytes())
    }

    pub(super) fn get_majority_quota(&self) -> u64 {
        get_disk_quota(self.median)
    }

    /// Another program can fill a disk too. The shard survives the loss of a minority, so the disks
    /// of a minority never stop small components.
    pub(super) fn get_shard_quota(&self) -> u64 {
        let minority_quota = get_disk_quota(self.fullest).max(self.fullest.get_reserve_bytes() / 2);
        self.get_majority_quota().min(minority_quota)
    }

    /// The shard's quota, or more if `component` has waited for the disks of a minority.
    pub(super) fn get_local_quota(&self, component: HolderId) -> u64 {
        let granted_bytes = self.granted_quotas.get(&component).copied().unwrap_or(0);
        granted_bytes.clamp(self.get_shard_quota(), self.get_majority_quota())
    }

    /// `component` uses `used_bytes`, and waits because it would exceed `quota_bytes`.
    pub(super) fn grant_quota(&mut self, component: HolderId, quota_bytes: u64, used_bytes: u64) {
        let grant_bytes = (self.fullest.get_free_bytes() / GRANT_DIVISOR).max(MIN_GRANT_BYTES);
        self.granted_quotas.insert(component, quota_bytes.max(used_bytes) + grant_bytes);
    }

    pub(super) fn revoke_grants(&mut self) {
        self.granted_quotas.clear();
    }

    /// Returns the quota in another shard that the component's queued rows exceed, and that shard if
    /// it is due to be asked whether the quota still applies.
    pub(super) fn check_remote_quota(
        &mut self,
        now: MonotonicTime,
        component: HolderId,
        get_queued_bytes: impl FnOnce() -> u64,
    ) -> Option<(u64, Option<ShardId>)> {
        let remote = self.remote_quotas.get_mut(&component)?;
        if get_queued_bytes() <= remote.quota_bytes {
            self.remote_quotas.remove(&component);
            return None;
        }
        let is_query_due = remote.query_time <= now;
        if is_query_due {
            remote.query_time = now + QUERY_INTERVAL;
        }
        Some((remote.quota_bytes, is_query_due.then_some(remote.shard)))
    }

    /// `None` means that the component's rows in `shard` are within the quota there.
    pub(super) fn set_remote_quota(
        &mut self,
        now: MonotonicTime,
        shard: ShardId,
        component: HolderId,
        quota_bytes: Option<u64>,
    ) {
        if let Some(quota_bytes) = quota_bytes {
            let query_time = now + QUERY_INTERVAL;
            self.remote_quotas.insert(component, RemoteQuota { shard, quota_bytes, query_time });
        } else if self.remote_quotas.get(&component).is_some_and(|known| known.shard == shard) {
            self.remote_quotas.remove(&component);
        }
    }

    /// Whether a component may spawn now. A minority's shortage only limits the rate.
    pub(super) fn admit_spawn(&mut self, now: MonotonicTime) -> bool {
        let is_short =
            |space: DiskSpace| space.get_free_bytes() < space.get_reserve_bytes() / 2 * 3;
        if !is_short(self.fullest) {
            return true;
        }
        let is_admitted = !is_short(self.median) && self.next_spawn_time < now + RETRY_INTERVAL;
        if is_admitted {
            self.next_spawn_time = self.next_spawn_time.max(now) + SLOW_SPAWN_INTERVAL;
        }
        is_admitted
    }

    pub(super) fn warn_of_wait(&mut self, now: MonotonicTime, component: ComponentId) {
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

#[cfg(test)]
mod tests {
    use super::*;

    const COMPONENT: HolderId = HolderId { counter: 1, ..HolderId::KERNEL };
    const NOW: MonotonicTime = MonotonicTime(0);

    /// The given number of three disks are full.
    fn create_limits(full_disk_count: usize) -> DiskLimits {
        let create_space =
            |index| DiskSpace::new(if index < full_disk_count { 0 } else { 1 << 40 }, 1 << 40);
        let mut limits = DiskLimits::default();
        limits.set_spaces((0..3).map(create_space).collect());
        limits
    }

    #[test]
    fn full_minority_slows_growth_and_spawns_and_a_full_majority_stops_them() {
        let outcomes = [0, 1, 2].map(|full_disk_count| {
            let mut limits = create_limits(full_disk_count);
            let quota_bytes = limits.get_local_quota(COMPONENT);
            limits.grant_quota(COMPONENT, quota_bytes, quota_bytes);
            let spawn_count = (0..100).filter(|_| limits.admit_spawn(NOW)).count();
            (limits.get_local_quota(COMPONENT) - quota_bytes, spawn_count)
        });
        assert_eq!(outcomes, [(0, 100), (MIN_GRANT_BYTES, 50), (0, 0)]);
    }

    #[test]
    fn client_quota_follows_the_fullest_disk_down_to_a_part_of_its_reserve() {
        let quotas =
            [0, 1].map(|full_disk_count| create_limits(full_disk_count).get_client_quota());
        assert_eq!(quotas, [1023 << 28, 128 << 20]);
    }

    #[test]
    fn remote_quota_is_queried_periodically_until_the_rows_are_within_it() {
        let (mut limits, shard, later) = (create_limits(0), ShardId(2), NOW + QUERY_INTERVAL);
        limits.set_remote_quota(NOW, shard, COMPONENT, Some(100));
        limits.set_remote_quota(NOW, ShardId(3), COMPONENT, None);
        assert_eq!(limits.check_remote_quota(later, COMPONENT, || 101), Some((100, Some(shard))));
        assert_eq!(limits.check_remote_quota(later, COMPONENT, || 101), Some((100, None)));
        assert_eq!(limits.check_remote_quota(later, COMPONENT, || 100), None);
        assert_eq!(limits.check_remote_quota(later, COMPONENT, || 101), None);
    }
}
