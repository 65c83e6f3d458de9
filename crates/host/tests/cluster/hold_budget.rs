//! The limit on the time for which a token's cuts hold responses delays a backup, and never fails it.

use std::time::Duration;

use vatwork_sim::cluster::{Cluster, OPERATOR};
use vatwork_types::{
    NodeId, ShardId,
    backup::{BackupRequest, BackupResponse, CutId, CutStep},
    cluster_map::Grant,
    request::{Principal, RequestBody, Response},
};

use crate::{
    client::Counter,
    cuts::{create_token, create_window, submit_capture, wait_for_capture},
    setup::start_cluster,
};

/// Well below both the command line's default timeout and the time for which a shard keeps a cut.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(33);

/// Returns whether a cut succeeds that holds a response for `hold_ms`.
fn attempt_cut(
    cluster: &mut Cluster,
    counter: &mut Counter,
    principal: Principal,
    hold_ms: u64,
) -> bool {
    let (id, deadline) = (CutId(cluster.time.0), cluster.time + REQUEST_TIMEOUT);
    let run_step = |cluster: &mut Cluster, step| {
        let body = RequestBody::Backup(ShardId(1), BackupRequest::Cut(id, step));
        assert_eq!(cluster.execute_request(NodeId(1), principal, body), Response::Done);
        assert!(cluster.time < deadline, "step={step:?}");
    };
    run_step(cluster, CutStep::Prepare);
    let window = create_window(cluster, ShardId(1), [5, 5 + hold_ms]);
    let request_id = submit_capture(cluster, principal, (ShardId(1), id), window);
    cluster.run_for(Duration::from_millis(5));
    counter.submit_increment(cluster);
    let capture = wait_for_capture(cluster, request_id);
    run_step(cluster, CutStep::Release);
    capture.is_some()
}

fn start_counter() -> (Cluster, Counter, Principal) {
    let mut cluster = start_cluster(3);
    let counter = Counter::deploy(&mut cluster, NodeId(1), ShardId(1), ShardId(1));
    let principal = create_token(&mut cluster, Grant::Backup);
    (cluster, counter, principal)
}

#[test]
fn cut_with_the_longest_hold_succeeds_at_its_first_attempt_after_any_number_of_others() {
    let (mut cluster, mut counter, principal) = start_counter();
    (0..6).for_each(|_| assert!(attempt_cut(&mut cluster, &mut counter, principal, 500)));
    counter.verify_increments(&mut cluster);
}

#[test]
fn operator_whose_cuts_hold_for_long_does_not_wait_for_the_next() {
    let (mut cluster, mut counter, _) = start_counter();
    let deadline = cluster.time + Duration::from_secs(6);
    (0..10).for_each(|_| assert!(attempt_cut(&mut cluster, &mut counter, OPERATOR, 500)));
    assert!(cluster.time < deadline);
}

#[test]
fn backup_token_takes_a_cut_every_2_s_from_a_distance_of_20_ms() {
    let (mut cluster, mut counter, principal) = start_counter();
    for index in 0..200 {
        let window = create_window(&mut cluster, ShardId(1), [300, 324]);
        let request_id =
            submit_capture(&mut cluster, principal, (ShardId(1), CutId(index)), window);
        cluster.run_for(Duration::from_millis(298));
        counter.submit_increments(&mut cluster, 1, Duration::from_millis(1700));
        assert!(wait_for_capture(&mut cluster, request_id).is_some(), "index={index}");
    }
}

#[test]
fn cuts_that_were_scheduled_without_a_debt_cannot_hold_in_succession() {
    let (mut cluster, mut counter, principal) = start_counter();
    for index in 0..8 {
        let window = create_window(&mut cluster, ShardId(1), [50, 550].map(|ms| ms + 600 * index));
        submit_capture(&mut cluster, principal, (ShardId(1), CutId(index)), window);
    }
    cluster.run_for(Duration::from_millis(60));
    counter.submit_increments(&mut cluster, 8, Duration::from_millis(600));
    let latencies = counter.verify_increments(&mut cluster);
    let held_count = latencies.iter().filter(|latency| latency.as_millis() > 100).count();
    assert_eq!(held_count, 2, "simulated latencies={latencies:?}");
}

#[test]
fn backup_token_that_waits_as_told_has_no_cut_refused_from_a_distance_of_100_ms() {
    let (mut cluster, mut counter, principal) = start_counter();
    let mut throttle_ms = 0;
    for id in (0..12).map(CutId) {
        let window = create_window(&mut cluster, ShardId(1), [300, 400]);
        let request_id = submit_capture(&mut cluster, principal, (ShardId(1), id), window);
        cluster.run_for(Duration::from_millis(301));
        counter.submit_increment(&mut cluster);
        assert!(wait_for_capture(&mut cluster, request_id).is_some(), "id={id:?}");

        let body = RequestBody::Backup(ShardId(1), BackupRequest::Cut(id, CutStep::ReadClock));
        throttle_ms = match cluster.execute_request(NodeId(1), principal, body) {
            Response::Backup(BackupResponse::Clock(reading)) => reading.throttle_ms,
            response => panic!("response={response:?}"),
        };
        cluster.run_for(Duration::from_millis(throttle_ms.max(1600).into()));
    }
    assert!((5000..6400).contains(&throttle_ms), "throttle_ms={throttle_ms}");
}
