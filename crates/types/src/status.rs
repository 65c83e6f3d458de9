//! What a node reports about itself, and the health of each shard that follows from such reports.
//! Neither involves the control group.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::AddAssign,
};

use serde::{Deserialize, Serialize};

use crate::{
    NodeId, ShardId,
    cluster_map::{ClusterMap, ShardPlacement},
    format::FormatVersion,
    inspect::ShardStatistics,
    latency::LatencyHistogram,
    progress::Stall,
    storage_status::StorageStatus,
};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub node: NodeId,
    /// Differs at each process start.
    pub boot_id: u64,
    pub uptime_ms: u64,
    pub is_ready: bool,
    /// One sentence for each reason why `is_ready` is false.
    #[serde(default)]
    pub unready_reasons: Vec<String>,
    pub is_shutting_down: bool,
    pub map_version: u64,
    /// The groups in the node's cluster map that have had a leader, the control group included.
    #[serde(default)]
    pub shard_count: usize,
    /// The groups that the node's cluster map places on fewer nodes than its replica count.
    #[serde(default)]
    pub under_replicated_shard_count: usize,
    pub replicas: Vec<ReplicaSummary>,
    /// Peers with recent traffic, and whether packets pass in both directions.
    pub peers: BTreeMap<NodeId, bool>,
    pub counters: NodeCounters,
    /// The sans-IO host leaves this and the later fields to its process.
    pub installation: Installation,
    pub process: ProcessStatus,
    pub call_latency: LatencyHistogram,
    #[serde(default)]
    pub storage: StorageStatus,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessStatus {
    #[serde(flatten)]
    pub counters: ProcessCounters,
    #[serde(flatten)]
    pub gauges: ProcessGauges,
    #[serde(default)]
    pub workers: Vec<WorkerTimes>,
}

/// Totals since a worker's thread started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerTimes {
    /// The time in which the worker had inputs or was in a turn.
    pub busy_us: u64,
    /// Includes the event loop while it runs on this thread.
    pub cpu_us: u64,
    /// The part of `busy_us` in which the thread did not run, beyond what is tolerated in each turn.
    pub lost_us: u64,
}

/// Totals since the process started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessCounters {
    pub cpu_us: u64,
    pub fsync_count: u64,
    pub log_bytes: u64,
    pub log_write_us: u64,
    pub dropped_packet_count: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessGauges {
    /// 0 on a system without `/proc`.
    pub rss_bytes: u64,
    pub peak_rss_bytes: u64,
    pub peer_connection_count: usize,
}

/// What a node's process was started with.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Installation {
    /// Of the `vatwork` binary.
    pub version: String,
    /// The earliest in the node's certificate chain, its authority included. Later connections to the node fail.
    pub certificate_expiry_unix_s: u64,
    #[serde(default)]
    pub staged_binary: Option<StagedBinary>,
}

/// The binary to which `vatwork cluster upgrade` would switch a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StagedBinary {
    Verifying,
    Refused {
        reason: String,
    },
    Ready {
        release: String,
        newest_version: FormatVersion,
    },
    /// The node has switched to it, and it is not installed yet.
    Running,
}

impl StagedBinary {
    pub fn get_version(&self) -> Option<FormatVersion> {
        match *self {
            Self::Ready { newest_version, .. } => Some(newest_version),
            Self::Verifying | Self::Refused { .. } | Self::Running => None,
        }
    }
}

/// Totals since the process started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeCounters {
    pub turn_count: u64,
    pub sent_packet_count: u64,
    /// Sent packets that held no message.
    pub sent_heartbeat_count: u64,
    pub sent_bytes: u64,
    pub received_packet_count: u64,
    pub received_bytes: u64,
    /// Requests from this node's client connections.
    pub request_count: u64,
    pub forwarded_request_count: u64,
    pub route_reset_count: u64,
    #[serde(flatten)]
    pub proposals: ProposalCounters,
}

/// Totals over the log entries that a node's leaders have proposed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ProposalCounters {
    pub proposed_entry_count: u64,
    pub proposed_bytes: u64,
    /// From each entry's first foreground input or delivery to its proposal.
    pub batch_wait_us: u64,
    /// From each entry's proposal until it was committed and applied.
    pub commit_wait_us: u64,
}

impl AddAssign for ProposalCounters {
    fn add_assign(&mut self, other: Self) {
        self.proposed_entry_count += other.proposed_entry_count;
        self.proposed_bytes += other.proposed_bytes;
        self.batch_wait_us += other.batch_wait_us;
        self.commit_wait_us += other.commit_wait_us;
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaRole {
    Leader,
    Follower,
    Candidate,
    Learner,
    #[default]
    Bootstrapping,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaSummary {
    pub shard: ShardId,
    pub role: ReplicaRole,
    pub term: u64,
    pub leader: Option<NodeId>,
    pub voters: BTreeSet<NodeId>,
    pub learners: BTreeSet<NodeId>,
    /// The version of the target in the committed membership.
    pub target_version: u64,
    pub first_index: u64,
    pub last_index: u64,
    /// Logs are compared by the term of the last entry first, then by `last_index`.
    #[serde(default)]
    pub last_term: u64,
    pub commit_index: u64,
    pub applied_index: u64,
    /// False while the replica needs a snapshot for its rows.
    #[serde(default)]
    pub has_state: bool,
    /// True while a repaired or recreated log may lack entries that it has acknowledged.
    #[serde(default)]
    pub is_log_incomplete: bool,
    pub log_bytes: u64,
    /// Why the replica does not take part in its group yet.
    pub waiting_for: Option<String>,
    /// The work that does not advance. A follower reports only its thread and its log writes.
    #[serde(default)]
    pub stalls: Vec<Stall>,
    /// Present where a kernel runs.
    pub statistics: Option<ShardStatistics>,
    /// The deliveries of its kernel.
    #[serde(default)]
    pub methods: Vec<crate::method_counts::MethodSeries>,
    /// From the control group's leader: the time of the newest cut of a continuous backup.
    #[serde(default)]
    pub backup_unix_time_us: Option<u64>,
}

impl ReplicaSummary {
    /// Whether release 0.3 has set the replica aside, because its history had diverged.
    pub fn is_fenced(&self) -> bool {
        self.waiting_for.as_ref().is_some_and(|reason| reason.contains("is fenced"))
    }

    /// Whether the replica, if it leads, serves its shard.
    fn can_serve(&self) -> bool {
        self.waiting_for.is_none() && !self.stalls.iter().any(|stall| stall.queue.stops_shard())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ShardHealth {
    Healthy,
    /// The shard serves, but a replica is unreachable, recovering, catching up or moving, or a
    /// component or a channel to another shard is stalled.
    Degraded,
    /// The shard has no leader, or its leader's work does not advance.
    Unavailable,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardSummary {
    pub shard: ShardId,
    pub health: ShardHealth,
    pub leader: Option<NodeId>,
    pub replicas: BTreeSet<NodeId>,
    /// For each reachable replica, the committed entries that it has not applied.
    pub lag_entry_counts: BTreeMap<NodeId, u64>,
    /// One sentence for each reason why the shard is not healthy.
    pub waiting_for: Vec<String>,
}

/// Summarizes every shard of `map`. `statuses` holds the nodes that could be reached.
pub fn summarize_shards(
    map: &ClusterMap,
    statuses: &BTreeMap<NodeId, NodeStatus>,
) -> Vec<ShardSummary> {
    map.shards
        .iter()
        .map(|(&shard, placement)| summarize_shard(shard, placement, statuses))
        .collect()
}

fn summarize_shard(
    shard: ShardId,
    placement: &ShardPlacement,
    statuses: &BTreeMap<NodeId, NodeStatus>,
) -> ShardSummary {
    let mut waiting_for = Vec::new();
    let mut replicas = BTreeMap::new();
    for node in placement.iter_nodes() {
        let Some(status) = statuses.get(&node) else {
            waiting_for.push(format!("node={node} is unreachable"));
            continue;
        };
        let Some(replica) = status.replicas.iter().find(|replica| replica.shard == shard) else {
            if placement.replicas.contains(&node) {
                waiting_for.push(format!("node={node} has no replica until a leader adds one"));
            }
            continue;
        };
        waiting_for
            .extend(replica.waiting_for.iter().map(|reason| format!("node={node}: {reason}")));
        waiting_for.extend(replica.stalls.iter().map(|stall| format!("node={node}: {stall}")));
        replicas.insert(node, replica);
    }
    if placement.is_moving() {
        let new_nodes = placement.replicas.difference(&placement.previous_replicas);
        waiting_for.extend(new_nodes.map(|node| format!("a replica is moving to node={node}")));
    }
    let leader = replicas
        .iter()
        .filter(|(_, replica)| replica.role == ReplicaRole::Leader)
        .max_by_key(|(_, replica)| replica.term)
        .map(|(&node, _)| node);
    if let Some(leader) = leader.filter(|_| waiting_for.is_empty()) {
        let non_voters = placement.replicas.difference(&replicas[&leader].voters);
        waiting_for.extend(non_voters.map(|node| format!("node={node} is not a voter yet")));
    }
    let health = match leader {
        Some(_) if waiting_for.is_empty() => ShardHealth::Healthy,
        Some(leader) if !replicas[&leader].can_serve() => ShardHealth::Unavailable,
        Some(_) => ShardHealth::Degraded,
        None => {
            waiting_for.push("no reachable replica is the leader".to_owned());
            ShardHealth::Unavailable
        }
    };
    let commit_index = replicas.values().map(|replica| replica.commit_index).max().unwrap_or(0);
    let lag_entry_counts = replicas
        .iter()
        .map(|(&node, replica)| (node, commit_index.saturating_sub(replica.applied_index)))
        .collect();
    let replicas = placement.replicas.clone();
    ShardSummary { shard, health, leader, replicas, lag_entry_counts, waiting_for }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stalled_shard_is_unavailable_unless_other_components_are_served() {
        use crate::progress::WorkQueue::*;
        let (shard, node) = (ShardId(1), NodeId(1));
        let placement = ShardPlacement::new([node].into(), node);
        for (queue, expected) in [
            (Thread, ShardHealth::Unavailable),
            (Commits, ShardHealth::Unavailable),
            (Requests, ShardHealth::Unavailable),
            (Deliveries, ShardHealth::Degraded),
            (Channel(ShardId(2)), ShardHealth::Degraded),
        ] {
            let (role, stall) = (ReplicaRole::Leader, Stall { queue, age_ms: 6000 });
            let replicas =
                vec![ReplicaSummary { shard, role, stalls: vec![stall], ..Default::default() }];
            let statuses = [(node, NodeStatus { node, replicas, ..Default::default() })];
            let summary = summarize_shard(shard, &placement, &statuses.into());
            assert_eq!(
                (summary.health, summary.waiting_for),
                (expected, vec![format!("node=1: {stall}")])
            );
        }
    }

    #[test]
    fn shard_is_healthy_only_once_every_replica_votes() {
        let (shard, nodes) = (ShardId(1), [1, 2, 3].map(NodeId));
        let placement = ShardPlacement::new(nodes.into(), nodes[0]);
        for (voter_count, expected) in [(2, ShardHealth::Degraded), (3, ShardHealth::Healthy)] {
            let statuses = nodes.map(|node| {
                let role =
                    if node == nodes[0] { ReplicaRole::Leader } else { ReplicaRole::Follower };
                let voters = nodes.into_iter().take(voter_count).collect();
                let replicas = vec![ReplicaSummary { shard, role, voters, ..Default::default() }];
                (node, NodeStatus { node, replicas, ..Default::default() })
            });
            assert_eq!(summarize_shard(shard, &placement, &statuses.into()).health, expected);
        }
    }
}
