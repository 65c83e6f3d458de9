//! Measures the CPU time of a leader's thread with the production kernel, engine and state store,
//! but without replication and sockets. Run `scripts/build-components` first, and pin the process to
//! one core, so that the other threads evict the measured thread's CPU caches as a node's do.

mod cluster;
mod node;
mod workloads;

use clap::{Parser, ValueEnum};
use rustix::time::ClockId;

use crate::{cluster::Cluster, node::read_cpu_time};

#[global_allocator]
static ALLOCATOR: vatwork_allocator::Jemalloc = vatwork_allocator::Jemalloc;

#[derive(Clone, Copy, ValueEnum)]
enum Workload {
    Storm,
    Hub,
    LargeHub,
    Call,
    Chain,
    References,
    Exits,
    Compile,
}

#[derive(Parser)]
#[command(about)]
struct Options {
    workload: Workload,
    #[arg(long, default_value_t = 3)]
    run_count: u64,
    /// Multiplies the number of accounts, or of calls.
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
}

fn main() {
    let Options { workload, run_count, scale } = Options::parse();
    match workload {
        Workload::Storm => workloads::measure_storms(run_count, scale),
        Workload::Hub => workloads::measure_calls(run_count, scale, 1, 1),
        Workload::LargeHub => workloads::measure_large_hub(run_count, scale),
        Workload::Call => workloads::measure_calls(run_count, scale, 2000, 1),
        Workload::Chain => workloads::measure_calls(run_count, scale, 2000, 3),
        Workload::References => workloads::measure_references(run_count, scale),
        Workload::Exits => workloads::measure_exits(run_count, scale),
        Workload::Compile => workloads::measure_compilations(run_count),
    }
}

/// The CPU time of each node's thread and of both nodes' storage threads, and the log's length.
fn read_totals(cluster: &Cluster) -> [f64; 4] {
    let read_thread_time = || read_cpu_time(ClockId::ThreadCPUTime);
    let (leader_time, log_bytes) =
        cluster.measured_node.run_job(move |node| (read_thread_time(), node.log_bytes));
    let other_time = cluster.other_node.run_job(move |_| read_thread_time());
    let storage_time = read_cpu_time(ClockId::ProcessCPUTime)
        .saturating_sub(leader_time + other_time + read_thread_time());
    let [leader_us, other_us, storage_us] =
        [leader_time, other_time, storage_time].map(|time| time.as_secs_f64() * 1e6);
    [leader_us, other_us, storage_us, log_bytes as f64]
}

/// Prints what `run` costs for each of `unit_count` units.
fn measure_cpu_time(
    cluster: &mut Cluster,
    unit: &str,
    unit_count: u64,
    run: impl FnOnce(&mut Cluster),
) {
    let start = read_totals(cluster);
    run(cluster);
    let end = read_totals(cluster);
    let [leader_us, other_us, storage_us, log_bytes] =
        std::array::from_fn(|index| (end[index] - start[index]) / unit_count as f64);
    println!(
        "per {unit}: leader_us={leader_us:.2} storage_us={storage_us:.2} log_bytes={log_bytes:.0} \
         other_leaders_us={other_us:.2}"
    );
}
