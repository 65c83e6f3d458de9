//! Sets a run up and tears it down: its directory, history, cluster and signal handlers.

mod coordinator;
pub mod faults;
mod forgery;
mod load_token;
pub mod progress;
pub mod ramp;
mod remote_generators;
pub mod settling;
mod spare_shards;
mod target;
mod worker_pool;

use std::{fs::File, path::Path, sync::Arc, thread::available_parallelism, time::Instant};

use anyhow::{Context as _, Error, Result, ensure};
use tokio::{
    net::TcpListener,
    signal::unix::{SignalKind, signal},
};
use vatwork_client::ClientConfig;

use crate::{
    FaultKind, Interface, Report, RunOptions,
    run::{
        coordinator::Coordinator,
        load_token::{LoadToken, derive_load_config},
        progress::Progress,
        remote_generators::join_run,
        spare_shards::MIN_NODE_COUNT,
        target::LocalTarget,
        worker_pool::block_on,
    },
    workload::{
        Clock, LoadOptions, SessionPlacement, Workload, context::Environment, recorder::History,
    },
};

/// Each thread has its own connections, so fewer threads give the nodes larger batches.
const MESSAGES_PER_SECOND_PER_THREAD: f64 = 50_000.0;
const CONCURRENCY_PER_THREAD: u32 = 1024;

#[derive(Debug, thiserror::Error)]
#[error("interrupted by a signal")]
struct Interrupted;

/// Runs `workload`. Returns `None` in a process that joined another's run. If a run on a local
/// cluster fails, its directory is kept.
pub fn run_workload<W: Workload>(workload: W, mut options: RunOptions) -> Result<Option<Report>> {
    ensure!(
        options.fault_options.faults.is_empty() || options.node_count >= 3,
        "--faults requires at least 3 nodes, but nodes={}",
        options.node_count
    );
    ensure!(
        options.fault_options.faults.is_empty() || options.load.interface != Interface::Http,
        "--faults requires calls that can be repeated: use --interface http-keyed or grpc"
    );
    ensure!(
        !options.fault_options.faults.contains(&FaultKind::LoseShard)
            || (options.node_count >= MIN_NODE_COUNT
                && options.load.sessions == SessionPlacement::TargetShard),
        "--faults lose-shard requires at least {MIN_NODE_COUNT} nodes, and --sessions target-shard"
    );
    if options.load.concurrency.is_none() {
        options.load.rate.get_or_insert(workload.get_default_rate(options.load.scale));
        options.load.burst_size.get_or_insert(workload.get_default_burst_size(options.load.seed));
    }
    let parent = options.data_directory.clone().unwrap_or_else(std::env::temp_dir);
    let mut directory = std::fs::create_dir_all(&parent)
        .and_then(|()| tempfile::Builder::new().prefix("vatwork-bench-").tempdir_in(&parent))
        .with_context(|| format!("cannot create a directory in data_directory={parent:?}"))?;
    let clock = Clock::new(Instant::now(), 0);
    let progress = Progress::new(clock);

    // Handling the signals makes destructors run, which stop the nodes and delete their data.
    let result = block_on(async {
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        tokio::select! {
            biased;
            _ = interrupt.recv() => Err(Interrupted.into()),
            _ = terminate.recv() => Err(Interrupted.into()),
            result = run_in_directory(workload.into(), &options, directory.path(), clock, progress.clone()) => result,
        }
    });
    progress.finish();
    let has_failed = match &result {
        Ok(report) => report.as_ref().is_some_and(|report| report.failure.is_some()),
        Err(error) => options.config.is_none() && !error.is::<Interrupted>(),
    };
    if has_failed && directory.path().read_dir()?.next().is_some() {
        directory.disable_cleanup(true);
        eprintln!("The files of the failed run are kept in {:?}", directory.path());
    }
    result
}

async fn run_in_directory<W: Workload>(
    workload: Arc<W>,
    options: &RunOptions,
    directory: &Path,
    clock: Clock,
    progress: Progress,
) -> Result<Option<Report>> {
    // Every output is opened first, so that a bad path or address does not waste a run.
    let create_plot_file =
        |path| File::create(path).with_context(|| format!("cannot create report={path:?}"));
    let plot_file = options.report.as_ref().map(create_plot_file).transpose()?;
    let history = History::create(options.history.as_ref().unwrap_or(&directory.join("history")))?;
    let mut listener = None;
    if let Some(address) = &options.listen {
        let result = TcpListener::bind(address).await;
        listener = Some(result.with_context(|| format!("cannot listen at address={address:?}"))?);
    }
    let (target, config_path) = match &options.config {
        Some(path) => (None, path.clone()),
        None => {
            progress.print_line(&format!("Starting {} nodes", options.node_count));
            let target = LocalTarget::start(options, directory)?;
            let config_path = target.cluster.get_client_config_path();
            (Some(target), config_path)
        }
    };
    let config = Arc::new(ClientConfig::load(&config_path)?);
    if let Some(address) = &options.join {
        return join_run(workload, config, address, history, progress).await.map(|()| None);
    }

    let load_token = LoadToken::create(config, &progress).await?;
    let config = derive_load_config(&load_token.operator_config, load_token.nonce);
    let thread_count = choose_thread_count(&options.load, options.generator_count);
    let worker_count = thread_count * options.generator_count;
    let environment =
        Environment { config, options: options.load.clone().into(), clock, progress, worker_count };
    let target = target.as_ref();
    let fault_options = &options.fault_options;
    let coordinator =
        Coordinator { workload, environment, thread_count, target, fault_options, directory };
    let result = tokio::select! {
        error = wait_for_crash(target) => Err(error),
        report = coordinator.run_phases(history, listener.zip(Some(&load_token)), plot_file) => report.map(Some),
    };
    if target.is_none() {
        load_token.revoke().await;
    }
    result
}

async fn wait_for_crash(target: Option<&LocalTarget>) -> Error {
    match target {
        Some(target) => target.wait_for_crash().await,
        None => std::future::pending().await,
    }
}

fn choose_thread_count(options: &LoadOptions, generator_count: u32) -> u32 {
    let total = match options.concurrency {
        Some(concurrency) => concurrency.div_ceil(CONCURRENCY_PER_THREAD),
        None => (options.rate.unwrap_or(0.0) / MESSAGES_PER_SECOND_PER_THREAD).ceil() as u32,
    };
    let core_count = available_parallelism().map_or(1, |count| count.get() as u32);
    options.thread_count.unwrap_or(total.div_ceil(generator_count).clamp(1, core_count.div_ceil(2)))
}
