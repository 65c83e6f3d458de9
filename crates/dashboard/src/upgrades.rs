//! Follows upgrades. A query costs its shard a commit, so only changed shards are queried.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use futures::future::join_all;
use serde::Serialize;
use tokio::{task::JoinHandle, time::timeout};
use vatwork_client::{Operator, Result};
use vatwork_types::{
    ComponentId, ShardId,
    inspect::{ShardStatistics, SweepCounts, UpgradeProgress},
};

use crate::observer::Names;

const MAX_UPGRADE_COUNT: usize = 40;
/// A slower answer is collected with the next sample.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Serialize)]
pub struct TrackedUpgrade {
    #[serde(flatten)]
    progress: UpgradeProgress,
    /// The one that has reported it. The component may have moved since.
    #[serde(skip)]
    shard: ShardId,
    name: Option<String>,
    /// When the sweep was last seen running. `None` for one that ended between two samples.
    last_active_unix_us: Option<u64>,
}

impl TrackedUpgrade {
    fn is_active(&self) -> bool {
        self.progress.pending != SweepCounts::default()
    }

    fn get_id(&self) -> (ComponentId, u64) {
        (self.progress.component, self.progress.record.unix_time_us)
    }
}

#[derive(Default)]
pub struct UpgradeTracker {
    upgrades: Vec<TrackedUpgrade>,
    /// The epoch and upgrade count of each shard when it was last asked.
    queried_counts: BTreeMap<ShardId, (u64, u64)>,
    /// At most one for each shard, however long that is unavailable.
    queries: BTreeMap<ShardId, JoinHandle<Result<Vec<UpgradeProgress>>>>,
}

impl UpgradeTracker {
    /// Asks `shard` for its upgrades if they may have changed.
    pub fn start_query(
        &mut self,
        operator: &Operator,
        shard: ShardId,
        statistics: &ShardStatistics,
    ) {
        if self.queries.contains_key(&shard) {
            return;
        }
        let counts = (statistics.epoch, statistics.upgrade_count);
        let has_changed = self.queried_counts.insert(shard, counts) != Some(counts)
            && statistics.upgrade_count + statistics.pending_sweep_count > 0;
        if has_changed || self.iter_shard_upgrades(shard).any(|upgrade| upgrade.is_active()) {
            let operator = operator.clone();
            self.queries
                .insert(shard, tokio::spawn(async move { operator.list_upgrades(shard).await }));
        }
    }

    /// Upgrades that were seen running since `window_start_us` are kept in preference to quick
    /// ones, so that many of those do not displace the upgrade of a hub.
    pub async fn collect_answers(&mut self, unix_time_us: u64, window_start_us: u64) {
        let answers = self
            .queries
            .iter_mut()
            .map(|(&shard, query)| async move { (shard, timeout(ANSWER_TIMEOUT, query).await) });
        for (shard, answer) in join_all(answers).await {
            let Ok(answer) = answer else { continue };
            self.queries.remove(&shard);
            match answer {
                Ok(Ok(reports)) => self.merge_reports(shard, reports, unix_time_us),
                _ => drop(self.queried_counts.remove(&shard)),
            }
        }
        self.upgrades.sort_by_key(|upgrade| {
            let is_in_window = upgrade.last_active_unix_us >= Some(window_start_us);
            Reverse((upgrade.is_active(), is_in_window, upgrade.progress.record.unix_time_us))
        });
        self.upgrades.truncate(MAX_UPGRADE_COUNT);
    }

    pub fn get_upgrades(&self) -> &[TrackedUpgrade] {
        &self.upgrades
    }

    pub fn set_names(&mut self, names: &Names) {
        for upgrade in &mut self.upgrades {
            upgrade.name = names.get(&upgrade.progress.component).cloned();
        }
    }

    pub fn lacks_names(&self) -> bool {
        self.upgrades.iter().any(|upgrade| upgrade.name.is_none())
    }

    pub fn has_queries(&self) -> bool {
        !self.queries.is_empty()
    }

    fn iter_shard_upgrades(&mut self, shard: ShardId) -> impl Iterator<Item = &mut TrackedUpgrade> {
        self.upgrades.iter_mut().filter(move |upgrade| upgrade.shard == shard)
    }

    /// An upgrade that its shard no longer reports has finished. A known upgrade keeps its totals,
    /// which a new leader does not know.
    fn merge_reports(&mut self, shard: ShardId, reports: Vec<UpgradeProgress>, unix_time_us: u64) {
        for upgrade in self.iter_shard_upgrades(shard) {
            upgrade.progress.pending = SweepCounts::default();
        }
        for progress in reports {
            let reported =
                TrackedUpgrade { progress, shard, name: None, last_active_unix_us: None };
            match self.upgrades.iter_mut().find(|known| known.get_id() == reported.get_id()) {
                Some(known) => {
                    known.progress =
                        UpgradeProgress { total: known.progress.total, ..reported.progress }
                }
                None => self.upgrades.push(reported),
            }
        }
        for upgrade in self.iter_shard_upgrades(shard).filter(|upgrade| upgrade.is_active()) {
            upgrade.last_active_unix_us = Some(unix_time_us);
        }
    }
}

#[cfg(test)]
mod tests {
    use vatwork_types::{abi::ModuleHash, inspect::UpgradeRecord};

    use super::*;

    fn create_report(unix_time_us: u64, cleanup_count: u64) -> UpgradeProgress {
        let (module, pending) =
            (ModuleHash([0; 32]), SweepCounts { rejection_count: 0, cleanup_count });
        let record = UpgradeRecord {
            unix_time_us,
            module,
            incarnation: 2,
            failure: None,
            pause_us: None,
            key: None,
            final_trap_count: 0,
        };
        let component = "c1.1.1".parse().unwrap();
        UpgradeProgress { component, module_name: String::new(), record, total: pending, pending }
    }

    #[tokio::test]
    async fn long_upgrade_keeps_its_total_and_is_not_evicted_by_short_ones() {
        let mut tracker = UpgradeTracker::default();
        tracker.merge_reports(ShardId(1), vec![create_report(10, 900)], 11);
        tracker.merge_reports(ShardId(1), vec![create_report(10, 400)], 12);
        let wave = (20..320).map(|unix_time_us| create_report(unix_time_us, 0));
        tracker.merge_reports(ShardId(1), wave.collect(), 400);
        tracker.collect_answers(400, 0).await;

        let first = &tracker.get_upgrades()[0];
        assert_eq!((first.progress.total.cleanup_count, first.is_active()), (900, false));
        assert_eq!(tracker.get_upgrades().len(), MAX_UPGRADE_COUNT);
    }
}
