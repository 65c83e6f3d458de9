//! Injects faults and membership changes, and ends them.
//!
//! Transient faults overlap freely. A fault that loses a disk stays within the documented
//! tolerance: one unrepaired disk at a time, or two while every group has five voters.

use std::collections::{BTreeMap, BTreeSet};

use rand::{Rng, seq::IteratorRandom};
use vatwork_storage::LogSequence;
use vatwork_types::{MonotonicTime, NodeId, control::ControlRequest};

use crate::{
    cluster::{Cluster, Disk, PacketFaults},
    scenario::{Scenario, choose_weighted},
};

const MAX_NODE_ID: u32 = 10;
const MAX_SHARD_COUNT: u32 = 6;
/// Longer than the idle timeout of the sessions.
const MAX_CLOCK_OFFSET_US: i64 = 24 * 3_600_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    PowerLoss,
    ClusterPowerLoss,
    Kill,
    Shutdown,
    Pause,
    BlockedWorkers,
    StalledDisk,
    SlowDisk,
    Isolation,
    Partition,
    OneWayPartition,
    BrokenLinks,
    UnreliableNetwork,
    ClockJump,
    WipedDisk,
    RolledBackDisk,
    DestroyedNode,
    AddedNode,
    DrainedNode,
    AddedShard,
}

impl Fault {
    /// Whether the fault loses no synced write and changes no membership.
    pub fn is_transient(self) -> bool {
        use Fault::*;
        !matches!(
            self,
            WipedDisk | RolledBackDisk | DestroyedNode | AddedNode | DrainedNode | AddedShard
        )
    }

    pub const ALL: [Self; 20] = {
        use Fault::*;
        [
            PowerLoss,
            ClusterPowerLoss,
            Kill,
            Shutdown,
            Pause,
            BlockedWorkers,
            StalledDisk,
            SlowDisk,
            Isolation,
            Partition,
            OneWayPartition,
            BrokenLinks,
            UnreliableNetwork,
            ClockJump,
            WipedDisk,
            RolledBackDisk,
            DestroyedNode,
            AddedNode,
            DrainedNode,
            AddedShard,
        ]
    };
}

/// A condition that holds until its end time.
enum Condition {
    Down(NodeId),
    Paused(NodeId),
    WorkersBlocked(NodeId),
    DiskStalled(NodeId),
    DiskSlow(NodeId),
    LinksBlocked(Vec<(NodeId, NodeId)>),
    PacketFaults(PacketFaults),
}

#[derive(Default)]
pub struct FaultInjector {
    /// For the operator to submit.
    pub control_requests: Vec<ControlRequest>,
    /// Nodes that have lost synced writes, since the cluster was last healthy.
    pub damaged_nodes: BTreeSet<NodeId>,
    /// Destroyed or removed nodes, which never start again.
    pub retired_nodes: BTreeSet<NodeId>,
    conditions: Vec<(MonotonicTime, Condition)>,
    backups: BTreeMap<NodeId, Disk>,
}

impl FaultInjector {
    pub fn inject_fault(&mut self, cluster: &mut Cluster, scenario: &Scenario) {
        let fault = choose_weighted(&Fault::ALL, &scenario.fault_weights, &mut cluster.random);
        let Some((fault, node)) = fault.zip(choose_node(cluster)) else { return };
        if !self.is_permitted(cluster, fault, node) {
            return;
        }
        let duration = scenario.fault_duration.sample(&mut cluster.random);
        tracing::info!(time_us = cluster.time.0, %node, ?duration, "fault: {fault:?}");
        let end_time = cluster.time + duration;
        if fault == Fault::ClusterPowerLoss {
            for node in cluster.processes.keys().copied().collect::<Vec<_>>() {
                cut_power(cluster, node);
                let boot_time = cluster.random.random_range(cluster.time.0..=end_time.0);
                self.conditions.push((MonotonicTime(boot_time), Condition::Down(node)));
            }
        }
        let condition = self.start_fault(cluster, fault, node);
        self.conditions.extend(condition.map(|condition| (end_time, condition)));
        self.apply_conditions(cluster);
    }

    fn is_permitted(&self, cluster: &Cluster, fault: Fault, node: NodeId) -> bool {
        let map = cluster.get_map();
        let has_free_node_id = cluster.disks.len() < MAX_NODE_ID as usize;
        let may_lose_disk = self.can_tolerate_disk_loss(cluster, node);
        match fault {
            Fault::WipedDisk => may_lose_disk,
            Fault::RolledBackDisk => may_lose_disk && self.backups.contains_key(&node),
            Fault::DestroyedNode => may_lose_disk && has_free_node_id && cluster.is_healthy(),
            Fault::AddedNode => has_free_node_id,
            Fault::AddedShard => map.shards.len() <= MAX_SHARD_COUNT as usize,
            _ => true,
        }
    }

    fn can_tolerate_disk_loss(&self, cluster: &Cluster, node: NodeId) -> bool {
        match self.damaged_nodes.iter().filter(|damaged| **damaged != node).count() {
            0 => true,
            1 if cluster.get_map().replica_count == 5
                && self.damaged_nodes.is_disjoint(&self.retired_nodes) =>
            {
                let mut replicas =
                    cluster.get_statuses().into_values().flat_map(|status| status.replicas);
                replicas.all(|replica| replica.voters.len() >= 5)
            }
            _ => false,
        }
    }

    fn start_fault(
        &mut self,
        cluster: &mut Cluster,
        fault: Fault,
        node: NodeId,
    ) -> Option<Condition> {
        match fault {
            Fault::PowerLoss => cut_power(cluster, node),
            Fault::ClusterPowerLoss => {}
            Fault::Kill => cluster.kill_node(node),
            Fault::Shutdown => {
                let now = cluster.get_now(node);
                cluster.get_host(node).begin_shutdown(now);
            }
            Fault::WipedDisk | Fault::RolledBackDisk | Fault::DestroyedNode => {
                self.lose_disk(cluster, fault, node);
            }
            Fault::Pause => return Some(Condition::Paused(node)),
            Fault::BlockedWorkers => return Some(Condition::WorkersBlocked(node)),
            Fault::StalledDisk => return Some(Condition::DiskStalled(node)),
            Fault::SlowDisk => return Some(Condition::DiskSlow(node)),
            Fault::Isolation | Fault::Partition | Fault::OneWayPartition | Fault::BrokenLinks => {
                return Some(Condition::LinksBlocked(choose_links(cluster, fault, node)));
            }
            Fault::UnreliableNetwork => {
                let [loss, duplication, reordering] =
                    [(); 3].map(|()| cluster.random.random_range(0.0..0.3));
                return Some(Condition::PacketFaults(PacketFaults {
                    loss,
                    duplication,
                    reordering,
                }));
            }
            Fault::ClockJump | Fault::AddedNode | Fault::DrainedNode | Fault::AddedShard => {
                self.make_lasting_change(cluster, fault, node);
                return None;
            }
        }
        Some(Condition::Down(node))
    }

    fn lose_disk(&mut self, cluster: &mut Cluster, fault: Fault, node: NodeId) {
        cluster.crash_node(node);
        self.damaged_nodes.insert(node);
        let backup = self.backups.get(&node).filter(|_| fault == Fault::RolledBackDisk);
        cluster.disks.insert(node, backup.map(Disk::clone_durable).unwrap_or_default());
        if fault == Fault::DestroyedNode {
            self.retired_nodes.insert(node);
            add_node(cluster);
        }
    }

    fn make_lasting_change(&mut self, cluster: &mut Cluster, fault: Fault, node: NodeId) {
        match fault {
            Fault::ClockJump => {
                let max_offset_us = MAX_CLOCK_OFFSET_US >> cluster.random.random_range(0..20);
                let process = cluster.processes.get_mut(&node).expect("the node is running");
                process.clock.unix_offset_us =
                    cluster.random.random_range(-max_offset_us..=max_offset_us);
            }
            Fault::AddedNode => add_node(cluster),
            Fault::AddedShard => self.control_requests.push(ControlRequest::AddShard {
                key: cluster.time.0.to_string(),
                is_dedicated: cluster.random.random_bool(0.3),
            }),
            _ => self.control_requests.push(match cluster.get_map().draining_nodes.first() {
                Some(&node) if cluster.random.random_bool(0.7) => {
                    ControlRequest::RemoveNode { node }
                }
                Some(&node) => ControlRequest::SetDraining { node, is_draining: false },
                None => ControlRequest::SetDraining { node, is_draining: true },
            }),
        }
    }

    /// Ends expired faults, and does what happens without one: flushes and backups of disks,
    /// and releases of caches.
    pub fn run_step(&mut self, cluster: &mut Cluster) {
        self.conditions.retain(|(end_time, _)| *end_time > cluster.time);
        self.retired_nodes.extend(&cluster.get_map().removed_nodes);
        let exited = cluster.processes.iter().filter(|(node, process)| {
            process.host.is_handed_over() || self.retired_nodes.contains(node)
        });
        for node in exited.map(|(&node, _)| node).collect::<Vec<_>>() {
            cluster.kill_node(node);
        }
        self.apply_conditions(cluster);

        let (&node, disk) =
            cluster.disks.iter().choose(&mut cluster.random).expect("a node exists");
        if cluster.random.random_bool(0.1) {
            disk.state.flush_all();
        }
        if cluster.random.random_bool(0.1) {
            self.backups.insert(node, disk.clone_durable());
        }
        if cluster.processes.contains_key(&node) && cluster.random.random_bool(0.05) {
            let now = cluster.get_now(node);
            cluster.get_host(node).release_caches(now);
        }
        let is_complete = cluster.processes.len() + self.retired_nodes.len() == cluster.disks.len();
        if !self.damaged_nodes.is_empty() && is_complete && cluster.is_healthy() {
            for node in std::mem::take(&mut self.damaged_nodes) {
                cluster.disks[&node].log.sync_all();
                tracing::info!(time_us = cluster.time.0, %node, "a lost disk was repaired");
            }
        }
    }

    /// Also moves every wall clock past the offset of any earlier one, so that timers fire.
    pub fn end_faults(&mut self, cluster: &mut Cluster) {
        self.conditions.clear();
        self.run_step(cluster);
        for process in cluster.processes.values_mut() {
            process.clock.unix_offset_us = MAX_CLOCK_OFFSET_US;
        }
    }

    fn apply_conditions(&self, cluster: &mut Cluster) {
        let [mut down, mut paused, mut blocked, mut stalled, mut slow] =
            [const { BTreeSet::new() }; 5];
        cluster.network.blocked_links.clear();
        cluster.network.packet_faults = PacketFaults::default();
        for (_, condition) in &self.conditions {
            match condition {
                Condition::Down(node) => down.extend([node]),
                Condition::Paused(node) => paused.extend([node]),
                Condition::WorkersBlocked(node) => blocked.extend([node]),
                Condition::DiskStalled(node) => stalled.extend([node]),
                Condition::DiskSlow(node) => slow.extend([node]),
                Condition::LinksBlocked(links) => cluster.network.blocked_links.extend(links),
                Condition::PacketFaults(faults) => cluster.network.packet_faults = *faults,
            }
        }
        down.extend(&self.retired_nodes);
        for node in (1..=cluster.disks.len() as u32).map(NodeId) {
            if !down.contains(&node) && !cluster.processes.contains_key(&node) {
                tracing::debug!(time_us = cluster.time.0, %node, "restarting");
                cluster.start_node(node);
            }
        }
        for (node, process) in &mut cluster.processes {
            process.is_paused = paused.contains(node);
            process.are_workers_blocked = blocked.contains(node);
        }
        (cluster.stalled_disks, cluster.slow_disks) = (stalled, slow);
    }
}

/// Prefers leaders, whose failure disturbs the most.
fn choose_node(cluster: &mut Cluster) -> Option<NodeId> {
    let leaders = cluster.get_shard_summaries().into_iter().filter_map(|summary| summary.leader);
    leaders.chain(cluster.processes.keys().copied()).choose(&mut cluster.random)
}

fn choose_links(cluster: &mut Cluster, fault: Fault, node: NodeId) -> Vec<(NodeId, NodeId)> {
    let (nodes, random) = (cluster.disks.keys().copied(), &mut cluster.random);
    let mut side = BTreeSet::from([node]);
    side.extend(nodes.clone().filter(|_| fault != Fault::Isolation && random.random_bool(0.3)));
    let blocks_outbound: bool = random.random();
    let links =
        nodes.clone().flat_map(|sender| nodes.clone().map(move |receiver| (sender, receiver)));
    let blocked = links.filter(|(sender, receiver)| match fault {
        Fault::BrokenLinks => random.random_bool(0.25),
        Fault::OneWayPartition if side.contains(sender) != blocks_outbound => false,
        _ => side.contains(sender) != side.contains(receiver),
    });
    blocked.collect()
}

/// Any prefix of the unsynced log survives, and independently of it perhaps the unflushed state.
fn cut_power(cluster: &mut Cluster, node: NodeId) {
    let disk = &cluster.disks[&node];
    if cluster.random.random_bool(0.3) {
        let lost_count = cluster.random.random_range(0..4);
        disk.log.sync_through(LogSequence(
            disk.log.get_submitted_sequence().0.saturating_sub(lost_count),
        ));
    }
    if cluster.random.random_bool(0.2) {
        disk.state.flush_all();
    }
    cluster.crash_node(node);
}

pub fn add_node(cluster: &mut Cluster) {
    cluster.start_node(NodeId(cluster.disks.len() as u32 + 1));
}
