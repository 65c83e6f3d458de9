//! Compares what two modules read for an absent field.

use vatwork_abi::{
    Value,
    codec::decode_value,
    layout::{Field, FieldDefault, Type, TypeIndex},
};

use super::{
    Budget, TooComplex,
    description::ModuleDescription,
    members::MemberIndex,
    values::{Node, ValueInterpreter},
};

/// The search for a declaration only tests each type's prefix.
const TYPES_PER_STEP: usize = 16;

pub fn has_default(field: &Field) -> bool {
    matches!(field.default, FieldDefault::TypeDefault | FieldDefault::Custom)
}

/// Whether both fields have a default, and the layouts show that the two may differ.
pub fn is_default_changed(
    (old, old_field): (&ModuleDescription, &Field),
    (new, new_field): (&ModuleDescription, &Field),
    budget: &Budget,
) -> Result<bool, TooComplex> {
    let are_exact = old.has_declared_layouts() && new.has_declared_layouts();
    if !are_exact || !has_default(old_field) || !has_default(new_field) {
        return Ok(false);
    }
    Ok(old_field.default != new_field.default
        || !have_equal_type_defaults((old, old_field.value), (new, new_field.value), budget)?
        || are_declared_values_different((old, old_field), (new, new_field), budget)?)
}

/// Whether both modules declare the result of a default function, and `new` reads them differently.
fn are_declared_values_different(
    old: (&ModuleDescription, &Field),
    (new, new_field): (&ModuleDescription, &Field),
    budget: &Budget,
) -> Result<bool, TooComplex> {
    let is_authored = new_field.default == FieldDefault::Custom
        || matches!(
            new.get_type(new_field.value),
            Type::Named(_) | Type::Tuple(_) | Type::Array { .. }
        );
    if !is_authored {
        return Ok(false);
    }
    let (values, mut contents) = (ValueInterpreter::new(new.get_layouts()), Vec::new());
    for (module, field) in [old, (new, new_field)] {
        budget.add_steps(module.get_layouts().types.len() / TYPES_PER_STEP)?;
        let Some(body) = module.get_layouts().find_default_value(field) else { return Ok(false) };
        budget.add_steps(body.len())?;
        let item = decode_value(&Value { body, slots: Vec::new() }).ok();
        contents
            .push(item.map(|item| values.encode_canonically(Node::new(new_field.value), &item)));
    }
    Ok(contents[0] != contents[1])
}

/// Whether derived implementations of `Default` give both types the same value.
fn have_equal_type_defaults(
    (old, old_root): (&ModuleDescription, TypeIndex),
    (new, new_root): (&ModuleDescription, TypeIndex),
    budget: &Budget,
) -> Result<bool, TooComplex> {
    let is_number = |name: &str| name.starts_with(['u', 'i', 'f']);
    let mut pending = vec![(old_root, new_root)];
    while let Some((old_index, new_index)) = pending.pop() {
        budget.add_steps(1)?;
        match (old.get_type(old_index), new.get_type(new_index)) {
            (Type::Named(old), Type::Named(new)) => pending.push((old.body, new.body)),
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
            _ => return Ok(false),
        }
    }
    Ok(true)
}
