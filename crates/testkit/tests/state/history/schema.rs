//! One version of a history's types.

use std::collections::BTreeSet;

/// Identifies a field or a variant across versions, whatever it is named. A positional field's ID
/// is its index.
pub type MemberId = u32;
/// An index of [`Schema::definitions`].
pub type DefinitionId = usize;

#[derive(Clone, Debug, PartialEq)]
pub enum Type {
    Integer {
        is_signed: bool,
        bit_count: u32,
    },
    Float {
        bit_count: u32,
    },
    String,
    Option(Box<Type>),
    Vec(Box<Type>),
    Set(Box<Type>),
    Map(Box<Type>, Box<Type>),
    /// It has 0 or 2 elements.
    Tuple(Vec<Type>),
    /// A generic struct with one field.
    Wrapper(Box<Type>),
    Named(DefinitionId),
}

pub const U8: Type = Type::Integer { is_signed: false, bit_count: 8 };

#[derive(Clone, Debug, PartialEq)]
pub struct Name {
    pub identifier: String,
    /// `rename` or `alias`, and its text.
    pub attribute: Option<(&'static str, String)>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Field {
    pub id: MemberId,
    pub name: Name,
    pub field_type: Type,
    pub has_default: bool,
    /// Whether `None` or an empty `Vec` is not encoded.
    pub skips_empty: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Variant {
    pub id: MemberId,
    pub name: Name,
    pub fields: Vec<Field>,
    pub is_positional: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Definition {
    pub identifier: String,
    pub is_enum: bool,
    pub is_key: bool,
    /// A struct has one.
    pub variants: Vec<Variant>,
    pub attributes: BTreeSet<&'static str>,
    pub version: u32,
    pub compatible_since: u32,
    pub previous: Option<DefinitionId>,
}

pub const ADJACENT_TAG_ATTRIBUTE: &str = r#"tag = "type", content = "value""#;
pub const TAG_ATTRIBUTE: &str = r#"tag = "type""#;

/// Where values are stored.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Location {
    MapEntry,
    QueueElement,
    SetElement,
    Object,
    HandlerContext,
    HandlerOutcome,
    /// Every upgrade reads the root, so such a case has a module to itself.
    RootField,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Schema {
    pub location: Location,
    pub is_transient: bool,
    /// Whether each struct that can have an `UnknownFields` member has one.
    pub has_carriers: bool,
    /// The version of the object that holds the collection. It is compatible with all earlier ones.
    pub holder_version: u32,
    pub key: Type,
    pub value: Type,
    pub definitions: Vec<Definition>,
}

impl Type {
    pub fn get_parameters(&self) -> Vec<&Type> {
        match self {
            Self::Option(inner) | Self::Vec(inner) | Self::Set(inner) | Self::Wrapper(inner) => {
                vec![inner]
            }
            Self::Map(key, value) => vec![key, value],
            Self::Tuple(elements) => elements.iter().collect(),
            _ => Vec::new(),
        }
    }

    pub fn get_parameters_mut(&mut self) -> Vec<&mut Type> {
        match self {
            Self::Option(inner) | Self::Vec(inner) | Self::Set(inner) | Self::Wrapper(inner) => {
                vec![inner]
            }
            Self::Map(key, value) => vec![key, value],
            Self::Tuple(elements) => elements.iter_mut().collect(),
            _ => Vec::new(),
        }
    }

    pub fn is_ordered_scalar(&self) -> bool {
        matches!(self, Self::Integer { .. } | Self::String)
    }

    pub fn implements_default(&self) -> bool {
        !matches!(self, Self::Named(_) | Self::Wrapper(_) | Self::Tuple(_))
    }
}

impl Field {
    pub fn is_optional(&self) -> bool {
        self.has_default || matches!(self.field_type, Type::Option(_))
    }
}

impl Variant {
    pub fn find_field(&self, id: MemberId) -> Option<&Field> {
        self.fields.iter().find(|field| field.id == id)
    }
}

impl Definition {
    pub fn get_variant(&self, id: MemberId) -> &Variant {
        self.variants.iter().find(|variant| variant.id == id).expect("the value has been loaded")
    }

    pub fn iter_fields(&self) -> impl Iterator<Item = &Field> {
        self.variants.iter().flat_map(|variant| &variant.fields)
    }
}

/// How a migration step computes a field from the previous type's field of the same ID.
pub enum Conversion {
    /// `value as u8 / 4 + 3`, which fits every integer type and is not idempotent.
    Rescale,
    Carry,
    /// The value of tokens that are all zero.
    Reset,
}

impl Conversion {
    pub fn select(old: Option<&Field>, new: &Field) -> Self {
        match (old.map(|old| &old.field_type), &new.field_type) {
            (Some(Type::Integer { .. }), Type::Integer { .. }) => Self::Rescale,
            (Some(old), new) if old == new => Self::Carry,
            _ => Self::Reset,
        }
    }
}

impl Schema {
    /// `roots` and every type that they contain, at any depth, previous types included.
    pub fn collect_types<'a>(&'a self, roots: impl IntoIterator<Item = &'a Type>) -> Vec<&'a Type> {
        let (mut types, mut visited) = (Vec::from_iter(roots), BTreeSet::new());
        let mut index = 0;
        while let Some(&current) = types.get(index) {
            types.extend(current.get_parameters());
            if let Type::Named(id) = *current {
                for id in self.iter_lineage(id).filter(|id| visited.insert(*id)) {
                    types.extend(self.definitions[id].iter_fields().map(|field| &field.field_type));
                }
            }
            index += 1;
        }
        types
    }

    /// `id` and its previous types.
    pub fn iter_lineage(&self, id: DefinitionId) -> impl Iterator<Item = DefinitionId> {
        std::iter::successors(Some(id), |id| self.definitions[*id].previous)
    }

    pub fn collect_definitions<'a>(
        &'a self,
        roots: impl IntoIterator<Item = &'a Type>,
    ) -> BTreeSet<DefinitionId> {
        let types = self.collect_types(roots).into_iter();
        let ids =
            types.filter_map(|found| if let Type::Named(id) = found { Some(*id) } else { None });
        ids.flat_map(|id| self.iter_lineage(id)).collect()
    }

    pub fn get_used_definitions(&self) -> BTreeSet<DefinitionId> {
        self.collect_definitions([&self.key, &self.value])
    }

    pub fn is_carrier(&self, definition: &Definition) -> bool {
        self.has_carriers
            && !(definition.is_enum || definition.is_key || definition.variants[0].is_positional)
            && !definition.attributes.contains("deny_unknown_fields")
    }

    /// Whether a `Vec` holds `id`.
    pub fn is_in_sequence(&self, id: DefinitionId) -> bool {
        let types = self.collect_types([&self.value]).into_iter();
        self.collect_definitions(types.filter(|found| matches!(found, Type::Vec(_)))).contains(&id)
    }

    /// Whether the source compiles, and serde can read back each of its values.
    pub fn is_valid(&self) -> bool {
        let are_types_valid =
            self.collect_types([&self.value]).into_iter().all(|found| match found {
                Type::Option(inner) => !self.is_nullable(inner),
                Type::Set(key) | Type::Map(key, _) => key.is_ordered_scalar(),
                _ => true,
            });
        are_types_valid
            && (self.location != Location::RootField || !self.is_nullable(&self.value))
            && self.get_used_definitions().into_iter().all(|id| self.is_definition_valid(id))
    }

    fn is_definition_valid(&self, id: DefinitionId) -> bool {
        let definition = &self.definitions[id];
        let is_tagged = definition.attributes.contains(TAG_ATTRIBUTE);
        let is_field_valid = |field: &Field, variant: &Variant| {
            let is_skippable = matches!(field.field_type, Type::Option(_) | Type::Vec(_));
            (!field.has_default || field.field_type.implements_default() && !variant.is_positional)
                && (!field.skips_empty
                    || is_skippable && field.is_optional() && !variant.is_positional)
                && (!definition.is_key
                    || !definition.is_enum && field.field_type.is_ordered_scalar())
        };
        let is_variant_valid = |variant: &Variant| {
            variant.fields.iter().all(|field| is_field_valid(field, variant))
                && !(variant.is_positional && (is_tagged || variant.fields.is_empty()))
                && (definition.is_enum || !variant.fields.is_empty())
        };
        let field_types = definition.iter_fields().map(|field| &field.field_type);
        let has_wide_integer = (self.collect_types(field_types).into_iter())
            .any(|found| matches!(found, Type::Integer { bit_count: 128, .. }));
        !definition.variants.is_empty()
            && definition.variants.iter().all(is_variant_valid)
            && (!definition.attributes.contains(ADJACENT_TAG_ATTRIBUTE)
                || definition.is_enum && !is_tagged)
            && (!is_tagged || definition.is_enum && !has_wide_integer)
            && definition
                .previous
                .is_none_or(|id| self.definitions[id].version + 1 == definition.compatible_since)
    }

    fn is_nullable(&self, checked: &Type) -> bool {
        match checked {
            Type::Option(_) => true,
            Type::Named(id) => {
                match (&self.definitions[*id].variants[..], self.definitions[*id].is_enum) {
                    ([Variant { is_positional: true, fields, .. }], false) => {
                        matches!(&fields[..], [field] if self.is_nullable(&field.field_type))
                    }
                    _ => false,
                }
            }
            _ => false,
        }
    }
}
