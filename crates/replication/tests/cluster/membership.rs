//! Bootstrapping, and moving a group toward its target nodes.

use vatwork_replication::WaitReason;

use crate::harness::*;

#[test]
fn new_group_waits_for_every_initial_node() {
    let mut cluster = Cluster::new(1, 3, create_small_config());
    cluster.add_group(SHARD, create_node_set(1..=3));
    cluster.start_node(NODE_1);
    cluster.start_node(NODE_2);
    cluster.run_for_ms(5000);
    let expected_reason = WaitReason::BootstrapAnswers { nodes: [NODE_3].into() };
    assert_eq!(cluster.get_status(NODE_1).waiting_for, Some(expected_reason));
    cluster.start_node(NODE_3);
    cluster.wait_until_converged();
    assert_eq!(cluster.get_status(NODE_3).last_index, 1);
}

#[test]
fn wiped_majority_does_not_bootstrap_the_group_again() {
    let mut cluster = Cluster::start(3, 3);
    cluster.commit_writes(10);
    cluster.isolate_node(NODE_3);
    cluster.replace_disk(NODE_1, Disk::default());
    cluster.replace_disk(NODE_2, Disk::default());
    cluster.start_all_nodes();
    cluster.run_for_ms(10_000);
    cluster.network.blocked_links.clear();
    cluster.run_for_ms(10_000);
    assert_eq!(cluster.get_leadership_count(), 1);
    assert_eq!(cluster.find_status(NODE_1, SHARD), None);
}

#[test]
fn group_moves_to_disjoint_nodes_under_load() {
    let mut cluster = Cluster::start(6, 3);
    cluster.commit_writes(2000);
    cluster.write_probability = 1.0;
    cluster.set_target_nodes(SHARD, create_node_set(4..=6));
    let move_ms = cluster.wait_until(|cluster| cluster.has_target_membership());
    assert!(cluster.get_committed_count() + 30 >= 2000 + move_ms);
    cluster.wait_until_converged();
    assert_eq!(cluster.get_leadership_count(), 2);
}

#[test]
fn group_grows_and_shrinks() {
    let mut cluster = Cluster::start(5, 1);
    for numbers in [1..=3, 1..=5, 3..=5, 2..=2] {
        cluster.commit_writes(100);
        cluster.set_target_nodes(SHARD, create_node_set(numbers));
        cluster.wait_until_converged();
    }
}

#[test]
fn dead_node_is_replaced_and_deletes_its_replica_when_it_returns() {
    let mut cluster = Cluster::start(4, 3);
    cluster.commit_writes(1000);
    cluster.crash_node(NODE_1);
    cluster.set_target_nodes(SHARD, create_node_set(2..=4));
    cluster.wait_until_converged();
    cluster.start_node(NODE_1);
    assert!(cluster.find_status(NODE_1, SHARD).is_some());
    cluster.wait_until_converged();
}

#[test]
fn healthy_voter_stays_until_its_replacement_has_caught_up() {
    let mut cluster = Cluster::start(4, 3);
    cluster.crash_node(NODE_4);
    cluster.set_target_nodes(SHARD, create_node_set([1, 2, 4]));
    cluster.run_for_ms(10_000);
    let status = cluster.get_status(NODE_1);
    assert_eq!((status.voters, status.learners), (create_node_set(1..=3), [NODE_4].into()));
    cluster.start_node(NODE_4);
    cluster.wait_until_converged();
}

#[test]
fn returning_node_deletes_its_replica_although_every_member_that_it_knew_is_gone() {
    let mut cluster = Cluster::start(6, 3);
    cluster.crash_node(NODE_1);
    cluster.set_target_nodes(SHARD, create_node_set(4..=6));
    cluster.wait_until_converged();
    cluster.crash_node(NODE_2);
    cluster.crash_node(NODE_3);
    cluster.start_node(NODE_1);
    cluster.wait_until(|cluster| cluster.find_status(NODE_1, SHARD).is_none());
}

#[test]
fn leader_with_an_outdated_target_does_not_revert_a_finished_move() {
    let mut cluster = Cluster::start(5, 3);
    cluster.set_target_nodes(SHARD, create_node_set([1, 2, 4]));
    cluster.wait_until_converged();
    cluster.outdated_nodes.insert(NODE_2);
    cluster.set_target_nodes(SHARD, create_node_set([1, 2, 5]));
    cluster.wait_until_converged();

    let now = cluster.get_time();
    assert!(cluster.get_replicator(NODE_1).transfer_leadership(now, SHARD, Some(NODE_2)));
    cluster.run_for_ms(5000);
    assert_eq!(cluster.find_leader(), Some(NODE_2));
    let status = cluster.get_status(NODE_2);
    assert_eq!((status.voters, status.learners), (create_node_set([1, 2, 5]), [].into()));
}

#[test]
fn reconnected_node_deletes_its_replica_although_its_peers_were_removed_before_it() {
    let mut cluster = Cluster::start(6, 3);
    cluster.isolate_node(NODE_1);
    for numbers in [[1, 4, 5], [4, 5, 6]] {
        cluster.set_target_nodes(SHARD, create_node_set(numbers));
        cluster.run_for_ms(10_000);
        assert_eq!(cluster.get_status(NODE_4).voters, create_node_set(numbers));
    }
    cluster.network.blocked_links.clear();
    cluster.wait_until(|cluster| cluster.find_status(NODE_1, SHARD).is_none());
}
