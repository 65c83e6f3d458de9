//! Killed, restarted and paused processes.

use std::{thread, time::Duration};

use vatwork_types::{NodeId, ShardId};

use crate::fixture::Fixture;

fn kill_each_node_during_upgrades(mut fixture: Fixture, upgrade_count: u32) {
    for node in fixture.cluster.get_node_ids() {
        fixture.restart_until_leading(node);
        fixture.upgrade_during(upgrade_count, |fixture| {
            // Varies the step of the upgrade at which the node is killed.
            thread::sleep(Duration::from_millis(7) * node.0);
            fixture.cluster.kill_node(node).unwrap();
        });
        fixture.wait_for_progress();
        fixture.cluster.start_node(node).unwrap();
        fixture.wait_until_healthy();
    }
    fixture.verify_history();
}

#[test]
fn killing_each_node_loses_repeats_and_reorders_nothing() {
    kill_each_node_during_upgrades(Fixture::start(), 0);
}

#[test]
fn killing_each_node_during_upgrades_applies_each_upgrade_once() {
    kill_each_node_during_upgrades(Fixture::start(), 40);
}

#[test]
fn nodes_with_several_worker_threads_survive_kills_during_upgrades() {
    kill_each_node_during_upgrades(Fixture::start_with(&["--worker-count=3"], |_| ()), 40);
}

#[test]
fn killing_all_nodes_at_once_preserves_every_reply() {
    let mut fixture = Fixture::start();
    for _ in 0..2 {
        fixture.upgrade_during(20, |Fixture { cluster, .. }| {
            let nodes = cluster.get_node_ids();
            nodes.iter().for_each(|&node| cluster.pause_node(node).unwrap());
            nodes.iter().for_each(|&node| cluster.kill_node(node).unwrap());
            nodes.iter().for_each(|&node| cluster.start_node(node).unwrap());
        });
        fixture.wait_until_healthy();
    }
    fixture.verify_history();
}

#[test]
fn single_node_recovers_from_its_own_disk() {
    let fixture =
        Fixture::start_with(&["--log-truncation-mib=1"], |options| options.node_count = 1);
    fixture.wait_until("the log is truncated", || {
        fixture.fetch_status(NodeId(1)).is_some_and(|status| status.replicas[1].first_index > 10)
    });
    fixture.cluster.kill_node(NodeId(1)).unwrap();
    fixture.cluster.start_node(NodeId(1)).unwrap();
    fixture.verify_history();
}

#[test]
fn rolling_restart_stops_each_node_cleanly() {
    let fixture = Fixture::start();
    for node in fixture.cluster.get_node_ids() {
        fixture.cluster.terminate_node(node).unwrap();
        let log = std::fs::read_to_string(fixture.cluster.get_log_path(node)).unwrap();
        assert!(log.contains("node stopped"), "{log}");
        fixture.wait_for_progress();
        fixture.cluster.start_node(node).unwrap();
        fixture.wait_until_healthy();
    }
    fixture.verify_history();
}

#[test]
fn paused_leader_has_no_effect_after_a_failover_and_an_upgrade() {
    let mut fixture = Fixture::start();
    for shard in [ShardId(1), ShardId(2)] {
        let leader = fixture.find_leader(shard);
        fixture.cluster.pause_node(leader).unwrap();
        fixture.wait_for_progress();
        fixture.upgrade_during(1, Fixture::wait_for_progress);
        fixture.cluster.resume_node(leader).unwrap();
        fixture.wait_until_healthy();
    }
    fixture.verify_history();
}
