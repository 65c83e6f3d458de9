//! The messages between the replicas of a group.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vatwork_types::{NodeId, ShardId};

use crate::{
    membership::{Membership, Position, Serial},
    raft_message::{RaftBody, RaftMessage},
};

const HEADER_SIZE_HINT: usize = 32;
const ENTRY_HEADER_SIZE_HINT: usize = 6;

/// An opaque message for another node. It may be lost, duplicated or reordered.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    pub(crate) shard: ShardId,
    pub(crate) sender: Serial,
    pub(crate) receiver: Serial,
    pub(crate) body: Body,
}

impl Message {
    pub fn get_shard(&self) -> ShardId {
        self.shard
    }

    /// Whether the message belongs to the transfer of the log or of a snapshot. Reordering those
    /// is safe, but causes retransmissions. All other messages are small.
    pub fn is_log_data(&self) -> bool {
        matches!(
            self.body,
            Body::Raft(RaftMessage { body: RaftBody::Append { .. } | RaftBody::TimeoutNow, .. })
                | Body::SnapshotChunk(_)
        )
    }

    /// The approximate encoded size in bytes.
    pub fn estimate_size(&self) -> usize {
        let payload_size = match &self.body {
            Body::Raft(RaftMessage { body: RaftBody::Append { entries, .. }, .. }) => {
                entries.iter().map(|entry| ENTRY_HEADER_SIZE_HINT + entry.payload.len()).sum()
            }
            Body::SnapshotChunk(SnapshotChunk { content: ChunkContent::Rows(rows), .. }) => {
                rows.len()
            }
            _ => 0,
        };
        HEADER_SIZE_HINT + payload_size
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Body {
    Raft(RaftMessage),
    /// The sender is not the leader, and asks the leader to probe it.
    FindLeader,

    /// Asks a node whether the group has a history.
    BootstrapQuery {
        nonce: u64,
        initial_nodes: BTreeSet<NodeId>,
    },
    /// The sender had no history at some time after `nonce` was drawn.
    BootstrapConfirmation {
        nonce: u64,
    },
    BootstrapRefusal,

    RecoveryQuery {
        nonce: u64,
    },
    RecoveryAnswer {
        nonce: u64,
        boot_id: u64,
        report: LogReport,
    },
    /// Answers a leader in place of an acknowledgement.
    Recovering {
        boot_id: u64,
    },

    /// The addressed replica does not exist in the process with `boot_id`.
    Absent {
        boot_id: u64,
        was_removed: bool,
    },
    /// Asks a node to create the learner that this committed membership assigns to it.
    Invitation(Membership),
    /// This committed membership proves that the receiver has been removed.
    Removal(Membership),

    /// The sender has no state, and needs a snapshot at or after `base`, which is committed.
    SnapshotRequest {
        base: Position,
    },
    SnapshotChunk(SnapshotChunk),
    /// `next_number` is `None` if the transfer is complete, unnecessary or unknown.
    SnapshotAck {
        transfer: TransferId,
        next_number: Option<u64>,
    },

    /// Asks the process with `boot_id` to recover its lost or incomplete replica, which is one of
    /// the two voters of this committed `membership`.
    VoterInvitation {
        boot_id: u64,
        membership: Membership,
    },

    /// Answers the header of a snapshot for which the receiver's disk has no space.
    SnapshotRefusal {
        transfer: TransferId,
    },
}

/// What a node knows about a group. The default means nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogReport {
    pub term: u64,
    pub last_position: Position,
    pub committed_membership: Membership,
    /// Committed or not.
    pub newest_membership: Membership,
}

/// Identifies a snapshot transfer. A greater one supersedes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct TransferId {
    pub term: u64,
    pub sequence: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SnapshotChunk {
    pub transfer: TransferId,
    pub boot_id: u64,
    /// Consecutive from 0.
    pub number: u64,
    pub content: ChunkContent,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ChunkContent {
    /// The rows take about `estimated_bytes` of the sender's disk.
    Header {
        state: StateDescriptor,
        estimated_bytes: u64,
    },
    /// An encoded write set.
    Rows(Bytes),
    End,
}

/// The last entry that a shard's rows reflect, and a committed membership at least as recent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StateDescriptor {
    pub position: Position,
    pub membership: Membership,
}
