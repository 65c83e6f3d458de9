//! What the host and a worker tell each other. Both directions are reliable and ordered.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use vatwork_control::{ControlPlan, Survey};
use vatwork_replication::{Message, OverrideError};
use vatwork_types::{
    DiskSpace, MonotonicTime, NodeId, ShardId,
    backup::CutId,
    cluster_map::ClusterMap,
    format::FormatVersion,
    state_machine::Output,
    status::{ProposalCounters, ReplicaSummary},
};

use super::Backlog;
use crate::{
    control_client::ControlAnswer,
    wire::{LeaderInput, ReplicaLoad},
};

/// An opaque message from the host to a worker thread.
pub struct WorkerInput(pub(crate) Command);

/// An opaque message from a worker thread to the host.
pub struct WorkerOutput(pub(crate) Event);

pub enum Command {
    /// The first command of a worker thread.
    Initialize {
        index: usize,
        backlog: Arc<Backlog>,
    },
    SetMap(Arc<ClusterMap>),
    /// Precedes every message with data of that version.
    SetClusterVersion(FormatVersion),
    SetDiskSpaces(Arc<[(NodeId, DiskSpace)]>),
    /// A sole voter then waits for [`Self::SetPossibleMembers`].
    OpenReplica(ShardId),
    /// The nodes that a sole voter must query. `None` while they are unknown.
    SetPossibleMembers {
        nodes: BTreeSet<NodeId>,
        is_complete: bool,
    },
    /// Without a lease, no kernel runs. A worker starts without one.
    SetLease {
        is_held: bool,
    },
    /// The process has been paused for a whole lease. [`Self::SetPossibleMembers`] follows.
    RestartRecoveries,
    /// Only for the worker of the control group, as is [`Self::DeliverSurvey`].
    SetControlPlan(Option<ControlPlan>),
    DeliverSurvey(Survey),
    /// Has no effect while the replica's log is not durable, so the host repeats it.
    ForceReplica {
        shard: ShardId,
        history_number: u64,
    },
    BootstrapGroup {
        shard: ShardId,
        /// The node cannot have lost a replica of `shard`.
        is_disk_current: bool,
    },
    /// Whether `peer` has been silent for longer than usual.
    SetSuspicion {
        peer: NodeId,
        is_suspected: bool,
    },
    /// `boot_id` is `None` unless the peer is up.
    SetLiveness {
        peer: NodeId,
        boot_id: Option<u64>,
    },
    Replicate {
        from: NodeId,
        message: Message,
    },
    /// Dropped if the worker has lost the leadership, which the host is about to learn.
    Deliver {
        shard: ShardId,
        input: LeaderInput,
    },
    DeliverAnswer {
        shard: ShardId,
        answer: ControlAnswer,
    },
    ResetRoute(ShardId),
    /// Answered by [`Event::VouchFinished`].
    VouchForDisk {
        vouch_id: u64,
        shard: ShardId,
        is_disk_copied: bool,
    },
    /// `peer` should be handed no leadership until `deadline`.
    MarkIneligible {
        peer: NodeId,
        deadline: MonotonicTime,
    },
    /// The peak share of lost time of a peer or of this node. See [`crate::starvation`].
    SetStarvation {
        node: NodeId,
        percent: u8,
    },
    SetReplicaLoad {
        shard: ShardId,
        peer: NodeId,
        load: ReplicaLoad,
    },
    /// Hands over each leadership that has a [faster voter](crate::leader_choice).
    BalanceLeaderships {
        recent_lost_percent: u8,
    },
    /// Hands over each leadership that has an eligible successor, because the store is damaged.
    YieldLeaderships,
    BeginShutdown,
    ReleaseCaches,
    Tick {
        machine_busy_percent: u8,
    },
}

impl Command {
    /// What the command counts toward the limit of a worker thread's queue.
    pub fn estimate_size(&self) -> usize {
        match self {
            Self::Replicate { message, .. } => size_of::<Self>() + message.estimate_size(),
            Self::Deliver { input, .. } => input.estimate_size(),
            _ => 0,
        }
    }
}

pub enum Event {
    Replicate {
        to: NodeId,
        message: Message,
    },
    /// Outputs of the leader of `shard` that no longer depend on an uncommitted entry.
    Released {
        shard: ShardId,
        outputs: Vec<Output>,
        /// The cuts that precede the frames among `outputs`.
        cuts: Vec<CutId>,
    },
    MapCommitted(Arc<ClusterMap>),
    /// For the `leader` of a shard that the worker follows.
    LoadMeasured {
        leader: NodeId,
        shard: ShardId,
        load: ReplicaLoad,
    },
    LeaderReady {
        shard: ShardId,
        term: u64,
    },
    LeadershipLost {
        shard: ShardId,
    },
    /// The leader that the local replica follows.
    LeaderChanged {
        shard: ShardId,
        leader: Option<NodeId>,
        term: u64,
    },
    /// Follows a change of a role or a membership at once, and any other change within a tick.
    Summary {
        worker_index: usize,
        summary: WorkerSummary,
    },
    /// Follows the `Summary` that holds the new set.
    MonitoredPeersChanged,
    /// `result` tells whether the replica has changed.
    VouchFinished {
        vouch_id: u64,
        shard: ShardId,
        result: Result<bool, OverrideError>,
    },
}

#[derive(Clone, Default, PartialEq, Eq)]
pub struct WorkerSummary {
    pub replicas: Vec<ReplicaSummary>,
    pub monitored_peers: BTreeSet<NodeId>,
    /// The oldest map that any of `replicas` obeys.
    pub map_version: u64,
    /// See [`vatwork_control::ReplicaLog::awaited_nodes`].
    pub awaited_nodes: BTreeMap<ShardId, BTreeSet<NodeId>>,
    /// The replicas that vote in their groups, with or without a leader.
    pub recovered_shards: BTreeSet<ShardId>,
    /// The replicas that wait for the disk space for a snapshot.
    pub shards_without_space: BTreeSet<ShardId>,
    /// A leader on this worker would have to wait for its modules.
    pub is_compiling: bool,
    pub is_catching_up: bool,
    pub proposals: ProposalCounters,
}

impl WorkerSummary {
    /// Adds the summary of another worker. The pattern is exhaustive, so a new field that is not
    /// merged fails to compile.
    pub fn merge(&mut self, other: &Self) {
        let Self {
            replicas,
            monitored_peers,
            map_version,
            awaited_nodes,
            recovered_shards,
            shards_without_space,
            is_compiling,
            is_catching_up,
            proposals,
        } = other;
        self.replicas.extend_from_slice(replicas);
        self.monitored_peers.extend(monitored_peers);
        self.map_version = self.map_version.min(*map_version);
        self.awaited_nodes.extend(awaited_nodes.clone());
        self.recovered_shards.extend(recovered_shards);
        self.shards_without_space.extend(shards_without_space);
        self.is_compiling |= is_compiling;
        self.is_catching_up |= is_catching_up;
        self.proposals += *proposals;
    }
}
