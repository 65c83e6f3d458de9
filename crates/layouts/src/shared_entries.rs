//! Finds the value types that share an entry schema, and have migration steps or defaults of their own.
//!
//! The schema's layout describes one of them, and nothing tells which type a stored entry has.

use std::{collections::BTreeSet, mem::discriminant};

use vatwork_abi::{
    Manifest, SchemaOwner,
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

/// Whether a module without layouts may have several types for the entry schema `name`: its type names
/// have several handles of that schema, or one inside an entry schema that may have several types.
pub fn has_several_handles(
    manifest: &Manifest,
    name: &str,
    budget: &Budget,
) -> Result<bool, TooComplex> {
    let mut name = name.to_owned();
    for _ in &manifest.entry_schemas {
        let mut holders = Vec::new();
        for (owner, schema) in manifest.iter_schemas() {
            for text in schema.fields.iter().map(|field| &field.type_name) {
                budget.add_text(text)?;
                holders.extend((0..count_handles(text, &name).min(2)).map(|_| owner.clone()));
            }
        }
        match &holders[..] {
            [SchemaOwner::Entry(holder)] => name = holder.clone(),
            _ => return Ok(holders.len() > 1),
        }
    }
    Ok(true)
}

/// The number of handles of the entry schema `name` in `type_name`. It omits a handle inside another
/// handle's value type, which the outer handle's entry schema lists again.
fn count_handles(type_name: &str, name: &str) -> usize {
    let (mut handle_count, mut depth, mut arguments_start) = (0, 0_usize, 0);
    for (index, bracket) in type_name.match_indices(['<', '>']) {
        match (bracket, depth) {
            ("<", 0) => {
                let mut words = type_name[..index].rsplit(|next: char| !next.is_alphanumeric());
                if let Some("Map" | "TransientMap" | "Queue" | "TransientQueue") = words.next() {
                    (depth, arguments_start) = (1, index + 1);
                }
            }
            ("<", _) => depth += 1,
            (_, 1) => {
                let prefix = type_name[arguments_start..index].strip_suffix(name);
                let has_name = prefix.is_some_and(|key| key.is_empty() || key.ends_with(", "));
                (handle_count, depth) = (handle_count + usize::from(has_name), 0);
            }
            _ => depth = depth.saturating_sub(1),
        }
    }
    handle_count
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
