//! A reader that ends scans early, as RocksDB's does at a long run of deleted rows.

use std::{cell::Cell, ops::ControlFlow};

use vatwork_types::state::{RowVisitor, StateReader};

/// One bounded scan in this many ends early.
const INTERRUPTION_PERIOD: u32 = 3;

pub(super) struct BoundedReader {
    inner: Box<dyn StateReader + Send>,
    scan_count: Cell<u32>,
}

impl BoundedReader {
    pub fn new(inner: Box<dyn StateReader + Send>) -> Self {
        Self { inner, scan_count: Cell::new(0) }
    }
}

impl StateReader for BoundedReader {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.inner.get(key)
    }

    fn scan(&self, start: &[u8], end: &[u8], visit: &mut RowVisitor<'_>) {
        self.inner.scan(start, end, visit);
    }

    /// Ends the scan before the first row that follows `start`.
    fn find_scan_end(&self, start: &[u8], end: &[u8], _row_count: usize) -> Option<Vec<u8>> {
        self.scan_count.update(|count| count + 1);
        let mut scan_end = None;
        if start < end && self.scan_count.get().is_multiple_of(INTERRUPTION_PERIOD) {
            self.scan(&[start, &[0]].concat(), end, &mut |key, _| {
                scan_end = Some(key.to_vec());
                ControlFlow::Break(())
            });
        }
        scan_end
    }
}
