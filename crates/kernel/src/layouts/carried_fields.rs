//! Follows the fields that a module carries in the `UnknownFields` of its structs.
//!
//! The kernel does not see them move. So each record that can hold such a struct is stamped with the
//! modules that declare the fields, and later modules are checked against those.

use std::collections::{BTreeMap, BTreeSet};

use vatwork_abi::{
    Durability, ModuleHash, SchemaOwner,
    layout::{Field, Type, TypeIndex},
};

use super::{
    TooComplex,
    comparison::{Difference, Effect, MemberId},
    description::ModuleDescription,
    paths::collect_stored_types,
    records::{RecordCheck, compare_records},
};

/// A struct of the new module, and the name of a field that it carries.
type CarriedField = (TypeIndex, String);

/// The fields that live records may hold, by the module that declares them.
#[derive(Default)]
pub struct CarriedFields(BTreeMap<ModuleHash, BTreeSet<CarriedField>>);

pub fn get_field(module: &ModuleDescription, (container, index): MemberId) -> &Field {
    match module.get_type(container) {
        Type::Struct(definition) => &definition.fields[index],
        other => unreachable!("a field belongs to type={other:?}"),
    }
}

fn collect_carried_fields(
    writer: &ModuleDescription,
    differences: &[Difference],
) -> BTreeSet<CarriedField> {
    let fields = differences.iter().filter_map(|difference| match difference.effect {
        Effect::CarriedField(id, carrier) => Some((carrier, get_field(writer, id).name.clone())),
        _ => None,
    });
    fields.collect()
}

impl CarriedFields {
    /// `differences` are between a live record of `writer` and the new module.
    pub fn add_fields(&mut self, writer: &ModuleDescription, differences: &[Difference]) {
        let fields = collect_carried_fields(writer, differences);
        if !fields.is_empty() {
            self.0.entry(writer.hash).or_default().extend(fields);
        }
    }

    /// The modules whose fields the new module may write to a record of `owner`, whose type is
    /// `value_type`. Adds a problem for each whose own layout of `owner` would not describe them.
    pub fn list_modules(
        &self,
        check: &RecordCheck,
        (owner, value_type): (&SchemaOwner, TypeIndex),
        problems: &mut Vec<String>,
    ) -> Result<Vec<ModuleHash>, TooComplex> {
        let (new, budget, mut modules) = (check.new, check.budget, Vec::new());
        let is_transient =
            new.find_kind(owner).is_some_and(|(kind, _)| kind.durability == Durability::Transient);
        if self.0.is_empty() || is_transient {
            return Ok(modules);
        }
        let stored_types = collect_stored_types(new, value_type, budget)?;
        for (hash, fields) in &self.0 {
            budget.add_steps(fields.len())?;
            let fields = fields.iter().filter(|(carrier, _)| stored_types.contains(carrier));
            let fields = Vec::from_iter(fields);
            if fields.is_empty() {
                continue;
            }
            let writer = &check.modules[hash];
            let mut differences = compare_records(owner, writer, new, budget)?.unwrap_or_default();
            differences.retain(|difference| difference.effect != Effect::BreaksCallers);
            let mut described = collect_carried_fields(writer, &differences);
            for difference in &differences {
                let added_type = match difference.effect {
                    Effect::AddedField(id) => get_field(new, id).value,
                    Effect::AddedVariant(Some(payload)) => payload,
                    effect if effect.is_breaking() => value_type,
                    _ => continue,
                };
                let undescribed = collect_stored_types(new, added_type, budget)?;
                described.retain(|(carrier, _)| !undescribed.contains(carrier));
            }
            match fields.into_iter().find(|field| !described.contains(field)) {
                None => modules.push(*hash),
                Some((_, name)) => problems.push(format!(
                    "{owner} could receive a value that carries the field {name:?}, but module \
                     {hash:.12}, which declares the field, has no compatible layout for it there: \
                     declare the field in the new module"
                )),
            }
        }
        Ok(modules)
    }
}
