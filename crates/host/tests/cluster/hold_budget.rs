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
    cuts::{begin_hold, create_token, end_hold, prepare_cut, submit_step},
    setup::start_cluster,
};

/// Well below both the command line's default timeout and the time for which a shard keeps a cut.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(33);
/// The limit of 500 ms, less the transit times of the steps.
const LONGEST_HOLD_MS: u64 = 497;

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
    let is_captured = hold_response(cluster, counter, principal, id, hold_ms);
    run_step(cluster, CutStep::Release);
    is_captured
}

/// Returns whether the prepared cut `id` succeeds after it has held a response for `hold_ms`.
fn hold_response(
    cluster: &mut Cluster,
    counter: &mut Counter,
    principal: Principal,
    id: CutId,
    hold_ms: u64,
) -> bool {
    let position = begin_hold(cluster, principal, (ShardId(1), id));
    counter.submit_increments(cluster, 1, Duration::from_millis(hold_ms));
    end_hold(cluster, principal, ShardId(1), position).is_some()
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
    (0..6)
        .for_each(|_| assert!(attempt_cut(&mut cluster, &mut counter, principal, LONGEST_HOLD_MS)));
    counter.verify_increments(&mut cluster);
}

#[test]
fn operator_whose_cuts_hold_for_long_does_not_wait_for_the_next() {
    let (mut cluster, mut counter, _) = start_counter();
    let deadline = cluster.time + Duration::from_secs(6);
    (0..10)
        .for_each(|_| assert!(attempt_cut(&mut cluster, &mut counter, OPERATOR, LONGEST_HOLD_MS)));
    assert!(cluster.time < deadline);
}

#[test]
fn backup_token_takes_a_cut_every_2_s_from_a_distance_of_20_ms() {
    let (mut cluster, mut counter, principal) = start_counter();
    for id in (0..200).map(CutId) {
        let deadline = cluster.time + Duration::from_millis(100);
        prepare_cut(&mut cluster, principal, (ShardId(1), id));
        assert!(hold_response(&mut cluster, &mut counter, principal, id, 24), "id={id:?}");
        assert!(cluster.time < deadline, "id={id:?}");
        cluster.run_for(Duration::from_millis(1970));
    }
}

#[test]
fn cuts_that_were_prepared_without_a_debt_cannot_hold_in_succession() {
    let (mut cluster, mut counter, principal) = start_counter();
    let cuts = Vec::from_iter((0..8).map(|index| (ShardId(1), CutId(index))));
    cuts.iter().for_each(|&cut| prepare_cut(&mut cluster, principal, cut));
    for cut in cuts {
        submit_step(&mut cluster, principal, cut, CutStep::Hold);
        cluster.run_for(Duration::from_millis(10));
        counter.submit_increments(&mut cluster, 1, Duration::from_millis(590));
    }
    let latencies = counter.verify_increments(&mut cluster);
    let held_count = latencies.iter().filter(|latency| latency.as_millis() > 100).count();
    assert_eq!(held_count, 2, "simulated latencies={latencies:?}");
}

#[test]
fn backup_token_that_waits_as_told_has_no_cut_refused_from_a_distance_of_100_ms() {
    let (mut cluster, mut counter, principal) = start_counter();
    let mut throttle_ms = 0;
    for id in (0..12).map(CutId) {
        cluster.run_for(Duration::from_millis(300));
        prepare_cut(&mut cluster, principal, (ShardId(1), id));
        assert!(hold_response(&mut cluster, &mut counter, principal, id, 99), "id={id:?}");

        let body = RequestBody::Backup(ShardId(1), BackupRequest::Cut(id, CutStep::GetStatus));
        throttle_ms = match cluster.execute_request(NodeId(1), principal, body) {
            Response::Backup(BackupResponse::Status(status)) => status.throttle_ms,
            response => panic!("response={response:?}"),
        };
        cluster.run_for(Duration::from_millis(throttle_ms.max(1600).into()));
    }
    assert!((5000..6400).contains(&throttle_ms), "throttle_ms={throttle_ms}");
}
