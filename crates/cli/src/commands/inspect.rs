//! `vatwork inspect`

use anyhow::Result;
use indicatif::HumanBytes;
use serde::Serialize;
use vatwork_abi::{Durability, Manifest};
use vatwork_client::collect_pages;
use vatwork_types::inspect::{
    AwaitedPromise, ComponentActivity, ComponentDetails, DecidedPromise, TrapRecord, UpgradeRecord,
    WatcherSummary,
};

use super::list::{format_cpu_time, format_labels, format_load, split_status};
use crate::{
    connection::ComponentOptions,
    output::{Text, format_list, format_time},
};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    target: ComponentOptions,
    /// List at most this many decided promises, and as many watchers
    #[arg(long, default_value_t = 10)]
    limit: usize,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    details: ComponentDetails,
    decided_promises: Vec<DecidedPromise>,
    watchers: Vec<WatcherSummary>,
}

pub fn run(Arguments { target, limit }: Arguments) -> Result<()> {
    target.run_command(async |operator, component| {
        let (details, decided_promises, watchers) = tokio::try_join!(
            operator.get_component(component),
            collect_pages(limit, |last: Option<&DecidedPromise>| {
                operator.list_decided_promises(component, last.map(|promise| promise.resolver))
            }),
            collect_pages(limit, |last: Option<&WatcherSummary>| {
                operator.list_watchers(component, last.map(|summary| summary.watcher))
            }),
        )?;
        let report = Report { details, decided_promises, watchers };
        target.output.print_report(&report, |text| {
            describe_identity(text, &report.details);
            describe_activity(text, &report.details.summary.activity);
            describe_sizes(text, &report.details);
            describe_interface(text, &report.details.manifest);
            describe_history(text, &report.details.history);
            describe_traps(text, &report.details.recent_traps);
            describe_decided_promises(text, &report.decided_promises);
            describe_watchers(text, &report.watchers);
        })
    })
}

fn describe_identity(
    text: &mut Text,
    ComponentDetails { summary, manifest, wait, .. }: &ComponentDetails,
) {
    let (status, reason) = split_status(&summary.status);
    let reason = reason.map(|reason| format!(": {reason}")).unwrap_or_default();
    text.add_row(&[&"Component", &summary.component]);
    let pin_note = if summary.is_pinned { " (pinned)" } else { "" };
    text.add_row(&[&"Shard", &format_args!("{}{pin_note}", summary.get_host())]);
    text.add_row(&[&"Status", &format_args!("{status}{reason}")]);
    if let Some(wait) = wait {
        text.add_row(&[&"Waiting for", wait]);
    }
    text.add_row(&[&"Version", &format_args!("{} {}", manifest.name, manifest.version)]);
    text.add_row(&[&"Module", &summary.module]);
    text.add_row(&[&"Incarnation", &summary.incarnation]);
    if let Some(parent) = summary.parent {
        text.add_row(&[&"Parent", &parent]);
        text.add_row(&[&"Ancestors, root first", &format_list(&summary.ancestors)]);
    }
    if !summary.labels.is_empty() {
        text.add_row(&[&"Labels", &format_labels(summary)]);
    }
}

fn describe_traps(text: &mut Text, records: &[TrapRecord]) {
    if !records.is_empty() {
        text.add_header(&["RECENT TRAP", "INCARNATION", "TRACE", "ENTRY POINT", "CAUSE"]);
    }
    for TrapRecord { unix_time_us, incarnation, trace, entry_point, cause } in records {
        text.add_row(&[&format_time(*unix_time_us), incarnation, trace, entry_point, cause]);
    }
}

fn describe_activity(text: &mut Text, activity: &ComponentActivity) {
    text.add_line("");
    text.add_row(&[&"Measured for", &format_args!("{}s", activity.measured_ms / 1000)]);
    text.add_row(&[&"Deliveries", &activity.delivery_count]);
    text.add_row(&[&"Failures", &activity.failure_count]);
    text.add_row(&[&"CPU time", &format_cpu_time(activity)]);
    text.add_row(&[&"Load", &format_load(activity)]);
}

fn describe_sizes(
    text: &mut Text,
    ComponentDetails { summary, tables, storage, .. }: &ComponentDetails,
) {
    text.add_line("");
    for (label, count) in [
        ("Queued events", summary.queued_event_count),
        ("Traps", summary.trap_count),
        ("Dead letters", summary.dead_letter_count),
        ("Durable objects", tables.durable_object_count),
        ("Transient objects", tables.transient_object_count),
        ("Imports", tables.import_count),
        ("Collection entries", tables.collection_entry_count),
        ("Decided promises", tables.decided_promise_count),
        ("Watchers", tables.watcher_count),
        ("Timers", tables.timer_count),
        ("Pending rejections", summary.pending_rejection_count),
        ("Pending cleanup", summary.pending_cleanup_count),
    ] {
        text.add_row(&[&label, &count]);
    }
    for (label, bytes) in [
        ("Storage for state", storage.state_bytes),
        ("Storage for queues", storage.queued_bytes),
        ("Storage quota", storage.quota_bytes),
    ] {
        text.add_row(&[&label, &HumanBytes(bytes)]);
    }
}

fn describe_interface(text: &mut Text, manifest: &Manifest) {
    for kind in &manifest.kinds {
        let role = match kind.durability {
            _ if kind.schema.name == manifest.root_kind => "root",
            Durability::Durable => "durable",
            Durability::Transient => "transient",
        };
        text.add_line("");
        text.add_line(format_args!(
            "{} ({role}, schema version {})",
            kind.schema.name, kind.schema.version
        ));
        for method in &kind.methods {
            let parameters = method.parameters.iter();
            let parameters =
                format_list(parameters.map(|field| format!("{}: {}", field.name, field.type_name)));
            let suffix = if method.is_idempotent { " (idempotent)" } else { "" };
            text.add_line(format_args!(
                "  {}({parameters}) -> {}{suffix}",
                method.name, method.result_type
            ));
        }
    }
}

fn describe_history(text: &mut Text, history: &[UpgradeRecord]) {
    text.add_header(&["TIME", "INCARNATION", "MODULE", "EVENT"]);
    for UpgradeRecord { unix_time_us, module, incarnation, failure, .. } in history {
        let event = match failure {
            Some(failure) => format!("upgrade failed: {failure}"),
            None if *incarnation == 1 => "spawned".into(),
            None => "upgraded".into(),
        };
        text.add_row(&[
            &format_time(*unix_time_us),
            incarnation,
            &format_args!("{module:.12}"),
            &event,
        ]);
    }
}

fn describe_decided_promises(text: &mut Text, promises: &[DecidedPromise]) {
    if !promises.is_empty() {
        text.add_header(&["DECIDED PROMISE", "WAITER", "RESOLVER"]);
    }
    for promise in promises {
        let resolver = match promise.is_durable {
            true => "durable".to_owned(),
            false => format!("ends with incarnation {}", promise.incarnation),
        };
        text.add_row(&[&promise.promise, &promise.creator, &resolver]);
    }
}

fn describe_watchers(text: &mut Text, watchers: &[WatcherSummary]) {
    if !watchers.is_empty() {
        text.add_header(&["HANDLER", "TRACE", "AWAITS"]);
    }
    for watcher in watchers {
        let promises = watcher.promises.iter().map(format_awaited_promise);
        let deadline = match watcher.due_unix_us {
            None if watcher.promises.is_empty() => {
                Some("nothing: the timer is queued or is a dead letter".into())
            }
            deadline => deadline.map(|deadline| format_time(deadline).to_string()),
        };
        text.add_row(&[&watcher.handler, &watcher.trace, &format_list(promises.chain(deadline))]);
    }
}

fn format_awaited_promise(
    AwaitedPromise { promise, callee, is_settled }: &AwaitedPromise,
) -> String {
    match callee {
        _ if *is_settled => format!("{promise} (settled)"),
        Some(callee) => format!("{promise} (call to {callee})"),
        None => promise.clone(),
    }
}
