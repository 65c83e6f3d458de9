//! Expands the `key` option of `#[data]`.

use proc_macro2::TokenStream;
use quote::{quote, quote_spanned};
use syn::{Data, DeriveInput, Error, Fields, Result, spanned::Spanned};

use crate::data::add_bound;

/// A struct is ordered by its fields. An enum is ordered by variant name, so that adding a variant
/// changes no stored key.
pub fn generate_key_impl(input: &DeriveInput) -> Result<TokenStream> {
    let (write_body, read_body) = match &input.data {
        Data::Struct(definition) => {
            let members: Vec<_> = definition.fields.members().collect();
            let types = definition.fields.iter().map(
                |syn::Field { ty, .. }| quote_spanned!(ty.span()=> <#ty as ::vatwork_sdk::Key>),
            );
            let types: Vec<_> = types.collect();
            (
                quote!(#(#types::write_key(&self.#members, writer);)*),
                quote!(Self { #(#members: #types::read_key(input)),* }),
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
            )
        }
        _ => Err(Error::new_spanned(&input.ident, "a key is a struct or an enum without fields"))?,
    };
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
    })
}
