//! `vatwork bench`

use anyhow::{Result, anyhow, ensure};
use vatwork_bench::{
    FaultKind, HubPlacement, Interface, Report, RunOptions,
    counters::{Counters, FanIn, FanInOptions, NoisyNeighbor, NoisyNeighborOptions},
    lifecycle::{Lifecycle, LifecycleOptions},
    run_workload,
    settlement::{Settlement, SettlementOptions},
};

use crate::output::OutputOptions;

#[derive(Clone, Copy, clap::ValueEnum)]
enum WorkloadName {
    /// Trades and single calls while the admin hub and other components are upgraded
    Settlement,
    /// Trades that each spawn a contract with a deadline, while hubs and accounts are upgraded
    Lifecycle,
    /// Calls to 6,000 components, each of which reads, adds, writes and replies
    Call,
    /// A calls B calls C, and the reply returns through all three
    Chain,
    /// Calls to one component
    Hub,
    /// Components in every shard, and clients, call one hub while it is upgraded
    FanIn,
    /// Calls to bystanders, beside each of several offending components in turn
    NoisyNeighbor,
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
    #[command(flatten, next_help_heading = "Lifecycle workload")]
    lifecycle: LifecycleOptions,
    /// The shard of the workload's hubs: `any`, a new `dedicated` one, or a number
    #[arg(long, value_name = "SHARD", default_value = "any", help_heading = "Load")]
    hub_placement: HubPlacement,
    #[command(flatten, next_help_heading = "Fan-in workload")]
    fan_in: FanInOptions,
    #[command(flatten, next_help_heading = "Noisy-neighbor workload")]
    noisy_neighbor: NoisyNeighborOptions,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let Arguments {
        workload,
        output,
        options,
        settlement,
        lifecycle,
        hub_placement,
        fan_in,
        noisy_neighbor,
    } = arguments;
    let report = match workload {
        WorkloadName::Settlement => {
            ensure!(
                options.load.interface == Interface::Grpc,
                "workload=settlement requires --interface grpc"
            );
            ensure!(
                !options.fault_options.faults.contains(&FaultKind::LoseShard),
                "workload=settlement uses every shard: use --faults lose-shard with another workload"
            );
            run_workload(Settlement::new(settlement, hub_placement), *options)
        }
        WorkloadName::Lifecycle => run_workload(Lifecycle::new(lifecycle, hub_placement), *options),
        WorkloadName::Call => run_workload(Counters::Call, *options),
        WorkloadName::Chain => run_workload(Counters::Chain, *options),
        WorkloadName::Hub => run_workload(Counters::Hub, *options),
        WorkloadName::FanIn => run_workload(FanIn::new(fan_in, hub_placement), *options),
        WorkloadName::NoisyNeighbor => run_workload(NoisyNeighbor::new(noisy_neighbor), *options),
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
