//! The dry run of a rollout.

use std::time::Duration;

use futures::{StreamExt, stream};
use vatwork_client::{Operator, Result};
use vatwork_types::{
    RolloutId,
    request::RequestError,
    rollout::{
        MAX_BATCH_SIZE, Rollout, RolloutPlan, RolloutPreview, Target, TargetOutcome, TargetStatus,
        truncate_text,
    },
};

use crate::{
    canaries::Canaries,
    comparison::Confidence,
    search::Search,
    shadow::shadow_targets,
    shards::Shards,
    upgrade::{Upgrader, is_target_outdated},
};

const MAX_SENTENCE_COUNT: usize = 256;

/// `plan` is the result of `RolloutRequest::CheckPlan`.
pub async fn preview_rollout(
    operator: &Operator,
    plan: RolloutPlan,
    is_shadow: bool,
) -> Result<RolloutPreview> {
    let duration = Duration::from_millis(plan.soak_duration_ms);
    let (shards, upgrader) = (Shards::new(operator), &Upgrader::new(operator, &plan));
    let concurrency = plan.concurrency.unwrap_or(MAX_BATCH_SIZE);
    let rollout = Rollout::new(RolloutId::default(), 0, plan);
    let scope = shards.load_cluster_map().await?.shards.into_keys().collect();
    let search = Search { shards: &shards, rollout: &rollout, scope, is_dry_run: true };
    let result = search.find_targets(&[]).await?;
    if let Some(message) = result.describe_empty_selection(&rollout.plan) {
        return Err(RequestError::NotFound { message }.into());
    }
    if result.targets.iter().any(TargetStatus::is_adopted) {
        let mut canaries = Canaries::default();
        canaries.refresh_subjects(&shards, &rollout, &result.targets).await;
        let methods = canaries.compare_methods(&rollout, Confidence::Interim);
        if let Some(reason) = canaries.find_halt_reason(&rollout, &methods) {
            let message = format!(
                "the rollout would halt for the canaries of an unfinished release: {reason}"
            );
            return Err(RequestError::Conflict { message }.into());
        }
    }
    let targets = result.targets.iter().filter(|status| status.is_pending());
    let targets: Vec<Target> = targets.map(|status| status.target).collect();
    let mut preview = RolloutPreview {
        target_count: targets.len() as u32,
        silent_shards: result.silent_shards,
        ..RolloutPreview::default()
    };
    for TargetStatus { target, outcome } in result.targets {
        if let Some(TargetOutcome::Failed { cause }) = outcome {
            preview.target_count += 1;
            add_failure(&mut preview, target, cause);
        }
    }
    let mut results = stream::iter(targets)
        .map(|target| async move { (target, upgrader.preview_target(target).await) })
        .buffered(concurrency as usize);
    let mut upgradable_targets = Vec::new();
    while let Some((target, result)) = results.next().await {
        match result? {
            Ok(report) => {
                preview.upgradable_count += 1;
                upgradable_targets.push(target);
                preview.rejected_promise_count += report.rejected_promise_count;
                preview.abandoned_object_count += report.abandoned_object_count;
                for (all, sentences) in [
                    (&mut preview.changes, report.changes),
                    (&mut preview.warnings, report.warnings),
                ] {
                    let free_count = MAX_SENTENCE_COUNT.saturating_sub(all.len());
                    all.extend(sentences.into_iter().take(free_count));
                }
            }
            Err(error) if is_target_outdated(&error) => preview.target_count -= 1,
            Err(error) => add_failure(&mut preview, target, error.to_string()),
        }
    }
    if is_shadow && !upgradable_targets.is_empty() {
        preview.shadow_findings =
            shadow_targets(&shards, upgrader, &upgradable_targets, duration).await;
    }
    Ok(preview)
}

fn add_failure(preview: &mut RolloutPreview, target: Target, cause: String) {
    preview.failure_count += 1;
    preview.failures.push((target.component, truncate_text(cause)));
    preview.failures.truncate(MAX_BATCH_SIZE as usize);
}
