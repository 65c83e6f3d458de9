//! The net effect of consecutive writes, on top of the rows below them.

use std::{cell::Cell, ops::ControlFlow};

use super::{
    RowVisitor, StateReader, Write, WriteSet,
    row_map::{HashedKey, RowKind, RowMap},
};

/// Estimated memory of a row apart from its key and value.
const ROW_OVERHEAD_BYTES: usize = 64;
/// Reads search the deleted ranges linearly, so each counts as this much.
const RANGE_OVERHEAD_BYTES: usize = 32 << 10;
/// The deletions in one buffer that a bounded scan crosses.
const MAX_SKIPPED_DELETION_COUNT: usize = 512;

/// Writes that hide the rows below them. A row is newer than every deleted range that contains it.
#[derive(Default)]
pub struct WriteBuffer {
    rows: RowMap,
    deleted_ranges: Vec<(Vec<u8>, Vec<u8>)>,
    range_key_bytes: usize,
}

impl WriteBuffer {
    /// Approximate size of [`Self::to_write_set`]. It is 0 exactly when that is empty.
    pub fn get_payload_bytes(&self) -> usize {
        self.rows.len() + self.rows.get_payload_bytes() + self.range_key_bytes
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        self.get_payload_bytes()
            + ROW_OVERHEAD_BYTES * self.rows.len()
            + RANGE_OVERHEAD_BYTES * self.deleted_ranges.len()
    }

    /// A deletion cancels an insertion, and leaves nothing to write.
    pub fn add_write(&mut self, write: Write<'_>) {
        self.merge_write(write, true);
    }

    /// Adds the writes of `newer` to a buffer that the rows below may come to include in part, so a
    /// deletion cancels nothing.
    pub fn append_buffer(&mut self, newer: &Self) {
        newer.iter_writes().for_each(|write| self.merge_write(write, false));
    }

    fn merge_write(&mut self, write: Write<'_>, cancels_insertions: bool) {
        let (kind, key, value) = match write {
            Write::Insert { key, value } => (RowKind::Insert, key, value),
            Write::Put { key, value } => (RowKind::Put, key, value),
            Write::Delete { key } => (RowKind::Delete, key, &[][..]),
            Write::DeleteRange { start, end } => return self.delete_range(start, end),
        };
        self.rows.write_row(key.into(), value, |previous_kind| match (previous_kind, kind) {
            (None, _) => Some(kind),
            (Some(RowKind::Insert), RowKind::Delete) if cancels_insertions => None,
            (Some(_), RowKind::Delete) => Some(RowKind::Delete),
            (Some(RowKind::Insert), _) => Some(RowKind::Insert),
            (Some(_), _) => Some(RowKind::Put),
        });
    }

    fn delete_range(&mut self, start: &[u8], end: &[u8]) {
        if start < end {
            self.rows.remove_range(start, end);
            self.range_key_bytes += start.len() + end.len();
            self.deleted_ranges.push((start.to_vec(), end.to_vec()));
        }
    }

    /// Removes every write, and keeps a bounded amount of memory for later ones.
    pub fn clear(&mut self) {
        self.rows.clear();
        (self.deleted_ranges, self.range_key_bytes) = (Vec::new(), 0);
    }

    /// Range deletions, and then rows in the order in which they were written.
    pub fn iter_writes(&self) -> impl Iterator<Item = Write<'_>> {
        let ranges =
            self.deleted_ranges.iter().map(|(start, end)| Write::DeleteRange { start, end });
        ranges.chain(self.rows.iter().map(|(kind, key, value)| match kind {
            RowKind::Insert => Write::Insert { key, value },
            RowKind::Put => Write::Put { key, value },
            RowKind::Delete => Write::Delete { key },
        }))
    }

    fn encode_writes<'a>(&self, writes: impl Iterator<Item = Write<'a>>) -> WriteSet {
        let mut write_set = WriteSet::with_capacity(self.get_payload_bytes() + 4 * self.rows.len());
        writes.for_each(|write| write_set.push(write));
        write_set
    }

    pub fn to_write_set(&self) -> WriteSet {
        self.encode_writes(self.iter_writes())
    }

    /// Like [`Self::to_write_set`] with rows in key order, which an ordered store inserts faster.
    pub fn to_sorted_write_set(&self) -> WriteSet {
        let mut writes = Vec::from_iter(self.iter_writes());
        writes[self.deleted_ranges.len()..].sort_by_key(|write| write.get_first_key());
        self.encode_writes(writes.into_iter())
    }

    /// The end of a deleted range that contains `key`.
    fn find_deleted_range_end(&self, key: &[u8]) -> Option<&[u8]> {
        let mut ranges = self.deleted_ranges.iter();
        ranges.find(|(start, end)| &start[..] <= key && key < &end[..]).map(|(_, end)| &end[..])
    }

    /// Searches `buffers`, newest first. Returns `None` if the rows below them decide the value.
    pub fn find_value<'a>(
        mut buffers: impl Iterator<Item = &'a Self>,
        key: &[u8],
    ) -> Option<Option<&'a [u8]>> {
        let hashed_key = HashedKey::from(key);
        buffers.find_map(|buffer| {
            buffer.rows.get(hashed_key).or_else(|| buffer.find_deleted_range_end(key).map(|_| None))
        })
    }

    /// [`StateReader::find_scan_end`] for `buffers` on top of `store`.
    pub fn find_scan_end<'a>(
        buffers: impl Iterator<Item = &'a Self>,
        store: &dyn StateReader,
        (start, end): (&[u8], &[u8]),
        row_count: usize,
    ) -> Option<Vec<u8>> {
        let buffer_end = Self::find_buffered_scan_end(buffers, (start, end), row_count);
        store.find_scan_end(start, buffer_end.as_deref().unwrap_or(end), row_count).or(buffer_end)
    }

    /// [`StateReader::try_scan`] for `buffers` on top of `store`.
    pub fn try_scan<'a>(
        buffers: impl Iterator<Item = &'a Self> + Clone,
        store: &dyn StateReader,
        (start, end): (&[u8], &[u8]),
        row_count: usize,
        visit: &mut RowVisitor<'_>,
    ) -> bool {
        if Self::find_buffered_scan_end(buffers.clone(), (start, end), row_count).is_some() {
            return false;
        }
        let is_complete = Cell::new(true);
        let scan_store = |start: &[u8], visit: &mut RowVisitor<'_>| {
            is_complete.set(is_complete.get() && store.try_scan((start, end), row_count, visit));
        };
        Self::scan_layers(buffers, (start, end), &scan_store, visit);
        is_complete.get()
    }

    fn find_buffered_scan_end<'a>(
        buffers: impl Iterator<Item = &'a Self>,
        (start, end): (&[u8], &[u8]),
        row_count: usize,
    ) -> Option<Vec<u8>> {
        let buffer_ends = buffers.filter(|_| start < end).filter_map(|buffer| {
            let mut live_count = 0;
            let page = buffer.rows.iter_range(start, end).take_while(|(_, value)| {
                live_count += usize::from(value.is_some());
                live_count < row_count
            });
            let mut deletions = page.filter(|(_, value)| value.is_none());
            deletions.nth(MAX_SKIPPED_DELETION_COUNT).map(|(key, _)| key.to_vec())
        });
        buffer_ends.min()
    }

    /// Visits the rows with `start <= key < end` in key order, until `visit` breaks. `buffers` are
    /// newest first, and `scan_below` scans the rows below them from the given key up to `end`.
    pub fn scan_layers<'a>(
        mut buffers: impl Iterator<Item = &'a Self> + Clone,
        (start, end): (&[u8], &[u8]),
        scan_below: &dyn Fn(&[u8], &mut RowVisitor<'_>),
        visit: &mut RowVisitor<'_>,
    ) {
        let Some(buffer) = buffers.next() else { return scan_below(start, visit) };
        let scan_older = |start: &[u8], visit: &mut RowVisitor<'_>| {
            Self::scan_layers(buffers.clone(), (start, end), scan_below, visit)
        };
        buffer.scan_merged((start, end), scan_older, visit);
    }

    fn scan_merged(
        &self,
        (start, end): (&[u8], &[u8]),
        scan_below: impl Fn(&[u8], &mut RowVisitor<'_>),
        visit: &mut RowVisitor<'_>,
    ) {
        if start >= end {
            return;
        }
        let mut rows = self.rows.iter_range(start, end).peekable();
        let mut visit_present = |key: &[u8], value: Option<&[u8]>| {
            value.map_or(ControlFlow::Continue(()), |value| visit(key, value))
        };
        let mut merge_row = |lower_key: &[u8], lower_value: &[u8]| {
            while let Some((key, value)) = rows.next_if(|(key, _)| *key < lower_key) {
                visit_present(key, value)?;
            }
            let row = rows.next_if(|(key, _)| *key == lower_key);
            visit_present(lower_key, row.map_or(Some(lower_value), |(_, value)| value))
        };
        let mut flow = ControlFlow::Continue(());
        let mut next_start = Some(start);
        // Each deleted range ends one scan below, and the next seeks past it.
        while let Some(start) = next_start.take().filter(|start| *start < end) {
            scan_below(start, &mut |key, value| {
                next_start = self.find_deleted_range_end(key);
                if next_start.is_some() {
                    return ControlFlow::Break(());
                }
                flow = merge_row(key, value);
                flow
            });
        }
        if flow.is_continue() {
            let _ = rows.try_for_each(|(key, value)| visit_present(key, value));
        }
    }
}
