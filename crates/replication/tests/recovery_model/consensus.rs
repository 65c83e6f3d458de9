//! The transitions of plain Raft. `None` means that an action is not enabled.

use crate::{
    model::RecoveryModel,
    recovery::Rule,
    state::{Entry, Group, Replica, ReplicaSet, Role},
};

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl RecoveryModel {
    pub fn grant_vote(group: &mut Group, voter: usize, sender: (usize, &Replica)) -> Option<()> {
        let (candidate, request) = sender;
        let replica = &mut group.replicas[voter];
        require(!replica.is_recovering)?;
        replica.observe_term(request.term);
        let required_position = replica.get_last_position().max(replica.required_position);
        if replica.vote.is_none_or(|vote| vote == candidate as u8)
            && request.get_last_position() >= required_position
        {
            replica.vote = Some(candidate as u8);
            if let Replica { term, role: Role::Candidate { votes }, .. } =
                &mut group.replicas[candidate]
                && *term == request.term
            {
                *votes = votes.with(voter);
            }
        }
        Some(())
    }

    pub fn become_leader(&self, group: &mut Group, index: usize) -> Option<()> {
        let replica = &mut group.replicas[index];
        let Role::Candidate { votes } = replica.role else { return None };
        require(votes.is_majority_of(self.get_voters(replica)))?;
        replica.role = Role::Leader { match_indexes: [0; 5] };
        if replica.log.len() < self.max_log_length {
            replica.log.push(Entry { term: replica.term, membership: None });
        }
        group.has_duplicate_leader |= group.elected_terms & (1 << replica.term) != 0;
        group.elected_terms |= 1 << replica.term;
        Some(())
    }

    pub fn append_entries(
        &self,
        group: &mut Group,
        follower: usize,
        (leader, request): (usize, &Replica),
        last_index: usize,
    ) -> Option<()> {
        let replica = &mut group.replicas[follower];
        require(!replica.is_recovering || self.rule == Rule::AcknowledgeWhileRecovering)?;
        replica.observe_term(request.term);
        replica.role = Role::Follower;
        let entries = &request.log[..last_index];
        if !replica.log.starts_with(entries) {
            let previous_log = std::mem::replace(&mut replica.log, entries.to_vec());
            if !entries.starts_with(&previous_log) && group.rollback_count < self.max_rollbacks {
                replica.overwritten_log = previous_log;
            }
        }
        replica.commit_index = replica.commit_index.max(request.commit_index.min(last_index));
        group.has_conflicting_commit |= replica.commit_index > replica.log.len();
        replica.clear_reached_position();
        if let Replica { term, role: Role::Leader { match_indexes }, .. } =
            &mut group.replicas[leader]
            && *term == request.term
        {
            match_indexes[follower] = match_indexes[follower].max(last_index as u8);
        }
        Some(())
    }

    pub fn commit_entries(&self, group: &mut Group, leader: usize, index: usize) -> Option<()> {
        let replica = &mut group.replicas[leader];
        let Role::Leader { match_indexes } = replica.role else { return None };
        let holders = (0..self.replica_count)
            .filter(|&follower| match_indexes[follower] as usize >= index)
            .fold(ReplicaSet::default().with(leader), ReplicaSet::with);
        require(replica.log[index - 1].term == replica.term)?;
        require(holders.is_majority_of(self.get_voters(replica)))?;
        replica.commit_index = index;
        let entries = &replica.log[..index];
        if entries.starts_with(&group.committed_log) {
            group.committed_log = entries.to_vec();
        }
        group.has_conflicting_commit |= !group.committed_log.starts_with(entries);
        if !self.get_voters(replica).contains(leader) {
            replica.role = Role::Follower;
        }
        Some(())
    }
}
