//! `vatwork terminate`, `suspend`, `resume` and `migrate`

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use serde_json::json;
use vatwork_client::Operator;
use vatwork_types::{
    ComponentId,
    inspect::{ComponentStatus, ComponentSummary},
};

use crate::connection::ComponentOptions;

/// How long `resume` waits for the first delivery, which can wait for another shard.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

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
        let previous = operator.get_component(component).await?.summary;
        operator.resume(component).await?;
        match wait_for_next_delivery(operator, &previous).await? {
            ComponentStatus::Running => print_status(&target, component, "running"),
            ComponentStatus::Terminated { .. } => print_status(&target, component, "terminated"),
            ComponentStatus::Suspended { reason } => bail!(
                "{} was resumed, and is suspended again: {reason}\nAn event that trapped stays at \
                 the head of the queue, so remove the cause, or run `vatwork upgrade`.",
                target.name
            ),
        }
    })
}

/// Returns the status once a delivery has followed `previous`, or none is due. An event that has trapped runs first.
async fn wait_for_next_delivery(
    operator: &Operator,
    previous: &ComponentSummary,
) -> Result<ComponentStatus> {
    let deadline = Instant::now() + DELIVERY_TIMEOUT;
    loop {
        let summary = operator.get_component(previous.component).await?.summary;
        if summary.status != ComponentStatus::Running
            || summary.activity.delivery_count != previous.activity.delivery_count
            || summary.queued_event_count == 0
            || Instant::now() >= deadline
        {
            return Ok(summary.status);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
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
