//! What happens when two histories of one group meet, as after two survivors were forced.
//!
//! Each may hold confirmed writes that the other lacks, so neither deletes a replica of the other.
//! A leader announces itself to the other history's members. Those that are recovering, or whose
//! history has the lower priority, are fenced: they keep their data and take no further part. A
//! fence is stored, and ends only when the replica is forced or replaced.
//!
//! A replica of the history with more forced recoveries acts as its leader would, unless it is
//! recovering and knows of no member that is not. Its whole group may then have been down while
//! the other history served. That exception does not apply once the cluster map has recorded its
//! forced recovery, because a history that the map supersedes elects no leader.

use std::collections::BTreeSet;

use vatwork_storage::create_fence_record;
use vatwork_types::NodeId;

use super::{Replica, count_forced_recoveries};
use crate::{
    environment::Environment,
    membership::{Address, MAX_UNKNOWN_RECOVERY_COUNT, Membership, Serial},
    message::{Body, LogReport},
};

impl Replica {
    pub(super) fn is_fenced(&self) -> bool {
        self.fencing_leader.is_some()
    }

    pub fn set_recorded_recovery_count(&mut self, environment: &mut Environment, count: u64) {
        self.recorded_recovery_count = self.recorded_recovery_count.max(count);
        if self.is_leader() && self.is_superseded() {
            tracing::error!(shard = %self.shard, "stepping down: another replica has been forced");
            self.step_down(environment);
            self.schedule_immediate_step();
        }
    }

    /// Whether the log and the membership both lack a recorded forced recovery. Such a replica can
    /// still follow: it may be the survivor on a rolled-back disk.
    pub(super) fn is_superseded(&self) -> bool {
        let term = self.membership.position.term.max(self.get_last_position().term);
        count_forced_recoveries(term) < self.recorded_recovery_count
    }

    /// What forcing this replica adds to its count, so that it supersedes every recorded history.
    /// If it has missed one, it skips values, by which that history knows that it has diverged.
    pub(super) fn get_recovery_count_step(&self) -> u64 {
        match self.recorded_recovery_count.saturating_sub(count_forced_recoveries(self.get_term()))
        {
            0 => 1,
            missed_count => missed_count + 2 * MAX_UNKNOWN_RECOVERY_COUNT,
        }
    }

    /// Handles every message to a fenced replica, and any that carries a diverged membership.
    /// Returns false for all others.
    pub fn intercept_diverged_message(
        &mut self,
        environment: &mut Environment,
        sender: Address,
        body: &Body,
    ) -> bool {
        if self.is_fenced() {
            // A restarted sole voter of the other history needs an answer from every node.
            if let Body::RecoveryQuery { nonce } = *body
                && self.membership.get_member(sender).is_none()
            {
                let (boot_id, report) = (environment.boot_id, LogReport::default());
                let answer = Body::RecoveryAnswer { nonce, boot_id, report };
                environment.send_message(self.shard, Serial::NONE, sender, answer);
            }
            return true;
        }
        let (Body::Invitation(membership)
        | Body::VoterInvitation { membership, .. }
        | Body::Removal(membership)
        | Body::DivergedLeader(membership)) = body
        else {
            return false;
        };
        if !self.membership.has_diverged_from(membership) {
            return false;
        }
        let is_from_leader = matches!(body, Body::DivergedLeader(_) | Body::Invitation(_));
        let is_other_superseded =
            count_forced_recoveries(membership.position.term) < self.recorded_recovery_count;
        // Equal counts are left to leaders: a follower's membership may be too old to order them.
        let is_prevailing = self.membership.has_more_forced_recoveries_than(membership)
            && (!self.recovery.is_recovering()
                || self.recovery.has_active_peer()
                || (is_other_superseded && !self.is_superseded()));
        let yields_to_leader = is_from_leader
            && !is_prevailing
            && (self.recovery.is_recovering() || !self.membership.has_priority_over(membership));
        if yields_to_leader || (self.is_superseded() && !is_other_superseded) {
            self.fence_replica(environment, sender.node);
        } else if self.is_leader() || is_prevailing {
            self.announce_leadership(environment, sender.node, membership);
        } else if self.recovery.is_recovering() && self.membership.has_priority_over(membership) {
            // Otherwise a leader of the other history would never learn of this replica, which
            // would wait unreported. Only the higher priority answers, so the exchange ends.
            self.send_message(environment, sender, Body::Removal(self.membership.clone()));
        }
        true
    }

    fn fence_replica(&mut self, environment: &mut Environment, leader: NodeId) {
        tracing::error!(shard = %self.shard, %leader, "fencing a replica whose history has diverged");
        self.fencing_leader = Some(leader);
        environment.log.push_record(create_fence_record(self.shard, Some(leader)));
        self.step_down(environment);
        self.schedule_immediate_step();
    }

    pub(super) fn clear_fence(&mut self, environment: &mut Environment) {
        if self.fencing_leader.take().is_some() {
            environment.log.push_record(create_fence_record(self.shard, None));
        }
    }

    fn announce_leadership(&self, environment: &mut Environment, peer: NodeId, other: &Membership) {
        let mut nodes = BTreeSet::from_iter(other.members.keys().copied().chain([peer]));
        nodes.remove(&self.address.node);
        for node in nodes {
            let body = Body::DivergedLeader(self.membership.clone());
            self.send_message(environment, Address::from_node(node), body);
        }
    }
}
