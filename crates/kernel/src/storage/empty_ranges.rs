//! Key ranges of collections in which a scan found a long run of deleted rows and no live one.
//!
//! Later scans skip them, so a collection that is consumed from its front does not cross the same
//! deleted rows again. They are only a cache. See `journal/design/bounded-scans.md`.

use std::{collections::BTreeMap, ops::Bound};

use super::{Key, schema::ElementKey};

const MAX_RANGE_COUNT: usize = 1024;

/// The end of each range, by its start. The ranges are disjoint and contain no stored element.
#[derive(Default)]
pub struct EmptyRanges(BTreeMap<Vec<u8>, Vec<u8>>);

impl EmptyRanges {
    fn find_last_starting_by(&self, key: &[u8]) -> Option<(&Vec<u8>, &Vec<u8>)> {
        self.0.range::<[u8], _>((Bound::Unbounded, Bound::Included(key))).next_back()
    }

    /// The end of the range that contains `key`.
    pub fn find_end(&self, key: &[u8]) -> Option<&Vec<u8>> {
        self.find_last_starting_by(key).map(|(_, end)| end).filter(|end| key < &end[..])
    }

    /// Adds a range, and merges it with those that it touches.
    pub fn add_range(&mut self, start: &[u8], end: &[u8]) {
        let preceding = self.find_last_starting_by(start).filter(|(_, end)| start <= &end[..]);
        let start = preceding.map_or(start, |(start, _)| start).to_vec();
        let merged = self.0.extract_if(start.clone()..=end.to_vec(), |_, _| true);
        let end = merged.map(|(_, end)| end).fold(end.to_vec(), Ord::max);
        self.insert_range(start, end);
    }

    /// Must be called for every element that is stored.
    pub fn remove_key(&mut self, key: &ElementKey) {
        if self.0.is_empty() {
            return;
        }
        let key = key.to_bytes();
        if let Some((start, end)) = self.find_last_starting_by(&key).filter(|(_, end)| key < **end)
        {
            let (start, end) = (start.clone(), end.clone());
            self.0.remove(&start);
            self.insert_range([&key[..], &[0]].concat(), end);
            self.insert_range(start, key);
        }
    }

    fn insert_range(&mut self, start: Vec<u8>, end: Vec<u8>) {
        if self.0.len() >= MAX_RANGE_COUNT {
            self.0.clear();
        }
        self.0.extend((start < end).then_some((start, end)));
    }
}

#[cfg(test)]
mod tests {
    use proptest::{prelude::*, test_runner::RngSeed};

    use super::*;
    use crate::{identity::HolderId, names::get_root_name};

    fn create_key(index: u8) -> ElementKey {
        ElementKey(HolderId::KERNEL, 0, get_root_name(HolderId::KERNEL), vec![index])
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn ranges_hold_exactly_the_keys_added_since_their_last_removal(
            operations in prop::collection::vec((0..24u8, 0..8u8), 0..40),
        ) {
            let (mut ranges, mut is_empty) = (EmptyRanges::default(), [false; 32]);
            for (start, length) in operations {
                if length < 3 {
                    ranges.remove_key(&create_key(start));
                    is_empty[usize::from(start)] = false;
                } else {
                    let end = start + length;
                    ranges.add_range(&create_key(start).to_bytes(), &create_key(end).to_bytes());
                    is_empty[start.into()..end.into()].fill(true);
                }
                for (index, expected) in (0..).zip(is_empty) {
                    assert_eq!(ranges.find_end(&create_key(index).to_bytes()).is_some(), expected);
                }
            }
        }
    }
}
