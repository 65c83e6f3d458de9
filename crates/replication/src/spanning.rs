//! Write sets that span log entries.
//!
//! A leader appends a large write set as a run of [`EntryKind::WriteSetPart`] entries and then an
//! empty write set, in one step. A new leader's first entry has another term, so a run that it
//! inherits without that end is void. Neither the applied index nor the log's base rests within a
//! run, so stored state, snapshots and readers see all of a write set or none.
//! See `journal/design/bounded-entries.md`.

use std::{collections::VecDeque, ops::Range};

use bytes::Bytes;
use vatwork_storage::{EntryKind, LogEntry};

/// The kinds and payloads of the entries that hold `write_set`.
pub(crate) fn split_write_set(
    mut write_set: Bytes,
    max_entry_bytes: usize,
) -> impl Iterator<Item = (EntryKind, Bytes)> {
    let whole = if write_set.len() > max_entry_bytes {
        Bytes::new()
    } else {
        std::mem::take(&mut write_set)
    };
    let parts = std::iter::from_fn(move || {
        let part = write_set.split_to(write_set.len().min(max_entry_bytes.max(1)));
        (!part.is_empty()).then_some((EntryKind::WriteSetPart, part))
    });
    parts.chain([(EntryKind::WriteSet, whole)])
}

/// The write set of the run `parts`, or `None` if the run is void. The next entry has `end_term`.
pub(crate) fn join_parts(parts: &[LogEntry], end_term: u64) -> Option<Bytes> {
    let payloads = Vec::from_iter(parts.iter().map(|part| &part.payload[..]));
    (parts.first()?.term == end_term).then(|| payloads.concat().into())
}

/// The indexes of each run of parts in a log, in order.
#[derive(Clone, Default)]
pub(crate) struct PartRuns(VecDeque<Range<u64>>);

impl PartRuns {
    /// The log's new last entry, at `index`, is a part.
    pub fn push_index(&mut self, index: u64) {
        match self.0.back_mut().filter(|run| run.end == index) {
            Some(run) => run.end += 1,
            None => self.0.push_back(index..index + 1),
        }
    }

    /// The run that contains `index`.
    pub fn find_run(&self, index: u64) -> Option<&Range<u64>> {
        self.0.get(self.0.partition_point(|run| run.end <= index)).filter(|run| run.start <= index)
    }

    pub fn has_part_after(&self, index: u64) -> bool {
        self.0.back().is_some_and(|run| run.end > index + 1)
    }

    pub fn truncate_suffix(&mut self, last_index: u64) {
        self.0.retain_mut(|run| {
            run.end = run.end.min(last_index + 1);
            !run.is_empty()
        });
    }

    pub fn truncate_prefix(&mut self, base_index: u64) {
        self.0.retain_mut(|run| {
            run.start = run.start.max(base_index + 1);
            !run.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_write_set_above_the_limit_is_split() {
        let list_sizes = |byte_count| {
            let entries = split_write_set(vec![1; byte_count].into(), 4);
            Vec::from_iter(entries.map(|(_, payload)| payload.len()))
        };
        assert_eq!([0, 4].map(list_sizes), [[0], [4]]);
        assert_eq!([5, 8].map(list_sizes), [[4, 1, 0], [4, 4, 0]]);
    }

    #[test]
    fn runs_follow_the_truncation_of_the_log() {
        let mut runs = PartRuns::default();
        [2, 3, 4, 6, 7, 8, 10].into_iter().for_each(|index| runs.push_index(index));
        assert_eq!(
            [4, 5, 6].map(|index| runs.find_run(index)),
            [Some(&(2..5)), None, Some(&(6..9))]
        );
        runs.truncate_prefix(2);
        runs.truncate_suffix(7);
        assert_eq!(runs.0, [3..5, 6..8]);
    }
}
