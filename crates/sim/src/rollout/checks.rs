//! What the control group must report about a rollout.

use std::collections::BTreeSet;

use vatwork_checker::Actor;
use vatwork_types::rollout::*;

use crate::model::Model;

/// Sent only with an outdated revision, so it must never take effect.
pub const STALE_HALT_REASON: &str = "stale";

/// What all drivers have sent and received.
#[derive(Default)]
pub struct Observations {
    responses: Vec<Rollout>,
    has_ended_soak: bool,
    upgraded_indexes: BTreeSet<u32>,
}

impl Observations {
    /// Returns the number of responses that precede `request`.
    pub fn record_request(&mut self, request: &RolloutRequest) -> usize {
        match request {
            RolloutRequest::ApplyTransition { transition: Transition::EndSoak, .. } => {
                self.has_ended_soak = true
            }
            RolloutRequest::RecordOutcomes { first_index, outcomes, .. } => {
                let upgraded = (*first_index..)
                    .zip(outcomes)
                    .filter(|(_, outcome)| **outcome == TargetOutcome::Upgraded);
                self.upgraded_indexes.extend(upgraded.map(|(index, _)| index));
            }
            _ => {}
        }
        self.responses.len()
    }

    pub fn check_response(
        &mut self,
        earlier_count: usize,
        request: &RolloutRequest,
        rollout: &Rollout,
    ) {
        for earlier in &self.responses[..earlier_count] {
            let has_ended =
                matches!(earlier.state, RolloutState::Completed | RolloutState::Aborted);
            let is_successor = rollout.id == earlier.id
                && rollout.revision >= earlier.revision
                && rollout.get_next_index() >= earlier.get_next_index()
                && rollout.progress.upgraded_count >= earlier.progress.upgraded_count
                && (rollout.state == earlier.state
                    || (!has_ended && rollout.revision > earlier.revision));
            assert!(is_successor, "rollout: {rollout:?} followed {earlier:?}");
        }
        if let RolloutRequest::RecordOutcomes { first_index, outcomes, .. } = request {
            let is_recorded = rollout.get_next_index() >= first_index + outcomes.len() as u32;
            assert!(is_recorded, "rollout: {rollout:?} lacks {request:?}");
        }
        assert!(self.is_state_valid(rollout), "rollout: wrong state in {rollout:?}");
        self.responses.push(rollout.clone());
    }

    /// A rollout runs neither past its failure limit, nor past its canaries before the soak has ended.
    fn is_state_valid(&self, rollout: &Rollout) -> bool {
        let Rollout { plan, progress, .. } = rollout;
        let may_pass_canaries = plan.canary_count == 0 || self.has_ended_soak;
        match &rollout.state {
            RolloutState::Planning => progress.stored_target_count < plan.target_count,
            RolloutState::Running => {
                progress.failed_count <= progress.accepted_failure_count + plan.max_failure_count
                    && (may_pass_canaries || progress.upgraded_count < plan.canary_count)
            }
            RolloutState::Soaking => progress.upgraded_count >= plan.canary_count,
            RolloutState::Halted { reason } => reason != STALE_HALT_REASON,
            RolloutState::Completed => rollout.get_next_index() == plan.target_count,
            RolloutState::Aborted => true,
        }
    }

    /// Compares the final outcomes with the counts, and with the upgrades that really committed.
    pub fn check_outcomes(
        &self,
        model: &Model,
        rollout: &Rollout,
        targets: &[(Actor, Target)],
        statuses: &[TargetStatus],
    ) {
        let stored = statuses.iter().map(|status| status.target);
        assert!(
            stored.eq(targets.iter().map(|(_, target)| *target)),
            "rollout: wrong {statuses:?}"
        );
        let mut counts = [0; 3];
        for (index, (&(actor, target), status)) in (0..).zip(targets.iter().zip(statuses)) {
            let next_module = model.find_module(actor, target.previous_incarnation + 1);
            let (count_index, is_justified) = match status.outcome {
                Some(TargetOutcome::Upgraded) => (0, next_module == Some(target.module)),
                Some(TargetOutcome::Failed { .. }) => (1, !self.upgraded_indexes.contains(&index)),
                Some(TargetOutcome::Skipped { .. }) => {
                    let has_other_module =
                        next_module.is_some_and(|module| module != target.module);
                    (2, has_other_module || model.components[&actor].is_termination_requested)
                }
                None => continue,
            };
            assert!(
                is_justified,
                "rollout: wrong outcome in {status:?}; next_module={next_module:?}"
            );
            counts[count_index] += 1;
        }
        let RolloutProgress { upgraded_count, failed_count, skipped_count, .. } = rollout.progress;
        assert_eq!([upgraded_count, failed_count, skipped_count], counts, "rollout: wrong counts");
        tracing::info!("rollout: {:?}", rollout.state);
    }
}
