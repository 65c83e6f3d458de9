//! Carries the fields that a module does not know from the records that it read to those it writes.
//!
//! A field stays at its path in its record. If the struct that holds it is *removed* from its path,
//! it follows an equal struct that is *inserted* at a new path in the same delivery. If only a
//! different struct of that type is inserted, that may be the same value after a change, or another
//! value. Either guess could be wrong, so [`Transfer::find_ambiguous_field`] reports it.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
};

use vatwork_abi::{
    LocalName,
    codec::{Item, encode_value},
    layout::{EnumType, Layouts, Tagging, Type, TypeIndex},
    limits::MAX_NESTING_DEPTH,
};

/// An encoded [`Item`].
type Content = (Vec<u8>, Vec<LocalName>);

fn encode_item(item: &Item) -> Content {
    encode_value(item).map_or_else(|_| Content::default(), |value| (value.body, value.slots))
}

/// A type, at a position in a value.
#[derive(Clone, Copy)]
struct Node<'a> {
    index: TypeIndex,
    /// The field of a struct that holds its enum's tag.
    tag: Option<&'a str>,
    /// Whether it is inside a sequence or a key, where unknown fields cannot be kept.
    is_movable: bool,
}

/// Identifies a part of a value across writes.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum PathSegment {
    Member(usize),
    /// A map's key, or the whole of a sequence's element.
    Content(Content),
}

struct Part<'a> {
    segment: PathSegment,
    node: Node<'a>,
    /// For [`get_child`].
    child_index: usize,
}

/// A struct with unknown fields, at any depth, that is no longer at its path.
struct RemovedStruct<'a> {
    node: Node<'a>,
    item: Item,
    /// The first of its unknown fields that holds more than an empty value.
    valuable_field: Option<String>,
    /// The index in [`Transfer::removed`] after the structs that this one contains.
    end_index: usize,
    is_moved: bool,
}

/// The transfer of unknown fields within one delivery. Call `keep_fields` and `add_removed_value`
/// for the records that it read, and then `attach_moved_fields` for those that it wrote.
pub struct Transfer<'a> {
    layouts: &'a Layouts,
    /// For each struct and enum that has been met, the indexes of its members by name.
    member_indexes: RefCell<BTreeMap<TypeIndex, BTreeMap<&'a str, usize>>>,
    removed: Vec<RemovedStruct<'a>>,
    /// Indexes of `removed`, by type and by what the module saw of them.
    removed_indexes: BTreeMap<TypeIndex, BTreeMap<Content, Vec<usize>>>,
    /// The types of the inserted structs that match no removed one, or several different ones.
    ambiguous_types: BTreeSet<TypeIndex>,
    /// What the module saw of the records that it removed and then replaced with other contents,
    /// each with a valuable field.
    displaced_contents: BTreeMap<(TypeIndex, Content), String>,
    /// Those other contents.
    reinserted_contents: BTreeSet<(TypeIndex, Content)>,
}

impl<'a> Transfer<'a> {
    pub fn new(layouts: &'a Layouts) -> Self {
        let (member_indexes, removed, removed_indexes, ambiguous_types) = Default::default();
        let (displaced_contents, reinserted_contents) = Default::default();
        Self {
            layouts,
            member_indexes,
            removed,
            removed_indexes,
            ambiguous_types,
            displaced_contents,
            reinserted_contents,
        }
    }

    /// Copies the unknown fields of `old` whose paths `new` still has. Returns whether there are any.
    pub fn keep_fields(&mut self, value_type: TypeIndex, old: &Item, new: &mut Item) -> bool {
        self.copy_fields(create_root(value_type), old, new)
    }

    /// Without `is_loss_ambiguous`, the fields of `old` are dropped unless it moved unchanged.
    pub fn add_removed_value(
        &mut self,
        value_type: TypeIndex,
        old: &Item,
        is_loss_ambiguous: bool,
    ) {
        let first_index = self.removed.len();
        self.add_removed_part(create_root(value_type), old);
        if !is_loss_ambiguous {
            self.removed[first_index..]
                .iter_mut()
                .for_each(|removed| removed.valuable_field = None);
        }
    }

    /// A record that is removed and inserted under its key stays the same record. But if it gets the
    /// content of another such record, the module may have exchanged them.
    pub fn add_reinsertion(&mut self, value_type: TypeIndex, old: &Item, new: &Item) {
        let mut known = old.clone();
        let removed =
            (std::mem::take(&mut self.removed), std::mem::take(&mut self.removed_indexes));
        let field = self.strip_fields(create_root(value_type), &mut known);
        (self.removed, self.removed_indexes) = removed;
        if known != *new {
            self.reinserted_contents.insert((value_type, encode_item(new)));
            let displaced = field.flatten().map(|field| ((value_type, encode_item(&known)), field));
            self.displaced_contents.extend(displaced);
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
        self.visit_written_part(
            Node { is_movable: !can_hold_fields, ..create_root(value_type) },
            old,
            new,
        )
    }

    /// The name of a field that would be lost if an inserted struct is a removed one after a change.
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

    /// Skips the types that add nothing to the encoding of a value that is not `null`.
    fn resolve_node(&self, mut node: Node<'a>) -> Node<'a> {
        for _ in 0..MAX_NESTING_DEPTH {
            match self.layouts.get_type(node.index) {
                Type::Named(named) => node.index = named.body,
                Type::Optional(value) => node.index = *value,
                _ => break,
            }
        }
        node
    }

    /// The index of the field or variant that the type `index` reads as `name`.
    fn find_member(&self, index: TypeIndex, name: &Item) -> Option<usize> {
        let Item::Text(name) = name else { return None };
        let mut member_indexes = self.member_indexes.borrow_mut();
        let indexes = member_indexes.entry(index).or_insert_with(|| {
            let members = self.layouts.get_type(index).list_member_names().into_iter().enumerate();
            let names = members.flat_map(|(index, (name, aliases))| {
                aliases.iter().chain([name]).map(move |name| (name.as_str(), index))
            });
            names.collect()
        });
        indexes.get(name.as_str()).copied()
    }

    fn find_payload(
        &self,
        definition: &'a EnumType,
        node: Node<'a>,
        item: &Item,
    ) -> Option<Part<'a>> {
        let Item::Map(entries) = item else { return None };
        let find_entry = |field: &str| {
            entries.iter().position(|(name, _)| matches!(name, Item::Text(name) if name == field))
        };
        let (name, child_index, tag) = match &definition.tagging {
            Tagging::External => (&entries.first()?.0, 0, None),
            Tagging::Internal { tag } if node.tag.is_none() => {
                (&entries[find_entry(tag)?].1, WHOLE_ITEM, Some(&**tag))
            }
            Tagging::Internal { .. } => return None,
            Tagging::Adjacent { tag, content } => {
                (&entries[find_entry(tag)?].1, find_entry(content)?, None)
            }
        };
        let index = self.find_member(node.index, name)?;
        let node = Node { index: definition.variants[index].payload?, tag, ..node };
        Some(Part { segment: PathSegment::Member(index), node, child_index })
    }

    /// The parts of `item` that the resolved type `node` knows and that can hold a struct.
    fn list_parts(&self, node: Node<'a>, item: &Item) -> Vec<Part<'a>> {
        let create_part = |segment, index, child_index| Part {
            segment,
            node: Node { index, tag: None, ..node },
            child_index,
        };
        let is_container = |child: &Item| matches!(child, Item::Map(_) | Item::Array(_));
        let children =
            iter_children(item).enumerate().filter(|(_, (_, child))| is_container(child));
        match self.layouts.get_type(node.index) {
            Type::Enum(definition) => Vec::from_iter(self.find_payload(definition, node, item)),
            Type::Struct(definition) => children
                .filter_map(|(child_index, (name, _))| {
                    let index = self.find_member(node.index, name?)?;
                    Some(create_part(
                        PathSegment::Member(index),
                        definition.fields[index].value,
                        child_index,
                    ))
                })
                .collect(),
            Type::Tuple(types) => children
                .filter_map(|(index, _)| {
                    Some(create_part(PathSegment::Member(index), *types.get(index)?, index))
                })
                .collect(),
            Type::Map { value, .. } => children
                .filter_map(|(index, (key, _))| {
                    Some(create_part(PathSegment::Content(encode_item(key?)), *value, index))
                })
                .collect(),
            Type::Sequence(element) | Type::Set(element) | Type::Array { element, .. } => children
                .map(|(index, (_, child))| {
                    let mut part =
                        create_part(PathSegment::Content(encode_item(child)), *element, index);
                    part.node.is_movable = true;
                    part
                })
                .collect(),
            _ => Vec::new(),
        }
    }

    /// The indexes of the entries of `item` that the resolved type `node` does not know.
    fn list_unknown_fields(&self, node: Node, item: &Item) -> Vec<usize> {
        let (Type::Struct(_), Item::Map(entries), false) =
            (self.layouts.get_type(node.index), item, node.is_movable)
        else {
            return Vec::new();
        };
        let is_unknown = |index: &usize| match &entries[*index].0 {
            name @ Item::Text(text) => {
                node.tag != Some(text) && self.find_member(node.index, name).is_none()
            }
            _ => false,
        };
        (0..entries.len()).filter(is_unknown).collect()
    }

    fn copy_fields(&mut self, node: Node<'a>, old: &Item, new: &mut Item) -> bool {
        let node = self.resolve_node(node);
        if node.is_movable {
            return false;
        }
        if std::mem::discriminant(old) != std::mem::discriminant(new) {
            self.add_removed_part(node, old);
            return false;
        }
        let new_indexes = index_parts(self.list_parts(node, new));
        let mut has_copied = false;
        for Part { segment, node, child_index } in self.list_parts(node, old) {
            let old_child = get_child(old, child_index);
            match new_indexes.get(&segment) {
                Some(index) => {
                    has_copied |= self.copy_fields(node, old_child, get_child_mut(new, *index))
                }
                None => self.add_removed_part(node, old_child),
            }
        }
        let unknown_indexes = self.list_unknown_fields(node, old);
        if let (Item::Map(old), Item::Map(new), false) = (old, new, unknown_indexes.is_empty()) {
            let written_names: BTreeSet<_> =
                new.iter().map(|(name, _)| encode_item(name)).collect();
            let entries = unknown_indexes.into_iter().map(|index| old[index].clone());
            new.extend(entries.filter(|(name, _)| !written_names.contains(&encode_item(name))));
            has_copied = true;
        }
        has_copied
    }

    fn add_removed_part(&mut self, node: Node<'a>, old: &Item) {
        self.strip_fields(node, &mut old.clone());
    }

    /// Removes the unknown fields from `item`, and lists the structs that held them. Returns `None`
    /// if there are none, and otherwise the name of the first valuable one.
    fn strip_fields(&mut self, node: Node<'a>, item: &mut Item) -> Option<Option<String>> {
        let node = self.resolve_node(node);
        if node.is_movable {
            return None;
        }
        let is_struct =
            matches!((self.layouts.get_type(node.index), &*item), (Type::Struct(_), Item::Map(_)));
        let index = self.removed.len();
        if is_struct {
            let item = item.clone();
            self.removed.push(RemovedStruct {
                node,
                item,
                valuable_field: None,
                end_index: 0,
                is_moved: false,
            });
        }
        let mut found = Vec::new();
        for Part { node, child_index, .. } in self.list_parts(node, item) {
            found.extend(self.strip_fields(node, get_child_mut(item, child_index)));
        }
        let unknown_indexes = self.list_unknown_fields(node, item);
        if let Item::Map(entries) = item {
            let mut indexes = 0..;
            let is_unknown = |_: &mut _| {
                indexes.next().is_some_and(|index| unknown_indexes.binary_search(&index).is_ok())
            };
            found.extend(entries.extract_if(.., is_unknown).map(|(name, value)| match name {
                Item::Text(name) if !is_empty_value(&value) => Some(name),
                _ => None,
            }));
        }
        if found.is_empty() {
            self.removed.truncate(index);
            return None;
        }
        let valuable_field = found.into_iter().flatten().next();
        if is_struct {
            self.removed[index].end_index = self.removed.len();
            self.removed[index].valuable_field = valuable_field.clone();
            let indexes = self.removed_indexes.entry(node.index).or_default();
            indexes.entry(encode_struct(node, item)).or_default().push(index);
        }
        Some(valuable_field)
    }

    fn visit_written_part(&mut self, node: Node<'a>, old: Option<&Item>, new: &mut Item) -> bool {
        let node = self.resolve_node(node);
        let old = old.filter(|old| std::mem::discriminant(*old) == std::mem::discriminant(new));
        if let (None, Item::Map(_)) = (old, &*new)
            && self.removed_indexes.contains_key(&node.index)
        {
            let Some(index) = self.find_moved_struct(node, new) else {
                self.ambiguous_types.insert(node.index);
                return false;
            };
            let RemovedStruct { node, ref item, end_index, .. } = self.removed[index];
            let has_copied = self.copy_fields(node, &item.clone(), new);
            self.removed[index..end_index].iter_mut().for_each(|removed| removed.is_moved = true);
            return has_copied;
        }
        let old_indexes =
            old.map(|old| index_parts(self.list_parts(node, old))).unwrap_or_default();
        let mut has_attached = false;
        for Part { segment, node, child_index } in self.list_parts(node, new) {
            let old_child =
                old.zip(old_indexes.get(&segment)).map(|(old, index)| get_child(old, *index));
            has_attached |=
                self.visit_written_part(node, old_child, get_child_mut(new, child_index));
        }
        has_attached
    }

    /// The removed struct that `inserted` must be, if it is one.
    fn find_moved_struct(&mut self, node: Node, inserted: &Item) -> Option<usize> {
        let candidates = self.removed_indexes.get_mut(&node.index).filter(|_| !node.is_movable)?;
        let candidates = candidates.get_mut(&encode_struct(node, inserted))?;
        let index = candidates.pop()?;
        if candidates.iter().any(|other| self.removed[*other].item != self.removed[index].item) {
            candidates.clear();
            return None;
        }
        Some(index).filter(|index| !self.removed[*index].is_moved)
    }
}

fn create_root<'a>(index: TypeIndex) -> Node<'a> {
    Node { index, tag: None, is_movable: false }
}

/// The content of a struct, without the tag of the enum that holds it.
fn encode_struct(node: Node, item: &Item) -> Content {
    let mut item = item.clone();
    if let Item::Map(entries) = &mut item {
        entries.retain(|(name, _)| !matches!(name, Item::Text(name) if node.tag == Some(name)));
    }
    encode_item(&item)
}

fn is_empty_value(item: &Item) -> bool {
    match item {
        Item::Null | Item::Bool(false) | Item::Unsigned(0) => true,
        Item::Float(value) => *value == 0.0,
        Item::Bytes(bytes) => bytes.is_empty(),
        Item::Text(text) => text.is_empty(),
        Item::Array(elements) => elements.is_empty(),
        Item::Map(entries) => entries.is_empty(),
        _ => false,
    }
}

/// The `child_index` of an internally tagged enum's payload, which is the item itself.
const WHOLE_ITEM: usize = usize::MAX;

fn index_parts(parts: Vec<Part>) -> BTreeMap<PathSegment, usize> {
    parts.into_iter().map(|part| (part.segment, part.child_index)).collect()
}

/// The elements of an array, or the values of a map with their keys.
fn iter_children(item: &Item) -> impl Iterator<Item = (Option<&Item>, &Item)> {
    let (elements, entries): (&[_], &[_]) = match item {
        Item::Array(elements) => (elements, &[]),
        Item::Map(entries) => (&[], entries),
        _ => (&[], &[]),
    };
    (elements.iter().map(|element| (None, element)))
        .chain(entries.iter().map(|(key, value)| (Some(key), value)))
}

fn get_child(item: &Item, index: usize) -> &Item {
    match item {
        Item::Array(elements) => &elements[index],
        Item::Map(entries) if index != WHOLE_ITEM => &entries[index].1,
        _ => item,
    }
}

fn get_child_mut(item: &mut Item, index: usize) -> &mut Item {
    match (item, index) {
        (item, WHOLE_ITEM) => item,
        (Item::Array(elements), _) => &mut elements[index],
        (Item::Map(entries), _) => &mut entries[index].1,
        (item, _) => item,
    }
}
