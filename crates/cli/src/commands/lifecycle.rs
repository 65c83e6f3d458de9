//! `vatwork terminate`, `suspend`, `resume` and `migrate`

use anyhow::Result;
use serde_json::json;
use vatwork_types::ComponentId;

use crate::connection::ComponentOptions;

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

pub fn run_resume(target: ComponentOptions) -> Result<()> {
    target.run_command(async |operator, component| {
        operator.resume(component).await?;
        print_status(&target, component, "running")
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
