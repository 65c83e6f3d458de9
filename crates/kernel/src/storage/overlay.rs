//! The leader's view of shard state: writes that are not yet applied, on top of the state store.

use std::{borrow::Cow, collections::VecDeque};

use vatwork_types::state::{
    Layer, RowKey, RowMap, RowValue, RowVisitor, StateReader, Write, WriteSet,
};

/// The newest unapplied write to one key.
pub struct Row {
    /// `None` is a deletion.
    value: Option<RowValue>,
    status: RowStatus,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum RowStatus {
    Sealed {
        batch_number: u64,
    },
    Unsealed,
    /// Unsealed, and absent from the store and from every sealed batch, so deleting it needs no write.
    Inserted,
}

#[derive(Default)]
struct BatchContents {
    keys: Vec<RowKey>,
    deleted_ranges: Vec<(Vec<u8>, Vec<u8>)>,
    byte_count: usize,
}

/// Buffers writes, coalesces them into one write set per batch, and serves reads that see them.
pub struct Overlay {
    store: Box<dyn StateReader>,
    /// A row here is newer than every deleted range that contains its key.
    rows: RowMap<Row>,
    unsealed: BatchContents,
    sealed: VecDeque<(u64, BatchContents)>,
    sealed_bytes: usize,
}

impl Overlay {
    pub fn new(store: Box<dyn StateReader>) -> Self {
        Self {
            store,
            rows: RowMap::default(),
            unsealed: BatchContents::default(),
            sealed: VecDeque::new(),
            sealed_bytes: 0,
        }
    }

    pub fn get(&self, key: &[u8]) -> Option<Cow<'_, [u8]>> {
        match self.find_write(key) {
            Some(value) => value.map(Cow::Borrowed),
            None => self.store.get(key).map(Cow::Owned),
        }
    }

    pub fn put(&mut self, key: &[u8], value: impl Into<RowValue>) {
        self.write_row(key, Some(value.into()), RowStatus::Unsealed);
    }

    /// Like `put`, for a `key` that the caller knows to be absent. If the same batch deletes it,
    /// neither write reaches the log.
    pub fn insert_new(&mut self, key: &[u8], value: impl Into<RowValue>) {
        debug_assert!(self.get(key).is_none(), "insert_new: key={key:?} is present");
        self.write_row(key, Some(value.into()), RowStatus::Inserted);
    }

    pub fn delete(&mut self, key: &[u8]) {
        self.write_row(key, None, RowStatus::Unsealed);
    }

    /// Deletes the rows with `start <= key < end`, at a cost independent of the stored row count.
    pub fn delete_range(&mut self, start: &[u8], end: &[u8]) {
        if start >= end {
            return;
        }
        for (key, row) in self.rows.remove_range(start, end) {
            self.unsealed.byte_count -= row.get_unsealed_bytes(&key);
        }
        self.unsealed.byte_count += start.len() + end.len();
        self.unsealed.deleted_ranges.push((start.to_vec(), end.to_vec()));
    }

    /// Visits the rows with `start <= key < end` in key order, until `visit` breaks.
    pub fn scan(&self, start: &[u8], end: &[u8], visit: &mut RowVisitor<'_>) {
        self.scan_merged((start, end), |start, visit| self.store.scan(start, end, visit), visit);
    }

    /// See [`StateReader::find_scan_end`].
    pub fn find_scan_end(&self, start: &[u8], end: &[u8], row_count: usize) -> Option<Vec<u8>> {
        self.store.find_scan_end(start, end, row_count)
    }

    /// Approximate size of the next write set. It is 0 exactly when that write set is empty.
    pub fn get_unsealed_bytes(&self) -> usize {
        self.unsealed.byte_count
    }

    /// Approximate size of all writes that the store has yet to apply, sealed or not.
    pub fn get_unapplied_bytes(&self) -> usize {
        self.unsealed.byte_count + self.sealed_bytes
    }

    /// Returns the writes since the previous batch: range deletions, then rows.
    pub fn seal_batch(&mut self, batch_number: u64) -> WriteSet {
        let batch = std::mem::take(&mut self.unsealed);
        let mut write_set = WriteSet::default();
        for (start, end) in &batch.deleted_ranges {
            write_set.push(Write::DeleteRange { start, end });
        }
        let status = RowStatus::Sealed { batch_number };
        for key in &batch.keys {
            if let Some(row) = self.rows.get_mut(key).filter(|row| row.status != status) {
                let is_inserted = std::mem::replace(&mut row.status, status) == RowStatus::Inserted;
                write_set.push(match &row.value {
                    Some(value) if is_inserted => Write::Insert { key, value },
                    Some(value) => Write::Put { key, value },
                    None => Write::Delete { key },
                });
            }
        }
        if !write_set.is_empty() {
            self.sealed_bytes += batch.byte_count;
            self.sealed.push_back((batch_number, batch));
        }
        write_set
    }

    /// Forgets the batches up to `applied_number`, which the store now shows.
    pub fn handle_applied(&mut self, applied_number: u64) {
        while let Some((batch_number, batch)) =
            self.sealed.pop_front_if(|(batch_number, _)| *batch_number <= applied_number)
        {
            self.sealed_bytes -= batch.byte_count;
            for key in batch.keys {
                let status = RowStatus::Sealed { batch_number };
                if self.rows.get(&key).is_some_and(|row| row.status == status) {
                    self.rows.remove(&key);
                }
            }
        }
    }

    /// `initial_status` applies if `key` has no unapplied write.
    fn write_row(&mut self, key: &[u8], value: Option<RowValue>, initial_status: RowStatus) {
        let Some(row) = self.rows.get_mut(key) else {
            let row = Row { value, status: initial_status };
            self.unsealed.byte_count += row.get_unsealed_bytes(key);
            self.unsealed.keys.push(RowKey::from_slice(key));
            return self.rows.insert(key, row);
        };
        self.unsealed.byte_count -= row.get_unsealed_bytes(key);
        match row.status {
            RowStatus::Inserted if value.is_none() => return drop(self.rows.remove(key)),
            RowStatus::Sealed { .. } => {
                row.status = RowStatus::Unsealed;
                self.unsealed.keys.push(RowKey::from_slice(key));
            }
            RowStatus::Inserted | RowStatus::Unsealed => {}
        }
        row.value = value;
        self.unsealed.byte_count += row.get_unsealed_bytes(key);
    }
}

impl Layer for Overlay {
    type Row = Row;

    fn get_rows(&self) -> &RowMap<Row> {
        &self.rows
    }

    fn get_value(row: &Row) -> Option<&[u8]> {
        row.value.as_deref()
    }

    fn find_deleted_range_end(&self, key: &[u8]) -> Option<&[u8]> {
        let batches = self.sealed.iter().map(|(_, batch)| batch).chain([&self.unsealed]);
        let mut ranges = batches.flat_map(|batch| &batch.deleted_ranges);
        ranges.find(|(start, end)| &start[..] <= key && key < &end[..]).map(|(_, end)| &end[..])
    }
}

impl Row {
    fn get_unsealed_bytes(&self, key: &[u8]) -> usize {
        match self.status {
            RowStatus::Sealed { .. } => 0,
            _ => 1 + key.len() + self.value.as_ref().map_or(0, RowValue::len),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{cell::RefCell, collections::BTreeMap, ops::ControlFlow, rc::Rc};

    use proptest::{prelude::*, test_runner::RngSeed};

    use super::*;

    type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

    #[derive(Clone, Default)]
    struct SharedRows(Rc<RefCell<Rows>>);

    impl StateReader for SharedRows {
        fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
            self.0.borrow().get(key).cloned()
        }

        fn scan(&self, start: &[u8], end: &[u8], visit: &mut RowVisitor<'_>) {
            let rows = self.0.borrow();
            let mut range = rows.range(start.to_vec()..end.to_vec());
            let _ = range.try_for_each(|(key, value)| visit(key, value));
        }
    }

    fn apply_write(rows: &mut Rows, write: Write<'_>) {
        match write {
            Write::Put { key, value } | Write::Insert { key, value } => {
                drop(rows.insert(key.to_vec(), value.to_vec()))
            }
            Write::Delete { key } => drop(rows.remove(key)),
            Write::DeleteRange { start, end } => {
                rows.retain(|key, _| !(start..end).contains(&&key[..]));
            }
        }
    }

    fn assert_same_rows(overlay: &Overlay, expected: &Rows, start: u8, limit: usize) {
        for key in 0..8 {
            assert_eq!(overlay.get(&[key]).as_deref(), expected.get(&vec![key]).map(|v| &v[..]));
        }
        let mut scanned = Vec::new();
        overlay.scan(&[start], &[7], &mut |key, value| {
            scanned.push((key.to_vec(), value.to_vec()));
            if scanned.len() < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        let expected_rows = expected.range(vec![start]..vec![7]).take(limit);
        assert!(scanned.iter().map(|(key, value)| (key, value)).eq(expected_rows));
    }

    proptest! {
        #![proptest_config(ProptestConfig {
            rng_seed: RngSeed::Fixed(1), cases: 2000, ..ProptestConfig::default()
        })]

        #[test]
        fn overlay_and_applied_write_sets_match_a_plain_map(
            operations in prop::collection::vec((0..8u8, 0..8u8, 1..9u8), 0..80),
        ) {
            let store = SharedRows::default();
            let mut overlay = Overlay::new(Box::new(store.clone()));
            let mut expected = Rows::new();
            let mut batches = VecDeque::new();
            for (number, (operation, key, operand)) in (1..).zip(operations) {
                let (key, value) = (&[key], &[operand]);
                match operation {
                    0..=2 => {
                        if operation == 0 || expected.contains_key(&key[..]) {
                            overlay.put(key, value.to_vec());
                        } else {
                            overlay.insert_new(key, value.to_vec());
                        }
                        apply_write(&mut expected, Write::Put { key, value });
                    }
                    3 | 4 => {
                        overlay.delete(key);
                        apply_write(&mut expected, Write::Delete { key });
                    }
                    5 => {
                        overlay.delete_range(key, value);
                        apply_write(&mut expected, Write::DeleteRange { start: key, end: value });
                    }
                    6 => {
                        let is_empty = overlay.get_unsealed_bytes() == 0;
                        let write_set = overlay.seal_batch(number);
                        assert_eq!(write_set.is_empty(), is_empty);
                        batches.push_back((number, write_set, expected.clone()));
                    }
                    _ => if let Some((number, write_set, rows_at_seal)) = batches.pop_front() {
                        let apply = |write| apply_write(&mut store.0.borrow_mut(), write);
                        WriteSet::visit_writes(write_set.as_bytes(), apply).unwrap();
                        assert_eq!(*store.0.borrow(), rows_at_seal);
                        overlay.handle_applied(number);
                    },
                }
                assert_same_rows(&overlay, &expected, key[0], operand.into());
            }
            overlay.seal_batch(u64::MAX);
            overlay.handle_applied(u64::MAX);
            assert_eq!((overlay.rows.is_empty(), overlay.get_unapplied_bytes()), (true, 0));
        }
    }

    #[test]
    fn row_inserted_and_deleted_in_one_batch_is_not_written() {
        let mut overlay = Overlay::new(Box::new(SharedRows::default()));
        overlay.insert_new(b"key", b"value".to_vec());
        overlay.put(b"key", b"other".to_vec());
        overlay.delete(b"key");
        assert!(overlay.seal_batch(1).is_empty());
    }
}
