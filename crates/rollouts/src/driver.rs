//! Performs the steps of one rollout.

use std::{
    collections::{BTreeSet, HashSet},
    sync::Arc,
    time::Duration,
};

use tokio::{
    task::JoinSet,
    time::{Instant, sleep_until, timeout_at},
};
use vatwork_client::{Error, Operator, Result};
use vatwork_types::{
    RolloutId, ShardId,
    request::RequestError,
    rollout::{
        Acceptance, DriverStep, MAX_BATCH_SIZE, Observation, Rollout, RolloutProgress,
        RolloutRequest, RolloutState, TargetOutcome, TargetStatus, Verdict, truncate_text,
    },
};

use crate::{
    canaries::Canaries, comparison::Confidence, search::Search, shards::Shards, upgrade::Upgrader,
};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// After this, the driver continues without a batch's slowest upgrades, and records them when they end.
const BATCH_TIMEOUT: Duration = Duration::from_secs(2);
/// How long the driver of a rollout that has stopped waits for the upgrades in flight.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);
/// A check queries every upgraded target, so checking after each batch would take quadratic time. The
/// next check is due after this multiple of the quickest one's duration.
const CHECK_INTERVAL_FACTOR: u32 = 4;
/// A soak lasts up to this multiple of its duration while a method's verdict is inconclusive.
const MAX_SOAK_FACTOR: u32 = 4;
const IDLE_CANARIES_REASON: &str = "no canary had a delivery to the new version during the soak";

/// Returns once the rollout is no longer active. After an error, call it again with a new `operator`.
pub async fn drive_rollout(operator: &Operator, id: RolloutId) -> Result<()> {
    let rollout = operator.get_rollout(id).await?;
    let mut driver = Driver {
        shards: Shards::new(operator),
        upgrader: Arc::new(Upgrader::new(operator, &rollout.plan)),
        rollout,
        targets: Vec::new(),
        target_revision: 0,
        upgrades: JoinSet::new(),
        requested_indexes: HashSet::new(),
        canaries: Canaries::default(),
        soak_start: None,
        searched_stage_index: 0,
        next_check_time: Instant::now(),
        min_check_duration: Duration::MAX,
    };
    while driver.rollout.state.is_active() {
        match driver.run_step().await {
            // An operator or another driver has changed the rollout.
            Err(Error::Refused(RequestError::Conflict { .. })) => driver.wait_for_change().await?,
            result => result?,
        }
    }
    driver.record_outcomes(DRAIN_TIMEOUT).await
}

struct Driver {
    shards: Shards,
    upgrader: Arc<Upgrader>,
    /// The latest response of the control group.
    rollout: Rollout,
    /// As of `target_revision`.
    targets: Vec<TargetStatus>,
    target_revision: u64,
    upgrades: JoinSet<(u32, Result<TargetOutcome>)>,
    /// The targets of `upgrades`.
    requested_indexes: HashSet<u32>,
    canaries: Canaries,
    /// The revision at which the soak began, and when this driver saw that. No clock step can shorten the soak.
    soak_start: Option<(u64, Instant)>,
    /// The latest stage at whose start this driver has searched for the tag's new components.
    searched_stage_index: u32,
    next_check_time: Instant,
    min_check_duration: Duration,
}

impl Driver {
    async fn run_step(&mut self) -> Result<()> {
        let RolloutProgress { target_revision, target_count, .. } = self.rollout.progress;
        if self.target_revision != target_revision || self.targets.len() < target_count as usize {
            self.targets = self.shards.operator.list_rollout_targets(self.rollout.id).await?;
            self.target_revision = target_revision;
        }
        match self.rollout.state {
            RolloutState::Planning => {
                self.search_shards(self.rollout.unsearched_shards.clone()).await
            }
            RolloutState::Running => self.advance_stage().await,
            RolloutState::Resuming => self.accept_halt().await,
            _ => self.observe_canaries().await,
        }
    }

    async fn send_step(&mut self, step: DriverStep) -> Result<()> {
        let (revision, target_revision) = (self.rollout.revision, self.target_revision);
        let request =
            RolloutRequest::Step { rollout: self.rollout.id, revision, target_revision, step };
        self.rollout = self.shards.operator.request_rollout(request).await?;
        Ok(())
    }

    /// Sends a step that changes targets, and makes the same change in `targets` unless another driver has interfered.
    async fn change_targets(&mut self, step: DriverStep) -> Result<()> {
        self.send_step(step.clone()).await?;
        if self.rollout.progress.target_revision != self.target_revision + 1 {
            return Ok(());
        }
        self.target_revision += 1;
        let outcomes = match step {
            DriverStep::AddTargets(targets) => {
                self.targets.extend(targets);
                return Ok(());
            }
            DriverStep::BeginBatch(indexes) => {
                indexes.into_iter().map(|index| (index, TargetOutcome::Requested)).collect()
            }
            DriverStep::RecordOutcomes(outcomes) => outcomes,
            _ => Vec::new(),
        };
        for (index, outcome) in outcomes {
            let status = &mut self.targets[index as usize];
            if status.is_pending() || outcome == TargetOutcome::Upgraded {
                status.outcome = Some(outcome);
            }
        }
        Ok(())
    }

    async fn search_shards(&mut self, scope: BTreeSet<ShardId>) -> Result<()> {
        let mut unsearched_shards = &self.rollout.unsearched_shards - &scope;
        let search =
            Search { shards: &self.shards, rollout: &self.rollout, scope, is_dry_run: false };
        let result = search.find_targets(&self.targets).await?;
        if self.rollout.state == RolloutState::Planning
            && let Some(reason) = result.describe_empty_selection(&self.rollout.plan)
        {
            return self.halt_rollout(reason).await;
        }
        for page in result.targets.chunks(MAX_BATCH_SIZE as usize) {
            self.change_targets(DriverStep::AddTargets(page.to_vec())).await?;
        }
        unsearched_shards.extend(result.silent_shards);
        self.send_step(DriverStep::EndSearch { unsearched_shards }).await
    }

    async fn advance_stage(&mut self) -> Result<()> {
        let Rollout { plan, progress: RolloutProgress { stage_index, .. }, .. } = &self.rollout;
        let (stage_index, is_tag_release) =
            (*stage_index, plan.tag.is_some() && !plan.is_rollback());
        if is_tag_release
            && stage_index > self.searched_stage_index
            && self.rollout.get_stage_limit().is_some()
        {
            // The planned targets may have ended during the soak, and this stage needs canaries too.
            let map = self.shards.load_cluster_map().await?;
            self.search_shards(map.shards.into_keys().collect()).await?;
            self.searched_stage_index = stage_index;
            return Ok(());
        }
        let is_idle = self.select_batch().is_empty() && self.count_live_upgrades() == 0;
        if (is_idle || Instant::now() >= self.next_check_time)
            && self.check_canaries(Confidence::Interim, Duration::ZERO).await?
        {
            return Ok(());
        }
        let indexes = self.select_batch();
        if !indexes.is_empty() {
            self.begin_batch(indexes).await?;
        }
        match self.count_live_upgrades() {
            // The check that permits the completion must follow the last upgrade.
            0 if is_idle => self.finish_rollout().await,
            _ => self.record_outcomes(BATCH_TIMEOUT).await,
        }
    }

    fn is_reachable(&self, index: u32) -> bool {
        self.shards.find_silent_shard(self.targets[index as usize].target.component).is_none()
    }

    /// The upgrades in flight whose shards answer.
    fn count_live_upgrades(&self) -> usize {
        self.requested_indexes.iter().filter(|index| self.is_reachable(**index)).count()
    }

    /// Prefers the targets that an earlier driver has requested, because they may be upgraded already.
    fn select_batch(&self) -> Vec<u32> {
        let size =
            (self.rollout.get_batch_limit() as usize).saturating_sub(self.count_live_upgrades());
        let list_indexes = |outcome: Option<TargetOutcome>| {
            let indexes =
                (0..).zip(&self.targets).filter(move |(_, status)| status.outcome == outcome);
            indexes.map(|(index, _)| index)
        };
        let indexes = list_indexes(Some(TargetOutcome::Requested)).chain(list_indexes(None));
        let is_due =
            |index: &u32| !self.requested_indexes.contains(index) && self.is_reachable(*index);
        indexes.filter(is_due).take(size).collect()
    }

    async fn begin_batch(&mut self, indexes: Vec<u32>) -> Result<()> {
        self.change_targets(DriverStep::BeginBatch(indexes.clone())).await?;
        for index in indexes {
            let (upgrader, key) = (self.upgrader.clone(), self.rollout.get_upgrade_key());
            let target = self.targets[index as usize].target;
            self.requested_indexes.insert(index);
            self.upgrades.spawn(async move { (index, upgrader.upgrade_target(target, key).await) });
        }
        Ok(())
    }

    /// Waits up to `timeout` for the upgrades in flight whose shards answer, and records those that have ended.
    async fn record_outcomes(&mut self, timeout: Duration) -> Result<()> {
        let (deadline, mut outcomes) = (Instant::now() + timeout, Vec::new());
        while outcomes.len() < MAX_BATCH_SIZE as usize {
            let deadline = if self.count_live_upgrades() > 0 { deadline } else { Instant::now() };
            let Ok(Some(result)) = timeout_at(deadline, self.upgrades.join_next()).await else {
                break;
            };
            let (index, outcome) = result.expect("an upgrade's task neither panics nor is aborted");
            self.requested_indexes.remove(&index);
            outcomes.push((index, outcome?));
        }
        match outcomes.is_empty() {
            true => self.reload_rollout().await,
            false => self.change_targets(DriverStep::RecordOutcomes(outcomes)).await,
        }
    }

    async fn reload_rollout(&mut self) -> Result<()> {
        self.rollout = self.shards.operator.get_rollout(self.rollout.id).await?;
        Ok(())
    }

    async fn wait_for_change(&mut self) -> Result<()> {
        sleep_until(Instant::now() + POLL_INTERVAL).await;
        self.record_outcomes(Duration::ZERO).await
    }

    /// Takes the next step once no target that answers is left in the stage.
    async fn finish_rollout(&mut self) -> Result<()> {
        if !self.canaries.replaced_upgrades.is_empty() {
            return self.retract_upgrades(self.canaries.replaced_upgrades.clone()).await;
        }
        let Rollout { plan, progress, unsearched_shards, tag_move, .. } = &self.rollout;
        let returned_shards =
            unsearched_shards.iter().filter(|shard| !self.shards.is_silent(**shard));
        let returned_shards = BTreeSet::from_iter(returned_shards.copied());
        let is_processed = self.rollout.is_processed();
        // A stage with a limit is processed here only if it has no canary.
        let is_released = !plan.is_rollback()
            && (is_processed || self.rollout.get_stage_limit().is_none())
            && (progress.upgraded_count > 0 || progress.failed_count == 0);
        if is_released && plan.tag.is_some() && tag_move.is_none() {
            return self.send_step(DriverStep::MoveTag).await;
        }
        let needs_trap_counts = plan.get_trap_limit().is_some()
            && (self.canaries.silent_count > 0 || self.canaries.has_silent_adopted_target);
        if is_processed && !needs_trap_counts {
            return self.send_step(DriverStep::Complete).await;
        }
        if !returned_shards.is_empty() {
            self.search_shards(returned_shards).await?;
            if self.rollout.unsearched_shards.is_empty() {
                return Ok(());
            }
        }
        self.wait_for_change().await
    }

    /// The next step reads the targets again.
    async fn retract_upgrades(&mut self, mut outcomes: Vec<(u32, TargetOutcome)>) -> Result<()> {
        outcomes.truncate(MAX_BATCH_SIZE as usize);
        self.send_step(DriverStep::RetractUpgrades(outcomes)).await
    }

    /// For a rollout that soaks or awaits its promotion.
    async fn observe_canaries(&mut self) -> Result<()> {
        let (revision, is_soaking) =
            (self.rollout.revision, self.rollout.state == RolloutState::Soaking);
        self.soak_start.take_if(|(start_revision, _)| *start_revision != revision);
        let elapsed = self.soak_start.get_or_insert((revision, Instant::now())).1.elapsed();
        let duration = Duration::from_millis(self.rollout.plan.soak_duration_ms);
        let remaining = if is_soaking { duration.saturating_sub(elapsed) } else { Duration::ZERO };
        let is_over = is_soaking && remaining.is_zero();
        let is_extensible = elapsed < duration.saturating_mul(MAX_SOAK_FACTOR);
        let confidence = match (is_over, is_extensible || duration.is_zero()) {
            (false, _) => Confidence::Interim,
            (true, true) => Confidence::Final,
            (true, false) => Confidence::Expired,
        };
        if self.check_canaries(confidence, remaining).await? {
            return Ok(());
        }
        let Rollout { progress, acceptance, observation, .. } = &self.rollout;
        let (silent_count, mut methods) = (self.canaries.silent_count, observation.methods.iter());
        let is_inconclusive = is_extensible
            && methods.any(|comparison| {
                comparison.verdict == Verdict::Inconclusive
                    && !acceptance.methods.contains(&comparison.method)
            });
        let is_idle =
            !duration.is_zero() && !self.canaries.has_delivery() && !acceptance.has_idle_canaries;
        if is_over && is_idle && silent_count == 0 {
            return self.halt_rollout(IDLE_CANARIES_REASON.to_owned()).await;
        }
        if is_over && !is_idle && !is_inconclusive && 2 * silent_count < progress.upgraded_count {
            return self.send_step(DriverStep::EndSoak).await;
        }
        let check_time = self.next_check_time.max(Instant::now() + POLL_INTERVAL);
        let end_time = Instant::now().checked_add(remaining).filter(|_| !remaining.is_zero());
        sleep_until(end_time.map_or(check_time, |end_time| end_time.min(check_time))).await;
        self.record_outcomes(Duration::ZERO).await
    }

    /// Stores what the upgraded targets show. Returns whether that has halted the rollout, or changed its targets.
    async fn check_canaries(
        &mut self,
        confidence: Confidence,
        soak_remaining: Duration,
    ) -> Result<bool> {
        let start_time = Instant::now();
        self.canaries.refresh_subjects(&self.shards, &self.rollout, &self.targets).await;
        let mut methods = self.canaries.compare_methods(&self.rollout, confidence);
        let reason = self.canaries.find_halt_reason(&self.rollout, &methods);
        methods.truncate(Observation::MAX_METHOD_COUNT);
        let awaited = self.targets.iter().filter(|status| !status.is_ignored());
        let observation = Observation {
            soak_remaining_ms: soak_remaining.as_millis() as u64,
            trap_count: self.canaries.count_traps(),
            silent_shards: self
                .shards
                .list_silent_shards(awaited.map(|status| status.target.component)),
            methods,
        };
        // A check that waited for a failover says nothing about the cost of the next one.
        self.min_check_duration = self.min_check_duration.min(start_time.elapsed());
        if observation != self.rollout.observation {
            self.send_step(DriverStep::Observe(observation)).await?;
        }
        let Some(reason) = reason else {
            if !self.canaries.undone_upgrades.is_empty() {
                self.retract_upgrades(self.canaries.undone_upgrades.clone()).await?;
                return Ok(true);
            }
            self.next_check_time = Instant::now() + self.min_check_duration * CHECK_INTERVAL_FACTOR;
            return Ok(false);
        };
        self.halt_rollout(reason).await.map(|()| true)
    }

    async fn halt_rollout(&mut self, reason: String) -> Result<()> {
        self.send_step(DriverStep::Halt { reason: truncate_text(reason) }).await
    }

    async fn accept_halt(&mut self) -> Result<()> {
        self.canaries.refresh_subjects(&self.shards, &self.rollout, &self.targets).await;
        let Rollout { acceptance, observation, halt_reason, .. } = &self.rollout;
        let ends_soak = halt_reason.as_deref() == Some(IDLE_CANARIES_REASON);
        let current_methods = self.canaries.compare_methods(&self.rollout, Confidence::Final);
        let comparisons = observation.methods.iter().chain(&current_methods);
        let regressions = comparisons.filter(|comparison| comparison.verdict.is_regression());
        let acceptance = Acceptance {
            trap_count: self.canaries.count_traps(),
            loss_count: self.canaries.count_losses(),
            methods: regressions
                .map(|comparison| &comparison.method)
                .chain(&acceptance.methods)
                .cloned()
                .collect(),
            has_idle_canaries: ends_soak || acceptance.has_idle_canaries,
        };
        self.send_step(DriverStep::Accept { acceptance, ends_soak }).await
    }
}
