//! The transitions for restarts and for the recovery rule.

use crate::{
    model::RecoveryModel,
    state::{Entry, Group, Position, Query, Replica, ReplicaSet, Role},
};

/// The implemented rule, or one that omits a part of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    Complete,
    PlainRaft,
    AcknowledgeWhileRecovering,
    QueryStoredMembership,
    QueryAllButOne,
    SkipDemotedVoter,
    SkipCommittedMembership,
    QueryOnce,
    /// A sole voter queries no other replica.
    TrustSoleVoter,
    /// A sole voter needs an answer from only one other replica.
    QueryOnePeerAsSoleVoter,
}

impl RecoveryModel {
    pub fn start_query(&self, replica: &mut Replica, index: usize) {
        replica.query = Some(Query {
            responders: ReplicaSet::default().with(index),
            highest_term: replica.term,
            last_positions: Default::default(),
            newest_membership: self.get_membership(replica, usize::MAX),
            committed_membership: self.get_membership(replica, replica.commit_index),
            restarted: ReplicaSet::default(),
        });
    }

    pub fn restart_replica(&self, group: &mut Group, index: usize, mut replica: Replica) {
        // A membership entry proves that the previous one is committed.
        let committed_membership = replica.iter_memberships().nth_back(1);
        replica.commit_index =
            committed_membership.map_or(0, |(position, _)| position.index.into());
        if self.rule != Rule::PlainRaft {
            replica.is_recovering = true;
            self.start_query(&mut replica, index);
        }
        if self.rule == Rule::TrustSoleVoter
            && self.get_membership(&replica, usize::MAX).1.voters
                == ReplicaSet::default().with(index)
        {
            (replica.is_recovering, replica.query) = (false, None);
        }
        for query in group.replicas.iter_mut().filter_map(|other| other.query.as_mut()) {
            if self.rule != Rule::QueryOnce && !query.responders.contains(index) {
                query.restarted = query.restarted.with(index);
            }
        }
        let Replica { term, role, log, commit_index, .. } =
            std::mem::replace(&mut group.replicas[index], replica);
        let role = match role {
            Role::Follower => return,
            Role::Candidate { .. } => Role::Candidate { votes: ReplicaSet::default() },
            Role::Leader { .. } => Role::Leader { match_indexes: [0; 5] },
        };
        let sender = Replica { term, role, log, commit_index, ..Replica::default() };
        group.crashed_sender = Some((index, sender));
    }

    pub fn roll_back_disk(&self, group: &mut Group, index: usize, log: &[Entry]) {
        group.rollback_count += 1;
        let mut disk = Replica { log: log.to_vec(), was_rolled_back: true, ..Replica::default() };
        disk.term = disk.get_last_position().term;
        self.restart_replica(group, index, disk);
        if group.rollback_count == self.max_rollbacks {
            group.replicas.iter_mut().for_each(|replica| replica.overwritten_log.clear());
        }
    }

    fn get_required_responders(&self, query: &Query) -> ReplicaSet {
        let (newest, committed) = (query.newest_membership.1, query.committed_membership.1);
        let voters = newest.voters.union(committed.voters);
        match self.rule {
            Rule::QueryOnePeerAsSoleVoter if voters.len() == 1 => query.responders,
            _ if voters.len() == 1 => ReplicaSet::from_count(self.replica_count),
            Rule::SkipDemotedVoter => voters,
            Rule::SkipCommittedMembership => newest.voters.union(newest.demoted),
            _ => voters.union(newest.demoted).union(committed.demoted),
        }
    }

    pub fn receive_answer(&self, replica: &mut Replica, index: usize, answer: (usize, &Replica)) {
        let (responder, answer) = answer;
        let mut query = replica.query.take().expect("only a querying replica receives answers");
        if query.restarted.contains(responder) {
            self.start_query(replica, index);
            return;
        }
        query.responders = query.responders.with(responder);
        query.highest_term = query.highest_term.max(answer.term);
        let element = if self.max_membership_changes == 0 { 0 } else { responder };
        let last_position = &mut query.last_positions[element];
        *last_position = answer.get_last_position().max(*last_position);
        if self.rule != Rule::QueryStoredMembership {
            let reported_membership = self.get_membership(answer, usize::MAX);
            query.newest_membership = query.newest_membership.max(reported_membership);
            let committed_membership = self.get_membership(answer, answer.commit_index);
            query.committed_membership = query.committed_membership.max(committed_membership);
        }
        let required = self.get_required_responders(&query);
        let max_missing_count = u32::from(self.rule == Rule::QueryAllButOne);
        if required.difference(query.responders).len() > max_missing_count {
            replica.query = Some(query);
            return;
        }
        if std::mem::take(&mut replica.is_recovering) {
            replica.observe_term(query.highest_term);
            replica.vote = Some(index as u8);
        }
        replica.required_position = (0..self.replica_count)
            .filter(|&member| required.contains(member))
            .fold(Position::default(), |best, member| best.max(query.last_positions[member]));
        replica.clear_reached_position();
    }
}
