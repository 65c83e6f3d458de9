//! `vatwork bench`

use anyhow::{Result, anyhow, ensure};
use vatwork_bench::{
    Interface, Report, RunOptions,
    counters::Counters,
    run_workload,
    settlement::{Settlement, SettlementOptions},
};

use crate::output::OutputOptions;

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
    #[command(flatten)]
    output: OutputOptions,
    #[command(flatten)]
    options: Box<RunOptions>,
    #[command(flatten, next_help_heading = "Settlement workload")]
    settlement: SettlementOptions,
}

pub fn run(Arguments { workload, output, options, settlement }: Arguments) -> Result<()> {
    let report = match workload {
        WorkloadName::Settlement => {
            ensure!(
                options.load.interface == Interface::Grpc,
                "workload=settlement requires --interface grpc"
            );
            run_workload(Settlement::new(settlement), *options)
        }
        WorkloadName::Call => run_workload(Counters::Call, *options),
        WorkloadName::Chain => run_workload(Counters::Chain, *options),
        WorkloadName::Hub => run_workload(Counters::Hub, *options),
    };
    print_run_report(report?, &output)
}

/// Prints the report of a failed run too, before returning its failure.
pub fn print_run_report(report: Option<Report>, output: &OutputOptions) -> Result<()> {
    let Some(report) = report else { return Ok(()) };
    output.print_report(&report, |text| {
        format!("\n{report}").lines().for_each(|line| text.add_line(line))
    })?;
    report.failure.map_or(Ok(()), |failure| Err(anyhow!(failure)))
}
