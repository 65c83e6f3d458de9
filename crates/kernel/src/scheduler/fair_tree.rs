//! Fair queuing along spawn ancestry, so that spawning gains no share.

use std::{collections::BTreeMap, hash::Hash};

use vatwork_types::{ComponentId, fair_queue::FairQueue};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Member<K> {
    Leaf(K),
    Descendants(ComponentId),
}

/// Among siblings, each leaf gets one share, and so do all descendants of each sibling together.
///
/// The [`owners`](crate::trees::Owners) of a leaf must be the same in every call.
pub struct FairTree<K> {
    members: FairQueue<Member<K>>,
    /// Never empty.
    descendants: BTreeMap<ComponentId, Self>,
    leaf_count: usize,
}

impl<K> Default for FairTree<K> {
    fn default() -> Self {
        Self { members: FairQueue::default(), descendants: BTreeMap::new(), leaf_count: 0 }
    }
}

impl<K: Copy + Eq + Hash> FairTree<K> {
    #[cfg(test)]
    pub fn len(&self) -> usize {
        self.leaf_count
    }

    pub fn is_empty(&self) -> bool {
        self.leaf_count == 0
    }

    pub fn has_descendants(&self, root: ComponentId) -> bool {
        self.descendants.contains_key(&root)
    }

    /// Returns false if `leaf` was present.
    pub fn insert(&mut self, leaf: K, owners: &[ComponentId]) -> bool {
        let is_new = match owners.split_first() {
            None => self.members.insert(Member::Leaf(leaf)),
            Some((&root, owners)) => {
                let tree = self.descendants.entry(root).or_insert_with(|| {
                    self.members.insert(Member::Descendants(root));
                    Self::default()
                });
                tree.insert(leaf, owners)
            }
        };
        self.leaf_count += usize::from(is_new);
        is_new
    }

    /// Returns false if `leaf` was absent.
    pub fn remove(&mut self, leaf: K, owners: &[ComponentId]) -> bool {
        let was_present = match owners.split_first() {
            None => self.members.remove(Member::Leaf(leaf)),
            Some((root, owners)) => {
                let Some(tree) = self.descendants.get_mut(root) else { return false };
                let was_present = tree.remove(leaf, owners);
                if tree.is_empty() {
                    self.descendants.remove(root);
                    self.members.remove(Member::Descendants(*root));
                }
                was_present
            }
        };
        self.leaf_count -= usize::from(was_present);
        was_present
    }

    /// The leaves, in an order that depends only on the calls so far.
    pub fn iter(&self) -> impl Iterator<Item = K> {
        self.members.iter().flat_map(|member| {
            let (leaf, descendants): (_, Option<Box<dyn Iterator<Item = K> + '_>>) = match member {
                Member::Leaf(leaf) => (Some(leaf), None),
                Member::Descendants(root) => (None, Some(Box::new(self.descendants[&root].iter()))),
            };
            leaf.into_iter().chain(descendants.into_iter().flatten())
        })
    }

    /// Forgets all leaves and their debts.
    pub fn clear(&mut self) {
        self.members.clear();
        self.descendants.clear();
        self.leaf_count = 0;
    }

    pub fn get_first(&self) -> Option<K> {
        match self.members.get_first()? {
            Member::Leaf(leaf) => Some(leaf),
            Member::Descendants(root) => self.descendants[&root].get_first(),
        }
    }

    /// Charges `leaf`, which may have left since its turn began, and each of its owners.
    pub fn charge(&mut self, leaf: K, owners: &[ComponentId], cost: u64) {
        let Some((root, owners)) = owners.split_first() else {
            return self.members.charge(Member::Leaf(leaf), cost);
        };
        self.members.charge(Member::Descendants(*root), cost);
        if let Some(tree) = self.descendants.get_mut(root) {
            tree.charge(leaf, owners, cost);
        }
    }

    /// Returns the first leaf, for turns that all cost the same.
    pub fn select_next(&mut self) -> Option<K> {
        const TURN_COST: u64 = 1 << 16;
        let member = self.members.get_first()?;
        self.members.charge(member, TURN_COST);
        match member {
            Member::Leaf(leaf) => Some(leaf),
            Member::Descendants(root) => self.descendants.get_mut(&root)?.select_next(),
        }
    }
}

#[cfg(test)]
mod tests {
    use vatwork_types::ShardId;

    use super::*;
    use crate::identity::HolderId;

    #[test]
    fn descendants_have_one_share_at_each_level() {
        let owners = [100, 101]
            .map(|counter| HolderId { counter, ..HolderId::KERNEL }.to_component(ShardId(1)));
        let get_owners = |leaf: usize| &owners[..leaf.min(2)];
        let mut tree = FairTree::default();
        (0..12).for_each(|leaf| assert!(tree.insert(leaf, get_owners(leaf))));

        let mut turn_counts = [0; 12];
        for _ in 0..40 {
            let leaf = tree.get_first().unwrap();
            tree.charge(leaf, get_owners(leaf), 1000);
            turn_counts[leaf] += 1;
        }
        assert_eq!(turn_counts, [20, 10, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1]);

        (1..12).for_each(|leaf| assert!(tree.remove(leaf, get_owners(leaf))));
        assert!(!tree.remove(1, get_owners(1)));
        assert_eq!((tree.len(), tree.members.len()), (1, 1));
    }
}
