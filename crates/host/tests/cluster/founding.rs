//! Groups whose founders all return with empty disks. See `failures` for the placement.

use std::{ops::RangeInclusive, time::Duration};

use vatwork_sim::cluster::{Cluster, OPERATOR};
use vatwork_types::{
    NodeId, ShardId,
    request::{RequestBody, Response, ShardRequest},
};

use crate::setup::start_cluster;

fn wipe_nodes(cluster: &mut Cluster, nodes: RangeInclusive<u32>) {
    for node in nodes.map(NodeId) {
        cluster.crash_node(node);
        cluster.disks.remove(&node);
        cluster.start_node(node);
    }
}

#[test]
fn wiped_founders_that_reach_only_each_other_do_not_recreate_their_groups() {
    for wiped_nodes in [1..=3, 4..=6] {
        let mut cluster = start_cluster(6);
        wipe_nodes(&mut cluster, wiped_nodes.clone());
        for node in (1..=3).map(NodeId) {
            let links = (4..=6).map(NodeId).flat_map(|peer| [(node, peer), (peer, node)]);
            cluster.network.blocked_links.extend(links);
        }
        cluster.run_for(Duration::from_secs(5));
        cluster.network.blocked_links.clear();
        cluster.run_for(Duration::from_secs(30));
        for node in wiped_nodes.map(NodeId) {
            assert_eq!(cluster.get_statuses()[&node].replicas, [], "node={node}");
        }
    }
}

#[test]
fn cluster_that_is_installed_again_issues_other_names() {
    let open_session = |cluster: &mut Cluster| {
        let request =
            ShardRequest::OpenSession { key: "key".into(), idle_timeout_s: 60, sheds_load: false };
        cluster.execute_request(NodeId(1), OPERATOR, RequestBody::Shard(ShardId(1), request))
    };
    for node_count in [1, 3] {
        let mut cluster = start_cluster(node_count);
        let first_response = open_session(&mut cluster);
        cluster.commit_log = Default::default();
        wipe_nodes(&mut cluster, 1..=node_count);
        cluster.wait_until_healthy();
        let second_response = open_session(&mut cluster);
        assert!(matches!(second_response, Response::SessionOpened { .. }));
        assert_ne!(first_response, second_response);
    }
}
