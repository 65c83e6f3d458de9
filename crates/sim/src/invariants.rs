//! Checks of the stored state.

use std::ops::ControlFlow;

use rustc_hash::FxHashSet;
use vatwork_kernel::{AuditReport, audit_shards, list_stream_names};
use vatwork_native_engine::create_manifest;
use vatwork_storage::{MemoryState, StateStore};
use vatwork_types::{ComponentId, ShardId, state::StateReader};

use crate::{cluster::Cluster, consumer::STREAM, model::TreeCounts, program::Marker};

/// The tables whose rows are permanent: exit records, and what describes a shard or a channel.
const PERMANENT_TABLES: [&str; 10] = [
    "header",
    "manifests",
    "components",
    "deciders",
    "usage",
    "history",
    "logs",
    "channels",
    "registration",
    "restore",
];

pub fn list_kernel_shards(cluster: &Cluster) -> Vec<ShardId> {
    cluster.commit_log.lock().iter_shards().filter(|shard| *shard != ShardId::CONTROL).collect()
}

pub fn read_committed_shards<T>(
    cluster: &Cluster,
    read: impl FnOnce(&[(ShardId, &dyn StateReader)]) -> T,
) -> T {
    let shards = list_kernel_shards(cluster);
    let state = &cluster.commit_log.lock().state;
    let readers: Vec<_> = shards.iter().map(|shard| state.create_reader(*shard)).collect();
    let readers = readers.iter().map(|reader| &**reader as &dyn StateReader);
    read(&shards.into_iter().zip(readers).collect::<Vec<_>>())
}

/// Recounts every reference in the committed state. Valid at any time.
pub fn audit_reference_counts(cluster: &Cluster) -> AuditReport {
    let report = read_committed_shards(cluster, audit_shards);
    assert!(report.mismatches.is_empty(), "the audit found mismatches={:#?}", report.mismatches);
    report
}

/// The IDs of the messages in any committed row.
pub fn list_stored_messages(cluster: &Cluster) -> FxHashSet<u32> {
    let mut ids = FxHashSet::default();
    for shard in list_kernel_shards(cluster) {
        let reader = cluster.commit_log.lock().state.create_reader(shard);
        reader.scan(&[], &[u8::MAX], &mut |_, value| {
            ids.extend(Marker::MESSAGE.find_ids(value));
            ControlFlow::Continue(())
        });
    }
    ids
}

/// Describes rows that should be freed, once every component and session has ended. Without
/// `trees`, the number of exit records stands for each of its counts.
pub fn find_leak(cluster: &Cluster, trees: Option<TreeCounts>) -> Option<String> {
    let AuditReport { table_row_counts: mut row_counts, cycles, .. } =
        audit_reference_counts(cluster);
    let shard_count = list_kernel_shards(cluster).len() as u64;
    let manifest_count = row_counts.get("manifests").copied().unwrap_or(0);
    let count = row_counts.get("components").copied().unwrap_or(0);
    let key_count = row_counts.get("used_keys").copied().unwrap_or(0);
    let trees = trees.unwrap_or(TreeCounts {
        child_count: count,
        parent_count: count,
        terminated_count: count,
    });
    row_counts.retain(|&table, row_count| match table {
        "layouts" => *row_count > manifest_count,
        // A shard retains up to 32 unused modules. The audit has checked their uses and chunks.
        "module_uses" => *row_count > 32 * shard_count,
        "module_chunks" => false,
        "epoch_fences" => *row_count > shard_count * shard_count,
        "compared_peers" | "backlog_wait_end" => *row_count > shard_count,
        // Its removal takes longer than the simulation waits.
        "unreported_letters" => *row_count > shard_count,
        // A used key lasts for a day, and has an alarm that removes it.
        "used_keys" => false,
        "alarms" | "key_counts" => *row_count > key_count,
        // The ancestry in an exit record, and its charge to each ancestor.
        "exit_collection" => *row_count > shard_count,
        "exit_queue" | "parked_exits" => *row_count > count,
        "exit_bits" => false,
        // Events outlast their components. The audit has recounted their sizes.
        "stream_partition" => *row_count > shard_count,
        "streams" => has_unexpected_stream_name(cluster),
        "stream_epochs" | "stream_chunks" => false,
        // One for each target of a rollout, as in the control group.
        "rollout_exits" => false,
        // The home and the last host of each exit record.
        "routes" => *row_count > 2 * count,
        // Like exit bits, these describe references that can outlast their component.
        "residences" | "lost_components" => false,
        "tree_members" => *row_count > trees.child_count,
        "tree_usage" => *row_count > shard_count * trees.parent_count,
        // An open bug: see `journal/bugs/terminated-tree-records.md`.
        "terminated_trees" => *row_count > shard_count * trees.terminated_count,
        _ => !PERMANENT_TABLES.contains(&table),
    });
    (!row_counts.is_empty()).then(|| format!("leaked row_counts={row_counts:?} cycles={cycles:?}"))
}

/// A shard has [`STREAM`] once for its own components, and once for each spawn tree and other home whose
/// components it has hosted. All modules have one name. Each row lasts until the retention ends.
fn has_unexpected_stream_name(cluster: &Cluster) -> bool {
    let module_name = create_manifest(&[], &[], 1).name;
    read_committed_shards(cluster, |shards| {
        shards.iter().any(|&(host, reader)| {
            let is_other_home = |home: &str| {
                shards.iter().any(|(shard, _)| *shard != host && shard.to_string() == home)
            };
            list_stream_names(reader).iter().any(|name| match Vec::from_iter(name.split('/'))[..] {
                [STREAM] => false,
                [home, root, module, STREAM] => {
                    !is_other_home(home)
                        || root.parse::<ComponentId>().is_err()
                        || module != module_name
                }
                _ => true,
            })
        })
    })
}

/// Describes a replica whose rows differ from the committed ones, or a former one that keeps rows.
pub fn find_replica_difference(cluster: &Cluster) -> Option<String> {
    let read_rows = |state: &MemoryState, shard| state.open_snapshot(shard).read_chunk(usize::MAX);
    cluster.get_map().shards.iter().find_map(|(&shard, placement)| {
        let committed_rows = read_rows(&cluster.commit_log.lock().state, shard);
        let node = cluster.processes.keys().find(|node| {
            let expected = committed_rows.clone().filter(|_| placement.replicas.contains(node));
            read_rows(&cluster.disks[node].state, shard) != expected
        })?;
        Some(format!("node={node} has the wrong rows of shard={shard} with {placement:?}"))
    })
}
