//! A rise of the cluster version under power cuts and packet loss.

use std::time::Duration;

use rand::Rng;
use vatwork_host::{BuildFormats, HostConfig};
use vatwork_sim::cluster::Cluster;
use vatwork_storage::{LogStore, StateStore};
use vatwork_types::{
    NodeId, ShardId,
    format::{Conversion, FormatVersion, GroupFormat, ReversibleConversion},
};

use crate::{client::Counter, setup::start_cluster};

const NEXT_VERSION: FormatVersion = FormatVersion(FormatVersion::CURRENT.0 + 1);
const MARKING: ReversibleConversion = ReversibleConversion {
    version: NEXT_VERSION,
    upgrade: |bytes| [b"next", bytes].concat(),
    downgrade: |bytes| bytes.strip_prefix(b"next").expect("the bytes are converted").to_vec(),
};

fn start_next_build(cluster: &mut Cluster, node: NodeId) {
    // The tables `entries`, `promises`, `channels`, `segments` and `results`.
    let added = [9, 13, 20, 21, 24].map(|table| Conversion::from_reversible(table, MARKING));
    let current = BuildFormats::CURRENT;
    let conversions = [current.shard_rows.conversions, &added].concat().leak();
    let formats = BuildFormats {
        newest_version: NEXT_VERSION,
        shard_rows: GroupFormat { conversions, ..current.shard_rows },
        peer_messages: &[MARKING],
        ..current
    };
    let config = HostConfig { formats, ..cluster.create_config(node) };
    cluster.start_configured_node(config);
}

fn count_migrated_replicas(cluster: &Cluster, node: NodeId) -> usize {
    let (disk, format) = (&cluster.disks[&node], BuildFormats::CURRENT.shard_rows);
    let versions = disk.log.list_shards().into_iter().filter(|&shard| shard != ShardId::CONTROL);
    versions
        .filter(|&shard| {
            format.read_version(&*disk.state.create_reader(shard)) == Some(NEXT_VERSION)
        })
        .count()
}

#[test]
fn calls_survive_a_power_cut_at_any_time_during_the_rise() {
    for (node_count, delay_ms) in
        [1, 3, 6].into_iter().flat_map(|count| (0..12).map(move |step| (count, step * 45)))
    {
        let mut cluster = start_cluster(node_count);
        let nodes = Vec::from_iter((1..=node_count).map(NodeId));
        let mut counter = Counter::deploy(&mut cluster, NodeId(1), ShardId(1), ShardId(node_count));
        cluster.network.packet_faults.loss = 0.01;
        for &node in &nodes {
            cluster.wait_until_healthy();
            counter.submit_increments(&mut cluster, 5, Duration::from_millis(1));
            assert_eq!(count_migrated_replicas(&cluster, node), 0);
            cluster.kill_node(node);
            start_next_build(&mut cluster, node);
        }
        counter.submit_increments(&mut cluster, delay_ms / 3, Duration::from_millis(3));
        let node = NodeId(cluster.random.random_range(1..=node_count));
        cluster.crash_node(node);
        start_next_build(&mut cluster, node);
        cluster.wait_until(|cluster| {
            let counts = nodes.iter().map(|&node| count_migrated_replicas(cluster, node));
            counts.sum::<usize>() == (node_count * node_count.min(3)) as usize
        });
        counter.submit_increments(&mut cluster, 5, Duration::from_millis(1));
        counter.verify_increments(&mut cluster);
    }
}
