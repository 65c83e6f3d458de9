//! A compact form of the raft-rs messages that cross the network.

use bytes::Bytes;
use raft::{
    CAMPAIGN_TRANSFER,
    eraftpb::{self, Entry, EntryType, MessageType},
};
use serde::{Deserialize, Serialize};
use vatwork_storage::{EntryKind, LogEntry};

use crate::membership::{Address, Position};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RaftMessage {
    pub term: u64,
    pub commit_index: u64,
    pub body: RaftBody,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum RaftBody {
    /// `boot_id` identifies the leader's process, whose liveness stands in for heartbeats.
    Append {
        boot_id: u64,
        previous: Position,
        entries: Vec<LogEntry>,
    },
    AppendAck {
        index: u64,
    },
    AppendRejection {
        index: u64,
        hint: Position,
    },
    VoteRequest {
        kind: VoteKind,
        last_position: Position,
        commit_term: u64,
    },
    VoteResponse {
        is_pre_vote: bool,
        is_granted: bool,
        commit_term: u64,
    },
    TimeoutNow,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum VoteKind {
    PreVote,
    Election,
    /// The leader asked for this election, so a voter grants it although that leader is alive.
    Transfer,
}

pub(crate) fn convert_to_log_entry(entry: &Entry) -> LogEntry {
    let kind = match entry.entry_type {
        EntryType::EntryNormal if entry.context.is_empty() => EntryKind::WriteSet,
        EntryType::EntryNormal => EntryKind::WriteSetPart,
        _ => EntryKind::Membership,
    };
    LogEntry { term: entry.term, kind, payload: entry.data.clone() }
}

pub(crate) fn convert_to_raft_entry((index, entry): (u64, LogEntry)) -> Entry {
    let (entry_type, context) = match entry.kind {
        EntryKind::WriteSet => (EntryType::EntryNormal, Bytes::new()),
        EntryKind::WriteSetPart => (EntryType::EntryNormal, Bytes::from_static(b"part")),
        EntryKind::Membership => (EntryType::EntryConfChangeV2, Bytes::new()),
    };
    Entry { entry_type, context, term: entry.term, index, data: entry.payload, ..Entry::default() }
}

impl RaftMessage {
    pub fn get_entries(&self) -> &[LogEntry] {
        match &self.body {
            RaftBody::Append { entries, .. } => entries,
            _ => &[],
        }
    }

    /// `None` for a snapshot, which has its own protocol. raft-rs emits no other type, because it
    /// is never ticked and only leaders are given proposals.
    pub fn from_raft(message: &eraftpb::Message, boot_id: u64) -> Option<Self> {
        let &eraftpb::Message { index, log_term, commit_term, reject, .. } = message;
        let position = Position { term: log_term, index };
        let create_request =
            |kind| RaftBody::VoteRequest { kind, last_position: position, commit_term };
        let create_response =
            |is_pre_vote| RaftBody::VoteResponse { is_pre_vote, is_granted: !reject, commit_term };
        let body = match message.msg_type {
            MessageType::MsgAppend => {
                let entries = message.entries.iter().map(convert_to_log_entry).collect();
                RaftBody::Append { boot_id, previous: position, entries }
            }
            MessageType::MsgAppendResponse if reject => {
                let hint = Position { term: log_term, index: message.reject_hint };
                RaftBody::AppendRejection { index, hint }
            }
            MessageType::MsgAppendResponse => RaftBody::AppendAck { index },
            MessageType::MsgRequestPreVote => create_request(VoteKind::PreVote),
            MessageType::MsgRequestVote if message.context == CAMPAIGN_TRANSFER => {
                create_request(VoteKind::Transfer)
            }
            MessageType::MsgRequestVote => create_request(VoteKind::Election),
            MessageType::MsgRequestPreVoteResponse => create_response(true),
            MessageType::MsgRequestVoteResponse => create_response(false),
            MessageType::MsgTimeoutNow => RaftBody::TimeoutNow,
            _ => return None,
        };
        Some(Self { term: message.term, commit_index: message.commit, body })
    }

    pub fn into_raft(self, sender: Address, receiver: Address) -> eraftpb::Message {
        let mut message = eraftpb::Message {
            from: sender.to_raft_id(),
            to: receiver.to_raft_id(),
            term: self.term,
            commit: self.commit_index,
            ..eraftpb::Message::default()
        };
        message.msg_type = match self.body {
            RaftBody::Append { previous, entries, .. } => {
                (message.log_term, message.index) = (previous.term, previous.index);
                message.entries =
                    (previous.index + 1..).zip(entries).map(convert_to_raft_entry).collect();
                MessageType::MsgAppend
            }
            RaftBody::AppendAck { index } => {
                message.index = index;
                MessageType::MsgAppendResponse
            }
            RaftBody::AppendRejection { index, hint } => {
                (message.index, message.reject) = (index, true);
                (message.log_term, message.reject_hint) = (hint.term, hint.index);
                MessageType::MsgAppendResponse
            }
            RaftBody::VoteRequest { kind, last_position, commit_term } => {
                (message.log_term, message.index) = (last_position.term, last_position.index);
                message.commit_term = commit_term;
                if kind == VoteKind::Transfer {
                    message.context = CAMPAIGN_TRANSFER.into();
                }
                match kind {
                    VoteKind::PreVote => MessageType::MsgRequestPreVote,
                    VoteKind::Election | VoteKind::Transfer => MessageType::MsgRequestVote,
                }
            }
            RaftBody::VoteResponse { is_pre_vote, is_granted, commit_term } => {
                (message.reject, message.commit_term) = (!is_granted, commit_term);
                if is_pre_vote {
                    MessageType::MsgRequestPreVoteResponse
                } else {
                    MessageType::MsgRequestVoteResponse
                }
            }
            RaftBody::TimeoutNow => MessageType::MsgTimeoutNow,
        };
        message
    }
}
