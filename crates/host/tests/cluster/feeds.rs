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
    control::ControlRequest,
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

/// Both histories start from the same disks, so their leaders have the same term.
#[test]
fn position_that_rolled_back_disks_have_reused_has_no_changes() {
    for (node_count, running_count) in [(3, 3), (3, 2)] {
        let mut cluster = start_configured_cluster(node_count, |_| {});
        let mut counter = Counter::deploy(&mut cluster, NodeId(1), ShardId(1), ShardId(1));
        (0..=node_count)
            .for_each(|shard| cluster.commit_log.lock().accept_data_loss(ShardId(shard)));
        let (initial_position, _) = read_current_image(&mut cluster);
        cluster.run_for(Duration::from_secs(1));
        (1..=node_count).for_each(|node| cluster.kill_node(NodeId(node)));
        let nodes = Vec::from_iter((1..=running_count).map(NodeId));
        let old_disks =
            Vec::from_iter(nodes.iter().map(|node| cluster.disks[node].clone_durable()));

        let [lost_position, position] = [10, 100].map(|call_count| {
            nodes.iter().for_each(|&node| cluster.crash_node(node));
            cluster.run_for(Duration::from_secs(1));
            for (&node, disk) in nodes.iter().zip(&old_disks) {
                cluster.disks.insert(node, disk.clone_durable());
                cluster.start_node(node);
            }
            cluster.run_for(Duration::from_secs(5));
            for &node in nodes.iter().filter(|_| running_count < node_count) {
                let boot_id = cluster.get_statuses()[&node].boot_id;
                let request =
                    ControlRequest::VouchForDisk { node, boot_id, expiry_uptime_ms: None };
                cluster.execute_control(node, request).unwrap();
            }
            counter.reopen_session(&mut cluster, NodeId(1));
            counter.submit_increments(&mut cluster, call_count, Duration::from_millis(20));
            read_current_image(&mut cluster).0
        });
        assert!(
            lost_position.term == position.term && lost_position.marker_index < position.index,
            "running_count={running_count} lost_position={lost_position:?} position={position:?}"
        );
        assert!(read_changes(&mut cluster, NodeId(1), (initial_position, position)).is_ok());
        for range in [(lost_position, position), (initial_position, lost_position)] {
            let error = read_changes(&mut cluster, NodeId(1), range).err();
            assert_eq!(error, Some(MISSING_ENTRIES.into()), "running_count={running_count}");
        }
    }
}

fn retain_log(cluster: &mut Cluster, node: NodeId, position: LogPosition) {
    let request =
        BackupRequest::Feed(node, FeedId(1), FeedStep::RetainLog { index: position.index });
    let body = RequestBody::Backup(ShardId(1), request);
    assert_eq!(cluster.execute_request(NodeId(2), OPERATOR, body), Response::Done);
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
        retain_log(&mut cluster, NodeId(retaining_node), from);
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

#[test]
fn previous_leader_has_the_changes_that_its_successor_has_truncated() {
    let mut cluster = start_configured_cluster(3, limit_logs);
    let mut counter = Counter::deploy(&mut cluster, NodeId(2), ShardId(1), ShardId(1));
    cluster.crash_node(NodeId(1));
    counter.verify_increments(&mut cluster);
    let (from, mut chunks) = read_current_image(&mut cluster);
    let previous_leader = cluster.get_leader(ShardId(1)).unwrap();
    retain_log(&mut cluster, previous_leader, from);
    cluster.start_node(NodeId(1));
    cluster.wait_until(|cluster| cluster.get_leader(ShardId(1)) == Some(NodeId(1)));
    counter.submit_increments(&mut cluster, 100, Duration::from_millis(20));
    counter.verify_increments(&mut cluster);

    let (to, image) = read_current_image(&mut cluster);
    assert_eq!(read_changes(&mut cluster, NodeId(1), (from, to)), Err(MISSING_ENTRIES.into()));
    chunks.extend(read_changes(&mut cluster, previous_leader, (from, to)).unwrap());
    assert!(apply_chunks(&chunks) == apply_chunks(&image));
}

#[test]
fn renewal_retains_the_log_beyond_the_timeout_and_releases_earlier_entries() {
    let mut cluster = start_configured_cluster(3, limit_logs);
    let mut counter = Counter::deploy(&mut cluster, NodeId(2), ShardId(1), ShardId(1));
    let (from, mut chunks) = read_current_image(&mut cluster);
    for _ in 0..2 {
        retain_log(&mut cluster, NodeId(1), from);
        cluster.run_for(FEED_TIMEOUT * 3 / 4);
    }
    counter.submit_increments(&mut cluster, 100, Duration::from_millis(20));
    let (to, image) = read_current_image(&mut cluster);
    chunks.extend(read_changes(&mut cluster, NodeId(1), (from, to)).unwrap());
    assert!(apply_chunks(&chunks) == apply_chunks(&image));

    retain_log(&mut cluster, NodeId(1), to);
    counter.submit_increments(&mut cluster, 100, Duration::from_millis(20));
    let (last, _) = read_current_image(&mut cluster);
    assert!(read_changes(&mut cluster, NodeId(1), (to, last)).is_ok());
    assert_eq!(read_changes(&mut cluster, NodeId(1), (from, last)), Err(MISSING_ENTRIES.into()));
}
