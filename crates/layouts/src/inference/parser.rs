//! Parses the text of one type.

use std::collections::BTreeMap;

use vatwork_abi::{
    Durability, Schema,
    layout::{
        CollectionType, EnumType, Field, FieldDefault, Layouts, NamedType, Tagging, Type, TypeIndex,
    },
    limits::MAX_NESTING_DEPTH,
};

use super::{
    record_texts::split_attributes,
    serde_options::{Attributes, ParsedVariant, create_variant},
};

const SCALAR_NAMES: &str = "u8 u16 u32 u64 u128 i8 i16 i32 i64 i128 f32 f64 bool char String \
    ByteBuf Duration AnyValue Timer Message Termination Reason UpgradeMarker ComponentName Rejection \
    Reference ModuleHash Placement ServiceError UpgradeOptions UpgradeReport Promise Resolver";

/// A type, and the options after it that are not its own.
pub(super) type Parsed<'a> = (TypeIndex, Attributes<'a>);

pub(super) fn is_scalar_name(text: &str) -> bool {
    SCALAR_NAMES.split_whitespace().any(|name| name == text)
}

#[derive(Default)]
pub(super) struct Parser<'a> {
    pub layouts: Layouts,
    versioned_types: Option<&'a BTreeMap<String, &'a Schema>>,
    input: &'a str,
    /// The author's types that are being parsed, outermost first. `^n` counts from the end.
    enclosing_types: Vec<TypeIndex>,
    depth: usize,
    /// How many more bytes `is_at_tuple` may read. Only unbalanced brackets exhaust it.
    lookahead_bytes: usize,
    /// A collection's key ignores serde options.
    is_in_key: bool,
}

impl<'a> Parser<'a> {
    pub fn new(versioned_types: &'a BTreeMap<String, &'a Schema>) -> Self {
        Self { versioned_types: Some(versioned_types), ..Self::default() }
    }

    pub fn add_scalar(&mut self, name: &str) -> TypeIndex {
        self.layouts.add_type(Type::Scalar(name.into()))
    }

    /// Runs `parse` on all of `text`.
    pub fn parse_text<T>(
        &mut self,
        text: &'a str,
        parse: impl FnOnce(&mut Self) -> Option<T>,
    ) -> Option<T> {
        (self.input, self.depth, self.is_in_key) = (text, 0, false);
        self.lookahead_bytes = text.len() * MAX_NESTING_DEPTH;
        self.enclosing_types.clear();
        parse(self).filter(|_| self.input.is_empty())
    }

    fn skip_prefix(&mut self, prefix: &str) -> bool {
        self.input.strip_prefix(prefix).map(|remainder| self.input = remainder).is_some()
    }

    fn expect_prefix(&mut self, prefix: &str) -> Option<()> {
        self.skip_prefix(prefix).then_some(())
    }

    /// Reads up to the next delimiter, and leaves the space before it.
    fn read_name(&mut self, delimiters: &str) -> &'a str {
        let end = self.input.find(|character| delimiters.contains(character));
        let name = self.input[..end.unwrap_or(self.input.len())].trim_end_matches(' ');
        self.input = &self.input[name.len()..];
        name
    }

    pub fn read_attributes(&mut self) -> Attributes<'a> {
        let mut attributes = Attributes::default();
        while let Some((option, remainder)) =
            self.input.strip_prefix(" #[").and_then(|text| text.split_once(']'))
        {
            attributes.0.push(option);
            self.input = remainder;
        }
        if self.is_in_key { Attributes::default() } else { attributes }
    }

    /// What has been consumed since the input was `start`.
    fn get_text_since(&self, start: &'a str) -> &'a str {
        &start[..start.len() - self.input.len()]
    }

    pub fn parse_type(&mut self) -> Option<Parsed<'a>> {
        self.depth += 1;
        if self.depth > MAX_NESTING_DEPTH {
            return None;
        }
        let start = self.input;
        let parsed = match self.parse_builtin()? {
            Some(index) => (index, self.read_attributes()),
            None => {
                self.input = start;
                self.parse_named_type()?
            }
        };
        self.depth -= 1;
        Some(parsed)
    }

    /// Parses a type that no field's option can follow.
    fn parse_part(&mut self) -> Option<TypeIndex> {
        let start = self.input;
        let (index, attributes) = self.parse_type()?;
        Some(self.apply_value_options(index, attributes, self.get_text_since(start)))
    }

    /// The inner `None` means that the input starts with an author's type.
    fn parse_builtin(&mut self) -> Option<Option<TypeIndex>> {
        if self.skip_prefix("^") {
            let distance = self.read_name(">,;)]}#|").parse().ok()?;
            return self.enclosing_types.iter().rev().nth(distance).copied().map(Some);
        }
        let parsed = if self.skip_prefix(Type::UNIT) {
            Type::Scalar(Type::UNIT.into())
        } else if self.skip_prefix("[") {
            let element = self.parse_part()?;
            self.expect_prefix("; ")?;
            let length = self.read_name("]").parse().ok()?;
            self.expect_prefix("]")?;
            Type::Array { element, length }
        } else {
            match self.read_name("<>,;()[]{}#|") {
                name if self.skip_prefix("<") => {
                    let generic = self.parse_generic(name)?;
                    self.expect_prefix(">")?;
                    generic
                }
                _ if ["(", "{", " |"].iter().any(|start| self.input.starts_with(start)) => {
                    return Some(None);
                }
                "Promise" => Type::Promise(None),
                "Resolver" => Type::Resolver(None),
                "" => Type::Scalar(Type::UNIT.into()),
                name if is_scalar_name(name) => Type::Scalar(name.into()),
                _ => return Some(None),
            }
        };
        Some(Some(self.layouts.add_type(parsed)))
    }

    fn parse_generic(&mut self, name: &str) -> Option<Type> {
        let mut parse_pair = || {
            let first = self.parse_part()?;
            self.expect_prefix(", ")?;
            Some((first, self.parse_part()?))
        };
        Some(match name {
            "BTreeMap" => parse_pair().map(|(key, value)| Type::Map { key, value })?,
            "Result" => {
                let (value, error) = parse_pair()?;
                let variants = [("Ok", value), ("Err", error)];
                let variants = variants.map(|(name, payload)| create_variant(name, Some(payload)));
                Type::Enum(EnumType { tagging: Tagging::External, variants: variants.into() })
            }
            "Box" => create_named_type(None, self.parse_part()?),
            "Option" => Type::Optional(self.parse_part()?),
            "Vec" => Type::Sequence(self.parse_part()?),
            "BTreeSet" => Type::Set(self.parse_part()?),
            _ => Type::Collection(self.parse_collection(name)?),
        })
    }

    fn parse_collection(&mut self, name: &str) -> Option<CollectionType> {
        let (durability, name) = match name.strip_prefix("Transient") {
            Some(name) => (Durability::Transient, name),
            None => (Durability::Durable, name),
        };
        let mut parse_key = || {
            self.is_in_key = true;
            let key = self.parse_part();
            self.is_in_key = false;
            key
        };
        let key = match name {
            "Map" | "Set" => Some(parse_key()?),
            "Queue" => None,
            _ => return None,
        };
        if name == "Map" {
            self.expect_prefix(", ")?;
        }
        let entry_schema = if name == "Set" { None } else { Some(self.read_entry_name()?.into()) };
        Some(CollectionType { durability, key, entry_schema })
    }

    /// Reads up to the `>` that ends the enclosing collection.
    fn read_entry_name(&mut self) -> Option<&'a str> {
        let mut open_count = 1;
        let end = self.input.find(|character| {
            open_count += i32::from(character == '<') - i32::from(character == '>');
            open_count == 0
        })?;
        let name;
        (name, self.input) = self.input.split_at(end);
        Some(name)
    }

    fn parse_named_type(&mut self) -> Option<Parsed<'a>> {
        let (start, index) = (self.input, self.add_scalar(Type::UNIT));
        // A tuple struct with several fields cannot be told from a tuple, which is more common.
        let is_tuple = self.is_at_tuple()?;
        self.enclosing_types.extend((!is_tuple).then_some(index));
        let (body, attributes) = if self.input.starts_with('(') {
            let body = self.parse_unnamed_fields()?;
            let mut attributes = self.read_attributes();
            attributes.take_option("transparent");
            (body, attributes)
        } else if self.input.starts_with('{') {
            let fields = self.parse_named_fields()?;
            let mut attributes = self.read_attributes();
            (self.build_struct(fields, &mut attributes), attributes)
        } else {
            self.parse_enum()?
        };
        self.enclosing_types.truncate(self.enclosing_types.len() - usize::from(!is_tuple));
        let text = split_attributes(self.get_text_since(start)).0;
        let schema = self.versioned_types.and_then(|types| types.get(text)).copied();
        *self.layouts.get_type_mut(index) = create_named_type(schema, body);
        Some((index, attributes))
    }

    /// Whether the input starts with parentheses that directly hold a comma.
    fn is_at_tuple(&mut self) -> Option<bool> {
        if !self.input.starts_with('(') {
            return Some(false);
        }
        let (mut bytes, mut depth) = (self.input.bytes(), 0);
        let end = bytes.find(|byte| {
            depth += i32::from(b"(<[{".contains(byte)) - i32::from(b")>]}".contains(byte));
            depth == 0 || (depth == 1 && *byte == b',')
        });
        self.lookahead_bytes = self.lookahead_bytes.checked_sub(self.input.len() - bytes.len())?;
        Some(end == Some(b','))
    }

    /// Parses `(A, B)`, `(A,)`, or the newtype `(A)`.
    fn parse_unnamed_fields(&mut self) -> Option<TypeIndex> {
        self.expect_prefix("(")?;
        let mut elements = Vec::new();
        while !self.skip_prefix(")") {
            elements.push(self.parse_part()?);
            if let [newtype] = elements[..]
                && self.skip_prefix(")")
            {
                return Some(newtype);
            }
            (self.skip_prefix(", ") || self.skip_prefix(",") || self.input.starts_with(')'))
                .then_some(())?;
        }
        Some(self.layouts.add_type(Type::Tuple(elements)))
    }

    fn parse_named_fields(&mut self) -> Option<Vec<Field>> {
        self.expect_prefix("{")?;
        let mut fields = Vec::new();
        while !self.skip_prefix("}") {
            let name = self.read_name(":");
            self.expect_prefix(": ")?;
            let start = self.input;
            let parsed = self.parse_type()?;
            let text = self.get_text_since(start);
            self.append_field(&mut fields, name, text, parsed, FieldDefault::Unknown)?;
            self.skip_prefix(", ");
        }
        Some(fields)
    }

    fn parse_enum(&mut self) -> Option<Parsed<'a>> {
        let mut variants = Vec::new();
        while variants.is_empty() || self.skip_prefix(" | ") {
            let name = self.read_name("<>,;()[]{}#|");
            variants.push(self.parse_variant(name)?);
        }
        // The enum's options follow those of its last variant.
        let own_attributes = &mut variants.last_mut()?.attributes;
        let mut attributes = std::mem::take(own_attributes);
        if attributes.0.iter().filter(|option| option.starts_with("rename_all=")).count() > 1 {
            own_attributes.0.push(attributes.0.remove(0));
        }
        Some((self.build_enum(variants, &mut attributes)?, attributes))
    }

    pub fn parse_variant(&mut self, name: &'a str) -> Option<ParsedVariant<'a>> {
        let (mut payload, mut fields) = (None, None);
        if self.input.starts_with('(') {
            payload = Some(self.parse_unnamed_fields()?);
        } else if self.input.starts_with('{') {
            fields = Some(self.parse_named_fields()?);
        }
        Some(ParsedVariant { name, payload, fields, attributes: self.read_attributes() })
    }
}

/// Without `schema`, the name is empty, which means that the version is unknown.
fn create_named_type(schema: Option<&Schema>, body: TypeIndex) -> Type {
    let (name, version) = schema.map_or(("", 1), |schema| (&schema.name, schema.version));
    Type::Named(NamedType {
        name: name.into(),
        version,
        compatible_since: version,
        previous: None,
        body,
    })
}
