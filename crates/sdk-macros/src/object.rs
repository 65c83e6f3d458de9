//! Expands `#[object]`.

use proc_macro2::TokenStream;
use quote::{format_ident, quote};
use syn::{
    Error, Ident, ImplItem, ItemImpl, LitStr, Result, Type, Visibility, parse::Parser, parse_quote,
    visit_mut::VisitMut,
};

use crate::{
    client::{generate_client_methods, generate_reference_type},
    dispatch,
    function::{Function, MUST_COMPLETE_USAGE, Role, is_must_complete},
    tail_calls::bind_tail_calls,
};

/// Emits the author's block even after an error, so that the error is the only one reported.
pub fn expand_object(options: TokenStream, mut block: ItemImpl) -> TokenStream {
    let generated = ObjectDefinition::parse(options, &block)
        .map_or_else(Error::into_compile_error, |definition| definition.generate_items());
    for item in &mut block.items {
        if let ImplItem::Fn(function) = item {
            if matches!(function.vis, Visibility::Public(_)) {
                bind_tail_calls(function);
            }
            function.attrs.retain(|attribute| {
                Role::from_attribute(attribute).is_none() && !is_must_complete(attribute)
            });
        }
    }
    quote!(#block #generated)
}

struct ObjectDefinition {
    object_type: Ident,
    kind_name: String,
    durability: TokenStream,
    functions: Vec<Function>,
    /// The errors of the entry points that `functions` omits. The others are still generated, so
    /// that their uses do not fail too.
    function_errors: Vec<Error>,
}

impl ObjectDefinition {
    fn parse(options: TokenStream, block: &ItemImpl) -> Result<Self> {
        let object_type = parse_object_type(block)?;
        let (mut kind_name, mut durability) = (object_type.to_string(), quote!(Durable));
        let mut must_complete = false;
        let parser = syn::meta::parser(|option| {
            match option.path.require_ident()?.to_string().as_str() {
                "transient" => durability = quote!(Transient),
                "must_complete" => must_complete = true,
                "name" => kind_name = option.value()?.parse::<LitStr>()?.value(),
                _ => return Err(option.error("expected `transient`, `must_complete` or `name`")),
            }
            Ok(())
        });
        parser.parse2(options)?;
        let (mut functions, function_errors) = parse_functions(block, &object_type);
        functions.iter_mut().for_each(|function| function.must_complete |= must_complete);
        check_unique(&functions, Role::Init, "#[init]")?;
        check_unique(&functions, Role::OnUpgrade, "#[on_upgrade]")?;
        check_unique(&functions, Role::OnRestore, "#[on_restore]")?;
        Ok(Self { object_type, kind_name, durability, functions, function_errors })
    }

    fn iter_handlers(&self) -> impl Iterator<Item = &Function> {
        self.functions.iter().filter(|function| function.role.is_continuation())
    }

    fn generate_items(&self) -> TokenStream {
        let Self { object_type, kind_name, functions, .. } = self;
        let client = format_ident!("{object_type}Ref");
        let handlers = format_ident!("{object_type}Handlers");
        let documentation = format!("A reference to an object of kind `{kind_name}`.");
        let reference_type =
            generate_reference_type(quote!(#[doc = #documentation]), &parse_quote!(pub), &client);
        let client_methods = generate_client_methods(&client, functions);
        let builders = self
            .iter_handlers()
            .map(|handler| dispatch::generate_handler_builder(kind_name, handler));
        let migrations = self.iter_handlers().map(dispatch::generate_context_migration);
        let root_impl = dispatch::generate_root_impl(object_type, functions);
        let kind = self.generate_kind();
        let errors = self.function_errors.iter().map(Error::to_compile_error);
        quote! {
            #(#errors)*
            #reference_type

            /// Builds this kind's handlers from their contexts.
            #[derive(Clone, Copy)]
            pub struct #handlers(#[allow(dead_code)] Option<::vatwork_sdk::AnyRef>);

            const _: () = {
                #client_methods
                #(#migrations)*
                #root_impl

                impl #handlers { #(#builders)* }

                impl ::std::convert::From<Option<::vatwork_sdk::AnyRef>> for #handlers {
                    fn from(object: Option<::vatwork_sdk::AnyRef>) -> Self {
                        Self(object)
                    }
                }

                impl ::vatwork_sdk::OwnReference<#object_type> for #client {}

                impl ::vatwork_sdk::Object for #object_type {
                    type Ref = #client;
                    type Handlers = #handlers;
                    const KIND_NAME: &'static str = #kind_name;
                    const KIND: ::vatwork_sdk::private::Kind = #kind;
                }
            };
        }
    }

    fn generate_kind(&self) -> TokenStream {
        let Self { object_type, kind_name, durability, functions, .. } = self;
        let methods = functions
            .iter()
            .filter_map(|method| dispatch::generate_method_entry(object_type, method));
        let handlers = self
            .iter_handlers()
            .map(|handler| dispatch::generate_handler_entry(object_type, kind_name, handler));
        let restore_hooks =
            functions.iter().filter_map(|hook| dispatch::generate_restore_entry(object_type, hook));
        let handlers = handlers.chain(restore_hooks);
        quote! {
            ::vatwork_sdk::private::Kind {
                name: #kind_name,
                durability: ::vatwork_sdk::private::Durability::#durability,
                state: ::vatwork_sdk::private::RecordType::of::<#object_type>(),
                methods: &[#(#methods),*],
                handlers: &[#(#handlers),*],
            }
        }
    }
}

fn parse_object_type(block: &ItemImpl) -> Result<Ident> {
    if let (None, Type::Path(path)) = (&block.trait_, &*block.self_ty)
        && let Some(identifier) = path.path.get_ident()
    {
        return Ok(identifier.clone());
    }
    let message = "expected `impl Name`, without a trait, a path or generic parameters";
    Err(Error::new_spanned(&block.self_ty, message))
}

/// The entry points: `pub` methods, and functions with a role attribute. Returns the valid ones,
/// and an error for each of the others.
fn parse_functions(block: &ItemImpl, object_type: &Ident) -> (Vec<Function>, Vec<Error>) {
    let (mut functions, mut errors) = (Vec::new(), Vec::new());
    for item in &block.items {
        let ImplItem::Fn(item) = item else { continue };
        let is_method = matches!(item.vis, Visibility::Public(_)) && item.sig.receiver().is_some();
        if is_method || item.attrs.iter().any(|attribute| Role::from_attribute(attribute).is_some())
        {
            let mut signature = item.sig.clone();
            SelfReplacer(object_type).visit_signature_mut(&mut signature);
            match Function::parse(&item.attrs, &signature) {
                Ok(function) => functions.push(function),
                Err(error) => errors.push(error),
            }
        } else if let Some(mark) = item.attrs.iter().find(|attribute| is_must_complete(attribute)) {
            errors.push(Error::new_spanned(mark, MUST_COMPLETE_USAGE));
        }
    }
    (functions, errors)
}

/// Functions under `#[cfg]` are exempt, since they can be alternatives.
fn check_unique(functions: &[Function], role: Role, attribute: &str) -> Result<()> {
    let is_candidate =
        |function: &&Function| function.role == role && function.conditions.is_empty();
    functions.iter().filter(is_candidate).nth(1).map_or(Ok(()), |second| {
        Err(Error::new_spanned(
            &second.name,
            format!("an object has at most one {attribute} function"),
        ))
    })
}

/// Expands `Self`, because signatures are copied outside the author's block.
struct SelfReplacer<'a>(&'a Ident);

impl VisitMut for SelfReplacer<'_> {
    fn visit_ident_mut(&mut self, identifier: &mut Ident) {
        if identifier == "Self" {
            *identifier = Ident::new(&self.0.to_string(), identifier.span());
        }
    }
}
