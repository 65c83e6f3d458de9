//! Requests to the control group. Repeating one has no further effect.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vatwork_abi::ModuleHash;

use crate::{
    ComponentId, NodeId, ShardId, TokenId,
    backup::BackupDirectoryId,
    cluster_map::{ClusterMap, TokenRecord},
    format::FormatVersion,
    recovery::{NodeRemoval, RecoveryPlan, RecoveryTicket},
    request::{Principal, RequestError, Response},
    rollout::{RolloutRequest, RolloutResponse},
    state_machine::AdminRecord,
};

/// Whose sessions, idempotency keys and quota a new token gets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ClientChoice {
    /// `New` if no earlier token has the same label and grant. If one client had them in a restored
    /// backup and has had no token since, that client. Otherwise the request is a `Conflict`.
    #[default]
    Automatic,
    /// Its own.
    New,
    /// Those of a valid, revoked or backed-up token with the same label and grant.
    Replaces(TokenId),
}

/// Each variant names its [`ControlResponse`]; the default is `Response::Done`. All but
/// `ResolveName`, `GetNameHistory` and `RemovePredecessor` require an operator.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ControlRequest {
    PutModule {
        wasm: Bytes,
    },
    /// Returns `Module` with one of the module's [chunks](crate::module_chunks).
    GetModule {
        module: ModuleHash,
        chunk_index: u64,
    },
    /// A `Conflict` if `name` is bound to another component.
    BindName {
        name: String,
        component: ComponentId,
    },
    /// Removes `name` if it is bound to `component`.
    UnbindName {
        name: String,
        component: ComponentId,
    },
    /// Returns `Component`.
    ResolveName {
        name: String,
    },
    /// Returns `Names`.
    ListNames {
        after: Option<String>,
        limit: u32,
    },
    /// Creates one shard for each distinct `key`. Returns `Shard` once it has a leader.
    AddShard {
        key: String,
        is_dedicated: bool,
    },
    PutToken {
        token: TokenId,
        record: TokenRecord,
        #[serde(default)]
        client: ClientChoice,
        /// The token expires this long after its creation, by the control leader's clock.
        #[serde(default)]
        lifetime_ms: Option<u64>,
    },
    /// A `Conflict` if `token` is the last operator token that does not expire.
    RevokeToken {
        token: TokenId,
    },
    /// Starts or cancels moving every replica away from `node`.
    SetDraining {
        node: NodeId,
        is_draining: bool,
    },
    /// Removes `node` permanently. A `Conflict` while it holds a replica.
    RemoveNode {
        node: NodeId,
    },
    /// Appends `action` to the audit log as a quoted note, once for each distinct `key` of the
    /// calling token.
    RecordAction {
        key: String,
        action: String,
    },
    /// Only nodes send this. Appends each action to the audit log, in order and in one commit, once
    /// for each distinct key. No key of a note matches these.
    RecordActions(ActionBatch),
    /// Returns `AuditRecords`, oldest first.
    ListAuditRecords {
        after: Option<u64>,
        limit: u32,
    },
    /// Returns `Rollout`.
    Rollout(Box<RolloutRequest>),
    /// Returns `ClusterMap`: the copy of the node that accepted the request. Does not involve the
    /// control group.
    GetClusterMap,
    /// Asserts that the process `boot_id` of `node` started from its latest disk, so that its
    /// replicas stop waiting for recovery answers or missing founders. A false assertion can lose
    /// committed data. Performed by `node`, without the control group. Returns `VouchedShards`.
    /// If any replica refuses, a `Conflict` lists those and the ones that have stopped waiting.
    VouchForDisk {
        node: NodeId,
        boot_id: u64,
        /// The request is refused from this uptime of the process on, and if the process has
        /// received an equal one.
        #[serde(default)]
        expiry_uptime_ms: Option<u64>,
    },
    /// The process `boot_id` of `node` may found shards. Returns `Registration`.
    RegisterFounder {
        node: NodeId,
        boot_id: u64,
    },
    /// Keeps the cluster version from rising, or lets it. Returns `ClusterMap`.
    HoldVersion {
        is_held: bool,
    },
    /// Sets the replicas per shard, from 1 to 5. The groups then grow or shrink one member at a time.
    SetReplicaCount {
        replica_count: u32,
    },
    /// Replaces the reservation of `name` if its key is `expected_key`; `None` stands for no
    /// reservation in both fields. Returns `Reservation`, as of after the request.
    ExchangeReservation {
        name: String,
        expected_key: Option<String>,
        reservation: Option<NameReservation>,
    },
    /// Returns `Sequence`, which exceeds every earlier one.
    AllocateSequence,
    /// Performs `request`, which must have a [`Setting`]. A `Conflict` if that would change a setting
    /// that has had a request with this or a higher `sequence`, so a delayed copy undoes nothing.
    Sequenced {
        sequence: u64,
        request: Box<ControlRequest>,
    },
    /// Returns `ClusterMap` from the control group, with every change that was answered before.
    GetCommittedClusterMap,
    /// Like `RemoveNode`, but also for a `node` that the cluster map has never listed.
    RemoveUnjoinedNode {
        node: NodeId,
    },
    /// Returns `NameHistory`.
    GetNameHistory {
        name: String,
    },
    /// Only nodes send this, once `component` stores no client's idempotency keys.
    RemovePredecessor {
        name: String,
        component: ComponentId,
    },
    /// Returns `RecoveryPlan` and changes nothing, or a `Conflict` that says why there is no plan.
    /// The node that accepts it asks all others, without the control group.
    PreviewRecovery {
        lost_nodes: BTreeSet<NodeId>,
    },
    /// Removes `lost_nodes` for ever, and restarts each group that has lost its majority from its
    /// newest remaining log. Commits that this log lacks are lost. The ticket's node plans again
    /// first. Repeat the preview, and this while the plan `needs_start`, until the plan is complete.
    StartRecovery {
        lost_nodes: BTreeSet<NodeId>,
        ticket: RecoveryTicket,
    },
    /// Only nodes send this, for a `StartRecovery`.
    RemoveLostNodes(NodeRemoval),
    /// Lets a waiting node join a cluster of one node, and revokes every token in the same commit. A
    /// `Conflict` if no node waits. Does nothing in a larger cluster, which nodes join by themselves.
    AdmitSecondNode,
    /// Only nodes send this. Like `RecordActions`, but each record names its own token.
    RecordShardActions(ShardActions),
    SetAutomaticPlacement {
        is_enabled: bool,
    },
    /// Stops or resumes spawns and moves into `shard`. A `Conflict` if no shard would be left for them.
    SetShardDraining {
        shard: ShardId,
        is_draining: bool,
    },
    /// Raises the cluster version to `version`, so that each node switches to its staged binary. A
    /// `Conflict` unless every node is up and has a binary of that version.
    RaiseVersion {
        version: FormatVersion,
    },
    /// Makes later spawns with `tag` get `module`, which must be in the registry. `None` deletes the tag.
    SetModuleTag {
        tag: String,
        module: Option<ModuleHash>,
    },
    /// Makes the nodes of the failure `domain` lead every group while they can. `None` ends the preference.
    /// `NotFound` if no node is in `domain`.
    SetPrimaryDomain {
        domain: Option<String>,
    },
    /// A continuous backup durably holds the cut of this time. Only a metric depends on it.
    ConfirmBackup {
        unix_time_us: u64,
    },
    /// Returns the committed `Shards`, unlike any node's copy of the cluster map.
    ListShards,
    /// Makes `directory` the one whose backup releases events, if that is still `expected`.
    ClaimBackup {
        directory: BackupDirectoryId,
        expected: Option<BackupDirectoryId>,
    },
}

/// A part of the cluster map that a later request can change back, or whose change can be refused
/// at first and valid later.
#[derive(Clone, Copy, Debug)]
pub enum Setting {
    VersionHold,
    ReplicaCount,
    NodeState(NodeId),
    Token(TokenId),
    AutomaticPlacement,
    ShardState(ShardId),
    /// By [`ModuleHash::from_tag`].
    ModuleTag(ModuleHash),
    PrimaryDomain,
}

impl ControlRequest {
    pub fn get_setting(&self) -> Option<Setting> {
        match *self {
            Self::HoldVersion { .. } => Some(Setting::VersionHold),
            Self::SetAutomaticPlacement { .. } => Some(Setting::AutomaticPlacement),
            Self::SetShardDraining { shard, .. } => Some(Setting::ShardState(shard)),
            Self::SetPrimaryDomain { .. } => Some(Setting::PrimaryDomain),
            Self::SetReplicaCount { .. } => Some(Setting::ReplicaCount),
            Self::SetDraining { node, .. }
            | Self::RemoveNode { node }
            | Self::RemoveUnjoinedNode { node } => Some(Setting::NodeState(node)),
            Self::PutToken { token, .. } | Self::RevokeToken { token } => {
                Some(Setting::Token(token))
            }
            Self::SetModuleTag { ref tag, .. } => {
                ModuleHash::from_tag(tag).ok().map(Setting::ModuleTag)
            }
            _ => None,
        }
    }

    pub fn check_permission(&self, principal: Principal) -> Result<(), RequestError> {
        let is_for_any_token = matches!(
            self,
            Self::ListShards
                | Self::ResolveName { .. }
                | Self::GetNameHistory { .. }
                | Self::RemovePredecessor { .. }
        );
        if principal.is_operator || is_for_any_token {
            return Ok(());
        }
        let message = format!("token={} is not an operator token", principal.token);
        Err(RequestError::PermissionDenied { message })
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ControlResponse {
    Module(Bytes),
    Component(ComponentId),
    Names(BTreeMap<String, ComponentId>),
    Shard(ShardId),
    Rollout(RolloutResponse),
    AuditRecords(Vec<AuditRecord>),
    ClusterMap(Box<ClusterMap>),
    /// The shards whose replicas have stopped waiting.
    VouchedShards(Vec<ShardId>),
    /// The first process that registered for the node, and the last shard ID allocated so far.
    Registration {
        first_boot_id: u64,
        last_shard: ShardId,
    },
    Reservation(Option<NameReservation>),
    Sequence(u64),
    NameHistory(NameHistory),
    RecoveryPlan(Box<RecoveryPlan>),
    /// Includes the control group.
    Shards(Vec<ShardId>),
}

/// Where the idempotency keys are that were used before a name was last unbound.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NameHistory {
    /// The components that had the name and may still store keys, newest first.
    pub predecessors: Vec<ComponentId>,
    /// The shard of every component that had the name.
    pub shards: BTreeSet<ShardId>,
}

/// Tells the next deployment of a name where to find the spawn of one that has not finished.
/// It outlives its deployment, so that a delayed request never finds the state that it expects.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NameReservation {
    pub shard: ShardId,
    /// Changes with each exchange.
    pub key: String,
    pub spawn_key: String,
    /// Has no meaning. It is part of the stored row and of the published control protocol.
    pub is_reported: bool,
    /// The spawn has failed, or its component has the name.
    pub is_finished: bool,
    /// Equal for deployments that repeat each other.
    pub fingerprint: Option<String>,
}

impl From<ControlResponse> for Response {
    fn from(response: ControlResponse) -> Self {
        Self::Control(Box::new(response))
    }
}

/// One action of an operator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditRecord {
    /// Consecutive from 1, except for a gap at each restore.
    pub sequence: u64,
    pub unix_time_us: u64,
    pub token: TokenId,
    /// The label of `token` at the time of the action.
    pub token_label: String,
    pub action: String,
}

impl AuditRecord {
    /// Precedes the application data that ends an `action`.
    pub const ARGUMENTS_PREFIX: &str = " arguments=";
}

/// Pairs of a key and an action for the audit log, oldest first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ActionBatch(pub Vec<(String, String)>);

impl ActionBatch {
    pub const MAX_LENGTH: usize = 256;

    /// For an action that a client repeats whenever it resends a request. It is recorded once in each
    /// minute, so that an early attempt cannot stand in for a later one.
    pub fn from_repeatable_action(action: String, unix_time_us: u64) -> Self {
        Self(vec![(format!("{action} minute={}", unix_time_us / 60_000_000), action)])
    }
}

/// At most [`ActionBatch::MAX_LENGTH`] records of one shard for the audit log, oldest first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardActions(pub Vec<AdminRecord>);

impl ShardActions {
    pub fn get_last_key(&self) -> &str {
        self.0.last().map_or("", |record| &record.key)
    }
}
