//! Lists the rollouts, and describes one with a page of its targets.

use std::{sync::Arc, time::Duration};

use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::timeout;
use vatwork_client::{Error, Result};
use vatwork_types::{
    RolloutId,
    rollout::{
        Rollout, RolloutRequest, RolloutResponse, RolloutState, TargetOutcome, TargetStatus,
    },
};

use crate::{
    cache::Cache,
    observer::{Observer, apply_timeout},
};

const PAGE_LENGTH: usize = 50;
/// The overview shows this many of the latest rollouts, besides those that are active.
const LATEST_COUNT: usize = 3;
/// A page is shown without its targets' traps if one of their shards takes longer.
const TARGET_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PageStart {
    offset: u32,
}

/// Oldest first.
pub type Rollouts = Result<Vec<Rollout>>;

fn refresh_rollouts(observer: &Observer) -> &Cache<Rollouts> {
    let operator = observer.operator.clone();
    observer.rollouts.refresh_if_stale(async move {
        let rollouts = apply_timeout(operator.list_rollouts()).await;
        let row_count = rollouts.as_ref().map_or(0, Vec::len);
        (rollouts, row_count)
    })
}

fn summarize_rollout(rollout: &Rollout) -> Value {
    json!({
        "id": rollout.id,
        "creation_unix_time_us": rollout.creation_unix_time_us,
        "description": rollout.plan.description,
        "state": rollout.state.get_name(),
        "halt_reason": rollout.halt_reason.as_ref().filter(|_| !rollout.state.is_active() && rollout.state != RolloutState::Completed),
        "progress": rollout.progress,
        "stages": rollout.plan.get_stages(),
        "rollback": rollout.rollback,
        "rollback_of": rollout.plan.rollback_of,
        "soak_remaining_ms": rollout.observation.soak_remaining_ms,
        "awaited_shards": rollout.list_awaited_shards(),
    })
}

/// For the overview, which must not wait for the control group. `null` while that has not answered.
pub fn list_current_rollouts(observer: &Observer) -> Value {
    let rollouts = refresh_rollouts(observer).get_value();
    let Some(Ok(rollouts)) = rollouts.as_deref() else { return Value::Null };
    let rollouts = rollouts.iter().rev().enumerate();
    let current =
        rollouts.filter(|(index, rollout)| *index < LATEST_COUNT || rollout.state.is_active());
    current.map(|(_, rollout)| summarize_rollout(rollout)).collect()
}

pub async fn list_rollouts(observer: &Observer, PageStart { offset }: PageStart) -> Result<Value> {
    let rollouts: Arc<Rollouts> = refresh_rollouts(observer).wait_for_value().await;
    let rollouts = rollouts.as_ref().as_ref().map_err(Error::clone)?;
    let page = rollouts.iter().rev().skip(offset as usize).take(PAGE_LENGTH).map(summarize_rollout);
    Ok(
        json!({"rollouts": Vec::from_iter(page), "total_count": rollouts.len(), "page_length": PAGE_LENGTH}),
    )
}

/// The targets are in the order of their upgrades, so the canaries come first.
pub async fn describe_rollout(
    observer: &Observer,
    id: RolloutId,
    PageStart { offset }: PageStart,
) -> Result<Value> {
    let operator = &observer.operator;
    let request = RolloutRequest::ListTargets { rollout: id, first_index: offset };
    let queries =
        futures::future::try_join(operator.get_rollout(id), operator.send_rollout_request(request));
    let (rollout, RolloutResponse::Targets(mut targets)) = apply_timeout(queries).await? else {
        return Err(Error::Unreachable("the control group did not list the targets".to_owned()));
    };
    targets.truncate(PAGE_LENGTH);
    let upgraded_targets =
        targets.iter().filter(|status| status.outcome == Some(TargetOutcome::Upgraded));
    let incarnations =
        Vec::from_iter(upgraded_targets.map(|TargetStatus { target, .. }| {
            (target.component, target.previous_incarnation + 1)
        }));
    let states = timeout(TARGET_TIMEOUT, operator.get_target_states(&incarnations)).await;
    let (states, names) = (
        states.ok().and_then(Result::ok).unwrap_or_default(),
        observer.refresh_names().wait_for_value().await,
    );
    let describe_target = |TargetStatus { target, outcome }: &TargetStatus| {
        let (outcome, cause) = match outcome {
            None => ("pending", None),
            Some(TargetOutcome::Requested) => ("upgrading", None),
            Some(TargetOutcome::Upgraded) => ("upgraded", None),
            Some(TargetOutcome::Failed { cause }) => ("failed", Some(cause)),
            Some(TargetOutcome::Skipped { cause }) => ("skipped", Some(cause)),
        };
        let state = states.get(&target.component);
        json!({
            "target": target,
            "name": names.get(&target.component),
            "outcome": outcome,
            "cause": cause,
            "trap_count": state.map(|state| state.trap_count),
            "runs_new_version": state.map(|state| state.is_live && target.is_new_version(state.incarnation, state.module)),
        })
    };
    Ok(json!({
        "summary": summarize_rollout(&rollout),
        "trap_count": rollout.observation.trap_count,
        "methods": rollout.observation.methods,
        "targets": Vec::from_iter(targets.iter().map(describe_target)),
        "page_length": PAGE_LENGTH,
    }))
}
