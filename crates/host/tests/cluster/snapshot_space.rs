//! Snapshots on disks that have little space.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use vatwork_sim::cluster::Cluster;
use vatwork_storage::StateStore;
use vatwork_types::{
    DiskSpace, NodeId, ShardId,
    control::ControlRequest,
    state::{Write, WriteSet},
    status::ShardHealth,
};

use crate::{client::Counter, setup::start_configured_cluster};

const MIB: u64 = 1 << 20;
const RESERVE_BYTES: u64 = 1 << 30;
const SHARD_MIB: u64 = 16;
const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(20);
/// Covers the replacement timeout, and the snapshots that follow it.
const REPAIR_DURATION: Duration = Duration::from_secs(35);

/// A cluster in which each shard stores `SHARD_MIB`, and can only be copied by a snapshot.
struct Fixture {
    cluster: Cluster,
    /// What each limited disk can store beyond its reserve.
    capacity_bytes: BTreeMap<NodeId, u64>,
}

impl Fixture {
    fn start(node_count: u32) -> Self {
        let mut cluster = start_configured_cluster(node_count, |config| {
            config.replication.max_log_bytes = 1000;
            config.replication.max_retained_bytes = 1000;
        });
        let mut padding = WriteSet::default();
        for index in 0..SHARD_MIB as u8 * 4 {
            padding.push(Write::Put { key: &[u8::MAX, index], value: &vec![0; 256 << 10] });
        }
        for shard in (1..=node_count).map(ShardId) {
            let mut counter = Counter::deploy(&mut cluster, NodeId(1), shard, shard);
            counter.submit_increments(&mut cluster, 50, MEASUREMENT_INTERVAL);
            counter.verify_increments(&mut cluster);
            for node in &cluster.get_map().shards[&shard].replicas {
                cluster.disks[node].state.write_snapshot_chunk(shard, padding.as_bytes());
            }
        }
        cluster.run_for(Duration::from_secs(3));
        Self { cluster, capacity_bytes: BTreeMap::new() }
    }

    fn get_stored_bytes(&self, node: NodeId) -> u64 {
        let (state, map) = (&self.cluster.disks[&node].state, self.cluster.get_map());
        map.shards.keys().map(|&shard| state.estimate_shard_bytes(shard)).sum()
    }

    fn set_available_mib(&mut self, node: NodeId, available_mib: u64) {
        self.capacity_bytes.insert(node, self.get_stored_bytes(node) + available_mib * MIB);
        // The node's workers learn of it at its next tick.
        self.run_for(Duration::from_millis(200));
    }

    /// Reports each limited disk to its node, and checks that none reaches into its reserve.
    fn run_for(&mut self, duration: Duration) {
        let end_time = self.cluster.time + duration;
        while self.cluster.time < end_time {
            for (&node, &capacity_bytes) in &self.capacity_bytes {
                let stored_bytes = self.get_stored_bytes(node);
                assert!(stored_bytes <= capacity_bytes, "node={node} has used its reserve");
                let free_bytes = RESERVE_BYTES + capacity_bytes - stored_bytes;
                self.cluster.get_host(node).set_disk_space(DiskSpace::new(free_bytes, u64::MAX));
            }
            self.cluster.run_for(MEASUREMENT_INTERVAL);
        }
    }

    /// The shards whose status says that they wait for space. Every shard must serve.
    fn list_waiting_shards(&self) -> Vec<ShardId> {
        let summaries = self.cluster.get_shard_summaries().into_iter();
        summaries
            .inspect(|summary| assert_ne!(summary.health, ShardHealth::Unavailable, "{summary:?}"))
            .filter(|summary| summary.waiting_for.concat().contains("waiting for disk space"))
            .map(|summary| summary.shard)
            .collect()
    }

    fn list_shards(&self, node: NodeId) -> BTreeSet<ShardId> {
        let map = self.cluster.get_map();
        map.iter_node_shards(node).filter(|&shard| shard != ShardId::CONTROL).collect()
    }

    #[track_caller]
    fn assert_healthy(&self) {
        assert!(self.cluster.is_healthy(), "{}", self.cluster.describe_state());
    }

    fn execute_control(&mut self, request: ControlRequest) {
        self.cluster.execute_control(NodeId(1), request).unwrap();
    }
}

#[test]
fn repair_that_does_not_fit_waits_visibly_and_continues_once_there_is_space() {
    let mut fixture = Fixture::start(4);
    let (lost_shards, nodes) = (fixture.list_shards(NodeId(4)), [1, 2, 3].map(NodeId));
    nodes.into_iter().for_each(|node| fixture.set_available_mib(node, SHARD_MIB / 2));
    fixture.cluster.kill_node(NodeId(4));
    fixture.run_for(REPAIR_DURATION);
    assert_eq!(fixture.list_waiting_shards(), Vec::from_iter(lost_shards));
    assert!(nodes.into_iter().all(|node| fixture.cluster.get_host(node).is_ready()));

    nodes.into_iter().for_each(|node| fixture.set_available_mib(node, 4 * SHARD_MIB));
    fixture.run_for(Duration::from_secs(10));
    fixture.assert_healthy();
}

#[test]
fn repair_chooses_a_node_with_space() {
    for spacious_node in [1, 2, 3].map(NodeId) {
        let mut fixture = Fixture::start(6);
        for node in (1..=5).map(NodeId).filter(|&node| node != spacious_node) {
            fixture.set_available_mib(node, SHARD_MIB / 2);
        }
        fixture.cluster.kill_node(NodeId(6));
        fixture.run_for(REPAIR_DURATION + Duration::from_secs(15));
        fixture.assert_healthy();
        assert_eq!(fixture.list_shards(spacious_node).len(), 6);
    }
}

/// Two snapshots begin at once, and each would fit by itself.
#[test]
fn concurrent_snapshots_of_a_drain_do_not_count_on_the_same_space() {
    let mut fixture = Fixture::start(6);
    fixture.set_available_mib(NodeId(1), 3 * SHARD_MIB / 2);
    (2..=5).for_each(|node| fixture.set_available_mib(NodeId(node), SHARD_MIB / 2));
    fixture.execute_control(ControlRequest::SetDraining { node: NodeId(6), is_draining: true });
    fixture.run_for(Duration::from_secs(20));
    assert_eq!(fixture.list_waiting_shards().len(), 2);

    fixture.execute_control(ControlRequest::SetDraining { node: NodeId(6), is_draining: false });
    fixture.run_for(Duration::from_secs(20));
    fixture.assert_healthy();
}

#[test]
fn replica_count_that_does_not_fit_can_be_lowered_again() {
    let mut fixture = Fixture::start(6);
    (1..=6).for_each(|node| fixture.set_available_mib(NodeId(node), SHARD_MIB / 2));
    fixture.execute_control(ControlRequest::SetReplicaCount { replica_count: 5 });
    fixture.run_for(Duration::from_secs(15));
    assert_eq!(fixture.list_waiting_shards().len(), 6);

    fixture.execute_control(ControlRequest::SetReplicaCount { replica_count: 3 });
    fixture.run_for(Duration::from_secs(15));
    fixture.assert_healthy();
}

#[test]
fn balancing_gives_up_the_moves_to_a_new_node_that_do_not_fit() {
    let (mut fixture, node) = (Fixture::start(3), NodeId(4));
    fixture.cluster.start_node(node);
    fixture.set_available_mib(node, SHARD_MIB / 2);
    fixture.run_for(Duration::from_secs(30));
    fixture.assert_healthy();
    // The new node brings a new shard.
    assert_eq!(fixture.list_shards(node), [ShardId(4)].into());
}
