//! A replica's state, for operators.

use std::{collections::BTreeSet, fmt};

use serde::{Deserialize, Serialize};
use vatwork_types::{NodeId, ReplicaId, ShardId, status::ReplicaRole};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub shard: ShardId,
    /// `None` while bootstrapping.
    pub replica: Option<ReplicaId>,
    pub role: ReplicaRole,
    pub term: u64,
    pub leader: Option<NodeId>,
    pub voters: BTreeSet<NodeId>,
    pub learners: BTreeSet<NodeId>,
    /// The version of the target in the committed membership.
    pub target_version: u64,
    pub first_index: u64,
    pub last_index: u64,
    /// The term of the last entry. Logs are compared by it first, then by `last_index`.
    pub last_term: u64,
    pub commit_index: u64,
    pub applied_index: u64,
    /// False while the replica needs a snapshot for its rows.
    pub has_state: bool,
    pub is_log_incomplete: bool,
    pub log_bytes: u64,
    pub waiting_for: Option<WaitReason>,
}

/// Why a replica is not fully serving.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WaitReason {
    BootstrapAnswers { nodes: BTreeSet<NodeId> },
    RecoveryAnswers { nodes: BTreeSet<NodeId> },
    CatchUp { term: u64, index: u64 },
    Snapshot { received_bytes: u64 },
    Leader,
    IntactLogs { nodes: BTreeSet<NodeId> },
    PossibleMembers,
    FencedHistory,
    ForcedRecovery,
    DiskSpace { required_bytes: u64, available_bytes: u64 },
}

/// Why a replica has refused an operator's override. It is unchanged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OverrideError {
    #[error("its log has lost entries; start the other voters, or use `vatwork cluster recover`")]
    IncompleteLog,
    #[error("data_dir is a copy; start the other voters, or use `vatwork cluster recover`")]
    CopiedDisk,
    #[error(
        "a reachable node has a newer log; vouch for that node, or use `vatwork cluster recover`"
    )]
    NewerLog,
    #[error("the replica has no rows or no log")]
    MissingState,
    #[error("the replica's log is not synced")]
    UnsyncedLog,
}

/// `nodes` is empty from the last answer until the replica acts on it, which can mean asking them all again.
fn format_nodes(nodes: &BTreeSet<NodeId>) -> String {
    if nodes.is_empty() {
        return "its peers".to_owned();
    }
    nodes.iter().map(|node| format!("node {node}")).collect::<Vec<_>>().join(", ")
}

impl fmt::Display for WaitReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("waiting for ")?;
        match self {
            Self::BootstrapAnswers { nodes } => {
                write!(
                    formatter,
                    "{} to confirm that the shard is new, or for \
                 `vatwork cluster vouch` if this node has never lost a disk",
                    format_nodes(nodes)
                )
            }
            Self::RecoveryAnswers { nodes } => write!(
                formatter,
                "the log position of {}, to rule out a rolled-back disk",
                format_nodes(nodes)
            ),
            Self::CatchUp { term, index } => {
                write!(formatter, "the log to reach term={term}, index={index}")
            }
            Self::Snapshot { received_bytes } => {
                write!(formatter, "a snapshot (received_bytes={received_bytes})")
            }
            Self::DiskSpace { required_bytes, available_bytes } => write!(
                formatter,
                "disk space for a snapshot (required_bytes={required_bytes}, \
                 available_bytes={available_bytes}); free space on this node, or add a node"
            ),
            Self::PossibleMembers => formatter.write_str(
                "a newer cluster map from a peer; if data_dir is a copy, for a peer with newer data, \
                 or for `vatwork cluster vouch` if no newer copy has ever run",
            ),
            Self::FencedHistory => formatter.write_str(
                "an operator: this replica is fenced, because a recovery under release 0.3 left two \
                 histories. It may hold the only copy of confirmed writes. Copy this node's \
                 data_dir, and then remove or wipe the node",
            ),
            Self::ForcedRecovery => formatter.write_str(
                "a forced recovery; `vatwork cluster recover` shows what that waits for",
            ),
            Self::Leader => formatter.write_str("a leader"),
            Self::IntactLogs { nodes } => write!(
                formatter,
                "all voters to answer and most to have an intact log, because this one is damaged \
                 (missing: {})",
                format_nodes(nodes)
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wait_without_missing_nodes_is_a_complete_sentence() {
        assert_eq!(
            WaitReason::RecoveryAnswers { nodes: BTreeSet::new() }.to_string(),
            "waiting for the log position of its peers, to rule out a rolled-back disk"
        );
    }
}
