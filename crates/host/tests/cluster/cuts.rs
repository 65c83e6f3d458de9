//! A leader captures at the start of a cut's window, and holds its responses until the end.

use std::time::Duration;

use bytes::Bytes;
use vatwork_kernel::CutChecker;
use vatwork_sim::cluster::{Cluster, OPERATOR};
use vatwork_storage::LogStore;
use vatwork_types::{
    ClientId, NodeId, ShardId, TokenId,
    backup::{
        BackupRequest, BackupResponse, CutId, CutStep, CutWindow, GroupCapture, decode_chunk,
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

/// A window of the leader of `shard`. Its bounds are in milliseconds from now.
pub fn create_window(cluster: &mut Cluster, shard: ShardId, bounds_ms: [u64; 2]) -> CutWindow {
    let response = run_cut_step(cluster, shard, CutId(0), CutStep::ReadClock);
    let Response::Backup(BackupResponse::Clock(reading)) = response else {
        panic!("response={response:?}")
    };
    let [earliest_us, latest_us] = bounds_ms.map(|bound_ms| reading.time_us + 1000 * bound_ms);
    CutWindow { boot_id: reading.boot_id, earliest_us, latest_us }
}

/// Returns the ID of the request, which the leader of `shard` accepts from its own node.
pub fn submit_capture(
    cluster: &mut Cluster,
    principal: Principal,
    (shard, id): (ShardId, CutId),
    window: CutWindow,
) -> u64 {
    let step = CutStep::Capture { window: Some(window), has_image: false };
    let body = RequestBody::Backup(shard, BackupRequest::Cut(id, step));
    cluster.submit_request(cluster.get_leader(shard).unwrap(), principal, body)
}

fn schedule_capture(cluster: &mut Cluster, shard: ShardId, id: CutId, bounds_ms: [u64; 2]) -> u64 {
    let window = create_window(cluster, shard, bounds_ms);
    submit_capture(cluster, OPERATOR, (shard, id), window)
}

/// `None` if the cut has failed.
pub fn wait_for_capture(cluster: &mut Cluster, request_id: u64) -> Option<GroupCapture> {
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

#[test]
fn response_is_held_only_within_the_window_and_without_a_further_request() {
    let (mut cluster, mut counter) = start_counter();
    let (cut, window) =
        ((ShardId(1), CutId(1)), create_window(&mut cluster, ShardId(1), [50, 150]));
    let capture_id = submit_capture(&mut cluster, OPERATOR, cut, window);
    for (duration_ms, is_answered) in [(60, true), (80, false), (20, true)] {
        let request_id = counter.submit_increment(&mut cluster);
        cluster.run_for(Duration::from_millis(duration_ms));
        assert_eq!(cluster.has_response(request_id), is_answered, "duration_ms={duration_ms}");
    }
    let capture = wait_for_capture(&mut cluster, capture_id).unwrap();
    counter.verify_increments(&mut cluster);
    let resend_id = submit_capture(&mut cluster, OPERATOR, cut, window);
    assert!(wait_for_capture(&mut cluster, resend_id) == Some(capture), "a resend differs");
}

/// The client calls shard 1 after its capture, and then shard 2. Both windows contain one instant.
#[test]
fn cut_lacks_an_effect_whose_cause_a_client_has_carried() {
    let (mut cluster, mut source) = start_counter();
    let mut target = Counter::deploy(&mut cluster, NodeId(2), ShardId(2), ShardId(2));
    let source_id = schedule_capture(&mut cluster, ShardId(1), CutId(1), [10, 110]);
    let target_id = schedule_capture(&mut cluster, ShardId(2), CutId(1), [100, 200]);
    cluster.run_for(Duration::from_millis(20));
    let indexes = [(1, &mut source), (2, &mut target)].map(|(id, counter)| {
        let index = get_last_index(&cluster, NodeId(id), ShardId(id));
        counter.verify_increments(&mut cluster);
        index
    });
    for (request_id, index) in [source_id, target_id].into_iter().zip(indexes) {
        assert!(wait_for_capture(&mut cluster, request_id).unwrap().position.index <= index);
    }
}

fn get_last_index(cluster: &Cluster, node: NodeId, shard: ShardId) -> u64 {
    cluster.disks[&node].log.load_replica(shard).unwrap().entry_indexes.end - 1
}

#[test]
fn shard_captures_before_it_accepts_a_marked_frame_or_refuses_the_cut() {
    for is_receiver_scheduled in [true, false] {
        let (mut cluster, shards) = (start_cluster(3), [ShardId(1), ShardId(2)]);
        let mut counter = Counter::deploy(&mut cluster, NodeId(1), shards[0], shards[1]);
        let window = create_window(&mut cluster, shards[1], [200, 300]);
        let submit_receiver = |cluster: &mut Cluster| {
            submit_capture(cluster, OPERATOR, (shards[1], CutId(1)), window)
        };
        let sender_id = schedule_capture(&mut cluster, shards[0], CutId(1), [10, 250]);
        let receiver_id = is_receiver_scheduled.then(|| submit_receiver(&mut cluster));
        cluster.run_for(Duration::from_millis(20));
        counter.submit_increments(&mut cluster, 1, Duration::from_millis(50));
        let receiver_id = receiver_id.unwrap_or_else(|| submit_receiver(&mut cluster));

        let captures = [sender_id, receiver_id].map(|id| wait_for_capture(&mut cluster, id));
        assert_eq!(captures.each_ref().map(Option::is_some), [true, is_receiver_scheduled]);
        if let [Some(sender), Some(receiver)] = captures {
            let mut checker = CutChecker::new(shards);
            for (shard, capture) in shards.into_iter().zip([sender, receiver]) {
                checker.add_rows(shard, &decode_chunk(&capture.summary).unwrap()).unwrap();
            }
            assert_eq!(checker.check_channels(), Ok(()));
        }
    }
}

#[test]
fn leader_refuses_a_window_that_has_begun_is_too_long_or_is_for_another_process() {
    let (mut cluster, _) = start_counter();
    let window = create_window(&mut cluster, ShardId(1), [1000, 1010]);
    let mut send_window = |window| {
        let request_id = submit_capture(&mut cluster, OPERATOR, (ShardId(1), CutId(1)), window);
        cluster.wait_for_response(request_id).0
    };
    let start_us = window.earliest_us - 1_000_000;
    let response =
        send_window(CutWindow { earliest_us: start_us, latest_us: start_us + 100_000, ..window });
    assert!(matches!(response, Response::Refused(RequestError::NotFound { .. })), "{response:?}");
    for (earliest_us, latest_us) in
        [(window.earliest_us, window.earliest_us + 501_000), (u64::MAX, u64::MAX), (u64::MAX, 0)]
    {
        let response = send_window(CutWindow { earliest_us, latest_us, ..window });
        assert!(
            matches!(response, Response::Refused(RequestError::Invalid { .. })),
            "{response:?}"
        );
    }
    let response = send_window(CutWindow { boot_id: !window.boot_id, ..window });
    assert!(matches!(response, Response::Backup(BackupResponse::Clock(_))), "{response:?}");
}

/// Its successor may have answered clients before the instant of the cut.
#[test]
fn leader_that_is_isolated_before_its_window_confirms_no_capture() {
    let (mut cluster, _) = start_counter();
    let request_id = schedule_capture(&mut cluster, ShardId(1), CutId(1), [20, 30]);
    cluster.run_for(Duration::from_millis(10));
    cluster.isolate_node(NodeId(1));
    cluster.run_for(Duration::from_secs(5));
    assert!(!cluster.has_response(request_id));
}

#[test]
fn overlapping_cuts_do_not_extend_the_hold_of_a_response() {
    let (mut cluster, mut counter) = start_counter();
    let capture_ids = [(1, [10, 400]), (2, [300, 700])]
        .map(|(id, bounds_ms)| schedule_capture(&mut cluster, ShardId(1), CutId(id), bounds_ms));
    cluster.run_for(Duration::from_millis(20));
    let request_id = counter.submit_increment(&mut cluster);
    cluster.run_for(Duration::from_millis(520));
    assert!(cluster.has_response(request_id));
    assert_eq!(capture_ids.map(|id| wait_for_capture(&mut cluster, id).is_some()), [true, false]);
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
        let window = create_window(&mut cluster, ShardId(1), [3, 503]);
        let request_id =
            submit_capture(&mut cluster, principal, (ShardId(1), CutId(index)), window);
        cluster.run_for(Duration::from_millis(1));
        cluster.client.cancel_request(request_id);
        counter.submit_increments(&mut cluster, 20, Duration::from_millis(10));
    }
    let latencies = counter.verify_increments(&mut cluster);
    let latency = latencies[latencies.len() * 97 / 100];
    assert!(latency < Duration::from_millis(10), "simulated p97 latency={latency:?}");

    let start_time = cluster.time;
    capture_image(&mut cluster, CutId(1000));
    let capture_id = schedule_capture(&mut cluster, ShardId(1), CutId(1001), [10, 30]);
    assert!(wait_for_capture(&mut cluster, capture_id).is_some());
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
