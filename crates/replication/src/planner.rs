//! Chooses a leader's next step toward the target nodes. A step changes at most one voter.

use vatwork_types::NodeId;

use crate::membership::{Address, MemberRole, Membership, Target};

/// A member's condition, as its leader sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Health {
    /// It holds every entry that was committed a moment ago.
    Current,
    Lagging,
    /// It is down or recovering, and may return.
    Unavailable,
    /// It does not exist or cannot recover. The process with `boot_id` can host a replacement.
    Lost {
        boot_id: u64,
    },
}

impl Health {
    pub fn is_available(self) -> bool {
        matches!(self, Self::Current | Self::Lagging)
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Step {
    Propose(Membership),
    /// Only the leader remains to be removed, which its successor does.
    TransferLeadership,
}

pub(crate) struct Planner<'a> {
    pub membership: &'a Membership,
    pub target: &'a Target,
    pub leader: Address,
    pub get_health: &'a dyn Fn(Address) -> Health,
    pub get_boot_id: &'a dyn Fn(NodeId) -> Option<u64>,
}

impl Planner<'_> {
    pub fn plan_step(&self) -> Option<Step> {
        if !self.membership.has_majority(|voter| (self.get_health)(voter).is_available()) {
            return None;
        }
        let next = self
            .update_non_voters()
            .or_else(|| self.demote_failed_voter())
            .or_else(|| self.promote_learner());
        next.map(Step::Propose).or_else(|| self.remove_surplus_voter())
    }

    fn is_target(&self, address: Address) -> bool {
        self.target.nodes.contains(&address.node)
    }

    /// `None` if the result could not commit at once.
    fn change_role(&self, address: Address, role: MemberRole) -> Option<Membership> {
        let mut next = self.membership.clone();
        next.members.get_mut(&address.node)?.role = role;
        next.has_majority(|voter| (self.get_health)(voter) == Health::Current).then_some(next)
    }

    /// Records the target, removes demoted and surplus non-voters, replaces lost ones, and adds
    /// missing learners.
    fn update_non_voters(&self) -> Option<Membership> {
        let mut next = self.membership.clone();
        next.target.clone_from(self.target);
        next.members.retain(|node, member| match member.role {
            MemberRole::Voter => true,
            MemberRole::Learner => self.target.nodes.contains(node),
            MemberRole::Demoted => false,
        });
        for address in self.membership.iter_non_voters().filter(|&address| self.is_target(address))
        {
            if let Health::Lost { boot_id } = (self.get_health)(address) {
                next.add_learner(address.node, Some(boot_id));
            }
        }
        for &node in &self.target.nodes {
            if !next.members.contains_key(&node) {
                next.add_learner(node, (self.get_boot_id)(node));
            }
        }
        (next != *self.membership).then_some(next)
    }

    /// A failed voter goes before its replacement is ready, because it contributes to no quorum
    /// and would block the recovery of any member that restarts. Two voters always remain, so that
    /// every committed entry is on two disks.
    fn demote_failed_voter(&self) -> Option<Membership> {
        if self.membership.iter_voters().count() <= 2 {
            return None;
        }
        let voter =
            self.membership.iter_voters().find(|&voter| match (self.get_health)(voter) {
                Health::Lost { .. } => true,
                Health::Unavailable => !self.is_target(voter),
                Health::Current | Health::Lagging => false,
            })?;
        self.change_role(voter, MemberRole::Demoted)
    }

    fn promote_learner(&self) -> Option<Membership> {
        let mut learners = self.membership.iter_non_voters();
        let learner = learners.find(|&learner| (self.get_health)(learner) == Health::Current)?;
        self.change_role(learner, MemberRole::Voter)
    }

    fn remove_surplus_voter(&self) -> Option<Step> {
        if self.membership.iter_voters().count() <= self.target.nodes.len() {
            return None;
        }
        let mut voters = self.membership.iter_voters();
        match voters.find(|&voter| !self.is_target(voter) && voter != self.leader) {
            Some(voter) => self.change_role(voter, MemberRole::Demoted).map(Step::Propose),
            None => Some(Step::TransferLeadership),
        }
    }
}
