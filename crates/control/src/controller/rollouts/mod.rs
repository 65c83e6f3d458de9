//! Stores rollouts and decides their states. Every request is validated before its first write.

mod plans;
mod states;
mod targets;

use vatwork_types::{
    Now, RolloutId, TokenId,
    request::RequestError,
    rollout::{DriverStep, Rollout, RolloutCommand, RolloutRequest, RolloutResponse},
};

use super::{Controller, RequestContext};
use crate::schema::Table;

const ROLLOUT_PAGE_SIZE: usize = 32;

impl Controller {
    pub(super) fn execute_rollout_request(
        &mut self,
        context: RequestContext,
        request: RolloutRequest,
    ) -> Result<RolloutResponse, RequestError> {
        // An unfinished restore has some rollouts without their targets. A list reads only complete rows.
        if !matches!(request, RolloutRequest::List { .. })
            && let Some(message) = self.describe_restore()
        {
            return Err(RequestError::Conflict { message });
        }
        let rollout = match request {
            RolloutRequest::Get { rollout } => self.get_rollout(rollout)?,
            RolloutRequest::List { after } => return Ok(self.list_rollouts(context, after)),
            RolloutRequest::ListTargets { rollout, first_index } => {
                return Ok(self.list_targets(&self.get_rollout(rollout)?, first_index));
            }
            RolloutRequest::CheckPlan { plan } => {
                return Ok(RolloutResponse::Plan(self.complete_plan(context, plan)?.into()));
            }
            RolloutRequest::Preview(_) => {
                let message = "a preview is served by a node, not by the control group".to_owned();
                return Err(RequestError::Invalid { message });
            }
            RolloutRequest::Start { key, plan } => self.start_rollout(context, &key, plan)?,
            RolloutRequest::Command { rollout, revision, command } => {
                let mut rollout = self.get_rollout(rollout)?;
                self.check_plan_scope(context, &rollout.plan)?;
                if revision == rollout.revision || command == RolloutCommand::Abort {
                    self.apply_command(context, &mut rollout, command)?;
                    self.put_rollout(&rollout);
                }
                rollout
            }
            RolloutRequest::Step { rollout, revision, target_revision, step } => {
                let mut rollout = self.get_rollout(rollout)?;
                let (id, actual) =
                    (rollout.id, (rollout.revision, rollout.progress.target_revision));
                // A batch can be in flight while the state changes.
                if actual != (revision, target_revision)
                    && !matches!(step, DriverStep::RecordOutcomes(_))
                {
                    let message = format!(
                        "rollout={id} has revisions={actual:?}, expected ({revision}, {target_revision})"
                    );
                    return Err(RequestError::Conflict { message });
                }
                self.apply_step(context, &mut rollout, step)?;
                self.put_rollout(&rollout);
                rollout
            }
        };
        Ok(RolloutResponse::Rollout(self.redact_rollout(context, rollout).into()))
    }

    fn get_rollout(&self, rollout: RolloutId) -> Result<Rollout, RequestError> {
        Table::Rollouts.get_row(&self.state, &rollout.0.to_be_bytes()).ok_or_else(|| {
            RequestError::NotFound { message: format!("rollout={rollout} does not exist") }
        })
    }

    /// The cluster map tells the leader's node which rollouts to drive.
    pub(super) fn put_rollout(&mut self, rollout: &Rollout) {
        Table::Rollouts.put_row(&mut self.state, &rollout.id.0.to_be_bytes(), rollout);
        self.is_map_dirty |= match rollout.state.is_active() {
            true => self.map.active_rollouts.insert(rollout.id),
            false => self.map.active_rollouts.remove(&rollout.id),
        };
    }

    /// For a forced recovery, whose lost commits may have halted or aborted any rollout.
    pub(super) fn interrupt_rollouts(&mut self) {
        self.map.active_rollouts.clear();
        for (_, mut rollout) in Table::Rollouts.list_rows::<Rollout>(&self.state, &[], usize::MAX) {
            rollout.interrupt();
            rollout.revision += 1;
            self.put_rollout(&rollout);
        }
    }

    /// For the forced recovery of a shard, which can undo upgrades.
    pub(super) fn interrupt_active_rollouts(&mut self) {
        for id in self.map.active_rollouts.clone() {
            self.get_rollout(id).into_iter().for_each(|rollout| self.deactivate_rollout(rollout));
        }
    }

    fn deactivate_rollout(&mut self, mut rollout: Rollout) {
        rollout.deactivate();
        rollout.revision += 1;
        self.put_rollout(&rollout);
    }

    /// The driver has an operator's authority, so it must stop when the token that it acts for ends.
    pub(super) fn interrupt_unauthorized_rollouts(&mut self, now: Now) {
        for id in self.map.active_rollouts.clone() {
            if let Ok(rollout) = self.get_rollout(id)
                && let Some(token) =
                    rollout.starter.filter(|&token| !self.map.is_valid_token(token))
            {
                self.append_token_record(now, token, format!("interrupt rollout={id}"));
                self.deactivate_rollout(rollout);
            }
        }
    }

    fn list_rollouts(&self, context: RequestContext, after: Option<RolloutId>) -> RolloutResponse {
        let after = after.unwrap_or_default().0.to_be_bytes();
        let rows = Table::Rollouts.list_rows(&self.state, &after, ROLLOUT_PAGE_SIZE).into_iter();
        RolloutResponse::Rollouts(
            rows.map(|(_, rollout)| self.redact_rollout(context, rollout)).collect(),
        )
    }

    /// Arguments are application data. Only the driver, and a token that may read state or run the rollout, get them.
    fn redact_rollout(&self, context: RequestContext, mut rollout: Rollout) -> Rollout {
        let can_read_arguments = context.principal.token == TokenId::ROLLOUT_DRIVER
            || self.can_read_state(context)
            || self.check_plan_scope(context, &rollout.plan).is_ok();
        if !can_read_arguments {
            rollout.plan.hide_arguments();
        }
        rollout
    }
}
