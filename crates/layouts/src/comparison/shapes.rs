//! Decides which types can read each other, and compares those that have no named members.

use std::collections::BTreeMap;

use vatwork_abi::layout::{Type, TypeIndex};

use super::{Cause, Comparison, Context, Effect, Result, Segment, Usage, Visit};
use crate::description::ModuleDescription;

impl<'a> Comparison<'a> {
    pub(super) fn visit_pair(
        &mut self,
        old: TypeIndex,
        new: TypeIndex,
        context: Context,
    ) -> Result {
        let (old_type, new_type) = (self.old.get_type(old), self.new.get_type(new));
        // Callers are promised the same result type, and a key's width is part of its encoding.
        let may_widen = !matches!(context.usage, Usage::Key | Usage::Result);
        let distinct_context = Context { is_distinct: true, ..context };
        let element = Segment::Text("[]");
        match (old_type, new_type) {
            (Type::Scalar(old), Type::Scalar(new)) => {
                self.add_type_change(may_widen && is_wider_scalar(old, new))
            }
            (_, Type::Scalar(name)) if name == Type::ANY_VALUE => self.add_type_change(may_widen),
            (Type::Optional(old), Type::Optional(new)) => {
                self.queue_visit(Segment::None, *old, *new, context)
            }
            (_, Type::Optional(value)) if may_widen && !self.is_nullable(self.old, old)? => {
                self.add_difference(Segment::None, Effect::Compatible, "becomes optional".into())?;
                self.queue_visit(Segment::None, old, *value, context)
            }
            // Callers may be allowed to break, and the values that still decode must keep their meaning.
            (Type::Optional(value), _)
                if self.is_interface() && !self.is_nullable(self.new, new)? =>
            {
                self.add_type_change(false)?;
                self.queue_visit(Segment::None, *value, new, context)
            }
            (_, Type::Optional(value))
                if self.is_interface() && !self.is_nullable(self.old, old)? =>
            {
                self.add_type_change(false)?;
                self.queue_visit(Segment::None, old, *value, context)
            }
            (Type::Named(_), _) | (_, Type::Named(_)) => {
                self.compare_named_types(old, new, context)
            }
            (Type::Sequence(old), Type::Sequence(new)) => {
                self.queue_visit(element, *old, *new, context)
            }
            (Type::Set(old), Type::Set(new)) => {
                self.queue_visit(element, *old, *new, distinct_context)
            }
            (Type::Set(old) | Type::Array { element: old, .. }, Type::Sequence(new))
                if may_widen =>
            {
                self.add_type_change(true)?;
                self.queue_visit(element, *old, *new, context)
            }
            (
                Type::Array { element: old, length },
                Type::Array { element: new, length: new_length },
            ) if length == new_length => self.queue_visit(element, *old, *new, context),
            (Type::Tuple(old), Type::Tuple(new)) if old.len() == new.len() => {
                self.compare_tuples(old, new, context)
            }
            (Type::Map { key, value }, Type::Map { key: new_key, value: new_value }) => {
                self.queue_visit(Segment::Text("[key]"), *key, *new_key, distinct_context)?;
                self.queue_visit(element, *value, *new_value, context)
            }
            (Type::Struct(old), Type::Struct(new)) if context.usage == Usage::Key => {
                self.compare_key_structs(old, new)
            }
            (Type::Struct(old_struct), Type::Struct(new_struct)) => {
                self.compare_input_aliases(old_type, new_type)?;
                self.compare_structs((old, old_struct), (new, new_struct))
            }
            (Type::Enum(old_enum), Type::Enum(new)) => {
                self.compare_input_aliases(old_type, new_type)?;
                self.compare_enums((old, old_enum), new)
            }
            (Type::Promise(old), Type::Promise(new))
            | (Type::Resolver(old), Type::Resolver(new)) => {
                let is_resolver = matches!(old_type, Type::Resolver(_));
                let is_written = is_resolver != (context.usage == Usage::Result);
                let usage = if is_written { Usage::Result } else { Usage::Outcome };
                let Some((old, new)) = old.zip(*new) else { return Ok(()) };
                let context = Context { is_in_message: self.is_interface(), ..Context::new(usage) };
                self.queue_visit(Segment::Text("[value]"), old, new, context)
            }
            (Type::Collection(old_handle), Type::Collection(new_handle)) => {
                self.compare_collections((old, old_handle), (new, new_handle))
            }
            _ => {
                self.add_type_change(false)?;
                self.compare_overlapping_parts(old_type, new_type)
            }
        }
    }

    pub(super) fn add_type_change(&mut self, is_compatible: bool) -> Result {
        let Visit { old, new, .. } = self.visits[self.visit_index];
        let (old, new) = (self.old.describe_type(old), self.new.describe_type(new));
        let text = format!("changes type from {old:?} to {new:?}");
        match is_compatible {
            true => self.add_difference(Segment::None, Effect::Compatible, text),
            false => self.add_break(Segment::None, Cause::Structure, text),
        }
    }

    /// Whether a value of the type `index` can be `null`, which an `Optional` reads as `None`.
    pub(super) fn is_nullable(
        &self,
        module: &'a ModuleDescription,
        index: TypeIndex,
    ) -> Result<bool> {
        Ok(match module.get_type(self.unwrap_named_type(module, index)?.1) {
            Type::Scalar(name) => name == Type::UNIT || name == Type::ANY_VALUE,
            body => matches!(body, Type::Optional(_) | Type::Named(_)),
        })
    }

    fn compare_tuples(&mut self, old: &[TypeIndex], new: &[TypeIndex], context: Context) -> Result {
        let get_name = |module: &'a ModuleDescription, index| match module.get_type(index) {
            Type::Named(named) if module.has_declared_layouts() => Some(&named.name),
            _ => None,
        };
        // A type may be renamed, but one whose name moves to another position has moved.
        let mut displaced_names = BTreeMap::new();
        for (index, (&old, &new)) in old.iter().zip(new).enumerate() {
            self.queue_visit(Segment::Index(index), old, new, context)?;
            let (old_name, new_name) = (get_name(self.old, old), get_name(self.new, new));
            for (side, name) in [old_name, new_name].into_iter().enumerate() {
                let Some(name) = name else { continue };
                self.budget.add_text(name)?;
                if old_name != new_name && *displaced_names.entry(name).or_insert(side) != side {
                    let text = format!("changes the position of its element of type {name:?}");
                    return self.add_break(Segment::None, Cause::Structure, text);
                }
            }
        }
        Ok(())
    }
}

/// Whether the scalar `new` reads every value of the scalar `old` unchanged.
fn is_wider_scalar(old: &str, new: &str) -> bool {
    let parse_integer = |name: &str| {
        let bit_count: u8 = name.strip_prefix(['u', 'i'])?.parse().ok()?;
        Some((name.starts_with('i'), bit_count))
    };
    match (parse_integer(old), parse_integer(new)) {
        (Some((is_old_signed, old_bits)), Some((is_new_signed, new_bits))) => {
            old_bits < new_bits && (is_new_signed || !is_old_signed)
        }
        _ => matches!((old, new), ("f32", "f64") | ("char", "String") | (_, Type::ANY_VALUE)),
    }
}
