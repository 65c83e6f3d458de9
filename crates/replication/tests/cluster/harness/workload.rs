//! A replicated sequence of unique values, and an oracle that checks it from outside.
//!
//! Each write adds the row after the last one and deletes the oldest beyond a fixed count, so a
//! lost, repeated or conflicting write, or a stale row, shows in the state.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::ControlFlow,
};

use bytes::Bytes;
use vatwork_types::state::{StateReader, Write, WriteSet};

pub const MAX_ROW_COUNT: u64 = 200;
pub const VALUE_SIZE: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Row {
    pub key: u64,
    value: u64,
}

pub fn read_rows(reader: &dyn StateReader) -> Vec<Row> {
    let decode_integer = |bytes: &[u8]| u64::from_be_bytes(bytes[..8].try_into().unwrap());
    let mut rows = Vec::new();
    reader.scan(&[], &[0xff], &mut |key, value| {
        rows.push(Row { key: decode_integer(key), value: decode_integer(value) });
        ControlFlow::Continue(())
    });
    rows
}

/// The state machine of one ready leader.
pub struct Writer {
    term: u64,
    next_key: u64,
    /// With their log indexes.
    pub unapplied_rows: VecDeque<(u64, Row)>,
}

impl Writer {
    pub fn create_write(&mut self, value: u64) -> (Row, Bytes) {
        let row = Row { key: self.next_key, value };
        self.next_key += 1;
        let mut write_set = WriteSet::default();
        let value = value.to_be_bytes().repeat(VALUE_SIZE / 8);
        write_set.push(Write::Put { key: &row.key.to_be_bytes(), value: &value });
        if let Some(oldest_key) = row.key.checked_sub(MAX_ROW_COUNT) {
            write_set.push(Write::Delete { key: &oldest_key.to_be_bytes() });
        }
        (row, write_set.into_bytes())
    }
}

/// What has been observed to be committed in one shard.
#[derive(Default)]
pub struct Oracle {
    values: BTreeMap<u64, u64>,
    /// For each term that has had a ready leader, the key after the last that it saw committed.
    end_keys: BTreeMap<u64, u64>,
}

impl Oracle {
    pub fn get_committed_count(&self) -> u64 {
        self.values.last_key_value().map_or(0, |(key, _)| key + 1)
    }

    pub fn get_leadership_count(&self) -> usize {
        self.end_keys.len()
    }

    fn check_row(&mut self, row: Row) {
        assert_eq!(
            *self.values.entry(row.key).or_insert(row.value),
            row.value,
            "conflicting {row:?}"
        );
    }

    /// Checks that `rows` are the result of a prefix of the committed writes, and returns its length.
    pub fn check_rows(&mut self, rows: &[Row]) -> u64 {
        let end_key = rows.last().map_or(0, |row| row.key + 1);
        let expected_keys = end_key.saturating_sub(MAX_ROW_COUNT)..end_key;
        assert!(
            rows.iter().map(|row| row.key).eq(expected_keys),
            "missing or stale rows: {rows:?}"
        );
        rows.iter().for_each(|&row| self.check_row(row));
        end_key
    }

    pub fn start_writer(&mut self, term: u64, rows: &[Row]) -> Writer {
        let next_key = self.check_rows(rows);
        assert!(!self.end_keys.contains_key(&term), "term={term} has two leaders");
        self.record_end_key(term, next_key);
        Writer { term, next_key, unapplied_rows: VecDeque::new() }
    }

    pub fn record_applied(&mut self, writer: &mut Writer, applied_index: u64) {
        let rows = &mut writer.unapplied_rows;
        while let Some((_, row)) = rows.pop_front_if(|(index, _)| *index <= applied_index) {
            self.check_row(row);
            self.record_end_key(writer.term, row.key + 1);
        }
    }

    fn record_end_key(&mut self, term: u64, end_key: u64) {
        self.end_keys.insert(term, end_key);
        assert!(self.end_keys.values().is_sorted(), "a leader lacks a commit: {:?}", self.end_keys);
    }
}
