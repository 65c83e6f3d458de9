//! `vatwork check`

use std::{fs::File, path::PathBuf};

use anyhow::{Context, Result, ensure};
use vatwork_checker::{HistoryError, check_history};

use crate::output::OutputOptions;

#[derive(clap::Args)]
pub struct Arguments {
    /// A file written by `vatwork bench --history`
    history: PathBuf,
    #[command(flatten)]
    output: OutputOptions,
}

pub fn run(Arguments { history, output }: Arguments) -> Result<()> {
    let report = File::open(&history).map_err(HistoryError::from).and_then(check_history);
    let report = report.with_context(|| format!("cannot check history={history:?}"))?;
    let violation_count = report.get_violation_count();
    let mut object = serde_json::to_value(&report)?;
    object["violation_count"] = violation_count.into();
    output.print_report(&object, |text| {
        text.add_line(format_args!("Checked {} events", report.event_count));
        report.to_string().lines().for_each(|line| text.add_line(line));
    })?;
    ensure!(violation_count == 0, "the checker found violation_count={violation_count}");
    Ok(())
}
