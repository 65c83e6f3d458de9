//! Finds where a module stores each of its types.

use std::collections::BTreeSet;

use vatwork_abi::{
    SchemaOwner,
    layout::{CollectionType, Type, TypeIndex},
};

use super::{Budget, TooComplex, description::ModuleDescription};

/// The types of the values that a stored value of `container` directly holds.
fn list_stored_parts(container: &Type) -> Vec<TypeIndex> {
    match container {
        Type::Named(named) => vec![named.body],
        Type::Promise(_) | Type::Resolver(_) | Type::Collection(_) => Vec::new(),
        _ => container.list_parts(),
    }
}

/// `root` and the types that a value of it holds, at any depth of one record.
pub fn collect_stored_types(
    module: &ModuleDescription,
    root: TypeIndex,
    budget: &Budget,
) -> Result<BTreeSet<TypeIndex>, TooComplex> {
    let (mut pending, mut visited) = (vec![root], BTreeSet::new());
    while let Some(index) = pending.pop() {
        budget.add_steps(1)?;
        if visited.insert(index) {
            pending.extend(list_stored_parts(module.get_type(index)));
        }
    }
    Ok(visited)
}

/// The types whose values no object or key identifies: those that `module` stores in a sequence, in
/// a queue, or at several paths from its kinds and handlers.
pub fn collect_movable_types(module: &ModuleDescription) -> BTreeSet<TypeIndex> {
    let find_value_type = |owner: &SchemaOwner| Some(module.find_record(owner)?.1.value);
    let roots = module.iter_owners().filter(|owner| !matches!(owner, SchemaOwner::Entry(_)));
    let mut pending = Vec::from_iter(roots.filter_map(find_value_type).map(|root| (root, false)));
    let (mut visited, mut movable) = (BTreeSet::new(), BTreeSet::new());
    while let Some((index, is_in_movable)) = pending.pop() {
        let is_movable = !visited.insert(index) || is_in_movable;
        if is_movable && !movable.insert(index) {
            continue;
        }
        match module.get_type(index) {
            Type::Collection(CollectionType { key, entry_schema: Some(name), .. }) => {
                let entry = find_value_type(&SchemaOwner::Entry(name.clone()));
                pending.extend(entry.map(|entry| (entry, is_movable || key.is_none())));
            }
            container => {
                let is_sequence =
                    matches!(container, Type::Sequence(_) | Type::Set(_) | Type::Array { .. });
                let parts = list_stored_parts(container).into_iter();
                pending.extend(parts.map(|part| (part, is_movable || is_sequence)));
            }
        }
    }
    movable
}
