//! What `vatwork rollout` prints.

use std::{collections::BTreeSet, fmt::Display};

use anyhow::Result;
use serde_json::json;
use vatwork_client::Operator;
use vatwork_types::{
    ComponentId, ShardId,
    rollout::{
        MethodComparison, Rollout, RolloutPreview, RolloutState, ShadowFinding, TargetOutcome,
        Verdict,
    },
};

use crate::output::{OutputOptions, Text, format_list, format_time};

const MAX_LISTED_COMPONENT_COUNT: usize = 20;

pub fn describe_silent_shards(shards: &BTreeSet<ShardId>) -> String {
    format!(
        "shards=[{}] did not answer, or have moved components to a shard that did not; see `vatwork cluster status`",
        format_list(shards)
    )
}

pub fn describe_state(rollout: &Rollout) -> String {
    match (&rollout.state, rollout.observation.soak_remaining_ms) {
        (RolloutState::Soaking, 0) => "soaking until the canaries are conclusive".to_owned(),
        (RolloutState::Soaking, time_ms) => format!("soaking, {} s left", time_ms.div_ceil(1000)),
        (state, _) => state.get_name().to_owned(),
    }
}

pub fn print_rollouts(rollouts: &[Rollout], output: &OutputOptions) -> Result<()> {
    output.print_report(&rollouts, |text| {
        text.add_header(&["ROLLOUT", "CREATED", "STATE", "UPGRADED", "FAILED", "DESCRIPTION"]);
        for Rollout { id, creation_unix_time_us, plan, state, progress, .. } in rollouts {
            text.add_row(&[
                id,
                &format_time(*creation_unix_time_us),
                &state.get_name(),
                &format_args!("{}/{}", progress.upgraded_count, progress.target_count),
                &progress.failed_count,
                &plan.description,
            ]);
        }
    })
}

pub async fn print_status(
    operator: &Operator,
    rollout: &Rollout,
    output: &OutputOptions,
) -> Result<()> {
    let Rollout { id, plan, state, progress, .. } = rollout;
    let targets = operator.list_rollout_targets(*id).await?;
    output.print_report(&json!({"rollout": rollout, "targets": targets}), |text| {
        text.add_line(format_args!("Rollout {id} {}: {}", state.get_name(), plan.description));
        if let (Some(reason), false) =
            (&rollout.halt_reason, state.is_active() || *state == RolloutState::Completed)
        {
            text.add_row(&[&"  Reason:", reason]);
        }
        if let Some(rollback) = rollout.rollback {
            text.add_row(&[&"  Rollback:", &format_args!("rollout {rollback}")]);
        }
        let stages = plan.get_stages();
        if let (2.., Some(stage)) = (stages.len(), stages.get(progress.stage_index as usize)) {
            let (stages, state) = (format_list(stages), describe_state(rollout));
            text.add_row(&[&"  Stage:", &format_args!("{stage} of [{stages}], {state}")]);
        }
        let upgraded = format!("{} of {}", progress.upgraded_count, progress.target_count);
        text.add_row(&[&"  Upgraded:", &upgraded]);
        text.add_row(&[&"  Failed:", &progress.failed_count]);
        text.add_row(&[&"  Skipped:", &progress.skipped_count]);
        text.add_row(&[&"  Pending:", &progress.get_pending_count()]);
        if let (Some(tag), Some(tag_move)) = (&plan.tag, rollout.tag_move) {
            text.add_row(&[
                &"  Tag:",
                &format_args!("{tag} moved to module {:.12}", tag_move.module),
            ]);
        }
        let awaited_shards = rollout.list_awaited_shards();
        if !awaited_shards.is_empty() && state.is_active() && *state != RolloutState::Planning {
            text.add_row(&[&"  Waiting:", &describe_silent_shards(&awaited_shards)]);
        }
        describe_methods(text, &rollout.observation.methods);
        let causes = Vec::from_iter(targets.iter().filter_map(|status| {
            let cause = match status.outcome.as_ref()? {
                TargetOutcome::Upgraded | TargetOutcome::Requested => return None,
                TargetOutcome::Failed { cause } => cause.clone(),
                TargetOutcome::Skipped { cause } => format!("skipped: {cause}"),
            };
            Some((status.target.component, cause))
        }));
        let header = if plan.is_rollback() { "NOT RESTORED" } else { "NOT UPGRADED" };
        describe_causes(text, header, &causes, causes.len());
    })
}

fn describe_methods(text: &mut Text, methods: &[MethodComparison]) {
    if !methods.is_empty() {
        text.add_header(&[
            "METHOD",
            "DELIVERIES",
            "FAILED",
            "EXPECTED",
            "CPU",
            "EXPECTED",
            "VERDICT",
        ]);
    }
    let format_cpu_time = |time_ns: u64| format!("{:.1} µs", time_ns as f64 / 1000.0);
    for comparison in methods {
        let MethodComparison { method, delivery_count, failure_count, verdict, .. } = comparison;
        let expected =
            |text: String| if *verdict == Verdict::NoBaseline { "-".to_owned() } else { text };
        text.add_row(&[
            method,
            delivery_count,
            &format_args!("{:.1}%", 100.0 * *failure_count as f64 / *delivery_count.max(&1) as f64),
            &expected(format!("{:.1}%", f64::from(comparison.expected_failure_ppm) / 10_000.0)),
            &format_cpu_time(comparison.cpu_ns),
            &expected(format_cpu_time(comparison.expected_cpu_ns)),
            &verdict.get_name(),
        ]);
    }
}

pub fn print_preview(preview: &RolloutPreview, output: &OutputOptions) -> Result<()> {
    output.print_report(preview, |text| {
        let RolloutPreview { upgradable_count, target_count, .. } = preview;
        text.add_line("Dry run");
        text.add_row(&[&"  Would upgrade:", &format_args!("{upgradable_count} of {target_count}")]);
        text.add_row(&[&"  Promises rejected:", &preview.rejected_promise_count]);
        text.add_row(&[&"  Objects abandoned:", &preview.abandoned_object_count]);
        preview.changes.iter().for_each(|change| text.add_line(format_args!("  Change: {change}")));
        preview
            .warnings
            .iter()
            .for_each(|warning| text.add_line(format_args!("  Warning: {warning}")));
        if !preview.shadow_findings.is_empty() {
            text.add_header(&["METHOD", "SAMPLES", "NEW VERSION", "FIRST IN", "TRACE"]);
        }
        for finding @ ShadowFinding { method, count, component, trace, .. } in
            &preview.shadow_findings
        {
            text.add_row(&[method, count, &finding.get_description(), component, trace]);
        }
        describe_causes(text, "NOT UPGRADED", &preview.failures, preview.failure_count as usize);
    })
}

fn describe_causes(
    text: &mut Text,
    header: &str,
    causes: &[(ComponentId, impl Display)],
    total_count: usize,
) {
    if !causes.is_empty() {
        text.add_header(&[header, "CAUSE"]);
    }
    for (component, cause) in causes.iter().take(MAX_LISTED_COMPONENT_COUNT) {
        text.add_row(&[component, cause]);
    }
    if let omitted_count @ 1.. = total_count.saturating_sub(MAX_LISTED_COMPONENT_COUNT) {
        text.add_line(format_args!("and {omitted_count} more; see --json"));
    }
}
