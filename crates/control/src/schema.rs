//! The rows of the control group's state. Integers in keys are big-endian; values are postcard.
//!
//! | Key | Value |
//! |---|---|
//! | `v` | [`SCHEMA_VERSION`] |
//! | `c`, element kind, ID | the latest `MapChange` of that element of the cluster map |
//! | `m`, module hash | the module's size, once all of its chunks are stored |
//! | `w`, module hash, index | a chunk of the module, unencoded |
//! | `n`, name | `ComponentId` |
//! | `e`, name | `NameReservation` |
//! | `N`, quoted name | `NameHistory` |
//! | `s`, key of `AddShard` | `ShardId` |
//! | `i` | the last added `ShardId` |
//! | `a`, sequence | `AuditRecord` |
//! | `l` | the last audit sequence |
//! | `L` | the last audit sequence of the restored backup |
//! | `k`, token, key of `RecordAction` | the audit sequence |
//! | `r`, rollout | `Rollout` |
//! | `t`, rollout, index | `TargetStatus` |
//! | `Q`, client, key of `RolloutRequest::Start` | the `RolloutId`, and the `RolloutPlan` as it was sent |
//! | `q`, such a key before version 5 | `RolloutId` |
//! | `o` | the last `RolloutId` |
//! | `b` | `RestoreProgress` |
//! | `B` | the Unix time in microseconds of a continuous backup's newest cut |
//! | `P` | the `BackupDirectoryId` of the continuous backup that releases events |
//! | `d`, shard | a `ShardId` that is dedicated in the restored backup |
//! | `g`, generation | the generation of a restore that this cluster descends from |
//! | `f`, node | the boot ID of its first process that registered |
//! | `h`, token | `TokenHistory`, also of revoked and backed-up tokens |
//! | `F` | the number of the control group's history that the map's version reflects |
//! | `S` | the last result of `AllocateSequence` |
//! | `u`, setting | the highest sequence among its requests |
//! | `p` | `true`; absent in version 1, whose replica count the founders limited |

use std::ops::ControlFlow;

use serde::{Serialize, de::DeserializeOwned};
use vatwork_types::{cluster_map::ClusterMap, format::FormatVersion, state::Overlay};

use crate::map_delta::{MapChange, MapDelta};

const SCHEMA_VERSION: u8 = FormatVersion::CURRENT.0;
pub const SHARD_ELEMENT_KIND: u8 = 5;
const HEADER_KIND: u8 = 0;
const TOKEN_KIND: u8 = 6;
const TOKEN_CLIENT_KIND: u8 = 10;
const TOKEN_EXPIRY_KIND: u8 = 150;

#[derive(Clone, Copy)]
#[repr(u8)]
pub enum Table {
    SchemaVersion = b'v',
    MapElements = b'c',
    ModuleSizes = b'm',
    ModuleBytes = b'w',
    Names = b'n',
    ShardKeys = b's',
    LastShard = b'i',
    AuditRecords = b'a',
    LastAuditSequence = b'l',
    LastArchivedAudit = b'L',
    ActionKeys = b'k',
    Rollouts = b'r',
    RolloutTargets = b't',
    RolloutKeys = b'q',
    ClientRolloutKeys = b'Q',
    LastRollout = b'o',
    Restore = b'b',
    DedicatedShards = b'd',
    Generations = b'g',
    FirstBootIds = b'f',
    IsReplicaCountChosen = b'p',
    TokenHistories = b'h',
    HistoryNumber = b'F',
    NameReservations = b'e',
    LastSequence = b'S',
    SettingSequences = b'u',
    NameHistories = b'N',
    BackupTime = b'B',
    PrimaryBackup = b'P',
}

impl Table {
    pub fn encode_key(self, suffix: &[u8]) -> Vec<u8> {
        [&[self as u8], suffix].concat()
    }

    pub fn contains_key(self, key: &[u8]) -> bool {
        key.first() == Some(&(self as u8))
    }

    pub fn get_row<T: DeserializeOwned>(self, state: &Overlay, suffix: &[u8]) -> Option<T> {
        state.get(&self.encode_key(suffix)).map(|value| decode_row(&value))
    }

    pub fn put_row(self, state: &mut Overlay, suffix: &[u8], row: &impl Serialize) {
        let value = postcard::to_stdvec(row).expect("control rows are serializable");
        state.put(&self.encode_key(suffix), value);
    }

    /// Returns up to `limit` rows with their key suffixes, starting above the suffix `after`.
    pub fn list_rows<T: DeserializeOwned>(
        self,
        state: &Overlay,
        after: &[u8],
        limit: usize,
    ) -> Vec<(Vec<u8>, T)> {
        let mut start = self.encode_key(after);
        start.push(0);
        let mut rows = Vec::new();
        state.scan(&start, &[self as u8 + 1], &mut |key, value| {
            if rows.len() == limit {
                return ControlFlow::Break(());
            }
            rows.push((key[1..].to_vec(), decode_row(value)));
            ControlFlow::Continue(())
        });
        rows
    }
}

pub fn decode_row<T: DeserializeOwned>(value: &[u8]) -> T {
    postcard::from_bytes(value).expect("a control row does not match its table's type")
}

/// `None` before the first leader has stored a map.
pub fn load_map(state: &Overlay) -> Option<ClusterMap> {
    let version: u8 = Table::SchemaVersion.get_row(state, &[])?;
    assert_eq!(version, SCHEMA_VERSION, "the control state has an unsupported schema version");
    let mut map = ClusterMap::default();
    for (_, change) in Table::MapElements.list_rows::<MapChange>(state, &[], usize::MAX) {
        change.apply_to(&mut map);
    }
    Some(map)
}

pub fn store_map_delta(state: &mut Overlay, delta: &MapDelta) {
    if delta.base_version == 0 {
        Table::SchemaVersion.put_row(state, &[], &SCHEMA_VERSION);
    }
    for change in &delta.changes {
        Table::MapElements.put_row(state, &encode_element_suffix(change), change);
    }
}

/// Whether `key` is that of a map element which a restore needs to keep the tokens.
pub fn is_token_element(key: &[u8]) -> bool {
    let [table, kind, ..] = *key else { return false };
    let kinds = [HEADER_KIND, TOKEN_KIND, TOKEN_CLIENT_KIND, TOKEN_EXPIRY_KIND];
    table == Table::MapElements as u8 && kinds.contains(&kind)
}

/// Identifies the element of the map that `change` sets.
pub fn encode_element_suffix(change: &MapChange) -> Vec<u8> {
    let (kind, id): (u8, u64) = match change {
        MapChange::Header { .. } => (HEADER_KIND, 0),
        MapChange::Node(node, _) => (1, node.0.into()),
        MapChange::DownNode(node, _) => (2, node.0.into()),
        MapChange::DrainingNode(node, _) => (3, node.0.into()),
        MapChange::RemovedNode(node, _) => (4, node.0.into()),
        MapChange::Shard(shard, _) => (SHARD_ELEMENT_KIND, shard.0.into()),
        MapChange::Token(token, _) => (TOKEN_KIND, token.0),
        MapChange::RevokedToken(token, _) => (7, token.0),
        MapChange::Format { .. } => (8, 0),
        MapChange::UpgradedNode(node, _) => (9, node.0.into()),
        MapChange::TokenClient(token, _) => (TOKEN_CLIENT_KIND, token.0),
        MapChange::HistoryNumber(shard, _) => (11, shard.0.into()),
        MapChange::FencedShards(node, _) => (12, node.0.into()),
        MapChange::PendingRecovery(shard, _) => (13, shard.0.into()),
        MapChange::FormerLeaseGroups(_) => (14, 0),
        MapChange::TokenExpiry(token, _) => (TOKEN_EXPIRY_KIND, token.0),
        MapChange::AutomaticPlacement(_) => (111, 0),
        MapChange::DrainingShard(shard, _) => (112, shard.0.into()),
        MapChange::ActiveRollout(rollout, _) => (121, rollout.0),
        MapChange::PrimaryDomain(_) => (185, 0),
        MapChange::ModuleTag(tag, _) => return [&[122], tag.as_bytes()].concat(),
    };
    [&[kind][..], &id.to_be_bytes()].concat()
}
