//! `vatwork demo`: the settlement workload at a small scale, with one node killed under load.

use std::{path::PathBuf, time::Duration};

use anyhow::Result;
use vatwork_bench::{FaultKind, FaultOptions, RunOptions, run_workload, settlement::Settlement};

use super::bench::print_run_report;
use crate::output::OutputOptions;

const HEADLINE_KEYS: [&str; 6] = [
    "bystander_worst_p99_ms",
    "hub_caller_worst_p99_ms",
    "hub_pause_ms",
    "upgrade_rejection_count",
    "retry_count",
    "storm_recovery_s",
];

#[derive(clap::Args)]
pub struct Arguments {
    /// Draw latency over time as an SVG file
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Seed of the trades [default: random]
    #[arg(long)]
    seed: Option<u64>,
    #[command(flatten)]
    output: OutputOptions,
}

pub fn run(Arguments { report, seed, output }: Arguments) -> Result<()> {
    eprintln!(
        "Settling trades on three local nodes. Under load, the admin hub is upgraded in place,\n\
         and then a node is killed. Everything that is observed goes through the checker.\n"
    );
    // The workload upgrades the hub after 3.6 s of the 12.
    let fault_options = FaultOptions {
        faults: vec![FaultKind::Kill],
        fault_delay: Duration::from_secs(8),
        fault_duration: Duration::from_secs(3),
        fault_interval: Duration::from_millis(1500),
    };
    let mut options = RunOptions { report, fault_options, ..RunOptions::default() };
    options.load.duration = Duration::from_secs(12);
    options.load.scale = 0.02;
    options.load.rate = Some(5000.0);
    options.load.seed = seed.unwrap_or(options.load.seed);

    let mut report =
        run_workload(Settlement::new(Default::default(), Default::default()), options)?;
    if let Some(report) = report.as_mut().filter(|_| !output.json) {
        report.retain_figures(&HEADLINE_KEYS);
    }
    print_run_report(report, &output)
}
