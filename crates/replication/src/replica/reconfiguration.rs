//! A leader's tracking of failed members, and its execution of the planner's steps.

use std::collections::BTreeSet;

use vatwork_storage::EntryKind;
use vatwork_types::MonotonicTime;

use super::Replica;
use crate::{
    environment::Environment,
    membership::{Address, Membership, Position, Target},
    message::Body,
    planner::{Health, Planner, Step},
    record::encode_value,
};

/// What a follower's node has answered in place of an acknowledgement.
#[derive(Clone, Copy)]
pub(super) enum Fault {
    Recovering { start_time: MonotonicTime },
    Lost { boot_id: u64 },
}

impl Replica {
    pub fn set_target(&mut self, target: Target) {
        if target.version > self.local_target.version {
            self.local_target = target;
            self.schedule_immediate_step();
        }
    }

    /// The newer of the host's target and that of the committed membership.
    pub(super) fn get_target(&self) -> &Target {
        let committed = &self.membership.target;
        if self.local_target.version > committed.version { &self.local_target } else { committed }
    }

    /// The newest membership that is applied, or in the log at or before `max_index`.
    pub(super) fn find_newest_membership(&self, max_index: u64) -> &Membership {
        let mut memberships = self.raft.store().get_memberships().iter();
        let appended = memberships.rfind(|membership| membership.position.index <= max_index);
        appended
            .filter(|appended| appended.position > self.membership.position)
            .unwrap_or(&self.membership)
    }

    /// Every other member is unavailable unless this replica leads.
    pub(super) fn get_health(&self, environment: &Environment, member: Address) -> Health {
        if member == self.address {
            return Health::Current;
        }
        let min_match_index = self.leadership.recent_commit_index.max(1);
        match self.leadership.followers.get(&member).map(|follower| follower.fault) {
            Some(Some(Fault::Lost { boot_id })) => Health::Lost { boot_id },
            Some(None) if environment.is_live(member.node) => {
                let is_current = self.get_progress(member).matched >= min_match_index;
                if is_current { Health::Current } else { Health::Lagging }
            }
            _ => Health::Unavailable,
        }
    }

    pub(super) fn handle_recovering_follower(
        &mut self,
        environment: &Environment,
        sender: Address,
        boot_id: u64,
    ) {
        let Some(follower) = self.leadership.followers.get_mut(&sender) else { return };
        let fault = follower.fault.get_or_insert(Fault::Recovering { start_time: environment.now });
        if let Fault::Recovering { start_time } = *fault
            && start_time + environment.config.recovery_timeout <= environment.now
        {
            *fault = Fault::Lost { boot_id };
        }
        self.pause_follower(sender);
    }

    pub(super) fn handle_absent_replica(
        &mut self,
        environment: &mut Environment,
        address: Address,
        boot_id: u64,
        was_removed: bool,
    ) {
        self.observe_absent_peer(environment, address);
        if !was_removed && self.can_invite_voter(address) {
            let body = Body::VoterInvitation { boot_id, membership: self.membership.clone() };
            self.send_message(environment, address, body);
        }
        let Some(follower) = self.leadership.followers.get_mut(&address) else { return };
        let member = self.membership.get_member(address);
        if !was_removed && member.is_some_and(|member| member.boot_id == Some(boot_id)) {
            self.send_message(environment, address, Body::Invitation(self.membership.clone()));
        } else {
            follower.fault = Some(Fault::Lost { boot_id });
            self.pause_follower(address);
        }
    }

    /// Whether this intact replica and `voter` are the only voters. No entry then commits without
    /// `voter`, including one that would replace it. If a newer membership exists, the recovery of
    /// `voter` finds it.
    fn can_invite_voter(&self, voter: Address) -> bool {
        let voters = BTreeSet::from([self.address, voter]);
        self.get_term() > 0
            && self.has_state
            && self.recovery.permits_vote(self.get_last_position())
            && self.membership.iter_voters().eq(voters)
    }

    /// Whether the target is recorded, the members are exactly its voters, and none is faulty. This
    /// check spares the steady state the planner's allocations.
    fn is_membership_settled(&self) -> bool {
        let target = self.get_target();
        target.version == self.membership.target.version
            && target.nodes.iter().eq(self.membership.members.keys())
            && self.membership.iter_non_voters().next().is_none()
            && self.leadership.followers.values().all(|follower| follower.fault.is_none())
    }

    /// Takes one step at a time, and only after an entry of the current term is applied.
    pub(super) fn advance_membership(&mut self, environment: &Environment) {
        if !self.leadership.is_ready
            || self.leadership.handover.is_some()
            || self.raft.has_pending_conf()
            || self.is_membership_settled()
        {
            return;
        }
        let planner = Planner {
            membership: &self.membership,
            target: self.get_target(),
            leader: self.address,
            get_health: &|member| self.get_health(environment, member),
            get_boot_id: &|node| environment.live_peers.get(&node).copied(),
        };
        match planner.plan_step() {
            Some(Step::Propose(mut membership)) => {
                let index = self.raft.raft_log.last_index() + 1;
                membership.position = Position { term: self.raft.term, index };
                self.append_entry(EntryKind::Membership, encode_value(&membership));
                self.raft.pending_conf_index = index;
                self.leadership.successor_deadline = None;
            }
            Some(Step::TransferLeadership) => self.start_removal_handover(environment),
            None => {}
        }
    }
}
