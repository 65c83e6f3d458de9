//! Bounds what the descendants of a component use in one shard, in number and in storage.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use vatwork_types::ComponentId;

use super::{Ancestry, TreeMember};
use crate::{
    Kernel,
    identity::HolderId,
    storage::{
        rows::adjust_count,
        schema::{TreeMemberKey, TreeUsageKey, UsageKey},
    },
};

/// A member's storage is rounded up to this, so that few deliveries change a total.
const CHARGE_UNIT_BYTES: u64 = 4096;
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// What one component, or all descendants of one, use in a shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TreeUsage {
    /// A component counts from the arrival of its spawn until it is terminated and swept.
    pub component_count: u64,
    pub storage_bytes: u64,
}

impl TreeUsage {
    pub fn replace_charge(&mut self, old: Self, new: Self) {
        adjust_count(
            &mut self.component_count,
            new.component_count as i64 - old.component_count as i64,
        );
        adjust_count(&mut self.storage_bytes, new.storage_bytes as i64 - old.storage_bytes as i64);
    }
}

impl Kernel {
    /// Each owner has half the limit of its parent, so a subtree at its limit leaves room for the rest.
    /// The error names no component, because the spawner may not know its ancestors.
    pub(crate) fn check_descendant_counts(&mut self, ancestry: &Ancestry) -> Result<(), String> {
        for (depth, &ancestor) in ancestry.get_owners().iter().enumerate() {
            let limit = self.config.max_descendant_count >> depth;
            if self.get_tree_usage(ancestor).component_count >= limit {
                if self.trees.next_limit_warning_time <= self.now.monotonic {
                    self.trees.next_limit_warning_time = self.now.monotonic + WARNING_INTERVAL;
                    tracing::warn!(%ancestor, limit, "refused a spawn: too many descendants");
                }
                return Err(format!(
                    "the ancestor at depth={depth} has reached max_descendant_count={limit} in shard={}",
                    self.shard
                ));
            }
        }
        Ok(())
    }

    fn get_tree_usage(&mut self, ancestor: ComponentId) -> TreeUsage {
        self.store.get(TreeUsageKey(ancestor)).copied().unwrap_or_default()
    }

    pub(crate) fn add_tree_member(&mut self, component: HolderId, ancestry: Ancestry) {
        let member = TreeMember { ancestry, charge: TreeUsage::default() };
        self.store.insert(TreeMemberKey(component), member);
        self.set_tree_charge(component, TreeUsage { component_count: 1, storage_bytes: 0 });
    }

    /// The spawn of `component` has failed, or its exit record is collected.
    pub(crate) fn remove_tree_member(&mut self, component: HolderId) {
        if self.store.get(TreeMemberKey(component)).is_some() {
            self.set_tree_charge(component, TreeUsage::default());
            self.store.delete(TreeMemberKey(component));
        }
    }

    /// `component` is terminated and swept. Its queued messages still count as storage.
    pub(crate) fn retire_tree_member(&mut self, component: HolderId) {
        if self.store.get(TreeMemberKey(component)).is_some() {
            let storage_bytes = self.measure_storage_bytes(component);
            self.set_tree_charge(component, TreeUsage { component_count: 0, storage_bytes });
        }
    }

    /// Call this after the usage of `component` has changed.
    pub(crate) fn update_tree_storage(&mut self, component: HolderId) {
        let Some(&TreeMember { charge, .. }) = self.store.get(TreeMemberKey(component)) else {
            return;
        };
        let storage_bytes = self.measure_storage_bytes(component);
        if storage_bytes != charge.storage_bytes {
            self.set_tree_charge(component, TreeUsage { storage_bytes, ..charge });
        }
    }

    fn measure_storage_bytes(&mut self, component: HolderId) -> u64 {
        let usage = self.store.get(UsageKey(component));
        let bytes = usage.map_or(0, |usage| usage.get_total_bytes());
        bytes.next_multiple_of(CHARGE_UNIT_BYTES)
    }

    fn set_tree_charge(&mut self, component: HolderId, new: TreeUsage) {
        let member = self.store.get_mut(TreeMemberKey(component)).expect("member has a row");
        let (old, ancestry) = (std::mem::replace(&mut member.charge, new), member.ancestry.clone());
        for &ancestor in ancestry.get_owners() {
            let slot = self.store.get_slot(TreeUsageKey(ancestor));
            slot.get_or_insert_default().replace_charge(old, new);
            slot.take_if(|usage| *usage == TreeUsage::default());
        }
    }

    /// If the tree of `component` stores more than one component could on the replicas' disks,
    /// returns an equal share of that quota. Its large members then wait, and the small ones go on.
    pub(crate) fn find_tree_disk_share(&mut self, component: HolderId) -> Option<u64> {
        let root = self.store.get(TreeMemberKey(component))?.ancestry.ancestors[0];
        let (usage, quota_bytes) = (self.get_tree_usage(root), self.get_majority_disk_quota());
        (usage.storage_bytes > quota_bytes).then(|| quota_bytes / usage.component_count.max(1))
    }
}
