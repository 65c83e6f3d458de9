//! Parses and checks one function of an `#[object]` or an `#[interface]`.

use proc_macro2::{Span, TokenStream};
use quote::{format_ident, quote, quote_spanned};
use syn::{
    Attribute, Error, FnArg, Ident, Meta, Pat, Result, ReturnType, Signature, Type, ext::IdentExt,
    parse_quote, parse_quote_spanned, spanned::Spanned, visit_mut::VisitMut,
};

use crate::{data::expand_attribute, versioning::SchemaOptions};

pub const MUST_COMPLETE_USAGE: &str =
    "#[must_complete] applies only to a `pub` method, a #[handler] or a #[timer] of an #[object]";

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Method { is_idempotent: bool },
    Handler,
    Timer,
    Init,
    OnUpgrade,
    OnRestore,
}

impl Role {
    pub fn from_attribute(attribute: &Attribute) -> Option<Self> {
        Some(match attribute.path().get_ident()?.to_string().as_str() {
            "idempotent" => Self::Method { is_idempotent: true },
            "handler" => Self::Handler,
            "timer" => Self::Timer,
            "init" => Self::Init,
            "on_upgrade" => Self::OnUpgrade,
            "on_restore" => Self::OnRestore,
            _ => return None,
        })
    }

    pub fn is_continuation(self) -> bool {
        matches!(self, Self::Handler | Self::Timer)
    }
}

pub struct Parameter {
    /// The `#[cfg]` attributes.
    pub conditions: TokenStream,
    pub name: Ident,
    pub value_type: Type,
}

pub struct Function {
    pub role: Role,
    /// Whether a trap suspends the component.
    pub must_complete: bool,
    pub name: Ident,
    /// The `#[cfg]` attributes, which every generated item repeats.
    pub conditions: TokenStream,
    pub documentation: TokenStream,
    /// The options of `#[handler]` or `#[timer]`.
    pub options: SchemaOptions,
    option_tokens: TokenStream,
    /// The `Access` that the receiver needs, if there is a receiver.
    pub access: Option<TokenStream>,
    /// The arguments or the context.
    pub parameters: Vec<Parameter>,
    /// The type of a handler's last parameter; otherwise `()`.
    pub input_type: Type,
    pub return_type: Type,
}

impl Function {
    /// A function without a role attribute is a method.
    pub fn parse(attributes: &[Attribute], signature: &Signature) -> Result<Self> {
        let (role, option_tokens) = parse_role(attributes)?;
        check_signature(signature)?;
        let unit_type: Type = parse_quote_spanned!(signature.ident.span()=> ());
        let mut inputs: Vec<_> = signature
            .inputs
            .iter()
            .filter_map(|input| if let FnArg::Typed(input) = input { Some(input) } else { None })
            .collect();
        if let (Role::OnRestore, Some(input)) = (role, inputs.first()) {
            return Err(Error::new_spanned(input, "#[on_restore] takes no parameter but `self`"));
        }
        let input_type = match role {
            Role::Handler => inputs.pop().map(|input| (*input.ty).clone()).ok_or_else(|| {
                Error::new_spanned(
                    &signature.ident,
                    "a handler's last parameter must be the outcome",
                )
            })?,
            _ => unit_type.clone(),
        };
        Ok(Self {
            role,
            must_complete: parse_must_complete(attributes, role)?,
            name: signature.ident.clone(),
            conditions: filter_attributes(attributes, "cfg"),
            documentation: filter_attributes(attributes, "doc"),
            options: SchemaOptions::parse(option_tokens.clone())?,
            option_tokens,
            access: parse_receiver(role, signature)?,
            parameters: inputs.into_iter().map(parse_parameter).collect::<Result<_>>()?,
            input_type,
            return_type: match &signature.output {
                ReturnType::Default => unit_type,
                ReturnType::Type(_, return_type) => (**return_type).clone(),
            },
        })
    }

    pub fn get_wire_name(&self) -> String {
        self.name.unraw().to_string()
    }

    /// The name of the struct that holds `parameters`.
    pub fn get_struct_name(&self) -> Ident {
        format_ident!("{}_arguments", self.name)
    }

    /// One comma-terminated element for each parameter, under that parameter's `#[cfg]`.
    pub fn map_parameters(&self, generate: impl Fn(&Ident, &Type) -> TokenStream) -> TokenStream {
        let elements = self.parameters.iter().map(|Parameter { conditions, name, value_type }| {
            let element = generate(name, value_type);
            quote!(#conditions #element,)
        });
        elements.collect()
    }

    pub fn generate_struct(&self) -> TokenStream {
        let name = self.get_struct_name();
        let fields = self.map_parameters(|name, value_type| {
            let wire_name = name.unraw().to_string();
            let wire_name = wire_name.strip_prefix('_').unwrap_or(&wire_name);
            quote!(#[serde(rename = #wire_name)] #name: #value_type)
        });
        let expectation = (!self.role.is_continuation())
            .then(|| quote!(#[serde(expecting = "a map of named arguments")]));
        let definition = expand_attribute(
            self.option_tokens.clone(),
            parse_quote!(#expectation #[allow(non_camel_case_types)] struct #name { #fields }),
        );
        let conditions = &self.conditions;
        quote!(#conditions #definition)
    }

    /// A method of a generated type that takes `parameters`. `generate_body` receives the
    /// expression that builds their struct.
    pub fn generate_builder(
        &self,
        return_type: TokenStream,
        generate_body: impl FnOnce(TokenStream) -> TokenStream,
    ) -> TokenStream {
        let Self { conditions, documentation, name, .. } = self;
        let struct_name = self.get_struct_name();
        let parameters = self.map_parameters(|name, value_type| quote!(#name: #value_type));
        let fields = self.map_parameters(|name, _| quote!(#name));
        let body = generate_body(quote!(#struct_name { #fields }));
        quote_spanned! {return_type.span().resolved_at(Span::call_site())=>
            #conditions
            #documentation
            #[allow(dead_code, private_interfaces, clippy::all)]
            pub fn #name(self, #parameters) -> #return_type { #body }
        }
    }
}

pub fn filter_attributes(attributes: &[Attribute], name: &str) -> TokenStream {
    let matching = attributes.iter().filter(|attribute| attribute.path().is_ident(name));
    quote!(#(#matching)*)
}

fn parse_role(attributes: &[Attribute]) -> Result<(Role, TokenStream)> {
    let mut roles = attributes
        .iter()
        .filter_map(|attribute| Some((Role::from_attribute(attribute)?, attribute)));
    let Some((role, attribute)) = roles.next() else {
        return Ok((Role::Method { is_idempotent: false }, TokenStream::new()));
    };
    if let Some((_, second)) = roles.next() {
        return Err(Error::new_spanned(second, "this attribute conflicts with an earlier one"));
    }
    match &attribute.meta {
        Meta::List(options) if role.is_continuation() => Ok((role, options.tokens.clone())),
        meta => meta.require_path_only().map(|_| (role, TokenStream::new())),
    }
}

pub fn is_must_complete(attribute: &Attribute) -> bool {
    attribute.path().is_ident("must_complete")
}

fn parse_must_complete(attributes: &[Attribute], role: Role) -> Result<bool> {
    let Some(attribute) = attributes.iter().find(|attribute| is_must_complete(attribute)) else {
        return Ok(false);
    };
    if matches!(role, Role::Init | Role::OnUpgrade | Role::OnRestore) {
        return Err(Error::new_spanned(attribute, MUST_COMPLETE_USAGE));
    }
    attribute.meta.require_path_only().map(|_| true)
}

fn check_signature(signature: &Signature) -> Result<()> {
    if let Some(keyword) = signature.asyncness {
        let message = "a delivery cannot await: watch the promise with a #[handler]";
        return Err(Error::new_spanned(keyword, message));
    }
    if !signature.generics.params.is_empty() {
        return Err(Error::new_spanned(&signature.generics, "an entry point cannot be generic"));
    }
    if let ReturnType::Type(_, return_type) = &signature.output {
        check_owned_type(return_type, "result")?;
    }
    Ok(())
}

fn parse_receiver(role: Role, signature: &Signature) -> Result<Option<TokenStream>> {
    match (signature.receiver(), role) {
        (None, Role::Init | Role::Handler | Role::Timer) => Ok(None),
        (None, _) => Err(Error::new_spanned(&signature.ident, "expected `&self` or `&mut self`")),
        (Some(receiver), Role::Init) => {
            Err(Error::new_spanned(receiver, "#[init] creates the object, so it takes no `self`"))
        }
        (Some(receiver), _) => match (&receiver.reference, receiver.mutability) {
            (None, _) => Err(Error::new_spanned(receiver, "expected `&self` or `&mut self`")),
            (_, None) => Ok(Some(quote!(::vatwork_sdk::private::Access::Shared))),
            (_, Some(_)) => Ok(Some(quote!(::vatwork_sdk::private::Access::Exclusive))),
        },
    }
}

fn parse_parameter(input: &syn::PatType) -> Result<Parameter> {
    let Pat::Ident(pattern) = &*input.pat else {
        let message = "arguments are passed by name, so a parameter must be an identifier";
        return Err(Error::new_spanned(&input.pat, message));
    };
    check_owned_type(&input.ty, "parameter")?;
    Ok(Parameter {
        conditions: filter_attributes(&input.attrs, "cfg"),
        name: pattern.ident.clone(),
        value_type: (*input.ty).clone(),
    })
}

/// Refuses a borrow or an `impl Trait` at any depth, as in `Option<&str>`.
fn check_owned_type(value_type: &Type, usage: &str) -> Result<()> {
    struct UnownedTypeFinder(Option<Type>);

    impl VisitMut for UnownedTypeFinder {
        fn visit_type_mut(&mut self, value_type: &mut Type) {
            match value_type {
                Type::Reference(_) | Type::ImplTrait(_) => self.0 = Some(value_type.clone()),
                _ => syn::visit_mut::visit_type_mut(self, value_type),
            }
        }
    }

    let mut finder = UnownedTypeFinder(None);
    finder.visit_type_mut(&mut value_type.clone());
    let message =
        format!("a {usage} must have an owned, concrete type, such as String or Vec<u64>");
    finder.0.map_or(Ok(()), |unowned_type| Err(Error::new_spanned(unowned_type, message)))
}
