//! Applies the serde options of a text to the fields and variants that have been parsed.

use vatwork_abi::layout::{
    EnumType, Field, FieldDefault, MemberKind, StructType, Tagging, Type, TypeIndex,
    UnknownFieldHandling, Variant, apply_rename_rule,
};

use super::parser::{Parsed, Parser};

/// Serde options, as a text shows them after the type, variant or field that they belong to.
#[derive(Clone, Default)]
pub(super) struct Attributes<'a>(pub Vec<&'a str>);

impl<'a> Attributes<'a> {
    /// Removes the first option called `name`, and returns its value.
    pub fn take_option(&mut self, name: &str) -> Option<&'a str> {
        let index = self.0.iter().position(|option| option.split('=').next() == Some(name))?;
        Some(self.0.remove(index)[name.len()..].trim_start_matches('=').trim_matches('"'))
    }
}

pub(super) struct ParsedVariant<'a> {
    pub name: &'a str,
    /// The unnamed fields.
    pub payload: Option<TypeIndex>,
    pub fields: Option<Vec<Field>>,
    pub attributes: Attributes<'a>,
}

impl Parser<'_> {
    pub(super) fn append_field(
        &mut self,
        fields: &mut Vec<Field>,
        name: &str,
        text: &str,
        (value, mut attributes): Parsed,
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
    pub(super) fn apply_value_options(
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

    pub(super) fn build_struct(
        &mut self,
        mut fields: Vec<Field>,
        attributes: &mut Attributes,
    ) -> TypeIndex {
        rename_fields(&mut fields, attributes.take_option("rename_all"));
        match &fields[..] {
            [field] if attributes.take_option("transparent").is_some() => field.value,
            _ => self.layouts.add_type(Type::Struct(StructType {
                fields,
                unknown_fields: UnknownFieldHandling::Ignore,
            })),
        }
    }

    pub(super) fn build_enum(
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

pub(super) fn create_variant(name: &str, payload: Option<TypeIndex>) -> Variant {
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
