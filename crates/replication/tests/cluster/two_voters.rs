//! A group of two voters, which cannot replace either of them, loses a disk.

use vatwork_replication::OverrideError;
use vatwork_types::NodeId;

use crate::{
    harness::*,
    recovery::{lose_log, restart_salvaged},
};

fn restart_wiped(cluster: &mut Cluster, node: NodeId) {
    cluster.replace_disk(node, Disk::default());
    cluster.start_node(node);
}

/// Returns a cluster in which the voter on node 2 was created again and has no entry yet.
fn create_cluster_with_recreated_voter() -> Cluster {
    let mut cluster = Cluster::start(2, 2);
    cluster.commit_writes(1000);
    restart_wiped(&mut cluster, NODE_2);
    cluster.wait_until(|cluster| {
        cluster.find_status(NODE_2, SHARD).is_some_and(|status| status.replica.is_some())
    });
    cluster.isolate_node(NODE_1);
    cluster.run_for_ms(1000);
    assert_eq!(cluster.get_status(NODE_2).last_index, 0);
    cluster
}

#[test]
fn recreated_voter_refuses_overrides_until_it_has_caught_up() {
    for is_restarted in [false, true] {
        let mut cluster = create_cluster_with_recreated_voter();
        restart_wiped(&mut cluster, NODE_1);
        if is_restarted {
            cluster.crash_node(NODE_2);
            cluster.start_node(NODE_2);
        }
        cluster.network.blocked_links.clear();
        cluster.run_for_ms(5000);
        let now = cluster.get_time();
        let replicator = cluster.get_replicator(NODE_2);
        assert_eq!(replicator.vouch_for_disk(now, SHARD, false), Err(OverrideError::IncompleteLog));
        assert_eq!(replicator.force_sole_voter(now, SHARD, 1), Err(OverrideError::MissingState));
        cluster.run_for_ms(20_000);
        assert_eq!(cluster.find_leader(), None);
    }
}

#[test]
fn recreated_voter_catches_up_after_a_restart() {
    let mut cluster = create_cluster_with_recreated_voter();
    cluster.crash_node(NODE_2);
    cluster.start_node(NODE_2);
    cluster.network.blocked_links.clear();
    cluster.wait_until_converged();
}

#[test]
fn restarted_peer_of_a_recreated_voter_leads_only_after_vouching() {
    let mut cluster = create_cluster_with_recreated_voter();
    cluster.crash_node(NODE_1);
    cluster.start_node(NODE_1);
    cluster.network.blocked_links.clear();
    cluster.run_for_ms(20_000);
    assert_eq!(cluster.find_leader(), None);
    let now = cluster.get_time();
    assert_eq!(cluster.get_replicator(NODE_1).vouch_for_disk(now, SHARD, false), Ok(true));
    cluster.wait_until_converged();
}

#[test]
fn voter_with_an_incomplete_log_catches_up_from_the_other() {
    let mut cluster = Cluster::start(2, 2);
    for node in [NODE_1, NODE_2] {
        cluster.commit_writes(10);
        restart_salvaged(&mut cluster, node, lose_log);
        cluster.wait_until_converged();
    }
}

#[test]
fn voter_is_recreated_on_a_disk_with_an_earlier_replica() {
    let mut cluster = Cluster::start(4, 3);
    let old_disk = cluster.get_node(NODE_2).disk.clone_durable();
    restart_wiped(&mut cluster, NODE_2);
    cluster.wait_until_converged();
    cluster.set_target_nodes(SHARD, create_node_set([2, 4]));
    cluster.commit_writes(10);
    cluster.wait_until_converged();
    [NODE_1, NODE_3].into_iter().for_each(|node| cluster.crash_node(node));
    cluster.replace_disk(NODE_2, old_disk);
    cluster.start_node(NODE_2);
    cluster.wait_until_converged();
}

/// Wipes each initial voter at each millisecond of the change to `target_nodes`.
fn wipe_voters_during_change(voter_count: u32, target_nodes: &[u32]) {
    let start_change = || {
        let mut cluster = Cluster::start(3, voter_count);
        cluster.commit_writes(10);
        cluster.set_target_nodes(SHARD, create_node_set(target_nodes.iter().copied()));
        cluster.wait_until(|cluster| cluster.now_ms % HEARTBEAT_INTERVAL_MS == 0);
        cluster
    };
    let duration_ms = start_change().wait_until(|cluster| cluster.has_target_membership());
    for delay_ms in 0..=duration_ms {
        for node in create_node_set(1..=voter_count) {
            println!("target_nodes={target_nodes:?}, delay_ms={delay_ms}, node={node}");
            let mut cluster = start_change();
            cluster.run_for_ms(delay_ms);
            restart_wiped(&mut cluster, node);
            cluster.commit_writes(3);
            cluster.wait_until_converged();
        }
    }
}

#[test]
fn group_survives_one_wiped_disk_at_any_time_of_a_promotion() {
    wipe_voters_during_change(2, &[1, 2, 3]);
}

#[test]
fn group_survives_one_wiped_disk_at_any_time_of_a_demotion() {
    wipe_voters_during_change(3, &[1, 2]);
}

/// Until the follower has applied its demotion and removal, the dead voter and the wiped one are two of its three.
#[test]
fn group_that_loses_a_disk_while_it_demotes_a_dead_voter_waits_only_until_that_returns() {
    let start_demotion = || {
        let mut cluster = Cluster::start(3, 3);
        cluster.commit_writes(10);
        cluster.crash_node(NODE_3);
        cluster.commit_writes(10);
        cluster.set_target_nodes(SHARD, create_node_set([1, 2]));
        cluster.wait_until(|cluster| cluster.now_ms % HEARTBEAT_INTERVAL_MS == 0);
        cluster
    };
    let is_removed = |cluster: &Cluster, node| {
        let status = cluster.get_status(node);
        !status.voters.contains(&NODE_3) && !status.learners.contains(&NODE_3)
    };
    let duration_ms = start_demotion()
        .wait_until(|cluster| is_removed(cluster, NODE_1) && is_removed(cluster, NODE_2));
    let mut wait_count = 0;
    for delay_ms in 0..=duration_ms {
        let mut cluster = start_demotion();
        cluster.run_for_ms(delay_ms);
        let leader = cluster.find_leader().expect("two voters run");
        cluster.crash_node(leader);
        // Its last packets arrive.
        cluster.run_for_ms(50);
        let is_known = is_removed(&cluster, if leader == NODE_1 { NODE_2 } else { NODE_1 });
        restart_wiped(&mut cluster, leader);
        cluster.run_for_ms(5000);
        assert_eq!(cluster.find_leader().is_some(), is_known, "delay_ms={delay_ms}");
        wait_count += u64::from(!is_known);
        cluster.start_node(NODE_3);
        cluster.commit_writes(3);
        cluster.wait_until_converged();
    }
    assert!((1..=duration_ms).contains(&wait_count), "wait_count={wait_count}");
}

#[test]
fn group_survives_one_wiped_disk_at_any_time_of_a_move() {
    wipe_voters_during_change(2, &[2, 3]);
}
