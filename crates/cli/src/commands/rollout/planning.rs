//! `vatwork rollout start` and `vatwork rollout rollback`: turns the options into a plan.

use std::{path::PathBuf, pin::pin, time::Duration};

use anyhow::{Result, bail, ensure};
use tokio::time::timeout;
use vatwork_client::Operator;
use vatwork_types::rollout::{
    MAX_BATCH_SIZE, RolloutPlan, RolloutPreview, ShadowFinding, ShadowOutcome, Stage,
};

use super::{CommonOptions, RolloutOptions, report, watch::watch_rollout};
use crate::input;

const MIN_HASH_PREFIX_LENGTH: usize = 8;

#[derive(clap::Args)]
pub struct StartArguments {
    /// The new version's .wasm file
    module: PathBuf,
    #[command(flatten)]
    selector: Selector,
    #[command(flatten)]
    plan: PlanOptions,
    /// Restore the upgraded components if the rollout halts
    #[arg(long)]
    rollback_on_halt: bool,
    /// Proceed although the previous version could not be restored
    #[arg(long)]
    allow_irreversible: bool,
    /// Halt when a method's failure rate is this many percentage points above twice the old version's odds
    #[arg(long, default_value_t = RolloutPlan::default().max_error_increase, value_name = "POINTS")]
    max_error_increase: u32,
    /// Halt when a method takes more than this multiple of the old version's CPU time
    #[arg(long, default_value_t = RolloutPlan::default().max_slowdown, value_name = "FACTOR")]
    max_slowdown: u32,
    #[command(flatten)]
    common: CommonOptions,
}

#[derive(clap::Args)]
pub struct RollbackArguments {
    #[command(flatten)]
    rollout: RolloutOptions,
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
    /// Move this module tag to the new version; alone, it selects the components that run the tag's module
    #[arg(long)]
    tag: Option<String>,
}

#[derive(clap::Args)]
struct PlanOptions {
    /// Arguments of each start: JSON, @FILE, or - for standard input
    #[arg(default_value = "{}")]
    arguments: String,
    /// Run the checks and the new start of every selected component, report, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// After a dry run, run a sample of real deliveries on the new module too for --soak, and report different outcomes
    #[arg(long)]
    shadow: bool,
    /// How many components are upgraded after each stage [default: 1%,10%,100%; in a rollback 100%]
    #[arg(long, value_delimiter = ',', value_name = "COUNT_OR_PERCENT,...")]
    stages: Vec<Stage>,
    /// Short for --stages COUNT,100%
    #[arg(long, value_name = "COUNT", conflicts_with = "stages")]
    canary: Option<u32>,
    /// How long to observe each stage but the last, such as 90s or 5min
    #[arg(long, default_value = "30s", value_name = "DURATION")]
    soak: humantime::Duration,
    /// Wait for `rollout promote` after each soak
    #[arg(long)]
    manual_promotion: bool,
    /// Return once the rollout has started
    #[arg(long, conflicts_with_all = ["dry_run", "shadow"])]
    detach: bool,
    /// Components to upgrade at a time [default: 16, or 256 for a dry run]
    #[arg(long, value_name = "COUNT")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=i64::from(MAX_BATCH_SIZE)))]
    concurrency: Option<u32>,
    /// Halt when more upgrades than this have failed [default: 0; in a rollback unlimited]
    #[arg(long, value_name = "COUNT")]
    max_failures: Option<u32>,
    /// Halt when the upgraded components have trapped more often than this [default: 0; in a rollback unlimited]
    #[arg(long, value_name = "COUNT")]
    max_traps: Option<u64>,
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

impl PlanOptions {
    fn to_plan(&self) -> Result<RolloutPlan> {
        Ok(RolloutPlan {
            arguments: input::read_arguments(&self.arguments)?,
            stages: match self.canary {
                Some(0) => vec![Stage::ALL],
                Some(count) => vec![Stage::Count(count), Stage::ALL],
                None => self.stages.clone(),
            },
            soak_duration_ms: Duration::as_millis(&self.soak).try_into().unwrap_or(u64::MAX),
            concurrency: self.concurrency,
            max_failure_count: self.max_failures,
            max_trap_count: self.max_traps,
            manual_promotion: self.manual_promotion,
            allow_removed_methods: self.allow_removed_methods,
            ..RolloutPlan::default()
        })
    }
}

pub fn run_start(arguments: StartArguments) -> Result<()> {
    let StartArguments { module, selector, plan: options, common, .. } = &arguments;
    let (wasm, manifest) = input::read_module(module)?;
    let mut plan = RolloutPlan {
        description: format!("{} {}", manifest.name, manifest.version),
        from: selector.from.clone().unwrap_or_default(),
        labels: input::collect_labels(&selector.labels)?,
        tag: selector.tag.clone(),
        max_error_increase: arguments.max_error_increase,
        max_slowdown: arguments.max_slowdown,
        rollback_on_halt: arguments.rollback_on_halt,
        allow_irreversible: arguments.allow_irreversible,
        ..options.to_plan()?
    };
    common.connection.run_without_timeout(async |operator| {
        plan.module = Some(common.connection.apply_timeout(operator.upload_module(wasm)).await?);
        execute_plan(operator, plan, options, common).await
    })
}

pub fn run_rollback(arguments: RollbackArguments) -> Result<()> {
    let RollbackArguments { rollout: RolloutOptions { id, common }, plan: options } = &arguments;
    let plan = RolloutPlan { rollback_of: Some(*id), ..options.to_plan()? };
    common
        .connection
        .run_without_timeout(async |operator| execute_plan(operator, plan, options, common).await)
}

async fn execute_plan(
    operator: &Operator,
    plan: RolloutPlan,
    options: &PlanOptions,
    common: &CommonOptions,
) -> Result<()> {
    let CommonOptions { output, connection } = common;
    if options.dry_run || options.shadow {
        return run_preview(operator, plan, options, common).await;
    }
    let rollout = connection.apply_timeout(operator.start_rollout(plan)).await?;
    let id = rollout.id;
    eprintln!(
        "Started rollout {id}; it continues if this command ends: see `vatwork rollout watch {id}`"
    );
    match options.detach {
        true => connection.apply_timeout(report::print_status(operator, &rollout, output)).await,
        false => watch_rollout(operator, id, common).await,
    }
}

async fn run_preview(
    operator: &Operator,
    plan: RolloutPlan,
    options: &PlanOptions,
    common: &CommonOptions,
) -> Result<()> {
    let limit = plan.get_failure_limit().unwrap_or(0);
    let preview = if options.shadow {
        eprintln!("Sampling deliveries for {}", options.soak);
        let mut request = pin!(operator.shadow_rollout(plan));
        match timeout(*options.soak, &mut request).await {
            Ok(result) => result?,
            Err(_) => common.connection.apply_timeout(request).await?,
        }
    } else {
        common.connection.apply_timeout(operator.preview_rollout(plan)).await?
    };
    report::print_preview(&preview, &common.output)?;
    let RolloutPreview { failure_count, silent_shards, shadow_findings, .. } = &preview;
    ensure!(
        *failure_count <= limit,
        "the rollout would fail: failure_count={failure_count} exceeds limit={limit}"
    );
    let differences = shadow_findings.iter().filter(|finding| finding.outcome.is_difference());
    let difference_count: u64 = differences.map(|finding| finding.count).sum();
    ensure!(
        difference_count == 0,
        "the new version differs in sample_count={difference_count} deliveries"
    );
    if let Some(finding) = shadow_findings.iter().find(|finding| finding.is_interruption()) {
        bail!(
            "component_count={} were not sampled throughout, because another --shadow replaced this \
             one or their shard was unavailable; repeat the command",
            finding.count
        );
    }
    for ShadowFinding { method, component, .. } in shadow_findings {
        ensure!(
            (shadow_findings.iter())
                .any(|other| other.method == *method && other.outcome == ShadowOutcome::Same),
            "no delivery of method={method} could be compared: in component={component} it takes over \
             1,000,000 fuel, or the upgrade would now be refused. Repeat --dry-run; if that passes, let \
             canaries soak, with --manual-promotion"
        );
    }
    ensure!(
        !options.shadow || !shadow_findings.is_empty(),
        "no delivery was sampled; try a longer --soak"
    );
    ensure!(silent_shards.is_empty(), "{}", report::describe_silent_shards(silent_shards));
    Ok(())
}
