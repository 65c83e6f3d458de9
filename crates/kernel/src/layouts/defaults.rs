//! Compares what two modules read for an absent field.

use vatwork_abi::{
    Value,
    codec::{Item, decode_value},
    layout::{Field, FieldDefault, Type, TypeIndex},
};

use super::{
    Budget, TooComplex,
    description::ModuleDescription,
    members::MemberIndex,
    sample::RECORD_BYTES_PER_STEP,
    values::{Node, ValueInterpreter},
};

/// The search for a declaration only tests each type's prefix.
const TYPES_PER_STEP: usize = 64;

enum DefaultValue {
    Constant(Item),
    /// Its function needs a delivery, for example to read the time.
    Trapped,
    Undeclared,
}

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
    let old_value = find_default_value(old, old_field, budget)?;
    match (old_value, find_default_value(new, new_field, budget)?) {
        (DefaultValue::Constant(mut old_value), DefaultValue::Constant(new_value)) => {
            let values = ValueInterpreter::new(new.get_layouts());
            let encode = |item: &Item| values.encode_canonically(Node::new(new_field.value), item);
            if encode(&old_value) != encode(&new_value) {
                // The old module's defaults come first, for the fields that it omits if they are empty.
                for (module, field) in [(old, old_field), (new, new_field)] {
                    let values = ValueInterpreter::new(module.get_layouts());
                    // An absent field may be the replacement of an unknown one.
                    if has_unknown_fields(&values, Node::new(field.value), &old_value) {
                        break;
                    }
                    fill_absent_fields(
                        (module, &values),
                        Node::new(field.value),
                        &mut old_value,
                        budget,
                    )?;
                }
            }
            Ok(encode(&old_value) != encode(&new_value))
        }
        (DefaultValue::Constant(_), DefaultValue::Trapped)
        | (DefaultValue::Trapped, DefaultValue::Constant(_)) => Ok(true),
        _ => Ok(old_field.default != new_field.default
            || !have_equal_type_defaults((old, old_field.value), (new, new_field.value), budget)?),
    }
}

/// Whether the function of the default of `field` traps outside a delivery.
pub fn has_trapping_default(
    module: &ModuleDescription,
    field: &Field,
    budget: &Budget,
) -> Result<bool, TooComplex> {
    Ok(matches!(find_default_value(module, field, budget)?, DefaultValue::Trapped))
}

/// Whether `item` has a field that the type `node` does not declare, at any depth.
fn has_unknown_fields<'a>(values: &ValueInterpreter<'a>, node: Node<'a>, item: &Item) -> bool {
    let node = values.resolve_node(node);
    !values.list_unknown_fields(node, item).is_empty()
        || (values.list_parts(node, item).into_iter())
            .any(|part| has_unknown_fields(values, part.node, part.position.select_part(item)))
}

/// Adds the defaults that `module` declares for the absent fields of `item`, at every depth.
fn fill_absent_fields<'a>(
    (module, values): (&ModuleDescription, &ValueInterpreter<'a>),
    node: Node<'a>,
    item: &mut Item,
    budget: &Budget,
) -> Result<(), TooComplex> {
    let node = values.resolve_node(node);
    for part in values.list_parts(node, item) {
        fill_absent_fields(
            (module, values),
            part.node,
            part.position.select_part_mut(item),
            budget,
        )?;
    }
    for field in values.list_absent_fields(node, item) {
        budget.add_text(&field.name)?;
        if let Item::Map(entries) = item
            && let DefaultValue::Constant(value) = find_default_value(module, field, budget)?
        {
            entries.push((Item::Text(field.name.clone()), value));
        }
    }
    Ok(())
}

fn find_default_value(
    module: &ModuleDescription,
    field: &Field,
    budget: &Budget,
) -> Result<DefaultValue, TooComplex> {
    if let (FieldDefault::TypeDefault, Type::Optional(_)) =
        (field.default, module.get_type(field.value))
    {
        return Ok(DefaultValue::Constant(Item::Null));
    }
    budget.add_steps(module.get_layouts().types.len() / TYPES_PER_STEP)?;
    let body = match module.get_layouts().find_default_value(field) {
        None => return Ok(DefaultValue::Undeclared),
        Some(body) if body.is_empty() => return Ok(DefaultValue::Trapped),
        Some(body) => body,
    };
    budget.add_steps(1 + body.len() / RECORD_BYTES_PER_STEP)?;
    Ok(decode_value(&Value { body, slots: Vec::new() })
        .map_or(DefaultValue::Undeclared, DefaultValue::Constant))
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
