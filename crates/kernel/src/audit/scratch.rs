//! Where the auditor keeps the data that grows with the state, so that a caller can put it on disk.

use std::collections::BTreeMap;

use vatwork_types::state::{RowVisitor, StateReader};

/// A multiset of byte strings.
pub trait Sorter {
    fn insert_element(&mut self, element: &[u8]);

    /// Visits each distinct element and its multiplicity, in ascending order.
    fn visit_sorted(self: Box<Self>, visit: &mut dyn FnMut(&[u8], u64));
}

/// A table that is written once, in ascending key order, and read after `finish_writing`.
pub trait SortedTable: StateReader {
    fn append_row(&mut self, key: &[u8], value: &[u8]);

    fn finish_writing(&mut self) {}
}

/// The default uses memory, and lists every finding.
pub struct AuditScratch {
    pub sorter: Box<dyn Sorter>,
    pub table: Box<dyn SortedTable>,
    /// Further findings of a kind are only counted.
    pub max_listed_count: usize,
}

impl Default for AuditScratch {
    fn default() -> Self {
        let (sorter, table) = (Box::new(BTreeMap::new()), Box::new(MemoryTable::default()));
        Self { sorter, table, max_listed_count: usize::MAX }
    }
}

impl Sorter for BTreeMap<Vec<u8>, u64> {
    fn insert_element(&mut self, element: &[u8]) {
        *self.entry(element.to_vec()).or_default() += 1;
    }

    fn visit_sorted(self: Box<Self>, visit: &mut dyn FnMut(&[u8], u64)) {
        self.iter().for_each(|(element, multiplicity)| visit(element, *multiplicity));
    }
}

#[derive(Default)]
struct MemoryTable(BTreeMap<Vec<u8>, Vec<u8>>);

impl SortedTable for MemoryTable {
    fn append_row(&mut self, key: &[u8], value: &[u8]) {
        assert!(self.0.last_key_value().is_none_or(|(last_key, _)| last_key.as_slice() < key));
        self.0.insert(key.to_vec(), value.to_vec());
    }
}

impl StateReader for MemoryTable {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.0.get(key).cloned()
    }

    fn scan(&self, start: &[u8], end: &[u8], visit: &mut RowVisitor<'_>) {
        let mut rows = self.0.range(start.to_vec()..end.to_vec());
        let _ = rows.try_for_each(|(key, value)| visit(key, value));
    }
}
