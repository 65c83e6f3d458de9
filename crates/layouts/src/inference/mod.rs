//! Infers layouts from the `type_name`s of a manifest that declares none.
//!
//! The texts are those of the Rust SDK, such as `{side: Buy | Sell, legs: Vec<(u8, ^0)>}`. They omit
//! the defaults and versions of nested types, aliases, and the types of promises' values. A text
//! that is not understood becomes a `Scalar`, which is compatible only with the same text.

mod parser;
mod record_texts;
mod serde_options;

use std::collections::BTreeMap;

use parser::Parser;
use record_texts::{
    VARIANT_PREFIX, WHOLE_VALUE, find_container_suffix, format_nested_text, is_enum,
    split_attributes,
};
use serde_options::Attributes;
use vatwork_abi::{
    FieldSpec, Manifest, Schema, SchemaOwner,
    layout::{FieldDefault, Layouts, MethodLayout, NamedType, RecordLayout, Type, TypeIndex},
};

pub fn infer_layouts(manifest: &Manifest) -> Layouts {
    let versioned_types = index_stored_types(manifest);
    let mut parser = Parser::new(&versioned_types);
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
            error: None,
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

impl<'a> Parser<'a> {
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
}

#[cfg(test)]
mod tests;
