//! Takes a component's rows out of the tables of the class [`MoveClass::Verbatim`], and puts them in under another
//! holder. Their values are not decoded.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::{
    Key, KeyRange, Store,
    schema::{DeadLetterKey, MoveClass, ReplacementClass, TABLES},
};
use crate::identity::HolderId;

const PAGE_ROW_COUNT: usize = 256;

#[derive(Debug, Serialize, Deserialize)]
pub struct EncodedRow {
    /// The fields after the `HolderId`.
    pub key: ByteBuf,
    pub value: ByteBuf,
}

#[derive(Clone, Copy)]
enum RowChange<'a> {
    Put(&'a [u8]),
    Delete,
    /// Removes the row from the cache only.
    Evict,
}

/// Changes the row with an encoded key.
type RowWriter = fn(&mut Store, &[u8], RowChange);

pub struct Table {
    pub tag: u8,
    move_class: MoveClass,
    pub replacement_class: ReplacementClass,
    has_holder_key: bool,
    /// These are present if the table is verbatim.
    flush_rows: Option<fn(&mut Store)>,
    write_row: Option<RowWriter>,
}

impl Table {
    /// `key_types` lists the types of the fields of `K`.
    pub const fn new<K: Key>(key_types: &str) -> Self {
        let has_holder_key = matches!(key_types.as_bytes().first_chunk(), Some(b"HolderId"));
        let is_verbatim = matches!(K::MOVE_CLASS, MoveClass::Verbatim);
        assert!(
            has_holder_key || !is_verbatim,
            "a verbatim table's key must begin with a HolderId"
        );
        assert!(
            has_holder_key || !matches!(K::REPLACEMENT_CLASS, ReplacementClass::PerSession),
            "the key of a table of the class PerSession must begin with a HolderId"
        );
        assert!(
            K::TAG > DeadLetterKey::TAG
                || matches!(K::REPLACEMENT_CLASS, ReplacementClass::Deleted),
            "a replacement deletes every table before the dead letters"
        );
        Self {
            tag: K::TAG,
            replacement_class: K::REPLACEMENT_CLASS,
            move_class: K::MOVE_CLASS,
            has_holder_key,
            flush_rows: if is_verbatim { Some(Store::flush_table::<K>) } else { None },
            write_row: if is_verbatim { Some(write_row::<K>) } else { None },
        }
    }
}

fn write_row<K: Key>(store: &mut Store, key: &[u8], change: RowChange) {
    match change {
        RowChange::Put(value) => {
            K::select_cache(&mut store.caches).put_encoded(&mut store.backend, key, value)
        }
        RowChange::Delete => store.delete(K::from_bytes(key)),
        RowChange::Evict => store.evict_row(K::from_bytes(key)),
    }
}

pub fn iter_verbatim_tables() -> impl Iterator<Item = &'static Table> {
    TABLES.iter().filter(|table| table.move_class == MoveClass::Verbatim)
}

pub fn find_verbatim_table(tag: u8) -> Option<&'static Table> {
    iter_verbatim_tables().find(|table| table.tag == tag)
}

impl Store {
    /// Removes some of the first rows of `range`, which belong to `holder`, and advances it. With `deletes_range`, they
    /// stay in the state store until one range deletion follows the last.
    pub fn take_verbatim_rows(
        &mut self,
        table: &Table,
        holder: HolderId,
        range: &mut KeyRange,
        deletes_range: bool,
    ) -> Vec<EncodedRow> {
        let (flush_rows, write_row) =
            table.flush_rows.zip(table.write_row).expect("it is verbatim");
        flush_rows(self);
        let whole_range = KeyRange::from_holder(table.tag, holder);
        let rows = self.scan_bounded_rows(range, PAGE_ROW_COUNT, |key, value| {
            (key.to_vec(), ByteBuf::from(value))
        });
        if deletes_range && range.is_empty() {
            self.delete_range(&whole_range.start, &whole_range.end);
        }
        let take_row = |(mut key, value): (Vec<u8>, ByteBuf)| {
            write_row(self, &key, if deletes_range { RowChange::Evict } else { RowChange::Delete });
            key.drain(..whole_range.start.len());
            EncodedRow { key: key.into(), value }
        };
        rows.into_iter().map(take_row).collect()
    }

    pub fn put_verbatim_rows(&mut self, table: &Table, holder: HolderId, rows: &[EncodedRow]) {
        let write_row = table.write_row.expect("it is verbatim");
        let mut key = KeyRange::from_holder(table.tag, holder).start;
        let prefix_length = key.len();
        for row in rows {
            key.truncate(prefix_length);
            key.extend_from_slice(&row.key);
            write_row(self, &key, RowChange::Put(&row.value));
        }
    }

    /// The tag of a table that still has a row of `holder`, although its class says that it moves.
    pub fn find_unmoved_table(&mut self, holder: HolderId) -> Option<u8> {
        self.flush_changes();
        let is_moved = |class| matches!(class, MoveClass::Verbatim | MoveClass::Translated);
        let tables =
            TABLES.iter().filter(|table| table.has_holder_key && is_moved(table.move_class));
        tables.map(|table| table.tag).find(|tag| {
            let (range, mut has_row) = (KeyRange::from_holder(*tag, holder), false);
            self.backend.overlay.scan(&range.start, &range.end, &mut |_, _| {
                has_row = true;
                std::ops::ControlFlow::Break(())
            });
            has_row
        })
    }
}
