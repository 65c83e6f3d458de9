//! `vatwork upgrade` and `vatwork rollback`

use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use serde::Serialize;
use vatwork_abi::{
    Incarnation, ModuleHash,
    services::{UpgradeOptions, UpgradeReport},
};
use vatwork_client::{EncodedArguments, Error};
use vatwork_types::{ComponentId, inspect::UpgradeRecord};

use super::upgrade_impact::Impact;
use crate::{connection::ComponentOptions, input, output::Text};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    component: ComponentOptions,
    /// The new version's .wasm file
    module: PathBuf,
    #[command(flatten)]
    switch: SwitchOptions,
}

#[derive(clap::Args)]
pub struct RollbackArguments {
    #[command(flatten)]
    component: ComponentOptions,
    /// Return to the module of this incarnation, which `inspect` lists [default: the previous one]
    #[arg(long, value_name = "INCARNATION")]
    to: Option<Incarnation>,
    #[command(flatten)]
    switch: SwitchOptions,
}

#[derive(clap::Args)]
struct SwitchOptions {
    /// Arguments of the new version's start: JSON, @FILE, or - for standard input
    #[arg(default_value = "{}")]
    arguments: String,
    /// Run the checks and the new version's start on the real state, report, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Proceed although the new version removes methods, or changes their parameters or results
    #[arg(long)]
    allow_removed_methods: bool,
    /// Refuse unless this is the current incarnation, so that repeating the command is safe
    #[arg(long, value_name = "INCARNATION")]
    expected_incarnation: Option<Incarnation>,
}

#[derive(Serialize)]
struct Report {
    component: ComponentId,
    dry_run: bool,
    #[serde(flatten)]
    upgrade: UpgradeReport,
    /// Present in a dry run.
    #[serde(flatten)]
    impact: Option<Impact>,
}

enum ModuleSource {
    Wasm(Vec<u8>),
    /// `None` stands for the previous incarnation.
    History(Option<Incarnation>),
}

pub fn run(arguments: Arguments) -> Result<()> {
    let (wasm, _) = input::read_module(&arguments.module)?;
    switch_module(&arguments.component, ModuleSource::Wasm(wasm), arguments.switch)
}

pub fn run_rollback(arguments: RollbackArguments) -> Result<()> {
    switch_module(&arguments.component, ModuleSource::History(arguments.to), arguments.switch)
}

fn switch_module(
    target: &ComponentOptions,
    source: ModuleSource,
    switch: SwitchOptions,
) -> Result<()> {
    let SwitchOptions { arguments, dry_run, allow_removed_methods, expected_incarnation } = switch;
    let options = UpgradeOptions { dry_run, allow_removed_methods, expected_incarnation };
    let arguments = input::read_arguments(&arguments)?;
    target.run_command(async |operator, component| {
        let session = operator.get_pool().get_session(component.shard).await?;
        let arguments =
            EncodedArguments(input::resolve_references(operator, &session, arguments).await?);
        let module = match source {
            ModuleSource::Wasm(wasm) => Some(operator.upload_module(wasm).await?),
            ModuleSource::History(incarnation) => {
                find_earlier_module(operator.get_component(component).await?.history, incarnation)?
            }
        };
        let upgrade = match operator.upgrade(component, module, &arguments, options).await {
            Err(Error::Service(error)) => bail!("{} is unchanged: {error}", target.name),
            result => result?,
        };
        let impact = match dry_run {
            true => Some(Impact::fetch(operator, component, upgrade.incarnation - 1).await?),
            false => None,
        };
        let report = Report { component, dry_run, upgrade, impact };
        target.output.print_report(&report, |text| describe_report(text, &target.name, &report))
    })
}

/// `None` lets the kernel choose the previous module.
fn find_earlier_module(
    mut history: Vec<UpgradeRecord>,
    incarnation: Option<Incarnation>,
) -> Result<Option<ModuleHash>> {
    history.retain(|record| record.failure.is_none());
    match (incarnation, &history[..]) {
        (Some(incarnation), _) => {
            let record = history.iter().find(|record| record.incarnation == incarnation);
            let describe_failure =
                || format!("the component's history has no incarnation={incarnation}");
            Ok(Some(record.with_context(describe_failure)?.module))
        }
        (None, [.., previous, current]) if previous.module == current.module => bail!(
            "incarnation={} ran the current module too; pass --to with one that `vatwork inspect` lists",
            previous.incarnation
        ),
        (None, _) => Ok(None),
    }
}

fn describe_report(text: &mut Text, name: &str, report: &Report) {
    let UpgradeReport { previous_module, module, incarnation, changes, warnings, .. } =
        &report.upgrade;
    let verb = if report.dry_run { "Dry run: start succeeded. Would upgrade" } else { "Upgraded" };
    text.add_line(format_args!(
        "{verb} {name} to incarnation {incarnation}: module {previous_module:.12} -> {module:.12}"
    ));
    text.add_row(&[&"  Promises rejected:", &report.upgrade.rejected_promise_count]);
    text.add_row(&[&"  Objects abandoned:", &report.upgrade.abandoned_object_count]);
    if changes.is_empty() {
        text.add_line("  No interface or schema changes");
    }
    changes.iter().for_each(|change| text.add_line(format_args!("  Change: {change}")));
    warnings.iter().for_each(|warning| text.add_line(format_args!("  Warning: {warning}")));
    if let Some(impact) = &report.impact {
        impact.describe_holders(text);
    }
}
