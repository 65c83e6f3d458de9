//! `vatwork rollout start` and `vatwork rollout rollback`: selects targets and stores the plan.

use std::{collections::HashMap, path::PathBuf, time::Duration};

use anyhow::{Result, bail, ensure};
use vatwork_abi::Value;
use vatwork_types::{
    inspect::ComponentFilter,
    rollout::{MAX_BATCH_SIZE, PendingSearch, RolloutPlan, RolloutState, Target, Transition},
};

use super::{
    CommonOptions, RolloutOptions,
    cluster::{Cluster, UpgradedTarget, truncate_text},
    driver::Driver,
    finish_rollout, report,
    search::{PLANNING_TIMEOUT, describe_silent_shards, require_all_shards},
};
use crate::{
    input,
    output::{OutputOptions, format_list},
};

const MIN_HASH_PREFIX_LENGTH: usize = 8;

#[derive(clap::Args)]
pub struct StartArguments {
    /// The new version's .wasm file
    module: PathBuf,
    #[command(flatten)]
    selector: Selector,
    /// Components to upgrade first and observe for --soak
    #[arg(long, default_value_t = 1, value_name = "COUNT")]
    canary: u32,
    #[command(flatten)]
    plan: PlanOptions,
    #[command(flatten)]
    common: CommonOptions,
}

#[derive(clap::Args)]
pub struct RollbackArguments {
    #[command(flatten)]
    rollout: RolloutOptions,
    /// Components to roll back first and observe for --soak
    #[arg(long, default_value_t = 0, value_name = "COUNT")]
    canary: u32,
    #[command(flatten)]
    plan: PlanOptions,
}

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
struct Selector {
    /// Select components that run this module: a .wasm file, or 8 or more digits of its hash
    #[arg(long, value_name = "MODULE", value_parser = parse_hash_prefix)]
    from: Option<String>,
    /// Select components with this label; may be repeated, and all must match
    #[arg(long = "label", value_name = "KEY=VALUE", value_parser = input::parse_label)]
    labels: Vec<(String, String)>,
}

#[derive(clap::Args)]
struct PlanOptions {
    /// Arguments of each start: JSON, @FILE, or - for standard input
    #[arg(default_value = "{}")]
    arguments: String,
    /// Run the checks and the new start of every selected component, report, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// How long to observe the canaries, such as 90s or 5min
    #[arg(long, default_value = "30s", value_name = "DURATION")]
    soak: humantime::Duration,
    /// Components to upgrade at a time [default: 16, or 256 for a dry run]
    #[arg(long, default_value_t = 16, hide_default_value = true, value_name = "COUNT")]
    #[arg(default_value_if("dry_run", "true", "256"))]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=i64::from(MAX_BATCH_SIZE)))]
    concurrency: u32,
    /// Halt when more upgrades than this have failed
    #[arg(long, default_value_t = 0, value_name = "COUNT")]
    max_failures: u32,
    /// Halt when the upgraded components have trapped more often than this in all
    #[arg(long, default_value_t = 0, value_name = "COUNT")]
    max_traps: u64,
    /// Proceed although the new version removes methods, or changes their parameters or results
    #[arg(long)]
    allow_removed_methods: bool,
}

fn parse_hash_prefix(text: &str) -> Result<String> {
    if text.ends_with(".wasm") {
        return match input::hash_module_file(text.as_ref()) {
            Ok(module) => Ok(module.to_string()),
            // clap prints only the outermost error.
            Err(error) => bail!("{error:#}"),
        };
    }
    ensure!(
        text.len() >= MIN_HASH_PREFIX_LENGTH && text.bytes().all(|byte| byte.is_ascii_hexdigit()),
        "expected a .wasm file, or at least {MIN_HASH_PREFIX_LENGTH} digits of a module hash"
    );
    Ok(text.to_ascii_lowercase())
}

impl Selector {
    fn to_filter(&self) -> ComponentFilter {
        let (labels, module_prefix) =
            (self.labels.iter().cloned().collect(), self.from.clone().unwrap_or_default());
        ComponentFilter { labels, module_prefix, ..ComponentFilter::default() }
    }

    fn format_conditions(&self) -> String {
        let module = self.from.iter().map(|prefix| format!("module {prefix:.12}"));
        format_list(module.chain(self.labels.iter().map(|(key, value)| format!("{key}={value}"))))
    }
}

fn create_rollback_target(UpgradedTarget { target, state }: &UpgradedTarget) -> Target {
    Target {
        component: target.component,
        previous_incarnation: state.incarnation,
        previous_module: state.module,
        module: target.previous_module,
    }
}

/// What `start` and `rollback` each contribute to a plan.
struct Selection {
    description: String,
    targets: Vec<Target>,
    pending_search: Option<Box<PendingSearch>>,
    arguments: Value<String>,
    canary_count: u32,
}

pub fn run_start(arguments: StartArguments) -> Result<()> {
    let StartArguments { module, selector, canary: canary_count, plan, common } = arguments;
    let (wasm, manifest) = input::read_module(&module)?;
    let arguments = input::read_arguments(&plan.arguments)?;
    common.run_command(async |cluster| {
        let (conditions, filter) = (selector.format_conditions(), selector.to_filter());
        let shards =
            cluster.connection.apply_timeout(cluster.operator.list_kernel_shards()).await?;
        let page_timeout = PLANNING_TIMEOUT.min(Duration::from_secs(cluster.connection.timeout));
        let result = cluster.search_shards(shards, &filter, page_timeout).await?;
        ensure!(
            !(result.summaries.is_empty() && result.silent_shards.is_empty()),
            "no live component has {conditions}; see `vatwork list`"
        );
        let module = cluster.connection.apply_timeout(cluster.operator.upload_module(wasm)).await?;
        let (targets, shards) = (result.list_targets(module), result.silent_shards);
        let pending_search =
            (!shards.is_empty()).then(|| PendingSearch { shards, filter, module }.into());
        let description =
            format!("{conditions} -> {} {}, module {module:.12}", manifest.name, manifest.version);
        let selection = Selection { description, targets, pending_search, arguments, canary_count };
        execute_plan(cluster, selection, &plan, &common.output).await
    })
}

pub fn run_rollback(arguments: RollbackArguments) -> Result<()> {
    let RollbackArguments { rollout: RolloutOptions { id, common }, canary: canary_count, plan } =
        arguments;
    let arguments = input::read_arguments(&plan.arguments)?;
    common.run_command(async |cluster| {
        let mut rollout = cluster.get_rollout(id).await?;
        if !plan.dry_run && rollout.state != RolloutState::Completed {
            rollout = cluster.apply_transition(&rollout, Transition::Abort).await?;
        }
        let targets = cluster.list_targets(id).await?;
        if !plan.dry_run {
            cluster.cancel_upgrades(&rollout, &targets).await?;
        }
        for component in cluster.find_unattributed_targets(&rollout, &targets).await? {
            eprintln!(
                "Skipped component={component}: its upgrade lacks the key of rollout {id}; to undo \
                 it, run `vatwork rollback {component}`"
            );
        }
        let upgraded_targets = cluster.find_upgraded_targets(&rollout, &targets).await?.targets;
        let targets = upgraded_targets
            .iter()
            .filter(|upgraded| upgraded.is_current())
            .map(create_rollback_target)
            .collect();
        let description = format!("rollback of rollout {id}");
        let selection =
            Selection { description, targets, pending_search: None, arguments, canary_count };
        execute_plan(cluster, selection, &plan, &common.output).await
    })
}

async fn execute_plan(
    cluster: Cluster<'_>,
    Selection { description, targets, pending_search, arguments, canary_count }: Selection,
    options: &PlanOptions,
    output: &OutputOptions,
) -> Result<()> {
    let silent_shards =
        pending_search.as_ref().map(|search| search.shards.clone()).unwrap_or_default();
    if targets.is_empty() {
        require_all_shards(&silent_shards)?;
        return output.print_summary(&(), format_args!("Nothing to upgrade: {description}"));
    }
    let targets = interleave_shards(targets);
    let plan = RolloutPlan {
        description: truncate_text(description),
        target_count: targets.len().try_into()?,
        arguments,
        allow_removed_methods: options.allow_removed_methods,
        canary_count,
        soak_duration_ms: Duration::as_millis(&options.soak).try_into().unwrap_or(u64::MAX),
        concurrency: options.concurrency,
        max_failure_count: options.max_failures,
        max_trap_count: options.max_traps,
    };
    if options.dry_run {
        report::print_preview(cluster, &plan, &targets, output).await?;
        return require_all_shards(&silent_shards);
    }
    let id = cluster.create_rollout(plan, &targets, pending_search).await?;
    eprintln!(
        "Started rollout {id}; if this command ends early, run `vatwork rollout resume {id}`"
    );
    if !silent_shards.is_empty() {
        eprintln!(
            "It searches again before it completes: {}",
            describe_silent_shards(&silent_shards)
        );
    }
    finish_rollout(cluster, Driver::load(cluster, id).await?, output).await
}

/// Orders targets round-robin by shard, which spreads the canaries and each batch over the cluster.
fn interleave_shards(targets: Vec<Target>) -> Vec<Target> {
    let mut counts_by_shard = HashMap::<_, usize>::new();
    let mut ranked_targets = Vec::new();
    for target in targets {
        let rank = counts_by_shard.entry(target.component.shard).or_default();
        ranked_targets.push((*rank, target));
        *rank += 1;
    }
    ranked_targets.sort_by_key(|&(rank, _)| rank);
    ranked_targets.into_iter().map(|(_, target)| target).collect()
}
