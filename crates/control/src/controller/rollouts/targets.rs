//! A rollout's targets and their outcomes.

use vatwork_types::{
    RolloutId,
    request::RequestError,
    rollout::{
        MAX_BATCH_SIZE, MAX_ROLLOUT_TEXT_BYTES, Rollout, RolloutResponse, TargetOutcome,
        TargetStatus,
    },
};

use crate::{
    controller::{Controller, check_length},
    schema::Table,
};

impl Controller {
    pub(super) fn list_targets(&self, rollout: &Rollout, first_index: u32) -> RolloutResponse {
        let targets = self.iter_targets(rollout, first_index);
        RolloutResponse::Targets(targets.take(MAX_BATCH_SIZE as usize).collect())
    }

    pub(super) fn iter_targets(
        &self,
        rollout: &Rollout,
        first_index: u32,
    ) -> impl Iterator<Item = TargetStatus> {
        (first_index..rollout.progress.target_count).map(|index| self.get_target(rollout.id, index))
    }

    pub(super) fn add_targets(
        &mut self,
        rollout: &mut Rollout,
        targets: Vec<TargetStatus>,
    ) -> Result<(), RequestError> {
        check_batch_size(targets.len(), MAX_BATCH_SIZE)?;
        targets.iter().filter_map(|status| status.outcome.as_ref()).try_for_each(check_cause)?;
        for TargetStatus { target, outcome } in targets {
            let index = rollout.progress.target_count;
            rollout.progress.target_count += 1;
            self.put_target(rollout.id, index, &TargetStatus { target, outcome: None });
            outcome.into_iter().for_each(|outcome| self.record_outcome(rollout, index, outcome));
        }
        rollout.progress.target_revision += 1;
        Ok(())
    }

    pub(super) fn begin_batch(
        &mut self,
        rollout: &mut Rollout,
        indexes: &[u32],
    ) -> Result<(), RequestError> {
        check_batch_size(indexes.len(), rollout.get_batch_limit())?;
        let outcomes = indexes.iter().map(|&index| (index, TargetOutcome::Requested));
        self.record_outcomes(rollout, outcomes.collect())
    }

    pub(super) fn record_outcomes(
        &mut self,
        rollout: &mut Rollout,
        outcomes: Vec<(u32, TargetOutcome)>,
    ) -> Result<(), RequestError> {
        check_outcomes(rollout, &outcomes)?;
        for (index, outcome) in outcomes {
            self.record_outcome(rollout, index, outcome);
        }
        rollout.progress.target_revision += 1;
        Ok(())
    }

    pub(super) fn retract_upgrades(
        &mut self,
        rollout: &mut Rollout,
        outcomes: Vec<(u32, TargetOutcome)>,
    ) -> Result<(), RequestError> {
        check_outcomes(rollout, &outcomes)?;
        for (index, _) in &outcomes {
            let status = self.get_target(rollout.id, *index);
            if status.has_upgrade() {
                match status.is_adopted() {
                    true => rollout.progress.skipped_count -= 1,
                    false => rollout.progress.upgraded_count -= 1,
                }
                self.put_target(rollout.id, *index, &TargetStatus { outcome: None, ..status });
            }
        }
        self.record_outcomes(rollout, outcomes)
    }

    /// The first result stands, unless it is a failure and another driver's attempt succeeded.
    fn record_outcome(&mut self, rollout: &mut Rollout, index: u32, outcome: TargetOutcome) {
        let status = self.get_target(rollout.id, index);
        let progress = &mut rollout.progress;
        match (&status.outcome, &outcome) {
            _ if status.is_pending() => {}
            (Some(TargetOutcome::Failed { .. }), TargetOutcome::Upgraded) => {
                progress.failed_count -= 1;
                // A `Resume` may have accepted this failure, which must not cover a later one.
                progress.accepted_failure_count = progress.accepted_failure_count.saturating_sub(1);
            }
            _ => return,
        }
        match outcome {
            TargetOutcome::Upgraded => progress.upgraded_count += 1,
            TargetOutcome::Failed { .. } => progress.failed_count += 1,
            TargetOutcome::Skipped { .. } => progress.skipped_count += 1,
            TargetOutcome::Requested => {}
        }
        self.put_target(rollout.id, index, &TargetStatus { outcome: Some(outcome), ..status });
    }

    fn get_target(&self, rollout: RolloutId, index: u32) -> TargetStatus {
        Table::RolloutTargets
            .get_row(&self.state, &encode_target_key(rollout, index))
            .expect("every index below target_count has a row")
    }

    fn put_target(&mut self, rollout: RolloutId, index: u32, status: &TargetStatus) {
        Table::RolloutTargets.put_row(&mut self.state, &encode_target_key(rollout, index), status);
    }
}

fn encode_target_key(rollout: RolloutId, index: u32) -> Vec<u8> {
    [&rollout.0.to_be_bytes()[..], &index.to_be_bytes()].concat()
}

fn check_outcomes(
    rollout: &Rollout,
    outcomes: &[(u32, TargetOutcome)],
) -> Result<(), RequestError> {
    check_batch_size(outcomes.len(), MAX_BATCH_SIZE)?;
    let target_count = rollout.progress.target_count;
    for (index, outcome) in outcomes {
        check_cause(outcome)?;
        if *index >= target_count {
            let message = format!("index={index} is not below target_count={target_count}");
            return Err(RequestError::Invalid { message });
        }
    }
    Ok(())
}

fn check_cause(outcome: &TargetOutcome) -> Result<(), RequestError> {
    match outcome {
        TargetOutcome::Failed { cause } | TargetOutcome::Skipped { cause } => {
            check_length("cause", cause, MAX_ROLLOUT_TEXT_BYTES)
        }
        TargetOutcome::Upgraded | TargetOutcome::Requested => Ok(()),
    }
}

fn check_batch_size(size: usize, limit: u32) -> Result<(), RequestError> {
    if size <= limit as usize {
        return Ok(());
    }
    Err(RequestError::Invalid { message: format!("batch_size={size} exceeds limit={limit}") })
}
