//! Reads a bounded number of a component's records, for an upgrade's check.

use vatwork_abi::{NameKind, Record};
use vatwork_layouts::sample::RecordSample;

use super::upgrade_check::find_root_record;
use crate::{
    identity::HolderId,
    names::{DURABLE, get_root_name},
    storage::{
        Key, KeyRange, Store,
        rows::{Referent, SchemaIndex},
        schema::{ElementKey, EntryKey, WatcherKey},
    },
};

const PAGE_ROW_COUNT: usize = 64;
/// For each of objects, elements and watchers. The component is paused, and a check cannot yield.
const MAX_PAGE_COUNT: usize = 32;
/// Apart from the root.
const MAX_SAMPLE_BYTES: usize = 256 << 10;

struct SampleReader<'a> {
    store: &'a mut Store,
    sample: RecordSample,
    byte_count: usize,
}

impl SampleReader<'_> {
    /// Returns whether it visited all of `range`.
    fn scan_rows<K: Key>(
        &mut self,
        mut range: KeyRange,
        visit: impl Fn(&mut Self, K, K::Row),
    ) -> bool {
        for _ in 0..MAX_PAGE_COUNT {
            for (key, row) in self.store.scan_bounded_page::<K>(&mut range, PAGE_ROW_COUNT) {
                if self.byte_count > MAX_SAMPLE_BYTES {
                    return false;
                }
                visit(self, key, row);
            }
            if range.is_empty() {
                return true;
            }
        }
        false
    }

    fn add_record(&mut self, schema: SchemaIndex, record: Record) {
        let record = self.store.inline_record(record);
        self.byte_count += record.value.body.len();
        self.sample.add_record(schema, record);
    }
}

pub(super) fn read_record_sample(
    store: &mut Store,
    component: HolderId,
    root_kind: SchemaIndex,
) -> RecordSample {
    let mut sample = RecordSample::default();
    if let Some(root) = find_root_record(store, component).cloned() {
        sample.add_record(root_kind, store.inline_record(root));
    }
    let mut reader = SampleReader { store, sample, byte_count: 0 };
    let elements = KeyRange::from_prefix::<ElementKey>((component, DURABLE));
    reader.sample.has_all_keys =
        reader.scan_rows(elements, |reader, ElementKey(_, _, name, key), record| {
            let entry = reader.store.get(EntryKey(component, name));
            let Some(&Referent::Collection(collection)) = entry.map(|entry| &entry.referent) else {
                return;
            };
            reader.byte_count += key.len();
            reader.sample.keys.push((collection.schema, name, key));
            if let Some(schema) = collection.schema {
                reader.add_record(schema, record);
            }
        });
    let objects = KeyRange::from_prefix::<EntryKey>((component, NameKind::Object, DURABLE));
    reader.scan_rows(objects, |reader, EntryKey(_, name), entry| {
        if let Referent::Object(object) = entry.referent
            && let Some(record) = object.record.filter(|_| name != get_root_name(component))
        {
            reader.add_record(object.kind, record);
        }
    });
    let watchers = KeyRange::from_prefix::<WatcherKey>(component);
    reader.scan_rows(watchers, |reader, _: WatcherKey, watcher| {
        reader.add_record(watcher.handler, watcher.context)
    });
    reader.sample
}
