//! Expands a struct's member of type `UnknownFields`.
//!
//! `#[serde(remote = "Self")]` makes serde derive inherent functions. The generated implementations
//! call them, and add the unknown fields.

use proc_macro2::TokenStream;
use quote::quote;
use syn::{
    Attribute, Data, DataStruct, DeriveInput, Error, Field, Fields, Result, Type, parse_quote,
};

use crate::{data::add_bound, serde_options::SerdeOptions, versioning::SchemaOptions};

fn is_member(field: &Field) -> bool {
    let Type::Path(field_type) = &field.ty else { return false };
    field_type.path.segments.last().is_some_and(|segment| segment.ident == "UnknownFields")
}

/// Adds serde's options to `input` if it has the member.
pub fn add_serde_options(input: &mut DeriveInput) {
    let Data::Struct(DataStruct { fields: Fields::Named(fields), .. }) = &mut input.data else {
        return;
    };
    let Some(member) = fields.named.iter_mut().find(|field| is_member(field)) else { return };
    let conditions = member.attrs.iter().filter(|attribute| attribute.path().is_ident("cfg"));
    let conditions = conditions.filter_map(|attribute| attribute.parse_args::<TokenStream>().ok());
    input.attrs.push(parse_quote!(#[cfg_attr(all(#(#conditions),*), serde(remote = "Self"))]));
    let predicate = "::vatwork_sdk::private::should_omit_fields::<Self>";
    member.attrs.push(parse_quote! {
        #[serde(flatten, skip_deserializing, skip_serializing_if = #predicate)]
    });
}

/// Removes the member and its serde options, which are not part of the layout, from `input`.
/// Returns the implementations of serde's traits, or `None` if there is no such member.
pub fn extract_member(
    input: &mut DeriveInput,
    options: &SchemaOptions,
) -> Result<Option<TokenStream>> {
    let Data::Struct(DataStruct { fields: Fields::Named(fields), .. }) = &mut input.data else {
        return Ok(None);
    };
    let Some(index) = fields.named.iter().position(is_member) else { return Ok(None) };
    let mut other_fields = Vec::from_iter(std::mem::take(&mut fields.named));
    let member = other_fields.remove(index);
    fields.named.extend(other_fields);
    let is_remote = |attribute: &Attribute| {
        let option = attribute.parse_args::<syn::MetaNameValue>();
        attribute.path().is_ident("serde")
            && option.is_ok_and(|option| option.path.is_ident("remote"))
    };
    if let Some(index) = input.attrs.iter().rposition(is_remote) {
        input.attrs.remove(index);
    }
    let container = SerdeOptions::parse(&input.attrs)?;
    if options.is_key || container.is_transparent || container.denies_unknown_fields {
        let message =
            "UnknownFields cannot be combined with `key`, `transparent` or `deny_unknown_fields`";
        return Err(Error::new_spanned(member.ty, message));
    }

    let (identifier, member, serde) =
        (&input.ident, member.ident, quote!(::vatwork_sdk::private::serde));
    let generics = add_bound(&input.generics, quote!(::vatwork_sdk::Data));
    let (impl_generics, type_generics, where_clause) = generics.split_for_impl();
    let parameters = generics.params.iter();
    Ok(Some(quote! {
        #[automatically_derived]
        impl #impl_generics #serde::Serialize for #identifier #type_generics #where_clause {
            fn serialize<__S: #serde::Serializer>(
                &self,
                serializer: __S,
            ) -> ::std::result::Result<__S::Ok, __S::Error> {
                Self::serialize(self, serializer)
            }
        }

        #[automatically_derived]
        impl<'de, #(#parameters),*> #serde::Deserialize<'de> for #identifier #type_generics #where_clause {
            fn deserialize<__D: #serde::Deserializer<'de>>(
                deserializer: __D,
            ) -> ::std::result::Result<Self, __D::Error> {
                let (mut value, unknown_fields) = ::vatwork_sdk::private::deserialize_struct(
                    deserializer,
                    |filter| Self::deserialize(filter),
                )?;
                value.#member = unknown_fields;
                ::std::result::Result::Ok(value)
            }
        }
    }))
}
