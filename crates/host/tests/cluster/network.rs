//! Drives hosts over in-memory links and disks. Computation takes no simulated time.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    rc::Rc,
    sync::{Arc, LazyLock},
    time::Duration,
};

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vatwork_engine::{CompileMode, ModuleCache, WasmtimeEngine};
use vatwork_host::{BootstrapConfig, Host, HostConfig, Stores, Worker, WorkerInput};
use vatwork_storage::{LogSequence, MemoryLog, MemoryState};
use vatwork_types::{
    MonotonicTime, NodeId, Now, ShardId, TokenId,
    cluster_map::{ClusterMap, Grant, NodeDescriptor, TokenRecord},
    status::{NodeStatus, ShardHealth, ShardSummary, summarize_shards},
};

use crate::client::Client;

pub const OPERATOR_TOKEN: TokenId = TokenId(7);
const LINK_DELAY: Duration = Duration::from_micros(500);
const SYNC_DURATION: Duration = Duration::from_micros(1000);
const CONDITION_TIMEOUT: Duration = Duration::from_secs(180);

#[derive(Default)]
pub struct Disk {
    log: Arc<MemoryLog>,
    state: Arc<MemoryState>,
}

impl Disk {
    pub fn clone_durable(&self) -> Self {
        Self { log: self.log.clone_durable().into(), state: self.state.clone_durable().into() }
    }

    pub fn create_stores(&self) -> Stores {
        Stores { log: self.log.clone(), state: self.state.clone() }
    }
}

pub struct Process {
    pub host: Host,
    pub engine: Rc<WasmtimeEngine>,
    pub map: Option<Arc<ClusterMap>>,
    /// While set, the worker threads do not run.
    pub are_workers_blocked: bool,
    workers: Vec<Worker>,
    worker_inputs: Vec<(usize, Vec<WorkerInput>)>,
    deadline: MonotonicTime,
    /// The end of the sync in progress, and what it covers.
    sync: Option<(MonotonicTime, LogSequence)>,
}

impl Process {
    fn run_workers(&mut self, now: Now) {
        for (worker_index, inputs) in self.worker_inputs.drain(..) {
            self.workers[worker_index - 1].handle_inputs(now, inputs);
        }
        for worker in &mut self.workers {
            let worker_outputs = worker.run_turn(|| now);
            let deadline = if worker_outputs.is_empty() {
                worker.get_next_deadline()
            } else {
                Some(now.monotonic)
            };
            self.deadline = deadline.map_or(self.deadline, |deadline| deadline.min(self.deadline));
            self.host.handle_worker_outputs(now, worker_outputs);
        }
    }
}

pub struct Cluster {
    pub time: MonotonicTime,
    pub processes: BTreeMap<NodeId, Process>,
    pub disks: BTreeMap<NodeId, Disk>,
    /// Pairs of sender and receiver.
    pub blocked_links: BTreeSet<(NodeId, NodeId)>,
    pub stalled_disks: BTreeSet<NodeId>,
    pub loss_probability: f64,
    pub client: Client,
    bootstrap: BootstrapConfig,
    configure: fn(&mut HostConfig),
    packets: VecDeque<(MonotonicTime, NodeId, NodeId, Bytes)>,
    pub random: ChaCha8Rng,
}

fn create_descriptor(node: NodeId) -> NodeDescriptor {
    NodeDescriptor {
        peer_address: format!("peer-{node}"),
        client_address: format!("client-{node}"),
        failure_domain: format!("machine-{node}"),
    }
}

impl Cluster {
    /// Starts nodes `1..=node_count`, each preferred for one shard, and waits until all is healthy.
    pub fn start(node_count: u32) -> Self {
        Self::start_with(node_count, |_| {})
    }

    pub fn start_with(node_count: u32, configure: fn(&mut HostConfig)) -> Self {
        let token =
            TokenRecord { label: "root".into(), secret_hash: [0; 32], grant: Grant::Operator };
        let nodes = (1..=node_count).map(NodeId);
        let mut cluster = Self {
            time: MonotonicTime(1_000_000),
            processes: BTreeMap::new(),
            disks: BTreeMap::new(),
            blocked_links: BTreeSet::new(),
            stalled_disks: BTreeSet::new(),
            loss_probability: 0.0,
            client: Client::default(),
            bootstrap: BootstrapConfig {
                nodes: nodes.clone().map(|node| (node, create_descriptor(node))).collect(),
                shard_count: node_count,
                replica_count: node_count.min(3),
                tokens: [(OPERATOR_TOKEN, token)].into(),
            },
            configure,
            packets: VecDeque::new(),
            random: ChaCha8Rng::seed_from_u64(*SEED),
        };
        nodes.for_each(|node| cluster.start_node(node));
        cluster.wait_until_healthy();
        cluster
    }

    pub fn get_now(&self) -> Now {
        Now { monotonic: self.time, unix_us: self.time.0 }
    }

    pub fn create_config(&mut self, node: NodeId) -> HostConfig {
        let mut config = HostConfig::new(
            node,
            create_descriptor(node),
            self.random.random(),
            self.bootstrap.clone(),
        );
        (self.configure)(&mut config);
        config
    }

    pub fn start_node(&mut self, node: NodeId) {
        let config = self.create_config(node);
        self.start_configured_node(config);
    }

    pub fn start_configured_node(&mut self, config: HostConfig) {
        let node = config.node;
        let stores = self.disks.entry(node).or_default().create_stores();
        let engine = Rc::new(WasmtimeEngine::new(ModuleCache::new(CompileMode::Blocking)));
        let workers = (1..config.worker_count)
            .map(|_| Worker::new(&config, stores.clone(), engine.clone()))
            .collect();
        let host = Host::new(config, stores, engine.clone(), self.get_now()).unwrap();
        self.processes.insert(
            node,
            Process {
                host,
                engine,
                map: None,
                are_workers_blocked: false,
                workers,
                worker_inputs: Vec::new(),
                deadline: self.time,
                sync: None,
            },
        );
    }

    /// Cuts the node's power: peers get no notice, and unsynced writes are lost.
    pub fn crash_node(&mut self, node: NodeId) {
        self.processes.remove(&node);
        self.disks.insert(node, self.disks[&node].clone_durable());
    }

    pub fn isolate_node(&mut self, node: NodeId) {
        self.blocked_links.extend(self.disks.keys().flat_map(|&peer| [(node, peer), (peer, node)]));
    }

    /// Gives access to a host, and schedules a turn.
    pub fn get_host(&mut self, node: NodeId) -> &mut Host {
        let process = self.processes.get_mut(&node).expect("the node is running");
        process.deadline = self.time;
        &mut process.host
    }

    pub fn get_statuses(&self) -> BTreeMap<NodeId, NodeStatus> {
        self.processes
            .iter()
            .map(|(&node, process)| (node, process.host.get_status(self.get_now())))
            .collect()
    }

    /// The newest map of any running node.
    pub fn get_map(&self) -> Arc<ClusterMap> {
        let maps = self.processes.values().filter_map(|process| process.map.clone());
        maps.max_by_key(|map| map.version).unwrap_or_default()
    }

    pub fn get_shard_summaries(&self) -> Vec<ShardSummary> {
        summarize_shards(&self.get_map(), &self.get_statuses())
    }

    pub fn get_leader(&self, shard: ShardId) -> Option<NodeId> {
        self.get_shard_summaries().iter().find(|summary| summary.shard == shard)?.leader
    }

    /// Waits until every node is ready and has the same map, and every shard is healthy and has its
    /// preferred leader.
    #[track_caller]
    pub fn wait_until_healthy(&mut self) {
        self.wait_until(|cluster| {
            let map = cluster.get_map();
            let is_current = |process: &Process| {
                process.map.as_ref().is_some_and(|own| own.version == map.version)
            };
            cluster.processes.values().all(|process| is_current(process) && process.host.is_ready())
                && cluster.get_shard_summaries().iter().zip(map.shards.values()).all(
                    |(summary, placement)| {
                        summary.health == ShardHealth::Healthy
                            && summary.leader == Some(placement.preferred_leader)
                            && !placement.is_forming()
                    },
                )
        });
    }

    #[track_caller]
    pub fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) {
        self.poll_condition(Duration::from_millis(20), condition);
    }

    #[track_caller]
    pub fn poll_condition(&mut self, interval: Duration, condition: impl Fn(&Self) -> bool) {
        let deadline = self.time + CONDITION_TIMEOUT;
        while !condition(self) {
            assert!(
                self.time < deadline,
                "condition timed out: {:#?}\n{:?}",
                self.get_shard_summaries(),
                self.get_map()
            );
            self.run_for(interval);
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end_time = self.time + duration;
        let mut same_time_step_count = 0;
        loop {
            let deadlines = self.processes.values().map(|process| process.deadline);
            let next_time = deadlines.chain(self.packets.front().map(|packet| packet.0)).min();
            let Some(next_time) = next_time.filter(|&time| time <= end_time) else { break };
            same_time_step_count = if next_time > self.time { 0 } else { same_time_step_count + 1 };
            assert!(same_time_step_count < 10_000, "a host is busy without making progress");
            self.time = self.time.max(next_time);
            self.deliver_packets();
            let due_processes =
                self.processes.iter().filter(|(_, process)| process.deadline <= self.time);
            for node in due_processes.map(|(&node, _)| node).collect::<Vec<_>>() {
                self.run_turn(node);
            }
            self.resend_due_requests();
        }
        self.time = end_time;
    }

    fn deliver_packets(&mut self) {
        let now = self.get_now();
        while let Some((_, from, to, packet)) =
            self.packets.pop_front_if(|packet| packet.0 <= now.monotonic)
        {
            let is_lost = self.blocked_links.contains(&(from, to))
                || self.random.random_bool(self.loss_probability);
            if !is_lost && self.processes.contains_key(&to) {
                self.get_host(to).handle_packet(now, from, packet).unwrap();
            }
        }
    }

    fn run_turn(&mut self, node: NodeId) {
        let now = self.get_now();
        let (process, disk) = (self.processes.get_mut(&node).unwrap(), &self.disks[&node]);
        if let Some((_, sequence)) = process.sync.take_if(|(end_time, _)| *end_time <= self.time) {
            disk.log.sync_through(sequence);
        }
        let outputs = process.host.run_turn(|| now);
        process.deadline = process.host.get_next_deadline();
        process.worker_inputs.extend(outputs.worker_inputs);
        if !process.are_workers_blocked {
            process.run_workers(now);
        }
        if disk.state.is_flush_requested() {
            disk.state.flush_all();
        }
        if disk.log.has_unsynced_batches() && !self.stalled_disks.contains(&node) {
            let sync = process
                .sync
                .get_or_insert((self.time + SYNC_DURATION, disk.log.get_submitted_sequence()));
            process.deadline = process.deadline.min(sync.0);
        }
        process.map = outputs.cluster_map.or(process.map.take());
        let packets = outputs
            .packets
            .into_iter()
            .filter(|(to, _)| process.host.get_peer_address(*to).is_some());
        self.packets.extend(packets.map(|(to, packet)| (self.time + LINK_DELAY, node, to, packet)));
        self.client.handle_outputs(self.time, node, outputs.responses, &outputs.route_resets);
    }
}

/// `VATWORK_TEST_SEED` selects other boot IDs, election delays and packet losses.
static SEED: LazyLock<u64> =
    LazyLock::new(|| std::env::var("VATWORK_TEST_SEED").map_or(1, |seed| seed.parse().unwrap()));
