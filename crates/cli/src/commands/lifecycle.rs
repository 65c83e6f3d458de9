//! `vatwork terminate`, `suspend`, `resume` and `migrate`

use anyhow::{Result, bail};
use serde_json::json;
use vatwork_abi::services::{SkipArguments, SkipReport};
use vatwork_types::ComponentId;

use crate::connection::ComponentOptions;

#[derive(clap::Args)]
pub struct ResumeArguments {
    #[command(flatten)]
    component: ComponentOptions,
    /// First turn the event that stops the component, by a trap or a wait, into a dead letter. While the letter of an
    /// earlier skip exists, this needs the TRAP number that `vatwork queue` shows
    #[arg(long, value_name = "TRAP", require_equals = true)]
    skip: Option<Option<u64>>,
}

#[derive(clap::Args)]
pub struct TerminateArguments {
    #[command(flatten)]
    component: ComponentOptions,
    /// Kept in the component's exit record
    #[arg(long, default_value = "terminated by an operator")]
    reason: String,
    /// Also terminate every component that it spawned, directly or indirectly
    #[arg(long)]
    tree: bool,
}

pub fn run_terminate(arguments: TerminateArguments) -> Result<()> {
    arguments.component.run_command(async |operator, component| {
        if arguments.tree {
            operator.terminate_tree(component, &arguments.reason).await?;
            return arguments.component.output.print_summary(
                &json!({"component": component, "status": "terminated", "includes_descendants": true}),
                format_args!("{} and its descendants are terminated", arguments.component.name),
            );
        }
        operator.terminate(component, &arguments.reason).await?;
        print_status(&arguments.component, component, "terminated")
    })
}

pub fn run_suspend(target: ComponentOptions) -> Result<()> {
    target.run_command(async |operator, component| {
        operator.suspend(component).await?;
        print_status(&target, component, "suspended")
    })
}

pub fn run_resume(ResumeArguments { component: target, skip }: ResumeArguments) -> Result<()> {
    target.run_command(async |operator, component| {
        let resumption = operator.resume_and_observe(component, skip.map(|trap| SkipArguments { trap })).await?;
        let (name, status) = (&target.name, resumption.status);
        let prefix = match resumption.skip {
            Some(SkipReport { dead_letter, is_repetition: false }) => format!("Skipped an event, which is now dead letter {dead_letter}. "),
            Some(SkipReport { dead_letter, .. }) => format!("Nothing changed: the event is already dead letter {dead_letter}. "),
            None => String::new(),
        };
        let Some(reason) = &resumption.reason else {
            return target.output.print_summary(&resumption, format_args!("{prefix}{name} is {status}"));
        };
        if resumption.skip.is_some() {
            target.output.print_summary(&resumption, prefix)?;
        }
        bail!(
            "{name} was resumed, and is suspended again: {reason}\nAn event that trapped stays at the head of \
             the queue, so remove the cause, or run `vatwork upgrade`. `vatwork queue` shows the event, and how to skip it."
        )
    })
}

pub fn run_migrate(target: ComponentOptions) -> Result<()> {
    target.run_command(async |operator, component| {
        let record_count = operator.migrate(component).await?;
        target.output.print_summary(
            &json!({"component": component, "migrated_record_count": record_count}),
            format_args!("Migrated {record_count} records of {}", target.name),
        )
    })
}

fn print_status(target: &ComponentOptions, component: ComponentId, status: &str) -> Result<()> {
    let report = json!({"component": component, "status": status});
    target.output.print_summary(&report, format_args!("{} is {status}", target.name))
}
