//! Carries the fields that a module does not know from the records that it read to those it writes.
//!
//! The kernel sees only the records before and after a delivery, so it identifies a struct by its
//! path and its content:
//!
//! - A struct at a path that held one before keeps that one's fields.
//! - A struct that equals one that has *left* its path takes that one's fields, if it is at a new
//!   path or has *replaced* another, which means that it differs from it in several fields.
//! - A struct at a new path that equals none may be a removed struct after a change, or another
//!   value. Either guess could be wrong, so the delivery fails if a removed field is not empty.

use std::collections::{BTreeMap, BTreeSet};

use vatwork_abi::{
    codec::Item,
    layout::{Layouts, TypeIndex},
};

use super::values::{Content, Node, ValueInterpreter, is_empty_value};

/// One changed field is an ordinary update, even if the result equals another struct.
const MIN_REPLACED_FIELD_COUNT: usize = 2;

/// The value of one record before and after a delivery.
pub struct ValueChange<'a> {
    pub value_type: TypeIndex,
    /// `None` if the record is new, or the delivery did not read it.
    pub old: Option<&'a mut Item>,
    pub new: Option<&'a mut Item>,
    /// Otherwise any unknown field of `old` is declared to be discarded.
    pub has_preserved_fields: bool,
    /// Whether `new` can be stored with unknown fields.
    pub can_hold_fields: bool,
    /// A handler consumes its context, so the fields that do not move with it are dropped.
    pub is_context: bool,
    /// The delivery removed the element, and then inserted one under the same key.
    pub is_reinserted: bool,
}

/// The name of a field that would be lost or misplaced if the module moved a value and changed it.
#[derive(Debug, PartialEq, Eq)]
pub struct AmbiguousField(pub String);

/// Adds unknown fields to the new values. Returns for each change whether it added any.
pub fn transfer_fields(
    layouts: &Layouts,
    changes: &mut [ValueChange],
) -> Result<Vec<bool>, AmbiguousField> {
    let mut transfer = Transfer::new(layouts);
    for change in changes.iter_mut() {
        let (node, first_index) = (Node::new(change.value_type), transfer.departed.len());
        let Some(old) = change.old.as_deref_mut() else { continue };
        if !change.has_preserved_fields {
            transfer.values.remove_unknown_fields(node, old);
        }
        transfer.find_departures(node, old, change.new.as_deref());
        if change.is_context {
            transfer.departed[first_index..].iter_mut().for_each(|gone| gone.valuable_field = None);
        }
    }
    transfer.check_reinsertions(changes)?;
    let have_fields = changes.iter_mut().map(|change| {
        let mut node = Node::new(change.value_type);
        node.is_movable = !change.can_hold_fields;
        let old = change.old.as_deref();
        change.new.as_mut().is_some_and(|new| transfer.add_fields(node, old, new))
    });
    let have_fields = have_fields.collect();
    let lost = transfer.departed.into_iter().filter(|gone| !gone.is_moved);
    let mut ambiguous = lost.filter(|gone| transfer.ambiguous_types.contains(&gone.node.index));
    ambiguous
        .find_map(|gone| gone.valuable_field)
        .map_or(Ok(have_fields), |name| Err(AmbiguousField(name)))
}

/// A struct that is no longer at its path: one that is replaced, or is removed with unknown fields.
struct DepartedStruct<'a> {
    node: Node<'a>,
    item: Item,
    /// If it is removed, the name of an unknown field, at any depth, whose value is not empty.
    valuable_field: Option<String>,
    /// The index in [`Transfer::departed`] of the first struct that was removed with this one.
    first_index: usize,
    is_moved: bool,
}

struct Transfer<'a> {
    values: ValueInterpreter<'a>,
    departed: Vec<DepartedStruct<'a>>,
    /// Indexes of `departed`, by type and by what the module saw of them. `None` if structs that
    /// look alike to the module have different unknown fields.
    departed_indexes: BTreeMap<TypeIndex, BTreeMap<Content, Option<Vec<usize>>>>,
    removed_types: BTreeSet<TypeIndex>,
    /// The removed types of which a struct at a new path matches none, or several different ones.
    ambiguous_types: BTreeSet<TypeIndex>,
}

impl<'a> Transfer<'a> {
    fn new(layouts: &'a Layouts) -> Self {
        let (departed, departed_indexes, removed_types, ambiguous_types) = Default::default();
        let values = ValueInterpreter::new(layouts);
        Self { values, departed, departed_indexes, removed_types, ambiguous_types }
    }

    fn is_replaced(&self, node: Node<'a>, old: &Item, new: &Item) -> bool {
        self.values.is_struct(node, old)
            && self.values.count_changed_fields(node, old, new) >= MIN_REPLACED_FIELD_COUNT
    }

    fn find_departures(&mut self, node: Node<'a>, old: &Item, new: Option<&Item>) {
        let node = self.values.resolve_node(node);
        let Some(new) = new.filter(|new| have_same_container(old, new) && !node.is_movable) else {
            self.find_unknown_fields(node, old, true);
            return;
        };
        if self.is_replaced(node, old, new) {
            self.add_departure(node, old, None, self.departed.len());
        }
        let new_parts = BTreeMap::from_iter(self.values.index_parts(node, new));
        for (segment, part) in self.values.index_parts(node, old) {
            let new_part = new_parts.get(&segment).map(|part| part.position.select_part(new));
            self.find_departures(part.node, part.position.select_part(old), new_part);
        }
    }

    /// Returns `None` if `item` has no unknown field, and otherwise the name of a valuable one. With
    /// `is_removed`, the structs that hold them depart.
    fn find_unknown_fields(
        &mut self,
        node: Node<'a>,
        item: &Item,
        is_removed: bool,
    ) -> Option<Option<String>> {
        let node = self.values.resolve_node(node);
        if node.is_movable {
            return None;
        }
        let (first_index, mut found) = (self.departed.len(), Vec::new());
        for part in self.values.list_parts(node, item) {
            found.extend(self.find_unknown_fields(
                part.node,
                part.position.select_part(item),
                is_removed,
            ));
        }
        let fields = self.values.list_unknown_fields(node, item).into_iter();
        found.extend(fields.map(|(name, value)| (!is_empty_value(value)).then(|| name.clone())));
        let valuable_field = (!found.is_empty()).then(|| found.into_iter().flatten().next())?;
        if is_removed && self.values.is_struct(node, item) {
            self.removed_types.insert(node.index);
            self.add_departure(node, item, valuable_field.clone(), first_index);
        }
        Some(valuable_field)
    }

    fn add_departure(
        &mut self,
        node: Node<'a>,
        item: &Item,
        valuable_field: Option<String>,
        first_index: usize,
    ) {
        let indexes = self.departed_indexes.entry(node.index).or_default();
        let candidates =
            indexes.entry(self.values.encode_canonically(node, item)).or_insert(Some(Vec::new()));
        candidates.take_if(|others| {
            others.first().is_some_and(|other| self.departed[*other].item != *item)
        });
        candidates.iter_mut().for_each(|candidates| candidates.push(self.departed.len()));
        let item = item.clone();
        self.departed.push(DepartedStruct {
            node,
            item,
            valuable_field,
            first_index,
            is_moved: false,
        });
    }

    /// Fails if a reinserted record has the content of another, from which it differed in one field.
    /// The module may have exchanged the records, or updated them.
    fn check_reinsertions(&mut self, changes: &[ValueChange]) -> Result<(), AmbiguousField> {
        let (mut old_contents, mut new_contents) = (BTreeMap::new(), Vec::new());
        for change in changes.iter().filter(|change| change.is_reinserted) {
            let Some((old, new)) = change.old.as_deref().zip(change.new.as_deref()) else {
                continue;
            };
            let node = self.values.resolve_node(Node::new(change.value_type));
            let [old_content, new_content] =
                [old, new].map(|item| (node.index, self.values.encode_canonically(node, item)));
            if old_content != new_content && !self.is_replaced(node, old, new) {
                let field = self.find_unknown_fields(node, old, false).flatten();
                old_contents.extend(field.map(|field| (old_content, field)));
                new_contents.push(new_content);
            }
        }
        let field = new_contents.iter().find_map(|content| old_contents.remove(content));
        field.map_or(Ok(()), |name| Err(AmbiguousField(name)))
    }

    /// Returns whether it added a field to `new`. `old` is what the path held before.
    fn add_fields(&mut self, node: Node<'a>, old: Option<&Item>, new: &mut Item) -> bool {
        let node = self.values.resolve_node(node);
        let old = old.filter(|old| have_same_container(old, new));
        if self.departed_indexes.contains_key(&node.index)
            && self.values.is_struct(node, new)
            && old.is_none_or(|old| self.is_replaced(node, old, new))
        {
            if let Some(index) = self.take_departure(node, new) {
                let DepartedStruct { node, ref item, first_index, .. } = self.departed[index];
                let item = item.clone();
                self.departed[first_index..=index].iter_mut().for_each(|gone| gone.is_moved = true);
                return self.copy_fields(node, Some(&item), new);
            }
            if old.is_none() && self.removed_types.contains(&node.index) {
                self.ambiguous_types.insert(node.index);
                return false;
            }
        }
        self.copy_fields(node, old, new)
    }

    fn copy_fields(&mut self, node: Node<'a>, old: Option<&Item>, new: &mut Item) -> bool {
        let old_parts =
            BTreeMap::from_iter(old.into_iter().flat_map(|old| self.values.index_parts(node, old)));
        let mut has_added = false;
        for (segment, part) in self.values.index_parts(node, new) {
            let old_part =
                old.zip(old_parts.get(&segment)).map(|(old, part)| part.position.select_part(old));
            has_added |= self.add_fields(part.node, old_part, part.position.select_part_mut(new));
        }
        let Some(old) = old.filter(|_| !node.is_movable) else { return has_added };
        let mut fields = BTreeMap::from_iter(self.values.list_unknown_fields(node, old));
        // An inferred layout may lack a field that the module does write.
        for (name, _) in self.values.list_unknown_fields(node, new) {
            fields.remove(name);
        }
        let fields: Vec<_> = fields
            .into_iter()
            .map(|(name, value)| (Item::Text(name.clone()), value.clone()))
            .collect();
        has_added |= !fields.is_empty();
        if let Item::Map(entries) = new {
            entries.extend(fields);
        }
        has_added
    }

    /// The departed struct that `new` must be, if it is one.
    fn take_departure(&mut self, node: Node<'a>, new: &Item) -> Option<usize> {
        let candidates = self.departed_indexes.get_mut(&node.index).filter(|_| !node.is_movable)?;
        let candidates = candidates.get_mut(&self.values.encode_canonically(node, new))?;
        candidates.as_mut()?.pop().filter(|index| !self.departed[*index].is_moved)
    }
}

fn have_same_container(old: &Item, new: &Item) -> bool {
    std::mem::discriminant(old) == std::mem::discriminant(new)
}

#[cfg(test)]
mod tests;
