//! Holders that take turns by their ancestry, so that spawning gains no share of the turns.

use std::collections::BTreeMap;

use vatwork_types::ComponentId;

use super::RoundRobin;
use crate::identity::HolderId;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Member {
    Holder(HolderId),
    Descendants(ComponentId),
}

/// Among siblings, each holder gets one turn, and so do all descendants of each together.
///
/// The [`owners`](crate::trees::Owners) of a holder must be the same in every call.
#[derive(Default)]
pub struct FairQueue {
    turns: RoundRobin<Member>,
    /// Never empty.
    descendants: BTreeMap<ComponentId, FairQueue>,
    holder_count: usize,
}

impl FairQueue {
    pub fn len(&self) -> usize {
        self.holder_count
    }

    pub fn is_empty(&self) -> bool {
        self.holder_count == 0
    }

    /// Returns false if `holder` was present.
    pub fn insert(&mut self, holder: HolderId, owners: &[ComponentId]) -> bool {
        let is_new = match owners.split_first() {
            None => self.turns.insert(Member::Holder(holder)),
            Some((&root, owners)) => {
                let queue = self.descendants.entry(root).or_insert_with(|| {
                    self.turns.insert(Member::Descendants(root));
                    Self::default()
                });
                queue.insert(holder, owners)
            }
        };
        self.holder_count += usize::from(is_new);
        is_new
    }

    /// Returns false if `holder` was absent.
    pub fn remove(&mut self, holder: HolderId, owners: &[ComponentId]) -> bool {
        let was_present = match owners.split_first() {
            None => self.turns.remove(&Member::Holder(holder)),
            Some((root, owners)) => {
                let Some(queue) = self.descendants.get_mut(root) else { return false };
                let was_present = queue.remove(holder, owners);
                if queue.is_empty() {
                    self.descendants.remove(root);
                    self.turns.remove(&Member::Descendants(*root));
                }
                was_present
            }
        };
        self.holder_count -= usize::from(was_present);
        was_present
    }

    pub fn select_next(&mut self) -> Option<HolderId> {
        match self.turns.select_next()? {
            Member::Holder(holder) => Some(holder),
            Member::Descendants(root) => self.descendants.get_mut(&root)?.select_next(),
        }
    }

    /// The turns of the queue for each turn of a holder with `owners`, while it stays as it is.
    pub fn get_period(&self, owners: &[ComponentId]) -> u64 {
        let inner_period = owners
            .split_first()
            .and_then(|(root, owners)| Some(self.descendants.get(root)?.get_period(owners)));
        inner_period.unwrap_or(1).saturating_mul(self.turns.len() as u64)
    }
}

#[cfg(test)]
mod tests {
    use vatwork_types::ShardId;

    use super::*;

    fn get_holder(counter: u64) -> HolderId {
        HolderId { counter, ..HolderId::KERNEL }
    }

    #[test]
    fn descendants_share_one_turn_at_each_level() {
        let owners = [100, 101].map(|counter| get_holder(counter).to_component(ShardId(1)));
        let mut queue = FairQueue::default();
        queue.insert(get_holder(0), &[]);
        queue.insert(get_holder(1), &owners[..1]);
        (2..12).for_each(|counter| assert!(queue.insert(get_holder(counter), &owners)));
        assert_eq!([0, 1, 2].map(|depth| queue.get_period(&owners[..depth])), [2, 4, 40]);

        let mut turn_counts = [0; 12];
        (0..40).for_each(|_| turn_counts[queue.select_next().unwrap().counter as usize] += 1);
        assert_eq!(turn_counts, [20, 10, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1]);

        (2..12).for_each(|counter| assert!(queue.remove(get_holder(counter), &owners)));
        assert!(queue.remove(get_holder(1), &owners[..1]));
        assert!(!queue.remove(get_holder(1), &owners[..1]));
        assert_eq!((queue.len(), queue.get_period(&[])), (1, 1));
    }
}
