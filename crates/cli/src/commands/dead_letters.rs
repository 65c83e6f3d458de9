//! `vatwork dead-letters`

use anyhow::Result;
use serde_json::json;
use vatwork_client::{Operator, collect_pages};
use vatwork_types::{ComponentId, inspect::DeadLetter};

use crate::{connection::ComponentOptions, output::format_time};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    component: ComponentOptions,
    /// Deliver this dead letter as a new message
    #[arg(long, value_name = "SEQUENCE", conflicts_with_all = ["discard", "after", "limit"])]
    redeliver: Option<u64>,
    /// Delete this dead letter
    #[arg(long, value_name = "SEQUENCE", conflicts_with_all = ["after", "limit"])]
    discard: Option<u64>,
    /// Delete every dead letter of the component
    #[arg(long, conflicts_with_all = ["redeliver", "discard", "after", "limit"])]
    discard_all: bool,
    /// List the dead letters after this one
    #[arg(long, value_name = "SEQUENCE")]
    after: Option<u64>,
    /// List at most this many
    #[arg(long, default_value_t = 1000)]
    limit: usize,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let output = &arguments.component.output;
    arguments.component.run_command(async |operator, component| {
        let (action, sequence) = if let Some(sequence) = arguments.redeliver {
            operator.redeliver_dead_letter(component, sequence).await?;
            ("redelivered", sequence)
        } else if let Some(sequence) = arguments.discard {
            operator.discard_dead_letter(component, sequence).await?;
            ("discarded", sequence)
        } else if arguments.discard_all {
            let count = discard_all_letters(operator, component).await?;
            let report = json!({"component": component, "discarded_count": count});
            return output.print_summary(&report, format_args!("Discarded {count} dead letters"));
        } else {
            return print_dead_letters(&arguments, operator, component).await;
        };
        let report = json!({"component": component, action: sequence});
        output.print_summary(&report, format_args!("Dead letter {sequence} was {action}"))
    })
}

/// Returns the number of discarded letters.
async fn discard_all_letters(operator: &Operator, component: ComponentId) -> Result<usize> {
    let (mut count, mut last_sequence) = (0, None);
    loop {
        let page = operator.list_dead_letters(component, last_sequence).await?;
        let Some(last) = page.last() else { return Ok(count) };
        (count, last_sequence) = (count + page.len(), Some(last.sequence));
        let discards =
            page.iter().map(|letter| operator.discard_dead_letter(component, letter.sequence));
        futures::future::try_join_all(discards).await?;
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
