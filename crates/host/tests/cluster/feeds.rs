//! The changes between two cuts come from the log of any replica, which retains it within limits.

use std::time::Duration;

use bytes::Bytes;
use vatwork_host::HostConfig;
use vatwork_sim::{
    apply_chunks,
    cluster::{Cluster, OPERATOR},
};
use vatwork_storage::LogStore;
use vatwork_types::{
    NodeId, ShardId,
    backup::{BackupRequest, BackupResponse, CutId, FEED_TIMEOUT, FeedId, FeedStep, LogPosition},
    request::{RequestBody, Response},
};

use crate::{
    client::Counter,
    cuts::{capture_image, read_chunks, read_image},
    setup::start_configured_cluster,
};

const MISSING_ENTRIES: Response = Response::Backup(BackupResponse::MissingEntries);

fn read_changes(
    cluster: &mut Cluster,
    node: NodeId,
    (from, to): (LogPosition, LogPosition),
) -> Result<Vec<Bytes>, Box<Response>> {
    read_chunks(cluster, |chunk_index| {
        BackupRequest::Feed(node, FeedId(1), FeedStep::Read { from, to, chunk_index })
    })
}

fn read_current_image(cluster: &mut Cluster) -> (LogPosition, Vec<Bytes>) {
    let id = CutId(cluster.time.0);
    let capture = capture_image(cluster, id);
    (capture.position, read_image(cluster, capture.holder, id).unwrap())
}

#[test]
fn image_and_changes_from_any_replica_equal_a_later_image_across_a_failover() {
    // The module's write set then spans entries.
    let mut cluster =
        start_configured_cluster(3, |config| config.replication.max_entry_bytes = 999);
    let (mut from, mut chunks) = read_current_image(&mut cluster);
    let mut counter = Counter::deploy(&mut cluster, NodeId(2), ShardId(1), ShardId(1));
    for (round, node) in [1, 2, 3, 2].map(NodeId).into_iter().enumerate() {
        counter.submit_increments(&mut cluster, 200, Duration::from_millis(1));
        if round == 2 {
            cluster.crash_node(NodeId(1));
        }
        counter.verify_increments(&mut cluster);
        let (to, image) = read_current_image(&mut cluster);
        cluster.run_for(Duration::from_secs(1));
        let changes = read_changes(&mut cluster, node, (from, to)).unwrap();
        assert_eq!(to.term > from.term, round == 2);
        chunks.extend(changes.iter().cloned());
        assert!(apply_chunks(&chunks) == apply_chunks(&image), "round={round}");

        let entries = cluster.disks[&node].log.read_entries(
            ShardId(1),
            from.index + 1..to.index + 1,
            usize::MAX,
        );
        let entry_bytes: usize = entries.iter().map(|entry| entry.payload.len()).sum();
        let change_bytes: usize = changes.iter().map(Bytes::len).sum();
        assert!(
            change_bytes < entry_bytes,
            "change_bytes={change_bytes} entry_bytes={entry_bytes}"
        );
        from = to;
    }
}

#[test]
fn position_of_another_history_has_no_changes() {
    let mut cluster = start_configured_cluster(3, |_| {});
    let [(from, _), (to, _)] = [(); 2].map(|()| read_current_image(&mut cluster));
    let change_term = |position: LogPosition| LogPosition { term: position.term + 1, ..position };
    assert!(read_changes(&mut cluster, NodeId(1), (from, to)).is_ok());
    for range in [(change_term(from), to), (from, change_term(to)), (to, from)] {
        assert_eq!(read_changes(&mut cluster, NodeId(1), range), Err(MISSING_ENTRIES.into()));
    }
}

fn limit_logs(config: &mut HostConfig) {
    (config.replication.max_log_bytes, config.replication.max_retained_bytes) = (4000, 100_000);
}

#[test]
fn replica_retains_its_log_for_a_feed_until_the_timeout_or_the_limit() {
    for (retaining_node, pause, call_count, is_retained) in [
        (1, Duration::ZERO, 100, true),
        (3, Duration::ZERO, 100, true),
        (2, Duration::ZERO, 100, false),
        (1, FEED_TIMEOUT, 100, false),
        (1, Duration::ZERO, 2000, false),
    ] {
        let mut cluster = start_configured_cluster(3, limit_logs);
        let mut counter = Counter::deploy(&mut cluster, NodeId(2), ShardId(1), ShardId(1));
        let (from, _) = read_current_image(&mut cluster);
        let step = FeedStep::RetainLog { index: from.index };
        let request = BackupRequest::Feed(NodeId(retaining_node), FeedId(1), step);
        cluster.execute_request(NodeId(2), OPERATOR, RequestBody::Backup(ShardId(1), request));
        cluster.run_for(pause);
        counter.submit_increments(&mut cluster, call_count, Duration::from_millis(20));
        let (to, _) = read_current_image(&mut cluster);
        cluster.run_for(Duration::from_secs(1));

        let node = NodeId(if retaining_node == 3 { 3 } else { 1 });
        let error = read_changes(&mut cluster, node, (from, to)).err();
        let expected = (!is_retained).then(|| MISSING_ENTRIES.into());
        assert_eq!(
            error, expected,
            "node={retaining_node} pause={pause:?} call_count={call_count}"
        );
    }
}
