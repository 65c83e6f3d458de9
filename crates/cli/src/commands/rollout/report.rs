//! What `vatwork rollout` prints.

use std::{collections::BTreeSet, fmt::Display};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use serde_json::json;
use vatwork_abi::services::UpgradeReport;
use vatwork_types::{
    ComponentId, RolloutId,
    rollout::{Rollout, RolloutPlan, RolloutState, Target, TargetOutcome},
};

use super::{
    cluster::Cluster,
    driver::{create_progress_bar, upgrade_target},
};
use crate::output::{OutputOptions, Text, format_time};

const MAX_LISTED_COMPONENT_COUNT: usize = 20;

pub fn get_state_name(state: &RolloutState) -> &'static str {
    match state {
        RolloutState::Planning => "planning",
        RolloutState::Running => "running",
        RolloutState::Soaking => "soaking",
        RolloutState::Halted { .. } => "halted",
        RolloutState::Completed => "completed",
        RolloutState::Aborted => "aborted",
    }
}

pub fn print_rollouts(rollouts: &[Rollout], output: &OutputOptions) -> Result<()> {
    output.print_report(&rollouts, |text| {
        text.add_header(&["ROLLOUT", "CREATED", "STATE", "UPGRADED", "FAILED", "DESCRIPTION"]);
        for Rollout { id, creation_unix_time_us, plan, state, progress, .. } in rollouts {
            text.add_row(&[
                id,
                &format_time(*creation_unix_time_us),
                &get_state_name(state),
                &format_args!("{}/{}", progress.upgraded_count, plan.target_count),
                &progress.failed_count,
                &plan.description,
            ]);
        }
    })
}

pub async fn print_status(
    cluster: Cluster<'_>,
    id: RolloutId,
    output: &OutputOptions,
) -> Result<()> {
    let (rollout, targets) = tokio::try_join!(cluster.get_rollout(id), cluster.list_targets(id))?;
    let Rollout { plan, state, progress, .. } = &rollout;
    output.print_report(&json!({"rollout": rollout, "targets": targets}), |text| {
        text.add_line(format_args!("Rollout {id} {}: {}", get_state_name(state), plan.description));
        if let RolloutState::Halted { reason } = state {
            text.add_row(&[&"  Reason:", reason]);
        }
        let RolloutPlan { target_count, .. } = plan;
        let upgraded = format!("{} of {target_count}", progress.upgraded_count);
        text.add_row(&[&"  Upgraded:", &upgraded]);
        text.add_row(&[&"  Failed:", &progress.failed_count]);
        text.add_row(&[&"  Skipped:", &progress.skipped_count]);
        text.add_row(&[&"  Pending:", &(target_count - rollout.get_next_index())]);
        if let Some(search) = &rollout.pending_search {
            text.add_row(&[
                &"  Not searched:",
                &super::search::describe_silent_shards(&search.shards),
            ]);
        }
        let causes = targets.iter().filter_map(|status| {
            let cause = match status.outcome.as_ref()? {
                TargetOutcome::Upgraded => return None,
                TargetOutcome::Failed { cause } => cause.clone(),
                TargetOutcome::Skipped { cause } => format!("skipped: {cause}"),
            };
            Some((status.target.component, cause))
        });
        describe_causes(text, &causes.collect::<Vec<_>>());
    })
}

/// The dry run of one target: exactly one of `upgrade` and `failure` is present.
#[derive(Serialize)]
struct TargetPreview {
    component: ComponentId,
    upgrade: Option<UpgradeReport>,
    failure: Option<String>,
}

/// Runs every upgrade as a dry run. Fails if the rollout would halt.
pub async fn print_preview(
    cluster: Cluster<'_>,
    plan: &RolloutPlan,
    targets: &[Target],
    output: &OutputOptions,
) -> Result<()> {
    let progress_bar = create_progress_bar(targets.len()).with_message("dry run");
    let previews = stream::iter(targets).map(async |&target| {
        let result = upgrade_target(cluster, plan, target, None).await?;
        progress_bar.inc(1);
        let failure = result.as_ref().err().map(ToString::to_string);
        anyhow::Ok(TargetPreview { component: target.component, upgrade: result.ok(), failure })
    });
    let previews: Vec<_> = previews.buffered(plan.concurrency as usize).try_collect().await?;
    drop(progress_bar);
    let failures: Vec<_> = previews
        .iter()
        .filter_map(|preview| Some((preview.component, preview.failure.as_ref()?)))
        .collect();
    output.print_report(&previews, |text| {
        let upgrades = previews.iter().filter_map(|preview| preview.upgrade.as_ref());
        text.add_line(format_args!("Dry run: {}", plan.description));
        describe_upgrades(text, &upgrades.collect::<Vec<_>>(), targets.len());
        describe_causes(text, &failures);
    })?;
    let (count, limit) = (failures.len(), plan.max_failure_count as usize);
    ensure!(count <= limit, "the rollout would halt: failure_count={count} exceeds limit={limit}");
    Ok(())
}

fn describe_upgrades(text: &mut Text, upgrades: &[&UpgradeReport], target_count: usize) {
    let promise_count: u64 = upgrades.iter().map(|upgrade| upgrade.rejected_promise_count).sum();
    let object_count: u64 = upgrades.iter().map(|upgrade| upgrade.abandoned_object_count).sum();
    text.add_row(&[&"  Would upgrade:", &format_args!("{} of {target_count}", upgrades.len())]);
    text.add_row(&[&"  Promises rejected:", &promise_count]);
    text.add_row(&[&"  Objects abandoned:", &object_count]);
    let changes: BTreeSet<_> = upgrades.iter().flat_map(|upgrade| &upgrade.changes).collect();
    changes.iter().for_each(|change| text.add_line(format_args!("  Change: {change}")));
    let warnings: BTreeSet<_> = upgrades.iter().flat_map(|upgrade| &upgrade.warnings).collect();
    warnings.iter().for_each(|warning| text.add_line(format_args!("  Warning: {warning}")));
}

fn describe_causes(text: &mut Text, causes: &[(ComponentId, impl Display)]) {
    if !causes.is_empty() {
        text.add_header(&["NOT UPGRADED", "CAUSE"]);
    }
    for (component, cause) in causes.iter().take(MAX_LISTED_COMPONENT_COUNT) {
        text.add_row(&[component, cause]);
    }
    if let omitted_count @ 1.. = causes.len().saturating_sub(MAX_LISTED_COMPONENT_COUNT) {
        text.add_line(format_args!("and {omitted_count} more; --json lists all"));
    }
}
