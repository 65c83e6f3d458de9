//! Performs the steps of a stored rollout. The driver holds nothing that a crash could lose, and
//! concurrent drivers repeat each other's batches harmlessly.

use std::{
    collections::HashSet,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use vatwork_abi::services::{ServiceError, UpgradeOptions, UpgradeReport};
use vatwork_client::{EncodedArguments, Error};
use vatwork_types::{
    RolloutId,
    rollout::{
        Rollout, RolloutPlan, RolloutRequest, RolloutState, Target, TargetOutcome, TargetStatus,
        Transition,
    },
};

use super::cluster::{
    Cluster, UpgradedTarget, UpgradedTargets, count_traps, is_own_upgrade, truncate_text,
};
use crate::input;

const SOAK_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A trap check queries every target, so checking after each batch would take quadratic time. The
/// next check is due after this multiple of the quickest one's duration.
const TRAP_CHECK_INTERVAL_FACTOR: u32 = 4;
const IDLE_CANARIES_REASON: &str = "no canary had a delivery to the new version during the soak";

pub struct Driver<'a> {
    cluster: Cluster<'a>,
    /// The latest response of the control group.
    rollout: Rollout,
    /// Their outcomes are those of the batches up to `outcome_count`.
    targets: Vec<TargetStatus>,
    outcome_count: u32,
    /// The operator has forced the rollout past a soak without deliveries.
    accepts_idle_canaries: bool,
    next_trap_check: Instant,
    min_trap_check_duration: Duration,
    progress_bar: ProgressBar,
}

impl<'a> Driver<'a> {
    pub async fn load(cluster: Cluster<'a>, id: RolloutId) -> Result<Self> {
        // In this order, because the targets of a rollout that has left `Planning` are complete.
        let rollout = cluster.get_rollout(id).await?;
        let targets = cluster.list_targets(id).await?;
        let progress_bar = create_progress_bar(targets.len());
        Ok(Self {
            cluster,
            outcome_count: rollout.get_next_index(),
            rollout,
            targets,
            accepts_idle_canaries: false,
            next_trap_check: Instant::now(),
            min_trap_check_duration: Duration::MAX,
            progress_bar,
        })
    }

    pub async fn end_halt(&mut self) -> Result<()> {
        if let RolloutState::Halted { reason } = &self.rollout.state {
            self.accepts_idle_canaries = reason == IDLE_CANARIES_REASON;
            let UpgradedTargets { targets, loss_count } = self.find_upgraded_targets().await?;
            let trap_count = count_traps(&targets);
            self.apply_transition(Transition::Resume { trap_count, loss_count }).await?;
        }
        Ok(())
    }

    /// Returns the rollout once it is neither running nor soaking.
    pub async fn run(mut self) -> Result<Rollout> {
        let id = self.rollout.id;
        loop {
            self.progress_bar.set_position(self.rollout.get_next_index().into());
            let result = match self.rollout.state {
                RolloutState::Running => self.run_batch().await,
                RolloutState::Soaking => self.soak_canaries().await,
                _ => return Ok(self.rollout),
            };
            result.with_context(|| {
                format!("rollout={id} is interrupted; continue with `vatwork rollout resume {id}`")
            })?;
        }
    }

    async fn run_batch(&mut self) -> Result<()> {
        self.progress_bar.set_message("upgrading");
        if self.targets.len() < self.rollout.plan.target_count as usize {
            self.refresh_targets().await?;
        }
        let (first_index, size) = (self.rollout.get_next_index(), self.rollout.get_batch_size());
        let is_check_due = size == 0 || Instant::now() >= self.next_trap_check;
        if is_check_due {
            if let (Some(halt), _) = self.check_traps().await? {
                return self.apply_transition(halt).await;
            }
            // The check waits for the targets' shards, and the rollout can be aborted or halted meanwhile.
            let rollout = self.cluster.get_rollout(self.rollout.id).await?;
            if rollout.revision != self.rollout.revision {
                self.rollout = rollout;
                return Ok(());
            }
        }
        if let (0, Some(search)) = (size, &self.rollout.pending_search) {
            self.rollout =
                self.cluster.continue_search(&self.rollout, search, &self.targets).await?;
            return Ok(());
        }
        if size == 0 {
            return self.apply_transition(Transition::Complete).await;
        }
        let batch = &self.targets[first_index as usize..][..size as usize];
        let outcomes = try_join_all(batch.iter().map(|status| self.process_target(status.target)));
        let (rollout, outcomes) = (self.rollout.id, outcomes.await?);
        let request = RolloutRequest::RecordOutcomes { rollout, first_index, outcomes };
        self.rollout = self.cluster.request_rollout(request).await?;
        Ok(())
    }

    async fn process_target(&self, target: Target) -> Result<TargetOutcome> {
        let key = Some(self.rollout.get_upgrade_key());
        let error = match upgrade_target(self.cluster, &self.rollout.plan, target, key).await? {
            Ok(_) => return Ok(TargetOutcome::Upgraded),
            Err(error) => error,
        };
        let cause = truncate_text(error.to_string());
        Ok(match error {
            ServiceError::IncarnationMismatch { .. }
            | ServiceError::AlreadyTerminated
            | ServiceError::Cancelled
                if self.was_upgraded(target).await? =>
            {
                TargetOutcome::Upgraded
            }
            ServiceError::IncarnationMismatch { .. }
            | ServiceError::AlreadyTerminated
            | ServiceError::Cancelled => TargetOutcome::Skipped { cause },
            _ => TargetOutcome::Failed { cause },
        })
    }

    /// Whether another driver, or one that crashed, has performed the upgrade.
    async fn was_upgraded(&self, target: Target) -> Result<bool> {
        let record = self.cluster.find_upgrade_record(target).await?;
        Ok(record.is_some_and(|record| is_own_upgrade(&self.rollout, &record)))
    }

    /// Reads the targets and outcomes that any driver has recorded since the last call.
    async fn refresh_targets(&mut self) -> Result<()> {
        let (next_index, target_count) =
            (self.rollout.get_next_index(), self.rollout.progress.stored_target_count);
        let end_index =
            if self.targets.len() < target_count as usize { target_count } else { next_index };
        let page =
            self.cluster.list_target_range(self.rollout.id, self.outcome_count..end_index).await?;
        let first_index = self.outcome_count as usize;
        self.targets.splice(first_index..self.targets.len().min(first_index + page.len()), page);
        self.outcome_count = next_index;
        Ok(())
    }

    async fn find_upgraded_targets(&mut self) -> Result<UpgradedTargets> {
        self.refresh_targets().await?;
        self.cluster.find_upgraded_targets(&self.rollout, &self.targets).await
    }

    /// Each driver times the soak on its own monotonic clock, so no clock step can shorten it.
    async fn soak_canaries(&mut self) -> Result<()> {
        if self.accepts_idle_canaries {
            let (halt, _) = self.check_traps().await?;
            return self.apply_transition(halt.unwrap_or(Transition::EndSoak)).await;
        }
        // A new leader does not know of a live canary's earlier deliveries.
        let mut active_canaries = HashSet::new();
        let (revision, start_time) = (self.rollout.revision, Instant::now());
        let duration = Duration::from_millis(self.rollout.plan.soak_duration_ms);
        self.progress_bar.suspend(|| {
            eprintln!("Observing the canaries for {}", humantime::format_duration(duration));
        });
        while self.rollout.revision == revision {
            let remaining = duration.saturating_sub(start_time.elapsed());
            self.progress_bar.set_message(format!("soaking, {} s left", remaining.as_secs()));
            let (halt, canaries) = self.check_traps().await?;
            for canary in canaries {
                if !canary.is_latest() {
                    active_canaries.remove(&canary.target.component);
                } else if canary.state.has_delivery {
                    active_canaries.insert(canary.target.component);
                }
            }
            let end_of_soak = remaining.is_zero().then(|| {
                match duration.is_zero() || !active_canaries.is_empty() {
                    true => Transition::EndSoak,
                    false => Transition::Halt { reason: IDLE_CANARIES_REASON.to_owned() },
                }
            });
            if let Some(transition) = halt.or(end_of_soak) {
                return self.apply_transition(transition).await;
            }
            let check_delay = self.next_trap_check.saturating_duration_since(Instant::now());
            tokio::time::sleep(check_delay.max(SOAK_POLL_INTERVAL).min(remaining)).await;
            self.rollout = self.cluster.get_rollout(self.rollout.id).await?;
        }
        Ok(())
    }

    /// Returns a halt if the traps exceed the limit. The check then stays due, because the control
    /// group ignores the halt if another driver has changed the state.
    async fn check_traps(&mut self) -> Result<(Option<Transition>, Vec<UpgradedTarget>)> {
        let start_time = Instant::now();
        let UpgradedTargets { targets: upgraded_targets, loss_count } =
            self.find_upgraded_targets().await?;
        let total_count = count_traps(&upgraded_targets);
        let count = total_count.saturating_sub(self.rollout.progress.accepted_trap_count);
        let limit = self.rollout.plan.max_trap_count;
        if count > limit {
            let reason = format!("trap_count={count} of upgraded components exceeds limit={limit}");
            return Ok((Some(Transition::Halt { reason }), upgraded_targets));
        }
        if loss_count > self.rollout.progress.accepted_loss_count {
            let reason = format!(
                "the trap count is unknown, because loss_count={loss_count} upgraded components \
                 were lost with their shard; the others have trap_count={total_count}"
            );
            return Ok((Some(Transition::Halt { reason }), upgraded_targets));
        }
        // A check that waited for a failover says nothing about the cost of the next one.
        self.min_trap_check_duration = self.min_trap_check_duration.min(start_time.elapsed());
        self.next_trap_check =
            Instant::now() + self.min_trap_check_duration * TRAP_CHECK_INTERVAL_FACTOR;
        Ok((None, upgraded_targets))
    }

    async fn apply_transition(&mut self, transition: Transition) -> Result<()> {
        self.rollout = self.cluster.apply_transition(&self.rollout, transition).await?;
        Ok(())
    }
}

/// The inner error is a definite refusal. After an outer one, the outcome is unknown.
/// Without the rollout's `key`, this is a dry run.
pub async fn upgrade_target(
    Cluster { operator, connection }: Cluster<'_>,
    plan: &RolloutPlan,
    target: Target,
    key: Option<String>,
) -> Result<Result<UpgradeReport, ServiceError>> {
    let options = UpgradeOptions {
        dry_run: key.is_none(),
        allow_removed_methods: plan.allow_removed_methods,
        expected_incarnation: Some(target.previous_incarnation),
    };
    let upgrade = async {
        let session = operator.get_pool().get_session(target.component.shard).await?;
        let arguments = input::resolve_references(operator, &session, plan.arguments.clone());
        let arguments = EncodedArguments(arguments.await?);
        let Target { component, module, .. } = target;
        match operator.upgrade_with_key(component, Some(module), &arguments, options, key).await {
            Err(Error::Service(error)) => Ok(Err(error)),
            // The component was lost with its shard.
            Err(_) if !operator.is_live(component).await? => {
                Ok(Err(ServiceError::AlreadyTerminated))
            }
            result => anyhow::Ok(Ok(result?)),
        }
    };
    let result = connection.apply_timeout(upgrade).await;
    result.with_context(|| format!("cannot upgrade component={}", target.component))
}

/// The bar is hidden unless standard error is a terminal.
pub fn create_progress_bar(target_count: usize) -> ProgressBar {
    let style = ProgressStyle::with_template("{bar:40} {pos}/{len} {elapsed} {msg}");
    ProgressBar::new(target_count as u64)
        .with_style(style.expect("the template is valid"))
        .with_finish(ProgressFinish::AndClear)
}
