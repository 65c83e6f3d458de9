//! Elections without ticks or heartbeats.
//!
//! A follower keeps its leader while the leader's process is reported alive. A replica without a
//! leader keeps telling its peers so with a `FindLeader`; that is also how followers learn
//! that their leader has stepped down.

use std::{collections::BTreeSet, time::Duration};

use raft::eraftpb::MessageType;
use vatwork_types::{MonotonicTime, NodeId};

use super::Replica;
use crate::{
    Event,
    bootstrap::MINORITY_TIMEOUT,
    environment::Environment,
    membership::{Address, Position},
    message::Body,
    raft_message::VoteKind,
};

/// The election timeout doubles with each term that elects no leader, up to this many times, so
/// that an election can complete on slow disks.
const MAX_BACKOFF_EXPONENT: u64 = 5;
/// How much earlier a new group's preferred leader campaigns, in multiples of `election_jitter`.
const FIRST_ELECTION_DELAY_FACTOR: u32 = 6;
/// Shortens the timeout in term 0, where a pre-vote fails only because a voter does not exist yet.
const FIRST_ELECTION_RETRY_DIVISOR: u32 = 4;
/// Separates the first campaigns of two voters by this fraction of `election_jitter`.
const CAMPAIGN_STAGGER_DIVISOR: u32 = 30;
/// The interval of a surplus follower's `FindLeader`, in multiples of `retransmit_interval`.
const REMOVAL_CHECK_INTERVAL_FACTOR: u32 = 10;

#[derive(Default)]
pub(super) struct Election {
    leader_boot_id: u64,
    /// Until then, a message from the leader overrides a report that its node is down.
    leader_contact_deadline: MonotonicTime,
    /// When to campaign or look for the leader. `None` while a leader is known.
    deadline: Option<MonotonicTime>,
    removal_check_deadline: MonotonicTime,
    observed_term: u64,
    /// The leader and term in the latest `LeaderChanged`.
    reported_leader: Option<(Address, u64)>,
    leaderless_term_count: u64,
    /// Whether this replica has ignored a candidate in its own favour since it last had a leader.
    has_preempted_candidate: bool,
    /// Whether it has given way to a better candidate since then.
    has_yielded: bool,
    /// The other initial voters that are known to be durable or lost. Used in term 0 only.
    settled_voters: BTreeSet<Address>,
    /// When the first election stops waiting for the other voters.
    minority_deadline: Option<MonotonicTime>,
}

impl Election {
    /// Treats the current term as one that had a leader.
    pub fn reset_backoff(&mut self) {
        (self.deadline, self.leaderless_term_count) = (None, 0);
        (self.has_preempted_candidate, self.has_yielded) = (false, false);
    }

    fn restart_timeout(&mut self, environment: &mut Environment) {
        let factor = 1 << self.leaderless_term_count.saturating_sub(1).min(MAX_BACKOFF_EXPONENT);
        let jitter = environment.config.election_jitter;
        let timeout = if self.observed_term == 0 {
            jitter / FIRST_ELECTION_RETRY_DIVISOR
        } else {
            jitter * factor
        };
        self.deadline = Some(environment.now + timeout + environment.generate_delay(timeout));
    }
}

impl Replica {
    pub fn schedule_first_election(
        &mut self,
        environment: &mut Environment,
        preferred_leader: NodeId,
        missing_voters: impl Iterator<Item = Address>,
    ) {
        self.election.settled_voters.extend(missing_voters);
        let jitter = environment.config.election_jitter;
        self.election.deadline = Some(if preferred_leader == environment.node {
            environment.now
        } else {
            environment.now
                + jitter * FIRST_ELECTION_DELAY_FACTOR
                + environment.generate_delay(jitter)
        });
    }

    /// Records a message from the leader of `term`, which is not below the current term.
    pub(super) fn follow_leader(
        &mut self,
        environment: &mut Environment,
        leader: Address,
        term: u64,
        boot_id: u64,
    ) {
        if term > self.raft.term || self.get_leader() != Some(leader) {
            self.raft.become_follower(term, leader.to_raft_id());
            self.observe_role(environment);
        }
        self.election.leader_boot_id = boot_id;
        self.election.leader_contact_deadline =
            environment.now + environment.config.leader_contact_timeout;
    }

    /// Becomes a follower with no leader, in the same term.
    pub fn step_down(&mut self, environment: &mut Environment) {
        self.raft.become_follower(self.get_term(), raft::INVALID_ID);
        self.observe_role(environment);
    }

    pub fn resign_leadership(&mut self, environment: &mut Environment) {
        if self.is_leader() {
            self.step_down(environment);
            self.schedule_immediate_step();
        }
    }

    /// Reacts to a change of role, leader or term. It follows every call that can cause one.
    pub(super) fn observe_role(&mut self, environment: &mut Environment) {
        let (shard, term) = (self.shard, self.raft.term);
        let current_leader = self.get_leader().map(|leader| (leader, term));
        if std::mem::replace(&mut self.election.observed_term, term) != term
            && current_leader.is_none()
        {
            self.election.leaderless_term_count += 1;
            self.election.restart_timeout(environment);
        }
        if std::mem::replace(&mut self.election.reported_leader, current_leader) == current_leader {
            return;
        }
        self.reset_leadership(environment);
        let leader = current_leader.map(|(leader, _)| leader.node);
        if leader.is_some() {
            self.election.reset_backoff();
        }
        tracing::info!(%shard, ?leader, term, "leader changed");
        environment.events.push_back(Event::LeaderChanged { shard, leader, term });
    }

    /// Handles evidence that `peer` neither leads nor knows the leader.
    pub(super) fn handle_leaderless_peer(&mut self, environment: &mut Environment, peer: Address) {
        if self.get_leader() == Some(peer) {
            self.step_down(environment);
        }
        self.wake_follower(environment, peer);
    }

    /// Ignores a candidate while the leader is alive, so that one replica cannot depose it.
    pub(super) fn admit_vote_request(
        &mut self,
        environment: &mut Environment,
        candidate: Address,
        term: u64,
        kind: VoteKind,
    ) -> bool {
        if kind == VoteKind::Transfer || term <= self.raft.term {
            return true;
        }
        self.handle_leaderless_peer(environment, candidate);
        self.expire_leader(environment);
        let Some(leader) = self.get_leader() else { return true };
        // The leader's process is alive, but its replica may have been removed since.
        if leader != self.address {
            self.send_message(environment, leader, Body::FindLeader);
        }
        false
    }

    /// The first election waits until every voter that confirmed the bootstrap has answered a
    /// pre-vote, which it does once its record is durable. One that crashed before that can then
    /// still bootstrap again. A voter that stays silent for [`MINORITY_TIMEOUT`] is not awaited.
    pub(super) fn admit_vote_response(&mut self, now: MonotonicTime, voter: Address) -> bool {
        if self.raft.term == 0 {
            self.election.settled_voters.insert(voter);
            let deadline = *self.election.minority_deadline.get_or_insert(now + MINORITY_TIMEOUT);
            let mut peers = self.membership.iter_voters().filter(|&peer| peer != self.address);
            return deadline <= now
                || peers.all(|peer| self.election.settled_voters.contains(&peer));
        }
        // raft-rs requires a new leader's log to be durable.
        self.is_log_durable()
    }

    pub(super) fn observe_absent_peer(&mut self, environment: &mut Environment, peer: Address) {
        if self.get_leader() == Some(peer) {
            self.step_down(environment);
        }
        if self.raft.term == 0 {
            self.election.settled_voters.insert(peer);
        }
    }

    pub(super) fn can_campaign(&self) -> bool {
        self.is_log_durable()
            && self.membership.is_voter(self.address)
            && !self.is_superseded()
            && self.recovery.permits_vote(self.get_last_position())
    }

    /// Clears a leader whose process is suspected or not reported alive, and has sent nothing recently.
    fn expire_leader(&mut self, environment: &mut Environment) {
        let Some(leader) = self.get_leader().filter(|_| !self.is_leader()) else { return };
        if environment.live_peers.get(&leader.node) == Some(&self.election.leader_boot_id)
            && environment.is_responsive(leader.node)
        {
            return;
        }
        let expiry = self.election.leader_contact_deadline;
        if expiry <= environment.now {
            self.step_down(environment);
        } else {
            self.schedule_step(expiry);
        }
    }

    pub(super) fn advance_election(&mut self, environment: &mut Environment) {
        if self.is_leader() || self.recovery.is_recovering() {
            return;
        }
        self.expire_leader(environment);
        self.check_for_removal(environment);
        if self.get_leader().is_some() {
            return;
        }
        let first_deadline = environment.now + self.get_campaign_delay(environment);
        let deadline = *self.election.deadline.get_or_insert(first_deadline);
        if deadline <= environment.now {
            self.election.restart_timeout(environment);
            self.seek_leader(environment);
        }
        if let Some(deadline) = self.election.deadline {
            self.schedule_step(deadline);
        }
    }

    /// Among voters with equal logs, the least rank should lead. The order after the preferred nodes
    /// varies by shard, which spreads a lost node's load.
    pub(super) fn get_rank(&self, node: NodeId) -> (bool, bool, u32) {
        let is_other = |preferred| preferred != Some(node);
        (is_other(self.preferred_leader), is_other(self.preferred_successor), node.0 ^ self.shard.0)
    }

    /// Voters campaign in the order of their ranks, which usually saves the later ones' messages.
    fn get_campaign_delay(&self, environment: &Environment) -> Duration {
        let own_rank = self.get_rank(self.address.node);
        let earlier_voters = self.membership.iter_voters().filter(|voter| {
            environment.is_responsive(voter.node) && self.get_rank(voter.node) < own_rank
        });
        let stagger = environment.config.election_jitter / CAMPAIGN_STAGGER_DIVISOR;
        stagger * earlier_voters.count() as u32
    }

    /// Returns whether to answer a pre-vote. Of two voters that have lost their leader, only the better
    /// one campaigns, whichever noticed first: that with the newer log, or else with the lower rank.
    ///
    /// The better one may be unable to win, so it ignores only one request. After a term without a
    /// leader, random timeouts take over.
    pub(super) fn compare_candidate(
        &mut self,
        environment: &mut Environment,
        candidate: Address,
        last_position: Position,
    ) -> bool {
        if self.election.leaderless_term_count > 0
            || self.get_leader().is_some()
            || self.raft.term == 0
        {
            return true;
        }
        let rank_order = self.get_rank(candidate.node).cmp(&self.get_rank(self.address.node));
        let log_order = self.get_last_position().cmp(&last_position);
        if log_order.then(rank_order).is_lt() {
            if !self.recovery.permits_vote(last_position) {
                return false;
            }
            self.step_down(environment);
            self.election.restart_timeout(environment);
            self.election.has_yielded = true;
        }
        // A campaign against a third, worse voter would split the vote with the better one.
        if self.election.has_yielded {
            return true;
        }
        if log_order.is_gt() {
            self.election.deadline = Some(environment.now);
        } else if self.is_ready_to_campaign()
            && !std::mem::replace(&mut self.election.has_preempted_candidate, true)
        {
            self.election.deadline = Some(environment.now);
            return false;
        }
        true
    }

    fn is_ready_to_campaign(&self) -> bool {
        self.can_campaign() && self.raft.raft_log.applied == self.get_applicable_index()
    }

    /// A message that preceded a report about `peer` is no evidence against that report.
    pub fn discard_leader_contact(&mut self, peer: NodeId) {
        if self.get_leader().is_some_and(|leader| leader.node == peer) {
            self.election.leader_contact_deadline = MonotonicTime::default();
            self.schedule_immediate_step();
        }
    }

    fn seek_leader(&mut self, environment: &mut Environment) {
        if self.is_ready_to_campaign() {
            self.step_raft(raft::eraftpb::Message {
                msg_type: MessageType::MsgHup,
                ..Default::default()
            });
            self.observe_role(environment);
        }
        // Pre-votes do not reach learners, and a stalled disk withholds them.
        if !self.is_leader() {
            self.broadcast_find_leader(environment);
        }
    }

    /// A replica that the target excludes keeps contacting its peers, which answer with a `Removal`
    /// once it is removed. Otherwise it would stay indefinitely if the leader's `Removal` were lost.
    fn check_for_removal(&mut self, environment: &mut Environment) {
        if self.get_target().nodes.contains(&self.address.node) {
            return;
        }
        if self.election.removal_check_deadline <= environment.now {
            let interval = environment.config.retransmit_interval * REMOVAL_CHECK_INTERVAL_FACTOR;
            self.election.removal_check_deadline = environment.now + interval;
            self.broadcast_find_leader(environment);
            self.query_target_nodes(environment);
        }
        self.schedule_step(self.election.removal_check_deadline);
    }

    /// If no listed member stores this replica's removal, only the current ones can report it.
    pub(super) fn query_target_nodes(&self, environment: &mut Environment) {
        let nodes = &self.get_target().nodes;
        if !nodes.contains(&self.address.node) {
            for &node in nodes.iter().filter(|node| !self.membership.members.contains_key(node)) {
                self.send_message(environment, Address::from_node(node), Body::FindLeader);
            }
        }
    }

    pub(super) fn broadcast_find_leader(&self, environment: &mut Environment) {
        for (member, _) in self.membership.iter_members() {
            if member != self.address {
                self.send_message(environment, member, Body::FindLeader);
            }
        }
    }
}
