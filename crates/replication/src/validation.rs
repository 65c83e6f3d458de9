//! Checks that a correct node could have written a message or record, whatever the state of the group.
//!
//! Peers are trusted, and false data that passes these checks can corrupt a group. The checks only keep
//! a faulty peer from failing an assertion here or in raft-rs, which would stop the receiving node.

use vatwork_storage::{EntryKind, LogEntry};
use vatwork_types::{
    ShardId,
    state::{Write, WriteSet},
};

use crate::{
    Message,
    membership::{Membership, Position, Serial},
    message::{Body, ChunkContent, LogReport, SnapshotChunk},
    raft_message::{RaftBody, RaftMessage},
    record::{ReplicaRecord, decode_value},
};

/// Far above any real term or index, and low enough that no arithmetic on one overflows.
const MAX_COUNTER: u64 = 1 << 60;

impl Position {
    /// Only the position before the first entry has a zero term or index.
    pub fn is_valid(self) -> bool {
        (self.term == 0) == (self.index == 0) && self.term.max(self.index) <= MAX_COUNTER
    }
}

fn is_valid_term(term: u64) -> bool {
    (1..=MAX_COUNTER).contains(&term)
}

pub(crate) fn is_valid_write_set(encoded: &[u8]) -> bool {
    let mut is_ordered = true;
    let result = WriteSet::visit_writes(encoded, |write| {
        is_ordered &= !matches!(write, Write::DeleteRange { start, end } if start > end);
    });
    result.is_ok() && is_ordered
}

impl Message {
    pub(crate) fn is_valid(&self) -> bool {
        match &self.body {
            Body::Raft(message) => self.sender != Serial::NONE && message.is_valid(self.shard),
            Body::SnapshotChunk(chunk) => self.sender != Serial::NONE && chunk.is_valid(),
            Body::RecoveryAnswer { report, .. } => report.is_valid(),
            Body::Invitation(membership)
            | Body::Removal(membership)
            | Body::VoterInvitation { membership, .. } => membership.is_valid(),
            Body::SnapshotRequest { base } => base.is_valid(),
            _ => true,
        }
    }
}

impl RaftMessage {
    fn is_valid(&self, shard: ShardId) -> bool {
        is_valid_term(self.term)
            && match &self.body {
                RaftBody::Append { previous, entries, .. } => {
                    let check_next = |position, entry| check_entry(shard, position, entry);
                    previous.is_valid()
                        && entries
                            .iter()
                            .try_fold(*previous, check_next)
                            .is_some_and(|last| last.term <= self.term)
                }
                RaftBody::AppendRejection { hint: position, .. }
                | RaftBody::VoteRequest { last_position: position, .. } => {
                    position.index <= MAX_COUNTER
                }
                _ => true,
            }
    }
}

/// Returns the position of `entry` if it can follow `previous`.
pub(crate) fn check_entry(
    shard: ShardId,
    previous: Position,
    entry: &LogEntry,
) -> Option<Position> {
    let position = Position { term: entry.term, index: previous.index + 1 };
    let has_valid_payload = match entry.kind {
        EntryKind::WriteSet => is_valid_write_set(&entry.payload),
        // The parts are checked together, when they are applied.
        EntryKind::WriteSetPart => true,
        EntryKind::Membership => decode_value::<Membership>(shard, &entry.payload)
            .is_ok_and(|membership| membership.is_valid() && membership.position == position),
    };
    (has_valid_payload && position.is_valid() && position > previous).then_some(position)
}

impl SnapshotChunk {
    fn is_valid(&self) -> bool {
        is_valid_term(self.transfer.term)
            && match &self.content {
                ChunkContent::Header { state, .. } => {
                    state.position.is_valid() && state.membership.is_valid()
                }
                ChunkContent::Rows(rows) => is_valid_write_set(rows),
                ChunkContent::End => true,
            }
    }
}

impl LogReport {
    fn is_valid(&self) -> bool {
        let mut memberships = [&self.committed_membership, &self.newest_membership].into_iter();
        self.term <= MAX_COUNTER
            && self.last_position.is_valid()
            && memberships
                .all(|membership| membership.is_valid() || *membership == Membership::default())
    }
}

impl ReplicaRecord {
    pub fn is_valid(&self) -> bool {
        self.term <= MAX_COUNTER && self.base.is_valid() && self.membership.is_valid()
    }
}
