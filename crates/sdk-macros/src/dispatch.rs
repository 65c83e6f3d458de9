//! Generates the code that decodes an event and calls the author's function.

use proc_macro2::TokenStream;
use quote::{quote, quote_spanned};
use syn::{Ident, spanned::Spanned};

use crate::{
    client::generate_output_type,
    function::{Function, Role},
};

/// Calls `function` with `state` as its receiver, the fields of `arguments` and a handler's `input`.
fn generate_invocation(object_type: &Ident, function: &Function) -> TokenStream {
    let name = &function.name;
    let receiver = function.access.as_ref().map(|_| quote!(state,));
    let arguments = function.map_parameters(|name, _| quote!(arguments.#name));
    let input = (function.role == Role::Handler).then(|| quote!(input));
    quote!(#object_type::#name(#receiver #arguments #input))
}

/// Calls a `function` that returns `expected_type` or a `Result` of it.
fn generate_fallible_invocation(
    object_type: &Ident,
    function: &Function,
    expected_type: TokenStream,
) -> TokenStream {
    let (invocation, return_type) =
        (generate_invocation(object_type, function), &function.return_type);
    quote!(<#return_type as ::vatwork_sdk::private::IntoResult<#expected_type>>::into_result(#invocation))
}

pub fn generate_method_entry(object_type: &Ident, method: &Function) -> Option<TokenStream> {
    let Function {
        role: Role::Method { is_idempotent },
        must_complete,
        conditions,
        access,
        return_type,
        ..
    } = method
    else {
        return None;
    };
    let (wire_name, struct_name) = (method.get_wire_name(), method.get_struct_name());
    let (output, invocation) =
        (generate_output_type(method), generate_invocation(object_type, method));
    let error =
        quote_spanned!(return_type.span()=> <#return_type as ::vatwork_sdk::MethodResult>::Error);
    Some(quote! {
        #conditions
        ::vatwork_sdk::private::MethodEntry {
            name: #wire_name,
            is_idempotent: #is_idempotent,
            must_complete: #must_complete,
            describe_parameters: <#struct_name as ::vatwork_sdk::Data>::describe_fields,
            describe_result: <#output as ::vatwork_sdk::Data>::describe_type,
            parameters_layout: <#struct_name as ::vatwork_sdk::private::Layout>::describe_layout,
            result_layout: <#output as ::vatwork_sdk::private::Layout>::describe_layout,
            error_layout: |collector| {
                use ::vatwork_sdk::private::{DescribeDataError as _, DescribeOtherError as _};
                (&::vatwork_sdk::private::ErrorType::<#error>(::std::marker::PhantomData))
                    .describe_error(collector)
            },
            invoke: |object, record, arguments| {
                let arguments: #struct_name = ::vatwork_sdk::private::decode_arguments(arguments)?;
                ::vatwork_sdk::private::run_method::<#object_type, #return_type>(
                    object, record, #access, |state| #invocation,
                )
            },
        }
    })
}

fn get_handler_name(kind_name: &str, handler: &Function) -> String {
    let name = handler.options.name.as_ref().map(syn::LitStr::value);
    format!("{kind_name}.{}", name.unwrap_or_else(|| handler.get_wire_name()))
}

pub fn generate_handler_entry(
    object_type: &Ident,
    kind_name: &str,
    handler: &Function,
) -> TokenStream {
    let Function { conditions, input_type, must_complete, .. } = handler;
    let (name, struct_name) = (get_handler_name(kind_name, handler), handler.get_struct_name());
    let has_receiver = handler.access.is_some();
    let mut body = generate_fallible_invocation(object_type, handler, quote!(()));
    if let Some(access) = &handler.access {
        body = quote!(::vatwork_sdk::private::run_handler::<#object_type>(object, #access, |state| #body));
    }
    quote! {
        #conditions
        ::vatwork_sdk::private::HandlerEntry {
            name: #name,
            context: ::vatwork_sdk::private::RecordType::of::<#struct_name>(),
            describe_outcomes: <#input_type as ::vatwork_sdk::HandlerInput>::describe_outcomes,
            has_receiver: #has_receiver,
            must_complete: #must_complete,
            invoke: |context, outcomes| {
                let context = ::vatwork_sdk::private::Stored::<#struct_name>::from_record(context);
                let (object, arguments) = (context.get_bound_object(), context.value);
                let input = ::vatwork_sdk::private::decode_handler_input::<#input_type>(outcomes);
                #body
            },
        }
    }
}

pub fn generate_restore_entry(object_type: &Ident, hook: &Function) -> Option<TokenStream> {
    let Function { role: Role::OnRestore, conditions, access, .. } = hook else { return None };
    let body = generate_fallible_invocation(object_type, hook, quote!(()));
    Some(quote! {
        #conditions
        ::vatwork_sdk::private::HandlerEntry::from_restore_hook(|_, _| {
            ::vatwork_sdk::private::run_handler::<#object_type>(None, #access, |state| #body)
        })
    })
}

/// The method of `<Type>Handlers` that takes the handler's context.
pub fn generate_handler_builder(kind_name: &str, handler: &Function) -> TokenStream {
    let (name, input_type) = (get_handler_name(kind_name, handler), &handler.input_type);
    let object =
        quote!(self.0.or_else(|| Some(::vatwork_sdk::private::find_running_object(#kind_name))));
    handler.generate_builder(quote!(::vatwork_sdk::Handler<#input_type>), |context| {
        match handler.access {
            Some(_) => quote!(::vatwork_sdk::Handler::new(#name, #object, &#context)),
            None => quote!(::vatwork_sdk::Handler::without_receiver(#name, #kind_name, self.0, &#context)),
        }
    })
}

/// Converts a handler's previous context through the author's conversion to a tuple.
pub fn generate_context_migration(handler: &Function) -> Option<TokenStream> {
    let previous = handler.options.previous.as_ref()?;
    let (conditions, struct_name) = (&handler.conditions, handler.get_struct_name());
    let names = handler.map_parameters(|name, _| quote!(#name));
    let types = handler.map_parameters(|_, value_type| quote!(#value_type));
    Some(quote_spanned! {previous.span()=>
        #conditions
        impl ::std::convert::From<#previous> for #struct_name {
            fn from(previous: #previous) -> Self {
                let (#names): (#types) = previous.into();
                Self { #names }
            }
        }
    })
}

/// Without `#[init]`, a type is a root object only if it implements `Default`.
pub fn generate_root_impl(object_type: &Ident, functions: &[Function]) -> TokenStream {
    let generate_hooks = |role, expected_type: TokenStream| -> TokenStream {
        let hooks = functions.iter().filter(|function| function.role == role).map(|hook| {
            let (conditions, struct_name) = (&hook.conditions, hook.get_struct_name());
            let invocation = generate_fallible_invocation(object_type, hook, expected_type.clone());
            quote!(#conditions {
                let arguments: #struct_name = ::vatwork_sdk::private::decode_arguments(arguments)?;
                return Ok(#invocation?);
            })
        });
        hooks.collect()
    };
    let on_upgrade = generate_hooks(Role::OnUpgrade, quote!(()));
    let (mut init, mut where_clause) = (generate_hooks(Role::Init, quote!(#object_type)), None);
    if init.is_empty() {
        init =
            quote!(::vatwork_sdk::private::check_no_arguments(arguments).map(|()| Self::default()));
        // The binder defers the check of this bound to the uses of the implementation.
        where_clause = Some(quote!(where for<'a> Self: ::std::default::Default));
    }
    quote! {
        #[diagnostic::do_not_recommend]
        impl ::vatwork_sdk::RootObject for #object_type #where_clause {
            fn run_init(arguments: &::vatwork_sdk::abi::Value) -> ::vatwork_sdk::private::DeliveryResult<Self> {
                #init
            }

            #[allow(unreachable_code)]
            fn run_on_upgrade(
                &mut self,
                arguments: &::vatwork_sdk::abi::Value,
            ) -> ::vatwork_sdk::private::DeliveryResult<()> {
                let state = self;
                #on_upgrade
                ::vatwork_sdk::private::check_no_arguments(arguments)
            }
        }
    }
}
