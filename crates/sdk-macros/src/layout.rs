//! Generates the `Shape` of a type, from which the SDK builds its layout.

use proc_macro2::{TokenStream, TokenTree};
use quote::{ToTokens, quote, quote_spanned};
use syn::{Data, DataEnum, DeriveInput, Error, Field, Fields, Ident, Result, spanned::Spanned};

use crate::{
    serde_options::{DefaultOption, SerdeOptions},
    versioning::SchemaOptions,
};

/// The arguments of `LayoutCollector::describe_named_type` for a type of the given `shape`.
pub fn generate_named_shape(
    input: &DeriveInput,
    options: &SchemaOptions,
    shape: TokenStream,
) -> TokenStream {
    let name = options.get_type_name(&input.ident);
    let previous = quote_option(options.previous.as_ref().map(|previous| {
        quote_spanned!(previous.span()=> <#previous as ::vatwork_sdk::private::Layout>::describe_layout)
    }));
    quote! {
        &::vatwork_sdk::private::NamedShape {
            name: #name,
            version: <Self as ::vatwork_sdk::Data>::VERSION,
            compatible_since: <Self as ::vatwork_sdk::Data>::COMPATIBLE_SINCE,
            previous: #previous,
            shape: #shape,
        }
    }
}

fn quote_option(value: Option<impl ToTokens>) -> TokenStream {
    match value {
        Some(value) => quote!(::std::option::Option::Some(#value)),
        None => quote!(::std::option::Option::None),
    }
}

/// The `MemberName` of a field or a variant whose container has the `rename_all` option `rule`.
pub fn generate_member_name(name: &str, rule: Option<&String>, aliases: &[String]) -> TokenStream {
    let rule = quote_option(rule);
    quote!(::vatwork_sdk::private::MemberName { name: #name, rule: #rule, aliases: &[#(#aliases),*] })
}

fn generate_serde_name(
    identifier: &Ident,
    options: &SerdeOptions,
    rule: Option<&String>,
) -> TokenStream {
    let rule = rule.filter(|_| options.rename.is_none());
    generate_member_name(&options.get_declared_name(identifier), rule, &options.aliases)
}

/// The shape of what serde writes for `input`.
pub fn generate_value_shape(
    input: &DeriveInput,
    carries_unknown_fields: bool,
) -> Result<TokenStream> {
    let options = SerdeOptions { carries_unknown_fields, ..SerdeOptions::parse(&input.attrs)? };
    match &input.data {
        Data::Struct(_) if options.tag.is_some() => {
            Err(Error::new_spanned(&input.ident, "#[data] supports #[serde(tag)] only on an enum"))
        }
        Data::Struct(definition) => {
            generate_fields_shape(&definition.fields, &options, options.rename_all.as_ref())
        }
        Data::Enum(definition) => generate_enum_shape(definition, &options),
        Data::Union(_) => Err(Error::new_spanned(input, "expected a struct or an enum")),
    }
}

fn generate_enum_shape(definition: &DataEnum, container: &SerdeOptions) -> Result<TokenStream> {
    let mut variants = Vec::new();
    for variant in &definition.variants {
        let options = SerdeOptions::parse(&variant.attrs)?;
        if options.uses_serde_bytes {
            return Err(Error::new_spanned(variant, "put #[serde(with)] on the variant's field"));
        }
        if options.is_skipped {
            continue;
        }
        if container.tag.is_some() && container.content.is_none() {
            variant.fields.iter().try_for_each(|field| check_buffered_type(&field.ty))?;
        }
        let name = generate_serde_name(&variant.ident, &options, container.rename_all.as_ref());
        let rule = options.rename_all.as_ref().or(container.rename_all_fields.as_ref());
        let payload = generate_fields_shape(&variant.fields, container, rule)?;
        variants.push(quote!((#name, #payload)));
    }
    let (tag, content) =
        (quote_option(container.tag.as_ref()), quote_option(container.content.as_ref()));
    Ok(
        quote!(::vatwork_sdk::private::Shape::Enum { tag: #tag, content: #content, variants: &[#(#variants),*] }),
    )
}

/// Reports at the author's line what the SDK otherwise finds when the module is described.
fn check_buffered_type(field_type: &impl ToTokens) -> Result<()> {
    field_type.to_token_stream().into_iter().try_for_each(|token| match token {
        TokenTree::Group(group) => check_buffered_type(&group.stream()),
        TokenTree::Ident(name) if name == "u128" || name == "i128" => Err(Error::new(
            name.span(),
            format!("serde cannot read {name} under #[serde(tag)]: add the option `content`"),
        )),
        _ => Ok(()),
    })
}

fn generate_fields_shape(
    fields: &Fields,
    container: &SerdeOptions,
    rule: Option<&String>,
) -> Result<TokenStream> {
    let is_newtype = matches!(fields, Fields::Unnamed(_)) && fields.len() == 1;
    let mut members = Vec::new();
    for field in fields {
        let options = SerdeOptions::parse(&field.attrs)?;
        if (options.is_skipped && is_newtype)
            || (options.is_omitted_if_empty() && field.ident.is_none())
        {
            return Err(Error::new_spanned(
                field,
                "this field has no name, so it cannot be omitted",
            ));
        }
        if options.is_skipped {
            continue;
        }
        let value = generate_field_type(field, &options);
        members.push(match &field.ident {
            Some(identifier) if !container.is_transparent => {
                let name = generate_serde_name(identifier, &options, rule);
                let default = generate_field_default(field, &options, container)?;
                let source = generate_default_source(field, &options, container)?;
                generate_field_shape(name, value, (default, source), options.is_omitted_if_empty())
            }
            _ => value,
        });
    }
    Ok(match (fields, &members[..]) {
        (_, [member]) if is_newtype || container.is_transparent => {
            quote!(::vatwork_sdk::private::Shape::Newtype(#member))
        }
        _ => assemble_fields_shape(fields, &members, container),
    })
}

pub fn generate_field_shape(
    name: TokenStream,
    value: TokenStream,
    (default, default_source): (TokenStream, Option<TokenStream>),
    is_omitted_if_empty: bool,
) -> TokenStream {
    let default_source = quote_option(default_source);
    quote! {
        ::vatwork_sdk::private::FieldShape {
            name: #name,
            value: #value,
            default: #default,
            default_source: #default_source,
            is_omitted_if_empty: #is_omitted_if_empty,
        }
    }
}

/// `members` are `FieldShape`s if `fields` have names, and otherwise functions that describe types.
pub fn assemble_fields_shape(
    fields: &Fields,
    members: &[TokenStream],
    container: &SerdeOptions,
) -> TokenStream {
    let handling = match container {
        SerdeOptions { denies_unknown_fields: true, .. } => quote!(Deny),
        SerdeOptions { carries_unknown_fields: true, .. } => quote!(Carry),
        _ => quote!(Ignore),
    };
    let handling = quote!(::vatwork_sdk::abi::layout::UnknownFieldHandling::#handling);
    let shape = match fields {
        Fields::Unit => quote!(Unit),
        Fields::Unnamed(_) => quote!(Tuple(&[#(#members),*])),
        Fields::Named(_) => {
            quote!(Struct { fields: &[#(#members),*], unknown_fields: #handling })
        }
    };
    quote!(::vatwork_sdk::private::Shape::#shape)
}

fn generate_field_type(Field { ty, .. }: &Field, options: &SerdeOptions) -> TokenStream {
    match options.uses_serde_bytes {
        true => quote_spanned!(ty.span()=> <#ty as ::vatwork_sdk::private::Bytes>::describe_bytes),
        false => {
            quote_spanned!(ty.span()=> <#ty as ::vatwork_sdk::private::Layout>::describe_layout)
        }
    }
}

fn generate_field_default(
    field @ Field { ty, .. }: &Field,
    options: &SerdeOptions,
    container: &SerdeOptions,
) -> Result<TokenStream> {
    if !options.restores_omitted_value(container) {
        let message = "#[serde(skip_serializing_if)] needs a plain #[serde(default)] on this field";
        return Err(Error::new_spanned(field, message));
    }
    let default = quote!(::vatwork_sdk::abi::layout::FieldDefault);
    Ok(match (options.default, container.default) {
        (Some(DefaultOption::Trait), _) => quote!(#default::TypeDefault),
        (Some(DefaultOption::Function), _) | (None, Some(_)) => quote!(#default::Custom),
        (None, None) if options.uses_serde_bytes => quote!(#default::Required),
        (None, None) => quote_spanned! {ty.span()=>
            if <#ty as ::vatwork_sdk::Data>::IS_OPTIONAL { #default::TypeDefault } else { #default::Required }
        },
    })
}

/// The `DefaultSource` of a field.
fn generate_default_source(
    Field { ident, ty, .. }: &Field,
    options: &SerdeOptions,
    container: &SerdeOptions,
) -> Result<Option<TokenStream>> {
    let is_of_container = options.default.is_none();
    let owner = if is_of_container { container } else { options };
    if owner.default.is_none() {
        return Ok(None);
    }
    let function = owner.default_function.as_deref().unwrap_or("::std::default::Default::default");
    let function: syn::ExprPath = syn::parse_str(function)?;
    let (value_type, member) =
        if is_of_container { (quote!(Self), quote!(.#ident)) } else { (quote!(#ty), quote!()) };
    let encoded = match options.uses_serde_bytes {
        true => quote!(::vatwork_sdk::private::Bytes::to_byte_buffer(&value #member)),
        false => quote!(value #member),
    };
    Ok(Some(quote! {
        ::vatwork_sdk::private::DefaultSource {
            is_of_container: #is_of_container,
            encode: || {
                let value: #value_type = #function();
                ::vatwork_sdk::private::encode_default(&#encoded)
            },
        }
    }))
}
