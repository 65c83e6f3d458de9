//! Finds the value types that share an entry schema, and have migration steps or defaults of their own.
//!
//! The schema's layout describes one of them, and nothing tells which type a stored entry has.

use std::{collections::BTreeSet, mem::discriminant};

use vatwork_abi::{
    Manifest,
    layout::{Layouts, Type, TypeIndex},
};

use super::{Budget, TooComplex};

/// Most types are rejected by their variant or their name.
const TYPES_PER_STEP: usize = 64;

/// The types besides the layout of the entry schema `name` that may read its records as other values.
pub fn list_other_entry_types(
    manifest: &Manifest,
    layouts: &Layouts,
    name: &str,
    budget: &Budget,
) -> Result<Vec<TypeIndex>, TooComplex> {
    let Some(index) = manifest.entry_schemas.iter().position(|schema| schema.name == name) else {
        return Ok(Vec::new());
    };
    let entries = &layouts.records[layouts.records.len() - manifest.entry_schemas.len()..];
    let is_handle = |candidate: &Type| matches!(candidate, Type::Collection(handle) if handle.entry_schema.as_deref() == Some(name));
    budget.add_steps(1 + layouts.types.len() / TYPES_PER_STEP)?;
    let candidates: BTreeSet<_> = if layouts.find_receivers().is_some() {
        let declarations = layouts.iter_handle_values();
        let own = declarations.filter(|(handle, _)| is_handle(layouts.get_type(*handle)));
        own.map(|(_, value)| value).collect()
    } else if layouts.types.iter().filter(|candidate| is_handle(candidate)).count() > 1 {
        // The SDK of release 0.2 describes such a type, but does not declare which handle has it.
        let entry_types = BTreeSet::from_iter(entries.iter().map(|entry| entry.value));
        let indexes = (0..layouts.types.len() as u32).map(TypeIndex);
        indexes.filter(|index| !entry_types.contains(index)).collect()
    } else {
        BTreeSet::new()
    };
    let mut others = Vec::new();
    for candidate in candidates {
        if differs_only_in_code(layouts, entries[index].value, candidate, budget)? {
            others.push(candidate);
        }
    }
    Ok(others)
}

/// Whether the types can share an entry schema, and have separate migration steps or defaults.
fn differs_only_in_code(
    layouts: &Layouts,
    first: TypeIndex,
    other: TypeIndex,
    budget: &Budget,
) -> Result<bool, TooComplex> {
    // The schema's name includes those of the outermost named types only.
    let (mut pending, mut visited) = (vec![(first, other, true)], BTreeSet::new());
    let mut has_code = false;
    while let Some((first, other, is_outermost)) = pending.pop() {
        let types = [first, other].map(|index| layouts.get_type(index));
        match types {
            _ if first == other => continue,
            [first, other] if discriminant(first) != discriminant(other) => return Ok(false),
            [Type::Scalar(first), Type::Scalar(other)] if first != other => return Ok(false),
            [Type::Named(first), Type::Named(other)]
                if is_outermost && first.name != other.name =>
            {
                return Ok(false);
            }
            [Type::Scalar(_) | Type::Promise(_) | Type::Resolver(_), _] => continue,
            _ if !visited.insert((first, other)) => continue,
            [Type::Named(named), _] => has_code |= named.previous.is_some(),
            [Type::Struct(definition), _] => {
                has_code |= definition.fields.iter().any(|field| layouts.has_own_default(field))
            }
            _ => {}
        }
        let [(first_shell, first_parts), (other_shell, other_parts)] = types.map(Type::split_parts);
        budget.add_steps(1 + first_parts.len() + other_parts.len())?;
        if first_shell != other_shell {
            return Ok(false);
        }
        let is_outermost = is_outermost && !matches!(first_shell, Type::Named(_));
        let pairs = first_parts.into_iter().zip(other_parts);
        pending.extend(pairs.map(|(first, other)| (first, other, is_outermost)));
    }
    Ok(has_code)
}
