//! Syscalls on objects and collections. Reads see the transaction's own writes.

use std::{collections::BTreeMap, ops::Bound};

use serde_bytes::ByteBuf;
use vatwork_abi::{
    Durability, Incarnation, LocalName, NameKind, Record, SchemaOwner, SyscallResult,
    limits::MAX_KEY_BYTES,
};

use super::{Scope, Staged, Trap, check_limit, check_name_kind, get_schema_name};
use crate::{
    names::{DURABLE, is_root},
    quota::get_value_bytes,
    references::bodies::records::is_body_name,
    references::bodies::records::measure_record,
    storage::{
        Key, KeyRange, MAX_PAGE_BYTES,
        rows::{Collection, Object, Referent},
        schema::ElementKey,
    },
};

const MAX_PAGE_LENGTH: usize = 1024;
const MAX_CACHED_SCAN_VALUE_BYTES: u64 = 512;
const STAGED_ELEMENT_COST_NS: u64 = 30;

/// How many leading slots a write leaves as they are. The slot of a spilled body is never among them.
fn count_kept_slots(old: Option<&Record>, new: Option<&Record>) -> usize {
    let slots = old
        .zip(new)
        .into_iter()
        .flat_map(|(old, new)| old.value.slots.iter().zip(&new.value.slots));
    slots.take_while(|(old, new)| old == new && !is_body_name(**old)).count()
}

impl Scope<'_> {
    fn get_lifetime(&self, durability: Durability) -> Incarnation {
        match durability {
            Durability::Durable => DURABLE,
            Durability::Transient => self.transaction.version.incarnation,
        }
    }

    pub(super) fn create_object(
        &mut self,
        kind: String,
        mut record: Record,
    ) -> Result<SyscallResult, Trap> {
        let durability =
            self.transaction.version.manifest.find_kind(&kind).map(|kind| kind.durability);
        let kind = self.find_schema_index(&SchemaOwner::Kind(kind))?;
        self.check_record(Some(kind), &mut record)?;
        let lifetime = self.get_lifetime(durability.expect("kind is in the manifest"));
        let name = self.names.allocate_name(self.holder, NameKind::Object, lifetime);
        let value = Object { kind, record: Some(record) };
        self.transaction.changes.objects.insert(name, Staged { value, is_new: true });
        Ok(SyscallResult::Name(name))
    }

    /// Returns `None` if the object is foreign or abandoned.
    pub(super) fn find_object(&mut self, name: LocalName) -> Result<Option<&Object>, Trap> {
        check_name_kind(name, &[NameKind::Object])?;
        if self.is_abandoned(name) {
            return self.check_issued(name).map(|()| None);
        }
        if self.transaction.changes.imports.contains_key(&name) {
            return Ok(None);
        }
        if self.transaction.changes.objects.contains_key(&name) {
            return Ok(Some(&self.transaction.changes.objects[&name].value));
        }
        match self.get_stored_referent(name)? {
            Referent::Object(object) => Ok(Some(object)),
            _ => Ok(None),
        }
    }

    pub(super) fn read_object(&mut self, name: LocalName) -> Result<SyscallResult, Trap> {
        let Some(Object { kind, record: Some(record) }) = self.find_object(name)?.cloned() else {
            return Ok(SyscallResult::Absent);
        };
        let record = self.store.inline_record(record);
        let record = self.transaction.version.restore_schema_version(Some(kind), record);
        let kind = get_schema_name(&self.transaction.version.schemas, kind).to_owned();
        Ok(SyscallResult::Object { kind, record })
    }

    /// `None` revokes the object.
    pub(super) fn write_object(
        &mut self,
        name: LocalName,
        mut record: Option<Record>,
    ) -> Result<SyscallResult, Trap> {
        let is_abandoned = self.is_abandoned(name);
        let is_unwritten = is_root(name) && std::mem::take(&mut self.transaction.is_root_unwritten);
        let (kind, kept_count) = match self.find_object(name)? {
            Some(object) if object.record.is_some() || is_unwritten => {
                (object.kind, count_kept_slots(object.record.as_ref(), record.as_ref()))
            }
            None if !is_abandoned => return Err(format!("another component owns name={name}")),
            _ => return Ok(SyscallResult::Absent),
        };
        if let Some(record) = &mut record {
            self.check_changed_record(Some(kind), record, kept_count)?;
        }
        let unchanged = Staged { value: Object { kind, record: None }, is_new: false };
        self.transaction.changes.objects.entry(name).or_insert(unchanged).value.record = record;
        Ok(SyscallResult::Done)
    }

    pub(super) fn create_collection(
        &mut self,
        durability: Durability,
        schema: Option<String>,
    ) -> Result<SyscallResult, Trap> {
        let schema = schema.map(|name| self.find_schema_index(&SchemaOwner::Entry(name)));
        let lifetime = self.get_lifetime(durability);
        let value = Collection { lifetime, length: 0, schema: schema.transpose()? };
        let name = self.names.allocate_name(self.holder, NameKind::Collection, DURABLE);
        self.transaction.changes.collections.insert(name, Staged { value, is_new: true });
        Ok(SyscallResult::Name(name))
    }

    pub(super) fn get_collection(&mut self, name: LocalName) -> Result<Collection, Trap> {
        check_name_kind(name, &[NameKind::Collection])?;
        if let Some(staged) = self.transaction.changes.collections.get(&name) {
            return Ok(staged.value);
        }
        let incarnation = self.transaction.version.incarnation;
        match self.get_stored_referent(name)? {
            Referent::Collection(collection) => Ok(collection.view_from(incarnation)),
            referent => unreachable!("name={name} designates {referent:?}"),
        }
    }

    fn find_element(&mut self, name: LocalName, key: &[u8]) -> Result<Option<&Record>, Trap> {
        check_limit("key_bytes", key.len(), MAX_KEY_BYTES)?;
        let collection = self.get_collection(name)?;
        let staged = self.transaction.changes.elements.get(&name);
        Ok(match staged.and_then(|elements| elements.get(key)) {
            Some(record) => record.as_ref(),
            None if collection.length == 0 => None,
            None if !self.store.key_filters.may_contain((self.holder, name), key) => None,
            None => {
                self.store.get(ElementKey(self.holder, collection.lifetime, name, key.to_vec()))
            }
        })
    }

    fn stage_element(
        &mut self,
        name: LocalName,
        key: Vec<u8>,
        record: Option<Record>,
        length_delta: i64,
    ) -> Result<(), Trap> {
        let value = self.get_collection(name)?;
        let changes = &mut self.transaction.changes;
        let staged = changes.collections.entry(name).or_insert(Staged { value, is_new: false });
        staged.value.length = value.length.strict_add_signed(length_delta);
        changes.elements.entry(name).or_default().insert(key, record);
        Ok(())
    }

    pub(super) fn get_element(
        &mut self,
        name: LocalName,
        key: Vec<u8>,
    ) -> Result<SyscallResult, Trap> {
        let Some(record) = self.find_element(name, &key)?.cloned() else {
            return Ok(SyscallResult::Absent);
        };
        Ok(SyscallResult::Record(self.export_element(name, record)?))
    }

    /// Prepares an element's record for the guest.
    fn export_element(&mut self, name: LocalName, record: Record) -> Result<Record, Trap> {
        let record = self.store.inline_record(record);
        if self.transaction.version.stamps.is_none() {
            return Ok(record);
        }
        let schema = self.get_collection(name)?.get_counted_schema();
        Ok(self.transaction.version.restore_schema_version(schema, record))
    }

    pub(super) fn put_element(
        &mut self,
        name: LocalName,
        key: Vec<u8>,
        mut record: Record,
    ) -> Result<SyscallResult, Trap> {
        let was_present = self.find_element(name, &key)?.is_some();
        let schema = self.get_collection(name)?.get_counted_schema();
        self.check_record(schema, &mut record)?;
        self.stage_element(name, key, Some(record), i64::from(!was_present))?;
        Ok(SyscallResult::Flag(was_present))
    }

    pub(super) fn remove_element(
        &mut self,
        name: LocalName,
        key: Vec<u8>,
    ) -> Result<SyscallResult, Trap> {
        let Some(record) = self.find_element(name, &key)?.cloned() else {
            return Ok(SyscallResult::Absent);
        };
        let record = self.export_element(name, record)?;
        self.stage_element(name, key, None, -1)?;
        Ok(SyscallResult::Record(record))
    }

    pub(super) fn scan_elements(
        &mut self,
        name: LocalName,
        start: Vec<u8>,
        end: Option<Vec<u8>>,
        limit: u32,
    ) -> Result<SyscallResult, Trap> {
        let collection = self.get_collection(name)?;
        let prefix = (self.holder, collection.lifetime, name);
        let encode_key = |key| ElementKey(prefix.0, prefix.1, prefix.2, key).to_bytes();
        let whole_range = KeyRange::from_prefix::<ElementKey>(prefix);
        let mut range = KeyRange {
            start: encode_key(start),
            end: end.clone().map_or(whole_range.end, encode_key),
        };

        let limit = (limit as usize).clamp(1, MAX_PAGE_LENGTH);
        let (mut page, mut stored_limit) = (BTreeMap::new(), limit);
        // A stored page can consist of elements that this transaction has removed.
        while page.is_empty() && !range.is_empty() && collection.length > 0 {
            let page_start = range.start[whole_range.start.len()..].to_vec();
            let rows = self.scan_stored_elements(&mut range, stored_limit);
            let is_interrupted = rows.is_empty() && !range.is_empty();
            page.extend(rows.into_iter().map(|(key, record)| (key.3, record)));
            let page_end = match range.is_empty() {
                true => end.as_deref().map_or(Bound::Unbounded, Bound::Excluded),
                false => Bound::Excluded(&range.start[whole_range.start.len()..]),
            };
            self.merge_staged_elements(
                name,
                (Bound::Included(&page_start), page_end),
                limit,
                &mut page,
            );
            if is_interrupted && page.is_empty() {
                self.yield_cost_ns = 0;
                let start = ByteBuf::from(&range.start[whole_range.start.len()..]);
                return Ok(SyscallResult::ScanInterrupted { start });
            }
            stored_limit = (2 * stored_limit).min(MAX_PAGE_LENGTH);
        }
        // The row of a spilled record is small, so the page is bounded again by what it will hold.
        let mut spilled_bytes = 0;
        let entries = page.into_iter().take(limit).take_while(|(_, record)| {
            let added_bytes = measure_record(record).0.saturating_sub(record.value.body.len());
            spilled_bytes += added_bytes;
            spilled_bytes - added_bytes < MAX_PAGE_BYTES
        });
        let entries = entries.map(|(key, record)| {
            let record = self.export_element(name, record)?;
            Ok((ByteBuf::from(key), record))
        });
        entries.collect::<Result<_, _>>().map(SyscallResult::Entries)
    }

    /// Returns the next page of `range`, which is empty at a long run of deleted rows.
    fn scan_stored_elements(
        &mut self,
        range: &mut KeyRange,
        limit: usize,
    ) -> Vec<(ElementKey, Record)> {
        let start = range.start.clone();
        if let Some(empty_end) = self.store.empty_ranges.find_end(&start) {
            range.start = empty_end.min(&range.end).clone();
        }
        let has_skipped = range.start != start;
        let rows = self.store.scan_bounded_page::<ElementKey>(range, limit);
        if has_skipped || (rows.is_empty() && !range.is_empty()) {
            let first_key = rows.first().map(|(key, _)| key.to_bytes());
            self.store.empty_ranges.add_range(&start, first_key.as_ref().unwrap_or(&range.start));
        }
        // A guest often goes on to remove or update the elements that it has scanned.
        for (key, record) in &rows {
            if get_value_bytes(&record.value) <= MAX_CACHED_SCAN_VALUE_BYTES {
                self.store.cache_scanned_row(key, record);
            }
        }
        rows
    }

    /// Applies the staged writes within `bounds` to `page`, and shortens it if they are too many.
    fn merge_staged_elements(
        &mut self,
        name: LocalName,
        bounds: (Bound<&[u8]>, Bound<&[u8]>),
        limit: usize,
        page: &mut BTreeMap<Vec<u8>, Record>,
    ) {
        let Some(elements) = self.transaction.changes.elements.get(&name) else { return };
        let (mut added_count, mut added_bytes) = (0, 0);
        for (key, record) in elements.range::<[u8], _>(bounds) {
            self.store.add_cost(STAGED_ELEMENT_COST_NS);
            if added_count >= limit || added_bytes >= MAX_PAGE_BYTES {
                page.split_off(key);
                return;
            }
            if let Some(record) = record {
                added_count += 1;
                added_bytes += record.value.body.len();
                page.insert(key.clone(), record.clone());
            } else {
                page.remove(key);
            }
        }
    }
}
