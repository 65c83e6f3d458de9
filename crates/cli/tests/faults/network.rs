//! Partitions between nodes. Clients reach every node throughout.

use vatwork_types::{NodeId, ShardId};

use crate::fixture::Fixture;

fn partition_leader(
    create_partition: impl Fn(&Fixture, &[NodeId], &[NodeId]) -> anyhow::Result<()>,
) {
    let mut fixture = Fixture::start_with(&[], |options| options.is_partitionable = true);
    let leader = fixture.find_leader(ShardId(1));
    let mut followers = fixture.cluster.get_node_ids();
    followers.retain(|&node| node != leader);
    create_partition(&fixture, &[leader], &followers).unwrap();
    fixture.upgrade_during(1, Fixture::wait_for_progress);
    assert!(followers.contains(&fixture.find_leader(ShardId(1))));
    fixture.cluster.heal_partitions().unwrap();
    fixture.wait_until_healthy();
    fixture.wait_until_leading(leader);
    fixture.verify_history();
}

#[test]
fn isolated_leader_is_replaced_and_rejoins() {
    partition_leader(|fixture, leader, followers| fixture.cluster.partition(leader, followers));
}

#[test]
fn leader_that_cannot_send_is_replaced() {
    partition_leader(|fixture, leader, followers| {
        fixture.cluster.partition_one_way(leader, followers)
    });
}

#[test]
fn leader_that_cannot_receive_is_replaced() {
    partition_leader(|fixture, leader, followers| {
        fixture.cluster.partition_one_way(followers, leader)
    });
}
