//! `vatwork upgrade` and `vatwork rollback`
//!
//! The history record of an upgrade has the command's fingerprint as its key. A command that finds
//! its own on the current incarnation has reached its end state, and changes nothing.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use vatwork_abi::{
    Incarnation, ModuleHash, Value,
    services::{ServiceError, UpgradeOptions, UpgradeReport},
};
use vatwork_client::{EncodedArguments, Error, Operator};
use vatwork_types::{
    ComponentId,
    inspect::{ComponentSummary, UpgradeRecord},
};

use super::upgrade_impact::Impact;
use crate::{
    connection::{ComponentOptions, resolve_component},
    input,
    output::Text,
};

const UPGRADE_KEY_PREFIX: &str = "upgrade-";
const ROLLBACK_KEY_PREFIX: &str = "rollback-";

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    component: ComponentOptions,
    /// The new version's .wasm file
    module: PathBuf,
    /// Upgrade even if an equal command started the current incarnation
    #[arg(long)]
    restart: bool,
    #[command(flatten)]
    switch: SwitchOptions,
}

#[derive(clap::Args)]
pub struct RollbackArguments {
    #[command(flatten)]
    component: ComponentOptions,
    /// Return to the module of this incarnation, which `inspect` lists [default: undo the latest upgrade]
    #[arg(long, value_name = "INCARNATION")]
    to: Option<Incarnation>,
    #[command(flatten)]
    switch: SwitchOptions,
}

const DEFAULT_ARGUMENTS: &str = "{}";

#[derive(clap::Args)]
struct SwitchOptions {
    /// Arguments of the new version's start: JSON, @FILE, or - for standard input
    #[arg(default_value = DEFAULT_ARGUMENTS)]
    arguments: String,
    /// Run the checks and the new version's start on the real state, report, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Proceed although the new version removes methods, or changes their parameters or results
    #[arg(long)]
    allow_removed_methods: bool,
    /// State that the defaults which a refusal has named as not comparable are unchanged
    #[arg(long)]
    confirm_defaults: bool,
    /// Refuse unless this is the current incarnation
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

/// What an earlier run of the same command did.
#[derive(Serialize)]
struct RepetitionReport {
    component: ComponentId,
    is_repetition: bool,
    module: ModuleHash,
    incarnation: Incarnation,
}

enum SwitchOutcome {
    Performed(Report),
    Repeated(RepetitionReport),
}

enum ModuleSource {
    Wasm {
        wasm: Vec<u8>,
        is_restart: bool,
    },
    /// `None` stands for the previous incarnation.
    History(Option<Incarnation>),
}

/// A [`ModuleSource`] after the upload.
#[derive(Clone, Copy, Serialize)]
enum ModuleChoice {
    Uploaded(ModuleHash),
    History(Option<Incarnation>),
}

pub fn run(arguments: Arguments) -> Result<()> {
    let (wasm, _) = input::read_module(&arguments.module)?;
    let source = ModuleSource::Wasm { wasm, is_restart: arguments.restart };
    switch_module(&arguments.component, source, arguments.switch)
}

pub fn run_rollback(arguments: RollbackArguments) -> Result<()> {
    switch_module(&arguments.component, ModuleSource::History(arguments.to), arguments.switch)
}

fn switch_module(
    target: &ComponentOptions,
    source: ModuleSource,
    switch: SwitchOptions,
) -> Result<()> {
    let SwitchOptions {
        arguments,
        dry_run,
        allow_removed_methods,
        confirm_defaults,
        expected_incarnation,
    } = switch;
    let options =
        UpgradeOptions { dry_run, allow_removed_methods, confirm_defaults, expected_incarnation };
    let arguments = input::read_arguments(&arguments)?;
    let ComponentOptions { name, output, connection } = target;
    let remedy = match source {
        ModuleSource::Wasm { .. } => "to start that module once more, pass --restart",
        ModuleSource::History(_) => "to return to another module, pass --to",
    };
    connection.run_command(async |operator| {
        match perform_switch(operator, name, source, arguments, options).await? {
            SwitchOutcome::Performed(report) => {
                output.print_report(&report, |text| describe_report(text, name, &report))
            }
            SwitchOutcome::Repeated(report @ RepetitionReport { module, incarnation, .. }) => {
                let summary = format!(
                    "Nothing to do: an earlier run already upgraded {name} to incarnation \
                     {incarnation}, module {module:.12}; {remedy}"
                );
                output.print_summary(&report, summary)
            }
        }
    })
}

async fn perform_switch(
    operator: &Operator,
    name: &str,
    source: ModuleSource,
    arguments: Value<String>,
    options: UpgradeOptions,
) -> Result<SwitchOutcome> {
    let component = resolve_component(operator, name).await?;
    let UpgradeOptions { dry_run, expected_incarnation, .. } = options;
    let is_restart = matches!(source, ModuleSource::Wasm { is_restart: true, .. });
    let choice = match source {
        ModuleSource::Wasm { wasm, .. } => {
            ModuleChoice::Uploaded(operator.upload_module(wasm).await?)
        }
        ModuleSource::History(incarnation) => ModuleChoice::History(incarnation),
    };
    let fingerprint = input::compute_fingerprint(&(choice, &arguments));
    let key = match choice {
        ModuleChoice::Uploaded(_) => format!("{UPGRADE_KEY_PREFIX}{fingerprint}"),
        ModuleChoice::History(_) => format!("{ROLLBACK_KEY_PREFIX}{fingerprint}"),
    };
    // After any rollback, the previous module is the one that was undone.
    let is_end_state = |stored_key: &str| match choice {
        ModuleChoice::History(None) => stored_key.starts_with(ROLLBACK_KEY_PREFIX),
        _ => stored_key.ends_with(&fingerprint) && !is_restart,
    };
    let has_arguments = arguments != input::read_arguments(DEFAULT_ARGUMENTS)?;
    let session = operator.get_pool().get_session(component.shard).await?;
    let arguments = EncodedArguments(operator.resolve_references(&session, arguments).await?);
    let mut pinned_incarnation = expected_incarnation;
    loop {
        let details = operator.get_component(component).await?;
        let ComponentSummary { module, incarnation, .. } = details.summary;
        let report = RepetitionReport { component, is_repetition: true, module, incarnation };
        let start = details.find_start(incarnation);
        let stored_key = start.and_then(|record| record.key.as_deref());
        let may_be_repetition =
            pinned_incarnation.is_none_or(|expected| expected == incarnation - 1);
        if stored_key.is_some_and(is_end_state) && may_be_repetition {
            return Ok(SwitchOutcome::Repeated(report));
        }
        let module = match choice {
            ModuleChoice::Uploaded(module) => Some(module),
            // Before release 0.5, failed attempts could evict the record.
            ModuleChoice::History(None) if start.is_none() => bail!(
                "the history no longer tells whether a rollback started incarnation={incarnation}; \
                 pass --to, or upgrade to the module"
            ),
            ModuleChoice::History(earlier) => find_earlier_module(&details.history, earlier)?,
        };
        // A program's upgrade has no key, nor has one of release 0.3. So only its module is known.
        if stored_key.is_none()
            && incarnation > 1
            && module == Some(report.module)
            && may_be_repetition
            && !is_restart
        {
            ensure!(
                !has_arguments,
                "an upgrade with unknown arguments has already started this module as \
                 incarnation={incarnation}; to start it once more, pass --expected-incarnation {incarnation}"
            );
            return Ok(SwitchOutcome::Repeated(report));
        }
        // The request of an interrupted run may be queued or in transit. Only one of the two can
        // replace this incarnation.
        let expected = pinned_incarnation.unwrap_or(incarnation);
        let options = UpgradeOptions { expected_incarnation: Some(expected), ..options.clone() };
        let result =
            operator.upgrade_with_key(component, module, &arguments, options, Some(key.clone()));
        let upgrade = match result.await {
            Err(Error::Service(ServiceError::IncarnationMismatch { .. }))
                if expected == incarnation =>
            {
                // After another upgrade, the previous module is the one that is being replaced.
                pinned_incarnation = pinned_incarnation.or(module.is_none().then_some(expected));
                continue;
            }
            Err(Error::Service(error)) => bail!("{name} is unchanged: {error}"),
            result => result?,
        };
        let impact = match dry_run {
            true => Some(Impact::fetch(operator, component, upgrade.incarnation - 1).await?),
            false => None,
        };
        return Ok(SwitchOutcome::Performed(Report { component, dry_run, upgrade, impact }));
    }
}

/// `None` lets the kernel choose the previous module.
fn find_earlier_module(
    history: &[UpgradeRecord],
    incarnation: Option<Incarnation>,
) -> Result<Option<ModuleHash>> {
    let history = Vec::from_iter(history.iter().filter(|record| record.failure.is_none()));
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
        // The record cannot tell a program's or a rollout's rollback from an upgrade.
        (None, [.., earlier, previous, current])
            if earlier.module == current.module
                && !current.key.as_ref().is_some_and(|key| key.starts_with(UPGRADE_KEY_PREFIX)) =>
        {
            bail!(
                "incarnation={} has already returned to module={:.12}; to undo that, pass --to {}",
                current.incarnation,
                current.module,
                previous.incarnation
            )
        }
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
