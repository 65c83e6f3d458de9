//! Failover, the stability of a healthy leader, and leadership transfer.

use vatwork_types::status::ReplicaRole;

use crate::harness::*;

#[test]
fn group_fails_over_within_a_simulated_second_whether_idle_or_loaded() {
    for write_probability in [0.0, 1.0] {
        let mut cluster = Cluster::start(3, 3);
        cluster.write_probability = write_probability;
        cluster.run_for_ms(100);
        cluster.crash_node(NODE_1);
        let failover_ms = cluster.wait_until(|cluster| cluster.find_leader().is_some());
        assert!(failover_ms <= 1000, "failover_ms={failover_ms}");
        cluster.commit_writes(10);
    }
}

#[test]
fn idle_group_replaces_a_leader_that_restarts_between_two_heartbeats() {
    for is_wiped in [false, true] {
        let mut cluster = Cluster::start(3, 3);
        cluster.crash_node(NODE_1);
        if is_wiped {
            cluster.replace_disk(NODE_1, Disk::default());
        }
        cluster.start_node(NODE_1);
        cluster.wait_until_converged();
        assert_eq!(cluster.get_leadership_count(), 2);
    }
}

#[test]
fn partitioned_follower_does_not_depose_the_leader() {
    let partitions: [&[_]; 4] = [
        &[(NODE_1, NODE_3)],
        &[(NODE_3, NODE_1)],
        &[(NODE_1, NODE_3), (NODE_3, NODE_1)],
        &[(NODE_1, NODE_3), (NODE_2, NODE_3)],
    ];
    for blocked_links in partitions {
        let mut cluster = Cluster::start(3, 3);
        cluster.network.blocked_links.extend(blocked_links);
        cluster.run_for_ms(10_000);
        cluster.commit_writes(10);
        cluster.network.blocked_links.clear();
        cluster.wait_until_converged();
        assert_eq!(cluster.get_status(NODE_3).term, 1, "blocked_links={blocked_links:?}");
    }
}

#[test]
fn follower_with_a_stalled_disk_neither_slows_the_group_nor_buffers_without_bound() {
    let mut cluster = Cluster::start(3, 3);
    cluster.get_node(NODE_3).is_disk_stalled = true;
    cluster.write_probability = 1.0;
    cluster.run_for_ms(5000);
    assert!(cluster.get_committed_count() > 4990);
    assert!(cluster.get_status(NODE_3).log_bytes < 2 * create_small_config().max_unsynced_bytes);
    cluster.get_node(NODE_3).is_disk_stalled = false;
    cluster.wait_until_converged();
    assert_eq!(cluster.get_leadership_count(), 1);
}

#[test]
fn leader_that_can_send_but_not_receive_is_replaced() {
    let mut cluster = Cluster::start(3, 3);
    cluster.network.blocked_links.extend([(NODE_2, NODE_1), (NODE_3, NODE_1)]);
    cluster.commit_writes(10);
    assert_ne!(cluster.get_status(NODE_1).role, ReplicaRole::Leader);
}

#[test]
fn election_completes_when_a_sync_takes_longer_than_the_initial_timeout() {
    let mut cluster = Cluster::start(3, 3);
    cluster.crash_node(NODE_1);
    cluster.nodes.values_mut().for_each(|node| node.extra_sync_delay_ms = 900);
    cluster.commit_writes(10);
    cluster.run_for_ms(10_000);
    assert_eq!(cluster.get_leadership_count(), 2);
}

#[test]
fn transfer_under_load_leaves_no_proposal_with_an_unknown_outcome() {
    let mut cluster = Cluster::start(3, 3);
    cluster.write_probability = 1.0;
    cluster.run_for_ms(50);
    let now = cluster.get_time();
    assert!(cluster.get_replicator(NODE_1).transfer_leadership(now, SHARD, Some(NODE_3)));
    cluster.wait_until(|cluster| cluster.find_leader().is_none());
    assert_eq!(cluster.get_committed_count(), 50);
    cluster.commit_writes(1);
    assert_eq!(cluster.find_leader(), Some(NODE_3));
}

#[test]
fn failed_transfer_appends_the_deferred_proposals() {
    let mut cluster = Cluster::start(3, 3);
    cluster.crash_node(NODE_3);
    let now = cluster.get_time();
    assert!(cluster.get_replicator(NODE_1).transfer_leadership(now, SHARD, Some(NODE_3)));
    let index = cluster.get_replicator(NODE_1).propose(SHARD, Default::default()).unwrap();
    cluster.run_for_ms(2000);
    assert_eq!(cluster.get_status(NODE_1).applied_index, index);
    assert_eq!(cluster.get_leadership_count(), 1);

    let now = cluster.get_time();
    assert!(!cluster.get_replicator(NODE_1).transfer_leadership(now, SHARD, Some(NODE_3)));
    assert!(!cluster.get_replicator(NODE_2).transfer_leadership(now, SHARD, None));
}
