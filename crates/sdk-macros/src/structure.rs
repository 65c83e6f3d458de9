//! Describes a type's encoding for the manifest.
//!
//! Two types must have equal descriptions only if they have the same encoding. So every serde
//! option that this module does not interpret is copied into the description.

use proc_macro2::TokenStream;
use quote::{ToTokens, quote, quote_spanned};
use syn::{
    Attribute, Data, DeriveInput, Expr, ExprLit, Fields, Ident, Lit, Meta, MetaNameValue, Result,
    Token, Type, ext::IdentExt, punctuated::Punctuated, spanned::Spanned,
};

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

#[derive(Default)]
struct SerdeOptions {
    rename: Option<String>,
    has_default: bool,
    is_skipped: bool,
    /// The options that can change the encoding in other ways, such as ` #[flatten]`.
    suffix: String,
}

impl SerdeOptions {
    fn parse(attributes: &[Attribute]) -> Result<Self> {
        let mut options = Self::default();
        for attribute in attributes.iter().filter(|attribute| attribute.path().is_ident("serde")) {
            for option in
                attribute.parse_args_with(Punctuated::<Meta, Token![,]>::parse_terminated)?
            {
                match (option.path().to_token_stream().to_string().as_str(), &option) {
                    ("default", _) => options.has_default = true,
                    ("skip", _) => options.is_skipped = true,
                    ("crate" | "bound" | "alias" | "expecting" | "deny_unknown_fields", _) => {}
                    (
                        "rename",
                        Meta::NameValue(MetaNameValue {
                            value: Expr::Lit(ExprLit { lit: Lit::Str(name), .. }),
                            ..
                        }),
                    ) => options.rename = Some(name.value()),
                    _ => {
                        // The compiler's spacing of tokens is not stable across versions.
                        let text = option.to_token_stream().to_string().replace([' ', '\n'], "");
                        options.suffix += &format!(" #[{text}]");
                    }
                }
            }
        }
        Ok(options)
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
        let SerdeOptions { rename, has_default, is_skipped, suffix } =
            SerdeOptions::parse(attributes)?;
        let name = rename.or(identifier.map(|identifier| identifier.unraw().to_string()));
        Ok((!is_skipped).then(|| Self {
            name: name.unwrap_or_default(),
            template: template.enclose("", &suffix),
            is_optional: if has_default { quote!(true) } else { is_optional },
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
        let is_optional = if options.has_default { quote!(true) } else { is_optional };
        quote!(collector.describe_field(#name, #is_optional, #template))
    });
    Ok(specs.collect())
}
