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

    /// An interrupted scan visits one row, which the caller must discard.
    fn try_scan(&self, (start, end): (&[u8], &[u8]), _: usize, visit: &mut RowVisitor<'_>) -> bool {
        self.scan_count.update(|count| count + 1);
        let is_complete = !self.scan_count.get().is_multiple_of(INTERRUPTION_PERIOD);
        self.scan(start, end, &mut |key, value| {
            visit(key, value)?;
            if is_complete { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        is_complete
    }

    /// Ends the scan before the first row that follows `start`.
    fn find_scan_end(&self, start: &[u8], end: &[u8], _row_count: usize) -> Option<Vec<u8>> {
        let mut scan_end = None;
        if start < end {
            self.scan(&[start, &[0]].concat(), end, &mut |key, _| {
                scan_end = Some(key.to_vec());
                ControlFlow::Break(())
            });
        }
        scan_end
    }
}
