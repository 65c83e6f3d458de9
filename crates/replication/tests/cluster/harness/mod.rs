//! A deterministic cluster that advances in steps of 1 ms and drives replicators as a host does.

mod network;
mod node;
mod workload;

use std::collections::{BTreeMap, BTreeSet};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vatwork_replication::{Event, ReplicaStatus, ReplicationConfig, Replicator};
use vatwork_storage::{LogStore, StateStore};
use vatwork_types::{MonotonicTime, NodeId, ShardId};

use self::{
    network::Network,
    node::{Node, Process},
    workload::{Oracle, read_rows},
};
pub use self::{
    node::Disk,
    workload::{MAX_ROW_COUNT, VALUE_SIZE},
};

pub const SHARD: ShardId = ShardId(1);
pub const NODE_1: NodeId = NodeId(1);
pub const NODE_2: NodeId = NodeId(2);
pub const NODE_3: NodeId = NodeId(3);
pub const NODE_4: NodeId = NodeId(4);
pub const NODE_5: NodeId = NodeId(5);

pub const HEARTBEAT_INTERVAL_MS: u64 = 100;
const LIVENESS_TIMEOUT_MS: u64 = 600;
const WAIT_TIMEOUT_MS: u64 = 60_000;

pub fn create_node_set(numbers: impl IntoIterator<Item = u32>) -> BTreeSet<NodeId> {
    numbers.into_iter().map(NodeId).collect()
}

/// Limits so small that a few hundred writes cause truncation and multi-chunk snapshots.
pub fn create_small_config() -> ReplicationConfig {
    ReplicationConfig {
        max_message_bytes: 1000,
        max_uncommitted_bytes: 20_000,
        max_unsynced_bytes: 100_000,
        max_cache_bytes: 2000,
        max_log_bytes: 8000,
        max_retained_bytes: 80_000,
        snapshot_bytes_per_second: 100_000,
        ..ReplicationConfig::default()
    }
}

pub struct Group {
    initial_nodes: BTreeSet<NodeId>,
    pub target_nodes: BTreeSet<NodeId>,
    target_version: u64,
    pub oracle: Oracle,
}

pub struct Cluster {
    pub now_ms: u64,
    pub random: ChaCha8Rng,
    pub network: Network,
    pub nodes: BTreeMap<NodeId, Node>,
    pub groups: BTreeMap<ShardId, Group>,
    /// These nodes learn no new targets.
    pub outdated_nodes: BTreeSet<NodeId>,
    /// The probability that a leader proposes a write in one step.
    pub write_probability: f64,
    config: ReplicationConfig,
}

impl Cluster {
    /// Creates stopped nodes with the IDs from 1 to `node_count`.
    pub fn new(seed: u64, node_count: u32, config: ReplicationConfig) -> Self {
        Self {
            now_ms: 0,
            random: ChaCha8Rng::seed_from_u64(seed),
            network: Network::default(),
            nodes: (1..=node_count).map(|number| (NodeId(number), Node::default())).collect(),
            groups: BTreeMap::new(),
            outdated_nodes: BTreeSet::new(),
            write_probability: 0.0,
            config,
        }
    }

    /// Returns a running cluster in which [`NODE_1`] leads [`SHARD`] on the first nodes.
    pub fn start(node_count: u32, replica_count: u32) -> Self {
        let mut cluster = Self::new(1, node_count, create_small_config());
        cluster.add_group(SHARD, create_node_set(1..=replica_count));
        cluster.start_all_nodes();
        cluster.wait_until_converged();
        assert_eq!(cluster.find_leader(), Some(NODE_1));
        cluster
    }

    /// Must precede the start of the nodes.
    pub fn add_group(&mut self, shard: ShardId, initial_nodes: BTreeSet<NodeId>) {
        let target_nodes = initial_nodes.clone();
        self.groups.insert(
            shard,
            Group { initial_nodes, target_nodes, target_version: 0, oracle: Oracle::default() },
        );
    }

    pub fn get_time(&self) -> MonotonicTime {
        MonotonicTime(self.now_ms * 1000)
    }

    pub fn get_node(&mut self, node: NodeId) -> &mut Node {
        self.nodes.get_mut(&node).unwrap()
    }

    pub fn get_replicator(&mut self, node: NodeId) -> &mut Replicator {
        &mut self.get_node(node).process.as_mut().unwrap().replicator
    }

    pub fn find_status(&self, node: NodeId, shard: ShardId) -> Option<ReplicaStatus> {
        self.nodes[&node].process.as_ref()?.replicator.get_status(shard)
    }

    pub fn get_status(&self, node: NodeId) -> ReplicaStatus {
        self.find_status(node, SHARD).unwrap()
    }

    pub fn get_committed_count(&self) -> u64 {
        self.groups[&SHARD].oracle.get_committed_count()
    }

    pub fn get_leadership_count(&self) -> usize {
        self.groups[&SHARD].oracle.get_leadership_count()
    }

    pub fn iter_ready_leaders(&self, shard: ShardId) -> impl Iterator<Item = NodeId> {
        self.nodes.iter().filter_map(move |(&id, node)| {
            node.process.as_ref()?.writers.contains_key(&shard).then_some(id)
        })
    }

    /// The ready leader of [`SHARD`] with the highest term.
    pub fn find_leader(&self) -> Option<NodeId> {
        self.iter_ready_leaders(SHARD).max_by_key(|&id| self.get_status(id).term)
    }

    /// Starts a process unless one exists. It always bootstraps every group, however old.
    pub fn start_node(&mut self, id: NodeId) {
        let (now, boot_id) = (self.get_time(), self.random.random());
        let Node { disk, process: process @ None, .. } = self.nodes.get_mut(&id).unwrap() else {
            return;
        };
        let mut replicator =
            Replicator::new(self.config.clone(), id, boot_id, disk.log.clone(), disk.state.clone());
        for shard in disk.log.list_shards() {
            replicator.open_replica(now, shard).unwrap();
        }
        for (&shard, Group { initial_nodes, .. }) in &self.groups {
            if disk.log.load_replica(shard).is_none() {
                disk.state.clear_shard(shard);
            }
            replicator.bootstrap_group(now, shard, initial_nodes, *initial_nodes.first().unwrap());
        }
        *process = Some(Process {
            replicator,
            boot_id,
            writers: BTreeMap::new(),
            heartbeat_times_ms: BTreeMap::new(),
            running_sync: None,
        });
    }

    pub fn start_all_nodes(&mut self) {
        (1..=self.nodes.len() as u32).for_each(|number| self.start_node(NodeId(number)));
    }

    /// Stops the process and loses everything that is not durable.
    pub fn crash_node(&mut self, id: NodeId) {
        let disk = self.nodes[&id].disk.clone_durable();
        self.replace_disk(id, disk);
    }

    /// Stops the process, and gives its successor `disk`.
    pub fn replace_disk(&mut self, id: NodeId, disk: Disk) {
        *self.get_node(id) = Node { disk, ..Node::default() };
    }

    pub fn block_both_ways(&mut self, node: NodeId, other_node: NodeId) {
        self.network.blocked_links.extend([(node, other_node), (other_node, node)]);
    }

    pub fn isolate_node(&mut self, id: NodeId) {
        (1..=self.nodes.len() as u32).for_each(|number| self.block_both_ways(id, NodeId(number)));
    }

    /// Each node learns the target with its next heartbeat.
    pub fn set_target_nodes(&mut self, shard: ShardId, nodes: BTreeSet<NodeId>) {
        let group = self.groups.get_mut(&shard).unwrap();
        group.target_nodes = nodes;
        group.target_version += 1;
    }

    pub fn run_step(&mut self) {
        self.now_ms += 1;
        let now = self.get_time();
        if self.now_ms % HEARTBEAT_INTERVAL_MS == 1 {
            self.exchange_heartbeats();
        }
        for packet in self.network.take_packets(self.now_ms) {
            if let Some(process) = self.get_node(packet.receiver).get_running_process() {
                let message = postcard::from_bytes(&packet.encoded).unwrap();
                process.replicator.handle_message(now, packet.sender, message);
                self.drain_outputs(packet.receiver);
            }
        }
        (1..=self.nodes.len() as u32).for_each(|number| self.run_node(NodeId(number)));
    }

    fn exchange_heartbeats(&mut self) {
        let now = self.get_time();
        let nodes = self.nodes.iter_mut();
        let mut processes: Vec<_> =
            nodes.filter_map(|(&id, node)| Some((id, node.get_running_process()?))).collect();
        let boot_ids: Vec<_> =
            processes.iter().map(|(id, process)| (*id, process.boot_id)).collect();
        for (receiver, Process { replicator, heartbeat_times_ms, .. }) in &mut processes {
            for &(sender, boot_id) in &boot_ids {
                if sender != *receiver && !self.network.blocked_links.contains(&(sender, *receiver))
                {
                    heartbeat_times_ms.insert(sender, self.now_ms);
                    replicator.set_peer_liveness(now, sender, Some(boot_id));
                }
            }
            let is_expired =
                |_: &NodeId, time_ms: &mut u64| *time_ms + LIVENESS_TIMEOUT_MS <= self.now_ms;
            for (peer, _) in heartbeat_times_ms.extract_if(.., is_expired) {
                replicator.set_peer_liveness(now, peer, None);
            }
            if self.outdated_nodes.contains(receiver) {
                continue;
            }
            for (&shard, group) in &self.groups {
                replicator.set_target_nodes(now, shard, group.target_version, &group.target_nodes);
            }
        }
    }

    /// Steps a replicator only when a sync completes or its deadline passes, which tests both.
    fn run_node(&mut self, id: NodeId) {
        let now = self.get_time();
        let node = self.nodes.get_mut(&id).unwrap();
        let has_synced = !node.is_paused && node.advance_disk(&mut self.random, self.now_ms);
        let Some(Process { replicator, writers, .. }) = node.get_running_process() else { return };
        for (&shard, writer) in writers {
            if self.random.random_bool(self.write_probability) && !replicator.is_congested(shard) {
                let (row, write_set) = writer.create_write(self.random.random());
                writer
                    .unapplied_rows
                    .push_back((replicator.propose(shard, write_set).unwrap(), row));
            }
        }
        if (has_synced && replicator.awaits_sync())
            || replicator.get_next_deadline().is_some_and(|deadline| deadline <= now)
        {
            replicator.run_step(now);
        }
        self.drain_outputs(id);
    }

    fn drain_outputs(&mut self, id: NodeId) {
        let Node { disk, process, .. } = self.nodes.get_mut(&id).unwrap();
        let Process { replicator, writers, .. } = process.as_mut().unwrap();
        while let Some((receiver, message)) = replicator.poll_message() {
            self.network.send_message(&mut self.random, self.now_ms, (id, receiver), &message);
        }
        while let Some(event) = replicator.poll_event() {
            match event {
                Event::LeaderReady { shard, term } => {
                    let rows = read_rows(&*disk.state.create_reader(shard));
                    let writer =
                        self.groups.get_mut(&shard).unwrap().oracle.start_writer(term, &rows);
                    assert!(writers.insert(shard, writer).is_none());
                }
                Event::Applied { shard, index } => {
                    let writer = writers.get_mut(&shard).unwrap();
                    self.groups.get_mut(&shard).unwrap().oracle.record_applied(writer, index);
                }
                Event::LeadershipLost { shard } => assert!(writers.remove(&shard).is_some()),
                Event::ReplicaRemoved { shard } => assert!(!writers.contains_key(&shard)),
                _ => {}
            }
        }
    }

    pub fn run_for_ms(&mut self, duration_ms: u64) {
        (0..duration_ms).for_each(|_| self.run_step());
    }

    /// Returns the simulated time in milliseconds until `condition` held.
    #[track_caller]
    pub fn wait_until(&mut self, mut condition: impl FnMut(&mut Self) -> bool) -> u64 {
        let start_ms = self.now_ms;
        while !condition(self) {
            assert!(
                self.now_ms < start_ms + WAIT_TIMEOUT_MS,
                "timeout:\n{}",
                self.format_statuses()
            );
            self.run_step();
        }
        self.now_ms - start_ms
    }

    fn format_statuses(&self) -> String {
        let mut text = String::new();
        for (&shard, group) in &self.groups {
            text += &format!("shard={shard}, target_nodes={:?}\n", group.target_nodes);
            for &node in self.nodes.keys() {
                text += &format!("  node={node}: {:?}\n", self.find_status(node, shard));
            }
        }
        text
    }

    /// Writes to [`SHARD`] until at least `count` more writes are committed.
    #[track_caller]
    pub fn commit_writes(&mut self, count: u64) {
        let expected_count = self.get_committed_count() + count;
        let previous_probability = std::mem::replace(&mut self.write_probability, 1.0);
        self.wait_until(|cluster| cluster.get_committed_count() >= expected_count);
        self.write_probability = previous_probability;
    }

    /// Whether exactly the target nodes hold each group, as voters that wait for nothing.
    pub fn has_target_membership(&self) -> bool {
        self.groups.iter().all(|(&shard, Group { target_nodes, .. })| {
            self.nodes.keys().all(|node| match self.find_status(*node, shard) {
                None => !target_nodes.contains(node),
                Some(status) => {
                    target_nodes.contains(node)
                        && status.voters == *target_nodes
                        && status.learners.is_empty()
                        && status.waiting_for.is_none()
                }
            })
        })
    }

    pub fn is_converged(&self) -> bool {
        let mut processes = self.nodes.values().filter_map(|node| node.process.as_ref());
        self.now_ms % HEARTBEAT_INTERVAL_MS == 1
            && processes.all(|process| process.replicator.get_next_deadline().is_none())
            && self.nodes.values().all(|node| !node.disk.log.has_unsynced_batches())
            && self.has_target_membership()
    }

    /// Stops writing, waits until the cluster is idle with its target membership, and checks that
    /// every replica holds every committed write and that other running nodes hold no rows.
    #[track_caller]
    pub fn wait_until_converged(&mut self) {
        self.write_probability = 0.0;
        self.wait_until(|cluster| cluster.is_converged());
        for (&shard, Group { oracle, target_nodes, .. }) in &mut self.groups {
            for (id, node) in self.nodes.iter().filter(|(_, node)| node.process.is_some()) {
                let write_count =
                    oracle.check_rows(&read_rows(&*node.disk.state.create_reader(shard)));
                let expected_count =
                    if target_nodes.contains(id) { oracle.get_committed_count() } else { 0 };
                assert_eq!(write_count, expected_count, "shard={shard}, node={id}");
            }
        }
    }
}
