//! Failed syncs, and power losses that discard whatever was not synced. `sync_shim.c` observes the
//! nodes' syncs.

use std::{
    collections::BTreeMap,
    fs::{self, File, Permissions},
    os::unix::fs::{FileExt, MetadataExt, PermissionsExt},
    path::Path,
    process::Command,
};

use tempfile::TempDir;

use crate::fixture::Fixture;

/// Also returns the shim's directory.
fn start_with_shim(node_count: u32) -> (TempDir, Fixture) {
    let directory = tempfile::tempdir().unwrap();
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/faults/sync_shim.c");
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "-o", "shim.so", source]).current_dir(&directory);
    assert!(compiler.status().unwrap().success());
    let fixture = Fixture::start_with(&["--log-truncation-mib=1"], |options| {
        let (path, binary) = (directory.path(), &options.binary);
        let variables = format!("SYNC_SHIM_DIRECTORY={path:?} LD_PRELOAD={path:?}/shim.so");
        let script = format!("#!/bin/sh\nexport {variables}\nexec {binary:?} \"$@\"\n");
        (options.binary, options.node_count) = (path.join("vatwork"), node_count);
        fs::write(&options.binary, script).unwrap();
        fs::set_permissions(&options.binary, Permissions::from_mode(0o700)).unwrap();
    });
    (directory, fixture)
}

#[derive(Clone, Default)]
struct FileHistory {
    synced_size: u64,
    /// The offset and length of each.
    unsynced_overwrites: Vec<(u64, u64)>,
}

/// The result is indexed by inode.
fn read_journal(shim_directory: &Path) -> BTreeMap<u64, FileHistory> {
    let mut histories = BTreeMap::<_, FileHistory>::new();
    for line in fs::read_to_string(shim_directory.join("journal")).unwrap().lines() {
        let fields: Vec<_> = line.split(' ').collect();
        let [inode, offset, length] = [1, 2, 3].map(|index| fields[index].parse().unwrap());
        let history = histories.entry(inode).or_default();
        match fields[0] {
            "write" => history.unsynced_overwrites.push((offset, length)),
            _ => *history = FileHistory { synced_size: length, ..FileHistory::default() },
        }
    }
    histories
}

fn discard_unsynced_data(directory: &Path, histories: &BTreeMap<u64, FileHistory>) {
    for entry in fs::read_dir(directory).unwrap().map(Result::unwrap) {
        let metadata = entry.metadata().unwrap();
        if metadata.is_dir() {
            discard_unsynced_data(&entry.path(), histories);
            continue;
        }
        // A table that the scrub is reading has two links.
        let history = histories.get(&metadata.ino()).cloned().unwrap_or_default();
        let file = File::options().write(true).open(entry.path()).unwrap();
        for (offset, length) in history.unsynced_overwrites {
            file.write_all_at(&vec![0; length as usize], offset).unwrap();
        }
        file.set_len(history.synced_size.min(metadata.len())).unwrap();
    }
}

/// Every node must be stopped.
fn verify_synced_data(shim_directory: &Path, fixture: Fixture) {
    let histories = read_journal(shim_directory);
    for node in fixture.cluster.get_node_ids() {
        discard_unsynced_data(&fixture.cluster.get_store_directory(node), &histories);
    }
    fixture.cluster.start_all_nodes().unwrap();
    fixture.verify_history();
}

#[test]
fn power_loss_of_every_node_loses_no_acknowledged_message() {
    let (directory, fixture) = start_with_shim(3);
    let nodes = fixture.cluster.get_node_ids();
    fixture.wait_until("a log depends on flushed state", || {
        let status = fixture.fetch_status(nodes[0]);
        status.is_some_and(|status| status.replicas.iter().any(|replica| replica.first_index > 1))
    });
    nodes.iter().for_each(|&node| fixture.cluster.pause_node(node).unwrap());
    nodes.iter().for_each(|&node| fixture.cluster.kill_node(node).unwrap());
    verify_synced_data(directory.path(), fixture);
}

#[test]
fn failed_sync_stops_the_only_replica_without_a_false_reply() {
    let (directory, fixture) = start_with_shim(1);
    let trigger_path = directory.path().join("failure");
    File::create(&trigger_path).unwrap();
    fixture.wait_until("the node has exited", || fixture.cluster.count_running_nodes() == 0);
    let report = fixture.cluster.wait_until_ready().unwrap_err().to_string();
    assert!(
        report.contains("exit status: 74") && report.contains("Input/output error"),
        "{report}"
    );
    fs::remove_file(trigger_path).unwrap();
    verify_synced_data(directory.path(), fixture);
}
