//! `vatwork trace`

use anyhow::Result;
use serde::Serialize;
use vatwork_types::{ComponentId, TraceId, inspect::TraceEvent};

use crate::{
    connection::ConnectionOptions,
    output::{OutputOptions, Text, format_time},
};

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

#[derive(Serialize)]
struct EventRow<'a> {
    component: ComponentId,
    name: Option<&'a String>,
    #[serde(flatten)]
    event: TraceEvent,
}

pub fn run(Arguments { trace, output, connection }: Arguments) -> Result<()> {
    connection.run_command(async |operator| {
        let (names, events) = tokio::try_join!(
            operator.list_names_by_component(),
            operator.list_trace_events(TraceId(trace))
        )?;
        let rows: Vec<_> = events
            .into_iter()
            .map(|(component, event)| EventRow { component, name: names.get(&component), event })
            .collect();
        output.print_report(&rows, |text| match rows.is_empty() {
            true => {
                text.add_line(format!("No log record, dead letter or watcher has trace={trace}."))
            }
            false => describe_events(text, &rows),
        })
    })
}

fn describe_events(text: &mut Text, rows: &[EventRow<'_>]) {
    text.add_header(&["TIME", "COMPONENT", "NAME", "EVENT", "DETAILS"]);
    for EventRow { component, name, event } in rows {
        let time =
            event.get_unix_time_us().map_or("now".into(), |time| format_time(time).to_string());
        let (kind, details) = match event {
            TraceEvent::Log(record) => {
                (format!("{:?}", record.level).to_lowercase(), record.message.clone())
            }
            TraceEvent::DeadLetter(letter) => {
                ("dead letter".into(), format!("{}: {}", letter.entry_point, letter.cause))
            }
            TraceEvent::Waiting { handler } => ("waiting".into(), format!("handler={handler}")),
        };
        text.add_row(&[&time, component, &name.map_or("-", String::as_str), &kind, &details]);
    }
}
