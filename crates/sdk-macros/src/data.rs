//! Expands `#[data]`.

use proc_macro2::TokenStream;
use quote::quote;
use syn::{DeriveInput, Generics, Result, parse_quote};

use crate::{
    key::generate_key_impl,
    layout::{generate_named_shape, generate_value_shape},
    structure::{Template, describe_structure, generate_field_specs},
    unknown_fields::{add_serde_options, extract_member},
    versioning::SchemaOptions,
};

/// Adds the derives that `#[data(options)]` stands for.
pub fn expand_attribute(options: TokenStream, mut input: DeriveInput) -> TokenStream {
    add_serde_options(&mut input);
    // Serde's inferred bounds would be ambiguous next to an author's `T: Data`.
    let parameters = input.generics.type_params().map(|parameter| &parameter.ident);
    let bounds = quote!(#(#parameters: ::vatwork_sdk::Data),*).to_string();
    quote! {
        #[derive(
            ::vatwork_sdk::private::serde::Serialize,
            ::vatwork_sdk::private::serde::Deserialize,
            ::vatwork_sdk::private::DeriveData,
        )]
        #[serde(crate = "::vatwork_sdk::private::serde", bound = #bounds)]
        #[vatwork_data(#options)]
        #input
    }
}

pub fn expand_derive(mut input: DeriveInput) -> Result<TokenStream> {
    let attribute = input.attrs.iter().find(|attribute| attribute.path().is_ident("vatwork_data"));
    let tokens = attribute.map(|attribute| attribute.parse_args()).transpose()?;
    let options = SchemaOptions::parse(tokens.unwrap_or_default())?;
    let serde_impls = extract_member(&mut input, &options)?;

    let identifier = &input.ident;
    let generics = add_bound(&input.generics, quote!(::vatwork_sdk::Data));
    let (impl_generics, type_generics, where_clause) = generics.split_for_impl();
    let versioning = options.generate_versioning()?;
    let gap_check = options.generate_gap_check()?;
    let name = describe_name(&input, &options);
    let structure = describe_structure(&input)?;
    let field_specs = generate_field_specs(&input)?;
    let shape = generate_named_shape(
        &input,
        &options,
        generate_value_shape(&input, serde_impls.is_some())?,
    );
    let previous = options.previous.iter();
    let key_impl = options.is_key.then(|| generate_key_impl(&input, &options)).transpose()?;
    Ok(quote! {
        #[automatically_derived]
        impl #impl_generics ::vatwork_sdk::Data for #identifier #type_generics #where_clause {
            #versioning

            fn describe_type(collector: &mut ::vatwork_sdk::SchemaCollector) -> ::std::string::String {
                collector.describe_named_type(
                    ::std::any::type_name::<Self>(),
                    |collector| collector.fill_template(#name),
                    |collector| collector.fill_template(#structure),
                )
            }

            fn describe_fields(
                collector: &mut ::vatwork_sdk::SchemaCollector,
            ) -> ::std::vec::Vec<::vatwork_sdk::abi::FieldSpec> {
                // Registers the entry schemas of the collections that old records hold.
                #(<#previous as ::vatwork_sdk::Data>::describe_fields(collector);)*
                ::std::vec![#(#field_specs),*]
            }
        }

        #[automatically_derived]
        impl #impl_generics ::vatwork_sdk::PlainData for #identifier #type_generics #where_clause {}

        #[automatically_derived]
        impl #impl_generics ::vatwork_sdk::private::Layout for #identifier #type_generics #where_clause {
            fn describe_layout(
                collector: &mut ::vatwork_sdk::private::LayoutCollector,
            ) -> ::vatwork_sdk::abi::layout::TypeIndex {
                collector.describe_value_type(::std::any::TypeId::of::<Self>(), #shape)
            }
        }

        #serde_impls
        #gap_check
        #key_impl
    })
}

fn describe_name(input: &DeriveInput, options: &SchemaOptions) -> Template {
    let name = options.get_type_name(&input.ident);
    let parameters = input.generics.type_params().map(|syn::TypeParam { ident, .. }| ident);
    let parameters: Vec<_> =
        parameters.map(|name| Template::from_type(parse_quote!(#name))).collect();
    if parameters.is_empty() {
        return Template::default().enclose(&name, "");
    }
    Template::join(parameters, ", ").enclose(&(name + "<"), ">")
}

/// Adds `bound` to every type parameter.
pub fn add_bound(generics: &Generics, bound: TokenStream) -> Generics {
    let mut generics = generics.clone();
    generics.type_params_mut().for_each(|parameter| parameter.bounds.push(parse_quote!(#bound)));
    generics
}
