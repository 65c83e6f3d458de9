//! Lets a manual session release a name before it discards the results that mention it.
//!
//! The kernel ignores such a release, since the client may not have read those results. It is
//! therefore repeated once they are discarded, unless the name has arrived again.

use std::{collections::BTreeMap, ops::Range};

use rustc_hash::FxHashMap;
use vatwork_abi::LocalName;

#[derive(Default)]
pub(crate) struct DeferredReleases {
    /// The occurrences in the results that have been read and not discarded, by kernel sequence.
    results: BTreeMap<u64, Vec<LocalName>>,
    uses: FxHashMap<LocalName, NameUse>,
}

#[derive(Default)]
struct NameUse {
    occurrence_count: usize,
    is_released: bool,
}

impl DeferredReleases {
    /// The application receives `name`, from the result of `sequence` if that has a number.
    pub fn record_arrival(&mut self, name: LocalName, sequence: Option<u64>) {
        if let Some(sequence) = sequence {
            self.results.entry(sequence).or_default().push(name);
            self.uses.entry(name).or_default().occurrence_count += 1;
        }
        self.uses.entry(name).and_modify(|name_use| name_use.is_released = false);
    }

    pub fn record_release(&mut self, name: LocalName) {
        self.uses.entry(name).and_modify(|name_use| name_use.is_released = true);
    }

    /// Returns the names to release again. `sequences` must not be reversed.
    pub fn record_discard(&mut self, sequences: Range<u64>) -> Vec<LocalName> {
        let mut released_names = Vec::new();
        for name in self.results.extract_if(sequences, |_, _| true).flat_map(|(_, names)| names) {
            let name_use = self.uses.get_mut(&name).expect("each occurrence is counted");
            name_use.occurrence_count -= 1;
            if name_use.occurrence_count == 0 {
                released_names.extend(name_use.is_released.then_some(name));
                self.uses.remove(&name);
            }
        }
        released_names
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn release_is_repeated_after_the_last_discard_unless_the_name_arrived_again() {
        let [released, imported, held] =
            ["object:1.1", "object:1.2", "object:1.3"].map(|text| text.parse().unwrap());
        let mut releases = DeferredReleases::default();
        for (name, sequence) in [(released, 1), (released, 2), (imported, 2), (held, 2)] {
            releases.record_arrival(name, Some(sequence));
        }
        releases.record_release(released);
        releases.record_release(imported);
        releases.record_arrival(imported, None);
        assert_eq!(releases.record_discard(1..2), []);
        assert_eq!(releases.record_discard(0..9), [released]);
        assert!(releases.uses.is_empty() && releases.results.is_empty());
    }
}
