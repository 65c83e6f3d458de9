//! Rollouts: upgrades of many components, whose plan and progress the control group stores.
//!
//! Clients perform the upgrades, one batch at a time. Each target names the incarnation that it
//! replaces, so any number of clients can repeat a batch and no component is upgraded twice.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use vatwork_abi::{Incarnation, ModuleHash, Value};

use crate::{ComponentId, RolloutId, ShardId, inspect::ComponentFilter};

/// Most targets or outcomes in one request, and so the highest concurrency.
pub const MAX_BATCH_SIZE: u32 = 256;
/// Longest description, cause of a failure or reason for a halt.
pub const MAX_ROLLOUT_TEXT_BYTES: usize = 1024;
/// Largest encoded start arguments, references included.
pub const MAX_ROLLOUT_ARGUMENT_BYTES: usize = 4096;

/// The start of the key of a rollout's upgrades.
pub const UPGRADE_KEY_PREFIX: &str = "rollout ";

/// Each variant returns [`RolloutResponse::Rollout`], as of after the request, unless it says otherwise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RolloutRequest {
    /// Creates one rollout for each distinct `key`.
    Create {
        key: String,
        plan: RolloutPlan,
        #[serde(default)]
        pending_search: Option<Box<PendingSearch>>,
    },
    /// Appends targets. The rollout starts running once it has `plan.target_count`.
    AddTargets {
        rollout: RolloutId,
        first_index: u32,
        targets: Vec<Target>,
    },
    /// Records a batch, and halts the rollout if too many upgrades have failed.
    RecordOutcomes {
        rollout: RolloutId,
        first_index: u32,
        outcomes: Vec<TargetOutcome>,
    },
    /// Has no effect unless `revision` is current, except for `Abort`.
    ApplyTransition {
        rollout: RolloutId,
        revision: u64,
        transition: Transition,
    },
    Get {
        rollout: RolloutId,
    },
    /// Returns one page of `Rollouts`, oldest first.
    List {
        after: Option<RolloutId>,
    },
    /// Returns one page of `Targets`.
    ListTargets {
        rollout: RolloutId,
        first_index: u32,
    },
    /// Appends targets from one `shard` of the pending search. Has no effect unless `first_index` is the next one.
    AddFoundTargets {
        rollout: RolloutId,
        shard: ShardId,
        first_index: u32,
        targets: Vec<Target>,
        /// `shard` has no further target.
        is_last: bool,
    },
}

/// The shards that did not answer when a rollout was planned. It cannot complete before they are searched.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingSearch {
    pub shards: BTreeSet<ShardId>,
    pub filter: ComponentFilter,
    /// The module to upgrade to.
    pub module: ModuleHash,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RolloutResponse {
    Rollout(Box<Rollout>),
    Rollouts(Vec<Rollout>),
    Targets(Vec<TargetStatus>),
}

/// What is fixed when a rollout is created, besides its targets.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RolloutPlan {
    pub description: String,
    /// Only [`RolloutRequest::AddFoundTargets`] raises it.
    pub target_count: u32,
    /// Passed to each `start`. The slots are the command line's `$ref` texts.
    pub arguments: Value<String>,
    pub allow_removed_methods: bool,
    /// The rollout soaks once this many components are upgraded. With 0 it never does.
    pub canary_count: u32,
    pub soak_duration_ms: u64,
    /// The size of a batch.
    pub concurrency: u32,
    pub max_failure_count: u32,
    /// Of all upgraded targets together, in their new incarnations.
    pub max_trap_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Target {
    pub component: ComponentId,
    /// The only incarnation that the rollout may replace.
    pub previous_incarnation: Incarnation,
    pub previous_module: ModuleHash,
    pub module: ModuleHash,
}

impl Target {
    /// Whether `incarnation` running `module` is the result of this target's upgrade.
    pub fn is_new_version(&self, incarnation: Incarnation, module: ModuleHash) -> bool {
        incarnation.checked_sub(1) == Some(self.previous_incarnation) && module == self.module
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TargetStatus {
    pub target: Target,
    /// `None` until the target's batch is recorded.
    pub outcome: Option<TargetOutcome>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TargetOutcome {
    Upgraded,
    /// The kernel refused the upgrade, and the component is unchanged.
    Failed {
        cause: String,
    },
    /// The component terminated or was upgraded by another request after the rollout was planned,
    /// or a rollback cancelled its upgrade.
    Skipped {
        cause: String,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RolloutState {
    /// Not every target is stored yet.
    Planning,
    Running,
    /// The canaries are upgraded and under observation.
    Soaking,
    Halted {
        reason: String,
    },
    Completed,
    Aborted,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Transition {
    EndSoak,
    Complete,
    Halt {
        reason: String,
    },
    /// Ends a halt. The limits then apply to further failures, and to traps beyond `trap_count`.
    Resume {
        trap_count: u64,
        /// The targets whose traps `trap_count` lacks, because they were lost with their shard.
        #[serde(default)]
        loss_count: u32,
    },
    Abort,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rollout {
    pub id: RolloutId,
    pub creation_unix_time_us: u64,
    pub plan: RolloutPlan,
    pub state: RolloutState,
    /// Counts the changes of `state` and of `pending_search`.
    pub revision: u64,
    pub progress: RolloutProgress,
    #[serde(default)]
    pub pending_search: Option<Box<PendingSearch>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RolloutProgress {
    pub stored_target_count: u32,
    pub upgraded_count: u32,
    pub failed_count: u32,
    pub skipped_count: u32,
    pub is_soak_complete: bool,
    pub accepted_failure_count: u32,
    pub accepted_trap_count: u64,
    #[serde(default)]
    pub accepted_loss_count: u32,
}

impl Rollout {
    /// The key of this rollout's upgrades. A forced recovery of the control group can reuse an ID.
    pub fn get_upgrade_key(&self) -> String {
        format!("{UPGRADE_KEY_PREFIX}{} created {}", self.id, self.creation_unix_time_us)
    }

    /// Whether a client may have requested the upgrade of the target at `index`, with a result that
    /// `outcome` does not show. A failed upgrade can succeed when another client repeats it.
    pub fn is_target_in_doubt(&self, index: u32, outcome: Option<&TargetOutcome>) -> bool {
        index < self.get_next_index().saturating_add(self.plan.concurrency)
            && matches!(outcome, None | Some(TargetOutcome::Failed { .. }))
    }

    /// The index of the first target without an outcome. Targets are processed in order.
    pub fn get_next_index(&self) -> u32 {
        self.progress.upgraded_count + self.progress.failed_count + self.progress.skipped_count
    }

    /// The number of targets to upgrade next, while the rollout is running.
    pub fn get_batch_size(&self) -> u32 {
        let size = self.plan.concurrency.min(self.plan.target_count - self.get_next_index());
        match self.progress.is_soak_complete {
            true => size,
            false => size.min(self.plan.canary_count.saturating_sub(self.progress.upgraded_count)),
        }
    }
}
