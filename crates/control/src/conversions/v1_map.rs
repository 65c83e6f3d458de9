//! In version 1, a node stored its copy of the cluster map as one value.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use vatwork_types::format::{FormatVersion, Rows};

use crate::{CONTROL_FORMAT, schema::Table};

#[derive(Deserialize)]
pub struct MapV1 {
    version: u64,
    generation: u32,
    replica_count: u32,
    /// The peer address, the client address and the failure domain.
    nodes: BTreeMap<u32, [String; 3]>,
    down_nodes: BTreeSet<u32>,
    draining_nodes: BTreeSet<u32>,
    removed_nodes: BTreeSet<u32>,
    shards: BTreeMap<u32, ShardPlacement>,
    tokens: BTreeMap<u64, TokenRecord>,
    revoked_tokens: BTreeSet<u64>,
}

#[derive(Serialize, Deserialize)]
struct ShardPlacement {
    replicas: BTreeSet<u32>,
    target_version: u64,
    previous_replicas: BTreeSet<u32>,
    founders: BTreeSet<u32>,
    preferred_leader: u32,
    is_dedicated: bool,
}

#[derive(Serialize, Deserialize)]
struct TokenRecord {
    label: String,
    secret_hash: [u8; 32],
    grant: Grant,
}

#[derive(Serialize, Deserialize)]
enum Grant {
    Operator,
    Roots(BTreeSet<String>),
    Viewer,
    Backup,
}

impl MapV1 {
    /// The rows that the control group has for this map in version 1.
    pub fn into_rows(self) -> Rows {
        let mut rows =
            Rows::from([(CONTROL_FORMAT.version_key.to_vec(), vec![FormatVersion::V1.0])]);
        rows.extend([encode_row(0, 0, (self.version, self.generation, self.replica_count))]);
        rows.extend(
            self.nodes.iter().map(|(&id, node)| encode_row(1, id.into(), (id, Some(node)))),
        );
        for (kind, ids) in (2..).zip([self.down_nodes, self.draining_nodes, self.removed_nodes]) {
            rows.extend(ids.iter().map(|&id| encode_row(kind, id.into(), (id, true))));
        }
        rows.extend(
            self.shards.iter().map(|(&id, shard)| encode_row(5, id.into(), (id, Some(shard)))),
        );
        rows.extend(self.tokens.iter().map(|(&id, token)| encode_row(6, id, (id, Some(token)))));
        rows.extend(self.revoked_tokens.iter().map(|&id| encode_row(7, id, (id, true))));
        rows
    }
}

/// `kind` is also the index of the `MapChange` variant that has `fields`.
fn encode_row(kind: u8, id: u64, fields: impl Serialize) -> (Vec<u8>, Vec<u8>) {
    let key = Table::MapElements.encode_key(&[&[kind][..], &id.to_be_bytes()].concat());
    (key, postcard::to_stdvec(&(kind, fields)).expect("writing to a Vec cannot fail"))
}
