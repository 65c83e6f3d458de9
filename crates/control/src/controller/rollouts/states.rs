//! How operators' commands and the driver's steps change a rollout's state.

use vatwork_types::{
    request::RequestError,
    rollout::{
        DriverStep, MAX_ROLLOUT_TEXT_BYTES, Observation, Rollout, RolloutCommand, RolloutPlan,
        RolloutState::{self, *},
        TagMove, TargetOutcome, truncate_text,
    },
};

use super::plans::inherit_from_source;
use crate::controller::{Controller, RequestContext, check_length};

/// Begins the reason for a halt at the limit of failed upgrades.
pub(super) const FAILURE_HALT_PREFIX: &str = "failure_count=";

impl Controller {
    pub(super) fn apply_command(
        &mut self,
        context: RequestContext,
        rollout: &mut Rollout,
        command: RolloutCommand,
    ) -> Result<(), RequestError> {
        let action = match (&rollout.state, command) {
            (AwaitingPromotion, RolloutCommand::Promote) => {
                begin_next_stage(rollout);
                "promote"
            }
            (Interrupted, RolloutCommand::Resume { .. }) => {
                self.check_resumption(rollout)?;
                set_state(rollout, get_active_state(rollout));
                "resume"
            }
            (Halted { .. }, RolloutCommand::Resume { force: true }) => {
                self.check_resumption(rollout)?;
                set_state(rollout, Resuming);
                "resume"
            }
            (_, RolloutCommand::Resume { .. }) | (Aborted, RolloutCommand::Abort) => return Ok(()),
            (state, RolloutCommand::Abort) if *state != Completed => {
                set_state(rollout, Aborted);
                "abort"
            }
            _ => return Err(describe_state_conflict(rollout)),
        };
        self.append_audit_record(context, format!("{action} rollout={}", rollout.id));
        if let RolloutCommand::Resume { .. } = command {
            rollout.starter = Some(context.principal.token);
        }
        Ok(())
    }

    pub(super) fn apply_step(
        &mut self,
        context: RequestContext,
        rollout: &mut Rollout,
        step: DriverStep,
    ) -> Result<(), RequestError> {
        let id = rollout.id;
        match (&rollout.state, step) {
            (_, DriverStep::RecordOutcomes(outcomes)) => {
                let cause = find_failure_cause(outcomes.iter().map(|(_, outcome)| outcome));
                self.record_outcomes(rollout, outcomes)?;
                if matches!(rollout.state, Running | Soaking | AwaitingPromotion | Interrupted) {
                    self.apply_failure_limit(context, rollout, &cause.unwrap_or_default());
                }
            }
            (Planning | Running, DriverStep::AddTargets(targets)) => {
                let cause = find_failure_cause(targets.iter().flat_map(|status| &status.outcome));
                self.add_targets(rollout, targets)?;
                if let Some(cause) = cause {
                    self.apply_failure_limit(context, rollout, &cause);
                }
            }
            (Running | Soaking | AwaitingPromotion, DriverStep::RetractUpgrades(outcomes)) => {
                let cause = find_failure_cause(outcomes.iter().map(|(_, outcome)| outcome));
                self.retract_upgrades(rollout, outcomes)?;
                if !rollout.is_stage_complete() {
                    set_state(rollout, Running);
                }
                self.apply_failure_limit(context, rollout, &cause.unwrap_or_default());
            }
            (Planning | Running, DriverStep::EndSearch { unsearched_shards }) => {
                rollout.unsearched_shards.retain(|shard| unsearched_shards.contains(shard));
                set_state(rollout, get_active_state(rollout));
            }
            (Running, DriverStep::BeginBatch(indexes)) => self.begin_batch(rollout, &indexes)?,
            (Running | Soaking | AwaitingPromotion, DriverStep::Observe(mut observation)) => {
                observation.methods.truncate(Observation::MAX_METHOD_COUNT);
                rollout.observation = observation;
            }
            (Soaking, DriverStep::EndSoak) => {
                self.append_audit_record(context, format!("end_soak rollout={id}"));
                end_soak(rollout);
            }
            (Running, DriverStep::MoveTag) => self.move_tag(context, rollout),
            (Running, DriverStep::Complete) if rollout.is_processed() => {
                self.append_audit_record(context, format!("complete rollout={id}"));
                set_state(rollout, Completed);
            }
            (Planning | Running | Soaking | AwaitingPromotion, DriverStep::Halt { reason }) => {
                check_length("reason", &reason, MAX_ROLLOUT_TEXT_BYTES)?;
                self.halt_rollout(context, rollout, reason);
            }
            (Resuming, DriverStep::Accept { acceptance, ends_soak }) => {
                rollout.progress.accepted_failure_count = rollout.progress.failed_count;
                (rollout.acceptance, rollout.halt_reason) = (acceptance, None);
                match get_active_state(rollout) {
                    Soaking if ends_soak => end_soak(rollout),
                    state => set_state(rollout, state),
                }
            }
            _ => return Err(describe_state_conflict(rollout)),
        }
        if matches!(rollout.state, Halted { .. })
            && rollout.plan.rollback_on_halt
            && rollout.may_have_upgrades(self.iter_targets(rollout, 0))
        {
            // Returning to the previous module removes the methods that the new one has added.
            let mut plan = RolloutPlan { allow_removed_methods: true, ..RolloutPlan::default() };
            inherit_from_source(&mut plan, rollout);
            let rollback = self.create_rollback(context, rollout, plan)?;
            self.put_rollout(&rollback);
        }
        Ok(())
    }

    fn apply_failure_limit(&mut self, context: RequestContext, rollout: &mut Rollout, cause: &str) {
        let progress = rollout.progress;
        let count = progress.failed_count.saturating_sub(progress.accepted_failure_count);
        if let Some(limit) = rollout.plan.get_failure_limit().filter(|limit| count > *limit) {
            let reason = truncate_text(format!(
                "{FAILURE_HALT_PREFIX}{count} exceeds limit={limit}: {cause}"
            ));
            return self.halt_rollout(context, rollout, reason);
        }
        if rollout.state == Running {
            set_state(rollout, get_active_state(rollout));
        }
    }

    fn halt_rollout(&mut self, context: RequestContext, rollout: &mut Rollout, reason: String) {
        self.append_audit_record(context, format!("halt rollout={} reason={reason:?}", rollout.id));
        rollout.halt_reason = Some(reason.clone());
        let state = if rollout.state == Planning { Aborted } else { Halted { reason } };
        set_state(rollout, state);
    }

    fn move_tag(&mut self, context: RequestContext, rollout: &mut Rollout) {
        if let (Some(tag), Some(module), None) =
            (&rollout.plan.tag, rollout.plan.module, rollout.tag_move)
        {
            // A tag that was deleted meanwhile stays deleted.
            let previous_module = self.map.module_tags.get(tag).copied();
            self.store_module_tag(context, tag, previous_module.and(Some(module)));
            let previous_module = previous_module.unwrap_or(module);
            rollout.tag_move = Some(TagMove { previous_module, module });
            rollout.revision += 1;
            // Components have been spawned with the old module until now.
            self.require_search(rollout);
        }
    }
}

fn find_failure_cause<'a>(mut outcomes: impl Iterator<Item = &'a TargetOutcome>) -> Option<String> {
    outcomes.find_map(|outcome| match outcome {
        TargetOutcome::Failed { cause } => Some(cause.clone()),
        _ => None,
    })
}

fn describe_state_conflict(Rollout { id, state, .. }: &Rollout) -> RequestError {
    let message = format!("rollout={id} cannot make this transition in state={state:?}");
    RequestError::Conflict { message }
}

/// The state of a planned rollout that has neither halted nor ended.
fn get_active_state(rollout: &Rollout) -> RolloutState {
    if rollout.is_stage_complete() { Soaking } else { Running }
}

fn end_soak(rollout: &mut Rollout) {
    match rollout.plan.manual_promotion {
        true => set_state(rollout, AwaitingPromotion),
        false => begin_next_stage(rollout),
    }
}

/// Skips the stages that add no component.
fn begin_next_stage(rollout: &mut Rollout) {
    rollout.progress.stage_index += u32::from(rollout.get_stage_limit().is_some());
    while get_active_state(rollout) == Soaking {
        rollout.progress.stage_index += 1;
    }
    set_state(rollout, Running);
}

fn set_state(rollout: &mut Rollout, state: RolloutState) {
    if rollout.state != state {
        rollout.revision += 1;
        rollout.observation.soak_remaining_ms =
            if state == Soaking { rollout.plan.soak_duration_ms } else { 0 };
        rollout.state = state;
    }
}
