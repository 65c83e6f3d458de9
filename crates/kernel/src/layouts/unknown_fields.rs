//! Carries the fields that a module does not know from the records that it read to those it writes.
//!
//! The kernel sees only the records before and after a delivery, so it identifies a struct by its
//! path and its content:
//!
//! - A struct at a path that held one before keeps that one's fields.
//! - A struct that equals one that has *left* its path takes that one's fields, if it is at a new
//!   path or has *replaced* another, which means that it differs from it in several fields. Amounts
//!   also become equal by arithmetic, so this needs more evidence: see `classify_match`.
//! - A struct at a new path that equals none may be a removed struct after a change, or another
//!   value. So may the struct at a path from which another has moved.
//!
//! Where either guess could be wrong, the delivery fails unless the fields have their defaults.

use std::collections::{BTreeMap, BTreeSet};

use vatwork_abi::{
    codec::Item,
    layout::{Layouts, TypeIndex},
};

use super::values::{Content, FieldChanges, Node, PathSegment, ValueInterpreter, is_empty_value};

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

/// The name of a field that would be lost or misplaced if the module moved a value and changed it.
#[derive(Debug, PartialEq, Eq)]
pub struct AmbiguousField(pub String);

/// Adds unknown fields to the new values. Returns for each change whether it added any.
/// `has_other_default` says whether an absent field of that name may not read as zero or empty.
pub fn transfer_fields(
    layouts: &Layouts,
    has_other_default: &dyn Fn(&str) -> bool,
    changes: &mut [ValueChange],
) -> Result<Vec<bool>, AmbiguousField> {
    let mut transfer = Transfer::new(layouts, has_other_default);
    for (index, change) in changes.iter_mut().enumerate() {
        transfer.record = RecordWrite { index, kind: change.write_kind };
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
    let have_fields = changes.iter_mut().enumerate().map(|(index, change)| {
        transfer.record = RecordWrite { index, kind: change.write_kind };
        let mut node = Node::new(change.value_type);
        node.is_movable = !change.can_hold_fields;
        let old = change.old.as_deref();
        change.new.as_mut().is_some_and(|new| transfer.add_fields(node, old, new))
    });
    let have_fields = have_fields.collect();
    transfer.find_ambiguous_field().map_or(Ok(have_fields), |name| Err(AmbiguousField(name)))
}

#[derive(Clone, Copy, Default)]
struct RecordWrite {
    /// The index of its [`ValueChange`].
    index: usize,
    kind: WriteKind,
}

/// Why a new struct equals a departed one.
enum MatchCause {
    Move,
    Coincidence,
    Unknown,
}

/// A struct that is no longer at its path, because it is replaced or removed.
struct DepartedStruct<'a> {
    node: Node<'a>,
    item: Item,
    record: RecordWrite,
    /// How it differs from the struct that replaces it. `None` if it is removed.
    replacement: Option<FieldChanges>,
    /// The name of an unknown field, at any depth, whose value may not be its default.
    valuable_field: Option<String>,
    /// The index in [`Transfer::departed`] of the first struct that was removed with this one.
    first_index: usize,
    /// Whether it is removed by itself, and not as a part of another value.
    is_outermost: bool,
    is_moved: bool,
}

struct Transfer<'a> {
    values: ValueInterpreter<'a>,
    has_other_default: &'a dyn Fn(&str) -> bool,
    departed: Vec<DepartedStruct<'a>>,
    /// Indexes of `departed`, by type and by what the module saw of them. `None` if structs that
    /// look alike to the module have different unknown fields.
    departed_indexes: BTreeMap<TypeIndex, BTreeMap<Content, Option<Vec<usize>>>>,
    /// The types of which a struct with unknown fields is removed.
    removed_types: BTreeSet<TypeIndex>,
    /// The removed types of which a struct at a new path matches none, or several different ones.
    ambiguous_types: BTreeSet<TypeIndex>,
    /// The replaced structs whose fields stay at their path.
    inherited_contents: BTreeSet<(TypeIndex, Content)>,
    /// A field of the first match whose cause is unknown.
    ambiguous_field: Option<String>,
    /// The record that is being traversed.
    record: RecordWrite,
}

impl<'a> Transfer<'a> {
    fn new(layouts: &'a Layouts, has_other_default: &'a dyn Fn(&str) -> bool) -> Self {
        let (departed, departed_indexes, removed_types, ambiguous_types) = Default::default();
        let (inherited_contents, ambiguous_field, record) = Default::default();
        Self {
            values: ValueInterpreter::new(layouts),
            has_other_default,
            departed,
            departed_indexes,
            removed_types,
            ambiguous_types,
            inherited_contents,
            ambiguous_field,
            record,
        }
    }

    fn find_replacement(&self, node: Node<'a>, old: &Item, new: &Item) -> Option<FieldChanges> {
        let changes =
            self.values.is_struct(node, old).then(|| self.values.compare_fields(node, old, new));
        changes.filter(|changes| changes.count >= MIN_REPLACED_FIELD_COUNT)
    }

    fn find_departures(&mut self, node: Node<'a>, old: &Item, new: Option<&Item>) {
        let node = self.values.resolve_node(node);
        let Some(new) = new.filter(|new| have_same_container(old, new) && !node.is_movable) else {
            self.find_unknown_fields(node, old, true);
            if self.values.is_struct(node, old) && !node.is_movable {
                self.departed.last_mut().expect("a removed struct departs").is_outermost = true;
            }
            return;
        };
        if let replacement @ Some(_) = self.find_replacement(node, old, new) {
            let valuable_field = self.find_unknown_fields(node, old, false).flatten();
            self.add_departure(node, old, replacement, valuable_field, self.departed.len());
        }
        let new_parts = BTreeMap::from_iter(self.values.index_parts(node, new));
        for (segment, part) in self.values.index_parts(node, old) {
            let new_part = new_parts.get(&segment).map(|part| part.position.select_part(new));
            self.find_departures(part.node, part.position.select_part(old), new_part);
        }
    }

    /// Returns `None` if `item` has no unknown field, and otherwise the name of a valuable one. With
    /// `is_removed`, its structs depart.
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
        found.extend(fields.map(|(name, value)| {
            let is_default =
                *value == Item::Null || (is_empty_value(value) && !(self.has_other_default)(name));
            (!is_default).then(|| name.clone())
        }));
        let found = (!found.is_empty()).then(|| found.into_iter().flatten().next());
        if is_removed && self.values.is_struct(node, item) {
            self.removed_types.extend(found.is_some().then_some(node.index));
            // One without unknown fields must not inherit those of a struct that it replaces.
            self.add_departure(node, item, None, found.clone().flatten(), first_index);
        }
        found
    }

    fn add_departure(
        &mut self,
        node: Node<'a>,
        item: &Item,
        replacement: Option<FieldChanges>,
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
            record: self.record,
            replacement,
            valuable_field,
            first_index,
            is_outermost: false,
            is_moved: false,
        });
    }

    /// Fails if a reinserted record has the content of another, from which it differed in one field.
    /// The module may have exchanged the records, or updated them.
    fn check_reinsertions(&mut self, changes: &[ValueChange]) -> Result<(), AmbiguousField> {
        let (mut old_contents, mut new_contents) = (BTreeMap::new(), Vec::new());
        for change in changes.iter().filter(|change| change.write_kind == WriteKind::Reinsertion) {
            let Some((old, new)) = change.old.as_deref().zip(change.new.as_deref()) else {
                continue;
            };
            let node = self.values.resolve_node(Node::new(change.value_type));
            let [old_content, new_content] =
                [old, new].map(|item| (node.index, self.values.encode_canonically(node, item)));
            if old_content != new_content && self.find_replacement(node, old, new).is_none() {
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
        if !self.departed_indexes.contains_key(&node.index) || !self.values.is_struct(node, new) {
            return self.copy_fields(node, old, new);
        }
        let replacement = old.and_then(|old| self.find_replacement(node, old, new));
        if old.is_some() && replacement.is_none() {
            return self.copy_fields(node, old, new);
        }
        if let Some(index) = self.find_departure(node, new) {
            match self.classify_match(&self.departed[index], replacement) {
                MatchCause::Move => {
                    // If nothing moves to the path of the source, this may be an update after all.
                    if self.departed[index].replacement.is_some()
                        && replacement.is_some_and(|changes| !changes.has_identifier)
                    {
                        self.departed[index].valuable_field =
                            self.find_contested_field(node, old, index);
                    }
                    return self.move_fields(index, old.is_none(), new);
                }
                MatchCause::Coincidence => {}
                MatchCause::Unknown => {
                    let field = self.find_contested_field(node, old, index);
                    self.ambiguous_field = self.ambiguous_field.take().or(field);
                }
            }
        }
        if let Some(old) = old {
            self.inherited_contents.insert((node.index, self.values.encode_canonically(node, old)));
        } else if self.removed_types.contains(&node.index) {
            self.ambiguous_types.insert(node.index);
            return false;
        }
        self.copy_fields(node, old, new)
    }

    /// A valuable field of `old`, or of the departed struct `index` that may have replaced it.
    fn find_contested_field(
        &mut self,
        node: Node<'a>,
        old: Option<&Item>,
        index: usize,
    ) -> Option<String> {
        let own_field = old.and_then(|old| self.find_unknown_fields(node, old, false)?);
        own_field.or_else(|| self.departed[index].valuable_field.clone())
    }

    /// Detects a struct's field that may have been assigned a removed struct, which differs from its
    /// old value only in one field such as an ID.
    fn check_assignment(&mut self, node: Node<'a>, old: &Item, new: &Item) {
        let node = self.values.resolve_node(node);
        if self.values.is_struct(node, new)
            && let Some(index) = self.find_departure(node, new)
            && self.departed[index].is_outermost
            && let FieldChanges { count: 1, has_kept_field: true, are_empty: false, .. } =
                self.values.compare_fields(node, old, new)
        {
            let field = self.find_contested_field(node, Some(old), index);
            self.ambiguous_field = self.ambiguous_field.take().or(field);
        }
    }

    /// Why a struct of the current record equals `source`. `replacement` is how it differs from the
    /// struct that its path held, if there was one.
    fn classify_match(
        &self,
        source: &DepartedStruct,
        replacement: Option<FieldChanges>,
    ) -> MatchCause {
        let Some(changes) = replacement else {
            // A new zero balance also equals the former value of any balance that is credited.
            let was_empty = source
                .replacement
                .is_some_and(|changes| changes.were_empty && !changes.has_identifier);
            return if was_empty { MatchCause::Coincidence } else { MatchCause::Move };
        };
        let kinds = [self.record.kind, source.record.kind];
        let are_separate_updates =
            kinds == [WriteKind::Update; 2] && self.record.index != source.record.index;
        match source.replacement {
            Some(_) if kinds.contains(&WriteKind::Reinsertion) => MatchCause::Move,
            _ if changes.are_empty => MatchCause::Coincidence,
            _ if changes.has_identifier => MatchCause::Move,
            // Adding a removed balance to a zero one gives the same result as moving it.
            None if !changes.were_empty => MatchCause::Move,
            Some(_) if are_separate_updates => MatchCause::Coincidence,
            _ => MatchCause::Unknown,
        }
    }

    /// Gives `new` the fields of the departed struct `index`.
    fn move_fields(&mut self, index: usize, is_at_new_path: bool, new: &mut Item) -> bool {
        let source = &mut self.departed[index];
        // A copy was stored, and then the original was updated: the fields belong to both.
        if is_at_new_path
            && source
                .replacement
                .is_some_and(|changes| changes.has_kept_field && !changes.has_identifier)
        {
            source.valuable_field = None;
        }
        let (node, item, first_index) = (source.node, source.item.clone(), source.first_index);
        self.departed[first_index..=index].iter_mut().for_each(|gone| gone.is_moved = true);
        self.copy_fields(node, Some(&item), new)
    }

    /// A valuable field that may have been lost, duplicated or given to another struct.
    fn find_ambiguous_field(&self) -> Option<String> {
        let ambiguous =
            self.departed.iter().filter(|gone| match (gone.replacement, gone.is_moved) {
                (None, false) => self.ambiguous_types.contains(&gone.node.index),
                (Some(_), true) => self.inherited_contents.contains(&(
                    gone.node.index,
                    self.values.encode_canonically(gone.node, &gone.item),
                )),
                _ => false,
            });
        ambiguous
            .map(|gone| &gone.valuable_field)
            .chain([&self.ambiguous_field])
            .flatten()
            .next()
            .cloned()
    }

    fn copy_fields(&mut self, node: Node<'a>, old: Option<&Item>, new: &mut Item) -> bool {
        let old_parts =
            BTreeMap::from_iter(old.into_iter().flat_map(|old| self.values.index_parts(node, old)));
        let mut has_added = false;
        for (segment, part) in self.values.index_parts(node, new) {
            let old_part =
                old.zip(old_parts.get(&segment)).map(|(old, part)| part.position.select_part(old));
            if let (PathSegment::Member(_), Some(old_part)) = (segment, old_part) {
                self.check_assignment(part.node, old_part, part.position.select_part(new));
            }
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

    /// The index of a departed struct that equals `new` and has not moved.
    fn find_departure(&mut self, node: Node<'a>, new: &Item) -> Option<usize> {
        let candidates = self.departed_indexes.get_mut(&node.index).filter(|_| !node.is_movable)?;
        let candidates = candidates.get_mut(&self.values.encode_canonically(node, new))?;
        let candidates = candidates.as_mut()?;
        while candidates.pop_if(|index| self.departed[*index].is_moved).is_some() {}
        candidates.last().copied()
    }
}

fn have_same_container(old: &Item, new: &Item) -> bool {
    std::mem::discriminant(old) == std::mem::discriminant(new)
}

#[cfg(test)]
mod tests;
