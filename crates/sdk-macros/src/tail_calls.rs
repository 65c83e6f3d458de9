//! Finds the methods whose errors a method passes on by `receiver.method(..).tail_call()`.
//!
//! Only the compiler knows the type of `receiver`. So the body is copied into a closure that is
//! never called, where each such receiver determines the type of a marker variable.

use proc_macro2::{Group, Ident, Span, TokenStream, TokenTree};
use quote::{ToTokens, format_ident, quote};
use syn::{
    Arm, Attribute, Expr, ExprClosure, ExprConst, ExprIf, ExprMethodCall, FieldValue, FnArg,
    ImplItemFn, Item, Stmt,
    ext::IdentExt,
    parse_quote,
    visit_mut::{self, VisitMut},
};

struct TailCall {
    conditions: Vec<Attribute>,
    branch_predicates: Vec<TokenStream>,
    marker: Ident,
    method: String,
}

#[derive(Default)]
struct TailCallFinder {
    /// The `#[cfg]` attributes that may apply to the visited expression.
    conditions: Vec<Attribute>,
    /// The predicates of the enclosing branches of `if cfg!(..)`.
    branch_predicates: Vec<TokenStream>,
    calls: Vec<TailCall>,
    /// A copy of the body could conflict with the original, or lack a condition.
    is_unsupported: bool,
}

impl TailCallFinder {
    fn visit_scope(&mut self, visit: impl FnOnce(&mut Self)) {
        let condition_count = self.conditions.len();
        visit(self);
        self.conditions.truncate(condition_count);
    }
}

impl VisitMut for TailCallFinder {
    fn visit_attribute_mut(&mut self, attribute: &mut Attribute) {
        self.is_unsupported |= attribute.path().is_ident("cfg_attr");
        if attribute.path().is_ident("cfg") {
            let meta = &attribute.meta;
            self.conditions.push(parse_quote!(#[#meta]));
        }
    }

    fn visit_stmt_mut(&mut self, statement: &mut Stmt) {
        self.visit_scope(|finder| visit_mut::visit_stmt_mut(finder, statement));
    }

    fn visit_arm_mut(&mut self, arm: &mut Arm) {
        self.visit_scope(|finder| visit_mut::visit_arm_mut(finder, arm));
    }

    fn visit_field_value_mut(&mut self, field: &mut FieldValue) {
        self.visit_scope(|finder| visit_mut::visit_field_value_mut(finder, field));
    }

    /// Versions are often built from one source, where only one of these branches can run.
    fn visit_expr_if_mut(&mut self, branch: &mut ExprIf) {
        let Some(predicate) = find_cfg_predicate(&branch.cond) else {
            return visit_mut::visit_expr_if_mut(self, branch);
        };
        branch.attrs.iter_mut().for_each(|attribute| self.visit_attribute_mut(attribute));
        self.branch_predicates.push(predicate.clone());
        self.visit_block_mut(&mut branch.then_branch);
        self.branch_predicates.pop();
        if let Some((_, alternative)) = &mut branch.else_branch {
            self.branch_predicates.push(quote!(not(#predicate)));
            self.visit_expr_mut(alternative);
            self.branch_predicates.pop();
        }
    }

    fn visit_item_mut(&mut self, item: &mut Item) {
        let text = item.to_token_stream().to_string();
        self.is_unsupported |= !matches!(item, Item::Use(_) | Item::Const(_) | Item::Fn(_))
            || ["self", "impl"].iter().any(|keyword| text.contains(keyword));
    }

    /// A nested body is borrow-checked even in unreachable code, so it stays unchanged.
    fn visit_expr_closure_mut(&mut self, _: &mut ExprClosure) {}

    fn visit_expr_const_mut(&mut self, _: &mut ExprConst) {}

    fn visit_expr_method_call_mut(&mut self, call: &mut ExprMethodCall) {
        visit_mut::visit_expr_method_call_mut(self, call);
        if call.method == "tail_call"
            && let Expr::MethodCall(ExprMethodCall { receiver, method, .. }) = &mut *call.receiver
        {
            let marker = format_ident!("callee_{}", self.calls.len(), span = Span::mixed_site());
            **receiver =
                parse_quote!((*::vatwork_sdk::private::Callee::infer_from(&#marker, &(#receiver))));
            self.calls.push(TailCall {
                conditions: self.conditions.clone(),
                branch_predicates: self.branch_predicates.clone(),
                marker,
                method: method.unraw().to_string(),
            });
        }
    }
}

/// The predicate of a `condition` that is `cfg!(..)` or its negation.
fn find_cfg_predicate(condition: &Expr) -> Option<TokenStream> {
    match condition {
        Expr::Macro(syn::ExprMacro { mac, .. }) if mac.path.is_ident("cfg") => {
            let predicate = &mac.tokens;
            Some(quote!(all(#predicate)))
        }
        Expr::Unary(syn::ExprUnary { op: syn::UnOp::Not(_), expr, .. }) => {
            find_cfg_predicate(expr).map(|predicate| quote!(not(#predicate)))
        }
        _ => None,
    }
}

/// Renames the variable `self`. Returns `None` if a format string may capture it.
fn rename_receiver(tokens: TokenStream) -> Option<TokenStream> {
    let tokens = Vec::from_iter(tokens);
    let rename_token = |(index, token): (usize, &TokenTree)| {
        let is_path = matches!(&tokens[index + 1..], [TokenTree::Punct(first), TokenTree::Punct(second), ..]
            if first.as_char() == ':' && second.as_char() == ':');
        Some(match token {
            TokenTree::Ident(name) if name == "self" && !is_path => {
                Ident::new("__vatwork_self", name.span()).into()
            }
            TokenTree::Group(group) => {
                let mut copy = Group::new(group.delimiter(), rename_receiver(group.stream())?);
                copy.set_span(group.span());
                copy.into()
            }
            TokenTree::Literal(text) if text.to_string().contains("{self") => return None,
            token => token.clone(),
        })
    };
    tokens.iter().enumerate().map(rename_token).collect()
}

/// An associated function of the type of `method` that lists the errors of its callees, and its name.
pub fn generate_callee_errors(method: &ImplItemFn) -> Option<(Ident, TokenStream)> {
    let (mut finder, mut body) = (TailCallFinder::default(), method.block.clone());
    finder.visit_block_mut(&mut body);
    if finder.calls.is_empty() || finder.is_unsupported {
        return None;
    }
    let parameters = method.sig.inputs.iter().map(|input| match input {
        FnArg::Receiver(syn::Receiver { self_token, ty, .. }) => quote!(#self_token: #ty),
        FnArg::Typed(parameter) => parameter.to_token_stream(),
    });
    let output = &method.sig.output;
    // Unreachable code is not borrow-checked, so the added borrows cannot be refused.
    let copy = rename_receiver(quote!(|#(#parameters),*| #output { loop {} #body }))?;
    let markers = finder.calls.iter().map(|TailCall { conditions, marker, .. }| {
        quote!(#(#conditions)* let #marker = ::vatwork_sdk::private::Callee(::std::marker::PhantomData);)
    });
    let errors = finder.calls.iter().map(
        |TailCall { conditions, branch_predicates, marker, method }| quote!(#(#conditions)* #(#[cfg(#branch_predicates)])* (&#marker).find_callee_error(#method)),
    );
    let name = format_ident!("__vatwork_list_callee_errors_of_{}", method.sig.ident);
    let function = quote! {
        #[allow(warnings, unused, unreachable_code, clippy::all, clippy::pedantic, clippy::restriction)]
        fn #name() -> ::std::vec::Vec<::vatwork_sdk::private::ErrorLayout> {
            #(#markers)*
            let _ = #copy;
            {
                use ::vatwork_sdk::private::{DescribeClient as _, DescribeOtherCallee as _};
                ::std::vec![#(#errors),*]
            }
        }
    };
    Some((name, function))
}
