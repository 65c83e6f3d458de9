//! Infers layouts from the `type_name`s of a manifest that declares none.
//!
//! The texts are those of the Rust SDK, such as `{side: Buy | Sell, legs: Vec<(u8, ^0)>}`. They omit
//! the defaults and versions of nested types, aliases, and the types of promises' values. A text
//! that is not understood becomes a `Scalar`, which is compatible only with the same text.

use std::collections::BTreeMap;

use vatwork_abi::{
    Durability, FieldSpec, Manifest, Schema, SchemaOwner,
    layout::{
        CollectionType, EnumType, Field, FieldDefault, Layouts, MemberKind, MethodLayout,
        NamedType, RecordLayout, StructType, Tagging, Type, TypeIndex, Variant, apply_rename_rule,
    },
    limits::MAX_NESTING_DEPTH,
};

/// The name of the only field of a record that is not a struct or an enum.
const WHOLE_VALUE: &str = "(value)";
/// Starts the `type_name` of each variant of a record that is an enum.
const VARIANT_PREFIX: &str = "variant";
const SCALAR_NAMES: &str = "u8 u16 u32 u64 u128 i8 i16 i32 i64 i128 f32 f64 bool char String \
    ByteBuf Duration AnyValue Timer Message Termination Reason UpgradeMarker ComponentName Rejection \
    Reference ModuleHash Placement ServiceError UpgradeOptions UpgradeReport Promise Resolver";

/// Serde options, as a text shows them after the type, variant or field that they belong to.
#[derive(Clone, Default)]
struct Attributes<'a>(Vec<&'a str>);

impl<'a> Attributes<'a> {
    /// Removes the first option called `name`, and returns its value.
    fn take_option(&mut self, name: &str) -> Option<&'a str> {
        let index = self.0.iter().position(|option| option.split('=').next() == Some(name))?;
        Some(self.0.remove(index)[name.len()..].trim_start_matches('=').trim_matches('"'))
    }
}

/// A type, and the options after it that are not its own.
type Parsed<'a> = (TypeIndex, Attributes<'a>);

pub fn infer_layouts(manifest: &Manifest) -> Layouts {
    let versioned_types = index_stored_types(manifest);
    let mut parser = Parser { versioned_types: Some(&versioned_types), ..Parser::default() };
    for (_, schema) in manifest.iter_schemas() {
        let body = parser.parse_record(&schema.fields);
        let (version, compatible_since) = (schema.version, schema.oldest_version);
        let name = schema.name.clone();
        let named = NamedType { name, version, compatible_since, previous: None, body };
        let value = parser.layouts.add_type(Type::Named(named));
        parser.layouts.records.push(RecordLayout { value, input: None });
    }
    for kind in &manifest.kinds {
        let signatures = kind.methods.iter().map(|method| MethodLayout {
            parameters: parser.parse_record(&method.parameters),
            result: parser.parse_whole_value(&method.result_type),
        });
        let signatures = signatures.collect();
        parser.layouts.methods.push(signatures);
    }
    parser.layouts
}

/// The schemas of kinds and entries, by the text that their types have inside another type. That is
/// the only evidence of a nested type's version.
fn index_stored_types(manifest: &Manifest) -> BTreeMap<String, &Schema> {
    let schemas =
        manifest.iter_schemas().filter(|(owner, _)| !matches!(owner, SchemaOwner::Handler(_)));
    let mut schemas: Vec<_> = schemas.map(|(_, schema)| schema).collect();
    schemas.sort_by_key(|schema| schema.version);
    let texts = schemas.into_iter().map(|schema| (format_nested_text(&schema.fields), schema));
    texts.map(|(text, schema)| (split_attributes(&text).0.to_owned(), schema)).collect()
}

fn is_enum(fields: &[FieldSpec]) -> bool {
    !fields.is_empty() && fields.iter().all(|field| field.type_name.starts_with(VARIANT_PREFIX))
}

/// The text of a record's type, as it would appear inside another type.
fn format_nested_text(fields: &[FieldSpec]) -> String {
    let suffix = find_container_suffix(fields);
    let members = fields.iter().map(|FieldSpec { name, type_name, .. }| {
        (name, &type_name[..type_name.len() - suffix.len()])
    });
    match fields {
        [field] if field.name == WHOLE_VALUE => field.type_name.clone(),
        _ if is_enum(fields) => {
            let variants =
                members.map(|(name, text)| format!("{name}{}", &text[VARIANT_PREFIX.len()..]));
            Vec::from_iter(variants).join(" | ") + suffix
        }
        _ => {
            let fields = members.map(|(name, text)| format!("{name}: {text}"));
            format!("{{{}}}{suffix}", Vec::from_iter(fields).join(", "))
        }
    }
}

/// Splits `text` before the options at its end.
fn split_attributes(text: &str) -> (&str, &str) {
    let mut prefix = text;
    while let Some((before, option)) =
        prefix.strip_suffix(']').and_then(|text| text.rsplit_once(" #["))
        && !option.contains(']')
    {
        prefix = before;
    }
    text.split_at(prefix.len())
}

/// The options of a record's own type, which follow those of each member. Options that could belong
/// to the type of every field are left to those types.
fn find_container_suffix(fields: &[FieldSpec]) -> &str {
    let is_builtin = |text: &str| text.ends_with(['>', ']']) || is_scalar_name(text);
    let mut parts = fields.iter().map(|field| split_attributes(&field.type_name));
    let Some((_, mut suffix)) = parts.find(|(text, _)| is_enum(fields) || is_builtin(text)) else {
        return "";
    };
    let is_field_option = |suffix: &str| {
        [" #[skip_", " #[with=", " #[flatten]"].iter().any(|start| suffix.starts_with(start))
    };
    let common_lengths = fields.iter().map(|field| {
        let pairs = field.type_name.bytes().rev().zip(suffix.bytes().rev());
        pairs.take_while(|(own_byte, byte)| own_byte == byte).count()
    });
    let common_length = common_lengths.min().unwrap_or(0);
    while suffix.len() > common_length || is_field_option(suffix) {
        suffix = suffix[1..].find(" #[").map_or("", |index| &suffix[1 + index..]);
    }
    suffix
}

fn is_scalar_name(text: &str) -> bool {
    SCALAR_NAMES.split_whitespace().any(|name| name == text)
}

#[derive(Default)]
struct Parser<'a> {
    layouts: Layouts,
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
    fn add_scalar(&mut self, name: &str) -> TypeIndex {
        self.layouts.add_type(Type::Scalar(name.into()))
    }

    /// Runs `parse` on all of `text`.
    fn parse_text<T>(
        &mut self,
        text: &'a str,
        parse: impl FnOnce(&mut Self) -> Option<T>,
    ) -> Option<T> {
        (self.input, self.depth, self.is_in_key) = (text, 0, false);
        self.lookahead_bytes = text.len() * MAX_NESTING_DEPTH;
        self.enclosing_types.clear();
        parse(self).filter(|_| self.input.is_empty())
    }

    fn parse_whole_value(&mut self, text: &'a str) -> TypeIndex {
        // The options of a record's type are repeated.
        let is_repeated = |option: &&str| *option == "transparent";
        match self.parse_text(text, Self::parse_type) {
            Some((index, attributes)) if attributes.0.iter().all(is_repeated) => index,
            _ => self.add_scalar(text),
        }
    }

    fn parse_record(&mut self, fields: &'a [FieldSpec]) -> TypeIndex {
        if let [field] = fields
            && field.name == WHOLE_VALUE
        {
            let index = self.parse_whole_value(&field.type_name);
            return match self.layouts.get_type(index) {
                Type::Named(named) if !field.type_name.starts_with("Box<") => named.body,
                _ => index,
            };
        }
        self.parse_members(fields).unwrap_or_else(|| self.add_scalar(&format_nested_text(fields)))
    }

    fn parse_members(&mut self, specs: &'a [FieldSpec]) -> Option<TypeIndex> {
        let suffix = find_container_suffix(specs);
        let mut attributes = self.parse_text(suffix, |parser| Some(parser.read_attributes()))?;
        let members =
            specs.iter().map(|spec| (spec, &spec.type_name[..spec.type_name.len() - suffix.len()]));
        let index = if is_enum(specs) {
            let variants = members.map(|(spec, text)| {
                let parse = |parser: &mut Self| parser.parse_variant(&spec.name);
                self.parse_text(&text[VARIANT_PREFIX.len()..], parse)
            });
            let variants = variants.collect::<Option<_>>()?;
            self.build_enum(variants, &mut attributes)?
        } else {
            let mut fields = Vec::new();
            for (spec, text) in members {
                let parsed = self.parse_text(text, Self::parse_type);
                let parsed =
                    parsed.unwrap_or_else(|| (self.add_scalar(text), Attributes::default()));
                let default =
                    if spec.is_optional { FieldDefault::Custom } else { FieldDefault::Required };
                self.append_field(&mut fields, &spec.name, text, parsed, default)?;
            }
            self.build_struct(fields, &mut attributes)
        };
        attributes.0.is_empty().then_some(index)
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

    fn read_attributes(&mut self) -> Attributes<'a> {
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

    fn parse_type(&mut self) -> Option<Parsed<'a>> {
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

    fn append_field(
        &mut self,
        fields: &mut Vec<Field>,
        name: &str,
        text: &str,
        (value, mut attributes): Parsed<'a>,
        mut default: FieldDefault,
    ) -> Option<()> {
        if attributes.take_option("flatten").is_some() {
            let Type::Named(named) = self.layouts.get_type(value) else { return None };
            let Type::Struct(inner) = self.layouts.get_type_mut(named.body) else { return None };
            fields.append(&mut inner.fields);
            return attributes.0.is_empty().then_some(());
        }
        if ["skip_serializing", "skip_deserializing"].iter().all(|name| attributes.0.contains(name))
        {
            return Some(());
        }
        let is_omitted_if_empty = attributes.take_option("skip_serializing_if").is_some();
        if matches!(self.layouts.get_type(value), Type::Optional(_)) && attributes.0.is_empty() {
            default = FieldDefault::TypeDefault;
        }
        let (name, value) = (name.into(), self.apply_value_options(value, attributes, text));
        fields.push(Field { name, aliases: Vec::new(), value, default, is_omitted_if_empty });
        Some(())
    }

    /// Applies the options that change how `value`, whose text is `text`, is encoded.
    fn apply_value_options(
        &mut self,
        value: TypeIndex,
        mut attributes: Attributes,
        text: &str,
    ) -> TypeIndex {
        if attributes.0.is_empty() {
            return value;
        }
        let uses_serde_bytes =
            attributes.take_option("with").is_some_and(|path| path.ends_with("serde_bytes"));
        let bytes = uses_serde_bytes.then(|| self.convert_to_bytes(value)).flatten();
        bytes.filter(|_| attributes.0.is_empty()).unwrap_or_else(|| self.add_scalar(text))
    }

    fn convert_to_bytes(&mut self, value: TypeIndex) -> Option<TypeIndex> {
        let converted = match *self.layouts.get_type(value) {
            Type::Optional(inner) => Type::Optional(self.convert_to_bytes(inner)?),
            Type::Array { length, .. } => Type::Scalar(format!("ByteArray<{length}>")),
            Type::Sequence(_) | Type::Scalar(_) => Type::Scalar("ByteBuf".into()),
            _ => return None,
        };
        Some(self.layouts.add_type(converted))
    }

    fn build_struct(&mut self, mut fields: Vec<Field>, attributes: &mut Attributes) -> TypeIndex {
        rename_fields(&mut fields, attributes.take_option("rename_all"));
        match &fields[..] {
            [field] if attributes.take_option("transparent").is_some() => field.value,
            _ => self
                .layouts
                .add_type(Type::Struct(StructType { fields, denies_unknown_fields: false })),
        }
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

    fn parse_variant(&mut self, name: &'a str) -> Option<ParsedVariant<'a>> {
        let (mut payload, mut fields) = (None, None);
        if self.input.starts_with('(') {
            payload = Some(self.parse_unnamed_fields()?);
        } else if self.input.starts_with('{') {
            fields = Some(self.parse_named_fields()?);
        }
        Some(ParsedVariant { name, payload, fields, attributes: self.read_attributes() })
    }

    fn build_enum(
        &mut self,
        parsed_variants: Vec<ParsedVariant>,
        attributes: &mut Attributes,
    ) -> Option<TypeIndex> {
        let [rule, field_rule, tag, content] =
            ["rename_all", "rename_all_fields", "tag", "content"]
                .map(|name| attributes.take_option(name));
        let tagging = match (tag.map(String::from), content.map(String::from)) {
            (Some(tag), Some(content)) => Tagging::Adjacent { tag, content },
            (Some(tag), None) => Tagging::Internal { tag },
            (None, _) => Tagging::External,
        };
        let mut variants = Vec::new();
        for ParsedVariant { name, mut payload, fields, mut attributes } in parsed_variants {
            let own_rule = attributes.take_option("rename_all");
            attributes.0.is_empty().then_some(())?;
            if let Some(mut fields) = fields {
                rename_fields(&mut fields, own_rule.or(field_rule));
                payload = Some(self.build_struct(fields, &mut attributes));
            }
            variants.push(create_variant(&rename_member(name, MemberKind::Variant, rule), payload));
        }
        Some(self.layouts.add_type(Type::Enum(EnumType { tagging, variants })))
    }
}

struct ParsedVariant<'a> {
    name: &'a str,
    /// The unnamed fields.
    payload: Option<TypeIndex>,
    fields: Option<Vec<Field>>,
    attributes: Attributes<'a>,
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

fn create_variant(name: &str, payload: Option<TypeIndex>) -> Variant {
    Variant { name: name.into(), aliases: Vec::new(), payload }
}

fn rename_fields(fields: &mut [Field], rule: Option<&str>) {
    for field in fields {
        field.name = rename_member(&field.name, MemberKind::Field, rule);
    }
}

/// A name that breaks Rust's conventions comes from `rename`, which overrides `rule`.
fn rename_member(name: &str, kind: MemberKind, rule: Option<&str>) -> String {
    let is_rust_name = match kind {
        MemberKind::Field => !name.contains(|c: char| c.is_uppercase() || c == '-'),
        MemberKind::Variant => name.starts_with(char::is_uppercase) && !name.contains(['_', '-']),
    };
    let renamed =
        rule.filter(|_| is_rust_name).and_then(|rule| apply_rename_rule(rule, kind, name));
    renamed.unwrap_or_else(|| name.into())
}

#[cfg(test)]
mod tests;
