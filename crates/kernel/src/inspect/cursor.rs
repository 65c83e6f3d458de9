//! Pages through several tables of one component. A cursor is a key without the component's `HolderId`, so it
//! stays valid if the component moves, and no cursor leads to another component's rows.

use crate::{
    identity::HolderId,
    storage::{Key, KeyRange, MAX_PAGE_BYTES, Store},
};

const PAGE_ROW_COUNT: usize = 256;
/// Of one row, apart from its body.
const ROW_COST_NS: u64 = 1000;
const COST_NS_PER_BYTE: u64 = 10;

pub struct PageReader {
    component: HolderId,
    cursor: Vec<u8>,
    byte_count: usize,
    is_full: bool,
}

impl PageReader {
    pub fn new(component: HolderId, cursor: Vec<u8>) -> Self {
        Self { component, cursor, byte_count: 0, is_full: false }
    }

    /// Visits the rows of `range`, a part of the component's rows in one table, that belong to this page. `visit` returns
    /// the bytes that it has added. The tables must be read in the order of their tags.
    pub fn read_rows<K: Key>(
        &mut self,
        store: &mut Store,
        mut range: KeyRange,
        mut visit: impl FnMut(&mut Store, K, K::Row) -> usize,
    ) {
        let prefix = KeyRange::from_prefix::<K>(self.component).start;
        match self.cursor.split_first() {
            Some((&tag, _)) if self.is_full || tag > K::TAG => return,
            Some((&tag, suffix)) if tag == K::TAG => {
                range.start = range.start.max([&prefix, suffix].concat())
            }
            _ => {}
        }
        if range.is_empty() {
            return;
        }
        for (key, row) in store.scan_bounded_page::<K>(&mut range, PAGE_ROW_COUNT) {
            if self.byte_count >= MAX_PAGE_BYTES {
                range.start = key.to_bytes();
                break;
            }
            let byte_count = visit(store, key, row);
            store.add_cost(ROW_COST_NS + COST_NS_PER_BYTE * byte_count as u64);
            self.byte_count += byte_count;
        }
        if let Some(suffix) = range.start.strip_prefix(&prefix[..]).filter(|_| !range.is_empty()) {
            (self.is_full, self.cursor) = (true, [&[K::TAG], suffix].concat());
        }
    }

    /// `None` after the last page.
    pub fn into_cursor(self) -> Option<Vec<u8>> {
        self.is_full.then_some(self.cursor)
    }
}
