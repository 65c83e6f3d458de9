//! Compares what two modules read for an absent field.

use vatwork_abi::{
    Value,
    codec::{Item, decode_value},
    layout::{Field, FieldDefault, Type, TypeIndex, decode_default_body},
};
use vatwork_types::manifest::digest_default_body;

use super::{
    Budget, TooComplex,
    description::ModuleDescription,
    members::MemberIndex,
    sample::RECORD_BYTES_PER_STEP,
    values::{Node, ValueInterpreter},
};

/// The search for a declaration only tests each type's prefix.
const TYPES_PER_STEP: usize = 64;
/// Two declarations are first compared as text.
const COMPARED_BYTES_PER_STEP: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum DefaultChange {
    Unchanged,
    /// The layouts do not show both values.
    Unknown,
    Changed,
}

pub fn has_default(field: &Field) -> bool {
    matches!(field.default, FieldDefault::TypeDefault | FieldDefault::Custom)
}

/// `Unchanged` also if a field has no default, or a module declares no layouts.
pub fn compare_defaults(
    (old, old_field): (&ModuleDescription, &Field),
    (new, new_field): (&ModuleDescription, &Field),
    budget: &Budget,
) -> Result<DefaultChange, TooComplex> {
    let are_exact = old.has_declared_layouts() && new.has_declared_layouts();
    if !are_exact
        || !has_default(old_field)
        || !has_default(new_field)
        || std::ptr::eq(old_field, new_field)
    {
        return Ok(DefaultChange::Unchanged);
    }
    let declarations =
        [find_declaration(old, old_field, budget)?, find_declaration(new, new_field, budget)?];
    let (old_hex, new_hex) = match declarations {
        [Some(old), Some(new)] if is_constant(old) && is_constant(new) => (old, new),
        // The new function may be the fix of one that panics.
        [Some(""), Some(new)] if !new.is_empty() => return Ok(DefaultChange::Unknown),
        [Some(old), Some(new)] if is_constant(old) != is_constant(new) => {
            // Samples that release 0.3 stored can prove a change, but not its absence.
            let is_equal = old.split(' ').all(|old| new.split(' ').all(|new| old == new));
            return Ok(if is_equal { DefaultChange::Unknown } else { DefaultChange::Changed });
        }
        [Some(old), Some(_)] if !old.is_empty() => return Ok(DefaultChange::Unknown),
        _ if old_field.default != new_field.default => return Ok(DefaultChange::Changed),
        _ => {
            let change =
                compare_type_defaults((old, old_field.value), (new, new_field.value), budget)?;
            return Ok(match old_field.default {
                FieldDefault::Custom => change.max(DefaultChange::Unknown),
                _ => change,
            });
        }
    };
    budget.add_steps(old_hex.len() / COMPARED_BYTES_PER_STEP)?;
    if old_hex == new_hex {
        return Ok(DefaultChange::Unchanged);
    }
    let Some((old_body, new_body)) = decode_hex(old_hex, budget)?.zip(decode_hex(new_hex, budget)?)
    else {
        return Ok(DefaultChange::Unknown);
    };
    if digest_default_body(&old_body) == digest_default_body(&new_body) {
        return Ok(DefaultChange::Unchanged);
    }
    // Digests that differ may be of different values, and no flag confirms a constant.
    let Some((mut old_value, mut new_value)) = decode_body(&old_body).zip(decode_body(&new_body))
    else {
        return Ok(DefaultChange::Changed);
    };
    // The old module omits some fields if they are empty.
    let old_values = ValueInterpreter::new(old.get_layouts());
    let is_complete =
        fill_absent_fields((old, &old_values), Node::new(old_field.value), &mut old_value, budget)?;
    let (values, node) = (ValueInterpreter::new(new.get_layouts()), Node::new(new_field.value));
    // The old module reads no added field, but one may be the replacement of a removed field.
    if is_complete && !values.has_unknown_fields(node, &old_value) {
        values.remove_added_fields(node, &old_value, &mut new_value);
    }
    let is_equal =
        values.encode_canonically(node, &old_value) == values.encode_canonically(node, &new_value);
    Ok(if is_equal { DefaultChange::Unchanged } else { DefaultChange::Changed })
}

/// Whether the declaration `hex` has exactly one value.
fn is_constant(hex: &str) -> bool {
    !hex.is_empty() && !hex.contains(' ')
}

/// Adds the defaults that `module` declares for the absent fields of `item`, at every depth. Returns
/// whether no field remains absent.
fn fill_absent_fields<'a>(
    (module, values): (&ModuleDescription, &ValueInterpreter<'a>),
    node: Node<'a>,
    item: &mut Item,
    budget: &Budget,
) -> Result<bool, TooComplex> {
    let (node, mut is_complete) = (values.resolve_node(node), true);
    for part in values.list_parts(node, item) {
        is_complete &= fill_absent_fields(
            (module, values),
            part.node,
            part.position.select_part_mut(item),
            budget,
        )?;
    }
    for field in values.list_absent_fields(node, item) {
        budget.add_text(&field.name)?;
        let Item::Map(entries) = item else { break };
        if let Some(hex) = find_declaration(module, field, budget)?
            && let Some(value) = decode_hex(hex, budget)?.and_then(|body| decode_body(&body))
        {
            entries.push((Item::Text(field.name.clone()), value));
        } else {
            is_complete = false;
        }
    }
    Ok(is_complete)
}

fn find_declaration<'a>(
    module: &'a ModuleDescription,
    field: &Field,
    budget: &Budget,
) -> Result<Option<&'a str>, TooComplex> {
    const NULL_HEX: &str = "f6";
    if let (FieldDefault::TypeDefault, Type::Optional(_)) =
        (field.default, module.get_type(field.value))
    {
        return Ok(Some(NULL_HEX));
    }
    budget.add_steps(module.get_layouts().types.len() / TYPES_PER_STEP)?;
    Ok(module.get_layouts().find_default_value(field))
}

fn decode_hex(hex: &str, budget: &Budget) -> Result<Option<Vec<u8>>, TooComplex> {
    budget.add_steps(1 + hex.len() / 2 / RECORD_BYTES_PER_STEP)?;
    Ok(decode_default_body(hex))
}

/// `None` for a digest.
fn decode_body(body: &[u8]) -> Option<Item> {
    decode_value(&Value { body: body.to_vec(), slots: Vec::new() }).ok()
}

/// Compares the implementations of `Default` by their types. That of an author's type is unknown.
fn compare_type_defaults(
    (old, old_root): (&ModuleDescription, TypeIndex),
    (new, new_root): (&ModuleDescription, TypeIndex),
    budget: &Budget,
) -> Result<DefaultChange, TooComplex> {
    let mut change = DefaultChange::Unchanged;
    let is_number = |name: &str| name.starts_with(['u', 'i', 'f']);
    let mut pending = vec![(old_root, new_root)];
    while let Some((old_index, new_index)) = pending.pop() {
        budget.add_steps(1)?;
        match (old.get_type(old_index), new.get_type(new_index)) {
            (Type::Named(old), Type::Named(new)) => {
                change = DefaultChange::Unknown;
                pending.push((old.body, new.body))
            }
            (Type::Scalar(old), Type::Scalar(new))
                if old == new || (is_number(old) && is_number(new)) => {}
            (Type::Optional(_), Type::Optional(_))
            | (Type::Sequence(_) | Type::Set(_), Type::Sequence(_) | Type::Set(_))
            | (Type::Map { .. }, Type::Map { .. })
            | (Type::Enum(_), Type::Enum(_))
            | (Type::Promise(_), Type::Promise(_))
            | (Type::Resolver(_), Type::Resolver(_))
            | (Type::Collection(_), Type::Collection(_)) => {}
            (Type::Array { element, length }, Type::Array { element: new, length: new_length })
                if length == new_length =>
            {
                pending.push((*element, *new))
            }
            (Type::Tuple(old), Type::Tuple(new)) if old.len() == new.len() => {
                pending.extend(old.iter().copied().zip(new.iter().copied()))
            }
            (Type::Struct(old), new_type @ Type::Struct(new)) => {
                let new_members = MemberIndex::from_type(new_type, budget)?;
                budget.add_steps(old.fields.len())?;
                pending.extend(old.fields.iter().filter_map(|field| {
                    let index = new_members.find_counterpart((&field.name, &field.aliases))?;
                    Some((field.value, new.fields[index].value))
                }));
            }
            _ => return Ok(DefaultChange::Changed),
        }
    }
    Ok(change)
}
