//! Checks the tail calls of a method that returns `Result<Reply<T>, E>` against `E`.
//!
//! `Reply<T>` accepts only untyped errors, so a tail call that this misses, as in a macro, is refused by the compiler
//! and never accepted unchecked.

use syn::{
    ExprMethodCall, GenericArgument, Ident, ImplItemFn, Item, PathArguments, ReturnType, Type,
    parse_quote, visit_mut::VisitMut,
};

pub fn bind_tail_calls(function: &mut ImplItemFn) {
    if let ReturnType::Type(_, return_type) = &function.sig.output
        && let [reply, ..] = list_type_arguments(return_type, "Result")[..]
        && list_type_arguments(reply, "Reply").len() == 1
    {
        TailCallBinder(return_type).visit_block_mut(&mut function.block);
    }
}

/// Empty unless `value_type` is a path that ends with `name`.
fn list_type_arguments<'a>(value_type: &'a Type, name: &str) -> Vec<&'a Type> {
    let Type::Path(path) = value_type else { return Vec::new() };
    let segment = path.path.segments.last().filter(|segment| segment.ident == name);
    let Some(PathArguments::AngleBracketed(list)) = segment.map(|segment| &segment.arguments)
    else {
        return Vec::new();
    };
    let get_type = |argument: &'a _| {
        if let GenericArgument::Type(inner) = argument { Some(inner) } else { None }
    };
    list.args.iter().filter_map(get_type).collect()
}

/// Holds the method's return type.
struct TailCallBinder<'a>(&'a Type);

impl VisitMut for TailCallBinder<'_> {
    fn visit_expr_method_call_mut(&mut self, call: &mut ExprMethodCall) {
        syn::visit_mut::visit_expr_method_call_mut(self, call);
        if call.method == "tail_call" && call.args.is_empty() {
            let return_type = self.0;
            call.method = Ident::new("tail_call_from", call.method.span());
            call.turbofish = Some(parse_quote!(::<#return_type>));
        }
    }

    /// A nested function has a return type of its own.
    fn visit_item_mut(&mut self, _: &mut Item) {}
}
