//! Selects the control group's rows for a backup. Nodes and placements belong to one cluster and
//! are left out. Of a token's secret, the rows hold only a hash.
//!
//! The rows come from two captures. Names and rollouts refer to components and their upgrades, so
//! they are captured *before* the shards. A shard refers to modules, so modules, the audit log
//! and the tokens are captured *after* them. The former rows describe the time of the
//! shards' cut only if the later capture has them unchanged. A rollout's progress may be earlier,
//! because each upgrade records which rollout requested it. Its
//! state may not, because nothing else records an abort or a halt.

use std::collections::BTreeSet;

use vatwork_types::{
    ComponentId, ShardId,
    backup::{RestoreProgress, Row},
    control::{NameHistory, NameReservation},
    format::Rows,
    rollout::{Rollout, TargetStatus},
    state::{Write, WriteSet},
};

use crate::{
    map_delta::MapChange,
    schema::{Table, decode_row, is_token_element},
};

/// What a capture says about the cluster.
#[derive(Default)]
pub struct ClusterOutline {
    /// The kernel shards.
    pub shards: BTreeSet<ShardId>,
    /// The generation of each restore that the cluster descends from.
    pub generations: BTreeSet<u32>,
    /// No later row of the capture is needed.
    pub is_complete: bool,
    pub restore: Option<RestoreProgress>,
    copied_rows: Rows,
}

impl ClusterOutline {
    /// Whether both captures have the same shards, names, tags, states of rollouts and restores.
    pub fn has_same_rows(&self, other: &Self) -> bool {
        (&self.shards, &self.restore, &self.copied_rows)
            == (&other.shards, &other.restore, &other.copied_rows)
    }

    /// Takes the next `rows` of the capture, and returns those to back up.
    pub fn select_early_rows(&mut self, rows: &[Row<'_>]) -> WriteSet {
        select_rows(rows, |(key, value)| {
            self.is_complete |= Table::ModuleBytes.contains_key(key);
            if Table::Generations.contains_key(key) {
                self.generations.insert(decode_row(value));
                return true;
            }
            if Table::MapElements.contains_key(key) {
                return match decode_row(value) {
                    MapChange::Shard(shard, Some(_)) => {
                        shard != ShardId::CONTROL && self.shards.insert(shard)
                    }
                    MapChange::ModuleTag(..) => {
                        self.copied_rows.insert(key.to_vec(), value.to_vec());
                        true
                    }
                    _ => false,
                };
            }
            if Table::Restore.contains_key(key) {
                self.restore = Some(decode_row(value));
            }
            let is_copied = is_copied_row((key, value));
            if is_copied && !Table::RolloutTargets.contains_key(key) {
                let compared_value = match Table::Rollouts.contains_key(key) {
                    true => decode_row::<Rollout>(value).revision.to_be_bytes().to_vec(),
                    false => value.to_vec(),
                };
                self.copied_rows.insert(key.to_vec(), compared_value);
            }
            is_copied
        })
    }
}

/// Returns the `rows` of the later capture to back up.
pub fn select_late_rows(rows: &[Row<'_>]) -> WriteSet {
    select_rows(rows, |(key, _)| {
        // The action keys stop a restored shard from repeating a record that it has yet to delete.
        [Table::AuditRecords, Table::ActionKeys, Table::TokenHistories, Table::ModuleBytes]
            .iter()
            .any(|table| table.contains_key(key))
            || is_token_element(key)
    })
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
        || is_valid::<u64>(Table::LastRollout, row)
}

fn select_rows(rows: &[Row<'_>], mut is_selected: impl FnMut(Row<'_>) -> bool) -> WriteSet {
    let mut chunk = WriteSet::default();
    for &(key, value) in rows.iter().filter(|row| is_selected(**row)) {
        chunk.push(Write::Put { key, value });
    }
    chunk
}
