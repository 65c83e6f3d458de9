//! Maps equivalent states to one representative, for a fixed membership in which all replicas vote.
//!
//! No transition then depends on a replica's index, so any permutation of a state has the same
//! behaviours. The signatures only choose the permutation: a tie costs states, never soundness.

use std::hash::BuildHasher;

use itertools::Itertools;
use rustc_hash::FxBuildHasher;

use crate::state::{Group, Replica, ReplicaSet, Role};

const MAX_REPLICA_COUNT: usize = 5;

pub fn find_representative(group: &Group) -> Group {
    let mut group = group.clone();
    iter_replicas(&mut group).for_each(clear_unused_fields);
    let count = group.replicas.len();
    let signatures = compute_signatures(&group);
    let mut old_indexes: [usize; MAX_REPLICA_COUNT] = std::array::from_fn(|index| index);
    old_indexes[..count].sort_by_key(|&index| signatures[index]);
    permute_replicas(&mut group, &old_indexes[..count]);
    group
}

/// The least hash over every permutation. Unlike the representative, it is unique, but slow.
pub fn hash_equivalence_class(group: &Group) -> u64 {
    let (representative, count) = (find_representative(group), group.replicas.len());
    let hashes = (0..count).permutations(count).map(|old_indexes| {
        let mut permuted = representative.clone();
        permute_replicas(&mut permuted, &old_indexes);
        FxBuildHasher.hash_one(permuted)
    });
    hashes.min().unwrap()
}

fn iter_replicas(group: &mut Group) -> impl Iterator<Item = &mut Replica> {
    group.replicas.iter_mut().chain(group.crashed_sender.as_mut().map(|(_, sender)| sender))
}

/// With a fixed membership, a commit index or match index matters only to a leader, and only if it
/// covers an entry of the leader's term. A match index up to the commit index enables no commit.
fn clear_unused_fields(replica: &mut Replica) {
    let Role::Leader { match_indexes } = &mut replica.role else {
        return replica.commit_index = 0;
    };
    let inherited_count = replica.log.partition_point(|entry| entry.term < replica.term);
    if replica.commit_index <= inherited_count {
        replica.commit_index = 0;
    }
    let last_unused_index = inherited_count.max(replica.commit_index) as u8;
    *match_indexes = match_indexes.map(|index| if index > last_unused_index { index } else { 0 });
}

/// Hashes each replica's own fields and its relations to the others, but no index.
fn compute_signatures(group: &Group) -> [u64; MAX_REPLICA_COUNT] {
    let mut own_hashes = [0; MAX_REPLICA_COUNT];
    for (index, replica) in group.replicas.iter().enumerate() {
        own_hashes[index] = FxBuildHasher.hash_one((
            (replica.term, std::mem::discriminant(&replica.role), replica.commit_index),
            (&replica.log, &replica.overwritten_log, replica.required_position),
            (replica.is_recovering, replica.was_rolled_back),
            replica.query.map(|query| (query.highest_term, query.last_positions[0])),
            group.crashed_sender.as_ref().is_some_and(|(sender, _)| *sender == index),
        ));
    }
    let mut signatures = own_hashes;
    for (index, replica) in group.replicas.iter().enumerate() {
        for peer in 0..group.replicas.len() {
            let relation = (own_hashes[index], own_hashes[peer], get_relation(replica, peer));
            let hash = FxBuildHasher.hash_one((relation, index == peer));
            // The hasher is nearly linear, so a plain sum would confuse different relations.
            let hash = hash.wrapping_mul(hash >> 32);
            signatures[index] = signatures[index].wrapping_add(hash);
            signatures[peer] = signatures[peer].wrapping_add(hash.rotate_left(32));
        }
    }
    signatures
}

/// Everything that `replica` records about `peer`.
fn get_relation(replica: &Replica, peer: usize) -> (bool, u8, Option<(bool, bool)>) {
    let response = match replica.role {
        Role::Follower => 0,
        Role::Candidate { votes } => votes.contains(peer).into(),
        Role::Leader { match_indexes } => match_indexes[peer],
    };
    let answer = replica
        .query
        .map(|query| (query.responders.contains(peer), query.restarted.contains(peer)));
    (replica.vote == Some(peer as u8), response, answer)
}

/// The replica at `old_indexes[i]` moves to index `i`.
fn permute_replicas(group: &mut Group, old_indexes: &[usize]) {
    let map_index = |old| old_indexes.iter().position(|&index| index == old).unwrap();
    let map_set = |set: ReplicaSet| {
        let members = (0..old_indexes.len()).filter(|&new| set.contains(old_indexes[new]));
        members.fold(ReplicaSet::default(), ReplicaSet::with)
    };
    for replica in iter_replicas(group) {
        replica.vote = replica.vote.map(|vote| map_index(vote.into()) as u8);
        match &mut replica.role {
            Role::Follower => {}
            Role::Candidate { votes } => *votes = map_set(*votes),
            Role::Leader { match_indexes } => {
                let get_match =
                    |new| old_indexes.get(new).map_or(0, |&old: &usize| match_indexes[old]);
                *match_indexes = std::array::from_fn(get_match);
            }
        }
        if let Some(query) = &mut replica.query {
            query.responders = map_set(query.responders);
            query.restarted = map_set(query.restarted);
        }
    }
    if let Some((sender, _)) = &mut group.crashed_sender {
        *sender = map_index(*sender);
    }
    group.replicas =
        old_indexes.iter().map(|&old| std::mem::take(&mut group.replicas[old])).collect();
}
