//! Runs a range of seeds in parallel, and reports the failures and the paths that were reached.

use std::{
    cell::RefCell,
    num::{NonZero, ParseIntError},
    ops::Range,
    panic,
    process::ExitCode,
    thread,
    time::{Duration, Instant},
};

use clap::{Parser, ValueEnum};
use parking_lot::Mutex;
use vatwork_sim::{
    Coverage, RunOptions, RunReport,
    isolation::{Offence, run_offence},
    run_seed,
};

#[global_allocator]
static ALLOCATOR: vatwork_allocator::Jemalloc = vatwork_allocator::Jemalloc;

const MAX_SUMMARY_CHARACTERS: usize = 200;

thread_local! {
    static PANIC_MESSAGE: RefCell<String> = const { RefCell::new(String::new()) };
}

/// Simulates Vatwork clusters under faults. A seed reproduces its run exactly.
#[derive(Parser)]
struct Options {
    /// One seed, or the range START..END.
    #[arg(value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// Defaults to the number of cores.
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    /// Start no further seed after this many have failed.
    #[arg(long, default_value = "10")]
    max_failures: NonZero<usize>,
    /// Print every fault, request, commit and log event of the first seed.
    #[arg(long)]
    trace: bool,
    /// Run only the seeds that take a backup, with a backup token instead of the operator's.
    #[arg(long, conflicts_with = "isolation")]
    backup_token: bool,
    /// Move components between shards throughout each run.
    #[arg(long, conflicts_with = "isolation")]
    moves: bool,
    /// Like --moves, but with automatic placement in each run, and few requested moves.
    #[arg(long, conflicts_with = "isolation")]
    automatic_moves: bool,
    /// Append each delivery to a stream, and consume that throughout each run.
    #[arg(long, conflicts_with = "isolation")]
    streams: bool,
    /// Run only the seeds that destroy the majority of a group, on a cluster in which some shards survive.
    #[arg(long, conflicts_with = "isolation")]
    partial_data_loss: bool,
    /// Check isolation instead: run these offences, or all, beside bystanders.
    #[arg(long, value_name = "OFFENCE", num_args = 0.., value_delimiter = ',', conflicts_with_all = ["trace", "max_failures"])]
    isolation: Option<Vec<Offence>>,
    /// Multiply the work of each offence.
    #[arg(long, default_value = "1", requires = "isolation")]
    scale: NonZero<u64>,
}

fn parse_seeds(text: &str) -> Result<Range<u64>, ParseIntError> {
    match text.split_once("..") {
        Some((start, end)) => Ok(start.parse()?..end.parse()?),
        None => text.parse().map(|seed: u64| seed..seed.saturating_add(1)),
    }
}

#[derive(Default)]
struct Totals {
    passed_count: u64,
    failed_seeds: Vec<u64>,
    simulated_time: Duration,
    event_counts: Coverage,
    seed_counts: Coverage,
}

impl Totals {
    fn add_report(&mut self, report: &RunReport) {
        self.passed_count += 1;
        self.simulated_time += report.simulated_time;
        self.event_counts.add_counts(&report.coverage);
        report.coverage.0.keys().for_each(|path| self.seed_counts.add_count(path, 1));
    }

    fn print_summary(&mut self, elapsed: Duration) {
        println!("{:>9} {:>11}  path", "seeds", "events");
        for (path, event_count) in &self.event_counts.0 {
            println!("{:>9} {event_count:>11}  {path}", self.seed_counts.0[path]);
        }
        self.failed_seeds.sort_unstable();
        println!(
            "passed_count={} failed_seeds={:?} simulated_s={} elapsed_s={:.1}",
            self.passed_count,
            self.failed_seeds,
            self.simulated_time.as_secs(),
            elapsed.as_secs_f64()
        );
    }
}

fn run_seeds(
    seeds: &Mutex<Range<u64>>,
    options: RunOptions,
    totals: &Mutex<Totals>,
    max_failures: usize,
) {
    let take_seed =
        || seeds.lock().next().filter(|_| totals.lock().failed_seeds.len() < max_failures);
    while let Some(seed) = take_seed() {
        match panic::catch_unwind(|| run_seed(seed, options)) {
            Ok(report) => totals.lock().add_report(&report),
            Err(_) => {
                println!("seed={seed} failed: {:.MAX_SUMMARY_CHARACTERS$}", PANIC_MESSAGE.take());
                totals.lock().failed_seeds.push(seed);
            }
        }
    }
}

/// Prints a line for each run, and for a single run one for each bystander too.
fn run_offences(offences: &[Offence], seeds: Range<u64>, scale: u64, thread_count: usize) -> bool {
    let offences = if offences.is_empty() { Offence::value_variants() } else { offences };
    let is_single = offences.len() == 1 && seeds.end.checked_sub(seeds.start) == Some(1);
    let runs = offences.iter().flat_map(|&offence| seeds.clone().map(move |seed| (offence, seed)));
    let (runs, has_passed) = (Mutex::new(runs), Mutex::new(true));
    let take_run = || runs.lock().next();
    run_on_threads(thread_count, || {
        while let Some((offence, seed)) = take_run() {
            let report = run_offence(offence, seed, scale);
            let text = if is_single { format!("{report:#}") } else { report.to_string() };
            let name = offence.to_possible_value().expect("no offence is skipped");
            println!("{} seed={seed} {text}", name.get_name());
            *has_passed.lock() &= report.list_violations().is_empty();
        }
    });
    has_passed.into_inner()
}

fn run_on_threads(thread_count: usize, run_thread: impl Fn() + Sync) {
    thread::scope(|scope| (0..thread_count).for_each(|_| _ = scope.spawn(&run_thread)));
}

fn main() -> ExitCode {
    let arguments = Options::parse();
    let options = RunOptions {
        prints_trace: arguments.trace,
        uses_backup_token: arguments.backup_token,
        has_partial_data_loss: arguments.partial_data_loss,
        has_moves: arguments.moves || arguments.automatic_moves,
        has_automatic_moves: arguments.automatic_moves,
        has_streams: arguments.streams,
    };
    let Options { seeds, threads, max_failures, trace, isolation, scale, .. } = arguments;
    let thread_count = threads.or(thread::available_parallelism().ok()).map_or(1, NonZero::get);
    if let Some(offences) = isolation {
        let has_passed = run_offences(&offences, seeds, scale.get(), thread_count);
        return if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE };
    }
    let (start_time, mut totals) = (Instant::now(), Mutex::new(Totals::default()));
    if trace || seeds.end.checked_sub(seeds.start) == Some(1) {
        totals.get_mut().add_report(&run_seed(seeds.start, options));
    } else {
        panic::set_hook(Box::new(|info| {
            PANIC_MESSAGE.set(info.payload_as_str().unwrap_or_default().replace('\n', " "));
        }));
        let seeds = Mutex::new(seeds);
        run_on_threads(thread_count, || run_seeds(&seeds, options, &totals, max_failures.get()));
    }
    let totals = totals.get_mut();
    totals.print_summary(start_time.elapsed());
    if totals.failed_seeds.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
