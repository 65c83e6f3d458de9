//! The state machine that leads a group while its rows are converted to a later version.
//!
//! Each batch holds the converted rows and the cursor, so any later leader continues exactly where
//! the log ends. Followers, snapshots and older log entries need no conversion of their own.

use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};

use super::{FormatVersion, GroupFormat};
use crate::{
    MonotonicTime, Now,
    state::{Overlay, StateReader, WriteSet},
    state_machine::{Batch, LeaderStateMachine, SliceBudget, SliceReport},
};

/// Outside every table. The row exists from a version's first converted row until its last.
const CURSOR_KEY: &[u8] = &[0xfe];
/// A step ends with the row with which it has read or written this much.
const MAX_STEP_BYTES: usize = 128 << 10;
const MAX_STEP_ROW_COUNT: usize = 1024;

#[derive(Default, Serialize, Deserialize)]
struct Cursor {
    /// Among the conversions of the next version.
    conversion_index: usize,
    /// The conversion has yet to visit the rows from this key on. Empty before its first row.
    next_key: Vec<u8>,
}

pub struct Migrator {
    format: GroupFormat,
    state: Overlay,
    /// The version of the rows that are not converted yet.
    version: FormatVersion,
    target_version: FormatVersion,
    cursor: Cursor,
    batch_number: u64,
}

impl Migrator {
    /// `None` if the rows have `target_version` or a later one, and no migration is unfinished.
    /// `reader` must show every committed write.
    pub fn new(
        format: GroupFormat,
        reader: Box<dyn StateReader>,
        mut target_version: FormatVersion,
    ) -> Option<Self> {
        let version = format.read_version(&*reader)?;
        let mut cursor = Cursor::default();
        if let Some(value) = reader.get(CURSOR_KEY) {
            cursor = postcard::from_bytes(&value).expect("the migration's cursor is malformed");
            target_version = target_version.max(FormatVersion(version.0 + 1));
        }
        let state = Overlay::new(reader);
        (version < target_version).then_some(Self {
            format,
            state,
            version,
            target_version,
            cursor,
            batch_number: 0,
        })
    }

    /// Whether every converted row is committed and applied.
    pub fn is_finished(&self) -> bool {
        self.version == self.target_version && self.state.get_unapplied_bytes() == 0
    }

    /// Why the group does not serve.
    pub fn describe_progress(&self) -> String {
        format!("its rows are being converted to format version={}", self.target_version)
    }

    /// Runs the whole migration without a log. `apply` must make each write set visible to the reader.
    pub fn run_to_completion(mut self, mut apply: impl FnMut(WriteSet)) {
        while !self.is_finished() {
            self.run_step();
            apply(self.state.seal_batch(0));
            self.state.handle_applied(0);
        }
    }

    fn run_step(&mut self) {
        let next_version = FormatVersion(self.version.0 + 1);
        let mut conversions = self.format.iter_conversions(next_version);
        let Some(conversion) = conversions.nth(self.cursor.conversion_index) else {
            return self.finish_version(next_version);
        };
        let rows = self.read_page(conversion.table);
        let byte_limit = self.state.get_unsealed_bytes() + MAX_STEP_BYTES;
        if rows.is_empty() {
            let conversion_index = self.cursor.conversion_index + 1;
            self.cursor = Cursor { conversion_index, next_key: Vec::new() };
        }
        for key in rows {
            // The conversion of an earlier row may have changed this one.
            if let Some(value) = self.state.get(&key).map(|value| value.into_owned()) {
                conversion.apply_to(&mut self.state, &key, &value);
            }
            self.cursor.next_key = [&key[..], &[0]].concat();
            if self.state.get_unsealed_bytes() >= byte_limit {
                break;
            }
        }
        let value = postcard::to_stdvec(&self.cursor).expect("writing to a Vec cannot fail");
        self.state.put(CURSOR_KEY, value);
    }

    /// The next keys of `table`.
    fn read_page(&self, table: u8) -> Vec<Vec<u8>> {
        let (mut keys, mut page_bytes) = (Vec::new(), 0);
        let start = self.cursor.next_key.clone().max(vec![table]);
        self.state.scan(&start, &[table + 1], &mut |key, value| {
            keys.push(key.to_vec());
            page_bytes += key.len() + value.len();
            match keys.len() < MAX_STEP_ROW_COUNT && page_bytes < MAX_STEP_BYTES {
                true => ControlFlow::Continue(()),
                false => ControlFlow::Break(()),
            }
        });
        keys
    }

    fn finish_version(&mut self, version: FormatVersion) {
        let key = self.format.version_key;
        let mut value =
            self.state.get(key).expect("no conversion deletes the version").into_owned();
        value[0] = version.0;
        self.state.put(key, value);
        self.state.delete(CURSOR_KEY);
        (self.version, self.cursor) = (version, Cursor::default());
    }
}

impl LeaderStateMachine for Migrator {
    fn run_slice(&mut self, _now: Now, _budget: SliceBudget) -> SliceReport {
        if self.version < self.target_version {
            self.run_step();
        }
        SliceReport::default()
    }

    fn get_next_deadline(&self) -> Option<MonotonicTime> {
        (self.version < self.target_version).then(MonotonicTime::default)
    }

    fn take_batch(&mut self, _now: Now) -> Option<Batch> {
        if self.state.get_unsealed_bytes() == 0 {
            return None;
        }
        self.batch_number += 1;
        let write_set = self.state.seal_batch(self.batch_number);
        Some(Batch { number: self.batch_number, write_set, outputs: Vec::new() })
    }

    fn handle_applied(&mut self, _now: Now, batch_number: u64) {
        self.state.handle_applied(batch_number);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::{Conversion, Rows, memory_rows::MemoryRows};

    const V3: FormatVersion = FormatVersion(3);
    const ROW_COUNT: u16 = 3000;
    /// No conversion is idempotent, and the second one reads the results of the first.
    const FORMAT: GroupFormat = GroupFormat {
        version_key: &[0],
        conversions: &[
            Conversion::from_values(V3, 2, |value| [value, b"!"].concat()),
            Conversion::from_values(FormatVersion::V2, 1, |value| value.repeat(2)),
            Conversion::from_rows(FormatVersion::V2, 1, |state, key, value| {
                state.delete(key);
                state.put(&[&[2], &key[1..]].concat(), value.repeat(100));
            }),
        ],
    };

    fn create_rows(version: u8, table: u8, create_value: impl Fn(&[u8]) -> Vec<u8>) -> Rows {
        let suffixes = (0..ROW_COUNT).map(u16::to_be_bytes);
        let rows = suffixes.map(|suffix| ([&[table][..], &suffix].concat(), create_value(&suffix)));
        rows.chain([(vec![0], vec![version, 7]), (vec![3], vec![8])]).collect()
    }

    #[test]
    fn migration_resumes_after_any_entry_and_bounds_each_one() {
        let expected = create_rows(3, 2, |suffix| [&suffix.repeat(200)[..], b"!"].concat());
        let now = Now { monotonic: MonotonicTime::default(), unix_us: 0 };
        for committed_count in 1..4 {
            let store = MemoryRows::default();
            store.0.replace(create_rows(1, 1, <[u8]>::to_vec));
            while let Some(mut migrator) = Migrator::new(FORMAT, Box::new(store.clone()), V3) {
                // The leader runs ahead, and loses its last entries.
                let batches = (0..committed_count + 2).filter_map(|_| {
                    migrator.run_slice(now, SliceBudget::TURN);
                    migrator.take_batch(now)
                });
                for batch in Vec::from_iter(batches).into_iter().take(committed_count) {
                    assert!(batch.write_set.as_bytes().len() < 2 * MAX_STEP_BYTES);
                    store.apply_write_set(&batch.write_set);
                }
            }
            assert!(store.0.take() == expected, "committed_count={committed_count}");
        }
    }

    #[test]
    fn unfinished_migration_is_completed_by_a_leader_with_an_older_target() {
        let store = MemoryRows::default();
        store.0.replace(create_rows(1, 1, <[u8]>::to_vec));
        let mut migrator = Migrator::new(FORMAT, Box::new(store.clone()), V3).unwrap();
        migrator.run_step();
        store.apply_write_set(&migrator.state.seal_batch(1));
        let rows = FORMAT.migrate_rows(store.0.take(), FormatVersion::V1);
        assert!(rows == create_rows(2, 2, |suffix| suffix.repeat(200)));
    }
}
