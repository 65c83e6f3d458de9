//! Support for in-memory writes that lie on top of other rows.

use std::ops::ControlFlow;

use super::{RowMap, RowVisitor};

/// Writes that hide the rows below them. A row is newer than every deleted range that contains it.
pub trait Layer {
    type Row;

    fn get_rows(&self) -> &RowMap<Self::Row>;

    /// `None` is a deletion.
    fn get_value(row: &Self::Row) -> Option<&[u8]>;

    /// The end of a deleted range that contains `key`.
    fn find_deleted_range_end(&self, key: &[u8]) -> Option<&[u8]>;

    /// Returns `None` if the rows below decide the value.
    fn find_write(&self, key: &[u8]) -> Option<Option<&[u8]>> {
        match self.get_rows().get(key) {
            Some(row) => Some(Self::get_value(row)),
            None => self.find_deleted_range_end(key).map(|_| None),
        }
    }

    /// Visits the rows with `start <= key < end` in key order, until `visit` breaks. `scan_below`
    /// does the same for the rows below, from the key that it is given up to `end`.
    fn scan_merged(
        &self,
        (start, end): (&[u8], &[u8]),
        scan_below: impl Fn(&[u8], &mut RowVisitor<'_>),
        visit: &mut RowVisitor<'_>,
    ) {
        if start >= end {
            return;
        }
        let mut rows = self.get_rows().iter_range(start, end).peekable();
        let mut visit_present = |key: &[u8], value: Option<&[u8]>| {
            value.map_or(ControlFlow::Continue(()), |value| visit(key, value))
        };
        let mut merge_row = |lower_key: &[u8], lower_value: Option<&[u8]>| {
            while let Some((key, row)) = rows.next_if(|(key, _)| *key < lower_key) {
                visit_present(key, Self::get_value(row))?;
            }
            let row = rows.next_if(|(key, _)| *key == lower_key);
            visit_present(lower_key, row.map_or(lower_value, |(_, row)| Self::get_value(row)))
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
                flow = merge_row(key, Some(value));
                flow
            });
        }
        if flow.is_continue() {
            let _ = rows.try_for_each(|(key, row)| visit_present(key, Self::get_value(row)));
        }
    }
}
