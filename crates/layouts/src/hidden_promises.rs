//! Checks the stored promises of a module that declares layouts, but not those promises' types.
//!
//! The SDK of release 0.2 omits them where collections share an entry schema. Any type of the module
//! may be the omitted one, so none may change.

use std::collections::BTreeMap;

use vatwork_abi::{
    SchemaOwner,
    layout::{Type, TypeIndex},
};

use super::{
    Budget, TooComplex,
    comparison::{Usage, compare_types},
    description::ModuleDescription,
    paths::collect_stored_types,
};

fn index_named_types(module: &ModuleDescription) -> BTreeMap<&String, Vec<TypeIndex>> {
    let mut indexes = BTreeMap::<_, Vec<_>>::new();
    for (candidate, index) in module.get_layouts().types.iter().zip(0..) {
        if let Type::Named(named) = candidate {
            indexes.entry(&named.name).or_default().push(TypeIndex(index));
        }
    }
    indexes
}

fn has_hidden_promise(
    owner: &SchemaOwner,
    module: &ModuleDescription,
    budget: &Budget,
) -> Result<bool, TooComplex> {
    let Some((_, layout)) = module.find_record(owner) else { return Ok(false) };
    let mut types = collect_stored_types(module, layout.value, budget)?.into_iter();
    Ok(types.any(|index| *module.get_type(index) == Type::Promise(None))
        && module.hides_promise_types())
}

/// Why `new` might misread a promise in the records of `owner` that `writer` wrote.
pub fn find_hidden_promise_change(
    owner: &SchemaOwner,
    writer: &ModuleDescription,
    new: &ModuleDescription,
    budget: &Budget,
) -> Result<Option<String>, TooComplex> {
    let is_applicable = matches!(owner, SchemaOwner::Entry(_))
        && writer.has_declared_layouts()
        && (has_hidden_promise(owner, writer, budget)? || has_hidden_promise(owner, new, budget)?);
    if !is_applicable {
        return Ok(None);
    }
    budget.add_steps(writer.get_layouts().types.len() + new.get_layouts().types.len())?;
    let new_types = index_named_types(new);
    for (name, old_indexes) in index_named_types(writer) {
        let Some(new_indexes) = new_types.get(name) else { continue };
        'types: for old_index in old_indexes {
            for new_index in new_indexes {
                let differences =
                    compare_types((writer, old_index), (new, *new_index), Usage::Outcome, budget)?;
                if !differences.iter().any(|difference| difference.effect.is_breaking()) {
                    continue 'types;
                }
            }
            return Ok(Some(format!(
                "a module does not declare the types of their promises, and the type {name:?} \
                 changes: first upgrade to the unchanged source, rebuilt with the current SDK"
            )));
        }
    }
    Ok(None)
}
