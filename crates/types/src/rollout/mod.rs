//! Rollouts: upgrades of many components, whose plan and progress the control group stores.
//!
//! A driver beside the control group's leader performs the upgrades. Each target names the incarnation that it
//! replaces, so a later or a concurrent driver can repeat a batch and no component is upgraded twice.

mod plan;
mod shadow;
mod status;

use std::collections::BTreeSet;

pub use plan::{RolloutPlan, Stage};
use serde::{Deserialize, Serialize};
pub use shadow::{ShadowFinding, ShadowOutcome};
pub use status::{
    Acceptance, MethodComparison, Observation, Rollout, RolloutProgress, RolloutState, TagMove,
    Verdict,
};
use vatwork_abi::{Incarnation, ModuleHash};

use crate::{ComponentId, RolloutId, ShardId};

/// Most targets or outcomes in one request, and so the highest concurrency.
pub const MAX_BATCH_SIZE: u32 = 256;
/// Longest description, cause of a failure or reason for a halt.
pub const MAX_ROLLOUT_TEXT_BYTES: usize = 1024;
/// Largest encoded start arguments, references included.
pub const MAX_ROLLOUT_ARGUMENT_BYTES: usize = 4096;

/// The start of the key of a rollout's upgrades.
pub const UPGRADE_KEY_PREFIX: &str = "rollout ";

/// Stored rows identify an [adopted](TargetStatus::is_adopted) target by this text, so it must not change.
const ADOPTION_CAUSE: &str =
    "an unfinished release has upgraded it; it is observed, and a rollback restores it";

/// Each variant returns [`RolloutResponse::Rollout`], as of after the request, unless it says otherwise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RolloutRequest {
    /// Creates one rollout for each distinct `key` of a client. While an equal plan is active, returns that rollout.
    Start {
        key: String,
        plan: RolloutPlan,
    },
    /// Returns `Preview`. The node that accepts the request computes it, for as long as the request is repeated.
    Preview(PreviewRequest),
    /// Returns `Plan`: `plan` with what it inherits, or the error that `Start` would return.
    CheckPlan {
        plan: RolloutPlan,
    },
    /// Has no effect unless `revision` is current, except for `Abort`.
    Command {
        rollout: RolloutId,
        revision: u64,
        command: RolloutCommand,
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
    /// Only drivers send this. A `Conflict` unless both revisions are current, except for `RecordOutcomes`.
    Step {
        rollout: RolloutId,
        revision: u64,
        target_revision: u64,
        step: DriverStep,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RolloutResponse {
    Rollout(Box<Rollout>),
    Rollouts(Vec<Rollout>),
    Targets(Vec<TargetStatus>),
    Plan(Box<RolloutPlan>),
    /// `None` until it has ended.
    Preview(Option<Box<RolloutPreview>>),
}

/// A dry run of every upgrade of `plan`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PreviewRequest {
    /// Random, and the same in each repetition.
    pub key: String,
    pub plan: RolloutPlan,
    /// It then samples the targets' events for `plan.soak_duration_ms`.
    pub is_shadow: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RolloutCommand {
    /// Starts the next stage of a rollout that awaits its promotion.
    Promote,
    /// Continues an interrupted rollout. With `force` it also ends a halt, and accepts what has caused it.
    Resume {
        force: bool,
    },
    Abort,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DriverStep {
    /// Appends targets. Each has no outcome, is skipped or has failed. Halts the rollout if too many have failed.
    AddTargets(Vec<TargetStatus>),
    /// Every target of the other shards is stored. The first one ends the planning.
    EndSearch {
        unsearched_shards: BTreeSet<ShardId>,
    },
    /// Precedes the upgrades of the targets with these indexes, so that a rollback knows which can be in flight.
    BeginBatch(Vec<u32>),
    /// Halts the rollout if too many upgrades have failed.
    RecordOutcomes(Vec<(u32, TargetOutcome)>),
    Observe(Observation),
    EndSoak,
    MoveTag,
    Complete,
    /// Aborts a rollout that is still planning.
    Halt {
        reason: String,
    },
    /// Ends [`RolloutState::Resuming`].
    Accept {
        acceptance: Acceptance,
        ends_soak: bool,
    },
    /// These upgraded targets do not run their module. `Requested` repeats the upgrade, and `Failed` can halt the rollout.
    RetractUpgrades(Vec<(u32, TargetOutcome)>),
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
    /// `None` until the target's batch begins.
    pub outcome: Option<TargetOutcome>,
}

impl TargetStatus {
    pub fn from_adopted_target(target: Target) -> Self {
        Self { target, outcome: Some(TargetOutcome::Skipped { cause: ADOPTION_CAUSE.into() }) }
    }

    /// Whether an earlier, unfinished release has performed the upgrade, possibly with other arguments. Such a target
    /// can halt this release, but is no evidence for it: it counts as skipped, so it fills no stage.
    pub fn is_adopted(&self) -> bool {
        matches!(&self.outcome, Some(TargetOutcome::Skipped { cause }) if cause == ADOPTION_CAUSE)
    }

    /// Whether this rollout has recorded the upgrade, or has adopted it.
    pub fn has_upgrade(&self) -> bool {
        self.outcome == Some(TargetOutcome::Upgraded) || self.is_adopted()
    }

    /// Whether the rollout neither upgrades nor observes the target.
    pub fn is_ignored(&self) -> bool {
        matches!(self.outcome, Some(TargetOutcome::Skipped { .. })) && !self.is_adopted()
    }

    pub fn is_pending(&self) -> bool {
        matches!(self.outcome, None | Some(TargetOutcome::Requested))
    }

    /// Whether an upgrade may have been requested, with a result that `outcome` does not show. A failed upgrade
    /// can succeed when another driver repeats it.
    pub fn is_in_doubt(&self) -> bool {
        matches!(self.outcome, Some(TargetOutcome::Requested | TargetOutcome::Failed { .. }))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TargetOutcome {
    Upgraded,
    /// The component does not run the module: the kernel refused the upgrade, another request has replaced its
    /// result, or the component runs an outdated module of the rollout's tag.
    Failed {
        cause: String,
    },
    /// The component terminated or was upgraded by another request after the rollout was planned,
    /// a rollback cancelled its upgrade, or it is [adopted](TargetStatus::is_adopted).
    Skipped {
        cause: String,
    },
    /// The upgrade may be in flight.
    Requested,
}

/// The sum of the dry runs of a plan's upgrades.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RolloutPreview {
    pub target_count: u32,
    pub upgradable_count: u32,
    pub failure_count: u32,
    pub rejected_promise_count: u64,
    pub abandoned_object_count: u64,
    pub changes: BTreeSet<String>,
    pub warnings: BTreeSet<String>,
    /// The first [`MAX_BATCH_SIZE`] failures, with their causes.
    pub failures: Vec<(ComponentId, String)>,
    /// These did not answer, and may hold further targets.
    pub silent_shards: BTreeSet<ShardId>,
    /// The differences come first. Empty without `is_shadow`.
    pub shadow_findings: Vec<ShadowFinding>,
}

/// Shortens `text` to the length that the control group stores.
pub fn truncate_text(mut text: String) -> String {
    text.truncate(text.floor_char_boundary(MAX_ROLLOUT_TEXT_BYTES));
    text
}
