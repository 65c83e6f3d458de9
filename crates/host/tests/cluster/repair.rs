//! When a node with a damaged store stops for its repair.

use std::time::Duration;

use vatwork_sim::cluster::Cluster;
use vatwork_types::{NodeId, ShardId};

use crate::setup::start_cluster;

const SHARD: ShardId = ShardId(1);
const OBSERVATION_DURATION: Duration = Duration::from_secs(15);

fn damage_shard(cluster: &mut Cluster, node: u32) {
    cluster.get_host(NodeId(node)).set_store_damage(Some([SHARD].into()));
}

fn list_repairing_nodes(cluster: &Cluster) -> Vec<u32> {
    let processes = cluster.processes.iter();
    let repairing = processes.filter(|(_, process)| process.host.has_repair_started());
    repairing.map(|(node, _)| node.0).collect()
}

#[test]
fn repair_waits_for_a_peer_that_is_down() {
    let mut cluster = start_cluster(3);
    cluster.kill_node(NodeId(3));
    damage_shard(&mut cluster, 1);
    cluster.run_for(OBSERVATION_DURATION);
    let reason = cluster.get_host(NodeId(1)).describe_repair_wait().unwrap();
    assert!(reason.contains("needs node=3"), "{reason}");
    assert_eq!(cluster.get_leader(SHARD), Some(NodeId(2)));
    cluster.start_node(NodeId(3));
    cluster.wait_until(|cluster| list_repairing_nodes(cluster) == [1]);
}

#[test]
fn damaged_replicas_are_repaired_one_at_a_time_while_the_intact_one_leads() {
    let mut cluster = start_cluster(3);
    damage_shard(&mut cluster, 1);
    damage_shard(&mut cluster, 2);
    cluster.run_for(OBSERVATION_DURATION);
    assert_eq!(list_repairing_nodes(&cluster), [1]);
    cluster.kill_node(NodeId(1));
    cluster.run_for(OBSERVATION_DURATION);
    assert_eq!(list_repairing_nodes(&cluster), [0; 0]);
    assert_eq!(cluster.get_leader(SHARD), Some(NodeId(3)));
    cluster.start_node(NodeId(1));
    cluster.wait_until(|cluster| list_repairing_nodes(cluster) == [2]);
}

#[test]
fn rows_are_not_discarded_unless_a_peer_has_an_intact_copy() {
    for node_count in [1, 3] {
        let mut cluster = start_cluster(node_count);
        (1..=node_count).for_each(|node| damage_shard(&mut cluster, node));
        cluster.run_for(OBSERVATION_DURATION);
        assert_eq!(list_repairing_nodes(&cluster), [0; 0]);
        let reason = cluster.get_host(NodeId(1)).describe_repair_wait().unwrap();
        assert_eq!(reason, "shard=1 has no intact replica on another node");
        assert!(cluster.get_leader(SHARD).is_some());
    }
}
