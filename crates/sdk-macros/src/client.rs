//! Generates a typed client.

use proc_macro2::{Span, TokenStream};
use quote::{quote, quote_spanned};
use syn::{Ident, Visibility, spanned::Spanned};

use crate::function::{Function, Role};

/// The reference type `name` and its trait implementations.
pub fn generate_reference_type(
    documentation: TokenStream,
    visibility: &Visibility,
    name: &Ident,
) -> TokenStream {
    quote! {
        #documentation
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(::vatwork_sdk::private::serde::Serialize, ::vatwork_sdk::private::serde::Deserialize)]
        #[serde(crate = "::vatwork_sdk::private::serde", transparent)]
        #visibility struct #name(::vatwork_sdk::AnyRef);

        impl ::vatwork_sdk::Reference for #name {}

        impl ::vatwork_sdk::PlainData for #name {}

        impl ::vatwork_sdk::Data for #name {
            fn describe_type(collector: &mut ::vatwork_sdk::SchemaCollector) -> ::std::string::String {
                <::vatwork_sdk::AnyRef as ::vatwork_sdk::Data>::describe_type(collector)
            }
        }

        impl ::vatwork_sdk::private::Layout for #name {
            fn describe_layout(
                collector: &mut ::vatwork_sdk::private::LayoutCollector,
            ) -> ::vatwork_sdk::abi::layout::TypeIndex {
                <::vatwork_sdk::AnyRef as ::vatwork_sdk::private::Layout>::describe_layout(collector)
            }
        }

        impl ::vatwork_sdk::private::ScalarKey for #name {}

        impl ::vatwork_sdk::Key for #name {
            fn write_key(&self, writer: &mut ::vatwork_sdk::KeyWriter) {
                ::vatwork_sdk::Key::write_key(&self.0, writer)
            }

            fn read_key(input: &mut &[u8]) -> Self {
                Self(::vatwork_sdk::Key::read_key(input))
            }
        }

        impl ::std::convert::From<::vatwork_sdk::AnyRef> for #name {
            fn from(reference: ::vatwork_sdk::AnyRef) -> Self {
                Self(reference)
            }
        }

        impl ::std::convert::From<#name> for ::vatwork_sdk::AnyRef {
            fn from(reference: #name) -> Self {
                reference.0
            }
        }

        impl ::std::fmt::Display for #name {
            fn fmt(&self, formatter: &mut ::std::fmt::Formatter<'_>) -> ::std::fmt::Result {
                ::std::fmt::Display::fmt(&self.0, formatter)
            }
        }
    }
}

/// The parameter structs of all `functions`, and the client's methods. The caller puts them in an
/// anonymous constant, which keeps the structs out of the author's module.
pub fn generate_client_methods(client: &Ident, functions: &[Function]) -> TokenStream {
    let structs = functions.iter().map(Function::generate_struct);
    let methods = functions.iter().filter_map(|function| {
        let Role::Method { is_idempotent } = function.role else { return None };
        let (wire_name, output) = (function.get_wire_name(), generate_output_type(function));
        // An unsupported result type is then reported at that type, and not at the attribute.
        let span = function.return_type.span();
        let return_type = &function.return_type;
        let error = quote_spanned!(span=> <#return_type as ::vatwork_sdk::MethodResult>::DeclaredError);
        Some(function.generate_builder(
            quote_spanned!(span=> ::vatwork_sdk::Call<#output, #is_idempotent, #error>),
            |arguments| quote_spanned!(span.resolved_at(Span::call_site())=> ::vatwork_sdk::Call::new(self.0, #wire_name, &#arguments)),
        ))
    });
    quote! {
        #(#structs)*

        impl #client { #(#methods)* }
    }
}

/// The type that a caller of `method` receives.
pub fn generate_output_type(method: &Function) -> TokenStream {
    let return_type = &method.return_type;
    quote_spanned!(return_type.span()=> <#return_type as ::vatwork_sdk::MethodResult>::Output)
}
