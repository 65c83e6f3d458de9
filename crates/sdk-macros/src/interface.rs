//! Expands `#[interface]`.

use proc_macro2::TokenStream;
use quote::{format_ident, quote};
use syn::{Error, ItemTrait, Result, TraitItem};

use crate::{
    client::{generate_client_methods, generate_reference_type},
    function::{Function, MUST_COMPLETE_USAGE, Role, filter_attributes},
};

pub fn expand_interface(definition: ItemTrait) -> Result<TokenStream> {
    if !definition.generics.params.is_empty() || !definition.supertraits.is_empty() {
        let message = "an interface cannot have generic parameters or supertraits";
        return Err(Error::new_spanned(&definition.ident, message));
    }
    let methods = definition.items.iter().map(parse_method).collect::<Result<Vec<_>>>()?;
    let client = format_ident!("{}Ref", definition.ident);
    let documentation = filter_attributes(&definition.attrs, "doc");
    let reference_type = generate_reference_type(documentation, &definition.vis, &client);
    let client_methods = generate_client_methods(&client, &methods);
    Ok(quote! {
        #reference_type
        const _: () = { #client_methods };
    })
}

fn parse_method(item: &TraitItem) -> Result<Function> {
    if let TraitItem::Fn(declaration @ syn::TraitItemFn { default: None, .. }) = item
        && let method = Function::parse(&declaration.attrs, &declaration.sig)?
        && matches!(method.role, Role::Method { .. })
    {
        return match method.must_complete {
            true => Err(Error::new_spanned(&declaration.sig.ident, MUST_COMPLETE_USAGE)),
            false => Ok(method),
        };
    }
    Err(Error::new_spanned(item, "an interface holds only method declarations without a body"))
}
