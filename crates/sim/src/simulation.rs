//! One run: random operations under random faults, then recovery, teardown and the final checks.

use std::{rc::Rc, time::Duration};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tracing_subscriber::{filter::LevelFilter, layer::SubscriberExt};
use vatwork_types::MonotonicTime;

use crate::{
    cluster::{Cluster, ClusterConfig},
    coverage::{Coverage, EventCounter},
    faults::FaultInjector,
    invariants::{audit_reference_counts, find_replica_difference},
    program::Modules,
    scenario::Scenario,
    workload::Workload,
};

/// How often the clients resend everything that is unanswered, through another node.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(2);

/// What a run without a violation did.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RunReport {
    /// A hash of the time and content of every packet.
    pub fingerprint: u64,
    pub simulated_time: Duration,
    pub coverage: Coverage,
}

/// Runs the simulation that `seed` determines, and panics at the first violation. With
/// `prints_trace`, every fault, request, commit and log event goes to standard output.
pub fn run_seed(seed: u64, prints_trace: bool) -> RunReport {
    let event_counter = EventCounter::default();
    let printer =
        tracing_subscriber::fmt::layer().without_time().with_ansi(false).with_target(false);
    let subscriber = tracing_subscriber::registry()
        .with(prints_trace.then_some(printer))
        .with(event_counter.clone())
        .with(if prints_trace { LevelFilter::TRACE } else { LevelFilter::INFO });
    let mut report = tracing::subscriber::with_default(subscriber, || Simulation::new(seed).run());
    report.coverage.add_counts(&event_counter.0.lock());
    report
}

pub(crate) struct Simulation {
    pub workload: Workload,
    pub faults: FaultInjector,
    next_reconnection_time: MonotonicTime,
}

impl Simulation {
    fn new(seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let scenario = Rc::new(Scenario::generate(&mut random));
        tracing::debug!(?scenario);
        let modules = Modules::new(random.random(), scenario.program.clone());
        let (host_scenario, host_modules) = (scenario.clone(), modules.clone());
        let compile_poll_count = scenario.compile_poll_count;
        let cluster = Cluster::new(ClusterConfig {
            seed: random.random(),
            node_count: scenario.node_count,
            shard_count: scenario.shard_count,
            replica_count: scenario.replica_count,
            timing: scenario.timing,
            configure_host: Box::new(move |config| host_scenario.configure_host(config)),
            create_engine: Box::new(move || {
                Rc::new(host_modules.engine.share_registry(compile_poll_count))
            }),
        });
        Self {
            workload: Workload::new(cluster, modules, scenario),
            faults: FaultInjector::default(),
            next_reconnection_time: MonotonicTime::default() + CLIENT_TIMEOUT,
        }
    }

    fn run(mut self) -> RunReport {
        let scenario = self.workload.scenario.clone();
        for _ in 0..scenario.step_count {
            if scenario.has_early_faults || self.workload.count_live_components() >= 2 {
                break;
            }
            self.workload.submit_random_operation();
            self.advance_time(Duration::from_millis(30));
        }
        (0..scenario.step_count).for_each(|_| self.run_step(&scenario));
        if self.recover_from_faults() {
            if scenario.has_teardown {
                self.tear_down();
            }
            self.wait_while(|simulation| {
                let difference = find_replica_difference(&simulation.workload.cluster)?;
                // A drain that committed after the repair can leave too few eligible nodes.
                simulation.add_missing_node();
                Some(difference)
            });
        }
        let Workload { cluster, model, modules, .. } = self.workload;
        let mut coverage = model.finish_checks();
        let uncommitted_count = modules.recorder.borrow().count_uncommitted_executions();
        coverage.add_count("delivery: finished but never committed", uncommitted_count as u64);
        coverage.add_count("overload refusal", cluster.client.overload_refusal_count);
        let simulated_time = Duration::from_micros(cluster.time.0);
        RunReport { fingerprint: cluster.get_fingerprint(), simulated_time, coverage }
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
            audit_reference_counts(cluster);
        }
        for request in self.faults.control_requests.drain(..) {
            self.workload.submit_control_request(request);
        }
    }

    pub fn advance_time(&mut self, duration: Duration) {
        self.workload.cluster.run_for(duration);
        self.workload.check_progress();
        self.check_client_timeout();
    }

    pub fn check_client_timeout(&mut self) {
        if self.workload.cluster.time >= self.next_reconnection_time {
            self.next_reconnection_time = self.workload.cluster.time + CLIENT_TIMEOUT;
            let node = self.workload.choose_node();
            self.workload.cluster.reconnect_client(node);
        }
    }
}
