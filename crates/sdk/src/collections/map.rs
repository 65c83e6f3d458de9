//! The ordered map, on which the other collections are built.

use std::{
    cell::RefCell,
    marker::PhantomData,
    ops::{Bound, RangeBounds},
};

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use vatwork_abi::{LocalName, NameKind, Record, Syscall, SyscallResult, layout::TypeIndex};

use super::{
    describe_handle, get_durability,
    key::{Key, encode_key, find_successor},
};
use crate::{
    Data, SchemaCollector,
    layout::{Layout, LayoutCollector},
    name::Name,
    record::{Stored, encode_record},
    runtime::host::{
        invoke_syscall, report_abi_mismatch, request_flag, request_name, request_record,
    },
};

/// Pages grow to this many entries, so that reading only the first entry stays cheap.
const MAX_PAGE_SIZE: u32 = 64;

thread_local! {
    /// The collection and key of each running `update`, which will overwrite any other write to that entry.
    static UPDATED_ENTRIES: RefCell<Vec<(LocalName, Vec<u8>)>> = const { RefCell::new(Vec::new()) };
}

/// An ordered map whose entries are read and written one at a time.
#[derive(Debug, Serialize, Deserialize)]
#[serde(transparent, bound = "")]
pub struct Map<K, V, const IS_TRANSIENT: bool = false> {
    name: Name<{ NameKind::Collection as u8 }>,
    entry_type: PhantomData<(K, V)>,
}

impl<K: Key, V: Data, const IS_TRANSIENT: bool> Map<K, V, IS_TRANSIENT> {
    pub fn new() -> Self {
        Self::with_schema(Some(SchemaCollector::get_entry_name::<V>()))
    }

    /// `schema` is `None` if the SDK defines the value type, so that no upgrade can change it.
    pub(super) fn with_schema(schema: Option<String>) -> Self {
        let durability = get_durability(IS_TRANSIENT);
        let name = request_name(Syscall::CreateCollection { durability, schema });
        Self { name: Name(name), entry_type: PhantomData }
    }

    /// Returns a copy of the value. To change the stored one, use [`update`](Self::update).
    pub fn get(&self, key: &K) -> Option<V> {
        let key = encode_key(key).bytes;
        Some(self.load_value(&key, &self.get_record(&key)?))
    }

    pub fn contains_key(&self, key: &K) -> bool {
        self.get_record(&encode_key(key).bytes).is_some()
    }

    /// Adds or replaces an entry. Returns whether `key` was absent.
    pub fn insert(&mut self, key: &K, value: V) -> bool {
        let key = encode_key(key);
        !self.put_record(key.bytes, encode_record(&key.references, &value))
    }

    /// Runs `updater` on the value and stores the changes. Returns `None` if `key` is absent.
    ///
    /// Panics if `updater` changes or removes that entry through another handle of this map.
    pub fn update<R>(&mut self, key: &K, updater: impl FnOnce(&mut V) -> R) -> Option<R> {
        let key = encode_key(key).bytes;
        let old_record = self.get_record(&key)?;
        let mut stored = Stored::from_record(&old_record);
        UPDATED_ENTRIES.with_borrow_mut(|entries| entries.push((self.name.0, key)));
        let result = updater(&mut stored.value);
        let (_, key) = UPDATED_ENTRIES.with_borrow_mut(Vec::pop).expect("updates are nested");
        let new_record = stored.to_record();
        if new_record != old_record {
            self.put_record(key, new_record);
        }
        Some(result)
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.remove_value(encode_key(key).bytes.into())
    }

    /// Removes and returns the entry with the least key.
    pub fn pop_first(&mut self) -> Option<(K, V)> {
        let (key, _) = scan_records(self.name.0, ByteBuf::new(), None, 1).pop()?;
        Some((K::read_key(&mut &key[..]), self.remove_value(key)?))
    }

    pub fn len(&self) -> u64 {
        match invoke_syscall(Syscall::CountEntries { collection: self.name.0 }) {
            SyscallResult::Count(count) => count,
            _ => report_abi_mismatch(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Copies of the entries, in key order.
    pub fn iter(&self) -> impl Iterator<Item = (K, V)> {
        self.range(..)
    }

    /// Copies of the entries whose keys are in `range`, in key order.
    pub fn range(&self, range: impl RangeBounds<K>) -> impl Iterator<Item = (K, V)> {
        let mut next_start = match range.start_bound() {
            Bound::Unbounded => Some(Vec::new()),
            Bound::Included(key) => Some(encode_key(key).bytes),
            Bound::Excluded(key) => find_successor(encode_key(key).bytes),
        };
        let end = match range.end_bound() {
            Bound::Unbounded => None,
            Bound::Included(key) => find_successor(encode_key(key).bytes),
            Bound::Excluded(key) => Some(encode_key(key).bytes),
        };
        let mut page_size = 1;
        let read_page = move || {
            let start =
                next_start.take().filter(|start| end.as_ref().is_none_or(|end| start < end))?;
            page_size = MAX_PAGE_SIZE.min(page_size * 4);
            let page = scan_records(self.name.0, start.into(), end.as_deref(), page_size);
            next_start = find_successor(page.last()?.0.to_vec());
            let entries = page
                .into_iter()
                .map(|(key, record)| (K::read_key(&mut &key[..]), self.load_value(&key, &record)));
            Some(entries.collect::<Vec<_>>())
        };
        std::iter::from_fn(read_page).flatten()
    }

    fn load_value(&self, key: &[u8], record: &Record) -> V {
        let (value, replacement) = Stored::load(record);
        // A running `update` of this entry stores its own conversion.
        if let Some(replacement) = replacement.filter(|_| !self.is_being_updated(key)) {
            self.put_record(key.to_vec(), replacement);
        }
        value
    }

    fn remove_value(&mut self, key: ByteBuf) -> Option<V> {
        self.assert_writable(&key);
        let record = request_record(Syscall::RemoveEntry { collection: self.name.0, key })?;
        Some(Stored::from_record(&record).value)
    }

    fn get_record(&self, key: &[u8]) -> Option<Record> {
        request_record(Syscall::GetEntry { collection: self.name.0, key: ByteBuf::from(key) })
    }

    /// Returns whether `key` was present.
    fn put_record(&self, key: Vec<u8>, record: Record) -> bool {
        self.assert_writable(&key);
        request_flag(Syscall::PutEntry { collection: self.name.0, key: key.into(), record })
    }

    fn is_being_updated(&self, key: &[u8]) -> bool {
        let is_entry = |entry: &(LocalName, Vec<u8>)| entry.0 == self.name.0 && entry.1 == key;
        UPDATED_ENTRIES.with_borrow(|entries| entries.iter().any(is_entry))
    }

    fn assert_writable(&self, key: &[u8]) {
        assert!(
            !self.is_being_updated(key),
            "an entry of a map is written through a second handle while `update` borrows it"
        );
    }
}

/// Returns an empty page only if the range is empty.
fn scan_records(
    collection: LocalName,
    mut start: ByteBuf,
    end: Option<&[u8]>,
    limit: u32,
) -> Vec<(ByteBuf, Record)> {
    loop {
        let end = end.map(ByteBuf::from);
        start = match invoke_syscall(Syscall::ScanEntries { collection, start, end, limit }) {
            SyscallResult::Entries(entries) => return entries,
            SyscallResult::ScanInterrupted { start } => start,
            _ => report_abi_mismatch(),
        }
    }
}

impl<K: Key, V: Data, const IS_TRANSIENT: bool> Default for Map<K, V, IS_TRANSIENT> {
    fn default() -> Self {
        Self::new()
    }
}

impl<K: Key, V: Data, const IS_TRANSIENT: bool> Data for Map<K, V, IS_TRANSIENT> {
    fn describe_type(collector: &mut SchemaCollector) -> String {
        let template = if IS_TRANSIENT { "TransientMap<\0, \0>" } else { "Map<\0, \0>" };
        collector.fill_template(template, &[K::describe_type, SchemaCollector::register_entry::<V>])
    }
}

impl<K: Key, V: Data, const IS_TRANSIENT: bool> Layout for Map<K, V, IS_TRANSIENT> {
    fn describe_layout(collector: &mut LayoutCollector) -> TypeIndex {
        describe_handle(
            collector,
            IS_TRANSIENT,
            Some(K::describe_key),
            Some((SchemaCollector::get_entry_name::<V>(), V::describe_layout)),
        )
    }
}
