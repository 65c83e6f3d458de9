//! Compares the handles of two collections, and their keys.

use vatwork_abi::{
    Durability, SchemaOwner,
    layout::{CollectionType, StructType, Type, TypeIndex},
};

use super::{Cause, Comparison, Context, Result, Segment, UnknownFieldPolicy, Usage};

impl<'a> Comparison<'a> {
    pub(super) fn compare_collections(
        &mut self,
        (old_index, old): (TypeIndex, &'a CollectionType),
        (new_index, new): (TypeIndex, &'a CollectionType),
    ) -> Result {
        if old.key.is_some() != new.key.is_some()
            || old.entry_schema.is_some() != new.entry_schema.is_some()
        {
            return self.add_type_change(false);
        }
        if old.durability != new.durability {
            let text = format!(
                "changes from a {:?} collection to a {:?} one, but a collection keeps the durability \
                 that it was created with",
                old.durability, new.durability
            );
            return self.add_break(Segment::None, Cause::Collection, text);
        }
        if old.durability == Durability::Transient {
            return Ok(());
        }
        if let Some((old_name, new_name)) = old.entry_schema.as_ref().zip(new.entry_schema.as_ref())
        {
            self.budget.add_text(old_name)?;
            if old_name != new_name {
                let is_readable =
                    self.new.find_schema(&SchemaOwner::Entry(old_name.clone())).is_some();
                let cause = if is_readable { Cause::Structure } else { Cause::Collection };
                let text =
                    format!("changes the name of its value type from {old_name:?} to {new_name:?}");
                self.add_break(Segment::None, cause, text)?;
            } else {
                self.compare_entry_promises(old_index, new_index, old_name)?;
            }
        }
        let Some((old, new)) = old.key.zip(new.key) else { return Ok(()) };
        self.queue_visit(
            Segment::Text("[key]"),
            old,
            new,
            Context { usage: Usage::Key, is_distinct: true, ..self.get_context() },
        )
    }

    /// Collections can share an entry schema although their promises have different types. The
    /// schema's layout then omits those types, so they are compared for each handle.
    fn compare_entry_promises(&mut self, old: TypeIndex, new: TypeIndex, name: &'a str) -> Result {
        let handles = [(self.old, old), (self.new, new)];
        if handles.iter().all(|(module, handle)| module.find_handle_value(*handle).is_none()) {
            return Ok(());
        }
        let owner = SchemaOwner::Entry(name.into());
        let [Some(old), Some(mut new)] = handles.map(|(module, handle)| {
            module.find_handle_value(handle).or_else(|| Some(module.find_record(&owner)?.1.value))
        }) else {
            return Ok(());
        };
        while let (Type::Named(written), Type::Named(reader)) =
            (self.old.get_type(old), self.new.get_type(new))
            && let Some(previous) = reader.previous
            && written.version < reader.compatible_since
        {
            self.budget.add_steps(1)?;
            new = previous;
        }
        let usage = Usage::Record(UnknownFieldPolicy::Discard);
        let context = Context { is_entry: true, ..Context::new(usage) };
        self.queue_visit(Segment::Entry(name), old, new, context)
    }

    pub(super) fn compare_key_structs(
        &mut self,
        old: &'a StructType,
        new: &'a StructType,
    ) -> Result {
        let [old_names, new_names] = [old, new]
            .map(|key| key.fields.iter().map(|field| field.name.as_str()).collect::<Vec<_>>());
        old_names.iter().chain(&new_names).try_for_each(|name| self.budget.add_text(name))?;
        if old_names != new_names {
            let text = format!(
                "changes its fields from ({}) to ({}), but a key is stored by position",
                old_names.join(", "),
                new_names.join(", ")
            );
            return self.add_break(Segment::None, Cause::Structure, text);
        }
        old.fields.iter().zip(&new.fields).try_for_each(|(old, new)| {
            self.queue_visit(Segment::Field(&old.name), old.value, new.value, self.get_context())
        })
    }
}
