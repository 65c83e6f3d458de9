//! Deliveries that block a thread for longer than the failure detector's timeout. Durations are in
//! simulated time.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use vatwork_engine::{CompileMode, ModuleCache, WasmtimeEngine};
use vatwork_sim::cluster::{Cluster, ClusterConfig, Delay, Timing};
use vatwork_types::{
    NodeId, ShardId,
    abi::{Manifest, ModuleHash},
    engine::{
        Engine, Execution, ExecutionLimits, ExecutionStatus, GuestModule, ModuleStatus,
        SyscallHandler,
    },
};

use crate::{client::Counter, setup::start_cluster};

const LEADER: NodeId = NodeId(2);
const SHARD: ShardId = ShardId(2);
const FAILOVER_LIMIT: Duration = Duration::from_millis(1000);
const COMMIT_LIMIT: Duration = Duration::from_secs(180);
const POLL_INTERVAL: Duration = Duration::from_millis(5);
const TURN_DURATION: Duration = Duration::from_micros(100);

#[derive(Default)]
struct LongSteps {
    /// Whether a delivery begins with a long step.
    is_enabled: bool,
    running_nodes: BTreeSet<NodeId>,
}

struct Observed<T> {
    inner: T,
    node: NodeId,
    steps: Rc<RefCell<LongSteps>>,
}

impl<T> Observed<T> {
    fn wrap_value<U>(&self, inner: U) -> Observed<U> {
        Observed { inner, node: self.node, steps: self.steps.clone() }
    }
}

impl Engine for Observed<WasmtimeEngine> {
    fn prepare_module(&self, module: ModuleHash, wasm: Bytes) {
        self.inner.prepare_module(module, wasm);
    }

    fn get_module_status(&self, module: ModuleHash) -> ModuleStatus {
        match self.inner.get_module_status(module) {
            ModuleStatus::Ready(inner) => ModuleStatus::Ready(Rc::new(self.wrap_value(inner))),
            status => status,
        }
    }
}

impl GuestModule for Observed<Rc<dyn GuestModule>> {
    fn get_manifest(&self) -> &Arc<Manifest> {
        self.inner.get_manifest()
    }

    fn begin_execution(&self, delivery: Vec<u8>, limits: ExecutionLimits) -> Box<dyn Execution> {
        let mut steps = self.steps.borrow_mut();
        if steps.is_enabled {
            steps.running_nodes.insert(self.node);
        }
        Box::new(self.wrap_value(self.inner.begin_execution(delivery, limits)))
    }
}

/// Yields until the test has frozen and resumed its node.
impl Execution for Observed<Box<dyn Execution>> {
    fn resume(&mut self, syscalls: &mut dyn SyscallHandler) -> ExecutionStatus {
        match self.steps.borrow().running_nodes.contains(&self.node) {
            true => ExecutionStatus::Yielded,
            false => self.inner.resume(syscalls),
        }
    }
}

thread_local!(static WORKER_CPU_TIME: Cell<Duration> = Cell::default());

/// Sends one call, which another shard saves. The worker thread of each leader that runs it takes
/// `step_duration`, and runs for `cpu_percent` of that time. Returns the number of attempts.
fn run_long_delivery(node_count: u32, step_duration: Duration, cpu_percent: u32) -> u32 {
    let steps = Rc::<RefCell<LongSteps>>::default();
    let (shared_steps, mut node_ids) = (steps.clone(), (1..).map(NodeId));
    let mut cluster = Cluster::new(ClusterConfig {
        seed: std::env::var("VATWORK_TEST_SEED").map_or(1, |seed| seed.parse().unwrap()),
        node_count,
        shard_count: node_count,
        replica_count: node_count,
        // Simulated time must pass while a delivery yields.
        timing: Timing { turn: Delay::new(TURN_DURATION, TURN_DURATION), ..Timing::default() },
        configure_host: Box::new(|config| {
            config.worker_count = 2;
            config.machine_probes.read_worker_cpu_time = |_| Some(WORKER_CPU_TIME.get());
        }),
        create_engine: Box::new(move || {
            let inner = WasmtimeEngine::new(ModuleCache::new(CompileMode::Blocking));
            Rc::new(Observed { inner, node: node_ids.next().unwrap(), steps: shared_steps.clone() })
        }),
    });
    cluster.wait_until_healthy();
    let mut counter = Counter::deploy(&mut cluster, NodeId(1), ShardId(1), SHARD);
    counter.verify_increments(&mut cluster);

    steps.borrow_mut().is_enabled = true;
    let (start_time, request_id) = (cluster.time, counter.submit_increment(&mut cluster));
    let (mut resume_times, mut attempt_count) = (BTreeMap::new(), 0);
    while !cluster.has_response(request_id) || !resume_times.is_empty() {
        let elapsed = cluster.time.duration_since(start_time);
        assert!(elapsed < COMMIT_LIMIT, "no result after attempt_count={attempt_count}");
        WORKER_CPU_TIME.set(WORKER_CPU_TIME.get() + POLL_INTERVAL * cpu_percent / 100);
        cluster.run_for(POLL_INTERVAL);
        steps.borrow_mut().running_nodes.retain(|&node| {
            let resume_time = *resume_times.entry(node).or_insert(cluster.time + step_duration);
            let is_frozen = cluster.time < resume_time;
            cluster.processes.get_mut(&node).unwrap().are_workers_blocked = is_frozen;
            if !is_frozen {
                resume_times.remove(&node);
                attempt_count += 1;
            }
            is_frozen
        });
    }
    let elapsed = cluster.time.duration_since(start_time);
    println!("step_duration={step_duration:?} attempt_count={attempt_count} elapsed={elapsed:?}");
    steps.borrow_mut().is_enabled = false;
    counter.verify_increments(&mut cluster);
    attempt_count
}

#[test]
fn a_long_delivery_on_slow_nodes_commits_at_the_first_attempt() {
    for (node_count, step_seconds) in [(3, 1), (3, 3), (3, 10), (3, 20), (3, 60), (5, 3), (5, 10)] {
        assert_eq!(run_long_delivery(node_count, Duration::from_secs(step_seconds), 1), 1);
    }
}

#[test]
fn a_delivery_that_blocks_the_worker_thread_of_every_leader_commits() {
    for (node_count, step_seconds) in [(3, 6), (3, 10), (3, 20), (5, 10)] {
        let attempt_count = run_long_delivery(node_count, Duration::from_secs(step_seconds), 0);
        assert!(attempt_count > 1, "the first leader was not deposed");
    }
}

fn pause_leader_repeatedly(cluster: &mut Cluster, pause_count: u32) {
    for is_paused in (0..pause_count).flat_map(|_| [true, false]) {
        cluster.processes.get_mut(&LEADER).unwrap().is_paused = is_paused;
        cluster.run_for(Duration::from_secs(3));
    }
}

/// Cuts the power of `node` once it leads its own shard, and checks how soon a call is served.
#[track_caller]
fn assert_fast_failover(cluster: &mut Cluster, node: NodeId) {
    let shard = ShardId(node.0);
    let mut counter = Counter::deploy(cluster, NodeId(1), shard, shard);
    cluster.wait_until(|cluster| cluster.get_leader(shard) == Some(node));
    cluster.crash_node(node);
    let latency = counter.verify_increments(cluster).pop().unwrap();
    assert!(latency < FAILOVER_LIMIT, "latency={latency:?}");
}

#[test]
fn repeated_pauses_do_not_delay_a_failover() {
    for node in [LEADER, NodeId(3)] {
        let mut cluster = start_cluster(3);
        pause_leader_repeatedly(&mut cluster, 6);
        assert_fast_failover(&mut cluster, node);
    }
}

#[test]
fn repeated_restarts_do_not_delay_a_failover() {
    let mut cluster = start_cluster(3);
    pause_leader_repeatedly(&mut cluster, 6);
    for _ in 0..4 {
        cluster.crash_node(LEADER);
        cluster.run_for(Duration::from_secs(2));
        cluster.start_node(LEADER);
        cluster.run_for(Duration::from_secs(1));
    }
    assert_fast_failover(&mut cluster, LEADER);
}
