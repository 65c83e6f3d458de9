//! Tells whether decoding a record runs a migration step or a default that the module's author wrote.

use vatwork_abi::{
    Manifest, Record, SchemaOwner,
    codec::{Item, decode_value},
    layout::{Layouts, Type},
};

use super::values::{Node, ValueInterpreter, select_value};

/// Every module of the Rust SDK has this handler, which takes any outcome. Only such a module can be
/// rebuilt with layouts.
pub(super) const RETRY_HANDLER: &str = "vatwork.retry_on_upgrade";

/// Whether the Rust SDK of release 0.1 or 0.2 built the module.
pub fn is_of_earlier_sdk(manifest: &Manifest) -> bool {
    manifest.layouts.as_ref().and_then(Layouts::find_receivers).is_none()
        && manifest.handlers.iter().any(|handler| handler.name == RETRY_HANDLER)
}

/// False only if the module of `manifest` decodes `record` without a step and without a default of its author.
pub fn may_run_author_code(manifest: &Manifest, owner: &SchemaOwner, record: &Record) -> bool {
    let schema = manifest.iter_schemas().enumerate().find(|(_, (other, _))| other == owner);
    let (Some((index, (_, schema))), Ok(mut body)) = (schema, decode_value(&record.value)) else {
        return true;
    };
    let value = select_value(&mut body);
    let Some(layouts) = &manifest.layouts else {
        return record.schema_version != schema.version || may_hold_struct(value);
    };
    let value_type = layouts.records[index].value;
    matches!(layouts.get_type(value_type), Type::Named(named) if record.schema_version < named.compatible_since)
        || lacks_own_default(layouts, &ValueInterpreter::new(layouts), Node::new(value_type), value)
}

fn may_hold_struct(item: &Item) -> bool {
    match item {
        Item::Array(elements) => elements.iter().any(may_hold_struct),
        _ => matches!(item, Item::Map(_)),
    }
}

fn lacks_own_default<'a>(
    layouts: &Layouts,
    values: &ValueInterpreter<'a>,
    node: Node<'a>,
    item: &Item,
) -> bool {
    let node = values.resolve_node(node);
    values.list_absent_fields(node, item).iter().any(|field| layouts.has_own_default(field))
        || values.list_parts(node, item).into_iter().any(|part| {
            lacks_own_default(layouts, values, part.node, part.position.select_part(item))
        })
}
