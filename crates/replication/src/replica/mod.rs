//! One replica: a raft-rs state machine and the protocols around it, one per submodule.
//!
//! It drives `Raft` directly, because `RawNode` applies only entries that are durable locally,
//! which would let a leader's stalled disk stall the group.

mod apply;
mod changes;
mod election;
mod handover;
mod histories;
mod leadership;
mod non_voters;
mod open;
mod persistence;
mod reconfiguration;
mod recovery;
mod snapshot_receiver;
mod snapshot_sender;
mod spare_voters;

use raft::{Raft, StateRole};
use vatwork_types::{MonotonicTime, NodeId, ReplicaId, ShardId, status::ReplicaRole};

use self::{
    election::Election,
    leadership::Leadership,
    persistence::Persistence,
    recovery::Recovery,
    snapshot_receiver::{IncomingSnapshot, SpaceShortage},
};
pub use self::{
    handover::TransferReason,
    histories::{FROZEN_HISTORY_NUMBER, get_history_number},
};
use crate::{
    ReplicaStatus, WaitReason,
    entry_log::EntryLog,
    environment::Environment,
    membership::{Address, Membership, Position, Target},
    message::{Body, SnapshotChunk, TransferId},
    raft_message::{RaftBody, RaftMessage, VoteKind},
};

pub(crate) struct Replica {
    shard: ShardId,
    pub address: Address,
    raft: Raft<EntryLog>,
    /// The committed membership that `raft` uses.
    pub membership: Membership,
    /// The newest target that the host has supplied, which can be older than that of `membership`.
    local_target: Target,
    pub preferred_leader: Option<NodeId>,
    pub preferred_successor: Option<NodeId>,
    /// False if the state store lacks the entries before the log's base. Until it has installed a
    /// snapshot, such a replica accepts no entries and applies only memberships. Its log may be the
    /// only electable one, so it can lead, but only to replicate that log and hand over.
    has_state: bool,
    incoming_snapshot: Option<IncomingSnapshot>,
    space_shortage: Option<SpaceShortage>,
    persistence: Persistence,
    recovery: Recovery,
    /// The entries after each of these are retained for a reader of changes.
    feed_indexes: Vec<u64>,
    /// The replica ignores the leaders and candidates of every history below this one.
    min_history_number: u64,
    election: Election,
    /// The default unless this replica leads.
    leadership: Leadership,
    /// The earliest time requested through `schedule_step` since the latest step began.
    deadline: Option<MonotonicTime>,
}

impl Replica {
    pub fn get_term(&self) -> u64 {
        self.raft.term
    }

    pub fn get_leader(&self) -> Option<Address> {
        (self.raft.leader_id != raft::INVALID_ID)
            .then(|| Address::from_raft_id(self.raft.leader_id))
    }

    pub fn is_removed(&self) -> bool {
        self.membership.has_removed(self.address)
    }

    fn is_leader(&self) -> bool {
        self.raft.state == StateRole::Leader
    }

    fn get_last_position(&self) -> Position {
        Position { term: self.raft.raft_log.last_term(), index: self.raft.raft_log.last_index() }
    }

    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        self.deadline
    }

    fn schedule_step(&mut self, time: MonotonicTime) {
        self.deadline = Some(self.deadline.map_or(time, |deadline| deadline.min(time)));
    }

    fn schedule_immediate_step(&mut self) {
        self.schedule_step(MonotonicTime::default());
    }

    pub fn has_work(&self, environment: &Environment) -> bool {
        self.deadline.is_some_and(|deadline| deadline <= environment.now)
            || self.persistence.has_completions(&environment.log)
    }

    pub fn run_step(&mut self, environment: &mut Environment) {
        self.deadline = None;
        self.handle_log_completions(environment);
        self.persist_changes(environment);
        self.advance_incoming_snapshot(environment);
        self.apply_committed_entries(environment);
        if self.is_removed() {
            return;
        }
        self.advance_recovery(environment);
        self.advance_election(environment);
        self.advance_leadership(environment);
        self.persist_changes(environment);
        self.send_raft_messages(environment);
        self.release_entries(environment);
    }

    fn send_message(&self, environment: &mut Environment, receiver: Address, body: Body) {
        environment.send_message(self.shard, self.address.serial, receiver, body);
    }

    pub fn handle_message(&mut self, environment: &mut Environment, sender: Address, body: Body) {
        self.schedule_immediate_step();
        if let Body::FindLeader = body {
            self.request_invitation(environment, sender);
        }
        if self.recovery.is_recovering() {
            self.handle_message_while_recovering(environment, sender, &body);
            return;
        }
        match body {
            Body::Raft(RaftMessage { term, .. })
            | Body::SnapshotChunk(SnapshotChunk { transfer: TransferId { term, .. }, .. })
                if self.is_term_superseded(term) => {}
            Body::Raft(message) => self.handle_raft_message(environment, sender, message),
            Body::FindLeader => self.handle_leaderless_peer(environment, sender),
            Body::Recovering { boot_id } => {
                self.handle_recovering_follower(environment, sender, boot_id)
            }
            Body::Absent { boot_id, was_removed } => {
                self.handle_absent_replica(environment, sender, boot_id, was_removed);
            }
            Body::SnapshotRequest { base } => self.handle_snapshot_request(sender, base),
            Body::SnapshotChunk(chunk) => self.handle_snapshot_chunk(environment, sender, chunk),
            Body::SnapshotAck { transfer, next_number } => {
                self.handle_snapshot_ack(environment, sender, transfer, next_number);
            }
            Body::SnapshotRefusal { transfer } => {
                self.handle_snapshot_refusal(environment, sender, transfer)
            }
            // The remaining messages are addressed to the node, and the slot handles them.
            _ => {}
        }
        self.observe_role(environment);
    }

    fn handle_raft_message(
        &mut self,
        environment: &mut Environment,
        sender: Address,
        message: RaftMessage,
    ) {
        let is_admitted = match message.body {
            // raft-rs tells an outdated leader the current term.
            RaftBody::Append { .. } if message.term < self.raft.term => true,
            RaftBody::Append { boot_id, .. } => {
                self.follow_leader(environment, sender, message.term, boot_id);
                self.admit_append(environment, sender)
            }
            // A leader's log only grows within its term.
            RaftBody::AppendAck { index } | RaftBody::AppendRejection { index, .. }
                if message.term == self.raft.term && index > self.raft.raft_log.last_index() =>
            {
                false
            }
            RaftBody::AppendAck { .. } | RaftBody::AppendRejection { .. } => {
                self.observe_append_response(&environment.config, sender, &message);
                true
            }
            RaftBody::VoteRequest { kind, last_position, .. } => {
                self.admit_vote_request(environment, sender, message.term, kind)
                    && (kind != VoteKind::PreVote
                        || self.compare_candidate(environment, sender, last_position))
                    && self.recovery.permits_vote(last_position)
            }
            RaftBody::VoteResponse { .. } => self.admit_vote_response(environment.now, sender),
            RaftBody::TimeoutNow => self.can_campaign(),
        };
        if is_admitted {
            self.step_raft(message.into_raft(sender, self.address));
        }
    }

    fn admit_append(&mut self, environment: &mut Environment, leader: Address) -> bool {
        if !self.has_state {
            let base = self.raft.store().get_base();
            self.send_message(environment, leader, Body::SnapshotRequest { base });
        }
        self.has_state && self.get_unsynced_bytes() <= environment.config.max_unsynced_bytes
    }

    fn step_raft(&mut self, message: raft::eraftpb::Message) {
        self.raft.step(message).expect("raft-rs refuses only proposals, which bypass step");
    }

    pub fn get_status(&self) -> ReplicaStatus {
        let log = &self.raft.raft_log;
        ReplicaStatus {
            shard: self.shard,
            replica: Some(ReplicaId(self.raft.id)),
            role: match self.raft.state {
                StateRole::Leader => ReplicaRole::Leader,
                StateRole::Candidate | StateRole::PreCandidate => ReplicaRole::Candidate,
                StateRole::Follower if self.membership.is_voter(self.address) => {
                    ReplicaRole::Follower
                }
                StateRole::Follower => ReplicaRole::Learner,
            },
            term: self.raft.term,
            leader: self.get_leader().map(|leader| leader.node),
            voters: self.membership.get_voter_nodes(),
            learners: self.membership.get_non_voter_nodes(),
            target_version: self.membership.target.version,
            first_index: log.first_index(),
            last_index: log.last_index(),
            last_term: log.last_term(),
            commit_index: log.committed,
            applied_index: if self.has_state { log.applied } else { 0 },
            has_state: self.has_state,
            is_log_incomplete: self.recovery.is_log_incomplete(),
            log_bytes: log.store.get_bytes_after(0),
            waiting_for: self.get_wait_reason(),
        }
    }

    fn get_wait_reason(&self) -> Option<WaitReason> {
        if self.is_superseded() && self.get_leader().is_none() {
            return Some(WaitReason::ForcedRecovery);
        }
        if let Some(shortage) = self.space_shortage.filter(|_| !self.recovery.is_recovering()) {
            let SpaceShortage { required_bytes, available_bytes, .. } = shortage;
            return Some(WaitReason::DiskSpace { required_bytes, available_bytes });
        }
        if !self.has_state && !self.recovery.is_recovering() {
            let snapshot = self.incoming_snapshot.as_ref();
            let received_bytes = snapshot.map_or(0, |snapshot| snapshot.received_bytes);
            return Some(WaitReason::Snapshot { received_bytes });
        }
        let is_leaderless = self.get_leader().is_none();
        self.recovery.get_wait_reason().or(is_leaderless.then_some(WaitReason::Leader))
    }
}
