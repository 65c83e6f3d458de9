//! Selects the control group's rows for a backup. Nodes and replicas belong to one cluster and
//! are left out. Of a token's secret, the rows hold only a hash.

use std::collections::{BTreeMap, BTreeSet};

use vatwork_types::{
    ComponentId, NodeId, ShardId,
    backup::{BackupDirectoryId, RestoreProgress, Row},
    control::{NameHistory, NameReservation},
    rollout::{Rollout, RolloutPlan, TargetStatus},
    state::{Write, WriteSet},
};

use crate::{
    map_delta::MapChange,
    schema::{SHARD_ELEMENT_KIND, Table, decode_row, is_token_element},
};

/// What a capture of the control group says about the cluster.
#[derive(Default)]
pub struct ClusterOutline {
    /// The kernel shards.
    pub shards: BTreeSet<ShardId>,
    /// The generation of each restore that the cluster descends from.
    pub generations: BTreeSet<u32>,
    pub restore: Option<RestoreProgress>,
    /// Of the founding nodes. They are random, so they identify the cluster's installation.
    pub first_boot_ids: BTreeMap<NodeId, u64>,
    /// The continuous backup that releases events.
    pub primary_backup: Option<BackupDirectoryId>,
}

impl ClusterOutline {
    /// The key prefixes of all rows that [`Self::from_rows`] examines, and of the format version.
    pub const KEY_PREFIXES: &[&[u8]] = &[
        &[Table::PrimaryBackup as u8],
        &[Table::Restore as u8],
        &[Table::MapElements as u8, SHARD_ELEMENT_KIND],
        &[Table::FirstBootIds as u8],
        &[Table::Generations as u8],
        &[Table::SchemaVersion as u8],
    ];

    pub fn from_rows(rows: &[Row<'_>]) -> Self {
        let mut outline = Self::default();
        for &(key, value) in rows {
            if Table::Generations.contains_key(key) {
                outline.generations.insert(decode_row(value));
            } else if Table::Restore.contains_key(key) {
                outline.restore = Some(decode_row(value));
            } else if Table::PrimaryBackup.contains_key(key) {
                outline.primary_backup = Some(decode_row(value));
            } else if Table::FirstBootIds.contains_key(key)
                && let Ok(node) = key[1..].try_into()
            {
                outline.first_boot_ids.insert(NodeId(u32::from_be_bytes(node)), decode_row(value));
            } else if Table::MapElements.contains_key(key)
                && let MapChange::Shard(shard, Some(_)) = decode_row(value)
                && shard != ShardId::CONTROL
            {
                outline.shards.insert(shard);
            }
        }
        outline
    }
}

pub fn is_archived_row((key, value): Row<'_>) -> bool {
    if Table::MapElements.contains_key(key) && !is_token_element(key) {
        return match postcard::from_bytes(value) {
            Ok(MapChange::Shard(shard, Some(_))) => shard != ShardId::CONTROL,
            change => matches!(
                change,
                Ok(MapChange::ModuleTag(..)
                    | MapChange::AutomaticPlacement(_)
                    | MapChange::DrainingShard(..))
            ),
        };
    }
    // The action keys stop a restored shard from repeating a record that it has yet to delete.
    [Table::AuditRecords, Table::ActionKeys, Table::TokenHistories, Table::ModuleBytes]
        .iter()
        .any(|table| table.contains_key(key))
        || is_token_element(key)
        || is_copied_row((key, value))
}

pub fn select_archived_rows(rows: &[Row<'_>]) -> WriteSet {
    let mut chunk = WriteSet::default();
    for &(key, value) in rows.iter().filter(|row| is_archived_row(**row)) {
        chunk.push(Write::Put { key, value });
    }
    chunk
}

/// Whether a row is well-formed and belongs to a table that a restore copies unchanged.
pub fn is_copied_row((key, value): Row<'_>) -> bool {
    fn is_valid<T: serde::de::DeserializeOwned>(table: Table, (key, value): Row<'_>) -> bool {
        table.contains_key(key) && postcard::from_bytes::<T>(value).is_ok()
    }
    let row = (key, value);
    (is_valid::<ComponentId>(Table::Names, row) && str::from_utf8(key).is_ok())
        || is_valid::<NameReservation>(Table::NameReservations, row)
        || is_valid::<NameHistory>(Table::NameHistories, row)
        || is_valid::<ShardId>(Table::ShardKeys, row)
        || is_valid::<u32>(Table::Generations, row)
        || is_valid::<Rollout>(Table::Rollouts, row)
        || is_valid::<TargetStatus>(Table::RolloutTargets, row)
        || is_valid::<u64>(Table::RolloutKeys, row)
        || is_valid::<(u64, RolloutPlan)>(Table::ClientRolloutKeys, row)
        || is_valid::<u64>(Table::LastRollout, row)
}
