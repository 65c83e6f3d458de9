//! The leader's view of shard state: writes that are not yet applied, on top of the state store.

use std::{borrow::Cow, collections::VecDeque};

use super::{RowVisitor, StateReader, Write, WriteBuffer, WriteSet};

/// Further batches join the newest layer, which bounds the cost of a read.
const MAX_SEALED_LAYER_COUNT: usize = 6;

/// Buffers writes, coalesces them into one write set per batch, and serves reads that see them.
/// Each batch is a layer of its own, so dropping an applied batch visits no row.
pub struct Overlay {
    store: Box<dyn StateReader>,
    unsealed: WriteBuffer,
    /// Newest first, each with the number of its last batch.
    sealed: VecDeque<(u64, WriteBuffer)>,
    sealed_bytes: usize,
    /// An empty buffer whose memory the next batch reuses.
    spare: WriteBuffer,
}

impl Overlay {
    pub fn new(store: Box<dyn StateReader>) -> Self {
        let (unsealed, sealed, spare) = Default::default();
        Self { store, unsealed, sealed, sealed_bytes: 0, spare }
    }

    /// Newest first.
    fn iter_layers(&self) -> impl Iterator<Item = &WriteBuffer> + Clone {
        [&self.unsealed].into_iter().chain(self.sealed.iter().map(|(_, layer)| layer))
    }

    pub fn get(&self, key: &[u8]) -> Option<Cow<'_, [u8]>> {
        match WriteBuffer::find_value(self.iter_layers(), key) {
            Some(value) => value.map(Cow::Borrowed),
            None => self.store.get(key).map(Cow::Owned),
        }
    }

    /// See [`StateReader::get_uncached`].
    pub fn get_uncached(&self, key: &[u8]) -> Option<Cow<'_, [u8]>> {
        match WriteBuffer::find_value(self.iter_layers(), key) {
            Some(value) => value.map(Cow::Borrowed),
            None => self.store.get_uncached(key).map(Cow::Owned),
        }
    }

    pub fn put(&mut self, key: &[u8], value: impl AsRef<[u8]>) {
        self.unsealed.add_write(Write::Put { key, value: value.as_ref() });
    }

    /// Like `put`, for a `key` that the caller knows to be absent. If the same batch deletes it,
    /// neither write reaches the log.
    pub fn insert_new(&mut self, key: &[u8], value: impl AsRef<[u8]>) {
        debug_assert!(self.get(key).is_none(), "insert_new: key={key:?} is present");
        self.unsealed.add_write(Write::Insert { key, value: value.as_ref() });
    }

    pub fn delete(&mut self, key: &[u8]) {
        self.unsealed.add_write(Write::Delete { key });
    }

    /// Deletes the rows with `start <= key < end`, at a cost independent of the stored row count.
    pub fn delete_range(&mut self, start: &[u8], end: &[u8]) {
        self.unsealed.add_write(Write::DeleteRange { start, end });
    }

    /// Visits the rows with `start <= key < end` in key order, until `visit` breaks.
    pub fn scan(&self, start: &[u8], end: &[u8], visit: &mut RowVisitor<'_>) {
        let scan_store =
            |start: &[u8], visit: &mut RowVisitor<'_>| self.store.scan(start, end, visit);
        WriteBuffer::scan_layers(self.iter_layers(), (start, end), &scan_store, visit);
    }

    /// See [`StateReader::try_scan`].
    pub fn try_scan(
        &self,
        range: (&[u8], &[u8]),
        row_count: usize,
        visit: &mut RowVisitor<'_>,
    ) -> bool {
        WriteBuffer::try_scan(self.iter_layers(), &*self.store, range, row_count, visit)
    }

    /// See [`StateReader::find_scan_end`].
    pub fn find_scan_end(&self, start: &[u8], end: &[u8], row_count: usize) -> Option<Vec<u8>> {
        WriteBuffer::find_scan_end(self.iter_layers(), &*self.store, (start, end), row_count)
    }

    /// Approximate size of the next write set. It is 0 exactly when that write set is empty.
    pub fn get_unsealed_bytes(&self) -> usize {
        self.unsealed.get_payload_bytes()
    }

    /// Approximate size of all writes that the store has yet to apply, sealed or not.
    pub fn get_unapplied_bytes(&self) -> usize {
        self.get_unsealed_bytes() + self.sealed_bytes
    }

    /// Returns the writes since the previous batch: range deletions, then rows.
    pub fn seal_batch(&mut self, batch_number: u64) -> WriteSet {
        let write_set = self.unsealed.to_write_set();
        if write_set.is_empty() {
            return write_set;
        }
        if self.sealed.len() < MAX_SEALED_LAYER_COUNT {
            let layer = std::mem::replace(&mut self.unsealed, std::mem::take(&mut self.spare));
            self.sealed.push_front((batch_number, layer));
        } else {
            self.sealed[0].0 = batch_number;
            self.sealed[0].1.append_buffer(&self.unsealed);
            self.unsealed.clear();
        }
        self.recount_sealed_bytes();
        write_set
    }

    /// Drops the batches up to `applied_number`, which the store now shows.
    pub fn handle_applied(&mut self, applied_number: u64) {
        while let Some((_, layer)) =
            self.sealed.pop_back_if(|(number, _)| *number <= applied_number)
        {
            self.spare = layer;
            self.spare.clear();
        }
        self.recount_sealed_bytes();
    }

    fn recount_sealed_bytes(&mut self) {
        self.sealed_bytes = self.sealed.iter().map(|(_, layer)| layer.get_payload_bytes()).sum();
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
                            overlay.put(key, value);
                        } else {
                            overlay.insert_new(key, value);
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
            assert_eq!((overlay.sealed.is_empty(), overlay.get_unapplied_bytes()), (true, 0));
        }
    }

    #[test]
    fn row_inserted_and_deleted_in_one_batch_is_not_written() {
        let mut overlay = Overlay::new(Box::new(SharedRows::default()));
        overlay.insert_new(b"key", b"value");
        overlay.put(b"key", b"other");
        overlay.delete(b"key");
        assert!(overlay.seal_batch(1).is_empty());
    }
}
