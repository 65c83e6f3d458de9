//! The actions of Raft with rolled-back disks, recovery and single-step membership changes.
//!
//! As in raft-rs, a membership takes effect on a replica when it learns of the commit. A response
//! is recorded by the requester at once and used in a later step, which models any delay. Match
//! indexes are never reset, which models acknowledgements that arrive after their sender's crash.

use stateright::{Model, Property};

use crate::{
    recovery::Rule,
    state::{Entry, Group, Membership, Position, Replica, ReplicaSet, Role},
};

/// The names of the properties. A path ends at its first violation of either.
pub const UNIQUE_LEADERS: &str = "a term has at most one leader";
pub const CONSISTENT_COMMITS: &str = "all commits agree";

#[derive(Clone, Copy, Debug)]
pub struct RecoveryModel {
    pub rule: Rule,
    /// Replicas beyond `voter_count` start as learners.
    pub replica_count: usize,
    pub voter_count: usize,
    pub max_term: u8,
    pub max_log_length: usize,
    /// Per log.
    pub max_membership_changes: usize,
    /// Restarts with an intact disk, and repeated queries.
    pub max_restarts: u8,
    pub max_rollbacks: u8,
    /// Rollbacks of replicas that have not caught up yet.
    pub max_concurrent_rollbacks: usize,
}

/// Each action names the replica that performs it first. A `sender` of `None` is the crashed one.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Campaign(usize),
    Vote { replica: usize, sender: Option<usize> },
    BecomeLeader(usize),
    Propose(usize, Option<Membership>),
    Append { replica: usize, sender: Option<usize>, last_index: usize },
    Commit { leader: usize, index: usize },
    Restart { replica: usize, log_length: usize },
    RollBack { replica: usize, log_length: usize, restores_overwritten_log: bool },
    RepeatQuery(usize),
    ReceiveAnswer { replica: usize, responder: usize },
}

fn get_sender(group: &Group, sender: Option<usize>) -> Option<(usize, &Replica)> {
    match sender {
        Some(index) => Some((index, &group.replicas[index])),
        None => group.crashed_sender.as_ref().map(|(index, replica)| (*index, replica)),
    }
}

impl RecoveryModel {
    pub fn get_membership(&self, replica: &Replica, max_index: usize) -> (Position, Membership) {
        let voters = ReplicaSet::from_count(self.voter_count);
        let initial = (Position::default(), Membership { voters, demoted: ReplicaSet::default() });
        let mut memberships = replica.iter_memberships();
        memberships.rfind(|(position, _)| position.index as usize <= max_index).unwrap_or(initial)
    }

    pub fn get_voters(&self, replica: &Replica) -> ReplicaSet {
        self.get_membership(replica, replica.commit_index).1.voters
    }

    fn list_leader_actions(&self, index: usize, leader: &Replica, actions: &mut Vec<Action>) {
        let uncommitted = leader.commit_index + 1..=leader.log.len();
        actions.extend(uncommitted.map(|last| Action::Commit { leader: index, index: last }));
        if leader.log.len() >= self.max_log_length {
            return;
        }
        actions.push(Action::Propose(index, None));

        let (position, Membership { voters, demoted }) = self.get_membership(leader, usize::MAX);
        let committed_term = leader.log[..leader.commit_index].last().map_or(1, |entry| entry.term);
        if committed_term != leader.term
            || position.index as usize > leader.commit_index
            || leader.iter_memberships().count() >= self.max_membership_changes
        {
            return;
        }
        let empty_set = ReplicaSet::default();
        let mut propose = |voters, demoted| {
            actions.push(Action::Propose(index, Some(Membership { voters, demoted })));
        };
        if demoted != empty_set {
            propose(voters, empty_set);
        }
        for other in (0..self.replica_count).filter(|&other| other != index) {
            if !voters.contains(other) {
                propose(voters.with(other), empty_set);
            } else if voters.len() > 2 {
                propose(voters.without(other), empty_set.with(other));
            }
        }
    }

    fn list_requests(&self, group: &Group, sender: Option<usize>, actions: &mut Vec<Action>) {
        let Some((sender_index, source)) = get_sender(group, sender) else { return };
        for (replica, receiver) in group.replicas.iter().enumerate() {
            if replica == sender_index || receiver.term > source.term {
                continue;
            }
            match source.role {
                Role::Follower => {}
                Role::Candidate { .. } => actions.push(Action::Vote { replica, sender }),
                Role::Leader { .. } => {
                    actions.extend((0..=source.log.len()).map(|last_index| Action::Append {
                        replica,
                        sender,
                        last_index,
                    }))
                }
            }
        }
    }

    /// A group that began with one voter tolerates no rollback until a second holds every commit.
    fn has_grown(&self, group: &Group) -> bool {
        let Some(membership) = group.committed_log.iter().rev().find_map(|entry| entry.membership)
        else {
            return self.voter_count > 1;
        };
        let holders = group.replicas.iter().enumerate().filter(|&(index, replica)| {
            membership.voters.contains(index) && replica.log.starts_with(&group.committed_log)
        });
        self.voter_count > 1 || holders.count() > 1
    }

    fn list_faults(&self, group: &Group, replica: usize, actions: &mut Vec<Action>) {
        let state = &group.replicas[replica];
        if group.restart_count < self.max_restarts {
            // A leader sends entries before it syncs them, so it can lose the uncommitted ones.
            let synced_length = match state.role {
                Role::Leader { .. } => state.log.partition_point(|entry| entry.term < state.term),
                _ => state.log.len(),
            };
            let lengths = synced_length.max(state.commit_index)..=state.log.len();
            actions.extend(lengths.map(|log_length| Action::Restart { replica, log_length }));
            if !state.is_caught_up() && state.query.is_none() {
                actions.push(Action::RepeatQuery(replica));
            }
        }
        let failed_replicas = group
            .replicas
            .iter()
            .enumerate()
            .filter(|&(index, other)| index != replica && other.was_rolled_back);
        if group.rollback_count < self.max_rollbacks
            && failed_replicas.count() < self.max_concurrent_rollbacks
            && self.has_grown(group)
        {
            let logs = [(false, 0..=state.log.len()), (true, 1..=state.overwritten_log.len())];
            for (restores_overwritten_log, lengths) in logs {
                actions.extend(lengths.map(|log_length| Action::RollBack {
                    replica,
                    log_length,
                    restores_overwritten_log,
                }));
            }
        }
    }

    fn can_campaign(&self, index: usize, replica: &Replica) -> bool {
        replica.term < self.max_term
            && !replica.is_recovering
            && replica.is_caught_up()
            && !matches!(replica.role, Role::Leader { .. })
            && self.get_voters(replica).contains(index)
    }
}

impl Model for RecoveryModel {
    type State = Group;
    type Action = Action;

    /// Replica 0 leads term 1, and every log is empty.
    fn init_states(&self) -> Vec<Group> {
        let follower = Replica { term: 1, vote: Some(0), ..Replica::default() };
        let mut replicas = vec![follower; self.replica_count];
        replicas[0].role = Role::Leader { match_indexes: [0; 5] };
        vec![Group { replicas, elected_terms: 1 << 1, ..Group::default() }]
    }

    fn actions(&self, group: &Group, actions: &mut Vec<Action>) {
        if !group.is_safe() {
            return;
        }
        self.list_requests(group, None, actions);
        for (index, replica) in group.replicas.iter().enumerate() {
            match replica.role {
                Role::Follower => {}
                Role::Candidate { .. } => actions.push(Action::BecomeLeader(index)),
                Role::Leader { .. } => self.list_leader_actions(index, replica, actions),
            }
            if self.can_campaign(index, replica) {
                actions.push(Action::Campaign(index));
            }
            self.list_requests(group, Some(index), actions);
            self.list_faults(group, index, actions);
            let Some(query) = replica.query else { continue };
            actions.extend(
                (0..self.replica_count)
                    .filter(|&responder| !query.responders.contains(responder))
                    .map(|responder| Action::ReceiveAnswer { replica: index, responder }),
            );
        }
    }

    fn next_state(&self, previous: &Group, action: Action) -> Option<Group> {
        let mut group = previous.clone();
        match action {
            Action::Campaign(index) => {
                let replica = &mut group.replicas[index];
                (replica.term, replica.vote) = (replica.term + 1, Some(index as u8));
                replica.role = Role::Candidate { votes: ReplicaSet::default().with(index) };
            }
            Action::Vote { replica, sender } => {
                Self::grant_vote(&mut group, replica, get_sender(previous, sender)?)?;
            }
            Action::BecomeLeader(index) => self.become_leader(&mut group, index)?,
            Action::Propose(index, membership) => {
                let leader = &mut group.replicas[index];
                leader.log.push(Entry { term: leader.term, membership });
            }
            Action::Append { replica, sender, last_index } => {
                let sender = get_sender(previous, sender)?;
                self.append_entries(&mut group, replica, sender, last_index)?;
            }
            Action::Commit { leader, index } => self.commit_entries(&mut group, leader, index)?,
            Action::Restart { replica, log_length } => {
                group.restart_count += 1;
                let mut disk = previous.replicas[replica].clone();
                disk.log.truncate(log_length);
                (disk.role, disk.required_position) = Default::default();
                self.restart_replica(&mut group, replica, disk);
            }
            Action::RollBack { replica, log_length, restores_overwritten_log } => {
                let Replica { log, overwritten_log, .. } = &previous.replicas[replica];
                let log = if restores_overwritten_log { overwritten_log } else { log };
                self.roll_back_disk(&mut group, replica, &log[..log_length]);
            }
            Action::RepeatQuery(index) => {
                group.restart_count += 1;
                self.start_query(&mut group.replicas[index], index);
            }
            Action::ReceiveAnswer { replica, responder } => {
                let answer = (responder, &previous.replicas[responder]);
                self.receive_answer(&mut group.replicas[replica], replica, answer);
            }
        }
        (group != *previous).then_some(group)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(UNIQUE_LEADERS, |_, group: &Group| !group.has_duplicate_leader),
            Property::always(CONSISTENT_COMMITS, |_, group: &Group| !group.has_conflicting_commit),
        ]
    }
}
