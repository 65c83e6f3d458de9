//! Backup and restore, in interleavings that the simulation rarely produces.

use std::time::Duration;

use vatwork_control::{encode_map_rows, select_archived_rows};
use vatwork_sim::cluster::{Cluster, OPERATOR};
use vatwork_types::{
    NodeId, ShardId,
    abi::{
        codec::decode_value,
        services::{Placement, Spawned},
    },
    backup::{BackupRequest, BackupResponse, CutId, CutStep, RestoreStep, format_shard_key_prefix},
    control::{ControlRequest, ControlResponse},
    format::FormatVersion,
    request::{RequestBody, RequestError, Response},
    session::SessionOperation,
};

use crate::{
    client::{Session, upload_counter},
    setup::start_cluster,
};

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

// known issue: Other defects
// trigger: A follower that has lost every update of the cluster map is elected just as a restore
//   resumes its shard
// effect: It can [place a spawn in a dedicated shard](journal/bugs/restore-dedicated-shards.md).
// avoid: Name the spawn's shard.
/// Node 3 receives the log of shard 2, but its request for the map that dedicates shard 1 is lost.
#[test]
#[should_panic(expected = "a spawn was placed in the dedicated shard")]
fn expected_failure_of_spawn_by_a_new_leader_without_the_restored_map() {
    let (dedicated_shard, spawning_shard) = (ShardId(1), ShardId(2));
    let mut cluster = start_cluster(3);
    let send_request = |cluster: &mut Cluster, shard, request| {
        let response =
            cluster.execute_request(NodeId(2), OPERATOR, RequestBody::Backup(shard, request));
        assert!(!matches!(response, Response::Refused(_)), "{response:?}");
    };
    let run_step = |cluster: &mut Cluster, shard, step| {
        send_request(cluster, shard, BackupRequest::Restore([1; 32], step))
    };
    let mut archived_map = (*cluster.get_map()).clone();
    archived_map.shards.get_mut(&dedicated_shard).unwrap().is_dedicated = true;
    let rows = encode_map_rows(&archived_map);
    let rows = Vec::from_iter(rows.iter().map(|(key, value)| (&key[..], &value[..])));
    let chunk = select_archived_rows(&rows).into_bytes();
    send_request(&mut cluster, ShardId::CONTROL, create_begin_request(1, FormatVersion::CURRENT));
    for shard in [dedicated_shard, spawning_shard] {
        run_step(&mut cluster, shard, RestoreStep::Begin { generation: 1 });
    }
    cluster.run_for(Duration::from_secs(1));

    cluster.network.blocked_links.extend([(NodeId(3), NodeId(1)), (NodeId(3), NodeId(2))]);
    run_step(&mut cluster, ShardId::CONTROL, RestoreStep::Load { chunk_index: 0, chunk });
    let check = BackupRequest::CheckMapVersion(cluster.get_map().version);
    for shard in [dedicated_shard, spawning_shard] {
        send_request(&mut cluster, shard, check.clone());
        run_step(&mut cluster, shard, RestoreStep::Finish);
    }
    run_step(&mut cluster, ShardId::CONTROL, RestoreStep::Finish);
    assert!(cluster.get_map().shards[&dedicated_shard].is_dedicated);
    let module = upload_counter(&mut cluster, NodeId(2));

    // One more entry makes node 3 the only electable follower.
    cluster.network.blocked_links.insert((NodeId(2), NodeId(1)));
    let begin = BackupRequest::Cut(CutId(1), CutStep::Prepare);
    let request_id =
        cluster.submit_request(NodeId(2), OPERATOR, RequestBody::Backup(spawning_shard, begin));
    cluster.run_for(Duration::from_millis(20));
    cluster.client.cancel_request(request_id);
    cluster.kill_node(NodeId(2));
    cluster.network.blocked_links.clear();
    let mut session = Session::open(&mut cluster, NodeId(3), spawning_shard);
    assert_eq!(cluster.get_leader(spawning_shard), Some(NodeId(3)));
    for _ in 0..3 {
        let outcome = session.spawn_with_placement(&mut cluster, module, Placement::Any);
        let root = decode_value::<Spawned>(&outcome.unwrap()).unwrap().root.0;
        let request_id = session.submit_operation(&mut cluster, SessionOperation::Identify(root));
        let (Response::Identified(component), _) = cluster.wait_for_response(request_id) else {
            panic!("root={root} was not identified")
        };
        assert!(component.shard != dedicated_shard, "a spawn was placed in the dedicated shard");
    }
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
    let request = ControlRequest::AddShard { key: format_shard_key_prefix(1), is_dedicated: false };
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
    let request = ControlRequest::AddShard { key: format_shard_key_prefix(1), is_dedicated: false };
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
