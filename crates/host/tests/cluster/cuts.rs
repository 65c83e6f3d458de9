//! A shard holds back its responses between its capture and that of every other shard.

use std::time::Duration;

use vatwork_sim::cluster::{Cluster, OPERATOR};
use vatwork_types::{
    ClientId, NodeId, ShardId, TokenId,
    backup::{BackupRequest, BackupResponse, CutId, CutStep},
    cluster_map::{Grant, TokenRecord},
    control::ControlRequest,
    inspect::Query,
    request::{Principal, RequestBody, RequestError, Response, ShardRequest},
};

use crate::{client::Counter, setup::start_cluster};

const RESUMED: Response = Response::Backup(BackupResponse::Holder(NodeId(1)));

fn run_cut_step(cluster: &mut Cluster, id: CutId, step: CutStep) -> Response {
    let body = RequestBody::Backup(ShardId(1), BackupRequest::Cut(id, step));
    let request_id = cluster.submit_request(NodeId(1), OPERATOR, body);
    cluster.wait_for_response(request_id).0
}

/// Also returns the ID of a call that has waited 100 ms since the capture.
fn call_captured_shard() -> (Cluster, Counter, u64) {
    let mut cluster = start_cluster(3);
    let mut counter = Counter::deploy(&mut cluster, NodeId(1), ShardId(1), ShardId(1));
    for step in [CutStep::Prepare, CutStep::Capture] {
        assert_eq!(run_cut_step(&mut cluster, CutId(1), step), Response::Done);
    }
    let request_id = counter.submit_increment(&mut cluster);
    cluster.run_for(Duration::from_millis(100));
    assert!(!cluster.has_response(request_id));
    (cluster, counter, request_id)
}

#[test]
fn no_client_sees_an_effect_after_the_capture_until_the_shard_resumes() {
    let (mut cluster, mut counter, request_id) = call_captured_shard();
    for _ in 0..2 {
        assert_eq!(run_cut_step(&mut cluster, CutId(1), CutStep::Resume), RESUMED);
        assert!(cluster.has_response(request_id));
    }
    counter.verify_increments(&mut cluster);
}

#[test]
fn shard_resumes_without_its_backup_client_and_then_refuses_the_cut() {
    let (mut cluster, mut counter, request_id) = call_captured_shard();
    cluster.run_for(Duration::from_millis(450));
    assert!(cluster.has_response(request_id));
    let response = run_cut_step(&mut cluster, CutId(1), CutStep::Resume);
    assert!(matches!(response, Response::Refused(RequestError::NotFound { .. })), "{response:?}");
    counter.verify_increments(&mut cluster);
}

#[test]
fn overlapping_cuts_do_not_extend_the_hold_of_a_response() {
    let (mut cluster, mut counter, request_id) = call_captured_shard();
    let prepare = BackupRequest::Cut(CutId(2), CutStep::Prepare);
    cluster.submit_request(NodeId(1), OPERATOR, RequestBody::Backup(ShardId(1), prepare));
    cluster.run_for(Duration::from_millis(300));
    assert_eq!(run_cut_step(&mut cluster, CutId(2), CutStep::Capture), Response::Done);
    cluster.run_for(Duration::from_millis(150));
    assert!(cluster.has_response(request_id));
    counter.verify_increments(&mut cluster);
}

#[test]
fn resumed_cut_outlasts_the_leadership_and_the_replica_but_not_the_process() {
    let mut cluster = start_cluster(4);
    let mut counter = Counter::deploy(&mut cluster, NodeId(2), ShardId(1), ShardId(1));
    cluster.run_for(Duration::from_secs(1));
    for id in [1, 2].map(CutId) {
        let steps = [CutStep::Prepare, CutStep::Capture, CutStep::Resume];
        assert_eq!(steps.map(|step| run_cut_step(&mut cluster, id, step))[2], RESUMED);
    }
    let read_chunks = |cluster: &mut Cluster, id| {
        Vec::from_iter((0..8).map(|chunk_index| {
            let read = BackupRequest::ResumedCut(NodeId(1), id, CutStep::Read { chunk_index });
            cluster.execute_request(NodeId(2), OPERATOR, RequestBody::Backup(ShardId(1), read))
        }))
    };
    let expected = read_chunks(&mut cluster, CutId(1));
    assert!(matches!(expected[..], [Response::Backup(_), .., Response::Done]));

    let drain = ControlRequest::SetDraining { node: NodeId(1), is_draining: true };
    cluster.execute_control(NodeId(2), drain).unwrap();
    counter.submit_increment(&mut cluster);
    cluster.wait_until(|cluster| cluster.get_statuses()[&NodeId(1)].replicas.is_empty());
    assert!(read_chunks(&mut cluster, CutId(2)) == expected);

    cluster.crash_node(NodeId(1));
    let response = read_chunks(&mut cluster, CutId(2)).remove(0);
    assert!(matches!(response, Response::Refused(RequestError::NotFound { .. })), "{response:?}");
    cluster.wait_until(|cluster| cluster.get_map().down_nodes.contains(&NodeId(1)));
    let response = read_chunks(&mut cluster, CutId(2)).remove(7);
    assert!(matches!(response, Response::Refused(RequestError::NotFound { .. })), "{response:?}");
}

#[test]
fn read_that_was_forwarded_to_a_holder_is_answered_after_its_crash() {
    let mut cluster = start_cluster(4);
    let steps = [CutStep::Prepare, CutStep::Capture, CutStep::Resume];
    assert_eq!(steps.map(|step| run_cut_step(&mut cluster, CutId(1), step))[2], RESUMED);
    // A change of leader would make the client resend too, so the holder must not lead.
    let drain = ControlRequest::SetDraining { node: NodeId(1), is_draining: true };
    cluster.execute_control(NodeId(2), drain).unwrap();
    cluster.wait_until(|cluster| cluster.get_statuses()[&NodeId(1)].replicas.is_empty());
    cluster.run_for(Duration::from_secs(5));

    cluster.processes.get_mut(&NodeId(1)).unwrap().is_paused = true;
    let read = BackupRequest::ResumedCut(NodeId(1), CutId(1), CutStep::Read { chunk_index: 0 });
    let request_id =
        cluster.submit_request(NodeId(2), OPERATOR, RequestBody::Backup(ShardId(1), read));
    cluster.run_for(Duration::from_millis(5));
    cluster.crash_node(NodeId(1));
    let (response, _) = cluster.wait_for_response(request_id);
    assert!(matches!(response, Response::Refused(RequestError::NotFound { .. })), "{response:?}");
}

/// Returns what the gateway passes on for a request that `grant` covers.
pub fn create_token(cluster: &mut Cluster, grant: Grant) -> Principal {
    let (token, record) =
        (TokenId(8), TokenRecord { label: "other".into(), secret_hash: [8; 32], grant });
    cluster
        .execute_control(
            NodeId(1),
            ControlRequest::PutToken {
                token,
                record,
                client: Default::default(),
                lifetime_ms: None,
            },
        )
        .unwrap();
    Principal { token, client: ClientId(8), is_operator: true }
}

#[test]
fn token_that_repeats_captures_delays_few_calls_and_no_other_backup() {
    let mut cluster = start_cluster(3);
    let mut counter = Counter::deploy(&mut cluster, NodeId(1), ShardId(1), ShardId(1));
    let principal = create_token(&mut cluster, Grant::Backup);
    for index in 0..300 {
        let previous = (index.max(2) - 2, CutStep::Release);
        for (id, step) in [previous, (index, CutStep::Prepare), (index, CutStep::Capture)] {
            let body = RequestBody::Backup(ShardId(1), BackupRequest::Cut(CutId(id), step));
            let request_id = cluster.submit_request(NodeId(1), principal, body);
            cluster.run_for(Duration::from_millis(1));
            cluster.client.cancel_request(request_id);
        }
        counter.submit_increments(&mut cluster, 20, Duration::from_millis(10));
    }
    let latencies = counter.verify_increments(&mut cluster);
    let latency = latencies[latencies.len() * 97 / 100];
    assert!(latency < Duration::from_millis(10), "simulated p97 latency={latency:?}");

    let start_time = cluster.time;
    let steps = [CutStep::Prepare, CutStep::Capture, CutStep::Resume];
    assert_eq!(steps.map(|step| run_cut_step(&mut cluster, CutId(1000), step))[2], RESUMED);
    assert!(cluster.time < start_time + Duration::from_secs(1));
}

#[test]
fn costly_requests_of_viewer_and_backup_tokens_are_paced_and_all_answered() {
    let note = ControlRequest::RecordAction { key: "key".into(), action: "text".into() };
    for (grant, body, is_paced) in [
        (
            Grant::Viewer,
            RequestBody::Shard(ShardId(2), ShardRequest::Inspect(Query::Upgrades)),
            true,
        ),
        (Grant::Viewer, RequestBody::Control(ControlRequest::GetClusterMap), true),
        (Grant::Backup, RequestBody::Control(note.clone()), true),
        (
            Grant::Backup,
            RequestBody::Backup(ShardId(2), BackupRequest::Cut(CutId(1), CutStep::Prepare)),
            true,
        ),
        (Grant::Operator, RequestBody::Control(note), false),
    ] {
        let mut cluster = start_cluster(3);
        let principal = create_token(&mut cluster, grant);
        let request_ids = Vec::from_iter(
            (0..100).map(|_| cluster.submit_request(NodeId(1), principal, body.clone())),
        );
        cluster.run_for(Duration::from_millis(100));
        let answered_count = request_ids.iter().filter(|&&id| cluster.has_response(id)).count();
        assert_eq!(answered_count <= 21, is_paced, "answered_count={answered_count} body={body:?}");
        for request_id in request_ids {
            assert!(!matches!(cluster.wait_for_response(request_id).0, Response::Refused(_)));
        }
    }
}
