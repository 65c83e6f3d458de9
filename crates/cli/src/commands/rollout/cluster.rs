//! The requests of a rollout. `--timeout` applies to each, not to the whole command.

use std::collections::HashMap;

use anyhow::Result;
use vatwork_client::{Error, Operator, generate_key};
use vatwork_types::{
    ComponentId, RolloutId,
    control::{ControlRequest, ControlResponse},
    inspect::ComponentSummary,
    rollout::{
        MAX_BATCH_SIZE, MAX_ROLLOUT_TEXT_BYTES, Rollout, RolloutPlan, RolloutRequest,
        RolloutResponse, Target, TargetStatus, Transition,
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

    pub async fn create_rollout(self, plan: RolloutPlan, targets: &[Target]) -> Result<RolloutId> {
        let request = RolloutRequest::Create { key: generate_key(), plan };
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
        let mut targets = Vec::new();
        loop {
            let first_index = targets.len().try_into()?;
            match self.send_request(RolloutRequest::ListTargets { rollout, first_index }).await? {
                RolloutResponse::Targets(page) if page.is_empty() => return Ok(targets),
                RolloutResponse::Targets(page) => targets.extend(page),
                response => return Err(Error::from_unexpected_response(response).into()),
            }
        }
    }

    pub async fn list_components(self) -> Result<Vec<ComponentSummary>> {
        self.connection.apply_timeout(self.operator.list_components()).await
    }

    /// Returns the targets whose latest incarnation is the one that the rollout starts. The shards
    /// decide this, so it includes upgrades whose batch was never recorded.
    pub async fn find_upgraded_targets(
        self,
        targets: &[TargetStatus],
    ) -> Result<Vec<(Target, ComponentSummary)>> {
        let summaries = self.list_components().await?.into_iter();
        let mut summaries: HashMap<ComponentId, _> =
            summaries.map(|summary| (summary.component, summary)).collect();
        Ok(targets
            .iter()
            .filter_map(|status| Some((status.target, summaries.remove(&status.target.component)?)))
            .filter(|(target, summary)| target.is_new_version(summary.incarnation, summary.module))
            .collect())
    }

    /// Counts the traps of the incarnations that the rollout has started.
    pub async fn count_traps(self, targets: &[TargetStatus]) -> Result<u64> {
        let upgraded_targets = self.find_upgraded_targets(targets).await?;
        Ok(upgraded_targets.iter().map(|(_, summary)| summary.incarnation_trap_count).sum())
    }
}

/// Shortens `text` to the length that the control group stores.
pub fn truncate_text(mut text: String) -> String {
    text.truncate(text.floor_char_boundary(MAX_ROLLOUT_TEXT_BYTES));
    text
}
