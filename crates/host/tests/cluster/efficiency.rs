//! Counts of packets, connections and log entries. Run with `--nocapture` to see them.

use std::time::Duration;

use vatwork_sim::cluster::Cluster;
use vatwork_types::{NodeId, ShardId};

use crate::{client::Counter, setup::start_cluster};

#[test]
fn the_idle_cost_of_a_node_does_not_grow_with_the_cluster() {
    const DURATION_S: u64 = 10;
    /// A voter of the control group shares a group with up to four more nodes.
    const CONTROL_PEER_COUNT: u64 = 4;
    const HEARTBEATS_PER_S: u64 = 7;
    for node_count in [12, 150] {
        let mut cluster = start_cluster(node_count);
        cluster.run_for(Duration::from_secs(65));
        let earlier_statuses = cluster.get_statuses();
        cluster.run_for(Duration::from_secs(DURATION_S));
        let voters = cluster.get_map().shards[&ShardId::CONTROL].replicas.clone();
        for (node, status) in cluster.get_statuses() {
            let earlier_count = earlier_statuses[&node].counters.sent_packet_count;
            let packet_rate = (status.counters.sent_packet_count - earlier_count) / DURATION_S;
            let peer_count = status.peers.len() as u64;
            let extra_count = if voters.contains(&node) { CONTROL_PEER_COUNT } else { 0 };
            assert!(
                packet_rate <= 18 + extra_count * HEARTBEATS_PER_S && peer_count <= 8 + extra_count,
                "node_count={node_count} node={node} packet_rate={packet_rate} peer_count={peer_count}"
            );
        }
    }
}

#[test]
fn an_idle_shard_proposes_at_once_and_a_busy_one_in_batches() {
    let mut cluster = start_cluster(3);
    let mut counter = Counter::deploy(&mut cluster, NodeId(2), ShardId(2), ShardId(2));
    cluster.run_for(Duration::from_secs(1));
    let one_commit = Duration::from_millis(2);
    assert_eq!(counter.verify_increments(&mut cluster), [one_commit]);

    let count_entries = |cluster: &Cluster| {
        cluster.get_statuses()[&NodeId(2)].counters.proposals.proposed_entry_count
    };
    let earlier_count = count_entries(&cluster);
    counter.submit_increments(&mut cluster, 2000, Duration::from_micros(20));
    counter.verify_increments(&mut cluster);
    assert!(count_entries(&cluster) - earlier_count <= 50);
}
