//! Drives production hosts over in-memory links and disks, in simulated time.

mod bounded_reader;
mod client;
mod commit_log;
mod machine_load;
mod network;
mod process;
mod recovery;
mod resources;
mod slice_clock;
mod status;
mod timing;

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{Hash, Hasher},
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustc_hash::FxHasher;
use vatwork_host::{BootstrapConfig, Host, HostConfig, INITIAL_MAP_VERSION, Stores};
use vatwork_storage::{LogStore, StateStore};
use vatwork_types::{
    MonotonicTime, NodeId, Now,
    cluster_map::{Grant, NodeDescriptor, TokenRecord},
    engine::Engine,
    request::Response,
};

pub use self::{
    client::{Client, OPERATOR},
    commit_log::CommitLog,
    machine_load::read_machine_times,
    network::{Network, PacketFaults},
    process::{Clock, Disk, Process},
    recovery::KEY_HOLDER,
    slice_clock::read_slice_clock,
    status::CONDITION_TIMEOUT,
    timing::{Delay, Timing},
};
use self::{
    commit_log::CheckedState,
    network::Packet,
    process::Input,
    resources::{LinkQueues, MeteredLog, WorkMeter},
};

const SLOW_DISK_DELAY: Delay = Delay::new(Duration::from_millis(20), Duration::from_millis(500));
/// A host that needs more steps at one instant is in a busy loop.
const MAX_SIMULTANEOUS_STEP_COUNT: u32 = 100_000;

pub struct ClusterConfig {
    pub seed: u64,
    /// The founders are the nodes `1..=node_count`.
    pub node_count: u32,
    pub shard_count: u32,
    pub replica_count: u32,
    pub timing: Timing,
    /// These two are called at each start of a process.
    pub configure_host: Box<dyn FnMut(&mut HostConfig)>,
    pub create_engine: Box<dyn FnMut() -> Rc<dyn Engine>>,
}

pub struct Cluster {
    pub time: MonotonicTime,
    pub processes: BTreeMap<NodeId, Process>,
    pub disks: BTreeMap<NodeId, Disk>,
    /// These disks start no sync and no flush.
    pub stalled_disks: BTreeSet<NodeId>,
    pub slow_disks: BTreeSet<NodeId>,
    pub network: Network,
    pub client: Client,
    /// The requests that have been refused, whether or not the client has resent them.
    pub refused_request_ids: BTreeSet<u64>,
    /// The longest turn so far, and its node. Turns take time after [`Self::limit_resources`].
    pub longest_turn: (Duration, NodeId),
    pub commit_log: Arc<Mutex<CommitLog>>,
    pub random: ChaCha8Rng,
    /// True until the first founder has seen a committed map.
    pub has_bootstrap_permit: bool,
    /// The hosts notice that only if their probe is [`read_machine_times`].
    pub has_varying_load: bool,
    pub(crate) config: ClusterConfig,
    /// Machines that are up but run no process, and therefore refuse connections.
    killed_nodes: BTreeSet<NodeId>,
    packet_hasher: FxHasher,
    /// `None` while work takes no time.
    link_queues: Option<LinkQueues>,
}

fn create_descriptor(node: NodeId) -> NodeDescriptor {
    NodeDescriptor {
        peer_address: format!("peer-{node}"),
        client_address: format!("client-{node}"),
        failure_domain: format!("machine-{node}"),
    }
}

fn create_operator_record() -> TokenRecord {
    TokenRecord { label: "root".into(), secret_hash: [0; 32], grant: Grant::Operator }
}

impl Cluster {
    /// Starts the founders. No simulated time passes.
    pub fn new(config: ClusterConfig) -> Self {
        Self::with_start_time(config, MonotonicTime::default())
    }

    pub fn with_start_time(config: ClusterConfig, time: MonotonicTime) -> Self {
        slice_clock::reset_slice_clock(config.seed);
        let mut cluster = Self {
            time,
            processes: BTreeMap::new(),
            disks: BTreeMap::new(),
            stalled_disks: BTreeSet::new(),
            slow_disks: BTreeSet::new(),
            network: Network::default(),
            client: Client::default(),
            refused_request_ids: BTreeSet::new(),
            longest_turn: (Duration::ZERO, NodeId(1)),
            commit_log: Arc::default(),
            random: ChaCha8Rng::seed_from_u64(config.seed),
            has_bootstrap_permit: true,
            has_varying_load: false,
            config,
            killed_nodes: BTreeSet::new(),
            packet_hasher: FxHasher::default(),
            link_queues: None,
        };
        (1..=cluster.config.node_count).for_each(|node| cluster.start_node(NodeId(node)));
        cluster
    }

    /// Makes threads, disks and links take time for their work. Call it first before any time passes.
    pub fn limit_resources(&mut self, link_megabits_per_s: u64) {
        self.link_queues = Some(LinkQueues::new(link_megabits_per_s));
    }

    /// Reads the clocks of the running `node`.
    pub fn get_now(&self, node: NodeId) -> Now {
        self.processes[&node].clock.read_time(self.time)
    }

    /// A hash of the time and content of every packet so far.
    pub fn get_fingerprint(&self) -> u64 {
        self.packet_hasher.finish()
    }

    pub fn create_config(&mut self, node: NodeId) -> HostConfig {
        let ClusterConfig { node_count, shard_count, replica_count, .. } = self.config;
        let founders = (1..=node_count).map(NodeId);
        let bootstrap = BootstrapConfig {
            nodes: founders.map(|founder| (founder, create_descriptor(founder))).collect(),
            shard_count,
            replica_count,
            tokens: [(OPERATOR.token, create_operator_record())].into(),
        };
        let boot_id = self.random.random();
        let mut config = HostConfig::new(node, create_descriptor(node), boot_id, bootstrap);
        config.has_bootstrap_permit = self.has_bootstrap_permit;
        (self.config.configure_host)(&mut config);
        config
    }

    pub fn start_node(&mut self, node: NodeId) {
        let config = self.create_config(node);
        self.start_configured_node(config);
    }

    pub fn start_configured_node(&mut self, config: HostConfig) {
        let node = config.node;
        let disk = self.disks.entry(node).or_default();
        let listed_shards = disk.log.list_shards();
        // A real node also clears the rows of replicas that its log does not know.
        for shard in self.commit_log.lock().iter_shards() {
            if !listed_shards.contains(&shard) {
                disk.state.clear_shard(shard);
            }
        }
        let (meter, commit_log) = (Arc::<WorkMeter>::default(), self.commit_log.clone());
        let state = CheckedState { inner: disk.state.clone(), commit_log, meter: meter.clone() };
        let log = MeteredLog { inner: disk.log.clone(), meter: meter.clone() };
        let stores = Stores { log: Arc::new(log), state: Arc::new(state) };
        let drift = self.config.timing.max_clock_drift_percent;
        let clock = Clock::new(self.time, self.random.random_range(100 - drift..=100 + drift));
        let engine = (self.config.create_engine)();
        self.processes.insert(node, Process::new(config, stores, engine, clock, meter));
        self.killed_nodes.remove(&node);
    }

    /// Cuts the node's power: peers get no notice, and unsynced writes are lost.
    pub fn crash_node(&mut self, node: NodeId) {
        self.processes.remove(&node);
        self.disks.insert(node, self.disks[&node].clone_durable());
    }

    /// Ends the node's process: its log keeps every write, and peers' connections are refused.
    pub fn kill_node(&mut self, node: NodeId) {
        self.disks[&node].log.sync_all();
        self.crash_node(node);
        self.killed_nodes.insert(node);
    }

    pub fn isolate_node(&mut self, node: NodeId) {
        let links = self.disks.keys().flat_map(|&peer| [(node, peer), (peer, node)]);
        self.network.blocked_links.extend(links);
    }

    /// Gives access to a host, and schedules a turn.
    pub fn get_host(&mut self, node: NodeId) -> &mut Host {
        let process = self.processes.get_mut(&node).expect("the node is running");
        process.schedule_turn();
        &mut process.host
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end_time = self.time + duration;
        let mut step_count = 0;
        let mut due_nodes = Vec::new();
        while let Some(next_time) = self.get_next_event_time().filter(|&time| time <= end_time) {
            step_count = if next_time > self.time { 0 } else { step_count + 1 };
            self.time = self.time.max(next_time);
            self.deliver_packets();
            self.resend_due_requests();
            let due = self.iter_deadlines().filter(|&(_, deadline)| deadline <= self.time);
            due_nodes.extend(due.map(|(node, _)| node));
            assert!(step_count < MAX_SIMULTANEOUS_STEP_COUNT, "busy loop in nodes={due_nodes:?}");
            due_nodes.drain(..).for_each(|node| self.run_turn(node));
        }
        self.time = end_time;
    }

    fn iter_deadlines(&self) -> impl Iterator<Item = (NodeId, MonotonicTime)> {
        let running = self.processes.iter().filter(|(_, process)| !process.is_paused);
        running.map(|(&node, process)| (node, process.deadline))
    }

    fn get_next_event_time(&self) -> Option<MonotonicTime> {
        self.iter_deadlines()
            .map(|(_, deadline)| deadline)
            .chain(self.network.get_next_arrival_time())
            .chain(self.client.get_next_resend_time())
            .min()
    }

    fn deliver_packets(&mut self) {
        while let Some(packet) = self.network.pop_arrived_packet(self.time) {
            let (node, input) = match self.killed_nodes.contains(&packet.receiver) {
                true => (packet.sender, Input::ConnectionRefused(packet.receiver)),
                false => (packet.receiver, Input::Packet(packet)),
            };
            if let Some(process) = self.processes.get_mut(&node) {
                process.push_input(input);
            }
        }
    }

    fn run_turn(&mut self, node: NodeId) {
        let (time, random, mut timing) = (self.time, &mut self.random, self.config.timing);
        let _span = tracing::trace_span!("turn", time_us = time.0, %node).entered();
        if self.slow_disks.contains(&node) {
            (timing.log_sync, timing.state_flush) = (SLOW_DISK_DELAY, SLOW_DISK_DELAY);
        }
        let process = self.processes.get_mut(&node).expect("the node is running");
        if self.has_varying_load
            && let Some(request) = process.machine.begin_turn(time, node, random)
        {
            process.push_input(Input::Request(Box::new(request)));
        }
        let outputs = process.run_turn(time, &self.disks[&node], &timing, random);
        process.machine.end_turn(process.host.get_machine_busy_percent());
        if node == NodeId(1)
            && process.map.as_ref().is_some_and(|map| map.version > INITIAL_MAP_VERSION)
        {
            self.has_bootstrap_permit = false;
        }
        let is_limited = self.link_queues.is_some();
        let time = if is_limited { process.extend_turn() } else { time };
        self.longest_turn = self.longest_turn.max((time.duration_since(self.time), node));
        if !self.stalled_disks.contains(&node) {
            process.start_disk_writes(time, &self.disks[&node], &timing, is_limited, random);
        }
        for (receiver, payload) in outputs.packets {
            (time, node, receiver, &payload).hash(&mut self.packet_hasher);
            if process.can_reach_peer(receiver) {
                let queues = self.link_queues.as_mut();
                let time = queues.map_or(time, |queues| {
                    queues.transmit_packet(time, (node, receiver), &payload)
                });
                let packet = Packet { sender: node, receiver, payload };
                let delay = timing.sample_link_delay(node, receiver, random);
                self.network.send_packet(packet, time + delay, random);
            }
        }
        for (reply_to, response) in outputs.responses {
            if let Response::Refused(_) = response {
                self.refused_request_ids.insert(reply_to.request_id);
            }
            self.client.handle_response(time, reply_to.request_id, response);
        }
        for (shard, _) in outputs.route_resets {
            self.client.handle_route_reset(time, node, shard);
        }
    }
}
