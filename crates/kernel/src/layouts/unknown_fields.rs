//! Carries the fields that a module does not know from the records that it read to those it writes.
//!
//! A field stays at its path in its record. If the struct that holds it is *removed* from its path,
//! it follows an equal struct that is *inserted* at a new path in the same delivery. If only a
//! different struct of that type is inserted, that may be the same value after a change, or another
//! value. Either guess could be wrong, so [`Transfer::find_ambiguous_field`] reports it.

use std::collections::{BTreeMap, BTreeSet};

use vatwork_abi::{
    codec::Item,
    layout::{Layouts, TypeIndex},
};

use super::values::{Content, Node, ValueInterpreter, is_empty_value};

/// A struct with unknown fields, at any depth, that is no longer at its path.
struct RemovedStruct<'a> {
    node: Node<'a>,
    item: Item,
    /// The name of an unknown field whose value is not empty.
    valuable_field: Option<String>,
    /// The index in [`Transfer::removed`] of the first struct that this one contains.
    first_index: usize,
    is_moved: bool,
}

/// The transfer of unknown fields within one delivery. Call `attach_moved_fields` for the records
/// that it wrote after the other methods have seen all that it read.
pub struct Transfer<'a> {
    values: ValueInterpreter<'a>,
    /// Each follows those that it contains.
    removed: Vec<RemovedStruct<'a>>,
    /// Indexes of `removed`, by type and by what the module saw of them. `None` if structs that
    /// look alike to the module have different unknown fields.
    removed_indexes: BTreeMap<TypeIndex, BTreeMap<Content, Option<Vec<usize>>>>,
    /// The types of the inserted structs that match no removed one, or several different ones.
    ambiguous_types: BTreeSet<TypeIndex>,
    /// What the module saw of the records that it removed and then inserted with other contents,
    /// each with a valuable field.
    displaced_contents: BTreeMap<(TypeIndex, Content), String>,
    /// Those other contents.
    reinserted_contents: BTreeSet<(TypeIndex, Content)>,
}

impl<'a> Transfer<'a> {
    pub fn new(layouts: &'a Layouts) -> Self {
        Self {
            values: ValueInterpreter::new(layouts),
            removed: Vec::new(),
            removed_indexes: BTreeMap::new(),
            ambiguous_types: BTreeSet::new(),
            displaced_contents: BTreeMap::new(),
            reinserted_contents: BTreeSet::new(),
        }
    }

    /// Copies the unknown fields of `old` whose paths `new` still has. Returns whether there are any.
    pub fn keep_fields(&mut self, value_type: TypeIndex, old: &Item, new: &mut Item) -> bool {
        self.copy_fields(Node::new(value_type), old, new)
    }

    pub fn add_removed_value(&mut self, value_type: TypeIndex, old: &Item) {
        self.find_unknown_fields(Node::new(value_type), old, true);
    }

    /// A handler consumes its context, so the fields that do not move with it are dropped.
    pub fn add_consumed_context(&mut self, value_type: TypeIndex, old: &Item) {
        let first_index = self.removed.len();
        self.add_removed_value(value_type, old);
        self.removed[first_index..].iter_mut().for_each(|removed| removed.valuable_field = None);
    }

    /// A record that is removed and inserted under its key stays the same record. But if it gets the
    /// content of another such record, the module may have exchanged them.
    pub fn add_reinsertion(&mut self, value_type: TypeIndex, old: &Item, new: &Item) {
        let node = Node::new(value_type);
        let [old_content, new_content] =
            [old, new].map(|item| (value_type, self.values.encode_canonically(node, item)));
        if old_content != new_content {
            self.reinserted_contents.insert(new_content);
            let field = self.find_unknown_fields(node, old, false).flatten();
            self.displaced_contents.extend(field.map(|field| (old_content, field)));
        }
    }

    pub fn has_removed_values(&self) -> bool {
        !self.removed.is_empty()
    }

    /// Adds the fields of removed structs to the equal ones that `new` has and `old` does not, if
    /// `can_hold_fields`. Returns whether it added any.
    pub fn attach_moved_fields(
        &mut self,
        value_type: TypeIndex,
        old: Option<&Item>,
        new: &mut Item,
        can_hold_fields: bool,
    ) -> bool {
        let mut node = Node::new(value_type);
        node.is_movable = !can_hold_fields;
        self.visit_written_part(node, old, new)
    }

    /// The name of a field that would be lost or misplaced if the module moved a value and changed it.
    pub fn find_ambiguous_field(&self) -> Option<&str> {
        let lost = self.removed.iter().filter(|removed| !removed.is_moved);
        let mut ambiguous =
            lost.filter(|removed| self.ambiguous_types.contains(&removed.node.index));
        let mut exchanged = self
            .reinserted_contents
            .iter()
            .filter_map(|content| self.displaced_contents.get(content));
        let field = ambiguous.find_map(|removed| removed.valuable_field.as_ref());
        field.or_else(|| exchanged.next()).map(String::as_str)
    }

    fn copy_fields(&mut self, node: Node<'a>, old: &Item, new: &mut Item) -> bool {
        let node = self.values.resolve_node(node);
        if node.is_movable {
            return false;
        }
        if !have_same_container(old, new) {
            self.find_unknown_fields(node, old, true);
            return false;
        }
        let new_parts = BTreeMap::from_iter(self.values.index_parts(node, new));
        let mut has_copied = false;
        for (segment, part) in self.values.index_parts(node, old) {
            let old_part = part.position.select_part(old);
            match new_parts.get(&segment) {
                Some(new_part) => {
                    has_copied |= self.copy_fields(
                        part.node,
                        old_part,
                        new_part.position.select_part_mut(new),
                    );
                }
                None => _ = self.find_unknown_fields(part.node, old_part, true),
            }
        }
        // An inferred layout may lack a field that the module does write.
        let [old_indexes, new_indexes] =
            [old, new].map(|item| self.values.list_unknown_fields(node, item));
        if let (Item::Map(old), Item::Map(new)) = (old, new) {
            let get_name = |(name, _): &(Item, Item)| {
                if let Item::Text(name) = name { name.clone() } else { String::new() }
            };
            let written_names: BTreeSet<_> =
                new_indexes.iter().map(|index| get_name(&new[*index])).collect();
            for entry in old_indexes.into_iter().map(|index| &old[index]) {
                if !written_names.contains(&get_name(entry)) {
                    new.push(entry.clone());
                    has_copied = true;
                }
            }
        }
        has_copied
    }

    /// Returns `None` if `item` has no unknown field, and otherwise the name of a valuable one. With
    /// `is_removed`, it lists the structs that hold them.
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
        let (first_index, mut found) = (self.removed.len(), Vec::new());
        for part in self.values.list_parts(node, item) {
            found.extend(self.find_unknown_fields(
                part.node,
                part.position.select_part(item),
                is_removed,
            ));
        }
        if let Item::Map(entries) = item {
            let indexes = self.values.list_unknown_fields(node, item).into_iter();
            found.extend(indexes.map(|index| match &entries[index] {
                (Item::Text(name), value) if !is_empty_value(value) => Some(name.clone()),
                _ => None,
            }));
        }
        let valuable_field = (!found.is_empty()).then(|| found.into_iter().flatten().next())?;
        if is_removed && self.values.is_struct(node, item) {
            let indexes = self.removed_indexes.entry(node.index).or_default();
            let candidates = indexes
                .entry(self.values.encode_canonically(node, item))
                .or_insert(Some(Vec::new()));
            candidates.take_if(|others| {
                others.first().is_some_and(|other| self.removed[*other].item != *item)
            });
            candidates.iter_mut().for_each(|candidates| candidates.push(self.removed.len()));
            let (item, valuable_field) = (item.clone(), valuable_field.clone());
            self.removed.push(RemovedStruct {
                node,
                item,
                valuable_field,
                first_index,
                is_moved: false,
            });
        }
        Some(valuable_field)
    }

    fn visit_written_part(&mut self, node: Node<'a>, old: Option<&Item>, new: &mut Item) -> bool {
        let node = self.values.resolve_node(node);
        let old = old.filter(|old| have_same_container(old, new));
        if old.is_none()
            && self.values.is_struct(node, new)
            && self.removed_indexes.contains_key(&node.index)
        {
            let Some(index) = self.find_moved_struct(node, new) else {
                self.ambiguous_types.insert(node.index);
                return false;
            };
            let RemovedStruct { node, ref item, first_index, .. } = self.removed[index];
            let has_copied = self.copy_fields(node, &item.clone(), new);
            self.removed[first_index..=index]
                .iter_mut()
                .for_each(|removed| removed.is_moved = true);
            return has_copied;
        }
        let old_parts = old.into_iter().flat_map(|old| self.values.index_parts(node, old));
        let old_parts = BTreeMap::from_iter(old_parts);
        let mut has_attached = false;
        for (segment, part) in self.values.index_parts(node, new) {
            let old_part =
                old.zip(old_parts.get(&segment)).map(|(old, part)| part.position.select_part(old));
            has_attached |=
                self.visit_written_part(part.node, old_part, part.position.select_part_mut(new));
        }
        has_attached
    }

    /// The removed struct that `inserted` must be, if it is one.
    fn find_moved_struct(&mut self, node: Node<'a>, inserted: &Item) -> Option<usize> {
        let candidates = self.removed_indexes.get_mut(&node.index).filter(|_| !node.is_movable)?;
        let candidates = candidates.get_mut(&self.values.encode_canonically(node, inserted))?;
        let index = candidates.as_mut()?.pop()?;
        Some(index).filter(|index| !self.removed[*index].is_moved)
    }
}

fn have_same_container(old: &Item, new: &Item) -> bool {
    std::mem::discriminant(old) == std::mem::discriminant(new)
}

#[cfg(test)]
mod tests;
