//! The free space of every replica's disk reaches its shard's kernel. See `failures` for the placement.

use vatwork_sim::cluster::Cluster;
use vatwork_types::{DiskSpace, NodeId, ShardId};

use crate::setup::start_cluster;

fn find_quota_gib(cluster: &Cluster, shard: u32) -> Option<u64> {
    let replicas = cluster.get_statuses().into_values().flat_map(|status| status.replicas);
    let statistics = replicas
        .filter(|replica| replica.shard == ShardId(shard))
        .find_map(|replica| replica.statistics);
    Some(statistics?.storage_quota_bytes >> 30)
}

#[test]
fn quota_follows_the_fullest_disk_among_the_running_replicas() {
    for node in (4..=6).map(NodeId) {
        let mut cluster = start_cluster(6);
        let disk_space = DiskSpace::new(3 << 30, 100 << 30);
        cluster.processes.get_mut(&node).unwrap().host.set_disk_space(disk_space);
        cluster.wait_until(|cluster| find_quota_gib(cluster, 2) == Some(4));
        assert_eq!(find_quota_gib(&cluster, 1), Some(16));

        cluster.crash_node(node);
        cluster.wait_until(|cluster| find_quota_gib(cluster, 2) == Some(16));
    }
}
