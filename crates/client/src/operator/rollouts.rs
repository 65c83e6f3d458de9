//! Starts, watches and controls rollouts, which the cluster performs. Module tags too.

use std::{collections::BTreeMap, time::Duration};

use vatwork_abi::ModuleHash;
use vatwork_types::{
    RolloutId,
    control::{ControlRequest, ControlResponse},
    rollout::{
        PreviewRequest, Rollout, RolloutCommand, RolloutPlan, RolloutPreview, RolloutRequest,
        RolloutResponse, TargetStatus,
    },
};

use super::{Operator, SHARD_PROPAGATION_TIMEOUT};
use crate::{Error, Result, generate_key};

/// How often [`Operator::wait_for_rollout`] reads the rollout.
pub const ROLLOUT_POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Operator {
    /// Starts a release or a rollback, which continues without this client.
    pub async fn start_rollout(&self, plan: RolloutPlan) -> Result<Rollout> {
        self.request_rollout(RolloutRequest::Start { key: generate_key(), plan }).await
    }

    /// Does a dry run of every upgrade of `plan`, and changes nothing.
    pub async fn preview_rollout(&self, plan: RolloutPlan) -> Result<RolloutPreview> {
        self.request_preview(plan, false).await
    }

    /// Like [`Self::preview_rollout`]. For `plan.soak_duration_ms`, it then runs a sample of the targets' real events on
    /// the new module too, discards the effects, and reports different outcomes.
    pub async fn shadow_rollout(&self, plan: RolloutPlan) -> Result<RolloutPreview> {
        self.request_preview(plan, true).await
    }

    async fn request_preview(&self, plan: RolloutPlan, is_shadow: bool) -> Result<RolloutPreview> {
        let request =
            RolloutRequest::Preview(PreviewRequest { key: generate_key(), plan, is_shadow });
        loop {
            match self.send_rollout_request(request.clone()).await? {
                RolloutResponse::Preview(Some(preview)) => return Ok(*preview),
                RolloutResponse::Preview(None) => {}
                response => return Err(Error::from_unexpected_response(response)),
            }
        }
    }

    pub async fn get_rollout(&self, rollout: RolloutId) -> Result<Rollout> {
        self.request_rollout(RolloutRequest::Get { rollout }).await
    }

    /// Returns the rollout once it has ended, has halted or needs a command.
    pub async fn wait_for_rollout(&self, id: RolloutId) -> Result<Rollout> {
        loop {
            let rollout = self.get_rollout(id).await?;
            if !rollout.state.is_advancing() {
                return Ok(rollout);
            }
            tokio::time::sleep(ROLLOUT_POLL_INTERVAL).await;
        }
    }

    /// Promotes, resumes or aborts a rollout in its current state. A resend never affects a later state.
    pub async fn command_rollout(&self, id: RolloutId, command: RolloutCommand) -> Result<Rollout> {
        let revision = self.get_rollout(id).await?.revision;
        self.request_rollout(RolloutRequest::Command { rollout: id, revision, command }).await
    }

    /// Oldest first.
    pub async fn list_rollouts(&self) -> Result<Vec<Rollout>> {
        let mut rollouts = Vec::<Rollout>::new();
        loop {
            let after = rollouts.last().map(|rollout| rollout.id);
            match self.send_rollout_request(RolloutRequest::List { after }).await? {
                RolloutResponse::Rollouts(page) if page.is_empty() => return Ok(rollouts),
                RolloutResponse::Rollouts(page) => rollouts.extend(page),
                response => return Err(Error::from_unexpected_response(response)),
            }
        }
    }

    pub async fn list_rollout_targets(&self, rollout: RolloutId) -> Result<Vec<TargetStatus>> {
        let mut targets = Vec::new();
        loop {
            let first_index = targets.len() as u32;
            match self
                .send_rollout_request(RolloutRequest::ListTargets { rollout, first_index })
                .await?
            {
                RolloutResponse::Targets(page) if page.is_empty() => return Ok(targets),
                RolloutResponse::Targets(page) => targets.extend(page),
                response => return Err(Error::from_unexpected_response(response)),
            }
        }
    }

    /// Sends a request whose response is the rollout.
    pub async fn request_rollout(&self, request: RolloutRequest) -> Result<Rollout> {
        match self.send_rollout_request(request).await? {
            RolloutResponse::Rollout(rollout) => Ok(*rollout),
            response => Err(Error::from_unexpected_response(response)),
        }
    }

    pub async fn send_rollout_request(&self, request: RolloutRequest) -> Result<RolloutResponse> {
        match self.send_control(ControlRequest::Rollout(request.into())).await? {
            Some(ControlResponse::Rollout(response)) => Ok(response),
            response => Err(Error::from_unexpected_response(response)),
        }
    }

    /// Makes later spawns with `tag` get `module`, or with `None` deletes the tag. Waits until the reachable nodes know.
    pub async fn set_module_tag(&self, tag: &str, module: Option<ModuleHash>) -> Result<()> {
        self.send_control(ControlRequest::SetModuleTag { tag: tag.to_owned(), module }).await?;
        let map = self.get_committed_cluster_map().await?;
        self.wait_for_map_propagation(&map, SHARD_PROPAGATION_TIMEOUT).await;
        Ok(())
    }

    pub async fn list_module_tags(&self) -> Result<BTreeMap<String, ModuleHash>> {
        Ok(self.get_committed_cluster_map().await?.module_tags)
    }
}
