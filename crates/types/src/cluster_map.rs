//! What every node caches about the cluster, so that it can serve while the control group is down.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use vatwork_abi::ModuleHash;

use crate::{
    ClientId, NodeId, RolloutId, ShardId, TokenId,
    format::ClusterFormat,
    recovery::{FormerLeaseGroup, PendingRecovery},
    request::RequestError,
};

/// Added to the map's version by a forced recovery of the control group. It exceeds all other steps
/// that the remaining nodes have missed.
pub const RECOVERY_VERSION_STEP: u64 = 1 << 40;
/// The voters of the control group in a cluster with that many nodes, whatever its replica count.
pub const CONTROL_REPLICA_COUNT: usize = 5;
/// Automatic placement lets a trade commit once instead of eight times. See `journal/design/automatic-placement.md`.
pub const IS_PLACEMENT_AUTOMATIC_BY_DEFAULT: bool = true;
/// Why a node that has reached its cluster is not a member.
pub const ADMISSION_WAIT_MESSAGE: &str = "the cluster has one node, and admits a second only \
    through `vatwork cluster grow`, which revokes every token";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// Increases with each change.
    pub version: u64,
    /// The high half of every new `Epoch`. 0 until the cluster is restored from a backup.
    pub generation: u32,
    /// Replicas per shard, once the cluster has that many nodes.
    pub replica_count: u32,
    pub nodes: BTreeMap<NodeId, NodeDescriptor>,
    /// Nodes that neither a peer nor the control leader can reach.
    pub down_nodes: BTreeSet<NodeId>,
    /// Nodes whose replicas are being moved away at an operator's request.
    pub draining_nodes: BTreeSet<NodeId>,
    /// Former nodes. Their IDs cannot join again.
    pub removed_nodes: BTreeSet<NodeId>,
    /// Includes [`ShardId::CONTROL`].
    pub shards: BTreeMap<ShardId, ShardPlacement>,
    pub tokens: BTreeMap<TokenId, TokenRecord>,
    /// Lets a leader refuse a token that a node with an older map has accepted.
    pub revoked_tokens: BTreeSet<TokenId>,
    #[serde(default)]
    pub format: ClusterFormat,
    /// The valid tokens whose client's ID is not their own.
    #[serde(default)]
    pub token_clients: BTreeMap<TokenId, ClientId>,
    /// The number of each group's current history, unless it is 0. Each forced recovery starts one.
    #[serde(default)]
    pub history_numbers: BTreeMap<ShardId, u64>,
    #[serde(default)]
    pub pending_recoveries: BTreeMap<ShardId, PendingRecovery>,
    /// The Unix time in microseconds from which each node refuses a token, if it expires.
    #[serde(default)]
    pub token_expiry_times: BTreeMap<TokenId, u64>,
    /// The rollouts that need a driver.
    #[serde(default)]
    pub active_rollouts: BTreeSet<RolloutId>,
    /// The module that a spawn with each tag gets.
    #[serde(default)]
    pub module_tags: BTreeMap<String, ModuleHash>,
    #[serde(default)]
    pub placement: PlacementSettings,
    /// The failure domain whose nodes lead every group while they can.
    #[serde(default)]
    pub primary_domain: Option<String>,
    /// Each stays until no node of this map can renew a lease by it.
    #[serde(default)]
    pub former_lease_groups: Vec<FormerLeaseGroup>,
}

/// Where components may run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlacementSettings {
    /// Whether placement is automatic. `None` until an operator has chosen.
    pub automatic_choice: Option<bool>,
    /// Shards that get no further components.
    pub draining_shards: BTreeSet<ShardId>,
}

impl PlacementSettings {
    /// Whether shards move components by themselves, and added nodes get shards.
    pub fn is_automatic(&self) -> bool {
        self.automatic_choice.unwrap_or(IS_PLACEMENT_AUTOMATIC_BY_DEFAULT)
    }
}

impl ClusterMap {
    /// Whether the costly requests of `token` are paced, because its grant must not let it disturb
    /// other clients. An operator can suspend any component anyway.
    pub fn is_rate_limited(&self, token: TokenId) -> bool {
        (self.tokens.get(&token))
            .is_some_and(|record| !record.grant.is_operator() && record.grant.get_roots().is_none())
    }

    pub fn has_token_expired(&self, token: TokenId, unix_time_us: u64) -> bool {
        self.token_expiry_times.get(&token).is_some_and(|&time_us| time_us <= unix_time_us)
    }

    /// Ignores the expiry time. The tokens of nodes and rollout drivers have no record, and are always valid.
    pub fn is_valid_token(&self, token: TokenId) -> bool {
        [TokenId::NODE, TokenId::ROLLOUT_DRIVER].contains(&token)
            || self.tokens.contains_key(&token)
    }

    /// The client of a valid `token`. It never changes.
    pub fn get_client_id(&self, token: TokenId) -> ClientId {
        self.token_clients.get(&token).copied().unwrap_or(ClientId(token.0))
    }

    pub fn get_history_number(&self, shard: ShardId) -> u64 {
        self.history_numbers.get(&shard).copied().unwrap_or(0)
    }

    /// Whether no replica of `shard` may vote, lead or append, because its logs are being compared.
    pub fn is_frozen(&self, shard: ShardId) -> bool {
        self.pending_recoveries.get(&shard).is_some_and(|recovery| recovery.survivor.is_none())
    }

    /// Whether `node` can join only through [`crate::control::ControlRequest::AdmitSecondNode`].
    pub fn must_wait_for_admission(&self, node: NodeId) -> bool {
        self.nodes.len() == 1 && !self.nodes.contains_key(&node)
    }

    /// Whether a majority of the last reported membership of `placement` is up.
    pub fn has_quorum(&self, placement: &ShardPlacement) -> bool {
        let members = placement.get_reported_members();
        2 * members.difference(&self.down_nodes).count() > members.len()
    }

    pub fn is_in_primary_domain(&self, node: NodeId) -> bool {
        self.primary_domain.as_ref().is_some_and(|domain| {
            self.nodes.get(&node).is_some_and(|descriptor| descriptor.failure_domain == *domain)
        })
    }

    /// The usable nodes of each failure domain, although some may be down.
    pub fn count_nodes_by_domain(&self) -> BTreeMap<&str, usize> {
        let mut node_counts = BTreeMap::new();
        for (node, descriptor) in &self.nodes {
            if !self.draining_nodes.contains(node) {
                *node_counts.entry(descriptor.failure_domain.as_str()).or_default() += 1;
            }
        }
        node_counts
    }

    /// Whether the usable nodes can hold `voter_count` voters with a majority outside each failure domain.
    pub fn can_tolerate_domain_loss(&self, voter_count: usize) -> bool {
        let max_per_domain = voter_count.saturating_sub(1) / 2;
        let node_counts = self.count_nodes_by_domain().into_values();
        node_counts.map(|count| count.min(max_per_domain)).sum::<usize>() >= voter_count
    }

    /// For each failure domain, the groups that have a majority now and would lose it with that domain.
    pub fn find_critical_domains(&self) -> BTreeMap<String, Vec<ShardId>> {
        let mut critical_domains = BTreeMap::<_, Vec<_>>::new();
        for (&shard, placement) in self.shards.iter().filter(|(_, row)| self.has_quorum(row)) {
            let members = placement.get_reported_members();
            let live_nodes = members.difference(&self.down_nodes);
            let descriptors = live_nodes.filter_map(|node| self.nodes.get(node));
            let domains = Vec::from_iter(descriptors.map(|node| &node.failure_domain));
            for &domain in BTreeSet::from_iter(&domains) {
                if 2 * domains.iter().filter(|other| **other != domain).count() <= members.len() {
                    critical_domains.entry(domain.clone()).or_default().push(shard);
                }
            }
        }
        critical_domains
    }

    /// The shards that get the components for which none is chosen.
    pub fn iter_shared_shards(&self) -> impl Iterator<Item = ShardId> {
        let shards = self.shards.iter().filter(|(shard, placement)| {
            **shard != ShardId::CONTROL
                && !placement.is_dedicated
                && !self.placement.draining_shards.contains(shard)
        });
        shards.map(|(&shard, _)| shard)
    }

    /// The nodes that can keep replicas, although some may be down.
    pub fn count_usable_nodes(&self) -> usize {
        self.nodes.len() - self.draining_nodes.len()
    }

    pub fn get_attainable_replica_count(&self) -> usize {
        self.count_usable_nodes().min(self.replica_count as usize)
    }

    /// The shards with fewer than `replica_count` members, apart from those being added.
    pub fn count_under_replicated_shards(&self) -> usize {
        let sizes = self.shards.values().map(|placement| placement.get_reported_members().len());
        sizes.filter(|&size| size < self.replica_count as usize).count()
    }

    /// The shards that have a replica on `node`, including those that are moving to or from it.
    pub fn iter_node_shards(&self, node: NodeId) -> impl Iterator<Item = ShardId> {
        self.shards
            .iter()
            .filter(move |(_, placement)| placement.contains_node(node))
            .map(|(&shard, _)| shard)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeDescriptor {
    /// `host:port` for other nodes.
    pub peer_address: String,
    /// `host:port` for gRPC and HTTP.
    pub client_address: String,
    pub failure_domain: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardPlacement {
    /// The target membership. The group's leader moves the actual membership toward it.
    pub replicas: BTreeSet<NodeId>,
    /// The map version that set `replicas`, or 0 if they are the initial ones.
    pub target_version: u64,
    /// The membership before the move in progress, and the targets that the move has given up.
    /// Empty if there is no move.
    pub previous_replicas: BTreeSet<NodeId>,
    /// The nodes that create the group. Empty once it has had a leader.
    pub founders: BTreeSet<NodeId>,
    pub preferred_leader: NodeId,
    /// A dedicated shard receives only components that name it in their placement.
    pub is_dedicated: bool,
}

impl ShardPlacement {
    /// The placement of a group that has yet to be created.
    pub fn new(replicas: BTreeSet<NodeId>, preferred_leader: NodeId) -> Self {
        Self {
            founders: replicas.clone(),
            replicas,
            target_version: 0,
            previous_replicas: BTreeSet::new(),
            preferred_leader,
            is_dedicated: false,
        }
    }

    pub fn is_forming(&self) -> bool {
        !self.founders.is_empty()
    }

    pub fn is_moving(&self) -> bool {
        !self.previous_replicas.is_empty()
    }

    /// The last membership that the group is known to have reached.
    pub fn get_reported_members(&self) -> &BTreeSet<NodeId> {
        if self.is_moving() { &self.previous_replicas } else { &self.replicas }
    }

    pub fn contains_node(&self, node: NodeId) -> bool {
        self.replicas.contains(&node) || self.previous_replicas.contains(&node)
    }

    /// Every node that may hold a replica.
    pub fn iter_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.replicas.union(&self.previous_replicas).copied()
    }
}

impl TokenId {
    /// Stands for a node, or for the holder of its private key. No token has this ID.
    pub const NODE: Self = Self(0);
    /// Stands for the cluster's driver of rollouts. No token has this ID.
    pub const ROLLOUT_DRIVER: Self = Self((1 << 53) - 1);
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenRecord {
    pub label: String,
    /// BLAKE3 hash of the token's text.
    pub secret_hash: [u8; 32],
    pub grant: Grant,
}

impl ClientId {
    /// The client of every cluster's first operator token, whose keys therefore survive a restore.
    /// Generated token IDs are lower.
    pub const FIRST_OPERATOR: Self = Self(1 << 53);
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Grant {
    Operator,
    /// The root objects of the components with these names.
    Roots(BTreeSet<String>),
    /// An operator's queries, which change nothing and return no component's state.
    Viewer,
    /// Taking backups.
    Backup,
    /// Like `Viewer`, and reading components' records and the arguments of their messages.
    StateViewer,
    /// Uploading modules, and the rollouts within a scope.
    Release(ReleaseScope),
    /// Like `Operator`, but the audit log omits its calls to components, which saves about 50 µs and 300 bytes
    /// for each. It is for load tests and older applications. See `journal/design/least-authority.md`.
    UnauditedOperator,
    /// Like `Roots`, and reading streams.
    Consumer(ConsumerScope),
}

impl Grant {
    pub fn is_operator(&self) -> bool {
        matches!(self, Self::Operator | Self::UnauditedOperator)
    }

    /// `None` unless this is an application's or a monitoring token's grant.
    pub fn get_roots(&self) -> Option<&BTreeSet<String>> {
        match self {
            Self::Roots(roots) | Self::Consumer(ConsumerScope { roots, .. }) => Some(roots),
            _ => None,
        }
    }

    pub fn has_sessions(&self) -> bool {
        self.is_operator() || self.get_roots().is_some_and(|names| !names.is_empty())
    }

    pub fn can_read_stream(&self, name: &str) -> bool {
        self.is_operator() || matches!(self, Self::Consumer(scope) if scope.streams.contains(name))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ConsumerScope {
    pub streams: BTreeSet<String>,
    #[serde(default)]
    pub roots: BTreeSet<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReleaseScope {
    /// A rollout must select components by all of these.
    pub labels: BTreeMap<String, String>,
    /// The module tags that a rollout may move.
    #[serde(default)]
    pub tags: BTreeSet<String>,
}

impl ReleaseScope {
    /// Checks a rollout that selects the components with all `labels`, and moves `tag`. A reference among its
    /// arguments would give the new module authority that the token lacks.
    pub fn check_rollout(
        &self,
        labels: &BTreeSet<(String, String)>,
        tag: Option<&str>,
        has_references: bool,
    ) -> Result<(), RequestError> {
        let missing_label = self.labels.clone().into_iter().find(|label| !labels.contains(label));
        let message = if let Some((key, value)) = missing_label {
            format!("this release token covers only rollouts that select the label {key}={value}")
        } else if let Some(tag) = tag.filter(|tag| !self.tags.contains(*tag)) {
            format!("this release token does not grant tag={tag:?}; see `token create --tag`")
        } else if has_references {
            "a release token cannot pass a reference in a rollout's arguments".to_owned()
        } else {
            return Ok(());
        };
        Err(RequestError::PermissionDenied { message })
    }
}
