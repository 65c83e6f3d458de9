//! Interprets a decoded body by a module's layouts.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
};

use vatwork_abi::{
    LocalName,
    codec::{Item, encode_value},
    layout::{EnumType, Field, FieldDefault, Layouts, Tagging, Type, TypeIndex},
    limits::MAX_NESTING_DEPTH,
};

use super::comparison::MemberId;

/// An encoded [`Item`].
pub type Content = (Vec<u8>, Vec<LocalName>);

/// A type, at a position in a value.
#[derive(Clone, Copy)]
pub struct Node<'a> {
    pub index: TypeIndex,
    /// The field of a struct that holds its enum's tag.
    tag: Option<&'a str>,
}

impl Node<'_> {
    pub fn new(index: TypeIndex) -> Self {
        Self { index, tag: None }
    }
}

/// How to reach a part of an item.
#[derive(Clone, Copy)]
pub enum Position {
    /// An element of an array, or the value of a map's entry.
    Child(usize),
    Key(usize),
    /// The payload of an internally tagged enum is the item itself.
    Whole,
}

impl Position {
    pub fn select_part(self, item: &Item) -> &Item {
        match (item, self) {
            (Item::Array(elements), Self::Child(index)) => &elements[index],
            (Item::Map(entries), Self::Child(index)) => &entries[index].1,
            (Item::Map(entries), Self::Key(index)) => &entries[index].0,
            _ => item,
        }
    }

    pub fn select_part_mut(self, item: &mut Item) -> &mut Item {
        match (item, self) {
            (Item::Array(elements), Self::Child(index)) => &mut elements[index],
            (Item::Map(entries), Self::Child(index)) => &mut entries[index].1,
            (Item::Map(entries), Self::Key(index)) => &mut entries[index].0,
            (item, _) => item,
        }
    }
}

#[derive(Clone, Copy)]
pub struct Part<'a> {
    pub node: Node<'a>,
    pub position: Position,
    /// The index of its field, its variant or its position in a tuple.
    member_index: Option<usize>,
}

pub struct ValueInterpreter<'a> {
    layouts: &'a Layouts,
    /// For each struct and enum that has been met, the indexes of its members by name.
    member_indexes: RefCell<BTreeMap<TypeIndex, BTreeMap<&'a str, usize>>>,
}

impl<'a> ValueInterpreter<'a> {
    pub fn new(layouts: &'a Layouts) -> Self {
        Self { layouts, member_indexes: RefCell::default() }
    }

    /// Skips the types that add nothing to the encoding of a value that is not `null`.
    pub fn resolve_node(&self, mut node: Node<'a>) -> Node<'a> {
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

    /// The index of the variant of `item`, and its payload.
    fn find_variant(
        &self,
        definition: &'a EnumType,
        node: Node<'a>,
        item: &Item,
    ) -> Option<(usize, Option<Part<'a>>)> {
        let Item::Map(entries) = item else {
            return Some((self.find_member(node.index, item)?, None));
        };
        let find_entry = |field: &str| {
            entries.iter().position(|(name, _)| matches!(name, Item::Text(name) if name == field))
        };
        let (name, position, tag) = match &definition.tagging {
            Tagging::External => (&entries.first()?.0, Some(Position::Child(0)), None),
            Tagging::Internal { .. } if node.tag.is_some() => return None,
            Tagging::Internal { tag } => {
                (&entries[find_entry(tag)?].1, Some(Position::Whole), Some(&**tag))
            }
            Tagging::Adjacent { tag, content } => {
                (&entries[find_entry(tag)?].1, find_entry(content).map(Position::Child), None)
            }
        };
        let variant_index = self.find_member(node.index, name)?;
        let payload =
            definition.variants[variant_index].payload.zip(position).map(|(index, position)| {
                Part { node: Node { index, tag }, position, member_index: Some(variant_index) }
            });
        Some((variant_index, payload))
    }

    /// The parts of `item` that the resolved type `node` knows.
    pub fn list_parts(&self, node: Node<'a>, item: &Item) -> Vec<Part<'a>> {
        let create_part =
            |index, position, member_index| Part { node: Node::new(index), position, member_index };
        match (self.layouts.get_type(node.index), item) {
            (Type::Enum(definition), _) => Vec::from_iter(
                self.find_variant(definition, node, item).and_then(|(_, payload)| payload),
            ),
            (Type::Struct(definition), Item::Map(entries)) => {
                let parts = entries.iter().enumerate().filter_map(|(index, (name, _))| {
                    let field = self.find_member(node.index, name)?;
                    Some(create_part(
                        definition.fields[field].value,
                        Position::Child(index),
                        Some(field),
                    ))
                });
                parts.collect()
            }
            (Type::Tuple(types), Item::Array(elements)) => (types.iter().zip(0..elements.len()))
                .map(|(element, index)| create_part(*element, Position::Child(index), Some(index)))
                .collect(),
            (Type::Map { key, value }, Item::Map(entries)) => (0..entries.len())
                .flat_map(|index| {
                    [
                        create_part(*key, Position::Key(index), None),
                        create_part(*value, Position::Child(index), None),
                    ]
                })
                .collect(),
            (
                Type::Sequence(element) | Type::Set(element) | Type::Array { element, .. },
                Item::Array(elements),
            ) => (0..elements.len())
                .map(|index| create_part(*element, Position::Child(index), None))
                .collect(),
            _ => Vec::new(),
        }
    }

    fn is_unknown_field(&self, node: Node, name: &Item) -> bool {
        matches!(self.layouts.get_type(node.index), Type::Struct(_))
            && matches!(name, Item::Text(text) if node.tag != Some(text))
            && self.find_member(node.index, name).is_none()
    }

    /// Whether `item` has a field that the type `node` does not declare, at any depth.
    pub fn has_unknown_fields(&self, node: Node<'a>, item: &Item) -> bool {
        let node = self.resolve_node(node);
        matches!(item, Item::Map(entries) if entries.iter().any(|(name, _)| self.is_unknown_field(node, name)))
            || (self.list_parts(node, item).into_iter())
                .any(|part| self.has_unknown_fields(part.node, part.position.select_part(item)))
    }

    /// The fields that a compatible module would not omit as empty, by index.
    fn canonicalize_fields(&self, node: Node<'a>, item: &Item) -> BTreeMap<usize, Item> {
        let fields = self.list_parts(node, item).into_iter().filter_map(|part| {
            let value = self.canonicalize_item(part.node, part.position.select_part(item));
            let is_omitted = match self.layouts.get_type(part.node.index) {
                Type::Optional(_) | Type::Named(_) => value == Item::Null,
                _ => is_empty_value(&value),
            };
            part.member_index.filter(|_| !is_omitted).zip(Some(value))
        });
        fields.collect()
    }

    /// Encodes what the module sees of `item`. The result does not depend on which compatible
    /// module wrote it: not on the order or aliases of members, nor on empty or unknown fields.
    pub fn encode_canonically(&self, node: Node<'a>, item: &Item) -> Content {
        let value = encode_value(&self.canonicalize_item(node, item));
        value.map_or_else(|_| Content::default(), |value| (value.body, value.slots))
    }

    fn canonicalize_item(&self, node: Node<'a>, item: &Item) -> Item {
        let node = self.resolve_node(node);
        let canonicalize =
            |part: Part<'a>| self.canonicalize_item(part.node, part.position.select_part(item));
        let create_key = |index: usize| Item::Unsigned(index as u128);
        match (self.layouts.get_type(node.index), item) {
            (Type::Enum(definition), _) => match self.find_variant(definition, node, item) {
                Some((index, payload)) => {
                    Item::Map(vec![(create_key(index), payload.map_or(Item::Null, canonicalize))])
                }
                None => item.clone(),
            },
            (Type::Struct(_), Item::Map(_)) => {
                let fields = self.canonicalize_fields(node, item).into_iter();
                Item::Map(fields.map(|(index, value)| (create_key(index), value)).collect())
            }
            _ => match self.list_parts(node, item) {
                parts if parts.is_empty() => item.clone(),
                parts => Item::Array(parts.into_iter().map(canonicalize).collect()),
            },
        }
    }

    /// Adds the variants that `item` holds, and the fields that would read otherwise if absent.
    pub fn collect_used_members(&self, node: Node<'a>, item: &Item, used: &mut BTreeSet<MemberId>) {
        let node = self.resolve_node(node);
        let container = self.layouts.get_type(node.index);
        if let Type::Enum(definition) = container {
            used.extend(
                self.find_variant(definition, node, item).map(|(index, _)| (node.index, index)),
            );
        }
        for part in self.list_parts(node, item) {
            let value = part.position.select_part(item);
            if let (Type::Struct(definition), Some(index)) = (container, part.member_index)
                && !self.is_default_value(&definition.fields[index], value)
            {
                used.insert((node.index, index));
            }
            self.collect_used_members(part.node, value, used);
        }
    }

    /// Adds the collections that `item` holds, each with the type of its keys.
    pub fn collect_key_types(
        &self,
        node: Node<'a>,
        item: &Item,
        key_types: &mut BTreeMap<LocalName, TypeIndex>,
    ) {
        let node = self.resolve_node(node);
        if let (Type::Collection(handle), Item::Name(slot)) =
            (self.layouts.get_type(node.index), item)
        {
            key_types.extend(handle.key.map(|key_type| (slot.0, key_type)));
        }
        for part in self.list_parts(node, item) {
            self.collect_key_types(part.node, part.position.select_part(item), key_types);
        }
    }

    /// The fields of the resolved type `node` that `item` lacks.
    pub fn list_absent_fields(&self, node: Node<'a>, item: &Item) -> Vec<&'a Field> {
        let Type::Struct(definition) = self.layouts.get_type(node.index) else { return Vec::new() };
        let parts = self.list_parts(node, item);
        let present = BTreeSet::from_iter(parts.iter().filter_map(|part| part.member_index));
        let fields = definition.fields.iter().enumerate();
        fields.filter(|(index, _)| !present.contains(index)).map(|(_, field)| field).collect()
    }

    /// Removes the fields of `new` that the corresponding struct of `old` lacks, at every depth.
    pub fn remove_added_fields(&self, node: Node<'a>, old: &Item, new: &mut Item) {
        let node = self.resolve_node(node);
        let index_parts = |item| -> BTreeMap<_, _> {
            let parts = self.list_parts(node, item).into_iter().enumerate();
            parts.map(|(index, part)| (part.member_index.unwrap_or(index), part)).collect()
        };
        let old_parts = index_parts(old);
        for (index, part) in index_parts(new) {
            if let Some(old_part) = old_parts.get(&index) {
                let old = old_part.position.select_part(old);
                self.remove_added_fields(part.node, old, part.position.select_part_mut(new));
            }
        }
        if let (Type::Struct(_), Item::Map(_), Item::Map(entries)) =
            (self.layouts.get_type(node.index), old, new)
        {
            entries.retain(|(name, _)| {
                self.find_member(node.index, name)
                    .is_none_or(|index| old_parts.contains_key(&index))
            });
        }
    }

    fn is_default_value(&self, field: &Field, value: &Item) -> bool {
        field.default == FieldDefault::TypeDefault
            && match self.layouts.get_type(field.value) {
                Type::Optional(_) => *value == Item::Null,
                Type::Scalar(_) | Type::Sequence(_) | Type::Set(_) | Type::Map { .. } => {
                    is_empty_value(value)
                }
                _ => false,
            }
    }
}

fn is_empty_value(item: &Item) -> bool {
    match item {
        Item::Null | Item::Bool(false) | Item::Unsigned(0) => true,
        Item::Float(value) => value.to_bits() == 0,
        Item::Bytes(bytes) => bytes.is_empty(),
        Item::Text(text) => text.is_empty(),
        Item::Array(elements) => elements.is_empty(),
        Item::Map(entries) => entries.is_empty(),
        _ => false,
    }
}

/// A record's body is `[retained, value]`.
pub fn select_value(body: &mut Item) -> &mut Item {
    let is_pair = matches!(body, Item::Array(parts) if matches!(parts[..], [Item::Array(_), _]));
    if is_pair { Position::Child(1) } else { Position::Whole }.select_part_mut(body)
}
