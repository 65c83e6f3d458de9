//! Nodes that return with an outdated, empty, damaged or full disk.

use std::fs;

use vatwork_types::{NodeId, ShardId, status::ReplicaSummary};

use crate::fixture::Fixture;

const FAULTY_NODE: NodeId = NodeId(1);

/// Restarts the faulty node, then checks that it can replace another voter and serve its state.
fn verify_rejoin(fixture: Fixture) {
    fixture.wait_for_progress();
    fixture.cluster.start_node(FAULTY_NODE).unwrap();
    fixture.wait_until_healthy();
    fixture.wait_until_leading(FAULTY_NODE);
    fixture.cluster.kill_node(NodeId(2)).unwrap();
    fixture.verify_history();
}

fn fetch_replica(fixture: &Fixture, node: NodeId) -> ReplicaSummary {
    let replicas = fixture.fetch_status(node).unwrap().replicas;
    replicas.into_iter().find(|replica| replica.shard == ShardId(1)).unwrap()
}

#[test]
fn node_behind_the_truncated_log_catches_up_by_snapshot() {
    let fixture = Fixture::start_with(&["--log-truncation-mib=1", "--log-retention-mib=1"], |_| ());
    fixture.cluster.kill_node(FAULTY_NODE).unwrap();
    fixture.wait_for_progress();
    let missed_index = fetch_replica(&fixture, NodeId(2)).last_index;
    fixture.wait_until("the missed entries are truncated", || {
        [NodeId(2), NodeId(3)]
            .iter()
            .all(|&node| fetch_replica(&fixture, node).first_index > missed_index)
    });
    verify_rejoin(fixture);
}

#[test]
fn wiped_node_rejoins_with_all_data() {
    let fixture = Fixture::start();
    fixture.cluster.kill_node(FAULTY_NODE).unwrap();
    fixture.cluster.wipe_disk(FAULTY_NODE).unwrap();
    verify_rejoin(fixture);
}

#[test]
fn rolled_back_node_rejoins_with_all_data() {
    let mut fixture = Fixture::start();
    let saved_disk = fixture.cluster.save_disk(FAULTY_NODE).unwrap();
    fixture.upgrade_during(1, Fixture::wait_until_healthy);
    fixture.cluster.kill_node(FAULTY_NODE).unwrap();
    fixture.cluster.roll_back_disk(&saved_disk).unwrap();
    verify_rejoin(fixture);
}

#[test]
fn damaged_store_is_preserved_and_the_node_rejoins() {
    let fixture = Fixture::start();
    fixture.cluster.kill_node(FAULTY_NODE).unwrap();
    let log_directory = fixture.cluster.get_store_directory(FAULTY_NODE).join("log");
    let paths = fs::read_dir(log_directory).unwrap().map(|entry| entry.unwrap().path());
    let log_file = paths.filter(|path| path.extension() == Some("log".as_ref())).min().unwrap();
    let mut contents = fs::read(&log_file).unwrap();
    contents[1000..1512].fill(0xAB);
    fs::write(&log_file, &contents).unwrap();

    fixture.cluster.start_node(FAULTY_NODE).unwrap();
    fixture.cluster.wait_until_ready().unwrap();
    let preserved_log = fixture.cluster.get_node_directory(FAULTY_NODE).join("store.damaged-1/log");
    assert!(fs::read(preserved_log.join(log_file.file_name().unwrap())).unwrap() == contents);
    verify_rejoin(fixture);
}

/// A file size limit fails the log's writes as a full disk does, and needs no privilege.
#[cfg(target_os = "linux")]
#[test]
fn failed_log_write_stops_the_only_replica_without_a_false_reply() {
    use rustix::process::{Pid, Resource, Rlimit, prlimit};

    let fixture = Fixture::start_with(&[], |options| options.node_count = 1);
    let pid = Pid::from_raw(fixture.cluster.get_pid(FAULTY_NODE).unwrap().cast_signed());
    let limit_bytes = Some(1_000_000);
    prlimit(pid, Resource::Fsize, Rlimit { current: limit_bytes, maximum: limit_bytes }).unwrap();
    fixture.wait_until("the node has exited", || fixture.cluster.get_pid(FAULTY_NODE).is_none());
    let report = fixture.cluster.wait_until_ready().unwrap_err().to_string();
    assert!(report.contains("exit status: 74") && report.contains("storage failure"), "{report}");
    fixture.cluster.start_node(FAULTY_NODE).unwrap();
    fixture.verify_history();
}
