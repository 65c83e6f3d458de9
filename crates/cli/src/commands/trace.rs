//! `vatwork trace`

use anyhow::Result;
use vatwork_client::TraceRow;
use vatwork_types::{
    TraceId,
    inspect::{TraceEvent, TraceGap},
};

use crate::{
    connection::ConnectionOptions,
    output::{OutputOptions, Text, format_time},
};

/// `--json` lists every gap.
const MAX_GAP_COUNT: usize = 10;

#[derive(clap::Args)]
pub struct Arguments {
    /// From `call --show-trace`, the Vatwork-Trace header or a log record
    #[arg(value_name = "ID", value_parser = clap::value_parser!(u64).range(1..))]
    trace: u64,
    #[command(flatten)]
    output: OutputOptions,
    #[command(flatten)]
    connection: ConnectionOptions,
}

pub fn run(Arguments { trace, output, connection }: Arguments) -> Result<()> {
    connection.run_command(async |operator| {
        let rows = operator.list_trace_rows(TraceId(trace)).await?;
        output.print_report(&rows, |text| describe_trace(text, trace, &rows))
    })
}

fn describe_trace(text: &mut Text, trace: u64, rows: &[TraceRow]) {
    match rows.first().filter(|row| !matches!(row.event, TraceEvent::Incomplete(_))) {
        Some(_) => text.add_header(&["TIME", "COMPONENT", "NAME", "EVENT", "DETAILS"]),
        None => text.add_line(format!("No log record, dead letter or watcher has trace={trace}.")),
    }
    let mut gaps = Vec::new();
    for row @ TraceRow { component, name, event } in rows {
        let (kind, details) = match event {
            TraceEvent::Log(record) => {
                (format!("{:?}", record.level).to_lowercase(), record.message.clone())
            }
            TraceEvent::DeadLetter(letter) => {
                ("dead letter".into(), format!("{}: {}", letter.entry_point, letter.cause))
            }
            TraceEvent::Trap(record) => {
                ("trap".into(), format!("{}: {}", record.entry_point, record.cause))
            }
            TraceEvent::Waiting { handler } => ("waiting".into(), format!("handler={handler}")),
            TraceEvent::Incomplete(gap) => {
                gaps.push((row, *gap));
                continue;
            }
        };
        let time =
            event.get_unix_time_us().map_or("now".into(), |time| format_time(time).to_string());
        text.add_row(&[&time, component, &name.as_deref().unwrap_or("-"), &kind, &details]);
    }
    if !gaps.is_empty() {
        text.add_header(&["The trace may be incomplete:"]);
    }
    gaps.sort_by_key(|(_, gap)| !matches!(gap, TraceGap::UnavailableShard {}));
    for &(row, gap) in gaps.iter().take(MAX_GAP_COUNT) {
        text.add_line(format_args!("- {}", describe_gap(row, gap)));
    }
    if gaps.len() > MAX_GAP_COUNT {
        text.add_line(format_args!(
            "- and {} more, which --json lists",
            gaps.len() - MAX_GAP_COUNT
        ));
    }
}

fn describe_gap(TraceRow { component, name, .. }: &TraceRow, gap: TraceGap) -> String {
    let shard = component.shard;
    match gap {
        TraceGap::OverwrittenLog { before_unix_us } => format!(
            "{} has overwritten its log records from before {}",
            name.clone().unwrap_or_else(|| component.to_string()),
            format_time(before_unix_us)
        ),
        TraceGap::DeletedLogs { before_unix_us } => format!(
            "shard {shard} has deleted the logs of components that terminated before {}",
            format_time(before_unix_us)
        ),
        TraceGap::Move { .. } => {
            format!("shard {shard} took part in a move meanwhile; repeat the command")
        }
        TraceGap::UnavailableShard {} => format!("shard {shard} did not answer"),
    }
}
