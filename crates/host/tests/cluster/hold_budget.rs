//! The limit on the time for which a token's cuts hold responses delays a backup, and never fails it.

use std::time::Duration;

use vatwork_sim::cluster::{Cluster, OPERATOR};
use vatwork_types::{
    NodeId, ShardId,
    backup::{BackupRequest, BackupResponse, CutId, CutStep},
    cluster_map::Grant,
    request::{Principal, RequestBody, Response},
};

use crate::{client::Counter, cuts::create_token, setup::start_cluster};

/// Well below both the command line's default timeout and the time for which a shard keeps a cut.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(33);

/// Returns whether a cut whose client resumes after `hold_ms` succeeds.
fn attempt_cut(
    cluster: &mut Cluster,
    counter: &mut Counter,
    principal: Principal,
    hold_ms: u64,
) -> bool {
    let id = CutId(cluster.time.0);
    let run_step = |cluster: &mut Cluster, step| {
        let body = RequestBody::Backup(ShardId(1), BackupRequest::Cut(id, step));
        let deadline = cluster.time + REQUEST_TIMEOUT;
        let response = cluster.execute_request(NodeId(1), principal, body);
        assert!(cluster.time < deadline, "step={step:?}");
        response
    };
    for step in [CutStep::Prepare, CutStep::Capture] {
        assert_eq!(run_step(cluster, step), Response::Done);
    }
    counter.submit_increment(cluster);
    cluster.run_for(Duration::from_millis(hold_ms));
    let response = run_step(cluster, CutStep::Resume);
    run_step(cluster, CutStep::Release);
    response == Response::Backup(BackupResponse::Holder(NodeId(1)))
}

#[test]
fn slow_cut_succeeds_at_its_first_attempt_after_any_number_of_expired_ones() {
    let mut cluster = start_cluster(3);
    let mut counter = Counter::deploy(&mut cluster, NodeId(1), ShardId(1), ShardId(1));
    let principal = create_token(&mut cluster, Grant::Backup);
    for expired_count in [1, 3, 0] {
        for _ in 0..expired_count {
            assert!(!attempt_cut(&mut cluster, &mut counter, principal, 600));
        }
        assert!(
            attempt_cut(&mut cluster, &mut counter, principal, 450),
            "expired_count={expired_count}"
        );
    }
    counter.verify_increments(&mut cluster);
}

#[test]
fn operator_whose_cuts_expire_does_not_wait_for_the_next() {
    let mut cluster = start_cluster(3);
    let mut counter = Counter::deploy(&mut cluster, NodeId(1), ShardId(1), ShardId(1));
    let deadline = cluster.time + Duration::from_secs(7);
    (0..9).for_each(|_| assert!(!attempt_cut(&mut cluster, &mut counter, OPERATOR, 600)));
    assert!(attempt_cut(&mut cluster, &mut counter, OPERATOR, 450));
    assert!(cluster.time < deadline);
}

#[test]
fn cuts_that_were_prepared_without_a_debt_cannot_hold_in_succession() {
    let mut cluster = start_cluster(3);
    let mut counter = Counter::deploy(&mut cluster, NodeId(1), ShardId(1), ShardId(1));
    let principal = create_token(&mut cluster, Grant::Backup);
    let run_step = |cluster: &mut Cluster, index, step| {
        let body = RequestBody::Backup(ShardId(1), BackupRequest::Cut(CutId(index), step));
        assert_eq!(cluster.execute_request(NodeId(1), principal, body), Response::Done);
    };
    (0..8).for_each(|index| run_step(&mut cluster, index, CutStep::Prepare));
    for index in 0..8 {
        run_step(&mut cluster, index, CutStep::Capture);
        counter.submit_increments(&mut cluster, 1, Duration::from_millis(600));
    }
    let latencies = counter.verify_increments(&mut cluster);
    let held_count = latencies.iter().filter(|latency| latency.as_millis() > 100).count();
    assert_eq!(held_count, 2, "simulated latencies={latencies:?}");
}
