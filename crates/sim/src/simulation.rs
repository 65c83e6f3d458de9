//! One run: random operations under random faults, then recovery, teardown and the final checks.

use std::{rc::Rc, time::Duration};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tracing_subscriber::{
    filter::{LevelFilter, Targets},
    layer::SubscriberExt,
};
use vatwork_types::{MonotonicTime, control::ControlRequest};

use crate::{
    backup::run_backup,
    cluster::{Cluster, ClusterConfig},
    consumer::run_consumer,
    coverage::{Coverage, EventCounter},
    faults::FaultInjector,
    invariants::{audit_reference_counts, find_replica_difference},
    program::Modules,
    rollout::run_rollout,
    scenario::Scenario,
    workload::{Workload, run_takeovers},
};

/// How often the clients resend everything that is unanswered, through another node.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(2);
pub(crate) const BACKUP_TASK_NAME: &str = "backup";
const TAKEOVER_INTERVAL_STEP_COUNT: u32 = 50;
const TASK_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// What a run without a violation did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RunReport {
    /// A hash of the time and content of every packet.
    pub fingerprint: u64,
    pub simulated_time: Duration,
    pub coverage: Coverage,
}

#[derive(Clone, Copy, Default)]
pub struct RunOptions {
    /// Every fault, request, commit and log event goes to standard output.
    pub prints_trace: bool,
    /// The first cluster's backup uses a backup token. A seed without a backup is skipped.
    pub uses_backup_token: bool,
    /// The cluster has enough nodes and shards that some survive a data loss, and can have seen the
    /// lost commits. A seed without a data loss is skipped.
    pub has_partial_data_loss: bool,
    /// Components move between shards throughout the run.
    pub has_moves: bool,
    /// With `has_moves`: every run has automatic placement, and lasts long enough for its moves.
    pub has_automatic_moves: bool,
    /// Each delivery appends an event, which a consumer reads.
    pub has_streams: bool,
}

/// Runs the simulation that `seed` determines, and panics at the first violation.
pub fn run_seed(seed: u64, options: RunOptions) -> RunReport {
    let prints_trace = options.prints_trace;
    let event_counter = EventCounter::default();
    let printer =
        tracing_subscriber::fmt::layer().without_time().with_ansi(false).with_target(false);
    let subscriber = tracing_subscriber::registry()
        .with(prints_trace.then_some(printer))
        .with(event_counter.clone())
        .with(
            Targets::new()
                .with_default(if prints_trace { LevelFilter::TRACE } else { LevelFilter::INFO })
                .with_target("vatwork_kernel::lifecycle::placement::automatic", LevelFilter::TRACE),
        );
    let mut report = tracing::subscriber::with_default(subscriber, || run_clusters(seed, options));
    report.coverage.add_counts(&event_counter.0.lock());
    report
}

/// Runs the first cluster, and one more for each backup.
fn run_clusters(seed: u64, options: RunOptions) -> RunReport {
    let RunOptions { uses_backup_token, has_partial_data_loss, .. } = options;
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut scenario = Scenario { uses_backup_token, ..Scenario::generate(&mut random) };
    if uses_backup_token && scenario.backup_step.is_none() {
        return RunReport::default();
    }
    if has_partial_data_loss {
        if !scenario.has_data_loss {
            return RunReport::default();
        }
        (scenario.node_count, scenario.replica_count, scenario.shard_count) = (6, 3, 4);
    }
    if options.has_moves {
        scenario.add_moves(&mut random, options.has_automatic_moves);
    }
    let modules = Modules::new(random.random(), scenario.program.clone());
    modules.recorder.borrow_mut().has_streams = options.has_streams;
    let mut first =
        Simulation::new(random.random(), scenario, modules.clone(), MonotonicTime::default());
    first.workload.upload_modules();
    let (mut next, mut report) = (Some(first), RunReport::default());
    while let Some(mut simulation) = next {
        let is_complete = simulation.run_phases();
        let mut workload = simulation.workload;
        next = workload.archive.take().filter(|_| is_complete).map(|archive| {
            let scenario = workload.scenario.generate_restore_target(&mut random);
            let mut target =
                Simulation::new(random.random(), scenario, modules.clone(), workload.cluster.time);
            target.workload.begin_restore(&mut workload, archive);
            target
        });
        report.fingerprint ^= workload.cluster.get_fingerprint();
        report.simulated_time = Duration::from_micros(workload.cluster.time.0);
        report
            .coverage
            .add_count("overload refusal", workload.cluster.client.overload_refusal_count);
        report.coverage.add_counts(&workload.model.finish_checks());
    }
    let uncommitted_count = modules.recorder.borrow().count_uncommitted_executions();
    report.coverage.add_count("delivery: finished but never committed", uncommitted_count as u64);
    report
}

pub(crate) struct Simulation {
    pub workload: Workload,
    pub faults: FaultInjector,
    next_reconnection_time: MonotonicTime,
}

impl Simulation {
    fn new(seed: u64, scenario: Scenario, modules: Rc<Modules>, start_time: MonotonicTime) -> Self {
        let scenario = Scenario { has_varying_load: seed.is_multiple_of(2), ..scenario };
        tracing::debug!(?scenario);
        let scenario = Rc::new(scenario);
        let (host_scenario, host_modules) = (scenario.clone(), modules.clone());
        let compile_poll_count = scenario.compile_poll_count;
        let config = ClusterConfig {
            seed,
            node_count: scenario.node_count,
            shard_count: scenario.shard_count,
            replica_count: scenario.replica_count,
            timing: scenario.timing,
            configure_host: Box::new(move |config| host_scenario.configure_host(config)),
            create_engine: Box::new(move || {
                Rc::new(host_modules.engine.share_registry(compile_poll_count))
            }),
        };
        let mut cluster = Cluster::with_start_time(config, start_time);
        cluster.has_varying_load = scenario.has_varying_load;
        Self {
            workload: Workload::new(cluster, modules, scenario),
            faults: FaultInjector::default(),
            next_reconnection_time: start_time + CLIENT_TIMEOUT,
        }
    }

    /// Returns false if only safety could be checked.
    fn run_phases(&mut self) -> bool {
        let scenario = self.workload.scenario.clone();
        for _ in 0..scenario.step_count {
            let is_populated =
                !self.workload.is_restoring && self.workload.count_live_components() >= 2;
            if scenario.has_early_faults || is_populated {
                break;
            }
            self.workload.submit_random_operation();
            self.advance_time(Duration::from_millis(30));
        }
        self.workload.set_automatic_placement(true);
        if self.workload.modules.recorder.borrow().has_streams {
            self.workload.spawn_task("consumer", run_consumer);
        }
        for step in 0..scenario.step_count {
            let has_components =
                !self.workload.is_restoring && !self.workload.model.components.is_empty();
            if has_components && scenario.backup_step == Some(step) {
                self.workload.spawn_task(BACKUP_TASK_NAME, run_backup);
            }
            if has_components && scenario.rollout_step == Some(step) {
                self.workload.spawn_task("rollout", run_rollout);
            }
            if has_components && step % TAKEOVER_INTERVAL_STEP_COUNT == 0 {
                self.workload.spawn_task("takeovers", run_takeovers);
            }
            self.run_step(&scenario);
        }
        if !self.recover_from_faults() || (scenario.has_data_loss && !self.recover_from_data_loss())
        {
            return false;
        }
        if scenario.has_teardown || scenario.has_data_loss {
            self.tear_down(scenario.has_data_loss);
        }
        self.wait_for_equal_replicas();
        true
    }

    pub fn wait_for_equal_replicas(&mut self) {
        self.wait_while(|simulation| {
            let difference = find_replica_difference(&simulation.workload.cluster)?;
            // A drain that committed after the repair can leave too few eligible nodes.
            simulation.add_missing_node();
            Some(difference)
        });
    }

    /// The counts of a partly loaded archive are not yet complete.
    pub fn audit_state(&self) {
        if !self.workload.is_restoring {
            audit_reference_counts(&self.workload.cluster);
        }
    }

    fn run_step(&mut self, scenario: &Scenario) {
        self.workload.submit_random_operation();
        let interval = scenario.step_interval.sample(&mut self.workload.cluster.random);
        self.advance_time(interval);
        let cluster = &mut self.workload.cluster;
        self.faults.run_step(cluster);
        while cluster.random.random_bool(scenario.fault_probability) {
            self.faults.inject_fault(cluster, scenario);
        }
        if cluster.random.random_bool(0.03) {
            self.audit_state();
        }
        for request in self.faults.control_requests.drain(..) {
            // A restore needs the next shard IDs for itself.
            if !self.workload.is_restoring || !matches!(request, ControlRequest::AddShard { .. }) {
                self.workload.submit_control_request(request);
            }
        }
    }

    pub fn advance_time(&mut self, duration: Duration) {
        let end_time = self.workload.cluster.time + duration;
        loop {
            let remaining = end_time.duration_since(self.workload.cluster.time);
            let interval =
                self.workload.find_running_task().map_or(remaining, |_| TASK_POLL_INTERVAL);
            self.workload.cluster.run_for(remaining.min(interval));
            self.workload.check_progress();
            self.check_client_timeout();
            if remaining <= interval {
                return;
            }
        }
    }

    pub fn check_client_timeout(&mut self) {
        if self.workload.cluster.time >= self.next_reconnection_time {
            self.next_reconnection_time = self.workload.cluster.time + CLIENT_TIMEOUT;
            let node = self.workload.choose_node();
            self.workload.cluster.reconnect_client(node);
        }
    }
}
