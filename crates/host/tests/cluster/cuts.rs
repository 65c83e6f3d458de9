//! A leader holds its responses from a cut's capture until `Resume`, or else fails the cut.

use std::time::Duration;

use bytes::Bytes;
use vatwork_kernel::CutChecker;
use vatwork_sim::cluster::{Cluster, OPERATOR};
use vatwork_storage::LogStore;
use vatwork_types::{
    ClientId, NodeId, ShardId, TokenId,
    backup::{
        BackupRequest, BackupResponse, CutId, CutStep, CutWindow, GroupCapture, LogPosition,
        decode_chunk,
    },
    cluster_map::{Grant, TokenRecord},
    control::ControlRequest,
    inspect::Query,
    request::{Principal, RequestBody, RequestError, Response, ShardRequest},
};

use crate::{client::Counter, setup::start_cluster};

fn run_cut_step(cluster: &mut Cluster, shard: ShardId, id: CutId, step: CutStep) -> Response {
    let body = RequestBody::Backup(shard, BackupRequest::Cut(id, step));
    cluster.execute_request(NodeId(2), OPERATOR, body)
}

/// Returns the ID of the request, which the leader of `shard` accepts from its own node.
pub fn submit_step(
    cluster: &mut Cluster,
    principal: Principal,
    (shard, id): (ShardId, CutId),
    step: CutStep,
) -> u64 {
    let body = RequestBody::Backup(shard, BackupRequest::Cut(id, step));
    cluster.submit_request(cluster.get_leader(shard).unwrap(), principal, body)
}

pub fn prepare_cut(cluster: &mut Cluster, principal: Principal, cut: (ShardId, CutId)) {
    let request_id = submit_step(cluster, principal, cut, CutStep::PrepareWithoutImage);
    assert_eq!(cluster.wait_for_response(request_id).0, Response::Done);
}

pub fn begin_hold(
    cluster: &mut Cluster,
    principal: Principal,
    cut: (ShardId, CutId),
) -> LogPosition {
    let request_id = submit_step(cluster, principal, cut, CutStep::Hold);
    match cluster.wait_for_response(request_id).0 {
        Response::Backup(BackupResponse::Holding(position)) => position,
        response => panic!("response={response:?}"),
    }
}

/// `None` if the cut has failed.
pub fn end_hold(
    cluster: &mut Cluster,
    principal: Principal,
    shard: ShardId,
    position: LogPosition,
) -> Option<GroupCapture> {
    let request_id =
        submit_step(cluster, principal, (shard, position.cut), CutStep::Resume(position));
    wait_for_capture(cluster, request_id)
}

/// `None` if the cut has failed.
fn wait_for_capture(cluster: &mut Cluster, request_id: u64) -> Option<GroupCapture> {
    match cluster.wait_for_response(request_id).0 {
        Response::Backup(BackupResponse::Captured(capture)) => Some(*capture),
        Response::Refused(RequestError::NotFound { .. }) => None,
        response => panic!("response={response:?}"),
    }
}

/// Captures shard 1 at once.
pub fn capture_image(cluster: &mut Cluster, id: CutId) -> GroupCapture {
    assert_eq!(run_cut_step(cluster, ShardId(1), id, CutStep::Prepare), Response::Done);
    let step = CutStep::Capture { window: None, has_image: true };
    let body = RequestBody::Backup(ShardId(1), BackupRequest::Cut(id, step));
    let request_id = cluster.submit_request(NodeId(2), OPERATOR, body);
    wait_for_capture(cluster, request_id).unwrap()
}

/// Reads from shard 1. An error is the response that ended the read.
pub fn read_chunks(
    cluster: &mut Cluster,
    create_request: impl Fn(u64) -> BackupRequest,
) -> Result<Vec<Bytes>, Box<Response>> {
    let mut chunks = Vec::new();
    loop {
        let body = RequestBody::Backup(ShardId(1), create_request(chunks.len() as u64));
        let response = cluster.execute_request(NodeId(2), OPERATOR, body.clone());
        match response.clone() {
            Response::Backup(BackupResponse::Chunk(chunk)) => chunks.push(chunk),
            Response::Done => return Ok(chunks),
            response => return Err(response.into()),
        }
        assert!(cluster.execute_request(NodeId(2), OPERATOR, body) == response, "a resend differs");
    }
}

pub fn read_image(
    cluster: &mut Cluster,
    holder: NodeId,
    id: CutId,
) -> Result<Vec<Bytes>, Box<Response>> {
    read_chunks(cluster, |chunk_index| {
        BackupRequest::CapturedCut(holder, id, CutStep::Read { chunk_index })
    })
}

fn start_counter() -> (Cluster, Counter) {
    let mut cluster = start_cluster(3);
    let counter = Counter::deploy(&mut cluster, NodeId(1), ShardId(1), ShardId(1));
    (cluster, counter)
}

const CUT: (ShardId, CutId) = (ShardId(1), CutId(1));

#[test]
fn response_is_held_only_between_hold_and_resume() {
    let (mut cluster, mut counter) = start_counter();
    prepare_cut(&mut cluster, OPERATOR, CUT);
    let request_id = counter.submit_increment(&mut cluster);
    cluster.run_for(Duration::from_millis(20));
    assert!(cluster.has_response(request_id));

    let position = begin_hold(&mut cluster, OPERATOR, CUT);
    let request_id = counter.submit_increment(&mut cluster);
    cluster.run_for(Duration::from_millis(400));
    assert!(!cluster.has_response(request_id));
    assert_eq!(begin_hold(&mut cluster, OPERATOR, CUT), position);

    let capture = end_hold(&mut cluster, OPERATOR, CUT.0, position).unwrap();
    assert!(cluster.has_response(request_id));
    counter.verify_increments(&mut cluster);
    assert!(end_hold(&mut cluster, OPERATOR, CUT.0, position) == Some(capture), "a resend differs");
}

#[test]
fn released_cut_ends_its_hold_and_fails() {
    let (mut cluster, mut counter) = start_counter();
    prepare_cut(&mut cluster, OPERATOR, CUT);
    let position = begin_hold(&mut cluster, OPERATOR, CUT);
    let request_id = counter.submit_increment(&mut cluster);
    cluster.run_for(Duration::from_millis(20));
    assert_eq!(run_cut_step(&mut cluster, CUT.0, CUT.1, CutStep::Release), Response::Done);
    cluster.run_for(Duration::from_millis(5));
    assert!(cluster.has_response(request_id));
    assert!(end_hold(&mut cluster, OPERATOR, CUT.0, position).is_none());
}

/// The client calls shard 1 after its capture, and shard 2 as soon as that call is answered.
#[test]
fn cut_fails_if_a_client_can_carry_a_cause_to_a_shard_that_captures_late() {
    for (delay_ms, is_consistent) in [(30, true), (450, true), (550, false), (3000, false)] {
        let (mut cluster, mut source) = start_counter();
        let cuts = [CUT, (ShardId(2), CUT.1)];
        cuts.into_iter().for_each(|cut| prepare_cut(&mut cluster, OPERATOR, cut));
        let source_position = begin_hold(&mut cluster, OPERATOR, cuts[0]);
        let cause_index = get_last_index(&cluster, NodeId(1), ShardId(1)) + 1;
        let request_id = source.submit_increment(&mut cluster);
        cluster.run_for(Duration::from_millis(delay_ms));
        let target_position = begin_hold(&mut cluster, OPERATOR, cuts[1]);
        assert!(source_position.index < cause_index);
        assert_eq!(!cluster.has_response(request_id), is_consistent, "delay_ms={delay_ms}");

        let capture = end_hold(&mut cluster, OPERATOR, ShardId(1), source_position);
        assert_eq!(capture.is_some(), is_consistent, "delay_ms={delay_ms}");
        assert!(end_hold(&mut cluster, OPERATOR, ShardId(2), target_position).is_some());
    }
}

#[test]
fn resume_does_not_confirm_the_later_capture_of_a_delayed_hold() {
    let (mut cluster, _) = start_counter();
    let [first_position, second_position] = [10_000, 0].map(|duration_ms| {
        prepare_cut(&mut cluster, OPERATOR, CUT);
        let position = begin_hold(&mut cluster, OPERATOR, CUT);
        cluster.run_for(Duration::from_millis(duration_ms));
        position
    });
    assert!(end_hold(&mut cluster, OPERATOR, CUT.0, first_position).is_none());
    assert!(end_hold(&mut cluster, OPERATOR, CUT.0, second_position).is_some());
}

fn get_last_index(cluster: &Cluster, node: NodeId, shard: ShardId) -> u64 {
    cluster.disks[&node].log.load_replica(shard).unwrap().entry_indexes.end - 1
}

#[test]
fn shard_captures_before_it_accepts_a_marked_frame_or_refuses_the_cut() {
    for is_receiver_prepared in [true, false] {
        let (mut cluster, shards) = (start_cluster(3), [ShardId(1), ShardId(2)]);
        let mut counter = Counter::deploy(&mut cluster, NodeId(1), shards[0], shards[1]);
        let [sender, receiver] = shards.map(|shard| (shard, CutId(1)));
        prepare_cut(&mut cluster, OPERATOR, sender);
        if is_receiver_prepared {
            prepare_cut(&mut cluster, OPERATOR, receiver);
        }
        begin_hold(&mut cluster, OPERATOR, sender);
        counter.submit_increments(&mut cluster, 1, Duration::from_millis(50));
        if !is_receiver_prepared {
            let step = CutStep::PrepareWithoutImage;
            let request_id = submit_step(&mut cluster, OPERATOR, receiver, step);
            assert!(wait_for_capture(&mut cluster, request_id).is_none());
            continue;
        }
        let positions = [sender, receiver].map(|cut| begin_hold(&mut cluster, OPERATOR, cut));
        let mut checker = CutChecker::new(shards);
        for (shard, position) in shards.into_iter().zip(positions) {
            let capture = end_hold(&mut cluster, OPERATOR, shard, position).unwrap();
            checker.add_rows(shard, &decode_chunk(&capture.summary).unwrap()).unwrap();
        }
        assert_eq!(checker.check_channels(), Ok(()));
    }
}

#[test]
fn leader_refuses_a_cut_that_is_scheduled_on_its_clock() {
    let (mut cluster, _) = start_counter();
    let capture = CutStep::Capture { window: Some(CutWindow::default()), has_image: false };
    for step in [CutStep::ObsoleteReadClock, capture] {
        let response = run_cut_step(&mut cluster, CUT.0, CUT.1, step);
        assert!(
            matches!(response, Response::Refused(RequestError::Invalid { .. })),
            "{response:?}"
        );
    }
}

/// Its successor may have answered clients before another group has captured.
#[test]
fn leader_that_is_isolated_during_its_hold_confirms_no_capture() {
    let (mut cluster, _) = start_counter();
    prepare_cut(&mut cluster, OPERATOR, CUT);
    let position = begin_hold(&mut cluster, OPERATOR, CUT);
    cluster.run_for(Duration::from_millis(10));
    cluster.isolate_node(NodeId(1));
    let body = RequestBody::Backup(CUT.0, BackupRequest::Cut(CUT.1, CutStep::Resume(position)));
    let request_id = cluster.submit_request(NodeId(1), OPERATOR, body);
    cluster.run_for(Duration::from_secs(5));
    assert!(!cluster.has_response(request_id));
}

#[test]
fn overlapping_cuts_do_not_extend_the_hold_of_a_response() {
    let (mut cluster, mut counter) = start_counter();
    let cuts = [CUT, (CUT.0, CutId(2))];
    cuts.into_iter().for_each(|cut| prepare_cut(&mut cluster, OPERATOR, cut));
    let first_position = begin_hold(&mut cluster, OPERATOR, cuts[0]);
    let request_id = counter.submit_increment(&mut cluster);
    cluster.run_for(Duration::from_millis(290));
    let second_position = begin_hold(&mut cluster, OPERATOR, cuts[1]);
    cluster.run_for(Duration::from_millis(100));
    let step = CutStep::Resume(first_position);
    let resume_id = submit_step(&mut cluster, OPERATOR, cuts[0], step);
    cluster.run_for(Duration::from_millis(130));
    assert!(cluster.has_response(request_id));
    assert!(wait_for_capture(&mut cluster, resume_id).is_some());
    assert!(end_hold(&mut cluster, OPERATOR, CUT.0, second_position).is_none());
    counter.verify_increments(&mut cluster);
}

#[test]
fn image_outlasts_the_leadership_and_the_replica_but_not_the_process() {
    let mut cluster = start_cluster(4);
    let mut counter = Counter::deploy(&mut cluster, NodeId(2), ShardId(1), ShardId(1));
    cluster.run_for(Duration::from_secs(1));
    for id in [1, 2, 3].map(CutId) {
        assert_eq!(capture_image(&mut cluster, id).holder, NodeId(1));
    }
    let expected = read_image(&mut cluster, NodeId(1), CutId(1)).unwrap();
    assert!(!expected.is_empty());

    let drain = ControlRequest::SetDraining { node: NodeId(1), is_draining: true };
    cluster.execute_control(NodeId(2), drain).unwrap();
    counter.submit_increment(&mut cluster);
    cluster.wait_until(|cluster| cluster.get_statuses()[&NodeId(1)].replicas.is_empty());
    assert!(read_image(&mut cluster, NodeId(1), CutId(2)) == Ok(expected));

    cluster.crash_node(NodeId(1));
    for _ in 0..2 {
        let response = *read_image(&mut cluster, NodeId(1), CutId(3)).unwrap_err();
        assert!(
            matches!(response, Response::Refused(RequestError::NotFound { .. })),
            "{response:?}"
        );
        cluster.wait_until(|cluster| cluster.get_map().down_nodes.contains(&NodeId(1)));
    }
}

#[test]
fn read_that_was_forwarded_to_a_holder_is_answered_after_its_crash() {
    let mut cluster = start_cluster(4);
    assert_eq!(capture_image(&mut cluster, CutId(1)).holder, NodeId(1));
    // A change of leader would make the client resend too, so the holder must not lead.
    let drain = ControlRequest::SetDraining { node: NodeId(1), is_draining: true };
    cluster.execute_control(NodeId(2), drain).unwrap();
    cluster.wait_until(|cluster| cluster.get_statuses()[&NodeId(1)].replicas.is_empty());
    cluster.run_for(Duration::from_secs(5));

    cluster.processes.get_mut(&NodeId(1)).unwrap().is_paused = true;
    let read = BackupRequest::CapturedCut(NodeId(1), CutId(1), CutStep::Read { chunk_index: 0 });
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
        let request_ids = [CutStep::PrepareWithoutImage, CutStep::Hold]
            .map(|step| submit_step(&mut cluster, principal, (ShardId(1), CutId(index)), step));
        cluster.run_for(Duration::from_millis(1));
        request_ids.into_iter().for_each(|id| cluster.client.cancel_request(id));
        counter.submit_increments(&mut cluster, 20, Duration::from_millis(10));
    }
    let latencies = counter.verify_increments(&mut cluster);
    let latency = latencies[latencies.len() * 97 / 100];
    assert!(latency < Duration::from_millis(10), "simulated p97 latency={latency:?}");

    let start_time = cluster.time;
    capture_image(&mut cluster, CutId(1000));
    prepare_cut(&mut cluster, OPERATOR, (ShardId(1), CutId(1001)));
    let position = begin_hold(&mut cluster, OPERATOR, (ShardId(1), CutId(1001)));
    assert!(end_hold(&mut cluster, OPERATOR, ShardId(1), position).is_some());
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
