//! Moves a reference table.
//!
//! An own object's count is the sum of its occurrences in the component's records, which leave, and of the counts of
//! its identity, which stay. No row has either part, so the source first reads every record. What it finds is stored,
//! because a later leader could no longer read the entries that have left.

use rustc_hash::FxHashMap;
use vatwork_abi::{LocalName, NameKind, Record};

use super::{export::Exporter, page::Row};
use crate::{
    Kernel,
    channels::frame::Item,
    identity::{HolderId, Identity, ObjectId},
    names::is_root,
    ordering::locations::Location,
    storage::{
        rows::{Entry, Garbage, Referent, RemoteObject},
        schema::{
            ElementKey, EntryKey, ImportNameKey, OwnOccurrenceKey, RemoteObjectKey, WatcherKey,
        },
    },
};

const OCCURRENCE_COST_NS: u64 = 50;

/// The sums of the first `loaded_row_count` rows of a component in `own_occurrences`.
#[derive(Default)]
pub(super) struct OwnCounts {
    counts: FxHashMap<LocalName, u64>,
    loaded_row_count: u64,
}

impl Kernel {
    pub(super) fn count_object_slots(&mut self, exporter: &mut Exporter) {
        let page = self.scan_remaining::<EntryKey>(exporter);
        let objects = page.iter().filter_map(|(EntryKey(_, name), entry)| match &entry.referent {
            Referent::Object(object) => Some((*name, object)),
            _ => None,
        });
        exporter.export.has_objects |= objects.clone().any(|(name, _)| !is_root(name));
        self.store_occurrences(exporter, objects.flat_map(|(_, object)| &object.record));
    }

    pub(super) fn count_element_slots(&mut self, exporter: &mut Exporter) {
        let page = self.scan_remaining::<ElementKey>(exporter);
        self.store_occurrences(exporter, page.iter().map(|(_, record)| record));
    }

    /// Also exports the resolver of each retried call, because only its watcher shows what it waits for.
    pub(super) fn count_watcher_slots(&mut self, exporter: &mut Exporter) {
        let page = self.scan_remaining::<WatcherKey>(exporter);
        self.store_occurrences(exporter, page.iter().map(|(_, watcher)| &watcher.context));
        let (component, schemas) = (exporter.component, exporter.export.schemas.clone());
        for (WatcherKey(_, name), watcher) in page {
            if watcher.unsettled_count > 0
                && let Some(attempt) =
                    self.find_schema_attempt(component, name, |_| Some(schemas.clone()))
                && let Some(entry) = self.store.remove(EntryKey(component, attempt.resolver_name))
            {
                let location = Location::WaitsFor(attempt.result);
                self.export_entry(exporter, attempt.resolver_name, entry, location);
            }
        }
    }

    fn store_occurrences<'a>(
        &mut self,
        exporter: &mut Exporter,
        records: impl Iterator<Item = &'a Record>,
    ) {
        let names = records.flat_map(|record| &record.value.slots).copied();
        let names = Vec::from_iter(names.filter(|name| name.kind == NameKind::Object));
        if !names.is_empty() {
            let index = &mut exporter.export.occurrence_row_count;
            self.store.insert(OwnOccurrenceKey(exporter.component, *index), names);
            *index += 1;
        }
    }

    /// Loads one row of occurrences, or else exports some entries.
    pub(super) fn export_entries(&mut self, exporter: &mut Exporter) {
        let component = exporter.component;
        let own = self.moves.images.exports.get_mut(&component).expect("export is running");
        if exporter.export.has_objects
            && own.loaded_row_count < exporter.export.occurrence_row_count
        {
            let names = self.store.get(OwnOccurrenceKey(component, own.loaded_row_count));
            let names = names.expect("rows of occurrences are dense");
            names.iter().for_each(|name| *own.counts.entry(*name).or_default() += 1);
            own.loaded_row_count += 1;
            let cost_ns = OCCURRENCE_COST_NS * names.len() as u64;
            return self.store.add_cost(cost_ns);
        }
        let location = Location::HeldIn(exporter.export.destination);
        self.take_remaining_rows(exporter, |kernel, exporter, EntryKey(_, name), entry| {
            kernel.export_entry(exporter, name, entry, location)
        });
    }

    /// `entry` has left its table. `location` is reported if it is a resolver.
    fn export_entry(
        &mut self,
        exporter: &mut Exporter,
        name: LocalName,
        mut entry: Entry,
        location: Location,
    ) {
        let component = exporter.component;
        match &mut entry.referent {
            Referent::Object(_) if is_root(name) || exporter.export.destination == self.shard => {}
            Referent::Object(_) => self.divide_object_count(exporter, name, &mut entry),
            // The body of an interrupted spill can lack chunks.
            &mut Referent::Import(identity) if entry.reference_count == 0 => {
                self.release_import(component, name, identity);
                return self.append_row(&mut exporter.buffer, Row::FreedImport);
            }
            &mut Referent::Import(identity) => {
                self.store.delete(ImportNameKey(identity, component));
                self.review_released_import(identity);
            }
            Referent::Resolver(held) => self.report_location(&mut held.resolver, location),
            Referent::Collection(_) => self.store.key_filters.remove_filter((component, name)),
        }
        self.append_row(&mut exporter.buffer, Row::Entry(name, entry));
    }

    /// Moves the counts of the object's identity from `entry` to a row whose parent is the destination.
    fn divide_object_count(&mut self, exporter: &Exporter, name: LocalName, entry: &mut Entry) {
        let component = exporter.component;
        let own_count =
            self.moves.images.exports[&component].counts.get(&name).copied().unwrap_or(0);
        let reference_count = entry.reference_count.strict_sub(own_count);
        if reference_count > 0 {
            let (exported_count, parent) = (entry.exported_count, exporter.export.destination);
            let object = ObjectId { owner: self.get_component_id(component), name };
            let row = RemoteObject { reference_count, exported_count, parent };
            self.store.insert(RemoteObjectKey(object), row);
            (entry.reference_count, entry.exported_count) = (own_count + 1, 1);
        }
        self.record_object_departure(component, name);
    }

    pub(super) fn end_entry_export(&mut self, exporter: &mut Exporter) {
        let component = exporter.component;
        for index in 0..std::mem::take(&mut exporter.export.occurrence_row_count) {
            self.store.delete(OwnOccurrenceKey(component, index));
        }
        self.moves.images.exports.insert(component, OwnCounts::default());
        if exporter.export.destination != self.shard {
            self.end_object_departure(component);
        }
        self.append_row(&mut exporter.buffer, Row::EntriesEnd);
    }

    pub(super) fn import_entry(&mut self, component: HolderId, name: LocalName, mut entry: Entry) {
        match entry.referent {
            Referent::Object(_) if !is_root(name) => {
                self.merge_remote_count(component, name, &mut entry)
            }
            Referent::Import(identity) => {
                self.store.insert_uncached(ImportNameKey(identity, component), name)
            }
            _ => {}
        }
        if entry.reference_count == 0 && !is_root(name) {
            self.queue_garbage(Garbage::Entry(component, name));
        }
        self.store.insert_uncached(EntryKey(component, name), entry);
    }

    /// Adds this shard's own counts of the object to its `entry`.
    fn merge_remote_count(&mut self, component: HolderId, name: LocalName, entry: &mut Entry) {
        let object = ObjectId { owner: self.get_component_id(component), name };
        // Each shard's count of an object leads to the source's.
        if entry.exported_count > 0
            && let Some(row) = self.store.remove(RemoteObjectKey(object))
        {
            entry.reference_count += row.reference_count;
            entry.exported_count += row.exported_count;
            self.send_item(row.parent, Item::Decrement(Identity::Object(object)));
        }
        self.record_object_arrival(component, name);
    }
}
