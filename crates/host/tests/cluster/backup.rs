//! Backup and restore, in interleavings that the simulation rarely produces.

use std::time::Duration;

use vatwork_sim::cluster::OPERATOR;
use vatwork_types::{
    NodeId, ShardId,
    backup::{BackupRequest, CutId, CutStep, RestoreStep},
    control::{ControlRequest, ControlResponse},
    request::{RequestBody, Response},
};

use crate::setup::start_cluster;

/// Its state could lack what a successor has acknowledged.
#[test]
fn a_leader_without_a_majority_prepares_no_cut() {
    let mut cluster = start_cluster(3);
    let leader = cluster.get_leader(ShardId(1)).unwrap();
    cluster.isolate_node(leader);
    let body = RequestBody::Backup(ShardId(1), BackupRequest::Cut(CutId(1), CutStep::Prepare));
    let request_id = cluster.submit_request(leader, OPERATOR, body);
    cluster.run_for(Duration::from_secs(5));
    assert!(!cluster.has_response(request_id));

    cluster.network.blocked_links.clear();
    assert_eq!(cluster.wait_for_response(request_id).0, Response::Done);
}

#[test]
fn a_shard_that_a_restore_adds_keeps_its_id_while_a_founder_is_down() {
    let mut cluster = start_cluster(3);
    let begin = BackupRequest::Restore([1; 32], RestoreStep::Begin { generation: 1 });
    cluster.execute_request(NodeId(1), OPERATOR, RequestBody::Backup(ShardId::CONTROL, begin));
    cluster.crash_node(NodeId(3));
    let request = ControlRequest::AddShard { key: "restore".into(), is_dedicated: false };
    let request_id = cluster.submit_request(NodeId(1), OPERATOR, RequestBody::Control(request));
    cluster.wait_until(|cluster| cluster.get_map().down_nodes.contains(&NodeId(3)));
    cluster.start_node(NodeId(3));
    assert_eq!(cluster.wait_for_response(request_id).0, ControlResponse::Shard(ShardId(4)).into());
}

#[test]
fn a_leader_without_a_majority_refuses_no_step_of_a_restore() {
    let mut cluster = start_cluster(3);
    let leader = cluster.get_leader(ShardId(1)).unwrap();
    cluster.isolate_node(leader);
    let finish = BackupRequest::Restore([1; 32], RestoreStep::Finish);
    let request_id =
        cluster.submit_request(leader, OPERATOR, RequestBody::Backup(ShardId(1), finish));
    cluster.run_for(Duration::from_secs(5));
    assert!(!cluster.has_response(request_id));
}
