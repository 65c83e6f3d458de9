//! Stores rollouts and decides their states. Every request is validated before its first write.

use vatwork_types::{
    RolloutId, ShardId,
    abi::limits::MAX_IDENTIFIER_BYTES,
    request::RequestError,
    rollout::{
        MAX_BATCH_SIZE, MAX_ROLLOUT_ARGUMENT_BYTES, MAX_ROLLOUT_TEXT_BYTES, PendingSearch, Rollout,
        RolloutPlan, RolloutProgress, RolloutRequest, RolloutResponse, RolloutState, Target,
        TargetOutcome, TargetStatus, Transition,
    },
};

use super::{Controller, RequestContext, check_length};
use crate::schema::Table;

const ROLLOUT_PAGE_SIZE: usize = 32;
const MAX_SEARCH_BYTES: usize = 64 << 10;

impl Controller {
    pub(super) fn execute_rollout_request(
        &mut self,
        context: RequestContext,
        request: RolloutRequest,
    ) -> Result<RolloutResponse, RequestError> {
        let rollout = match request {
            RolloutRequest::Get { rollout } => {
                return Ok(RolloutResponse::Rollout(self.get_rollout(rollout)?.into()));
            }
            RolloutRequest::List { after } => return Ok(self.list_rollouts(after)),
            RolloutRequest::ListTargets { rollout, first_index } => {
                return Ok(self.list_targets(&self.get_rollout(rollout)?, first_index));
            }
            RolloutRequest::Create { key, plan, pending_search } => {
                self.create_rollout(context, &key, plan, pending_search)?
            }
            RolloutRequest::AddFoundTargets { rollout, shard, first_index, targets, is_last } => {
                self.add_found_targets(
                    self.get_rollout(rollout)?,
                    shard,
                    first_index,
                    targets,
                    is_last,
                )?
            }
            RolloutRequest::AddTargets { rollout, first_index, targets } => {
                self.add_targets(self.get_rollout(rollout)?, first_index, targets)?
            }
            RolloutRequest::RecordOutcomes { rollout, first_index, outcomes } => {
                self.record_outcomes(context, self.get_rollout(rollout)?, first_index, outcomes)?
            }
            RolloutRequest::ApplyTransition { rollout, revision, transition } => {
                let rollout = self.get_rollout(rollout)?;
                match revision == rollout.revision || transition == Transition::Abort {
                    true => self.apply_transition(context, rollout, transition)?,
                    false => rollout,
                }
            }
        };
        Table::Rollouts.put_row(&mut self.state, &rollout.id.0.to_be_bytes(), &rollout);
        Ok(RolloutResponse::Rollout(rollout.into()))
    }

    fn get_rollout(&self, rollout: RolloutId) -> Result<Rollout, RequestError> {
        Table::Rollouts.get_row(&self.state, &rollout.0.to_be_bytes()).ok_or_else(|| {
            RequestError::NotFound { message: format!("rollout={rollout} does not exist") }
        })
    }

    fn get_target(&self, rollout: RolloutId, index: u32) -> TargetStatus {
        Table::RolloutTargets
            .get_row(&self.state, &encode_target_key(rollout, index))
            .expect("every index below stored_target_count has a row")
    }

    fn put_target(&mut self, rollout: RolloutId, index: u32, status: &TargetStatus) {
        Table::RolloutTargets.put_row(&mut self.state, &encode_target_key(rollout, index), status);
    }

    fn list_rollouts(&self, after: Option<RolloutId>) -> RolloutResponse {
        let after = after.unwrap_or_default().0.to_be_bytes();
        let rows = Table::Rollouts.list_rows(&self.state, &after, ROLLOUT_PAGE_SIZE);
        RolloutResponse::Rollouts(rows.into_iter().map(|(_, rollout)| rollout).collect())
    }

    fn list_targets(&self, rollout: &Rollout, first_index: u32) -> RolloutResponse {
        let indexes = first_index..rollout.progress.stored_target_count;
        let targets = indexes.map(|index| self.get_target(rollout.id, index));
        RolloutResponse::Targets(targets.take(MAX_BATCH_SIZE as usize).collect())
    }

    fn create_rollout(
        &mut self,
        context: RequestContext,
        key: &str,
        plan: RolloutPlan,
        pending_search: Option<Box<PendingSearch>>,
    ) -> Result<Rollout, RequestError> {
        check_length("key", key, MAX_IDENTIFIER_BYTES)?;
        check_plan(&plan)?;
        pending_search.as_deref().map_or(Ok(()), check_search)?;
        if let Some(id) = Table::RolloutKeys.get_row(&self.state, key.as_bytes()) {
            return self.get_rollout(id);
        }
        let id = RolloutId(Table::LastRollout.get_row(&self.state, &[]).unwrap_or(0_u64) + 1);
        Table::LastRollout.put_row(&mut self.state, &[], &id);
        Table::RolloutKeys.put_row(&mut self.state, key.as_bytes(), &id);
        let RolloutPlan { description, target_count, .. } = &plan;
        self.append_audit_record(
            context,
            format!("create rollout={id} target_count={target_count} description={description:?}"),
        );
        let progress =
            RolloutProgress { is_soak_complete: plan.canary_count == 0, ..Default::default() };
        let (creation_unix_time_us, state) = (context.now.unix_us, RolloutState::Planning);
        Ok(Rollout {
            id,
            creation_unix_time_us,
            plan,
            state,
            revision: 0,
            progress,
            pending_search,
        })
    }

    fn add_targets(
        &mut self,
        mut rollout: Rollout,
        first_index: u32,
        targets: Vec<Target>,
    ) -> Result<Rollout, RequestError> {
        let stored_count = rollout.progress.stored_target_count;
        check_batch(first_index, targets.len(), stored_count, rollout.plan.target_count)?;
        for target in targets.into_iter().skip((stored_count - first_index) as usize) {
            let status = TargetStatus { target, outcome: None };
            self.put_target(rollout.id, rollout.progress.stored_target_count, &status);
            rollout.progress.stored_target_count += 1;
        }
        if rollout.state == RolloutState::Planning
            && rollout.progress.stored_target_count == rollout.plan.target_count
        {
            set_state(&mut rollout, RolloutState::Running);
        }
        Ok(rollout)
    }

    fn add_found_targets(
        &mut self,
        mut rollout: Rollout,
        shard: ShardId,
        first_index: u32,
        targets: Vec<Target>,
        is_last: bool,
    ) -> Result<Rollout, RequestError> {
        check_batch(first_index, targets.len(), rollout.plan.target_count, u32::MAX)?;
        let is_next =
            rollout.state == RolloutState::Running && first_index == rollout.plan.target_count;
        let Some(search) = rollout
            .pending_search
            .as_mut()
            .filter(|search| is_next && search.shards.contains(&shard))
        else {
            return Ok(rollout);
        };
        if is_last {
            search.shards.remove(&shard);
        }
        rollout.pending_search.take_if(|search| search.shards.is_empty());
        rollout.plan.target_count += targets.len() as u32;
        rollout.revision += 1;
        self.add_targets(rollout, first_index, targets)
    }

    /// Accepted in every state, since a batch can be in flight when another client changes the state.
    fn record_outcomes(
        &mut self,
        context: RequestContext,
        mut rollout: Rollout,
        first_index: u32,
        outcomes: Vec<TargetOutcome>,
    ) -> Result<Rollout, RequestError> {
        let stored_count = rollout.progress.stored_target_count;
        check_batch(first_index, outcomes.len(), rollout.get_next_index(), stored_count)?;
        for outcome in &outcomes {
            if let TargetOutcome::Failed { cause } | TargetOutcome::Skipped { cause } = outcome {
                check_length("cause", cause, MAX_ROLLOUT_TEXT_BYTES)?;
            }
        }
        for (index, outcome) in (first_index..stored_count).zip(outcomes) {
            self.record_outcome(&mut rollout, index, outcome);
        }
        if !matches!(rollout.state, RolloutState::Running | RolloutState::Soaking) {
            return Ok(rollout);
        }
        let RolloutProgress { failed_count, accepted_failure_count, .. } = rollout.progress;
        let (count, limit) =
            (failed_count.saturating_sub(accepted_failure_count), rollout.plan.max_failure_count);
        if count > limit {
            let reason = format!("failure_count={count} exceeds limit={limit}");
            return self.apply_transition(context, rollout, Transition::Halt { reason });
        }
        let state = get_active_state(&rollout);
        set_state(&mut rollout, state);
        Ok(rollout)
    }

    /// The first outcome stands, unless it is a failure and another client's attempt succeeded.
    fn record_outcome(&mut self, rollout: &mut Rollout, index: u32, outcome: TargetOutcome) {
        let status = self.get_target(rollout.id, index);
        let progress = &mut rollout.progress;
        match (&status.outcome, &outcome) {
            (None, _) => {}
            (Some(TargetOutcome::Failed { .. }), TargetOutcome::Upgraded) => {
                progress.failed_count -= 1;
                // A `Resume` may have accepted this failure, which must not cover a later one.
                progress.accepted_failure_count = progress.accepted_failure_count.saturating_sub(1);
            }
            (Some(_), _) => return,
        }
        match outcome {
            TargetOutcome::Upgraded => progress.upgraded_count += 1,
            TargetOutcome::Failed { .. } => progress.failed_count += 1,
            TargetOutcome::Skipped { .. } => progress.skipped_count += 1,
        }
        self.put_target(rollout.id, index, &TargetStatus { outcome: Some(outcome), ..status });
    }

    fn apply_transition(
        &mut self,
        context: RequestContext,
        mut rollout: Rollout,
        transition: Transition,
    ) -> Result<Rollout, RequestError> {
        use RolloutState::*;
        let (id, is_processed) =
            (rollout.id, rollout.get_next_index() == rollout.plan.target_count);
        let (state, action) = match (&rollout.state, transition) {
            (Soaking, Transition::EndSoak) => {
                rollout.progress.is_soak_complete = true;
                (Running, format!("end_soak rollout={id}"))
            }
            (Running, Transition::Complete) if is_processed && rollout.pending_search.is_none() => {
                (Completed, format!("complete rollout={id}"))
            }
            (Running | Soaking, Transition::Halt { reason }) => {
                check_length("reason", &reason, MAX_ROLLOUT_TEXT_BYTES)?;
                let action = format!("halt rollout={id} reason={reason:?}");
                (Halted { reason }, action)
            }
            (Halted { .. }, Transition::Resume { trap_count, loss_count }) => {
                rollout.progress.accepted_failure_count = rollout.progress.failed_count;
                rollout.progress.accepted_trap_count = trap_count;
                rollout.progress.accepted_loss_count = loss_count;
                (get_active_state(&rollout), format!("resume rollout={id}"))
            }
            (Aborted, Transition::Abort) => return Ok(rollout),
            (Planning | Running | Soaking | Halted { .. }, Transition::Abort) => {
                (Aborted, format!("abort rollout={id}"))
            }
            (state, _) => {
                let message =
                    format!("rollout={id} cannot make this transition in state={state:?}");
                return Err(RequestError::Conflict { message });
            }
        };
        set_state(&mut rollout, state);
        self.append_audit_record(context, action);
        Ok(rollout)
    }
}

fn encode_target_key(rollout: RolloutId, index: u32) -> Vec<u8> {
    [&rollout.0.to_be_bytes()[..], &index.to_be_bytes()].concat()
}

/// The state of a planned rollout that has neither halted nor ended.
fn get_active_state(Rollout { plan, progress, .. }: &Rollout) -> RolloutState {
    match !progress.is_soak_complete && progress.upgraded_count >= plan.canary_count {
        true => RolloutState::Soaking,
        false => RolloutState::Running,
    }
}

fn set_state(rollout: &mut Rollout, state: RolloutState) {
    rollout.revision += u64::from(rollout.state != state);
    rollout.state = state;
}

fn check_plan(plan: &RolloutPlan) -> Result<(), RequestError> {
    let RolloutPlan { description, arguments, target_count, concurrency, .. } = plan;
    check_length("description", description, MAX_ROLLOUT_TEXT_BYTES)?;
    let argument_bytes =
        arguments.body.len() + arguments.slots.iter().map(|slot| slot.len() + 1).sum::<usize>();
    let message = if argument_bytes > MAX_ROLLOUT_ARGUMENT_BYTES {
        format!("argument_bytes={argument_bytes} exceeds limit={MAX_ROLLOUT_ARGUMENT_BYTES}")
    } else if !(1..=MAX_BATCH_SIZE).contains(concurrency) {
        format!("concurrency={concurrency}, expected 1 to {MAX_BATCH_SIZE}")
    } else if *target_count == 0 {
        "target_count=0, expected at least 1".to_owned()
    } else {
        return Ok(());
    };
    Err(RequestError::Invalid { message })
}

fn check_search(search: &PendingSearch) -> Result<(), RequestError> {
    let byte_count = postcard::to_stdvec(search).expect("a search is serializable").len();
    if search.shards.is_empty() || byte_count > MAX_SEARCH_BYTES {
        let message = format!(
            "pending_search has shard_count={} and byte_count={byte_count}, expected a shard and at most {MAX_SEARCH_BYTES} bytes",
            search.shards.len()
        );
        return Err(RequestError::Invalid { message });
    }
    Ok(())
}

/// Checks that a batch leaves no gap after `next_index` and ends at or before `end_index`.
fn check_batch(
    first_index: u32,
    size: usize,
    next_index: u32,
    end_index: u32,
) -> Result<(), RequestError> {
    let max_size = end_index.saturating_sub(first_index).min(MAX_BATCH_SIZE);
    let message = if first_index > next_index {
        format!("first_index={first_index} exceeds next_index={next_index}")
    } else if size > max_size as usize {
        format!("batch_size={size} at first_index={first_index} exceeds limit={max_size}")
    } else {
        return Ok(());
    };
    Err(RequestError::Invalid { message })
}
