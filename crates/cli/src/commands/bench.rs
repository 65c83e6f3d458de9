//! `vatwork bench`

use anyhow::{Result, anyhow};
use vatwork_bench::{
    RunOptions,
    counters::Counters,
    run_workload,
    settlement::{Settlement, SettlementOptions},
    workload::Workload,
};

#[derive(Clone, Copy, clap::ValueEnum)]
enum WorkloadName {
    /// Trades and single calls while the admin hub and other components are upgraded
    Settlement,
    /// Calls to 6,000 components, each of which reads, adds, writes and replies
    Call,
    /// A calls B calls C, and the reply returns through all three
    Chain,
    /// Calls to one component
    Hub,
}

#[derive(clap::Args)]
pub struct Arguments {
    workload: WorkloadName,
    /// Print the report as one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    options: Box<RunOptions>,
    #[command(flatten, next_help_heading = "Settlement workload")]
    settlement: SettlementOptions,
}

pub fn run(Arguments { workload, json, options, settlement }: Arguments) -> Result<()> {
    match workload {
        WorkloadName::Settlement => {
            run_and_print_report(Settlement::new(settlement), *options, json)
        }
        WorkloadName::Call => run_and_print_report(Counters::Call, *options, json),
        WorkloadName::Chain => run_and_print_report(Counters::Chain, *options, json),
        WorkloadName::Hub => run_and_print_report(Counters::Hub, *options, json),
    }
}

/// Prints the report of a failed run too, before returning its failure.
pub fn run_and_print_report(
    workload: impl Workload,
    options: RunOptions,
    json: bool,
) -> Result<()> {
    let Some(report) = run_workload(workload, options)? else { return Ok(()) };
    if json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        print!("\n{report}");
    }
    report.failure.map_or(Ok(()), |failure| Err(anyhow!(failure)))
}
