//! The rules for arguments and outcomes, which another component encodes. It may use any alias, omit
//! any field that has a default, and have sent the value before the upgrade. A result must likewise
//! not decode with another meaning for a caller that expects the old type.

use vatwork_abi::{
    layout::{Field, FieldDefault, Type, TypeIndex, UnknownFieldHandling},
    limits::MAX_NESTING_DEPTH,
};

use super::{Cause, Comparison, Context, Effect, Result, Segment, Usage};
use crate::{
    defaults::{DefaultChange, compare_defaults, has_default},
    members::MemberIndex,
};

/// No value decodes as two types of different classes.
#[derive(PartialEq, Eq)]
enum EncodingClass {
    Number,
    Text,
    Array,
    Map,
}

fn classify_encoding(body: &Type) -> Option<EncodingClass> {
    Some(match body {
        Type::Scalar(name) if name.starts_with(['u', 'i', 'f']) => EncodingClass::Number,
        Type::Scalar(name) if name == "String" || name == "char" => EncodingClass::Text,
        Type::Sequence(_) | Type::Set(_) | Type::Array { .. } | Type::Tuple(_) => {
            EncodingClass::Array
        }
        Type::Struct(_) | Type::Map { .. } => EncodingClass::Map,
        _ => return None,
    })
}

impl<'a> Comparison<'a> {
    fn is_input(&self) -> bool {
        matches!(self.get_context().usage, Usage::Arguments | Usage::Outcome)
    }

    /// Whether a break affects only callers, and can therefore be allowed.
    pub(super) fn is_interface(&self) -> bool {
        let Context { usage, is_in_message, .. } = self.get_context();
        is_in_message || matches!(usage, Usage::Arguments | Usage::Result)
    }

    /// Compares the parts of two containers of different types that can have the same encoding.
    pub(super) fn compare_overlapping_parts(&mut self, old: &Type, new: &Type) -> Result {
        let class = classify_encoding(old);
        if !self.is_interface() || class.is_none() || class != classify_encoding(new) {
            return Ok(());
        }
        let [old_parts, new_parts] = [old, new].map(|container| match container {
            Type::Map { value, .. } => vec![*value],
            _ => container.list_parts(),
        });
        // Two tuples of different lengths share no value.
        if matches!((old, new), (Type::Tuple(_), Type::Tuple(_))) {
            return Ok(());
        }
        for old in old_parts {
            for new in &new_parts {
                self.queue_visit(Segment::Text("[]"), old, *new, self.get_context())?;
            }
        }
        Ok(())
    }

    /// The reader would decode the value, with another meaning.
    pub(super) fn add_reinterpretation(&mut self, segment: Segment<'a>, text: String) -> Result {
        match self.is_interface() {
            true => self.add_difference(segment, Effect::ReinterpretsMessages, text),
            false => self.add_break(segment, Cause::Structure, text),
        }
    }

    /// `old` and `new` are two structs or two enums.
    pub(super) fn compare_input_aliases(&mut self, old: &'a Type, new: &'a Type) -> Result {
        if !self.is_input() || !self.new.has_declared_layouts() {
            return Ok(());
        }
        let readers = MemberIndex::from_type(new, self.budget)?;
        for (name, aliases) in old.list_member_names() {
            let Some(reader) = readers.find_reader(name) else { continue };
            let segment = match old {
                Type::Enum(_) => Segment::Variant(name),
                _ => Segment::Field(name),
            };
            // An outcome's unknown field is ignored unless denied, so its reader would get the default.
            let reads_default = self.get_context().usage == Usage::Outcome
                && matches!(new, Type::Struct(new) if has_default(&new.fields[reader])
                    && new.unknown_fields != UnknownFieldHandling::Deny);
            for alias in aliases {
                self.budget.add_text(alias)?;
                let text = format!("loses its alias {alias:?}");
                match readers.find_reader(alias) {
                    Some(index) if index == reader => {}
                    Some(_) => self.add_reinterpretation(segment, text + " to another member")?,
                    None if reads_default => self.add_reinterpretation(segment, text)?,
                    None => self.add_break(segment, Cause::Structure, text)?,
                }
            }
        }
        Ok(())
    }

    pub(super) fn compare_input_defaults(&mut self, old: &'a Field, new: &'a Field) -> Result {
        if !self.is_input() {
            return Ok(());
        }
        let segment = Segment::Field(&old.name);
        let text = match compare_defaults((self.old, old), (self.new, new), self.budget)? {
            DefaultChange::Unchanged => return Ok(()),
            DefaultChange::Unknown => {
                let text = "has a default that cannot be compared".into();
                return self.add_difference(segment, Effect::UnknownDefault, text);
            }
            DefaultChange::Changed => "changes its default",
        };
        self.add_reinterpretation(segment, text.into())
    }

    /// Whether the layouts prove that the reader decodes no value that the writer sends.
    pub(super) fn are_disjoint(&self, old: TypeIndex, new: TypeIndex) -> Result<bool> {
        match self.get_context().usage {
            Usage::Result => {
                Self::new(self.new, self.old, self.budget).refuses_all(new, old, false, 0)
            }
            Usage::Outcome => self.refuses_all(old, new, false, 0),
            _ => self.refuses_all(old, new, self.new.has_declared_layouts(), 0),
        }
    }

    /// Whether `new` refuses every value of `old`. `is_strict` says that it refuses unknown fields.
    fn refuses_all(
        &self,
        old: TypeIndex,
        new: TypeIndex,
        is_strict: bool,
        depth: usize,
    ) -> Result<bool> {
        self.budget.add_steps(1)?;
        let [old_type, new_type] = [self.old.get_type(old), self.new.get_type(new)];
        let are_parts_disjoint = |old, new| self.refuses_all(old, new, is_strict, depth + 1);
        match (old_type, new_type) {
            _ if depth == MAX_NESTING_DEPTH => Ok(false),
            (Type::Named(named), _) => are_parts_disjoint(named.body, new),
            (_, Type::Named(named)) => are_parts_disjoint(old, named.body),
            (Type::Tuple(old), Type::Tuple(new)) if old.len() != new.len() => Ok(true),
            (Type::Struct(old), Type::Struct(new)) => {
                let readers = MemberIndex::from_type(new_type, self.budget)?;
                let is_required = |field: &Field| field.default == FieldDefault::Required;
                let is_strict = is_strict || new.unknown_fields == UnknownFieldHandling::Deny;
                let mut is_sent = vec![false; new.fields.len()];
                for field in &old.fields {
                    self.budget.add_steps(1 + field.aliases.len())?;
                    let names = [&field.name].into_iter().chain(&field.aliases);
                    let indexes =
                        Vec::from_iter(names.filter_map(|name| readers.find_reader(name)));
                    indexes.iter().for_each(|index| is_sent[*index] = true);
                    let is_refused = match indexes[..] {
                        _ if !is_required(field) => false,
                        // An unknown field is ignored if it is `null`.
                        [] => is_strict && !self.is_nullable(self.old, field.value)?,
                        [index] => are_parts_disjoint(field.value, new.fields[index].value)?,
                        _ => false,
                    };
                    if is_refused {
                        return Ok(true);
                    }
                }
                Ok(new
                    .fields
                    .iter()
                    .zip(is_sent)
                    .any(|(field, is_sent)| is_required(field) && !is_sent))
            }
            _ => {
                let classes = classify_encoding(old_type).zip(classify_encoding(new_type));
                Ok(classes.is_some_and(|(old, new)| old != new))
            }
        }
    }
}
