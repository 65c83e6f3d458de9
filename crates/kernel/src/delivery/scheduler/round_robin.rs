//! A set whose members take turns.

use std::{collections::BTreeMap, ops::Bound};

/// Members that join within this many turns of a round's start, beyond its length, are part of it.
const ADMISSION_TURN_COUNT: u64 = 64;

/// Serves its members in cyclic order. A round stops admitting new members after a while, so they
/// cannot keep it from returning to the first.
pub struct RoundRobin<T> {
    /// With the value of `turn` when each joined.
    members: BTreeMap<T, u64>,
    previous: Option<T>,
    turn: u64,
    /// A member that joined after this turn waits for the next round.
    last_admission_turn: u64,
}

impl<T> Default for RoundRobin<T> {
    fn default() -> Self {
        Self {
            members: BTreeMap::new(),
            previous: None,
            turn: 0,
            last_admission_turn: ADMISSION_TURN_COUNT,
        }
    }
}

impl<T: Copy + Ord> RoundRobin<T> {
    pub fn len(&self) -> usize {
        self.members.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = T> {
        self.members.keys().copied()
    }

    pub fn is_empty(&self) -> bool {
        self.members.is_empty()
    }

    /// Returns false if `member` was present.
    pub fn insert(&mut self, member: T) -> bool {
        let length = self.members.len();
        self.members.entry(member).or_insert(self.turn);
        self.members.len() > length
    }

    /// Returns false if `member` was absent.
    pub fn remove(&mut self, member: &T) -> bool {
        self.members.remove(member).is_some()
    }

    pub fn select_next(&mut self) -> Option<T> {
        let is_admitted = |(_, turn): &(&T, &u64)| **turn <= self.last_admission_turn;
        // Most queues have at most one member, which needs no search.
        let next = if self.members.len() <= 1 {
            let first = self.members.first_key_value();
            first.filter(|(member, _)| Some(**member) > self.previous).filter(is_admitted)
        } else {
            let start = self.previous.map_or(Bound::Unbounded, Bound::Excluded);
            self.members.range((start, Bound::Unbounded)).find(is_admitted)
        };
        let (member, _) = next.or_else(|| {
            self.last_admission_turn = self.turn + self.members.len() as u64 + ADMISSION_TURN_COUNT;
            self.members.first_key_value()
        })?;
        self.turn += 1;
        self.previous = Some(*member);
        self.previous
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn members_that_keep_joining_ahead_of_the_cursor_do_not_starve_the_first() {
        let mut queue = RoundRobin::default();
        queue.insert(0);
        assert_eq!(queue.select_next(), Some(0));
        let turn_count = (1..1000).position(|turn| {
            queue.insert(2 * turn);
            queue.insert(2 * turn + 1);
            queue.select_next() == Some(0)
        });
        assert!(turn_count.is_some_and(|count| count as u64 <= 2 * ADMISSION_TURN_COUNT));
    }
}
