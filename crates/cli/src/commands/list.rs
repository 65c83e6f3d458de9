//! `vatwork list`

use std::cmp::Reverse;

use anyhow::Result;
use serde::Serialize;
use vatwork_types::inspect::{
    ComponentActivity, ComponentFilter, ComponentStatus, ComponentSummary, ExitFilter,
};

use crate::{
    connection::{ConnectionOptions, resolve_component},
    input,
    output::{OutputOptions, Text, format_list},
};

#[derive(clap::Args)]
pub struct Arguments {
    /// List only components with this label; may be repeated
    #[arg(long = "label", value_name = "KEY=VALUE", value_parser = input::parse_label)]
    labels: Vec<(String, String)>,
    /// List only components that are suspended, have queued events or dead letters, or have trapped since their last upgrade
    #[arg(long)]
    problems: bool,
    /// List only this component and those that it spawned, directly or indirectly
    #[arg(long, value_name = "COMPONENT")]
    tree: Option<String>,
    /// Include terminated components
    #[arg(long)]
    all: bool,
    /// List the components with the highest recent load first
    #[arg(long)]
    busiest: bool,
    #[command(flatten)]
    output: OutputOptions,
    #[command(flatten)]
    connection: ConnectionOptions,
}

#[derive(Serialize)]
struct ComponentRow {
    name: Option<String>,
    #[serde(flatten)]
    summary: ComponentSummary,
}

pub fn run(arguments: Arguments) -> Result<()> {
    arguments.connection.run_command(async |operator| {
        let Arguments { ref labels, problems: has_problem, all, .. } = arguments;
        let tree = match &arguments.tree {
            Some(name) => Some(resolve_component(operator, name).await?),
            None => None,
        };
        let exits = match (all, has_problem) {
            (true, _) => ExitFilter::All,
            (false, true) => ExitFilter::WithDeadLetters,
            (false, false) => ExitFilter::None,
        };
        let labels = labels.iter().cloned().collect();
        let filter = ComponentFilter { exits, labels, tree, has_problem, ..Default::default() };
        let (mut names, mut summaries) = tokio::try_join!(
            operator.list_names_by_component(),
            operator.find_components(&filter)
        )?;
        if arguments.busiest {
            summaries.sort_by_key(|summary| Reverse(summary.activity.recent_cpu_us_per_s));
        }
        let rows: Vec<_> = summaries
            .into_iter()
            .map(|summary| ComponentRow { name: names.remove(&summary.component), summary })
            .collect();
        arguments.output.print_report(&rows, |text| describe_components(text, &rows))
    })
}

fn describe_components(text: &mut Text, rows: &[ComponentRow]) {
    text.add_header(&[
        "COMPONENT",
        "NAME",
        "STATUS",
        "INCARNATION",
        "MODULE",
        "SHARD",
        "DELIVERIES",
        "FAILURES",
        "CPU",
        "LOAD",
        "QUEUED",
        "TRAPS",
        "DEAD LETTERS",
        "PARENT",
        "LABELS",
    ]);
    for ComponentRow { name, summary } in rows {
        text.add_row(&[
            &summary.component,
            &name.as_deref().unwrap_or("-"),
            &split_status(&summary.status).0,
            &summary.incarnation,
            &format_args!("{:.12}", summary.module),
            &summary.get_host(),
            &summary.activity.delivery_count,
            &summary.activity.failure_count,
            &format_cpu_time(&summary.activity),
            &format_load(&summary.activity),
            &summary.queued_event_count,
            &summary.trap_count,
            &summary.dead_letter_count,
            &summary.parent.map_or("-".to_owned(), |parent| parent.to_string()),
            &format_labels(summary),
        ]);
    }
    for ComponentRow { summary, .. } in rows {
        if let Some(wait) = &summary.wait {
            text.add_line(format_args!("{} is waiting for {wait}", summary.component));
        }
    }
}

/// Returns the name of `status` and its reason.
pub fn split_status(status: &ComponentStatus) -> (&'static str, Option<&str>) {
    match status {
        ComponentStatus::Running => ("running", None),
        ComponentStatus::Suspended { reason } => ("suspended", Some(reason)),
        ComponentStatus::Terminated { reason } => ("terminated", Some(reason)),
    }
}

pub fn format_cpu_time(activity: &ComponentActivity) -> String {
    format!("{:.3}s", activity.cpu_us as f64 / 1e6)
}

/// The recent share of one thread.
pub fn format_load(activity: &ComponentActivity) -> String {
    format!("{:.1}%", activity.recent_cpu_us_per_s as f64 / 1e4)
}

pub fn format_labels(summary: &ComponentSummary) -> String {
    format_list(summary.labels.iter().map(|(key, value)| format!("{key}={value}")))
}
