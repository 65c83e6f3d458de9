//! How a module encodes its records, keys, arguments and results.

use serde::{Deserialize, Serialize};

use crate::{Durability, Value};

/// A graph of types, and the type of each element of a [`Manifest`](crate::Manifest).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layouts {
    pub types: Vec<Type>,
    /// In the order of [`Manifest::iter_schemas`](crate::Manifest::iter_schemas).
    pub records: Vec<RecordLayout>,
    /// For each kind, one element for each method.
    pub methods: Vec<Vec<MethodLayout>>,
}

/// An index of [`Layouts::types`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TypeIndex(pub u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordLayout {
    pub value: TypeIndex,
    /// Present for a handler.
    pub input: Option<HandlerInputLayout>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HandlerInputLayout {
    /// The watched promises' values: a `Tuple`, which is empty for a timer, or a `Sequence`.
    pub outcomes: TypeIndex,
    /// Whether the context must name an object, other than the root, that the handler runs on.
    pub needs_object: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MethodLayout {
    pub parameters: TypeIndex,
    pub result: TypeIndex,
    /// `None` if the method returns no error.
    pub error: Option<TypeIndex>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Type {
    /// A type without parts. Equal names mean equal encodings. The kernel also knows which of the
    /// Rust names of numbers and text are subsets of others, and that `AnyValue` holds anything.
    Scalar(String),
    /// `null` or the value.
    Optional(TypeIndex),
    Sequence(TypeIndex),
    /// A sequence without duplicates.
    Set(TypeIndex),
    Array {
        element: TypeIndex,
        length: u32,
    },
    Tuple(Vec<TypeIndex>),
    Map {
        key: TypeIndex,
        value: TypeIndex,
    },
    Struct(StructType),
    Enum(EnumType),
    Named(NamedType),
    /// With the type of its value, if that is known.
    Promise(Option<TypeIndex>),
    Resolver(Option<TypeIndex>),
    Collection(CollectionType),
}

/// A map keyed by field name. In a collection's key, the fields in order, without names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StructType {
    pub fields: Vec<Field>,
    pub unknown_fields: UnknownFieldHandling,
}

/// What the module does with a field that a struct does not declare.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UnknownFieldHandling {
    Ignore,
    /// Decoding fails.
    Deny,
    /// If the field is from a record, it is written again wherever the value is stored.
    Carry,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Field {
    pub name: String,
    /// Other names that the module reads.
    pub aliases: Vec<String>,
    pub value: TypeIndex,
    pub default: FieldDefault,
    /// Whether an empty value is written by leaving the field out.
    pub is_omitted_if_empty: bool,
}

/// What the module reads if a field is absent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FieldDefault {
    /// Decoding fails.
    Required,
    /// The default of the field's type. For an `Optional`, a sequence or a map, it is empty.
    TypeDefault,
    Custom,
    /// The module does not say.
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EnumType {
    pub tagging: Tagging,
    pub variants: Vec<Variant>,
}

/// Where the name of an enum's variant is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Tagging {
    /// `"Variant"`, or `{"Variant": payload}`.
    External,
    /// In the field `tag` of the payload, which is a `Struct`.
    Internal { tag: String },
    /// `{tag: "Variant", content: payload}`.
    Adjacent { tag: String, content: String },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Variant {
    pub name: String,
    /// Other names that the module reads. In a collection's key, the name in the type's `type_name`.
    pub aliases: Vec<String>,
    pub payload: Option<TypeIndex>,
}

/// An author's type, which is encoded as `body`. A type that is not wrapped in one has version 1.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamedType {
    pub name: String,
    pub version: u32,
    /// Values of `compatible_since..=version` are decoded as `body`.
    pub compatible_since: u32,
    /// Decodes older records, for a migration step. It does not apply to a part of a record.
    pub previous: Option<TypeIndex>,
    pub body: TypeIndex,
}

/// The handle of a collection. Its values are records of their own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CollectionType {
    pub durability: Durability,
    /// `None` for a queue.
    pub key: Option<TypeIndex>,
    /// The name of the entry schema. `None` for a set.
    pub entry_schema: Option<String>,
}

impl Type {
    /// The name of the `Scalar` that reads any value.
    pub const ANY_VALUE: &str = "AnyValue";
    /// The name of the `Scalar` whose only value is `null`.
    pub const UNIT: &str = "()";

    /// Every index that this type holds.
    pub fn list_parts_mut(&mut self) -> Vec<&mut TypeIndex> {
        match self {
            Self::Scalar(_) => Vec::new(),
            Self::Optional(part)
            | Self::Sequence(part)
            | Self::Set(part)
            | Self::Array { element: part, .. } => vec![part],
            Self::Tuple(parts) => parts.iter_mut().collect(),
            Self::Map { key, value } => vec![key, value],
            Self::Struct(StructType { fields, .. }) => {
                fields.iter_mut().map(|field| &mut field.value).collect()
            }
            Self::Enum(EnumType { variants, .. }) => {
                variants.iter_mut().filter_map(|variant| variant.payload.as_mut()).collect()
            }
            Self::Named(NamedType { previous, body, .. }) => {
                [body].into_iter().chain(previous).collect()
            }
            Self::Promise(part)
            | Self::Resolver(part)
            | Self::Collection(CollectionType { key: part, .. }) => part.iter_mut().collect(),
        }
    }

    /// The name and the aliases of each field or variant.
    pub fn list_member_names(&self) -> Vec<(&String, &[String])> {
        match self {
            Self::Struct(StructType { fields, .. }) => {
                fields.iter().map(|field| (&field.name, &field.aliases[..])).collect()
            }
            Self::Enum(EnumType { variants, .. }) => {
                variants.iter().map(|variant| (&variant.name, &variant.aliases[..])).collect()
            }
            _ => Vec::new(),
        }
    }

    /// This type without its own name and with every index 0, and the indexes that it holds.
    pub fn split_parts(&self) -> (Self, Vec<TypeIndex>) {
        let mut shell = self.clone();
        if let Self::Named(named) = &mut shell {
            named.name.clear();
        }
        let parts = shell.list_parts_mut().into_iter();
        let parts = parts.map(|part| std::mem::replace(part, TypeIndex(0))).collect();
        (shell, parts)
    }

    pub fn list_parts(&self) -> Vec<TypeIndex> {
        self.clone().list_parts_mut().into_iter().map(|part| *part).collect()
    }
}

impl Layouts {
    pub fn add_type(&mut self, added: Type) -> TypeIndex {
        self.types.push(added);
        TypeIndex(self.types.len() as u32 - 1)
    }

    pub fn get_type(&self, index: TypeIndex) -> &Type {
        &self.types[index.0 as usize]
    }

    /// Each collection handle that declares the type of its values, and that type. The declaration
    /// is a `Map` from the handle to the type, which is part of no value. A handle needs one if the
    /// layout of its entry schema omits the type of a promise or a resolver, or another type's defaults.
    pub fn iter_handle_values(&self) -> impl Iterator<Item = (TypeIndex, TypeIndex)> {
        self.types.iter().filter_map(|candidate| match *candidate {
            Type::Map { key, value } if matches!(self.get_type(key), Type::Collection(_)) => {
                Some((key, value))
            }
            _ => None,
        })
    }

    /// Declares what a field of the struct `container` reads as if it is absent. The declaration is the
    /// `Scalar` `default CONTAINER FIELD_INDEX HEX`, which is part of no value. `body` is `None` if the
    /// default is unknown. For one that varies, release 0.3 stored several samples, separated by spaces.
    pub fn add_default_value(
        &mut self,
        container: TypeIndex,
        field_index: usize,
        body: Option<&[u8]>,
    ) {
        let hex = String::from_iter(body.into_iter().flatten().map(|byte| format!("{byte:02x}")));
        self.add_type(Type::Scalar(format!("default {} {field_index} {hex}", container.0)));
    }

    /// Whether the author's code may compute the default of `field`, which is part of `self`.
    pub fn has_own_default(&self, field: &Field) -> bool {
        match field.default {
            FieldDefault::TypeDefault => matches!(
                self.get_type(field.value),
                Type::Named(_) | Type::Tuple(_) | Type::Array { .. }
            ),
            default => default == FieldDefault::Custom,
        }
    }

    pub fn has_default_values(&self) -> bool {
        self.types
            .iter()
            .any(|part| matches!(part, Type::Scalar(text) if text.starts_with("default ")))
    }

    /// The struct, the field and the `HEX` of each call of [`Self::add_default_value`].
    pub fn iter_default_values(&self) -> impl Iterator<Item = (TypeIndex, &Field, &str)> {
        self.types.iter().filter_map(|candidate| {
            let Type::Scalar(text) = candidate else { return None };
            let mut words = text.strip_prefix("default ")?.splitn(3, ' ');
            let mut read_index = || words.next()?.parse::<u32>().ok();
            let index = read_index()?;
            let Type::Struct(container) = self.types.get(index as usize)? else { return None };
            let field = container.fields.get(read_index()? as usize)?;
            Some((TypeIndex(index), field, words.next()?))
        })
    }

    /// The `HEX` that is declared for `field`, which is part of `self`.
    pub fn find_default_value(&self, field: &Field) -> Option<&str> {
        let mut declarations = self.iter_default_values();
        declarations.find(|(_, declared, _)| std::ptr::eq(*declared, field)).map(|(.., hex)| hex)
    }

    /// Declares whether each handler of the manifest runs on an object. The declaration is the `Scalar`
    /// `receivers DIGITS`, which is part of no value. A module that has it also gets the name of a
    /// migrating object, and fails the migration of an entry whose type it cannot determine.
    pub fn add_receivers(&mut self, has_receivers: impl Iterator<Item = bool>) {
        let digits = has_receivers.map(|has_receiver| if has_receiver { '1' } else { '0' });
        self.add_type(Type::Scalar("receivers ".chars().chain(digits).collect()));
    }

    /// The `DIGITS` of [`Self::add_receivers`]. The SDK of release 0.2 declares none.
    pub fn find_receivers(&self) -> Option<&str> {
        self.types.iter().rev().find_map(|candidate| match candidate {
            Type::Scalar(text) => text.strip_prefix("receivers "),
            _ => None,
        })
    }

    pub fn get_type_mut(&mut self, index: TypeIndex) -> &mut Type {
        &mut self.types[index.0 as usize]
    }
}

/// The body in a result of [`Layouts::find_default_value`]. `None` unless it declares a constant.
pub fn decode_default_body(hex: &str) -> Option<Vec<u8>> {
    let decode_byte = |pair| u8::from_str_radix(str::from_utf8(pair).ok()?, 16).ok();
    hex.as_bytes().chunks(2).map(decode_byte).collect::<Option<_>>().filter(|_| !hex.is_empty())
}

/// What `vatwork_describe_defaults` passes to the import `syscall`, after the byte [`Self::PREFIX`].
#[derive(Debug, Serialize, Deserialize)]
pub enum DefaultRequest {
    /// Returns a `bool`: whether to compute this field's default, and then repeat the request.
    /// `is_of_container` says that its function builds the whole struct.
    Begin { container: TypeIndex, field_index: u32, is_of_container: bool },
    /// Traps. The SDK of release 0.3 sends it for a default that reads the time or the incarnation.
    GetEnvironment,
    /// Passes the computed default. Returns nothing.
    End(Value),
}

impl DefaultRequest {
    /// No encoded [`Syscall`](crate::Syscall) begins with it.
    pub const PREFIX: u8 = 0x7f;
}

/// Whether a member is a field or a variant, whose Rust names follow different conventions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemberKind {
    Field,
    Variant,
}

/// The name that `#[serde(rename_all = rule)]` gives the member `name`. `None` if `rule` is unknown.
pub fn apply_rename_rule(rule: &str, kind: MemberKind, name: &str) -> Option<String> {
    let (mut snake_case, mut pascal_case) = (String::new(), String::new());
    let mut begins_word = true;
    for (index, character) in name.char_indices() {
        if kind == MemberKind::Variant {
            snake_case.extend((index > 0 && character.is_uppercase()).then_some('_'));
            snake_case.push(character.to_ascii_lowercase());
            pascal_case.push(character);
            continue;
        }
        snake_case.push(character);
        if character != '_' {
            pascal_case.push(if begins_word { character.to_ascii_uppercase() } else { character });
        }
        begins_word = character == '_';
    }
    Some(match rule {
        "lowercase" if kind == MemberKind::Variant => name.to_ascii_lowercase(),
        "lowercase" | "snake_case" => snake_case,
        "UPPERCASE" => name.to_ascii_uppercase(),
        "PascalCase" => pascal_case,
        "camelCase" => {
            pascal_case.get_mut(..1).into_iter().for_each(str::make_ascii_lowercase);
            pascal_case
        }
        "SCREAMING_SNAKE_CASE" => snake_case.to_ascii_uppercase(),
        "kebab-case" => snake_case.replace('_', "-"),
        "SCREAMING-KEBAB-CASE" => snake_case.to_ascii_uppercase().replace('_', "-"),
        _ => return None,
    })
}
