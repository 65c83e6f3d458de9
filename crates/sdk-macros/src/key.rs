//! Expands the `key` option of `#[data]`.

use proc_macro2::TokenStream;
use quote::{quote, quote_spanned};
use syn::{Data, DeriveInput, Error, Fields, Result, Variant, ext::IdentExt, spanned::Spanned};

use crate::{
    data::add_bound,
    layout::{
        assemble_fields_shape, generate_field_shape, generate_member_name, generate_named_shape,
    },
    serde_options::SerdeOptions,
    versioning::SchemaOptions,
};

/// A struct is ordered by its fields. An enum is ordered by variant name, so that adding a variant
/// changes no stored key.
pub fn generate_key_impl(input: &DeriveInput, options: &SchemaOptions) -> Result<TokenStream> {
    let (write_body, read_body, shape) = match &input.data {
        Data::Struct(definition) => {
            let members: Vec<_> = definition.fields.members().collect();
            let types = definition.fields.iter().map(
                |syn::Field { ty, .. }| quote_spanned!(ty.span()=> <#ty as ::vatwork_sdk::Key>),
            );
            let types: Vec<_> = types.collect();
            (
                quote!(#(#types::write_key(&self.#members, writer);)*),
                quote!(Self { #(#members: #types::read_key(input)),* }),
                generate_struct_shape(&definition.fields)?,
            )
        }
        Data::Enum(definition)
            if definition.variants.iter().all(|variant| matches!(variant.fields, Fields::Unit)) =>
        {
            let variants: Vec<_> =
                definition.variants.iter().map(|variant| &variant.ident).collect();
            let names: Vec<_> = variants.iter().map(ToString::to_string).collect();
            let text = quote!(<::std::string::String as ::vatwork_sdk::Key>);
            (
                quote!(#text::write_key(&match self { #(Self::#variants => #names),* }.into(), writer)),
                quote!(match #text::read_key(input).as_str() {
                    #(#names => Self::#variants,)*
                    name => panic!("a stored key has the unknown variant {name}"),
                }),
                generate_enum_shape(definition.variants.iter())?,
            )
        }
        _ => Err(Error::new_spanned(&input.ident, "a key is a struct or an enum without fields"))?,
    };
    let shape = generate_named_shape(input, options, shape);
    let identifier = &input.ident;
    let generics = add_bound(&input.generics, quote!(::vatwork_sdk::Key));
    let (impl_generics, type_generics, where_clause) = generics.split_for_impl();
    Ok(quote! {
        #[automatically_derived]
        impl #impl_generics ::vatwork_sdk::Key for #identifier #type_generics #where_clause {
            fn write_key(&self, writer: &mut ::vatwork_sdk::KeyWriter) {
                #write_body
            }

            fn read_key(input: &mut &[u8]) -> Self {
                #read_body
            }
        }

        #[automatically_derived]
        impl #impl_generics ::vatwork_sdk::private::KeyLayout for #identifier #type_generics #where_clause {
            fn describe_key(
                collector: &mut ::vatwork_sdk::private::LayoutCollector,
            ) -> ::vatwork_sdk::abi::layout::TypeIndex {
                collector.describe_key_type(#shape)
            }
        }
    })
}

/// A key holds every field, whatever its serde options are.
fn generate_struct_shape(fields: &Fields) -> Result<TokenStream> {
    let members = fields.iter().map(|syn::Field { ident, attrs, ty, .. }| {
        let value =
            quote_spanned!(ty.span()=> <#ty as ::vatwork_sdk::private::KeyLayout>::describe_key);
        let Some(identifier) = ident else { return Ok(value) };
        let name = SerdeOptions::parse(attrs)?.get_declared_name(identifier);
        let default = quote!(::vatwork_sdk::abi::layout::FieldDefault::Required);
        Ok(generate_field_shape(
            generate_member_name(&name, None, &[]),
            value,
            (default, None),
            false,
        ))
    });
    Ok(match (fields, &members.collect::<Result<Vec<_>>>()?[..]) {
        (Fields::Unnamed(_), [member]) => quote!(::vatwork_sdk::private::Shape::Newtype(#member)),
        (_, members) => assemble_fields_shape(fields, members, &SerdeOptions::default()),
    })
}

fn generate_enum_shape<'a>(variants: impl Iterator<Item = &'a Variant>) -> Result<TokenStream> {
    let names = variants.map(|variant| {
        let aliases = Vec::from_iter(find_equivalent_serde_name(variant)?);
        Ok(generate_member_name(&variant.ident.to_string(), None, &aliases))
    });
    let names = names.collect::<Result<Vec<_>>>()?;
    Ok(quote! {
        ::vatwork_sdk::private::Shape::Enum {
            tag: ::std::option::Option::None,
            content: ::std::option::Option::None,
            variants: &[#((#names, ::vatwork_sdk::private::Shape::Unit)),*],
        }
    })
}

/// A key stores a variant's Rust name, but a module without layouts shows only its serde name. This
/// returns the serde name if it stands for the Rust name: if it differs only in case and
/// punctuation, or if the author confirms it by giving the Rust name as an alias.
fn find_equivalent_serde_name(variant: &Variant) -> Result<Option<String>> {
    let normalize = |name: &str| name.replace(|c: char| !c.is_alphanumeric(), "").to_lowercase();
    let options = SerdeOptions::parse(&variant.attrs)?;
    let (rust_name, serde_name) =
        (variant.ident.unraw().to_string(), options.get_declared_name(&variant.ident));
    let is_equivalent =
        normalize(&rust_name) == normalize(&serde_name) || options.aliases.contains(&rust_name);
    Ok((is_equivalent && variant.ident != serde_name).then_some(serde_name))
}
