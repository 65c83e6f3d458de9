//! How the rows of earlier versions become those of [`crate::schema`]. See `docs/formats.md`.

pub mod v1_map;
mod v1_tokens;
mod v3_rollouts;

use vatwork_types::{
    format::{Conversion, FormatVersion, GroupFormat, convert_value},
    rollout::Rollout,
    state::Overlay,
};

use crate::{
    map_delta::MapChange,
    name_history,
    schema::{Table, encode_element_suffix},
};

pub const CONTROL_FORMAT: GroupFormat =
    GroupFormat { version_key: &[Table::SchemaVersion as u8], conversions: CONVERSIONS };

const CONVERSIONS: &[Conversion] = &[
    Conversion::from_rows(
        FormatVersion::V2,
        Table::AuditRecords as u8,
        v1_tokens::add_token_history,
    ),
    Conversion::from_rows(
        FormatVersion::V3,
        Table::AuditRecords as u8,
        name_history::convert_audit_record,
    ),
    Conversion::from_values(FormatVersion::V3, Table::Rollouts as u8, append_zero_byte),
    Conversion::from_values(
        FormatVersion::V4,
        Table::Rollouts as u8,
        convert_value::<v3_rollouts::Rollout, Rollout>,
    ),
    Conversion::from_values(FormatVersion::V4, Table::MapElements as u8, raise_cluster_version),
    // The schema version has one row, so this runs once.
    Conversion::from_rows(FormatVersion::V4, Table::SchemaVersion as u8, drain_fenced_nodes),
];

/// Adds a last field that is 0: a rollout's `accepted_loss_count`.
fn append_zero_byte(value: &[u8]) -> Vec<u8> {
    [value, &[0]].concat()
}

/// No build runs at both version 4 and an earlier one, so a held cluster version rises too.
fn raise_cluster_version(value: &[u8]) -> Vec<u8> {
    let Ok(MapChange::Format { is_held, .. }) = postcard::from_bytes(value) else {
        return value.to_vec();
    };
    let change = MapChange::Format { version: FormatVersion::V4, is_held };
    postcard::to_stdvec(&change).expect("a map change is serializable")
}

/// A fenced replica keeps its data and takes no part, so its node can hold no other of that shard.
fn drain_fenced_nodes(state: &mut Overlay, _key: &[u8], _value: &[u8]) {
    for (suffix, change) in Table::MapElements.list_rows(state, &[], usize::MAX) {
        let MapChange::FencedShards(node, shards) = change else { continue };
        state.delete(&Table::MapElements.encode_key(&suffix));
        if shards.is_some() {
            let change = MapChange::DrainingNode(node, true);
            Table::MapElements.put_row(state, &encode_element_suffix(&change), &change);
        }
    }
}

#[cfg(test)]
mod tests {
    use vatwork_types::{NodeId, ShardId, cluster_map::ClusterMap};

    use super::*;
    use crate::{decode_map_rows, encode_map_rows};

    #[test]
    fn node_with_a_fenced_replica_is_drained_and_recorded_recoveries_remain() {
        let mut rows = encode_map_rows(&ClusterMap::default());
        rows.insert(CONTROL_FORMAT.version_key.to_vec(), vec![FormatVersion::V3.0]);
        // Version 3's `ForcedRecoveryCount(2, Some(130))`, and `FencedShards` of nodes 4 and 5.
        for value in [&[11, 2, 1, 130, 1][..], &[12, 4, 1, 1, 2], &[12, 5, 0]] {
            let suffix = encode_element_suffix(&postcard::from_bytes(value).unwrap());
            rows.insert(Table::MapElements.encode_key(&suffix), value.to_vec());
        }
        let map = decode_map_rows(rows).unwrap();
        assert_eq!(map.draining_nodes, [NodeId(4)].into());
        assert_eq!(map.get_history_number(ShardId(2)), 130);
    }

    #[test]
    fn held_cluster_version_of_an_earlier_release_rises() {
        for version in [FormatVersion::V2, FormatVersion::V3] {
            let mut map = ClusterMap::default();
            (map.format.version, map.format.is_held) = (version, true);
            let mut rows = encode_map_rows(&map);
            rows.insert(CONTROL_FORMAT.version_key.to_vec(), vec![version.0]);
            let format = decode_map_rows(rows).unwrap().format;
            assert_eq!((format.version, format.is_held), (FormatVersion::V4, true));
        }
    }
}
