//! Compares the fields of two structs.

use vatwork_abi::layout::{Field, FieldDefault, StructType, Type, TypeIndex, UnknownFieldHandling};

use super::{
    Cause, Comparison, Context, Effect, MemberId, Result, Segment, UnknownFieldPolicy, Usage,
};
use crate::{defaults::has_default, description::ModuleDescription};

impl<'a> Comparison<'a> {
    pub(super) fn compare_structs(
        &mut self,
        (old_index, old): (TypeIndex, &'a StructType),
        (new_index, new): (TypeIndex, &'a StructType),
    ) -> Result {
        let usage = self.get_context().usage;
        let [old_names, new_names] = [old, new]
            .map(|side| side.fields.iter().map(|field| (&field.name, &field.aliases[..])));
        let pairs = self.match_members(old_names, new_names, usage == Usage::Result)?;
        let mut is_read = vec![false; new.fields.len()];
        for pair in &pairs {
            match *pair {
                (Some(index), Some(new_field)) => {
                    let field = &old.fields[index];
                    if std::mem::replace(&mut is_read[new_field], true) {
                        let text = format!(
                            "is read as {:?}, like another field",
                            new.fields[new_field].name
                        );
                        self.add_break(Segment::Field(&field.name), Cause::Structure, text)?;
                    }
                    self.compare_fields(field, &new.fields[new_field], (new_index, new_field))?;
                }
                (Some(index), None) => self.add_removed_field(
                    &old.fields[index],
                    (old_index, index),
                    (new_index, new),
                )?,
                (None, Some(index)) => {
                    self.add_new_field(&new.fields[index], (new_index, index), old)?
                }
                (None, None) => unreachable!("a member belongs to one of the types"),
            }
        }
        // For a record, this is decided by the running module's type and not by the stored one.
        if let Usage::Outcome | Usage::Result = usage
            && let Some((Some(removed), _)) = pairs.iter().find(|(_, new)| new.is_none())
            && let Some((_, Some(added))) = pairs.iter().find(|(old, _)| old.is_none())
        {
            let text = format!("is replaced by {:?}", new.fields[*added].name);
            let segment = Segment::Field(&old.fields[*removed].name);
            match usage == Usage::Outcome
                && self.is_interface()
                && new.unknown_fields != UnknownFieldHandling::Deny
                && !self.are_disjoint(old_index, new_index)?
            {
                true => self.add_reinterpretation(segment, text)?,
                false => self.add_break(segment, Cause::Structure, text)?,
            }
        } else if usage == Usage::Outcome {
            for pair in pairs {
                match pair {
                    (Some(index), None) if new.unknown_fields != UnknownFieldHandling::Deny => {
                        self.ignored_fields.push((self.visit_index, &old.fields[index]))
                    }
                    (None, Some(index)) if has_default(&new.fields[index]) => {
                        self.added_field = Some(&new.fields[index])
                    }
                    _ => {}
                }
            }
        }
        Ok(())
    }

    /// Reports each field that one struct of a promised value now ignores, if another gains a field with
    /// a default. As within one struct, that is how a rename looks.
    pub(super) fn add_moved_fields(&mut self) -> Result {
        let Some(added) = self.added_field else { return Ok(()) };
        for (visit_index, field) in std::mem::take(&mut self.ignored_fields) {
            self.visit_index = visit_index;
            let text = format!("is removed while {:?} is added to another struct", added.name);
            self.add_reinterpretation(Segment::Field(&field.name), text)?;
        }
        Ok(())
    }

    fn compare_fields(&mut self, old: &'a Field, new: &'a Field, new_id: MemberId) -> Result {
        let (context, segment) = (self.get_context(), Segment::Field(&old.name));
        if old.name != new.name {
            let text = format!("is renamed to {:?}", new.name);
            self.add_difference(segment, Effect::RenamedField(new_id), text)?;
        }
        let (writer, reader) = if context.usage == Usage::Result { (new, old) } else { (old, new) };
        let are_defaults_exact = self.old.has_declared_layouts() && self.new.has_declared_layouts();
        // The default of an `Option` is not an empty sequence, and an author's type defines its own.
        let classify_default = |module: &ModuleDescription, field: &Field| {
            let value = module.get_type(field.value);
            (matches!(value, Type::Optional(_)), matches!(value, Type::Named(_)))
        };
        let restores_empty_value = match reader.default {
            FieldDefault::Required => false,
            FieldDefault::TypeDefault => {
                classify_default(self.old, old) == classify_default(self.new, new)
            }
            FieldDefault::Custom => !are_defaults_exact,
            FieldDefault::Unknown => reader.is_omitted_if_empty,
        };
        let is_known = |field: &Field| field.default != FieldDefault::Unknown;
        if writer.is_omitted_if_empty && !restores_empty_value {
            let text = "is omitted if it is empty, but would not be read as empty".into();
            self.add_break(segment, Cause::Structure, text)?;
        } else if has_default(old) && new.default == FieldDefault::Required {
            match context.usage {
                Usage::Arguments | Usage::Outcome => {
                    self.add_break(segment, Cause::Structure, "loses its default".into())?
                }
                _ => {
                    self.add_difference(segment, Effect::Compatible, "loses its default".into())?
                }
            }
        } else if is_known(old) && !has_default(old) && has_default(new) {
            self.add_difference(segment, Effect::Compatible, "gains a default".into())?;
        } else if old.is_omitted_if_empty != new.is_omitted_if_empty {
            let text = "changes whether it is omitted if it is empty".into();
            self.add_difference(segment, Effect::Compatible, text)?;
        }
        self.compare_input_defaults(old, new)?;
        self.queue_visit(segment, old.value, new.value, context)
    }

    fn add_removed_field(
        &mut self,
        field: &'a Field,
        id: MemberId,
        (new_index, new): (TypeIndex, &StructType),
    ) -> Result {
        use UnknownFieldPolicy::*;
        let Context { usage, is_distinct, .. } = self.get_context();
        let is_carried = new.unknown_fields == UnknownFieldHandling::Carry;
        let refuse = |detail| Err((Cause::Structure, detail));
        let outcome = match usage {
            Usage::Result if has_default(field) => Ok((Effect::Compatible, "")),
            Usage::Result | Usage::Arguments | Usage::Key => refuse(""),
            _ if new.unknown_fields == UnknownFieldHandling::Deny => {
                refuse(" from a type that denies unknown fields")
            }
            _ if is_distinct => {
                refuse(" from a set's element or a map's key, which could make two equal")
            }
            Usage::Outcome => Ok((Effect::IgnoredField(id, new_index), "")),
            Usage::Record(Discard) if is_carried => refuse(
                ", but the struct's UnknownFields would keep it: drop it in a migration step",
            ),
            Usage::Record(Discard) => {
                Ok((Effect::DiscardedField(id), ", and its stored values are discarded"))
            }
            Usage::Record(RefuseInStep) => {
                refuse(": the previous type lacks it, so the migration step would lose it")
            }
            Usage::Record(_) if !has_default(field) => refuse(" without a new schema version"),
            Usage::Record(Preserve) if is_carried => {
                Ok((Effect::CarriedField(id, new_index), ", and its stored values are carried"))
            }
            Usage::Record(Preserve) => Ok((Effect::UncarriedField(id), "")),
        };
        let segment = Segment::Field(&field.name);
        match outcome {
            Ok((effect, detail)) => {
                self.add_difference(segment, effect, format!("is removed{detail}"))
            }
            Err((cause, detail)) => self.add_break(segment, cause, format!("is removed{detail}")),
        }
    }

    fn add_new_field(&mut self, field: &'a Field, id: MemberId, old: &StructType) -> Result {
        let segment = Segment::Field(&field.name);
        let refusal = match self.get_context().usage {
            Usage::Result if old.unknown_fields == UnknownFieldHandling::Deny => {
                "is added to a type that denies unknown fields"
            }
            Usage::Record(_) if has_default(field) => {
                return self.add_difference(segment, Effect::AddedField(id), "is added".into());
            }
            usage if usage == Usage::Result || has_default(field) => {
                return self.add_difference(segment, Effect::Compatible, "is added".into());
            }
            _ => "is added without a default",
        };
        self.add_break(segment, Cause::Structure, refusal.into())
    }
}
