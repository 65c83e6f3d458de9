//! Backup and restore, in interleavings that the simulation rarely produces.

use std::time::Duration;

use vatwork_sim::cluster::OPERATOR;
use vatwork_types::{
    NodeId, ShardId,
    backup::{BackupRequest, BackupResponse, CutId, CutStep, RestoreStep},
    control::{ControlRequest, ControlResponse},
    format::FormatVersion,
    request::{RequestBody, RequestError, Response},
};

use crate::setup::start_cluster;

fn create_begin_request(generation: u32, version: FormatVersion) -> BackupRequest {
    BackupRequest::BeginRestore { archive: [generation as u8; 32], generation, version }
}

#[test]
fn a_restore_by_a_command_of_another_version_leaves_the_cluster_unchanged() {
    let mut cluster = start_cluster(3);
    let mut send_request = |request| {
        cluster.execute_request(NodeId(1), OPERATOR, RequestBody::Backup(ShardId::CONTROL, request))
    };
    let released_request = BackupRequest::Restore([1; 32], RestoreStep::Begin { generation: 1 });
    let later_request = create_begin_request(2, FormatVersion(FormatVersion::CURRENT.0 + 1));
    for request in [released_request, later_request] {
        let response = send_request(request);
        assert!(
            matches!(response, Response::Refused(RequestError::Invalid { .. })),
            "{response:?}"
        );
    }
    let response = send_request(create_begin_request(3, FormatVersion::CURRENT));
    assert_eq!(response, Response::Backup(BackupResponse::Generation(3)));
}

#[test]
fn a_shard_confirms_a_map_version_only_once_its_leader_has_it() {
    let mut cluster = start_cluster(6);
    for (node, peer) in (1..=3).flat_map(|node| (4..=6).map(move |peer| (node, peer))) {
        let (node, peer) = (NodeId(node), NodeId(peer));
        cluster.network.blocked_links.extend([(node, peer), (peer, node)]);
    }
    let begin = create_begin_request(1, FormatVersion::CURRENT);
    cluster.execute_request(NodeId(1), OPERATOR, RequestBody::Backup(ShardId::CONTROL, begin));
    let check = BackupRequest::CheckMapVersion(cluster.get_statuses()[&NodeId(1)].map_version);
    let request_id =
        cluster.submit_request(NodeId(4), OPERATOR, RequestBody::Backup(ShardId(2), check));
    cluster.run_for(Duration::from_secs(2));
    assert!(!cluster.has_response(request_id));
    cluster.network.blocked_links.clear();
    assert_eq!(cluster.wait_for_response(request_id).0, Response::Done);
}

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
    let begin = create_begin_request(1, FormatVersion::CURRENT);
    cluster.execute_request(NodeId(1), OPERATOR, RequestBody::Backup(ShardId::CONTROL, begin));
    cluster.crash_node(NodeId(3));
    let request = ControlRequest::AddShard { key: "restore".into(), is_dedicated: false };
    let request_id = cluster.submit_request(NodeId(1), OPERATOR, RequestBody::Control(request));
    cluster.wait_until(|cluster| cluster.get_map().down_nodes.contains(&NodeId(3)));
    cluster.start_node(NodeId(3));
    assert_eq!(cluster.wait_for_response(request_id).0, ControlResponse::Shard(ShardId(4)).into());
}

#[test]
fn a_shard_that_a_restore_adds_forms_without_a_destroyed_founder() {
    let mut cluster = start_cluster(3);
    cluster.kill_node(NodeId(2));
    cluster.start_node(NodeId(2));
    cluster.run_for(Duration::from_secs(5));
    let begin = create_begin_request(1, FormatVersion::CURRENT);
    cluster.execute_request(NodeId(1), OPERATOR, RequestBody::Backup(ShardId::CONTROL, begin));
    cluster.crash_node(NodeId(3));
    let request = ControlRequest::AddShard { key: "restore".into(), is_dedicated: false };
    let request_id = cluster.submit_request(NodeId(1), OPERATOR, RequestBody::Control(request));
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
