//! How the rows of earlier versions become those of [`crate::schema`]. See `docs/formats.md`.

pub mod v1_map;
mod v1_tokens;

use vatwork_types::format::{Conversion, FormatVersion, GroupFormat};

use crate::{map_delta::MapChange, name_history, schema::Table};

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
    Conversion::from_values(FormatVersion::V3, Table::Rollouts as u8, append_accepted_loss_count),
    Conversion::from_values(FormatVersion::V4, Table::MapElements as u8, raise_cluster_version),
];

/// The field is the last of the row, and postcard encodes 0 as one byte.
fn append_accepted_loss_count(value: &[u8]) -> Vec<u8> {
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

#[cfg(test)]
mod tests {
    use vatwork_types::cluster_map::ClusterMap;

    use super::*;
    use crate::{decode_map_rows, encode_map_rows};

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
