//! Adds the [unknown fields](vatwork_layouts::unknown_fields) of the records that a delivery read to
//! those that it wrote. A component whose module declares or carries every stored field skips all of this.

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
};

use vatwork_abi::{
    LocalName, Record,
    codec::{CodecError, Item, decode_value, encode_value},
    layout::Layouts,
};
use vatwork_layouts::{
    stamps::Stamps,
    unknown_fields::{AmbiguousField, ValueChange, WriteKind, find_uncopied_field, keep_fields},
    values::select_value,
};

use super::{Effect, Scope, Trap, check_limit, check_value_size};
use crate::{
    names::{get_root_name, is_root},
    storage::{
        rows::{Object, Referent, SchemaIndex},
        schema::{ElementKey, EntryKey, LayoutsKey, WatcherKey},
    },
};

/// Bounds the sum of [`measure_item`] over the records of one delivery.
const MAX_TRANSFER_COST: usize = 1 << 23;
const COST_UNIT_NS: u64 = 100;

/// What a delivery has done with the stored record of a collection's element.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ElementAccess {
    Read,
    /// It was overwritten before any other element of its schema was read.
    Updated,
    Removed,
    /// It was overwritten unread, so nothing that the delivery writes derives from it.
    Replaced,
}

/// What a delivery has read, besides objects other than the root.
#[derive(Default)]
pub struct ReadSet {
    elements: BTreeMap<(LocalName, Vec<u8>), ElementAccess>,
    /// By schema, because updates under different schemas never count as separate.
    last_read_elements: BTreeMap<Option<SchemaIndex>, (LocalName, Vec<u8>)>,
    /// The context of the running handler.
    pub context: Option<(SchemaIndex, Record)>,
    pub includes_root: bool,
}

impl ReadSet {
    pub fn record_access(
        &mut self,
        schema: Option<SchemaIndex>,
        collection: LocalName,
        key: &[u8],
        access: ElementAccess,
    ) {
        use ElementAccess::*;
        let element = (collection, key.to_vec());
        let recorded = self.elements.entry(element.clone()).or_insert(access);
        match (*recorded, access) {
            (Read | Updated, Removed) => *recorded = Removed,
            (Read, Replaced) if self.last_read_elements.get(&schema) == Some(&element) => {
                *recorded = Updated
            }
            _ => {}
        }
        if access != Replaced {
            self.last_read_elements.insert(schema, element);
        }
    }
}

/// A stored record that the delivery has read and then replaced or removed, or a new record.
struct Change<'a> {
    schema: SchemaIndex,
    old: Option<Record>,
    new: Option<&'a mut Record>,
    write_kind: WriteKind,
}

impl<'a> Change<'a> {
    fn new(schema: SchemaIndex, old: Option<Record>, new: Option<&'a mut Record>) -> Self {
        Self { schema, old, new, write_kind: WriteKind::Other }
    }
}

/// An upper bound of the work on `item`, which is encoded once for each item that encloses it.
fn measure_item(item: &Item, depth: usize) -> usize {
    let measure = |part| measure_item(part, depth + 1);
    depth
        + match item {
            Item::Array(elements) => elements.iter().map(measure).sum(),
            Item::Map(entries) => {
                entries.iter().map(|(key, value)| measure(key) + measure(value)).sum()
            }
            Item::Bytes(bytes) => depth * bytes.len() / 256,
            Item::Text(text) => depth * text.len() / 256,
            _ => 0,
        }
}

impl Scope<'_> {
    pub(super) fn record_object_read(&mut self, name: LocalName) {
        if let Some(reads) = &mut self.transaction.reads {
            reads.includes_root |= is_root(name);
        }
    }

    /// Call it once everything is staged.
    pub(super) fn preserve_unknown_fields(&mut self) -> Result<(), Trap> {
        let Some(reads) = self.transaction.reads.take() else { return Ok(()) };
        let stamps = self.transaction.version.stamps.clone().expect("unknown fields have stamps");
        let layouts = self.transaction.version.layouts.clone();
        let layouts = layouts.or_else(|| self.store.get(LayoutsKey(stamps.module)).cloned());
        let layouts = layouts.expect("a module with stamps has layouts");
        let merged_stamps = stamps.schemas.iter().filter_map(|schema| {
            let number = schema.writer?.merged_number?;
            schema.stamps.iter().find(|stamp| stamp.number == number)
        });
        let hashes = merged_stamps.flat_map(|stamp| &stamp.modules);
        let writers: Vec<_> = BTreeSet::from_iter(hashes.filter(|hash| **hash != stamps.module))
            .into_iter()
            .map(|hash| self.store.get(LayoutsKey(*hash)).cloned())
            .collect();
        let field_names = LazyCell::new(|| {
            BTreeSet::from_iter(
                writers
                    .iter()
                    .flatten()
                    .flat_map(|writer| writer.iter_fields_with_other_defaults()),
            )
        });
        // A module that last ran in format version 1 has no stored layouts.
        let are_defaults_known = writers.iter().all(Option::is_some);
        let has_other_default = |name: &str| !are_defaults_known || field_names.contains(name);
        if reads.includes_root {
            self.check_root_copies(&stamps, &layouts.layouts, &has_other_default)?;
        }
        let mut cost = 0;
        let result = merge_records(
            self.list_changes(*reads),
            &stamps,
            &layouts.layouts,
            &has_other_default,
            &mut cost,
        );
        self.store.add_cost(cost as u64 * COST_UNIT_NS);
        result
    }

    /// A delivery that has read the root may have stored its value, edited beyond recognition, in any
    /// object of the root's kind that it wrote. The upgrade's check excludes every other location.
    fn check_root_copies(
        &mut self,
        stamps: &Stamps,
        layouts: &Layouts,
        has_other_default: &dyn Fn(&str) -> bool,
    ) -> Result<(), Trap> {
        let entry = self.store.get(EntryKey(self.holder, get_root_name(self.holder)));
        let Some(Referent::Object(Object { kind, record: Some(root) })) =
            entry.map(|entry| &entry.referent)
        else {
            return Ok(());
        };
        let may_be_copied = self.transaction.changes.objects.iter().any(|(name, object)| {
            !is_root(*name) && object.value.kind == *kind && object.value.record.is_some()
        });
        if may_be_copied
            && stamps.find_stamp(*kind, root).is_some_and(|stamp| stamp.has_unknown_fields)
            && let Some(writer) = stamps.find_writer(*kind)
        {
            let root = root.clone();
            let root = self.store.inline_record(root);
            let mut body = decode_value(&root.value).map_err(describe_error)?;
            self.store.add_cost(measure_item(&body, 1) as u64 * COST_UNIT_NS);
            let value = select_value(&mut body);
            if let Some(field) =
                find_uncopied_field(layouts, has_other_default, writer.value_type, value)
            {
                return Err(describe_ambiguous_field(field));
            }
        }
        Ok(())
    }

    fn list_changes(&mut self, reads: ReadSet) -> Vec<Change<'_>> {
        let (staged, mut changes) = (&mut *self.transaction.changes, Vec::new());
        for (name, object) in &mut staged.objects {
            let entry = (!object.is_new).then(|| self.store.get(EntryKey(self.holder, *name)));
            let old = match entry.flatten().map(|entry| &entry.referent) {
                Some(Referent::Object(stored)) => stored.record.clone(),
                _ => None,
            };
            let old = old.map(|record| self.store.inline_record(record));
            let (schema, new) = (object.value.kind, object.value.record.as_mut());
            changes.push(Change { schema, old, new, write_kind: WriteKind::Update });
        }
        for (name, elements) in &mut staged.elements {
            let collection = staged.collections[name].value;
            let Some(schema) = collection.get_counted_schema() else { continue };
            for (key, new) in elements {
                let access = reads.elements.get(&(*name, key.clone())).copied();
                let key = ElementKey(self.holder, collection.lifetime, *name, key.clone());
                let old = match access {
                    None | Some(ElementAccess::Replaced) => None,
                    Some(_) => self.store.get(key).cloned(),
                };
                let old = old.map(|record| self.store.inline_record(record));
                let write_kind = match access {
                    Some(ElementAccess::Updated) => WriteKind::Update,
                    Some(ElementAccess::Removed) if new.is_some() => WriteKind::Reinsertion,
                    _ => WriteKind::Other,
                };
                changes.push(Change { schema, old, new: new.as_mut(), write_kind });
            }
        }
        for effect in &mut staged.effects {
            if let Effect::Watch { handler, context, .. } = effect {
                changes.push(Change::new(*handler, None, Some(context)));
            } else if let Effect::ReplaceContext(name, context) = effect
                && let Some(watcher) = self.store.get(WatcherKey(self.holder, *name))
            {
                let (schema, old) = (watcher.handler, watcher.context.clone());
                let old = Some(self.store.inline_record(old));
                changes.push(Change {
                    schema,
                    old,
                    new: Some(context),
                    write_kind: WriteKind::Update,
                });
            }
        }
        let context = reads.context.map(|(schema, old)| Change::new(schema, Some(old), None));
        changes.extend(context);
        changes
    }
}

fn describe_error(error: CodecError) -> Trap {
    format!("cannot preserve unknown fields: {error}")
}

fn describe_ambiguous_field(AmbiguousField(name): AmbiguousField) -> Trap {
    format!(
        "this delivery may move a value between objects, keys or paths, which the field {name:?} of a \
         later version would not follow: upgrade to a module that declares the field, or whose \
         struct has an UnknownFields member"
    )
}

/// Adds the work that it does to `cost`.
fn merge_records(
    changes: Vec<Change>,
    stamps: &Stamps,
    layouts: &Layouts,
    has_other_default: &dyn Fn(&str) -> bool,
    cost: &mut usize,
) -> Result<(), Trap> {
    let has_preserved_fields = |Change { schema, old, .. }: &Change| {
        let stamp = old.as_ref().and_then(|old| stamps.find_stamp(*schema, old));
        stamp.is_some_and(|stamp| stamp.has_unknown_fields)
    };
    if !changes.iter().any(has_preserved_fields) {
        return Ok(());
    }
    let mut decode_record = |record: &Record| {
        let item = decode_value(&record.value).map_err(describe_error)?;
        *cost += measure_item(&item, 1);
        check_limit("unknown_field_transfer_cost", *cost, MAX_TRANSFER_COST).map(|()| item)
    };
    let mut decoded = Vec::new();
    for change in changes {
        // A record that keeps no fields can still be where a value moves to.
        let Some(writer) = stamps.find_writer(change.schema) else { continue };
        let old = change.old.as_ref().map(&mut decode_record).transpose()?;
        let new = change.new.as_deref().map(&mut decode_record).transpose()?;
        decoded.push((change, writer, old, new));
    }
    let values = decoded.iter_mut().map(|(change, writer, old, new)| ValueChange {
        schema: change.schema,
        value_type: writer.value_type,
        old: old.as_mut().map(|old| &*select_value(old)),
        new: new.as_mut().map(select_value),
        has_preserved_fields: has_preserved_fields(change),
        is_context: writer.is_handler,
        write_kind: change.write_kind,
    });
    let have_fields = keep_fields(layouts, has_other_default, values.collect());
    let have_fields = have_fields.map_err(describe_ambiguous_field)?;
    for ((change, writer, _, new), has_fields) in decoded.into_iter().zip(have_fields) {
        // A watcher's stamp also describes the outcomes that it awaits.
        let has_fields = has_fields || (writer.is_handler && has_preserved_fields(&change));
        if let (Some(record), Some(number), true) = (change.new, writer.merged_number, has_fields) {
            *record = Record {
                schema_version: number,
                value: encode_value(&new.expect("a written record is decoded"))
                    .map_err(describe_error)?,
            };
            check_value_size(&record.value)?;
        }
    }
    Ok(())
}
