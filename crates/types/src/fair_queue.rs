//! Fair queuing by virtual time. A kernel shares its time by it, and a worker its thread.

use std::{
    collections::{BTreeMap, hash_map::Entry},
    hash::Hash,
};

use rustc_hash::FxHashMap;

/// The records of absent members are pruned once they exceed the present ones by this many.
const MIN_PRUNED_COUNT: usize = 64;

/// A member's position: its virtual time, and a number that orders equal times by arrival.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Position {
    virtual_time: u64,
    sequence: u64,
}

struct Member {
    position: Position,
    /// The queue's virtual time when the member left. `None` while it is present.
    removal_time: Option<u64>,
}

impl Member {
    fn is_present(&self) -> bool {
        self.removal_time.is_none()
    }
}

/// A set whose members get equal shares of a cost that is known only after each turn.
///
/// The first member is the one that has been charged least. A member that joins has no credit for
/// its absence, but precedes those that have had more than their share. One that leaves and returns
/// keeps its debt. Unlike in deficit round robin, a light member need not wait for a whole round.
pub struct FairQueue<K> {
    /// The present members, and the absent ones that may have a debt.
    members: FxHashMap<K, Member>,
    order: BTreeMap<Position, K>,
    /// Where a member without a debt joins.
    virtual_time: u64,
    next_sequence: u64,
    /// `members` is pruned above this length.
    max_record_count: usize,
}

impl<K> Default for FairQueue<K> {
    fn default() -> Self {
        Self {
            members: FxHashMap::default(),
            order: BTreeMap::new(),
            virtual_time: 0,
            next_sequence: 0,
            max_record_count: MIN_PRUNED_COUNT,
        }
    }
}

impl<K: Copy + Eq + Hash> FairQueue<K> {
    pub fn len(&self) -> usize {
        self.order.len()
    }

    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    /// The present members, in the order of their next turns.
    pub fn iter(&self) -> impl Iterator<Item = K> {
        self.order.values().copied()
    }

    pub fn get_first(&self) -> Option<K> {
        self.order.first_key_value().map(|(_, key)| *key)
    }

    /// Returns false if `key` was present.
    pub fn insert(&mut self, key: K) -> bool {
        let mut position =
            Position { virtual_time: self.virtual_time, sequence: self.next_sequence };
        let entry = self.members.entry(key);
        if let Entry::Occupied(entry) = &entry {
            let Member { position: previous, removal_time } = entry.get();
            let Some(removal_time) = *removal_time else { return false };
            // One that returns within its own turn has missed nothing, and so keeps its credit.
            if removal_time == self.virtual_time || previous.virtual_time > self.virtual_time {
                position.virtual_time = previous.virtual_time;
            }
        }
        entry.insert_entry(Member { position, removal_time: None });
        self.next_sequence += 1;
        self.order.insert(position, key);
        true
    }

    /// Returns false if `key` was absent.
    pub fn remove(&mut self, key: K) -> bool {
        let Some(member) = self.members.get_mut(&key).filter(|member| member.is_present()) else {
            return false;
        };
        member.removal_time = Some(self.virtual_time);
        self.order.remove(&member.position);
        true
    }

    /// Adds `cost` to the debt of `key`, which may have left since its turn began.
    pub fn charge(&mut self, key: K, cost: u64) {
        if self.is_empty() {
            return self.clear();
        }
        let Some(member) = self.members.get_mut(&key) else { return };
        let start = member.position;
        member.position =
            Position { virtual_time: start.virtual_time + cost, sequence: self.next_sequence };
        self.next_sequence += 1;
        if member.is_present() {
            self.order.remove(&start);
            self.order.insert(member.position, key);
        }
        // Time passes as if one more member were present. So a member that joins precedes `key`, and
        // an endless series of new members starves no other.
        let share = cost.div_ceil(self.len() as u64 + 1);
        self.virtual_time = self.virtual_time.max(start.virtual_time) + share;
        if self.members.len() > self.max_record_count {
            self.prune_members();
        }
    }

    /// Forgets all members and their debts.
    pub fn clear(&mut self) {
        if !self.is_empty() {
            self.order.clear();
        }
        self.members.clear();
        if self.members.capacity() > 2 * MIN_PRUNED_COUNT {
            self.members.shrink_to_fit();
        }
        (self.virtual_time, self.max_record_count) = (0, MIN_PRUNED_COUNT);
    }

    fn prune_members(&mut self) {
        let now = self.virtual_time;
        self.members.retain(|_, member| member.is_present() || member.position.virtual_time > now);
        self.max_record_count = 2 * self.members.len() + MIN_PRUNED_COUNT;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the member that had the turn.
    fn run_turn(queue: &mut FairQueue<usize>, get_cost: impl Fn(usize) -> u64) -> usize {
        let key = queue.get_first().unwrap();
        queue.charge(key, get_cost(key));
        key
    }

    #[test]
    fn members_get_equal_cost_even_if_they_leave_during_each_turn() {
        let (mut queue, costs, mut totals) = (FairQueue::default(), [1, 10, 1000], [0u64; 3]);
        (0..3).for_each(|key| assert!(queue.insert(key)));
        for _ in 0..100_000 {
            let key = queue.get_first().unwrap();
            assert!(queue.remove(key));
            queue.insert(key);
            queue.charge(key, costs[key]);
            totals[key] += costs[key];
        }
        let (min, max) = (totals.iter().min().unwrap(), totals.iter().max().unwrap());
        assert!(max - min <= 1000, "totals={totals:?}");
    }

    #[test]
    fn new_member_precedes_one_that_has_just_had_its_turn() {
        let mut queue = FairQueue::default();
        queue.insert(0);
        (0..5).for_each(|_| _ = run_turn(&mut queue, |_| 1000));
        queue.insert(1);
        assert_eq!(queue.get_first(), Some(1));
    }

    #[test]
    fn endless_new_members_starve_no_other_and_leave_few_records() {
        let mut queue = FairQueue::default();
        queue.insert(0);
        let (mut new_keys, mut turn_count) = (1.., 0);
        for _ in 0..10_000 {
            while queue.len() < 4 {
                queue.insert(new_keys.next().unwrap());
            }
            match run_turn(&mut queue, |_| 100) {
                0 => turn_count += 1,
                key => assert!(queue.remove(key)),
            }
        }
        assert!(turn_count > 1500, "turn_count={turn_count}");
        assert!(queue.members.len() < 2 * MIN_PRUNED_COUNT);
    }
}
