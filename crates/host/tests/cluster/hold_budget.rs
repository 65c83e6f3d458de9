//! The limit on the time for which a token's cuts hold responses delays a backup, and never fails it.

use std::time::Duration;

use vatwork_sim::cluster::{Cluster, OPERATOR};
use vatwork_types::{
    NodeId, ShardId,
    backup::{BackupRequest, BackupResponse, CutId, CutStep},
    request::{RequestBody, Response},
};

use crate::{client::Counter, setup::start_cluster};

/// The default of the command line's `--timeout`.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns whether a cut whose client resumes after `hold_ms` succeeds.
fn attempt_cut(cluster: &mut Cluster, counter: &mut Counter, hold_ms: u64) -> bool {
    let id = CutId(cluster.time.0);
    let run_step = |cluster: &mut Cluster, step| {
        let body = RequestBody::Backup(ShardId(1), BackupRequest::Cut(id, step));
        let deadline = cluster.time + REQUEST_TIMEOUT;
        let response = cluster.execute_request(NodeId(1), OPERATOR, body);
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
fn slow_cut_succeeds_by_its_second_attempt_after_any_number_of_expired_ones() {
    let mut cluster = start_cluster(3);
    let mut counter = Counter::deploy(&mut cluster, NodeId(1), ShardId(1), ShardId(1));
    for expired_count in [1, 3, 0] {
        for _ in 0..expired_count {
            assert!(!attempt_cut(&mut cluster, &mut counter, 600));
        }
        let has_succeeded = (0..2).any(|_| attempt_cut(&mut cluster, &mut counter, 450));
        assert!(has_succeeded, "expired_count={expired_count}");
    }
    counter.verify_increments(&mut cluster);
}
