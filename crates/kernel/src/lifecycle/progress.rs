//! Reports the progress of recent upgrades without scanning the components.

use std::collections::{BTreeMap, VecDeque};

use vatwork_types::inspect::{SweepCounts, UpgradeProgress, UpgradeRecord};

use super::sweeper::WHOLE_HOLDER;
use crate::{
    Kernel,
    identity::HolderId,
    storage::{
        rows::SweepPhase,
        schema::{HistoryKey, ManifestKey},
    },
};

/// The most that is reported of the latest attempts, and of the components being swept.
const MAX_UPGRADE_COUNT: usize = 32;

/// A component, and the time of a record in its history.
type AttemptId = (HolderId, u64);

/// The latest attempts under this leader, and the work that each gave the sweeper.
#[derive(Default)]
pub struct RecentUpgrades(VecDeque<(AttemptId, SweepCounts)>);

impl Kernel {
    pub(super) fn track_upgrade(&mut self, component: HolderId, record: &UpgradeRecord) {
        if record.incarnation == 1 && record.failure.is_none() {
            return;
        }
        self.statistics.upgrade_count += 1;
        let counts = self.count_pending_rows(component, record);
        let recent = &mut self.sweeper.recent_upgrades.0;
        if recent.len() == MAX_UPGRADE_COUNT {
            recent.pop_front();
        }
        recent.push_back(((component, record.unix_time_us), counts));
    }

    pub(crate) fn list_upgrades(&mut self) -> Vec<UpgradeProgress> {
        let recent = self.sweeper.recent_upgrades.0.iter();
        let mut attempts: BTreeMap<_, _> = recent.map(|&(id, total)| (id, Some(total))).collect();
        let jobs = self.sweeper.iter_active_holders().take(MAX_UPGRADE_COUNT);
        let jobs: Vec<_> = jobs.flat_map(|holder| self.sweeper.iter_job_keys(holder)).collect();
        for job in jobs.into_iter().filter(|job| job.2 != WHOLE_HOLDER) {
            let mut history = self.store.get(HistoryKey(job.0)).into_iter().flatten();
            if let Some(record) = history.find(|record| record.incarnation == job.2 + 1) {
                attempts.entry((job.0, record.unix_time_us)).or_insert(None);
            }
        }
        attempts.into_iter().filter_map(|(id, total)| self.describe_attempt(id, total)).collect()
    }

    fn describe_attempt(
        &mut self,
        (component, unix_time_us): AttemptId,
        total: Option<SweepCounts>,
    ) -> Option<UpgradeProgress> {
        let history = self.store.get(HistoryKey(component))?;
        let record = history.iter().rfind(|record| record.unix_time_us == unix_time_us)?.clone();
        let pending = self.count_pending_rows(component, &record);
        // The row of a moving component leaves before its history.
        let row = self.store.find_component(component)?;
        let module = if record.failure.is_some() { row.module } else { record.module };
        Some(UpgradeProgress {
            component: self.get_component_id(component),
            module_name: self.store.get(ManifestKey(module))?.name.clone(),
            record,
            total: total.unwrap_or(pending),
            pending,
        })
    }

    /// What remains of the incarnation that `record` ended.
    fn count_pending_rows(&mut self, component: HolderId, record: &UpgradeRecord) -> SweepCounts {
        let mut counts = SweepCounts::default();
        let keys = self.sweeper.iter_job_keys(component);
        for key in keys.filter(|key| record.failure.is_none() && key.2 + 1 == record.incarnation) {
            let count = match key.1 {
                SweepPhase::Resolvers => &mut counts.rejection_count,
                _ => &mut counts.cleanup_count,
            };
            *count += self.store.get(key).map_or(0, |job| job.remaining_count);
        }
        counts
    }
}
