//! The attribute macros of `vatwork-sdk`. `docs/sdk.md` is the manual.

mod client;
mod data;
mod dispatch;
mod function;
mod interface;
mod key;
mod layout;
mod object;
mod serde_options;
mod structure;
mod tail_calls;
mod unknown_fields;
mod versioning;

use proc_macro::TokenStream;
use syn::parse_macro_input;

/// Makes a struct or an enum sendable and storable. Put it above the type's other attributes.
///
/// | Option | Meaning |
/// |---|---|
/// | `version = 2` | The schema version that this type writes. The default is 1. |
/// | `previous = Old` | Reads older records as `Old` and converts them with `From`. |
/// | `compatible_since = 1` | Records from this version on decode as this type directly. |
/// | `name = "Account"` | The schema's name as a collection value. The default is the type's name. |
/// | `key` | The type can be a collection key. |
#[proc_macro_attribute]
pub fn data(options: TokenStream, item: TokenStream) -> TokenStream {
    data::expand_attribute(options.into(), parse_macro_input!(item)).into()
}

/// The second stage of `#[data]`. Unlike an attribute macro, a derive sees the type after `#[cfg]`
/// has been applied to its fields.
#[doc(hidden)]
#[proc_macro_derive(Data, attributes(vatwork_data))]
pub fn derive_data(item: TokenStream) -> TokenStream {
    data::expand_derive(parse_macro_input!(item))
        .unwrap_or_else(syn::Error::into_compile_error)
        .into()
}

/// Makes the `pub` methods of an `impl` block callable, and generates the client `<Type>Ref`.
///
/// Options: `transient`, `must_complete`, and `name = "Kind"`. Attributes of functions: `#[idempotent]`,
/// `#[must_complete]`, `#[handler]`, `#[timer]`, `#[init]`, `#[on_upgrade]` and `#[on_restore]`.
#[proc_macro_attribute]
pub fn object(options: TokenStream, item: TokenStream) -> TokenStream {
    object::expand_object(options.into(), parse_macro_input!(item)).into()
}

/// Replaces a trait with the client `<Trait>Ref`, for objects that are implemented elsewhere.
#[proc_macro_attribute]
pub fn interface(options: TokenStream, item: TokenStream) -> TokenStream {
    parse_macro_input!(options as syn::parse::Nothing);
    let expansion = interface::expand_interface(parse_macro_input!(item));
    expansion.unwrap_or_else(syn::Error::into_compile_error).into()
}
