//! The rollouts of version 3, which a command performed.

use serde::Deserialize;
use vatwork_types::{
    RolloutId,
    abi::Value,
    rollout::{self, RolloutPlan, RolloutProgress, RolloutState, Stage},
};

#[derive(Deserialize)]
pub struct Rollout {
    id: RolloutId,
    creation_unix_time_us: u64,
    plan: Plan,
    state: RolloutState,
    revision: u64,
    progress: Progress,
}

#[derive(Deserialize)]
struct Plan {
    description: String,
    _target_count: u32,
    arguments: Value<String>,
    allow_removed_methods: bool,
    canary_count: u32,
    soak_duration_ms: u64,
    concurrency: u32,
    max_failure_count: u32,
    max_trap_count: u64,
}

#[derive(Deserialize)]
struct Progress {
    stored_target_count: u32,
    upgraded_count: u32,
    failed_count: u32,
    skipped_count: u32,
    is_soak_complete: bool,
    accepted_failure_count: u32,
    accepted_trap_count: u64,
    accepted_loss_count: u32,
}

/// The result has neither `module` nor `rollback_of`, so its driver searches for no further target.
impl From<Rollout> for rollout::Rollout {
    fn from(
        Rollout { id, creation_unix_time_us, plan, state, revision, progress }: Rollout,
    ) -> Self {
        let canary_stage = (plan.canary_count > 0).then_some(Stage::Count(plan.canary_count));
        let plan = RolloutPlan {
            description: plan.description,
            arguments: plan.arguments,
            stages: canary_stage.into_iter().chain([Stage::ALL]).collect(),
            soak_duration_ms: plan.soak_duration_ms,
            concurrency: Some(plan.concurrency),
            max_failure_count: Some(plan.max_failure_count),
            max_trap_count: Some(plan.max_trap_count),
            allow_removed_methods: plan.allow_removed_methods,
            allow_irreversible: true,
            ..RolloutPlan::default()
        };
        let mut rollout = Self { state, revision, ..Self::new(id, creation_unix_time_us, plan) };
        rollout.progress = RolloutProgress {
            target_count: progress.stored_target_count,
            upgraded_count: progress.upgraded_count,
            failed_count: progress.failed_count,
            skipped_count: progress.skipped_count,
            stage_index: u32::from(canary_stage.is_some() && progress.is_soak_complete),
            accepted_failure_count: progress.accepted_failure_count,
            ..RolloutProgress::default()
        };
        rollout.acceptance.trap_count = progress.accepted_trap_count;
        rollout.acceptance.loss_count = progress.accepted_loss_count;
        if let RolloutState::Halted { reason } = &rollout.state {
            rollout.halt_reason = Some(reason.clone());
        }
        rollout.interrupt();
        rollout
    }
}
