//! `vatwork check`

use std::{fs::File, path::PathBuf};

use anyhow::{Context, Result, ensure};
use vatwork_checker::{HistoryError, check_history};

#[derive(clap::Args)]
pub struct Arguments {
    /// A file written by `vatwork bench --history`
    history: PathBuf,
    /// Print the verdicts as one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run(Arguments { history, json }: Arguments) -> Result<()> {
    let report = File::open(&history).map_err(HistoryError::from).and_then(check_history);
    let report = report.with_context(|| format!("cannot check history={history:?}"))?;
    let violation_count = report.get_violation_count();
    if json {
        let mut object = serde_json::to_value(&report)?;
        object["violation_count"] = violation_count.into();
        println!("{object}");
    } else {
        print!("Checked {} events\n{report}", report.event_count);
    }
    ensure!(violation_count == 0, "the checker found violation_count={violation_count}");
    Ok(())
}
