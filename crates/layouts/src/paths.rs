//! Finds where a module stores each of its types.

use std::{collections::BTreeSet, iter::successors};

use vatwork_abi::{
    layout::{Type, TypeIndex},
    limits::MAX_NESTING_DEPTH,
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

/// Whether a value of `root` can hold a map whose only entry is `{null: number}`. That is the encoding
/// of a reference, so only a decoder that knows the type can tell them apart.
pub fn can_hold_reference_encoding(
    module: &ModuleDescription,
    root: TypeIndex,
    budget: &Budget,
) -> Result<bool, TooComplex> {
    for index in collect_stored_types(module, root, budget)? {
        let Type::Map { key, value } = module.get_type(index) else { continue };
        let can_be_null = iter_wrapped_types(module, *key).any(|part| match part {
            Type::Scalar(name) => name == Type::UNIT,
            part => matches!(part, Type::Optional(_)),
        });
        let can_be_number = iter_wrapped_types(module, *value).any(|part| {
            matches!(part, Type::Scalar(name) if name.starts_with(['u', 'i']) || name == Type::ANY_VALUE)
        });
        if can_be_null && can_be_number {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The type `index`, and those inside it that can have the same encoding.
fn iter_wrapped_types(module: &ModuleDescription, index: TypeIndex) -> impl Iterator<Item = &Type> {
    let types = successors(Some(module.get_type(index)), |wrapper| match wrapper {
        Type::Named(named) => Some(module.get_type(named.body)),
        Type::Optional(value) => Some(module.get_type(*value)),
        _ => None,
    });
    types.take(MAX_NESTING_DEPTH)
}
