//! Files that are damaged while their node runs. No test restarts a damaged node.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use vatwork_types::{NodeId, status::NodeStatus};

use crate::fixture::Fixture;

const SMALL_STORE_FLAGS: [&str; 3] =
    ["--log-truncation-mib=1", "--log-retention-mib=1", "--state-memtable-mib=1"];

fn list_files(directory: &Path, extension: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).into_iter().flatten().map(|entry| entry.unwrap().path());
    let mut paths =
        Vec::from_iter(paths.filter(|path| path.extension() == Some(extension.as_ref())));
    paths.sort();
    paths
}

/// Does nothing if the file has been deleted, or is not written that far.
fn flip_bit(path: &Path, offset: u64) {
    let mut byte = [0];
    if let Ok(file) = File::options().read(true).write(true).open(path)
        && file.read_exact_at(&mut byte, offset).is_ok()
    {
        file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
    }
}

fn wait_for_status(fixture: &Fixture, node: NodeId, condition: impl Fn(&NodeStatus) -> bool) {
    fixture.wait_until("the node has the expected status", || {
        fixture.fetch_status(node).is_some_and(|status| condition(&status))
    });
}

/// Damages a block in the middle of each table, and waits for the repairs.
fn damage_tables(fixture: &Fixture, nodes: &[NodeId]) {
    let list_tables =
        |node| list_files(&fixture.cluster.get_store_directory(node).join("state"), "sst");
    fixture.wait_until("every log is truncated", || {
        let statuses = nodes.iter().filter_map(|&node| fixture.fetch_status(node));
        let replicas = statuses.flat_map(|status| status.replicas);
        replicas.filter(|replica| replica.shard.0 > 0).all(|replica| replica.first_index > 1)
    });
    let pids = Vec::from_iter(nodes.iter().map(|&node| fixture.cluster.get_pid(node)));
    // A compaction that has already read a table replaces it unharmed, so its output is damaged too.
    let get_boot_id = |node| fixture.fetch_status(node).map(|status| status.boot_id);
    let mut unaware_nodes = Vec::new();
    fixture.wait_until("every node reports its boot ID", || {
        unaware_nodes = nodes.iter().filter_map(|&node| Some((node, get_boot_id(node)?))).collect();
        unaware_nodes.len() == nodes.len()
    });
    let mut damaged_paths = BTreeSet::new();
    fixture.wait_until("every damaged node restarts", || {
        // A node that does not answer may be restarting, or only slow.
        let mut paths = Vec::new();
        unaware_nodes.retain(|&(node, old_boot_id)| {
            let Some(boot_id) = get_boot_id(node) else { return true };
            if boot_id == old_boot_id {
                paths.extend(list_tables(node));
            }
            boot_id == old_boot_id
        });
        for path in paths {
            if damaged_paths.insert(path.clone()) {
                flip_bit(&path, fs::metadata(&path).map_or(0, |metadata| metadata.len() / 2));
            }
        }
        unaware_nodes.is_empty()
    });
    for (&node, pid) in nodes.iter().zip(pids) {
        wait_for_status(fixture, node, |status| !status.storage.preserved_stores.is_empty());
        assert_eq!(fixture.cluster.get_pid(node), pid);
    }
    fixture.wait_until_healthy();
}

#[test]
fn damaged_table_is_repaired_before_another_disk_is_replaced() {
    let fixture = Fixture::start_with(&SMALL_STORE_FLAGS, |_| ());
    damage_tables(&fixture, &[NodeId(1)]);
    fixture.cluster.kill_node(NodeId(2)).unwrap();
    fixture.cluster.wipe_disk(NodeId(2)).unwrap();
    fixture.cluster.start_node(NodeId(2)).unwrap();
    fixture.wait_until_healthy();
    fixture.wait_until_leading(NodeId(1));
    fixture.verify_history();
}

#[test]
fn two_nodes_that_are_damaged_together_are_repaired_from_the_third() {
    let fixture = Fixture::start_with(&SMALL_STORE_FLAGS, |_| ());
    damage_tables(&fixture, &[NodeId(1), NodeId(2)]);
    fixture.wait_until_leading(NodeId(1));
    fixture.verify_history();
}

#[test]
fn only_node_loses_nothing_to_damage_in_its_log_manifest_header_or_machine_code() {
    let (fixture, node) = (Fixture::start_with(&[], |options| options.node_count = 1), NodeId(1));
    let store = fixture.cluster.get_store_directory(node);
    let code_file = list_files(&store.with_file_name("code"), "v1").remove(0);
    let header = fs::read(store.join("store.toml")).unwrap();
    flip_bit(&code_file, 100);
    flip_bit(&store.join("store.toml"), 3);
    wait_for_status(&fixture, node, |status| status.storage.replaced_file_count == 2);
    assert!(!code_file.exists());
    assert_eq!(fs::read(store.join("store.toml")).unwrap(), header);

    let boot_id = fixture.fetch_status(node).unwrap().boot_id;
    flip_bit(&list_files(&store.join("log"), "log")[0], 5000);
    fs::write(store.join("state/CURRENT"), "MANIFEST-0\n").unwrap();
    wait_for_status(&fixture, node, |status| {
        status.boot_id != boot_id
            && status.storage.scrubbed_bytes > 0
            && status.storage.pass_bytes == 0
    });
    assert_eq!(fixture.fetch_status(node).unwrap().storage.list_warnings(), [""; 0]);
    fixture.cluster.kill_node(node).unwrap();
    fixture.cluster.start_node(node).unwrap();
    fixture.verify_history();
}
