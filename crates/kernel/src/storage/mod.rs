//! Typed access to a shard's state.
//!
//! Reads and writes pass through three layers: the decoded caches, the overlay of encoded writes
//! that are not yet applied, and the replicated state store.

mod budget;
mod cache;
pub mod conversions;
mod counts;
mod empty_ranges;
mod inbox_bypass;
mod key;
mod key_filter;
#[cfg(test)]
mod pins;
pub mod reference_counts;
pub mod routes;
pub mod rows;
pub mod schema;
pub mod verbatim;

use std::{collections::VecDeque, fmt::Debug, hash::Hash, ops::ControlFlow};

use budget::compute_table_limit;
pub use budget::{CacheAccount, CacheUsage};
use cache::{Access, Backend, TableCache};
pub use inbox_bypass::InboxBypass;
pub use key::{KeyPart, KeyRange};
use key_filter::KeyFilters;
use rows::{Component, Promise, ShardHeader, Status, Usage};
use schema::{Caches, ComponentKey, HeaderKey, PromiseKey, SessionKey, UsageKey};
use serde::{Serialize, de::DeserializeOwned};
use vatwork_abi::Incarnation;
use vatwork_types::state::{Overlay, RowVisitor, StateReader, WriteSet};

use crate::{
    KernelConfig,
    identity::{HolderId, PromiseId},
    lifecycle::exit_records::ExitBits,
    references::bodies::BodySharing,
};

const SEEK_COST_NS: u64 = 10_000;
const SCANNED_ROW_COST_NS: u64 = 400;
/// A page of a scan ends with the row that reaches this size.
pub const MAX_PAGE_BYTES: usize = 256 << 10;

/// The key of one table of the [`schema`].
pub trait Key: KeyPart + Clone + Debug + Eq + Hash + 'static {
    const TAG: u8;
    const IS_RESIDENT: bool;
    const IS_BULK: bool;
    const MOVE_CLASS: schema::MoveClass;
    const REPLACEMENT_CLASS: schema::ReplacementClass;
    type Row: Serialize + DeserializeOwned + 'static;

    fn select_cache(caches: &mut Caches) -> &mut TableCache<Self>;

    fn to_bytes(&self) -> Vec<u8> {
        key::encode_prefix::<Self>(self)
    }

    fn from_bytes(encoded_key: &[u8]) -> Self {
        Self::read_from(&mut &encoded_key[1..])
    }
}

/// Appends the postcard encoding of `value`.
pub fn encode_into(value: &impl Serialize, output: &mut Vec<u8>) {
    vatwork_abi::append_envelope(value, output);
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut output = Vec::with_capacity(512);
    encode_into(value, &mut output);
    output
}

/// Panics on corruption, because any value returned could become a wrong answer.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> T {
    postcard::from_bytes(bytes).unwrap_or_else(|error| {
        panic!("stored {} is malformed: {error}", std::any::type_name::<T>())
    })
}

/// Converts an encoded key and value.
type RowReader<T> = fn(&[u8], &[u8]) -> T;

fn decode_row<K: Key>(key: &[u8], value: &[u8]) -> (K, K::Row) {
    (K::from_bytes(key), decode(value))
}

/// A shard's state as its leader sees it.
pub struct Store {
    caches: Caches,
    backend: Backend,
    collected_component: Component,
    pub empty_ranges: empty_ranges::EmptyRanges,
    pub inbox_bypass: InboxBypass,
    pub key_filters: KeyFilters,
    pub routes: routes::Routes,
    /// False only if `residences` is empty.
    pub has_residences: bool,
    pub body_sharing: BodySharing,
    /// The total of [`Self::count_copy`], now and when every change was last encoded.
    copied_bytes: u64,
    encoded_copied_bytes: u64,
    /// The total of [`Self::count_response`] now, at the last applied batch, and at each later one.
    response_bytes: u64,
    released_response_bytes: u64,
    sealed_response_bytes: VecDeque<(u64, u64)>,
}

impl Store {
    pub fn new(reader: Box<dyn StateReader>) -> Self {
        Self {
            empty_ranges: Default::default(),
            inbox_bypass: InboxBypass::Closed,
            caches: Caches::default(),
            backend: Backend::new(Overlay::new(reader)),
            collected_component: Component::from_exit_reason("its exit record has been collected"),
            key_filters: KeyFilters::default(),
            routes: Default::default(),
            has_residences: false,
            body_sharing: BodySharing::default(),
            copied_bytes: 0,
            encoded_copied_bytes: 0,
            response_bytes: 0,
            released_response_bytes: 0,
            sealed_response_bytes: VecDeque::new(),
        }
    }

    /// Loads a resident table and returns its keys. Call it once, before any access to the table.
    pub fn load_table<K: Key>(&mut self) -> Vec<K> {
        let (range, cache) = (KeyRange::from_prefix::<K>(()), K::select_cache(&mut self.caches));
        let mut keys = Vec::new();
        self.backend.overlay.scan(&range.start, &range.end, &mut |key, value| {
            keys.push(K::from_bytes(key));
            cache.preload_row(K::from_bytes(key), value);
            ControlFlow::Continue(())
        });
        keys
    }

    fn access_existing<K: Key>(&mut self, key: K, access: Access) -> Option<&mut K::Row> {
        K::select_cache(&mut self.caches).access_existing(&mut self.backend, key, access)
    }

    pub fn get<K: Key>(&mut self, key: K) -> Option<&K::Row> {
        self.access_existing(key, Access::Read).map(|row| &*row)
    }

    pub fn get_mut<K: Key>(&mut self, key: K) -> Option<&mut K::Row> {
        self.access_existing(key, Access::Write)
    }

    /// The row's slot, through which it can be created, replaced or removed.
    pub fn get_slot<K: Key>(&mut self, key: K) -> &mut Option<K::Row> {
        K::select_cache(&mut self.caches).access_row(&mut self.backend, key, Access::Write)
    }

    /// Adds a row that the caller knows to be absent.
    pub fn insert<K: Key>(&mut self, key: K, row: K::Row) {
        let cache = K::select_cache(&mut self.caches);
        let previous = cache.access_row(&mut self.backend, key, Access::Create).replace(row);
        debug_assert!(previous.is_none(), "inserted row of table={} was present", K::TAG);
    }

    /// Like [`Self::insert`], for a row that is unlikely to be read soon.
    pub fn insert_uncached<K: Key>(&mut self, key: K, row: K::Row) {
        K::select_cache(&mut self.caches).insert_uncached(&mut self.backend, key, row);
    }

    /// Saves the read if a row of a bulk table is accessed after the scan that just returned it.
    pub fn cache_scanned_row<K: Key>(&mut self, key: &K, row: &K::Row) {
        K::select_cache(&mut self.caches).cache_scanned_row(&mut self.backend, key, row);
    }

    /// Writes a row back and frees it while it is still in the CPU's cache.
    pub fn evict_row<K: Key>(&mut self, key: K) {
        K::select_cache(&mut self.caches).evict_row(&mut self.backend, &key);
    }

    /// Tries to show with one scan that all `keys` are absent, which saves a read of each.
    pub fn prefetch_absence<K: Key>(&mut self, keys: &[K]) {
        let mut encoded_keys = Vec::from_iter(keys.iter().map(K::to_bytes));
        encoded_keys.sort_unstable();
        let [start, .., last] = &encoded_keys[..] else { return };
        let mut range = KeyRange { start: start.clone(), end: [&last[..], &[0]].concat() };
        if self.scan_bounded_page::<K>(&mut range, 1).is_empty() && range.is_empty() {
            keys.iter().for_each(|key| self.mark_absent(key.clone()));
        }
    }

    /// Caches with one scan those rows of `keys` that are adjacent to the first, which saves a read of each.
    pub fn prefetch_rows<K: Key>(&mut self, keys: &[K]) {
        let cache = K::select_cache(&mut self.caches);
        let missing_keys = keys.iter().filter(|key| !cache.has_row(key));
        let mut encoded_keys = Vec::from_iter(missing_keys.map(K::to_bytes));
        encoded_keys.sort_unstable();
        let [start, .., last] = &encoded_keys[..] else { return };
        let mut range = KeyRange { start: start.clone(), end: [&last[..], &[0]].concat() };
        for (key, row) in self.scan_bounded_page::<K>(&mut range, encoded_keys.len()) {
            self.cache_scanned_row(&key, &row);
        }
    }

    /// Saves the read of a row that the caller knows to be absent.
    pub fn mark_absent<K: Key>(&mut self, key: K) {
        K::select_cache(&mut self.caches).mark_absent(key);
    }

    pub fn remove<K: Key>(&mut self, key: K) -> Option<K::Row> {
        K::select_cache(&mut self.caches).remove_row(&mut self.backend, &key)
    }

    /// Frees the cache of every table that is not resident.
    pub fn release_caches(&mut self) {
        self.caches.release_all(&mut self.backend);
        self.key_filters = KeyFilters::default();
    }

    /// Reads a row of a table that is never cached, because its rows are large.
    pub fn read_uncached<K: Key>(&self, key: K) -> Option<K::Row> {
        self.backend.overlay.get_uncached(&key.to_bytes()).map(|value| decode(&value))
    }

    pub fn write_uncached<K: Key>(&mut self, key: K, row: &K::Row) {
        self.backend.overlay.put(&key.to_bytes(), encode(row));
    }

    /// Removes a row without reading it.
    pub fn delete<K: Key>(&mut self, key: K) {
        K::select_cache(&mut self.caches).delete_row(&mut self.backend, &key);
    }

    /// Writes the changed rows of one table to the overlay.
    pub fn flush_table<K: Key>(&mut self) {
        K::select_cache(&mut self.caches).flush(&mut self.backend);
    }

    /// Removes rows that are flushed and never accessed again. Cached copies are left to age out.
    pub fn delete_range(&mut self, start: &[u8], end: &[u8]) {
        self.backend.overlay.delete_range(start, end);
    }

    /// Returns up to `limit` (at least 1) of the first rows of `range`, and removes their keys from
    /// it. The rows bypass the cache, so a long scan evicts nothing.
    pub fn scan_page<K: Key>(&mut self, range: &mut KeyRange, limit: usize) -> Vec<(K, K::Row)> {
        self.flush_table::<K>();
        self.scan_rows(range, limit, decode_row)
    }

    /// Like [`Self::scan_page`], for a table that is flushed.
    fn scan_rows<T>(
        &mut self,
        range: &mut KeyRange,
        limit: usize,
        read_row: RowReader<T>,
    ) -> Vec<T> {
        let rows = self.collect_page(range, limit, read_row, |overlay, (start, end), _, visit| {
            overlay.scan(start, end, visit);
            true
        });
        rows.expect("an unbounded scan is complete")
    }

    /// All rows with `prefix`, whose number must follow a backlog of work. They bypass the cache.
    pub fn scan_prefix<K: Key>(&mut self, prefix: impl KeyPart) -> Vec<(K, K::Row)> {
        let (mut range, mut rows) = (KeyRange::from_prefix::<K>(prefix), Vec::new());
        while !range.is_empty() {
            rows.append(&mut self.scan_page(&mut range, usize::MAX));
        }
        rows
    }

    /// Returns `None` and leaves `range` unchanged if `scan` returns false.
    fn collect_page<T>(
        &mut self,
        range: &mut KeyRange,
        limit: usize,
        read_row: RowReader<T>,
        scan: impl FnOnce(&Overlay, (&[u8], &[u8]), usize, &mut RowVisitor<'_>) -> bool,
    ) -> Option<Vec<T>> {
        let (mut rows, mut page_bytes, mut last_key) = (Vec::new(), 0, None);
        let mut add_row = |key: &[u8], value: &[u8]| {
            rows.push(read_row(key, value));
            page_bytes += key.len() + value.len();
            if rows.len() < limit && page_bytes < MAX_PAGE_BYTES {
                return ControlFlow::Continue(());
            }
            last_key = Some(key.to_vec());
            ControlFlow::Break(())
        };
        if !scan(&self.backend.overlay, (&range.start, &range.end), limit, &mut add_row) {
            return None;
        }
        match last_key {
            Some(last_key) => range.skip_through(&last_key),
            None => range.start.clone_from(&range.end),
        }
        self.add_cost(SEEK_COST_NS + rows.len() as u64 * SCANNED_ROW_COST_NS + page_bytes as u64);
        Some(rows)
    }

    /// Like [`Self::scan_page`], but also bounds the deleted rows that it skips, so the page can be
    /// empty while `range` is not.
    pub fn scan_bounded_page<K: Key>(
        &mut self,
        range: &mut KeyRange,
        limit: usize,
    ) -> Vec<(K, K::Row)> {
        self.flush_table::<K>();
        self.scan_bounded_rows(range, limit, decode_row)
    }

    /// Like [`Self::scan_bounded_page`], for a table that is flushed.
    fn scan_bounded_rows<T>(
        &mut self,
        range: &mut KeyRange,
        limit: usize,
        read_row: RowReader<T>,
    ) -> Vec<T> {
        if let Some(rows) = self.collect_page(range, limit, read_row, Overlay::try_scan) {
            return rows;
        }
        let Some(page_end) = self.backend.overlay.find_scan_end(&range.start, &range.end, limit)
        else {
            return self.scan_rows(range, limit, read_row);
        };
        let end = std::mem::replace(&mut range.end, page_end);
        let rows = self.scan_rows(range, limit, read_row);
        range.end = end;
        rows
    }

    /// Estimated CPU time that this kernel has used.
    pub fn get_cost_ns(&self) -> u64 {
        self.backend.cost_ns
    }

    pub fn add_cost(&mut self, cost_ns: u64) {
        self.backend.cost_ns += cost_ns;
    }

    /// A copy of a value shares its bytes, so it takes neither time nor memory until it is encoded.
    /// This counts both in advance, at 1 ns a byte.
    pub fn count_copy(&mut self, byte_count: usize) {
        self.copied_bytes += byte_count as u64;
        self.add_cost(byte_count as u64);
    }

    /// Counts a copy that is in no row, and that waits in memory until its batch is applied.
    pub fn count_response(&mut self, byte_count: usize) {
        self.count_copy(byte_count);
        self.encoded_copied_bytes += byte_count as u64;
        self.response_bytes += byte_count as u64;
    }

    pub fn get_pending_response_bytes(&self) -> usize {
        (self.response_bytes - self.released_response_bytes) as usize
    }

    pub fn get_copied_bytes(&self) -> u64 {
        self.copied_bytes
    }

    /// Applies the limit of each table, and then the budget that `account` shares.
    pub fn evict_rows(&mut self, config: &KernelConfig, account: &mut CacheAccount) {
        self.caches.evict_all(&mut self.backend, config.table_cache_bytes);
        let used_bytes = self.estimate_cache_bytes();
        if let Some(target_bytes) = account.find_target_bytes(used_bytes, config.node_cache_bytes) {
            if self.key_filters.get_total_bytes() > target_bytes / 2 {
                self.key_filters = KeyFilters::default();
            }
            let row_bytes = target_bytes - self.key_filters.get_total_bytes();
            let limit_bytes =
                compute_table_limit(&mut self.caches.list_evictable_bytes(), row_bytes);
            self.caches.evict_all(&mut self.backend, limit_bytes);
        }
        account.set_used_bytes(self.estimate_cache_bytes());
    }

    fn estimate_cache_bytes(&self) -> usize {
        self.caches.list_evictable_bytes().iter().sum::<usize>()
            + self.key_filters.get_total_bytes()
    }

    /// Encodes every change, and returns the approximate size of the next write set.
    pub fn flush_changes(&mut self) -> usize {
        self.caches.flush_all(&mut self.backend);
        self.encoded_copied_bytes = self.copied_bytes;
        self.backend.overlay.get_unsealed_bytes()
    }

    pub fn get_unapplied_bytes(&self) -> usize {
        self.backend.overlay.get_unapplied_bytes()
            + (self.copied_bytes - self.encoded_copied_bytes) as usize
            + self.get_pending_response_bytes()
    }

    pub fn seal_batch(&mut self, batch_number: u64) -> WriteSet {
        self.flush_changes();
        if self.get_pending_response_bytes() > 0 {
            self.sealed_response_bytes.push_back((batch_number, self.response_bytes));
        }
        self.backend.overlay.seal_batch(batch_number)
    }

    pub fn handle_applied(&mut self, batch_number: u64) {
        self.backend.overlay.handle_applied(batch_number);
        while let Some((_, response_bytes)) =
            self.sealed_response_bytes.pop_front_if(|(number, _)| *number <= batch_number)
        {
            self.released_response_bytes = response_bytes;
        }
    }

    /// A kernel creates the header when it starts.
    pub fn get_header(&mut self) -> &ShardHeader {
        self.get(HeaderKey(())).expect("shard has a header")
    }

    pub fn get_header_mut(&mut self) -> &mut ShardHeader {
        self.get_slot(HeaderKey(())).get_or_insert_default()
    }

    pub fn get_promise(&mut self, promise: PromiseId) -> &Promise {
        self.get(PromiseKey(promise)).expect("held promise has a row")
    }

    pub fn get_usage(&mut self, holder: HolderId) -> Usage {
        self.get(UsageKey(holder)).cloned().unwrap_or_default()
    }

    pub fn get_usage_mut(&mut self, holder: HolderId) -> &mut Usage {
        self.get_slot(UsageKey(holder)).get_or_insert_default()
    }

    /// A constant row stands for each component whose exit record is collected.
    fn read_component(&mut self, component: HolderId) -> Option<&Component> {
        let Self { caches, backend, collected_component, .. } = self;
        let (rows, bits) = caches.select_component_caches();
        if let Some(row) = rows.access_existing(backend, ComponentKey(component), Access::Read) {
            return Some(row);
        }
        let bits = bits.access_existing(backend, ExitBits::get_key(component), Access::Read)?;
        bits.find_exit(component).map(|_| &*collected_component)
    }

    /// The row of a component that is known to exist.
    pub fn get_component(&mut self, component: HolderId) -> &Component {
        self.read_component(component).expect("component has a row")
    }

    pub fn get_component_mut(&mut self, component: HolderId) -> &mut Component {
        self.get_mut(ComponentKey(component)).expect("component has a row")
    }

    /// The row of `component`, if its spawn has committed.
    pub fn find_component(&mut self, component: HolderId) -> Option<&Component> {
        self.read_component(component).filter(|row| !matches!(row.status, Status::Spawning))
    }

    /// `None` once `holder` has ended. From then on only the sweeper touches its tables.
    pub fn get_live_incarnation(&mut self, holder: HolderId) -> Option<Incarnation> {
        if holder.is_session() {
            return self.get(SessionKey(holder)).map(|_| 1);
        }
        let component = self.find_component(holder)?;
        (!matches!(component.status, Status::Terminated { .. })).then_some(component.incarnation)
    }
}
