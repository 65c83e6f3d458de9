//! Differences between cluster maps: the unit of both storage and distribution.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use vatwork_types::{
    ClientId, NodeId, RolloutId, ShardId, TokenId,
    abi::ModuleHash,
    cluster_map::{ClusterMap, NodeDescriptor, ShardPlacement, TokenRecord},
    format::FormatVersion,
    recovery::{FormerLeaseGroup, PendingRecovery},
};

/// The new value of one element of the map. `None` and `false` mean that it is absent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum MapChange {
    Header {
        version: u64,
        generation: u32,
        replica_count: u32,
    },
    Node(NodeId, Option<NodeDescriptor>),
    DownNode(NodeId, bool),
    DrainingNode(NodeId, bool),
    RemovedNode(NodeId, bool),
    Shard(ShardId, Option<ShardPlacement>),
    Token(TokenId, Option<TokenRecord>),
    RevokedToken(TokenId, bool),
    Format {
        version: FormatVersion,
        is_held: bool,
    },
    UpgradedNode(NodeId, Option<FormatVersion>),
    TokenClient(TokenId, Option<ClientId>),
    HistoryNumber(ShardId, Option<u64>),
    /// Only version 3 has written this. Its conversion drains the node.
    FencedShards(NodeId, Option<BTreeSet<ShardId>>),
    PendingRecovery(ShardId, Option<PendingRecovery>),
    TokenExpiry(TokenId, Option<u64>),
    AutomaticPlacement(Option<bool>),
    DrainingShard(ShardId, bool),
    ActiveRollout(RolloutId, bool),
    ModuleTag(String, Option<ModuleHash>),
    PrimaryDomain(Option<String>),
    FormerLeaseGroups(Vec<FormerLeaseGroup>),
}

impl MapChange {
    pub fn apply_to(self, map: &mut ClusterMap) {
        match self {
            Self::Header { version, generation, replica_count } => {
                map.version = version;
                map.generation = generation;
                map.replica_count = replica_count;
            }
            Self::Node(node, descriptor) => set_entry(&mut map.nodes, node, descriptor),
            Self::DownNode(node, is_member) => set_member(&mut map.down_nodes, node, is_member),
            Self::DrainingNode(node, is_member) => {
                set_member(&mut map.draining_nodes, node, is_member)
            }
            Self::RemovedNode(node, is_member) => {
                set_member(&mut map.removed_nodes, node, is_member)
            }
            Self::Shard(shard, placement) => set_entry(&mut map.shards, shard, placement),
            Self::Token(token, record) => set_entry(&mut map.tokens, token, record),
            Self::RevokedToken(token, is_member) => {
                set_member(&mut map.revoked_tokens, token, is_member)
            }
            Self::Format { version, is_held } => {
                (map.format.version, map.format.is_held) = (version, is_held)
            }
            Self::UpgradedNode(node, version) => {
                set_entry(&mut map.format.upgraded_nodes, node, version)
            }
            Self::TokenClient(token, client) => set_entry(&mut map.token_clients, token, client),
            Self::HistoryNumber(shard, number) => {
                set_entry(&mut map.history_numbers, shard, number)
            }
            Self::FencedShards(..) => {}
            Self::TokenExpiry(token, time_us) => {
                set_entry(&mut map.token_expiry_times, token, time_us)
            }
            Self::AutomaticPlacement(choice) => map.placement.automatic_choice = choice,
            Self::DrainingShard(shard, is_member) => {
                set_member(&mut map.placement.draining_shards, shard, is_member)
            }
            Self::ActiveRollout(rollout, is_member) => {
                set_member(&mut map.active_rollouts, rollout, is_member)
            }
            Self::ModuleTag(tag, module) => set_entry(&mut map.module_tags, tag, module),
            Self::PrimaryDomain(domain) => map.primary_domain = domain,
            Self::FormerLeaseGroups(groups) => map.former_lease_groups = groups,
            Self::PendingRecovery(shard, recovery) => {
                set_entry(&mut map.pending_recoveries, shard, recovery)
            }
        }
    }
}

/// Transforms the map of exactly one version into a later one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapDelta {
    pub base_version: u64,
    pub(crate) changes: Vec<MapChange>,
}

impl MapDelta {
    pub fn from_maps(base: &ClusterMap, next: &ClusterMap) -> Self {
        let ClusterMap { version, generation, replica_count, .. } = *next;
        let [base_format, next_format] = [base, next].map(|ClusterMap { format, .. }| {
            MapChange::Format { version: format.version, is_held: format.is_held }
        });
        let [base_choice, next_choice] =
            [base, next].map(|map| MapChange::AutomaticPlacement(map.placement.automatic_choice));
        let changes = [MapChange::Header { version, generation, replica_count }]
            .into_iter()
            .chain(diff_entries(&base.nodes, &next.nodes, MapChange::Node))
            .chain(diff_members(&base.down_nodes, &next.down_nodes, MapChange::DownNode))
            .chain(diff_members(
                &base.draining_nodes,
                &next.draining_nodes,
                MapChange::DrainingNode,
            ))
            .chain(diff_members(&base.removed_nodes, &next.removed_nodes, MapChange::RemovedNode))
            .chain(diff_entries(&base.shards, &next.shards, MapChange::Shard))
            .chain(diff_entries(&base.tokens, &next.tokens, MapChange::Token))
            .chain(diff_members(
                &base.revoked_tokens,
                &next.revoked_tokens,
                MapChange::RevokedToken,
            ))
            .chain((next_format != base_format).then_some(next_format))
            .chain(diff_entries(
                &base.format.upgraded_nodes,
                &next.format.upgraded_nodes,
                MapChange::UpgradedNode,
            ))
            .chain(diff_entries(&base.token_clients, &next.token_clients, MapChange::TokenClient))
            .chain(diff_entries(
                &base.history_numbers,
                &next.history_numbers,
                MapChange::HistoryNumber,
            ))
            .chain(diff_entries(
                &base.pending_recoveries,
                &next.pending_recoveries,
                MapChange::PendingRecovery,
            ))
            .chain(diff_entries(
                &base.token_expiry_times,
                &next.token_expiry_times,
                MapChange::TokenExpiry,
            ))
            .chain((next_choice != base_choice).then_some(next_choice))
            .chain(diff_members(
                &base.placement.draining_shards,
                &next.placement.draining_shards,
                MapChange::DrainingShard,
            ))
            .chain(diff_members(
                &base.active_rollouts,
                &next.active_rollouts,
                MapChange::ActiveRollout,
            ))
            .chain(diff_entries(&base.module_tags, &next.module_tags, MapChange::ModuleTag))
            .chain(
                (next.primary_domain != base.primary_domain)
                    .then(|| MapChange::PrimaryDomain(next.primary_domain.clone())),
            )
            .chain(
                (next.former_lease_groups != base.former_lease_groups)
                    .then(|| MapChange::FormerLeaseGroups(next.former_lease_groups.clone())),
            )
            .collect();
        Self { base_version: base.version, changes }
    }

    /// Returns `false`, and changes nothing, unless `map` has the base version.
    pub fn apply_to(&self, map: &mut ClusterMap) -> bool {
        if map.version != self.base_version {
            return false;
        }
        self.changes.iter().cloned().for_each(|change| change.apply_to(map));
        true
    }
}

fn set_entry<K: Ord, V>(entries: &mut BTreeMap<K, V>, key: K, value: Option<V>) {
    match value {
        Some(value) => entries.insert(key, value),
        None => entries.remove(&key),
    };
}

fn set_member<K: Ord>(members: &mut BTreeSet<K>, key: K, is_member: bool) {
    if is_member {
        members.insert(key);
    } else {
        members.remove(&key);
    }
}

fn diff_entries<K: Ord + Clone, V: Clone + PartialEq>(
    base: &BTreeMap<K, V>,
    next: &BTreeMap<K, V>,
    create_change: fn(K, Option<V>) -> MapChange,
) -> Vec<MapChange> {
    let removed_keys = base.keys().filter(|key| !next.contains_key(key));
    let changed_keys = next.keys().filter(|key| base.get(key) != next.get(key));
    removed_keys
        .chain(changed_keys)
        .map(|key| create_change(key.clone(), next.get(key).cloned()))
        .collect()
}

fn diff_members<K: Ord + Copy>(
    base: &BTreeSet<K>,
    next: &BTreeSet<K>,
    create_change: fn(K, bool) -> MapChange,
) -> Vec<MapChange> {
    base.symmetric_difference(next).map(|key| create_change(*key, next.contains(key))).collect()
}
