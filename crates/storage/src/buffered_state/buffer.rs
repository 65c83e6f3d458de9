//! The net effect of consecutive write sets.

use vatwork_types::state::{Layer, RowMap, RowValue, Write, WriteSet};

/// Estimated memory of a row apart from its key and value.
const ROW_OVERHEAD_BYTES: usize = 100;
/// Reads search the deleted ranges linearly, so each counts as this much.
const RANGE_OVERHEAD_BYTES: usize = 32 << 10;

pub(super) struct Row {
    /// `None` is a deletion.
    value: Option<RowValue>,
    /// The key is absent below this buffer, so deleting it leaves nothing to write.
    is_inserted: bool,
}

impl Row {
    fn estimate_size(&self, key: &[u8]) -> usize {
        ROW_OVERHEAD_BYTES + key.len() + self.value.as_ref().map_or(0, RowValue::len)
    }
}

#[derive(Default)]
pub(super) struct WriteBuffer {
    rows: RowMap<Row>,
    deleted_ranges: Vec<(Vec<u8>, Vec<u8>)>,
    byte_count: usize,
}

impl WriteBuffer {
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn add_write(&mut self, write: Write<'_>) {
        match write {
            Write::Insert { key, value } => self.write_row(key, Some(value), true),
            Write::Put { key, value } => self.write_row(key, Some(value), false),
            Write::Delete { key } => self.write_row(key, None, false),
            Write::DeleteRange { start, end } if start < end => self.delete_range(start, end),
            Write::DeleteRange { .. } => {}
        }
    }

    fn write_row(&mut self, key: &[u8], value: Option<&[u8]>, is_inserted: bool) {
        let Some(row) = self.rows.get_mut(key) else {
            let row = Row { value: value.map(RowValue::from_slice), is_inserted };
            self.byte_count += row.estimate_size(key);
            return self.rows.insert(key, row);
        };
        self.byte_count -= row.estimate_size(key);
        if value.is_none() && row.is_inserted {
            return drop(self.rows.remove(key));
        }
        match (&mut row.value, value) {
            (Some(old), Some(new)) if old.len() == new.len() => old.copy_from_slice(new),
            (old, new) => *old = new.map(RowValue::from_slice),
        }
        self.byte_count += row.estimate_size(key);
    }

    fn delete_range(&mut self, start: &[u8], end: &[u8]) {
        for (key, row) in self.rows.remove_range(start, end) {
            self.byte_count -= row.estimate_size(&key);
        }
        self.byte_count += RANGE_OVERHEAD_BYTES;
        self.deleted_ranges.push((start.to_vec(), end.to_vec()));
    }

    pub fn to_write_set(&self) -> WriteSet {
        let mut write_set = WriteSet::default();
        for (start, end) in &self.deleted_ranges {
            write_set.push(Write::DeleteRange { start, end });
        }
        for (key, row) in self.rows.iter() {
            write_set.push(match &row.value {
                Some(value) => Write::Put { key, value },
                None => Write::Delete { key },
            });
        }
        write_set
    }
}

impl Layer for WriteBuffer {
    type Row = Row;

    fn get_rows(&self) -> &RowMap<Row> {
        &self.rows
    }

    fn get_value(row: &Row) -> Option<&[u8]> {
        row.value.as_deref()
    }

    fn find_deleted_range_end(&self, key: &[u8]) -> Option<&[u8]> {
        let mut ranges = self.deleted_ranges.iter();
        ranges.find(|(start, end)| &start[..] <= key && key < &end[..]).map(|(_, end)| &end[..])
    }
}
