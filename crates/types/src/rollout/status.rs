//! What the control group stores about a rollout, besides its targets.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use vatwork_abi::ModuleHash;

use super::{RolloutPlan, TargetOutcome, TargetStatus, UPGRADE_KEY_PREFIX};
use crate::{RolloutId, ShardId, TokenId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rollout {
    pub id: RolloutId,
    pub creation_unix_time_us: u64,
    /// The token that has started or last resumed it. Its revocation or expiry interrupts the rollout. `None` if a
    /// release before 0.4 stored the rollout.
    pub starter: Option<TokenId>,
    pub plan: RolloutPlan,
    pub state: RolloutState,
    /// Counts the changes of `state`, the stage and `tag_move`.
    pub revision: u64,
    pub progress: RolloutProgress,
    /// These may hold further targets, and have not answered. The rollout cannot complete before they do.
    pub unsearched_shards: BTreeSet<ShardId>,
    pub observation: Observation,
    pub acceptance: Acceptance,
    /// The reason for the latest halt, until a `Resume` has accepted it. It outlasts an abort.
    pub halt_reason: Option<String>,
    /// The latest rollback of this rollout.
    pub rollback: Option<RolloutId>,
    /// Present once the rollout has moved `plan.tag`.
    pub tag_move: Option<TagMove>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RolloutState {
    /// The driver searches for the targets.
    Planning,
    Running,
    /// The stage's canaries are upgraded and under observation.
    Soaking,
    Halted {
        reason: String,
    },
    Completed,
    Aborted,
    /// The soak has ended, and the observation continues.
    AwaitingPromotion,
    /// A halt has been forced to end. The driver measures what that accepts.
    Resuming,
    /// The rollout was active in a restored backup, before a forced recovery, under a release before 0.4, or when its
    /// token ended. It waits for `Resume`.
    Interrupted,
}

impl RolloutState {
    /// Whether a rollout in this state has a driver.
    pub fn is_active(&self) -> bool {
        !matches!(self, Self::Halted { .. } | Self::Completed | Self::Aborted | Self::Interrupted)
    }

    /// Whether a rollout in this state advances without a command.
    pub fn is_advancing(&self) -> bool {
        self.is_active() && *self != Self::AwaitingPromotion
    }

    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Planning => "planning",
            Self::Running => "running",
            Self::Soaking => "soaking",
            Self::Halted { .. } => "halted",
            Self::Completed => "completed",
            Self::Aborted => "aborted",
            Self::AwaitingPromotion => "awaiting promotion",
            Self::Resuming => "resuming",
            Self::Interrupted => "interrupted",
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RolloutProgress {
    pub target_count: u32,
    pub upgraded_count: u32,
    pub failed_count: u32,
    pub skipped_count: u32,
    /// Into [`RolloutPlan::get_stages`].
    pub stage_index: u32,
    pub accepted_failure_count: u32,
    /// Counts the driver's steps that have changed targets.
    pub target_revision: u64,
    /// Even a target without an outcome may have been upgraded, because the rollout was stored by a release before
    /// 0.4, or by a backup, whose shards can be newer than its record of the progress.
    pub has_unrecorded_requests: bool,
}

impl RolloutProgress {
    pub fn get_pending_count(&self) -> u32 {
        self.target_count - self.upgraded_count - self.failed_count - self.skipped_count
    }
}

/// What had happened when a halt was last forced to end. The limits apply to what exceeds it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acceptance {
    pub trap_count: u64,
    /// The upgraded targets whose traps are unknown, because they were lost with their shard.
    pub loss_count: u32,
    /// The methods whose verdicts no longer halt the rollout.
    pub methods: BTreeSet<String>,
    /// A soak without deliveries no longer halts the rollout.
    pub has_idle_canaries: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TagMove {
    pub previous_module: ModuleHash,
    pub module: ModuleHash,
}

/// The driver's latest check.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Observation {
    pub soak_remaining_ms: u64,
    pub trap_count: u64,
    /// The shards that hold targets and do not answer.
    pub silent_shards: BTreeSet<ShardId>,
    /// At most [`Self::MAX_METHOD_COUNT`], the worst verdicts first.
    pub methods: Vec<MethodComparison>,
}

impl Observation {
    pub const MAX_METHOD_COUNT: usize = 64;
}

/// One method or handler of the upgraded components, and what the old version suggests for them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MethodComparison {
    /// `Kind.method`, or a handler's name.
    pub method: String,
    pub verdict: Verdict,
    pub delivery_count: u64,
    pub failure_count: u64,
    /// Of a typical delivery, or the mean if that is the worse sign.
    pub cpu_ns: u64,
    /// The old version's deliveries. If this is 0, so are the expected values.
    pub baseline_delivery_count: u64,
    /// Failures in a million deliveries.
    pub expected_failure_ppm: u32,
    pub expected_cpu_ns: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    MoreFailures,
    Slower,
    /// The figures are worse, but chance can explain that. The soak is extended.
    Inconclusive,
    Passed,
    /// The old version has had no delivery of the method.
    NoBaseline,
}

impl Verdict {
    pub fn is_regression(self) -> bool {
        matches!(self, Self::MoreFailures | Self::Slower)
    }

    pub fn get_name(self) -> &'static str {
        match self {
            Self::MoreFailures => "more failures",
            Self::Slower => "slower",
            Self::Inconclusive => "inconclusive",
            Self::Passed => "passed",
            Self::NoBaseline => "no baseline",
        }
    }
}

impl Rollout {
    pub fn new(id: RolloutId, creation_unix_time_us: u64, plan: RolloutPlan) -> Self {
        Self {
            id,
            creation_unix_time_us,
            starter: None,
            plan,
            state: RolloutState::Planning,
            revision: 0,
            progress: RolloutProgress::default(),
            unsearched_shards: BTreeSet::new(),
            observation: Observation::default(),
            acceptance: Acceptance::default(),
            halt_reason: None,
            rollback: None,
            tag_move: None,
        }
    }

    /// The key of this rollout's upgrades. A forced recovery of the control group can reuse an ID.
    pub fn get_upgrade_key(&self) -> String {
        format!("{UPGRADE_KEY_PREFIX}{} created {}", self.id, self.creation_unix_time_us)
    }

    /// The number of upgraded components at which the current stage soaks. `None` in the last stage.
    pub fn get_stage_limit(&self) -> Option<u32> {
        let (_, soaked_stages) = self.plan.get_stages().split_last()?;
        let stage = soaked_stages.get(self.progress.stage_index as usize)?;
        Some(stage.get_count(self.progress.target_count))
    }

    /// Whether the current stage has all of its canaries: as many as its limit, or all that can be upgraded.
    pub fn is_stage_complete(&self) -> bool {
        let upgraded_count = self.progress.upgraded_count;
        let is_exhausted = upgraded_count > 0 && self.is_processed();
        self.get_stage_limit().is_some_and(|limit| upgraded_count >= limit || is_exhausted)
    }

    /// Whether every shard is searched, and every target has its result.
    pub fn is_processed(&self) -> bool {
        self.progress.get_pending_count() == 0 && self.unsearched_shards.is_empty()
    }

    /// Whether any of `targets`, which are this rollout's, may be upgraded. A driver can die before it records that.
    pub fn may_have_upgrades(&self, targets: impl IntoIterator<Item = TargetStatus>) -> bool {
        let may_be_upgraded = |status: TargetStatus| match &status.outcome {
            None => self.progress.has_unrecorded_requests,
            Some(outcome) => *outcome == TargetOutcome::Requested || status.is_adopted(),
        };
        self.progress.upgraded_count > 0 || targets.into_iter().any(may_be_upgraded)
    }

    /// The most targets that the next batch can have, while the rollout is running.
    pub fn get_batch_limit(&self) -> u32 {
        let stage_limit = self.get_stage_limit().unwrap_or(u32::MAX);
        self.plan.get_concurrency().min(stage_limit.saturating_sub(self.progress.upgraded_count))
    }

    /// The shards that keep the rollout from completing.
    pub fn list_awaited_shards(&self) -> BTreeSet<ShardId> {
        &self.unsearched_shards | &self.observation.silent_shards
    }

    /// For a rollout that another cluster or an earlier release has stored. Nobody expects that to continue.
    pub fn interrupt(&mut self) {
        self.progress.has_unrecorded_requests = true;
        self.deactivate();
    }

    /// Leaves the state from which an operator can continue an active rollout, or repeat it.
    pub fn deactivate(&mut self) {
        self.state = match self.state.clone() {
            RolloutState::Planning => RolloutState::Aborted,
            RolloutState::Resuming => {
                RolloutState::Halted { reason: self.halt_reason.clone().unwrap_or_default() }
            }
            state if state.is_active() => RolloutState::Interrupted,
            state => state,
        };
    }
}
