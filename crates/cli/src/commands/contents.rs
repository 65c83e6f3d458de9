//! `vatwork state` and `vatwork queue`

use std::io::{self, Write};

use anyhow::Result;
use serde_json::json;
use vatwork_client::{Cursor, PoisonEvent, QueuePage, QueuedEvent};

use crate::{
    connection::{ComponentOptions, resolve_component},
    output::{Text, escape_controls},
};

/// Of each event's arguments in the table.
const MAX_ARGUMENT_LENGTH: usize = 100;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    component: ComponentOptions,
    /// Stop after the page that reaches this many, and print a cursor. `state` has no default limit, and `queue` 1000
    #[arg(long, value_name = "COUNT")]
    limit: Option<usize>,
    /// Continue where an earlier command has stopped
    #[arg(long)]
    cursor: Option<Cursor>,
}

/// Prints one JSON document with a line for each record, and holds one page at a time. The timeout applies to each page.
pub fn run_state(Arguments { component: target, limit, cursor }: Arguments) -> Result<()> {
    let ComponentOptions { name, output, connection } = &target;
    let line_end = if output.json { "" } else { "\n" };
    connection.run_without_timeout(async |operator| {
        let component = connection.apply_timeout(resolve_component(operator, name)).await?;
        let (mut cursor, mut record_count) = (cursor.unwrap_or_default(), 0);
        let mut text = format!(r#"{{"component":"{component}","records":["#);
        loop {
            let page = connection.apply_timeout(operator.read_state(component, cursor)).await?;
            for record in &page.records {
                let separator = if record_count > 0 { "," } else { "" };
                text += &format!(
                    "{separator}{line_end}{}",
                    escape_controls(&serde_json::to_string(record)?)
                );
                record_count += 1;
            }
            io::stdout().write_all(std::mem::take(&mut text).as_bytes())?;
            match page.cursor {
                Some(next) if limit.is_none_or(|limit| record_count < limit) => cursor = next,
                next => {
                    return Ok(writeln!(
                        io::stdout(),
                        r#"{line_end}],"cursor":{}}}"#,
                        json!(next)
                    )?);
                }
            }
        }
    })
}

pub fn run_queue(Arguments { component: target, limit, cursor }: Arguments) -> Result<()> {
    target.run_command(async |operator, component| {
        let mut queue = operator.read_queue(component, cursor.unwrap_or_default()).await?;
        while let Some(cursor) =
            queue.cursor.take_if(|_| queue.events.len() < limit.unwrap_or(1000))
        {
            let page = operator.read_queue(component, cursor).await?;
            queue.events.extend(page.events);
            queue.cursor = page.cursor;
        }
        target.output.print_report(&queue, |text| describe_queue(text, &target.name, &queue))
    })
}

fn describe_queue(text: &mut Text, name: &str, queue: &QueuePage) {
    text.add_line(format_args!("{name} has {} queued events.", queue.queued_event_count));
    if let Some(PoisonEvent { trap, cause, event }) = &queue.poison_event {
        text.add_line(format_args!("It is stopped by this one: {cause}"));
        add_events(text, std::slice::from_ref(event));
        text.add_line("");
        text.add_line(format_args!(
            "To turn it into a dead letter: vatwork resume {name} --skip={trap}"
        ));
    }
    if queue.events.len() > usize::from(queue.poison_event.is_some()) {
        add_events(text, &queue.events);
    }
    if let Some(cursor) = &queue.cursor {
        text.add_line(format_args!("More events follow: --cursor {cursor}"));
    }
}

fn add_events(text: &mut Text, events: &[QueuedEvent]) {
    text.add_header(&["KIND", "ENTRY POINT", "TARGET", "SENDER", "TRACE", "ARGUMENTS"]);
    for QueuedEvent { kind, entry_point, sender, target, trace, arguments } in events {
        let arguments = match arguments.as_ref().map(|json| json.get()) {
            Some(json) if json.chars().nth(MAX_ARGUMENT_LENGTH).is_some() => {
                format!("{json:.MAX_ARGUMENT_LENGTH$}... (see --json)")
            }
            json => json.unwrap_or("-").to_owned(),
        };
        let [target, sender] = [target, sender].map(|text| text.as_deref().unwrap_or("-"));
        let trace = trace.map_or("-".to_owned(), |trace| trace.to_string());
        text.add_row(&[
            &format!("{kind:?}").to_lowercase(),
            entry_point,
            &target,
            &sender,
            &trace,
            &arguments,
        ]);
    }
}
