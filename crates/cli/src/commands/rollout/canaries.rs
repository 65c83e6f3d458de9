//! Decides whether a soak has observed the new version at work.

use std::collections::{HashMap, HashSet};

use vatwork_types::ComponentId;

use super::cluster::UpgradedTarget;

#[derive(Default)]
pub struct CanaryActivity {
    delivery_counts: HashMap<ComponentId, u64>,
    active_canaries: HashSet<ComponentId>,
}

impl CanaryActivity {
    /// Forgets the canaries that have been upgraded again, as by a rollback.
    pub fn record_sample(&mut self, canaries: &[UpgradedTarget]) {
        for canary in canaries {
            let (component, count) =
                (canary.target.component, canary.summary.activity.delivery_count);
            let previous_count = self.delivery_counts.insert(component, count);
            if !canary.is_latest() {
                self.active_canaries.remove(&component);
            // A new leader counts from 0, so a lower count also shows deliveries.
            } else if count > 0 && previous_count.is_some_and(|previous| previous != count) {
                self.active_canaries.insert(component);
            }
        }
    }

    /// Whether a canary has had a delivery since the first sample.
    pub fn has_delivery(&self) -> bool {
        !self.active_canaries.is_empty()
    }
}
