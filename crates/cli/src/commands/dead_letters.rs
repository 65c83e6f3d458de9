//! `vatwork dead-letters`

use anyhow::{Context, Result};
use serde::Serialize;
use serde_json::json;
use vatwork_api::json::JsonBody;
use vatwork_client::{Operator, collect_pages};
use vatwork_types::{
    ComponentId,
    inspect::{DeadLetter, DeadLetterDetails},
};

use crate::{
    connection::{ComponentOptions, ConnectionOptions, resolve_component},
    output::format_time,
};

/// The number of `Admin` calls that `--redeliver-all` and `--discard-all` keep in flight.
const BATCH_LENGTH: usize = 1024;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    component: ComponentOptions,
    #[command(flatten)]
    action: ActionArguments,
    /// List the dead letters after this one
    #[arg(long, value_name = "SEQUENCE")]
    after: Option<u64>,
    /// List at most this many
    #[arg(long, default_value_t = 1000)]
    limit: usize,
}

#[derive(clap::Args)]
#[group(multiple = false, conflicts_with_all = ["after", "limit"])]
struct ActionArguments {
    /// Print this dead letter with its sender and arguments
    #[arg(long, value_name = "SEQUENCE")]
    show: Option<u64>,
    /// Deliver this dead letter as a new message
    #[arg(long, value_name = "SEQUENCE")]
    redeliver: Option<u64>,
    /// Deliver every current dead letter of the component once, oldest first
    #[arg(long)]
    redeliver_all: bool,
    /// Delete this dead letter
    #[arg(long, value_name = "SEQUENCE")]
    discard: Option<u64>,
    /// Delete every current dead letter of the component
    #[arg(long)]
    discard_all: bool,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let Arguments { component: target, action, .. } = &arguments;
    if action.redeliver_all || action.discard_all {
        return process_all_letters(target, action.redeliver_all);
    }
    target.run_command(async |operator, component| {
        let (action, sequence) = if let Some(sequence) = action.redeliver {
            operator.redeliver_dead_letters(component, &[sequence]).await?;
            ("redelivered", sequence)
        } else if let Some(sequence) = action.discard {
            operator.discard_dead_letters(component, &[sequence]).await?;
            ("discarded", sequence)
        } else if let Some(sequence) = action.show {
            return print_details(target, operator.get_dead_letter(component, sequence).await?);
        } else {
            return print_dead_letters(&arguments, operator, component).await;
        };
        let report = json!({"component": component, action: sequence});
        target.output.print_summary(&report, format_args!("Dead letter {sequence} was {action}"))
    })
}

/// Redelivers or discards all letters. They are listed first, because one that fails again becomes
/// a new letter. A refusal stops no other letter. The timeout applies to each request.
fn process_all_letters(target: &ComponentOptions, is_redelivery: bool) -> Result<()> {
    let ComponentOptions { name, output, connection } = target;
    connection.run_without_timeout(async |operator| {
        let component = connection.apply_timeout(resolve_component(operator, name)).await?;
        let sequences = list_sequences(connection, operator, component).await?;
        let (mut refused_count, mut first_refusal) = (0, None);
        for batch in sequences.chunks(BATCH_LENGTH) {
            let request = async {
                match is_redelivery {
                    true => operator.try_redeliver_dead_letters(component, batch).await,
                    false => operator.try_discard_dead_letters(component, batch).await,
                }
            };
            let refusals = connection.apply_timeout(request).await?;
            refused_count += refusals.len();
            first_refusal = first_refusal.or(refusals.into_iter().next());
        }
        let count = sequences.len() - refused_count;
        let (action, key) = match is_redelivery {
            true => ("Redelivered", "redelivered_count"),
            false => ("Discarded", "discarded_count"),
        };
        let report = json!({"component": component, key: count});
        output.print_summary(&report, format_args!("{action} {count} dead letters"))?;
        let Some((sequence, error)) = first_refusal else { return Ok(()) };
        Err(error).context(format!(
            "refused_count={refused_count} dead letters were refused; the first has sequence={sequence}"
        ))
    })
}

async fn list_sequences(
    connection: &ConnectionOptions,
    operator: &Operator,
    component: ComponentId,
) -> Result<Vec<u64>> {
    let mut sequences = Vec::new();
    loop {
        let request = operator.list_dead_letters(component, sequences.last().copied());
        let page = connection.apply_timeout(request).await?;
        if page.is_empty() {
            return Ok(sequences);
        }
        sequences.extend(page.iter().map(|letter| letter.sequence));
    }
}

async fn print_dead_letters(
    arguments: &Arguments,
    operator: &Operator,
    component: ComponentId,
) -> Result<()> {
    let fetch_page = |last: Option<&DeadLetter>| {
        operator
            .list_dead_letters(component, last.map(|letter| letter.sequence).or(arguments.after))
    };
    let mut letters = collect_pages(arguments.limit.saturating_add(1), fetch_page).await?;
    if letters.len() > arguments.limit {
        letters.truncate(arguments.limit);
        eprintln!("note: more dead letters follow; list them with --after or --limit");
    }
    arguments.component.output.print_report(&letters, |text| {
        text.add_header(&["SEQUENCE", "TIME", "TRACE", "ENTRY POINT", "CAUSE"]);
        for DeadLetter { sequence, unix_time_us, trace, entry_point, cause, .. } in &letters {
            text.add_row(&[sequence, &format_time(*unix_time_us), trace, entry_point, cause]);
        }
    })
}

fn print_details(target: &ComponentOptions, details: DeadLetterDetails) -> Result<()> {
    #[derive(Serialize)]
    struct Report {
        #[serde(flatten)]
        summary: DeadLetter,
        sender: Option<String>,
        arguments: JsonBody,
    }
    let DeadLetterDetails { summary, sender, arguments } = details;
    let report = Report { summary, sender, arguments: JsonBody::from_value(&arguments)? };
    target.output.print_report(&report, |text| {
        let Report { summary, sender, arguments } = &report;
        text.add_row(&[&"Time", &format_time(summary.unix_time_us)]);
        text.add_row(&[&"Trace", &summary.trace]);
        text.add_row(&[&"Entry point", &summary.entry_point]);
        text.add_row(&[&"Cause", &summary.cause]);
        match sender {
            Some(sender) => {
                text.add_row(&[&"Sender", sender]);
                text.add_row(&[&"Arguments", arguments]);
            }
            None => text.add_row(&[&"Context", arguments]),
        }
    })
}
