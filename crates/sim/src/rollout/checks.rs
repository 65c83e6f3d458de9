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
    /// The revisions at which a driver has asked to end a soak.
    soak_end_revisions: BTreeSet<u64>,
    upgraded_indexes: BTreeSet<u32>,
}

fn count_processed_targets(Rollout { progress, .. }: &Rollout) -> u32 {
    progress.target_count - progress.get_pending_count()
}

impl Observations {
    /// Returns the number of responses that precede `request`.
    pub fn record_request(&mut self, request: &RolloutRequest) -> usize {
        match request {
            RolloutRequest::Step { revision, step: DriverStep::EndSoak, .. } => {
                self.soak_end_revisions.insert(*revision);
            }
            RolloutRequest::Step { step: DriverStep::RecordOutcomes(outcomes), .. } => {
                let upgraded =
                    outcomes.iter().filter(|(_, outcome)| *outcome == TargetOutcome::Upgraded);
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
                && count_processed_targets(rollout) >= count_processed_targets(earlier)
                && rollout.progress.upgraded_count >= earlier.progress.upgraded_count
                && (rollout.state == earlier.state
                    || (!has_ended && rollout.revision > earlier.revision));
            assert!(is_successor, "rollout: {rollout:?} followed {earlier:?}");
        }
        if let RolloutRequest::Step { step: DriverStep::RecordOutcomes(outcomes), .. } = request {
            // The simulated drivers take the targets in order.
            let is_recorded =
                outcomes.iter().all(|(index, _)| *index < count_processed_targets(rollout));
            assert!(is_recorded, "rollout: {rollout:?} lacks {request:?}");
        }
        assert!(self.is_state_valid(rollout), "rollout: wrong state in {rollout:?}");
        self.responses.push(rollout.clone());
    }

    /// A rollout runs neither past its failure limit, nor past its canaries before the soak has ended.
    fn is_state_valid(&self, rollout: &Rollout) -> bool {
        let Rollout { plan, progress, .. } = rollout;
        // A stage that runs out of targets soaks with the canaries that it has.
        let is_exhausted = progress.get_pending_count() == 0 && progress.upgraded_count > 0;
        // Each ended soak permits one more stage, and those that add no component.
        let stage_index = progress.stage_index as usize;
        let are_stages_soaked = stage_index <= self.soak_end_revisions.len()
            || (stage_index > 1
                && !self.soak_end_revisions.is_empty()
                && (is_exhausted || progress.upgraded_count >= plan.stages[1].get_count(0)));
        let stage_limit = rollout.get_stage_limit();
        match &rollout.state {
            RolloutState::Planning => count_processed_targets(rollout) == 0,
            RolloutState::Running => {
                Some(progress.failed_count.saturating_sub(progress.accepted_failure_count))
                    <= plan.max_failure_count
                    && are_stages_soaked
                    && stage_limit
                        .is_none_or(|limit| progress.upgraded_count < limit && !is_exhausted)
            }
            RolloutState::Soaking => {
                stage_limit.is_some_and(|limit| progress.upgraded_count >= limit || is_exhausted)
            }
            RolloutState::AwaitingPromotion => {
                plan.manual_promotion && stage_index < self.soak_end_revisions.len()
            }
            RolloutState::Halted { reason } => reason != STALE_HALT_REASON,
            RolloutState::Completed => progress.get_pending_count() == 0,
            RolloutState::Aborted | RolloutState::Resuming | RolloutState::Interrupted => true,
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
                None | Some(TargetOutcome::Requested) => continue,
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
