//! `vatwork audit`

use anyhow::Result;
use vatwork_types::control::AuditRecord;

use crate::{
    connection::ConnectionOptions,
    output::{OutputOptions, format_time},
};

#[derive(clap::Args)]
pub struct Arguments {
    /// Print the records after this one
    #[arg(long, value_name = "SEQUENCE")]
    after: Option<u64>,
    #[command(flatten)]
    output: OutputOptions,
    #[command(flatten)]
    connection: ConnectionOptions,
}

pub fn run(Arguments { mut after, output, connection }: Arguments) -> Result<()> {
    connection.run_without_timeout(async |operator| {
        loop {
            let page = connection.apply_timeout(operator.list_audit_records(after)).await?;
            let Some(last_record) = page.last() else { return Ok(()) };
            after = Some(last_record.sequence);
            page.iter()
                .try_for_each(|record| output.print_summary(record, format_record(record)))?;
        }
    })
}

fn format_record(record: &AuditRecord) -> String {
    let AuditRecord { sequence, unix_time_us, token, token_label, action } = record;
    format!("{sequence:4} {} token={token} ({token_label}) {action}", format_time(*unix_time_us))
}
