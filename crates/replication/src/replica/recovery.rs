//! The rule that makes a restart safe although the disk may have been rolled back.
//!
//! A restarted replica may have lost votes and acknowledgements. Each went to a peer that
//! recorded it, so the replica neither votes nor acknowledges until every member that could have
//! led has reported its term and last log position. It then treats the highest term as voted in,
//! and votes only for a log at least as recent as the best reported. `tests/recovery_model` checks
//! this rule, and has counterexamples for nine weaker ones.
//!
//! A sole voter has nobody to ask, so it asks the nodes that its host names as possible members.
//!
//! A log that a repair has marked as incomplete is a rollback that is known. Its replica follows the
//! same rule, and also counts as lost until it has caught up, so that a majority of such logs waits.
//! So does a voter that was created again. One of two voters needs the other's invitation to go on.

use std::collections::{BTreeMap, BTreeSet};

use vatwork_storage::mark_log_incomplete;
use vatwork_types::{MonotonicTime, NodeId};

use super::Replica;
use crate::{
    OverrideError, WaitReason,
    environment::Environment,
    membership::{Address, MemberRole, Membership, Position, Serial},
    message::{Body, LogReport},
    raft_message::{RaftBody, RaftMessage},
};

/// The pause before a query is repeated, in multiples of `retransmit_interval`.
const REPEAT_INTERVAL_FACTOR: u32 = 10;

#[derive(Default)]
pub(super) struct Recovery {
    /// True from the restart until the first query has finished.
    is_recovering: bool,
    is_log_incomplete: bool,
    /// Whether a voter that has finished its own recovery has invited this one during `query`.
    is_invited: bool,
    /// See [`crate::Replicator::set_possible_members`].
    possible_members: BTreeSet<NodeId>,
    are_possible_members_unknown: bool,
    query: Option<Query>,
    /// The best position reported. `None` once the local log is as recent.
    required_position: Option<Position>,
    /// When to retransmit the query, or to start another.
    deadline: MonotonicTime,
}

/// One round of queries.
struct Query {
    sender: Address,
    nonce: u64,
    start_time: MonotonicTime,
    /// The serial and last position of each responder, including the local replica.
    answers: BTreeMap<NodeId, (Serial, Position)>,
    highest_term: u64,
    committed_membership: Membership,
    newest_membership: Membership,
    /// The latest boot ID of each responder, from this round or an earlier one.
    boot_ids: BTreeMap<NodeId, u64>,
    /// Whether a responder may have restarted during this round. If its disk was rolled back too,
    /// what it lost may have reached the others after they answered, so another round follows.
    has_new_boot_id: bool,
}

impl Query {
    /// The voters and demoted voters of both memberships.
    fn iter_required_members(&self) -> impl Iterator<Item = Address> {
        let members =
            self.committed_membership.iter_members().chain(self.newest_membership.iter_members());
        let required_members = members.filter(|&(_, role)| role != MemberRole::Learner);
        required_members.map(|(address, _)| address).collect::<BTreeSet<_>>().into_iter()
    }

    fn is_sender_sole_voter(&self) -> bool {
        self.iter_required_members().eq([self.sender])
    }

    fn has_replica_answered(&self, member: Address) -> bool {
        self.answers.get(&member.node).is_some_and(|&(serial, _)| serial == member.serial)
    }

    /// A node that has lost its replica answers as an empty log would. That counts only while a
    /// majority of the voters exists, since otherwise a newer membership could go unreported. If
    /// `is_invited`, it is enough that every majority has a voter that exists.
    fn get_missing_nodes(&self, is_invited: bool) -> BTreeSet<NodeId> {
        let memberships = [&self.committed_membership, &self.newest_membership];
        let has_majority = memberships
            .iter()
            .any(|membership| membership.has_majority(|voter| self.has_replica_answered(voter)));
        let has_lost_majority = memberships
            .iter()
            .any(|membership| membership.has_majority(|voter| !self.has_replica_answered(voter)));
        let are_losses_tolerated = has_majority || (is_invited && !has_lost_majority);
        let has_answered = |member: Address| {
            self.has_replica_answered(member)
                || (are_losses_tolerated && self.answers.contains_key(&member.node))
        };
        let missing_members = self.iter_required_members().filter(|&member| !has_answered(member));
        missing_members.map(|member| member.node).collect()
    }

    fn get_best_position(&self) -> Option<Position> {
        if self.is_sender_sole_voter() {
            // Only a learner can have the committed entries that a sole voter has lost.
            return self.answers.values().map(|&(_, last_position)| last_position).max();
        }
        let answers =
            self.iter_required_members().filter_map(|member| self.answers.get(&member.node));
        answers.map(|&(_, last_position)| last_position).max()
    }
}

impl Recovery {
    pub fn is_recovering(&self) -> bool {
        self.is_recovering
    }

    pub fn is_log_incomplete(&self) -> bool {
        self.is_log_incomplete
    }

    /// Whether the replica may vote for a log that ends at `last_position`, its own included.
    pub fn permits_vote(&self, last_position: Position) -> bool {
        !self.is_recovering && Some(last_position) >= self.required_position
    }

    fn iter_possible_members(&self, query: &Query) -> impl Iterator<Item = NodeId> {
        let is_sole_voter = query.is_sender_sole_voter();
        self.possible_members.iter().copied().filter(move |_| is_sole_voter)
    }

    /// The nodes whose answers `query` still needs. `None` while they are unknown.
    fn get_missing_nodes(&self, query: &Query) -> Option<BTreeSet<NodeId>> {
        if self.are_possible_members_unknown && query.is_sender_sole_voter() {
            return None;
        }
        let mut nodes = query.get_missing_nodes(self.is_invited);
        nodes.extend(
            self.iter_possible_members(query).filter(|node| !query.answers.contains_key(node)),
        );
        Some(nodes)
    }

    pub fn get_wait_reason(&self) -> Option<WaitReason> {
        if let Some(query) = &self.query {
            return Some(match self.get_missing_nodes(query) {
                None => WaitReason::PossibleMembers,
                Some(nodes) if self.is_log_incomplete => WaitReason::IntactLogs { nodes },
                Some(nodes) => WaitReason::RecoveryAnswers { nodes },
            });
        }
        self.required_position.map(|Position { term, index }| WaitReason::CatchUp { term, index })
    }
}

impl Replica {
    pub fn start_recovery(&mut self, environment: &mut Environment, is_log_incomplete: bool) {
        self.recovery.is_recovering = true;
        self.recovery.is_log_incomplete = is_log_incomplete;
        self.start_recovery_query(environment);
    }

    /// Proceeds as after a restart, although the replica has forgotten nothing.
    pub fn restart_recovery(&mut self, environment: &mut Environment) {
        self.step_down(environment);
        let is_log_incomplete = std::mem::take(&mut self.recovery).is_log_incomplete;
        self.start_recovery(environment, is_log_incomplete);
        self.set_possible_members(BTreeSet::new(), false);
    }

    /// An incomplete log asks for an invitation as a lost replica does, while its query is open.
    pub(super) fn request_invitation(&self, environment: &mut Environment, peer: Address) {
        if self.recovery.is_log_incomplete && self.recovery.query.is_some() {
            let body = Body::Absent { boot_id: environment.boot_id, was_removed: false };
            self.send_message(environment, peer, body);
        }
    }

    pub fn accept_invitation(&mut self) {
        self.recovery.is_invited = self.recovery.is_log_incomplete && self.recovery.query.is_some();
        self.schedule_immediate_step();
    }

    pub fn set_possible_members(&mut self, nodes: BTreeSet<NodeId>, is_complete: bool) {
        if self.recovery.is_recovering {
            self.recovery.are_possible_members_unknown = !is_complete;
            self.recovery.possible_members = nodes;
            self.schedule_immediate_step();
        }
    }

    pub fn end_recovery(&mut self, environment: &mut Environment) {
        if std::mem::take(&mut self.recovery).is_log_incomplete {
            environment.log.push_record(mark_log_incomplete(self.shard, false));
        }
    }

    /// The serial in recovery answers, by which a peer tells an intact replica from a lost one.
    pub fn get_reported_serial(&self) -> Serial {
        if self.recovery.is_log_incomplete { Serial::NONE } else { self.address.serial }
    }

    fn start_recovery_query(&mut self, environment: &mut Environment) {
        let report = self.create_log_report();
        let boot_ids = self.recovery.query.take().map(|query| query.boot_ids).unwrap_or_default();
        self.recovery.query = Some(Query {
            sender: self.address,
            nonce: environment.generate_nonce(),
            start_time: environment.now,
            answers: [(self.address.node, (self.get_reported_serial(), report.last_position))]
                .into(),
            highest_term: report.term,
            committed_membership: report.committed_membership,
            newest_membership: report.newest_membership,
            boot_ids,
            has_new_boot_id: false,
        });
    }

    fn create_log_report(&self) -> LogReport {
        LogReport {
            term: self.raft.term,
            last_position: self.get_last_position(),
            committed_membership: self.find_newest_membership(self.raft.raft_log.committed).clone(),
            newest_membership: self.find_newest_membership(u64::MAX).clone(),
        }
    }

    /// Reports unsynced entries too, since a leader may have counted acknowledgements of them.
    pub fn answer_recovery_query(
        &mut self,
        environment: &mut Environment,
        sender: Address,
    ) -> LogReport {
        self.schedule_immediate_step();
        self.handle_leaderless_peer(environment, sender);
        self.persist_changes(environment);
        self.create_log_report()
    }

    pub fn handle_recovery_answer(
        &mut self,
        sender: Address,
        nonce: u64,
        boot_id: u64,
        report: LogReport,
    ) {
        let Some(query) = self.recovery.query.as_mut().filter(|query| query.nonce == nonce) else {
            return;
        };
        let answer = query.answers.entry(sender.node).or_default();
        *answer = (sender.serial, report.last_position).max(*answer);
        query.highest_term = query.highest_term.max(report.term);
        query.committed_membership.replace_if_newer(&report.committed_membership);
        query.newest_membership.replace_if_newer(&report.newest_membership);
        query.has_new_boot_id |= query.boot_ids.insert(sender.node, boot_id) != Some(boot_id);
        self.schedule_immediate_step();
    }

    /// Also queries a leader that makes contact, as every member that the disk lists may be gone.
    pub(super) fn handle_message_while_recovering(
        &mut self,
        environment: &mut Environment,
        sender: Address,
        body: &Body,
    ) {
        if let Body::Raft(RaftMessage { body: RaftBody::Append { .. }, .. })
        | Body::SnapshotChunk(_) = body
        {
            self.send_message(
                environment,
                sender,
                Body::Recovering { boot_id: environment.boot_id },
            );
        }
        if let Some(query) = &self.recovery.query
            && !query.answers.contains_key(&sender.node)
        {
            self.send_message(environment, sender, Body::RecoveryQuery { nonce: query.nonce });
        }
    }

    pub(super) fn advance_recovery(&mut self, environment: &mut Environment) {
        if let Some(query) = &self.recovery.query
            && self.recovery.get_missing_nodes(query).is_some_and(|nodes| nodes.is_empty())
        {
            if query.has_new_boot_id {
                self.start_recovery_query(environment);
                self.recovery.deadline = environment.now;
            } else {
                self.finish_recovery_query(environment);
            }
        }
        if self.recovery.permits_vote(self.get_last_position()) {
            return self.end_recovery(environment);
        }
        if self.get_leader().is_some() {
            (self.recovery.query, self.recovery.is_invited) = (None, false);
            return;
        }
        if self.recovery.deadline <= environment.now {
            self.recovery.deadline = environment.get_retransmit_deadline();
            // The best position may have been an unsynced tail that no longer exists. Asking again
            // is as safe as restarting, and yields a position that some log has.
            if self.recovery.query.is_none() {
                self.start_recovery_query(environment);
            }
            self.send_recovery_queries(environment);
        }
        self.schedule_step(self.recovery.deadline);
    }

    fn send_recovery_queries(&self, environment: &mut Environment) {
        let Some(query) = &self.recovery.query else { return };
        // Learners and earlier responders are asked too: they may know of a newer membership.
        let members =
            query.iter_required_members().chain(query.newest_membership.iter_non_voters());
        let members =
            members.chain(self.recovery.iter_possible_members(query).map(Address::from_node));
        for member in members.filter(|member| member.node != self.address.node) {
            self.send_message(environment, member, Body::RecoveryQuery { nonce: query.nonce });
        }
        self.query_target_nodes(environment);
    }

    /// Stops waiting for the missing answers, on an operator's request. Those received still count.
    /// Returns false if there is no such wait.
    pub fn vouch_for_disk(
        &mut self,
        environment: &mut Environment,
        is_disk_copied: bool,
    ) -> Result<bool, OverrideError> {
        let recovery = &self.recovery;
        if self.get_leader().is_some() || recovery.get_wait_reason().is_none() {
            return Ok(false);
        }
        if recovery.is_log_incomplete {
            return Err(OverrideError::IncompleteLog);
        }
        // A repeated query is overdue only if a node that reported the newer log has fallen silent.
        let overdue_query = recovery.query.as_ref().filter(|query| {
            recovery.is_recovering
                || query.start_time + environment.config.retransmit_interval <= environment.now
        });
        if !overdue_query.ok_or(OverrideError::NewerLog)?.is_sender_sole_voter() && is_disk_copied {
            return Err(OverrideError::CopiedDisk);
        }
        tracing::warn!(shard = %self.shard, "an operator vouched for the disk");
        self.finish_recovery_query(environment);
        self.schedule_immediate_step();
        Ok(true)
    }

    /// A log that was repaired while it opened still recovers.
    pub fn skip_recovery(&mut self, environment: &mut Environment) {
        if !self.recovery.is_log_incomplete {
            self.finish_recovery_query(environment);
            self.schedule_immediate_step();
        }
    }

    /// Acts on the answers received so far.
    fn finish_recovery_query(&mut self, environment: &mut Environment) {
        let Some(query) = self.recovery.query.take() else { return };
        self.recovery.are_possible_members_unknown = false;
        self.recovery.is_invited = false;
        self.recovery.required_position = query.get_best_position();
        self.recovery.deadline =
            environment.now + environment.config.retransmit_interval * REPEAT_INTERVAL_FACTOR;
        if std::mem::take(&mut self.recovery.is_recovering) {
            tracing::debug!(shard = %self.shard, term = query.highest_term, "recovery finished");
            self.raft.become_follower(query.highest_term.max(self.raft.term), raft::INVALID_ID);
            self.raft.vote = self.address.to_raft_id();
            self.observe_role(environment);
            self.election.reset_backoff();
            self.broadcast_find_leader(environment);
        }
    }
}
