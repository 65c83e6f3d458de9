//! Lets a build run while the cluster has another version than the build's types encode.
//!
//! State machines and peers' messages know one version. Bytes are converted where they enter and
//! leave, so nothing is converted once the cluster version has risen.

use std::borrow::Cow;

use super::{FormatVersion, GroupFormat, ReversibleConversion};
use crate::state::{RowVisitor, StateReader, Write, WriteSet};

/// Converts `bytes` from version `source` to version `target`, in either direction.
pub fn translate_bytes(
    conversions: impl DoubleEndedIterator<Item = ReversibleConversion> + Clone,
    (source, target): (FormatVersion, FormatVersion),
    bytes: &[u8],
) -> Cow<'_, [u8]> {
    let select_conversions =
        |version| conversions.clone().filter(move |conversion| conversion.version.0 == version + 1);
    let upgrades = (source.0..target.0).flat_map(select_conversions).map(|step| step.upgrade);
    let downgrades = (target.0..source.0).flat_map(select_conversions).map(|step| step.downgrade);
    upgrades.chain(downgrades.rev()).fold(bytes.into(), |bytes, convert| convert(&bytes).into())
}

/// Between the rows that a group stores and those that its state machine reads and writes.
#[derive(Clone, Copy)]
pub struct RowTranslation {
    pub format: GroupFormat,
    pub stored_version: FormatVersion,
    pub native_version: FormatVersion,
}

impl RowTranslation {
    fn is_identity(&self) -> bool {
        self.stored_version == self.native_version
    }

    fn convert_row<'a>(
        &self,
        versions @ (_, target): (FormatVersion, FormatVersion),
        key: &[u8],
        value: &'a [u8],
    ) -> Cow<'a, [u8]> {
        let conversions = self.format.conversions.iter();
        let conversions = conversions.filter(|conversion| key.first() == Some(&conversion.table));
        let mut value =
            translate_bytes(conversions.filter_map(|step| step.to_reversible()), versions, value);
        if key == self.format.version_key {
            value.to_mut()[0] = target.0;
        }
        value
    }

    pub fn convert_to_native<'a>(&self, key: &[u8], value: &'a [u8]) -> Cow<'a, [u8]> {
        self.convert_row((self.stored_version, self.native_version), key, value)
    }

    pub fn convert_to_stored<'a>(&self, key: &[u8], value: &'a [u8]) -> Cow<'a, [u8]> {
        self.convert_row((self.native_version, self.stored_version), key, value)
    }

    /// Returns a reader of native rows.
    pub fn wrap_reader(self, reader: Box<dyn StateReader>) -> Box<dyn StateReader> {
        match self.is_identity() {
            true => reader,
            false => Box::new(TranslatingReader { translation: self, reader }),
        }
    }

    /// Converts native writes to stored ones.
    pub fn convert_write_set(&self, write_set: WriteSet) -> WriteSet {
        if self.is_identity() {
            return write_set;
        }
        let mut converted = WriteSet::with_capacity(write_set.as_bytes().len());
        let result = WriteSet::visit_writes(write_set.as_bytes(), |write| match write {
            Write::Put { key, value } => {
                converted.push(Write::Put { key, value: &self.convert_to_stored(key, value) })
            }
            Write::Insert { key, value } => {
                converted.push(Write::Insert { key, value: &self.convert_to_stored(key, value) })
            }
            Write::Delete { .. } | Write::DeleteRange { .. } => converted.push(write),
        });
        result.expect("a WriteSet is well-formed");
        converted
    }
}

struct TranslatingReader {
    translation: RowTranslation,
    reader: Box<dyn StateReader>,
}

impl StateReader for TranslatingReader {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        Some(self.translation.convert_to_native(key, &self.reader.get(key)?).into_owned())
    }

    fn scan(&self, start: &[u8], end: &[u8], visit: &mut RowVisitor<'_>) {
        self.reader.scan(start, end, &mut |key, value| {
            visit(key, &self.translation.convert_to_native(key, value))
        });
    }

    fn try_scan(
        &self,
        range: (&[u8], &[u8]),
        row_count: usize,
        visit: &mut RowVisitor<'_>,
    ) -> bool {
        self.reader.try_scan(range, row_count, &mut |key, value| {
            visit(key, &self.translation.convert_to_native(key, value))
        })
    }

    fn find_scan_end(&self, start: &[u8], end: &[u8], row_count: usize) -> Option<Vec<u8>> {
        self.reader.find_scan_end(start, end, row_count)
    }
}

#[cfg(test)]
mod tests {
    use std::ops::ControlFlow;

    use super::*;
    use crate::format::{Conversion, Rows, memory_rows::MemoryRows};

    /// Upgrading appends `MARK`, and downgrading requires it.
    const fn create_conversion<const MARK: u8>(version: u8, table: u8) -> Conversion {
        let upgrade = |value: &[u8]| [value, &[MARK]].concat();
        let downgrade = |value: &[u8]| value.strip_suffix(&[MARK]).unwrap().to_vec();
        let version = FormatVersion(version);
        Conversion::from_reversible(table, ReversibleConversion { version, upgrade, downgrade })
    }

    const FORMAT: GroupFormat = GroupFormat {
        version_key: &[0],
        conversions: &[
            create_conversion::<b'c'>(4, 1),
            create_conversion::<b'x'>(2, 1),
            create_conversion::<b'a'>(3, 1),
            create_conversion::<b'b'>(3, 1),
            create_conversion::<b'h'>(4, 0),
        ],
    };

    #[test]
    fn newer_build_writes_old_rows_and_reads_what_the_migration_would_produce() {
        let [stored_version, native_version] = [2, 4].map(FormatVersion);
        let translation = RowTranslation { format: FORMAT, stored_version, native_version };
        let (store, mut write_set) = (MemoryRows::default(), WriteSet::default());
        write_set.push(Write::Put { key: &[0], value: b"\x04h" });
        write_set.push(Write::Insert { key: &[1, 1], value: b"1abc" });
        write_set.push(Write::Put { key: &[2], value: b"2abc" });
        store.apply_write_set(&translation.convert_write_set(write_set));
        let stored_rows = store.0.borrow().clone();
        assert!(stored_rows.values().eq([&b"\x02"[..], b"1", b"2abc"]));

        let (reader, mut native_rows) = (translation.wrap_reader(Box::new(store)), Rows::new());
        reader.scan(&[], &[9], &mut |key, value| {
            assert_eq!(reader.get(key).as_deref(), Some(value));
            native_rows.insert(key.to_vec(), value.to_vec());
            ControlFlow::Continue(())
        });
        assert_eq!(native_rows, FORMAT.migrate_rows(stored_rows, native_version));
    }
}
