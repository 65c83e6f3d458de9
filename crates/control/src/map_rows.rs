//! A whole cluster map as control rows. A node stores its copy in this form, so that the control
//! group's conversions apply to it.

use vatwork_types::{
    cluster_map::ClusterMap,
    format::{FormatVersion, Rows},
};

use crate::{
    CONTROL_FORMAT, MapDelta,
    map_delta::MapChange,
    schema::{Table, encode_element_suffix},
};

pub fn encode_map_rows(map: &ClusterMap) -> Rows {
    let changes = MapDelta::from_maps(&ClusterMap::default(), map).changes;
    let rows = changes.iter().map(|change| {
        let value = postcard::to_stdvec(change).expect("writing to a Vec cannot fail");
        (Table::MapElements.encode_key(&encode_element_suffix(change)), value)
    });
    rows.chain([(CONTROL_FORMAT.version_key.to_vec(), vec![FormatVersion::CURRENT.0])]).collect()
}

/// `rows` can have any version up to the current one.
pub fn decode_map_rows(rows: Rows) -> postcard::Result<ClusterMap> {
    let mut map = ClusterMap::default();
    for (key, value) in CONTROL_FORMAT.migrate_rows(rows, FormatVersion::CURRENT) {
        if Table::MapElements.contains_key(&key) {
            postcard::from_bytes::<MapChange>(&value)?.apply_to(&mut map);
        }
    }
    Ok(map)
}
