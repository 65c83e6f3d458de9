//! The requests of a rollout. `--timeout` applies to each, not to the whole command.

use std::{collections::HashMap, ops::Range};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use vatwork_abi::Incarnation;
use vatwork_client::{Error, Operator, generate_key};
use vatwork_types::{
    ComponentId, RolloutId,
    control::{ControlRequest, ControlResponse},
    inspect::{TargetState, UpgradeRecord},
    rollout::{
        MAX_BATCH_SIZE, MAX_ROLLOUT_TEXT_BYTES, PendingSearch, Rollout, RolloutPlan,
        RolloutRequest, RolloutResponse, Target, TargetOutcome, TargetStatus, Transition,
    },
};

use crate::connection::ConnectionOptions;

#[derive(Clone, Copy)]
pub struct Cluster<'a> {
    pub operator: &'a Operator,
    pub connection: &'a ConnectionOptions,
}

impl Cluster<'_> {
    async fn send_request(self, request: RolloutRequest) -> Result<RolloutResponse> {
        let response = self.operator.send_control(ControlRequest::Rollout(request.into()));
        match self.connection.apply_timeout(response).await? {
            Some(ControlResponse::Rollout(response)) => Ok(response),
            response => Err(Error::from_unexpected_response(response).into()),
        }
    }

    /// Sends a request whose response is the rollout.
    pub async fn request_rollout(self, request: RolloutRequest) -> Result<Rollout> {
        match self.send_request(request).await? {
            RolloutResponse::Rollout(rollout) => Ok(*rollout),
            response => Err(Error::from_unexpected_response(response).into()),
        }
    }

    pub async fn get_rollout(self, rollout: RolloutId) -> Result<Rollout> {
        self.request_rollout(RolloutRequest::Get { rollout }).await
    }

    pub async fn create_rollout(
        self,
        plan: RolloutPlan,
        targets: &[Target],
        pending_search: Option<Box<PendingSearch>>,
    ) -> Result<RolloutId> {
        let request = RolloutRequest::Create { key: generate_key(), plan, pending_search };
        let rollout = self.request_rollout(request).await?.id;
        for (page_index, page) in (0..).zip(targets.chunks(MAX_BATCH_SIZE as usize)) {
            let (first_index, targets) = (page_index * MAX_BATCH_SIZE, page.to_vec());
            self.send_request(RolloutRequest::AddTargets { rollout, first_index, targets }).await?;
        }
        Ok(rollout)
    }

    pub async fn apply_transition(
        self,
        &Rollout { id: rollout, revision, .. }: &Rollout,
        transition: Transition,
    ) -> Result<Rollout> {
        self.request_rollout(RolloutRequest::ApplyTransition { rollout, revision, transition })
            .await
    }

    pub async fn list_rollouts(self) -> Result<Vec<Rollout>> {
        let mut rollouts = Vec::<Rollout>::new();
        loop {
            let after = rollouts.last().map(|rollout| rollout.id);
            match self.send_request(RolloutRequest::List { after }).await? {
                RolloutResponse::Rollouts(page) if page.is_empty() => return Ok(rollouts),
                RolloutResponse::Rollouts(page) => rollouts.extend(page),
                response => return Err(Error::from_unexpected_response(response).into()),
            }
        }
    }

    pub async fn list_targets(self, rollout: RolloutId) -> Result<Vec<TargetStatus>> {
        self.list_target_range(rollout, 0..u32::MAX).await
    }

    /// The result ends with the page that has the last of `indexes`.
    pub async fn list_target_range(
        self,
        rollout: RolloutId,
        indexes: Range<u32>,
    ) -> Result<Vec<TargetStatus>> {
        let mut targets = Vec::new();
        while targets.len() < indexes.len() {
            let first_index = indexes.start + u32::try_from(targets.len())?;
            match self.send_request(RolloutRequest::ListTargets { rollout, first_index }).await? {
                RolloutResponse::Targets(page) if page.is_empty() => break,
                RolloutResponse::Targets(page) => targets.extend(page),
                response => return Err(Error::from_unexpected_response(response).into()),
            }
        }
        Ok(targets)
    }

    /// Asks only the shards of these components. The result lacks those that were lost with their shard.
    pub async fn query_incarnations(
        self,
        incarnations: Vec<(ComponentId, Incarnation)>,
    ) -> Result<HashMap<ComponentId, TargetState>> {
        self.connection.apply_timeout(self.operator.get_target_states(&incarnations)).await
    }

    /// The states of `targets`, with the incarnations that their upgrades start.
    async fn query_targets(
        self,
        targets: impl Iterator<Item = Target>,
    ) -> Result<HashMap<ComponentId, TargetState>> {
        let incarnations =
            targets.map(|target| (target.component, target.previous_incarnation + 1));
        self.query_incarnations(incarnations.collect()).await
    }

    /// Returns the targets that the rollout has upgraded, whether or not their batch was recorded.
    pub async fn find_upgraded_targets(
        self,
        rollout: &Rollout,
        targets: &[TargetStatus],
    ) -> Result<UpgradedTargets> {
        // A failed upgrade can have succeeded for another driver, and a backup can have upgrades that are newer than
        // its record of the rollout's progress.
        let candidates = targets
            .iter()
            .filter(|status| !matches!(status.outcome, Some(TargetOutcome::Skipped { .. })));
        let mut states = self.query_targets(candidates.clone().map(|status| status.target)).await?;
        let mut upgraded = UpgradedTargets { targets: Vec::new(), loss_count: 0 };
        for &TargetStatus { target, ref outcome } in candidates {
            let Some(state) = states.remove(&target.component) else {
                upgraded.loss_count += u32::from(outcome.is_some());
                continue;
            };
            let is_own = *outcome == Some(TargetOutcome::Upgraded)
                || find_upgrade(target, &state)
                    .is_some_and(|record| is_own_upgrade(rollout, record));
            if is_own && state.incarnation > target.previous_incarnation {
                upgraded.targets.push(UpgradedTarget { target, state });
            }
        }
        Ok(upgraded)
    }

    /// Returns the record of the upgrade that `target` describes, whoever requested it.
    pub async fn find_upgrade_record(self, target: Target) -> Result<Option<UpgradeRecord>> {
        let states = self.query_targets([target].into_iter()).await?;
        Ok(states.get(&target.component).and_then(|state| find_upgrade(target, state)).cloned())
    }

    /// The targets of the batch in progress that got the rollout's module through an upgrade that lacks
    /// its key. Another requester has performed it, or a rollout of a release before 0.3.
    pub async fn find_unattributed_targets(
        self,
        rollout: &Rollout,
        targets: &[TargetStatus],
    ) -> Result<Vec<ComponentId>> {
        let mut components = Vec::new();
        for (index, TargetStatus { target, outcome }) in (0..).zip(targets) {
            if rollout.is_target_in_doubt(index, outcome.as_ref())
                && let Some(record) = self.find_upgrade_record(*target).await?
                && !is_own_upgrade(rollout, &record)
            {
                components.push(target.component);
            }
        }
        Ok(components)
    }

    /// Ends the upgrades that other commands may have in flight. `rollout` must have ended.
    pub async fn cancel_upgrades(self, rollout: &Rollout, targets: &[TargetStatus]) -> Result<()> {
        let (targets_in_doubt, mut other_targets): (Vec<_>, Vec<_>) =
            (0..).zip(targets).partition(|(index, status)| {
                rollout.is_target_in_doubt(*index, status.outcome.as_ref())
            });
        self.cancel_target_upgrades(rollout, targets_in_doubt).await?;
        // A backup can have queued upgrades that are newer than its record of the progress.
        if self.connection.apply_timeout(self.operator.get_cluster_map()).await?.generation == 0 {
            return Ok(());
        }
        other_targets.retain(|(_, status)| status.outcome.is_none());
        let states =
            self.query_targets(other_targets.iter().map(|(_, status)| status.target)).await?;
        other_targets.retain(|(_, status)| {
            states.get(&status.target.component).is_some_and(|state| state.has_queued_events)
        });
        self.cancel_target_upgrades(rollout, other_targets).await
    }

    async fn cancel_target_upgrades(
        self,
        rollout: &Rollout,
        targets: Vec<(u32, &TargetStatus)>,
    ) -> Result<()> {
        let cancellations = stream::iter(targets).map(|(_, status)| {
            let component = status.target.component;
            self.connection.apply_timeout(async move {
                match self.operator.cancel_upgrade(component, rollout.get_upgrade_key()).await {
                    Err(error) if self.operator.is_live(component).await? => Err(error),
                    _ => Ok(()),
                }
            })
        });
        cancellations.buffer_unordered(MAX_BATCH_SIZE as usize).try_collect().await
    }
}

pub struct UpgradedTargets {
    pub targets: Vec<UpgradedTarget>,
    /// The targets that were lost with their shard. It never falls.
    pub loss_count: u32,
}

/// A target that a rollout has upgraded.
pub struct UpgradedTarget {
    pub target: Target,
    pub state: TargetState,
}

impl UpgradedTarget {
    /// Whether the component has had no later upgrade.
    pub fn is_latest(&self) -> bool {
        self.target.is_new_version(self.state.incarnation, self.state.module)
    }

    /// Whether the component still runs the incarnation that the rollout started.
    pub fn is_current(&self) -> bool {
        self.is_latest() && self.state.is_live
    }
}

fn find_upgrade(target: Target, state: &TargetState) -> Option<&UpgradeRecord> {
    state.start.as_ref().filter(|record| record.module == target.module)
}

pub fn is_own_upgrade(rollout: &Rollout, record: &UpgradeRecord) -> bool {
    record.key == Some(rollout.get_upgrade_key())
}

pub fn count_traps(upgraded_targets: &[UpgradedTarget]) -> u64 {
    upgraded_targets.iter().map(|upgraded| upgraded.state.trap_count).sum()
}

/// Shortens `text` to the length that the control group stores.
pub fn truncate_text(mut text: String) -> String {
    text.truncate(text.floor_char_boundary(MAX_ROLLOUT_TEXT_BYTES));
    text
}
