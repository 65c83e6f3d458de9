//! Reports a component's records. It runs no guest code, so it also works while the component is suspended.

use vatwork_abi::{LocalName, NameKind, Record};
use vatwork_layouts::rendering::{KeyRenderer, render_record};
use vatwork_types::{
    ComponentId,
    contents::{RecordKind, StatePage, StateRecord},
    request::RequestError,
};

use super::cursor::PageReader;
use crate::{
    Kernel,
    names::{DURABLE, get_lifetime, get_root_name, has_ended},
    storage::{
        KeyRange, Store,
        rows::{Referent, SchemaIndex},
        schema::{ElementKey, EntryKey, LayoutsKey, StampsKey, WatcherKey},
    },
    transaction::get_schema_name,
};

impl Kernel {
    pub(super) fn read_state_page(
        &mut self,
        component: ComponentId,
        cursor: Vec<u8>,
    ) -> Result<StatePage, RequestError> {
        let holder = self.require_component(component)?;
        let Some(incarnation) = self.store.get_live_incarnation(holder) else {
            let message = format!("component={component} has no state, because it has terminated");
            return Err(RequestError::NotFound { message });
        };
        let (store, root_name) = (&mut self.store, get_root_name(holder));
        let row = store.get_component(holder);
        let (schemas, module) = (row.schemas.clone(), row.module);
        let stamps = store.get(StampsKey(holder)).cloned();
        let layouts = store.get(LayoutsKey(module)).cloned();
        let root = match store.get(EntryKey(holder, root_name)).map(|entry| &entry.referent) {
            Some(Referent::Object(object)) => {
                let writer = stamps.as_ref().and_then(|stamps| stamps.find_writer(object.kind));
                object.record.clone().zip(writer.filter(|_| layouts.is_some()))
            }
            _ => None,
        };
        let root = root.map(|(record, writer)| (store.inline_record(record), writer.value_type));
        store.add_cost(root.as_ref().map_or(0, |(record, _)| record.value.body.len() as u64));
        let no_layouts = Default::default();
        let keys = KeyRenderer::new(
            layouts.as_ref().map_or(&no_layouts, |layouts| &layouts.layouts),
            root.as_ref().map(|(record, root_type)| (record, *root_type)),
        );

        let mut records = Vec::new();
        let mut add_record = |store: &mut Store, source: Source, record: Record| {
            let Source { kind, name, schema, is_durable, key } = source;
            let stamp = stamps
                .as_ref()
                .zip(schema)
                .and_then(|(stamps, schema)| stamps.find_stamp(schema, &record));
            let schema_version = stamp.map_or(record.schema_version, |stamp| stamp.version);
            let schema = schema.map(|schema| get_schema_name(&schemas, schema).to_owned());
            let key_json =
                key.map(|key| keys.render_key(name, schema.as_deref(), &key).to_string());
            let value_json = render_record(&store.inline_record(record).value).to_string();
            let byte_count = value_json.len() + key_json.as_ref().map_or(0, String::len);
            records.push(StateRecord {
                kind,
                name,
                schema,
                schema_version,
                is_durable,
                key_json,
                value_json,
            });
            byte_count
        };
        // The sweeper may have yet to delete the rows of ended incarnations and of freed collections.
        let mut reader = PageReader::new(holder, cursor);
        let objects = KeyRange::from_prefix::<EntryKey>((holder, NameKind::Object));
        reader.read_rows(store, objects, |store, EntryKey(_, name), entry| {
            let Referent::Object(object) = entry.referent else { return 0 };
            let Some(record) = object.record.filter(|_| !has_ended(name, incarnation)) else {
                return 0;
            };
            let kind = if name == root_name { RecordKind::Root } else { RecordKind::Object };
            let is_durable = get_lifetime(name) == DURABLE;
            add_record(
                store,
                Source { kind, name, schema: Some(object.kind), is_durable, key: None },
                record,
            )
        });
        let elements = KeyRange::from_prefix::<ElementKey>(holder);
        reader.read_rows(store, elements, |store, ElementKey(_, lifetime, name, key), record| {
            let schema = match store.get(EntryKey(holder, name)).map(|entry| &entry.referent) {
                Some(Referent::Collection(collection))
                    if [DURABLE, incarnation].contains(&lifetime) =>
                {
                    collection.schema
                }
                _ => return 0,
            };
            let (kind, is_durable) = (RecordKind::Entry, lifetime == DURABLE);
            add_record(store, Source { kind, name, schema, is_durable, key: Some(key) }, record)
        });
        let watchers = KeyRange::from_prefix::<WatcherKey>(holder);
        reader.read_rows(store, watchers, |store, WatcherKey(_, name), watcher| {
            let (kind, schema) = (RecordKind::Handler, Some(watcher.handler));
            add_record(
                store,
                Source { kind, name, schema, is_durable: true, key: None },
                watcher.context,
            )
        });
        Ok(StatePage { records, cursor: reader.into_cursor() })
    }
}

/// Where a record is stored.
struct Source {
    kind: RecordKind,
    name: LocalName,
    schema: Option<SchemaIndex>,
    is_durable: bool,
    key: Option<Vec<u8>>,
}
