//! `vatwork logs`

use std::time::Duration;

use anyhow::Result;
use vatwork_types::inspect::LogRecord;

use crate::{
    connection::{ComponentOptions, resolve_component},
    output::format_time,
};

const FOLLOW_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    component: ComponentOptions,
    /// Keep printing new records
    #[arg(long, short)]
    follow: bool,
    /// Print only the records with this trace ID
    #[arg(long, value_name = "ID")]
    trace: Option<u64>,
}

pub fn run(Arguments { component, follow, trace }: Arguments) -> Result<()> {
    let ComponentOptions { name, output, connection } = component;
    connection.run_without_timeout(async |operator| {
        let component = connection.apply_timeout(resolve_component(operator, &name)).await?;
        let mut after = None;
        loop {
            let page = connection.apply_timeout(operator.list_logs(component, after)).await?;
            match page.last() {
                Some(record) => after = Some(record.sequence),
                None if follow => tokio::time::sleep(FOLLOW_INTERVAL).await,
                None => return Ok(()),
            }
            page.iter()
                .filter(|record| trace.is_none_or(|trace| record.trace.0 == trace))
                .try_for_each(|record| output.print_summary(record, format_record(record)))?;
        }
    })
}

fn format_record(record: &LogRecord) -> String {
    let LogRecord { unix_time_us, incarnation, trace, level, message, .. } = record;
    let (time, level) = (format_time(*unix_time_us), format!("{level:?}").to_uppercase());
    format!("{time} {level:5} incarnation={incarnation} trace={trace} {message}")
}
