//! Groups whose founders are missing or return with empty disks. See `failures` for the placement.

use std::{ops::RangeInclusive, rc::Rc, time::Duration};

use vatwork_sim::cluster::{Cluster, OPERATOR};
use vatwork_types::{
    NodeId, ShardId,
    control::ControlRequest,
    request::{RequestBody, RequestError, Response, ShardRequest},
};

use crate::{
    client::Counter,
    setup::{create_cluster, start_cluster},
};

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
            // The control group survives the loss of nodes 4 to 6, and adds them again.
            let mut replicas = cluster.get_statuses().remove(&node).unwrap().replicas;
            replicas.retain(|replica| node.0 <= 3 || replica.shard != ShardId::CONTROL);
            assert_eq!(replicas, [], "node={node}");
        }
    }
}

#[test]
fn cluster_that_is_installed_again_issues_other_names() {
    let open_session = |cluster: &mut Cluster| {
        let request = ShardRequest::OpenSession {
            key: "key".into(),
            idle_timeout_s: 60,
            sheds_load: false,
            process: Default::default(),
            options: Default::default(),
        };
        cluster.execute_request(NodeId(1), OPERATOR, RequestBody::Shard(ShardId(1), request))
    };
    for node_count in [1, 3] {
        let mut cluster = start_cluster(node_count);
        let first_response = open_session(&mut cluster);
        (cluster.commit_log, cluster.has_bootstrap_permit) = (Default::default(), true);
        wipe_nodes(&mut cluster, 1..=node_count);
        cluster.wait_until_healthy();
        let second_response = open_session(&mut cluster);
        assert!(matches!(second_response, Response::SessionOpened { .. }));
        assert_ne!(first_response, second_response);
    }
}

fn create_cluster_without(node_count: u32, missing_nodes: &[u32]) -> Cluster {
    let mut cluster = create_cluster(node_count, |_| {}, |engine| Rc::new(engine));
    missing_nodes.iter().for_each(|&node| cluster.crash_node(NodeId(node)));
    cluster
}

fn has_all_leaders(cluster: &Cluster) -> bool {
    let shards = cluster.get_shard_summaries();
    !shards.is_empty() && shards.iter().all(|shard| shard.leader.is_some())
}

#[test]
fn large_cluster_forms_and_repairs_itself_without_two_of_its_founders() {
    let mut cluster = create_cluster_without(21, &[4, 11]);
    cluster.wait_until(has_all_leaders);
    let mut counter = Counter::deploy(&mut cluster, NodeId(1), ShardId(2), ShardId(2));
    counter.submit_increment(&mut cluster);
    cluster.start_node(NodeId(4));
    cluster.wait_until(Cluster::is_healthy);
    counter.verify_increments(&mut cluster);
}

#[test]
fn small_cluster_names_its_missing_founder_and_forms_once_an_operator_vouches() {
    for node_count in [3, 6] {
        let mut cluster = create_cluster_without(node_count, &[node_count]);
        cluster.run_for(Duration::from_secs(30));
        let control_group = cluster.get_shard_summaries().remove(0);
        let expected = format!("node=1: waiting for node {node_count} to confirm");
        assert!(control_group.waiting_for[0].starts_with(&expected), "{control_group:?}");
        assert_eq!(control_group.leader, None);

        for node in [1, 2].map(NodeId) {
            let boot_id = cluster.get_statuses()[&node].boot_id;
            cluster
                .execute_control(
                    node,
                    ControlRequest::VouchForDisk { node, boot_id, expiry_uptime_ms: None },
                )
                .unwrap();
        }
        cluster.wait_until(has_all_leaders);
        cluster.start_node(NodeId(node_count));
        cluster.wait_until(Cluster::is_healthy);
    }
}

/// Its earlier process could have formed the shard with the founder that is now missing.
#[test]
fn founder_with_a_second_empty_disk_waits_for_the_missing_one() {
    let mut cluster = create_cluster_without(21, &[4]);
    cluster.wait_until(|cluster| !cluster.get_statuses()[&NodeId(5)].replicas.is_empty());
    wipe_nodes(&mut cluster, 5..=5);
    cluster.run_for(Duration::from_secs(30));
    assert_eq!(cluster.get_leader(ShardId(2)), None);
    cluster.start_node(NodeId(4));
    cluster.wait_until(Cluster::is_healthy);
}

#[test]
fn reinstalled_founders_form_no_second_cluster_when_an_operator_vouches() {
    for is_first_founder_running in [false, true] {
        let mut cluster = start_cluster(3);
        wipe_nodes(&mut cluster, 1..=3);
        if !is_first_founder_running {
            cluster.crash_node(NodeId(1));
        }
        cluster.run_for(Duration::from_secs(5));
        for node in [2, 3].map(NodeId) {
            let boot_id = cluster.get_statuses()[&node].boot_id;
            let result = cluster.execute_control(
                node,
                ControlRequest::VouchForDisk { node, boot_id, expiry_uptime_ms: None },
            );
            assert!(
                matches!(&result, Err(RequestError::Conflict { message }) if message.contains("node bootstrap")),
                "{result:?}"
            );
        }
        cluster.run_for(Duration::from_secs(30));
        assert_eq!(cluster.get_leader(ShardId::CONTROL), None);
    }
}

#[test]
fn sole_founder_that_stopped_before_storing_its_map_needs_no_second_permit() {
    let (mut cluster, node) = (create_cluster_without(1, &[]), NodeId(1));
    cluster.wait_until(|cluster| !cluster.has_bootstrap_permit);
    cluster.crash_node(node);
    cluster.start_node(node);
    cluster.run_for(Duration::from_millis(300));
    let boot_id = cluster.get_statuses()[&node].boot_id;
    cluster
        .execute_control(
            node,
            ControlRequest::VouchForDisk { node, boot_id, expiry_uptime_ms: None },
        )
        .unwrap();
    cluster.wait_until_healthy();
}
