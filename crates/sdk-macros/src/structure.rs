//! Generates a type's `type_name`: the text that `vatwork inspect` shows, and that the kernel compares
//! with the text of a module that has no layouts.

use proc_macro2::TokenStream;
use quote::{ToTokens, quote, quote_spanned};
use syn::{Attribute, Data, DeriveInput, Fields, Ident, Result, Type, spanned::Spanned};

use crate::serde_options::SerdeOptions;

/// Text with a NUL character in the position of each of `types`.
#[derive(Default)]
pub struct Template {
    text: String,
    types: Vec<Type>,
}

impl Template {
    pub fn from_type(field_type: Type) -> Self {
        Self { text: "\0".into(), types: vec![field_type] }
    }

    pub fn join(parts: impl IntoIterator<Item = Self>, separator: &str) -> Self {
        let (texts, types): (Vec<_>, Vec<_>) =
            parts.into_iter().map(|part| (part.text, part.types)).unzip();
        Self { text: texts.join(separator), types: types.concat() }
    }

    pub fn enclose(self, prefix: &str, suffix: &str) -> Self {
        Self { text: format!("{prefix}{}{suffix}", self.text), ..self }
    }
}

/// Emits the arguments of `SchemaCollector::fill_template`.
impl ToTokens for Template {
    fn to_tokens(&self, tokens: &mut TokenStream) {
        let text = &self.text;
        let functions = self.types.iter().map(|field_type| {
            quote_spanned!(field_type.span()=> <#field_type as ::vatwork_sdk::Data>::describe_type)
        });
        tokens.extend(quote!(#text, &[#(#functions),*]));
    }
}

/// A field of a struct, or a variant of an enum.
struct Member {
    name: String,
    template: Template,
    /// A constant expression.
    is_optional: TokenStream,
}

impl Member {
    /// Returns `None` if serde skips the member.
    fn new(
        identifier: Option<&Ident>,
        attributes: &[Attribute],
        template: Template,
        is_optional: TokenStream,
    ) -> Result<Option<Self>> {
        let options = SerdeOptions::parse(attributes)?;
        Ok((!options.is_skipped).then(|| Self {
            name: identifier.map(|name| options.get_declared_name(name)).unwrap_or_default(),
            template: template.enclose("", &options.suffix),
            is_optional: if options.default.is_some() { quote!(true) } else { is_optional },
        }))
    }
}

fn collect_fields(fields: &Fields) -> Result<Vec<Member>> {
    let members = fields.iter().map(|syn::Field { ident, attrs, ty, .. }| {
        let is_optional = quote_spanned!(ty.span()=> <#ty as ::vatwork_sdk::Data>::IS_OPTIONAL);
        Member::new(ident.as_ref(), attrs, Template::from_type(ty.clone()), is_optional)
    });
    members.filter_map(Result::transpose).collect()
}

fn collect_variants(definition: &syn::DataEnum) -> Result<Vec<Member>> {
    let members = definition.variants.iter().map(|variant| {
        let template = describe_fields(&variant.fields)?;
        Member::new(Some(&variant.ident), &variant.attrs, template, quote!(true))
    });
    members.filter_map(Result::transpose).collect()
}

fn describe_fields(fields: &Fields) -> Result<Template> {
    let members = collect_fields(fields)?.into_iter();
    Ok(match fields {
        Fields::Unit => Template::default(),
        Fields::Unnamed(_) => {
            Template::join(members.map(|member| member.template), ", ").enclose("(", ")")
        }
        Fields::Named(_) => {
            let parts = members.map(|field| field.template.enclose(&(field.name + ": "), ""));
            Template::join(parts, ", ").enclose("{", "}")
        }
    })
}

/// The description of `input` where it is nested in another type.
pub fn describe_structure(input: &DeriveInput) -> Result<Template> {
    let template = match &input.data {
        Data::Struct(definition) => describe_fields(&definition.fields)?,
        Data::Enum(definition) => {
            let variants = collect_variants(definition)?.into_iter();
            Template::join(
                variants.map(|variant| variant.template.enclose(&variant.name, "")),
                " | ",
            )
        }
        Data::Union(_) => Err(syn::Error::new_spanned(input, "expected a struct or an enum"))?,
    };
    Ok(template.enclose("", &SerdeOptions::parse(&input.attrs)?.suffix))
}

/// Expressions that build the `FieldSpec`s of `input` where it is a whole record. An enum's
/// variants count as optional fields, so adding one is compatible.
pub fn generate_field_specs(input: &DeriveInput) -> Result<Vec<TokenStream>> {
    let options = SerdeOptions::parse(&input.attrs)?;
    let members = match &input.data {
        Data::Struct(syn::DataStruct { fields: Fields::Named(fields), .. }) => {
            collect_fields(&Fields::Named(fields.clone()))?
        }
        Data::Enum(definition) => {
            let mut variants = collect_variants(definition)?;
            variants.iter_mut().for_each(|variant| variant.template.text.insert_str(0, "variant"));
            variants
        }
        _ => {
            let template = Template::from_type(syn::parse_quote!(Self));
            vec![Member { name: "(value)".into(), template, is_optional: quote!(false) }]
        }
    };
    let specs = members.into_iter().map(|Member { name, template, is_optional }| {
        let template = template.enclose("", &options.suffix);
        let is_optional = if options.default.is_some() { quote!(true) } else { is_optional };
        quote!(collector.describe_field(#name, #is_optional, #template))
    });
    Ok(specs.collect())
}
