//! Migrates rows that fit in memory.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use super::{FormatVersion, GroupFormat, Migrator};
use crate::state::{RowVisitor, StateReader, Write, WriteSet};

/// Values by key.
pub type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

#[derive(Clone, Default)]
pub(crate) struct MemoryRows(pub Rc<RefCell<Rows>>);

impl MemoryRows {
    pub fn apply_write_set(&self, write_set: &WriteSet) {
        let mut rows = self.0.borrow_mut();
        let result = WriteSet::visit_writes(write_set.as_bytes(), |write| match write {
            Write::Put { key, value } | Write::Insert { key, value } => {
                rows.insert(key.to_vec(), value.to_vec());
            }
            Write::Delete { key } => drop(rows.remove(key)),
            Write::DeleteRange { start, end } => {
                rows.retain(|key, _| !(start..end).contains(&&key[..]));
            }
        });
        result.expect("a WriteSet is well-formed");
    }
}

impl StateReader for MemoryRows {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.0.borrow().get(key).cloned()
    }

    fn scan(&self, start: &[u8], end: &[u8], visit: &mut RowVisitor<'_>) {
        let rows = self.0.borrow();
        _ = rows.range(start.to_vec()..end.to_vec()).try_for_each(|(key, value)| visit(key, value));
    }
}

impl GroupFormat {
    /// Converts `rows`, which include the row of their version, to `target_version`.
    pub fn migrate_rows(self, rows: Rows, target_version: FormatVersion) -> Rows {
        let store = MemoryRows(Rc::new(RefCell::new(rows)));
        if let Some(migrator) = Migrator::new(self, Box::new(store.clone()), target_version) {
            migrator.run_to_completion(|write_set| store.apply_write_set(&write_set));
        }
        store.0.take()
    }
}
