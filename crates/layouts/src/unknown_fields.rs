//! Keeps the stored fields that a module neither declares nor carries in `UnknownFields`.
//!
//! Such a field belongs to its *location*: an object or a collection's key, and the path inside
//! that record. It stays there while deliveries read and rewrite the record, and never moves. The
//! upgrade's check has ensured that no such struct is in a sequence or a queue. A delivery that may have
//! moved a value between two locations fails, if either had a field whose value is not its default:
//!
//! - It removed that value, and stored one of the same type at another location that held none.
//! - One location ends with what the other began with, and they are not separate updates of two
//!   records of one schema.

use std::collections::{BTreeMap, BTreeSet};

use vatwork_abi::{
    codec::Item,
    layout::{Layouts, StructType, Type, TypeIndex, UnknownFieldHandling},
};

use super::values::{Content, Node, ValueInterpreter, is_container, is_empty_value};
use crate::SchemaIndex;

/// The value of one record before and after a delivery.
pub struct ValueChange<'a> {
    pub schema: SchemaIndex,
    pub value_type: TypeIndex,
    /// `None` if the record is new, or the delivery did not read it.
    pub old: Option<&'a Item>,
    pub new: Option<&'a mut Item>,
    /// Otherwise any unknown field of `old` is declared to be discarded.
    pub has_preserved_fields: bool,
    /// A context's outermost struct is a parameter list, which a module cannot move.
    pub is_context: bool,
    pub write_kind: WriteKind,
}

/// How a delivery overwrote a record that it had read.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum WriteKind {
    /// The record is an object, or the element that it had read last, as in `Map::update`.
    Update,
    /// It removed the element, and then inserted one under the same key.
    Reinsertion,
    #[default]
    Other,
}

/// The name of a field that would be lost or misplaced if the module moved a value.
#[derive(Debug, PartialEq, Eq)]
pub struct AmbiguousField(pub String);

/// Adds the unknown fields of each old value to its new value, and returns whether there were any.
/// `has_other_default` says whether an absent field of that name may not read as zero or empty.
pub fn keep_fields(
    layouts: &Layouts,
    has_other_default: &dyn Fn(&str) -> bool,
    changes: Vec<ValueChange>,
) -> Result<Vec<bool>, AmbiguousField> {
    let (values, mut moves) = (ValueInterpreter::new(layouts), MoveDetector::default());
    let have_fields = changes.into_iter().enumerate().map(|(record_index, change)| {
        let ValueChange {
            schema,
            value_type,
            old,
            new,
            has_preserved_fields,
            is_context,
            write_kind,
        } = change;
        let node = values.resolve_node(Node::new(value_type));
        let mut merge = RecordMerge {
            layouts,
            values: &values,
            has_other_default,
            moves: &mut moves,
            record: RecordWrite { index: record_index, schema, kind: write_kind },
            has_preserved_fields,
            parameter_list: is_context.then_some(node.index),
            has_added_field: false,
        };
        merge.merge_location(node, old, new);
        merge.has_added_field
    });
    let have_fields = have_fields.collect();
    moves.find_ambiguous_field().map_or(Ok(have_fields), |name| Err(AmbiguousField(name.into())))
}

/// A field of the outermost struct of `value` that a copy of it would lack.
pub fn find_uncopied_field(
    layouts: &Layouts,
    has_other_default: &dyn Fn(&str) -> bool,
    value_type: TypeIndex,
    value: &Item,
) -> Option<AmbiguousField> {
    let values = ValueInterpreter::new(layouts);
    let node = values.resolve_node(Node::new(value_type));
    let name = find_set_field(&values.list_unknown_fields(node, value), has_other_default)?;
    is_kept_by_kernel(layouts, node).then(|| AmbiguousField(name.into()))
}

fn is_kept_by_kernel(layouts: &Layouts, node: Node) -> bool {
    matches!(
        layouts.get_type(node.index),
        Type::Struct(StructType { unknown_fields: UnknownFieldHandling::Ignore, .. })
    )
}

/// The name of one of `fields` whose value may not be its default.
fn find_set_field<'a>(
    fields: &[(&'a String, &Item)],
    has_other_default: &dyn Fn(&str) -> bool,
) -> Option<&'a str> {
    let field = fields.iter().find(|(name, value)| {
        **value != Item::Null && (!is_empty_value(value) || has_other_default(name))
    });
    field.map(|(name, _)| name.as_str())
}

#[derive(Clone, Copy)]
struct RecordWrite {
    /// The index of its [`ValueChange`].
    index: usize,
    schema: SchemaIndex,
    kind: WriteKind,
}

struct RecordMerge<'a, 'b> {
    layouts: &'a Layouts,
    values: &'b ValueInterpreter<'a>,
    has_other_default: &'b dyn Fn(&str) -> bool,
    moves: &'b mut MoveDetector<'a>,
    record: RecordWrite,
    has_preserved_fields: bool,
    parameter_list: Option<TypeIndex>,
    has_added_field: bool,
}

impl<'a> RecordMerge<'a, '_> {
    /// Returns a *set* field of `old`, at any depth: an unknown one whose value may not be its default.
    fn merge_location(
        &mut self,
        node: Node<'a>,
        old: Option<&'a Item>,
        new: Option<&mut Item>,
    ) -> Option<&'a str> {
        let node = self.values.resolve_node(node);
        let (old, mut new) =
            (old.filter(|old| is_container(old)), new.filter(|new| is_container(new)));
        let nested_field = self.merge_parts(node, old, new.as_deref_mut());
        let fields =
            old.filter(|_| is_kept_by_kernel(self.layouts, node) && self.has_preserved_fields);
        let fields = fields.map_or_else(Vec::new, |old| self.values.list_unknown_fields(node, old));
        let own_field = find_set_field(&fields, self.has_other_default);
        let set_field = own_field.or(nested_field);
        if self.parameter_list != Some(node.index) {
            let [old, new] = [old, new.as_deref()]
                .map(|item| item.map(|item| self.values.encode_canonically(node, item)));
            self.moves.add_location(
                node.index,
                Location { record: self.record, set_field },
                own_field,
                old,
                new,
            );
        }
        if let Some(new) = new {
            self.add_fields(node, fields, new);
        }
        set_field
    }

    fn merge_parts(
        &mut self,
        node: Node<'a>,
        old: Option<&'a Item>,
        new: Option<&mut Item>,
    ) -> Option<&'a str> {
        let mut old_parts = old.map(|old| self.values.index_parts(node, old)).unwrap_or_default();
        let mut set_field = None;
        if let Some(new) = new {
            for (segment, part) in self.values.index_parts(node, new) {
                let old_part = old_parts.remove(&segment).zip(old);
                let old_part = old_part.map(|(part, old)| part.position.select_part(old));
                let new_part = Some(part.position.select_part_mut(new));
                set_field = self.merge_location(part.node, old_part, new_part).or(set_field);
            }
        }
        for part in old_parts.into_values() {
            let old_part = old.map(|old| part.position.select_part(old));
            set_field = self.merge_location(part.node, old_part, None).or(set_field);
        }
        set_field
    }

    fn add_fields(&mut self, node: Node<'a>, fields: Vec<(&String, &Item)>, new: &mut Item) {
        let mut fields = BTreeMap::from_iter(fields);
        // An inferred layout may lack a field that the module does write.
        for (name, _) in self.values.list_unknown_fields(node, new) {
            fields.remove(name);
        }
        if let Item::Map(entries) = new {
            self.has_added_field |= !fields.is_empty();
            let fields = fields.into_iter();
            entries.extend(fields.map(|(name, value)| (Item::Text(name.clone()), value.clone())));
        }
    }
}

#[derive(Clone, Copy)]
struct Location<'a> {
    record: RecordWrite,
    /// A set field that it held, at any depth.
    set_field: Option<&'a str>,
}

/// Collects the locations of a delivery's records, by type.
#[derive(Default)]
struct MoveDetector<'a> {
    /// The set fields of removed structs, each with its record's index if it was reinserted there.
    removals: Vec<(TypeIndex, Option<usize>, &'a str)>,
    /// Likewise for the values that were stored at a location while it held none.
    insertions: BTreeMap<TypeIndex, BTreeSet<Option<usize>>>,
    /// For each content, the changed locations that began with it and those that ended with it.
    changes: BTreeMap<(TypeIndex, Content), [Vec<Location<'a>>; 2]>,
}

impl<'a> MoveDetector<'a> {
    /// `own_field` is a set field of `old` itself.
    fn add_location(
        &mut self,
        value_type: TypeIndex,
        location: Location<'a>,
        own_field: Option<&'a str>,
        old: Option<Content>,
        new: Option<Content>,
    ) {
        let is_reinserted =
            location.record.kind == WriteKind::Reinsertion && old.is_some() && new.is_some();
        let record_index = is_reinserted.then_some(location.record.index);
        if new.is_none() || is_reinserted {
            self.removals.extend(own_field.map(|name| (value_type, record_index, name)));
        }
        if new.is_some() && (old.is_none() || is_reinserted) {
            self.insertions.entry(value_type).or_default().insert(record_index);
        }
        if old != new {
            for (side, content) in [old, new].into_iter().enumerate() {
                let Some(content) = content else { continue };
                self.changes.entry((value_type, content)).or_default()[side].push(location);
            }
        }
    }

    fn find_ambiguous_field(&self) -> Option<&'a str> {
        let removal = self.removals.iter().find(|(value_type, record_index, _)| {
            let mut insertions = self.insertions.get(value_type).into_iter().flatten();
            insertions.any(|other| other.is_none() || other != record_index)
        });
        removal.map(|(.., name)| *name).or_else(|| {
            let mut changes = self.changes.values();
            changes.find_map(|[sources, targets]| {
                find_contested_field(sources, targets)
                    .or_else(|| find_contested_field(targets, sources))
            })
        })
    }
}

/// A set field of one of `locations`, unless that one and each of `others` are separate updates of
/// records of one schema. An update can exchange its value with that of a record of another schema.
fn find_contested_field<'a>(locations: &[Location<'a>], others: &[Location]) -> Option<&'a str> {
    let schema = others.first()?.record.schema;
    let is_update = |Location { record, .. }: &Location| {
        record.kind == WriteKind::Update && record.schema == schema
    };
    let are_updates = others.iter().all(is_update);
    locations.iter().find_map(|location| {
        // Locations are added in the order of their records.
        let same_record =
            others.binary_search_by_key(&location.record.index, |other| other.record.index);
        location.set_field.filter(|_| !are_updates || !is_update(location) || same_record.is_ok())
    })
}

#[cfg(test)]
mod tests;
