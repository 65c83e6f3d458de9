//! Checks that a guest's manifest is well-formed.

use std::collections::BTreeSet;

use vatwork_abi::{Durability, Manifest, Schema, limits::MAX_IDENTIFIER_BYTES};

type Result<T> = std::result::Result<T, String>;

pub fn decode_manifest(encoded: &[u8]) -> Result<Manifest> {
    let manifest: Manifest =
        postcard::from_bytes(encoded).map_err(|error| format!("malformed manifest: {error}"))?;
    check_names("package", [&manifest.name])?;
    check_names("version", [&manifest.version])?;
    check_schemas("kind", manifest.kinds.iter().map(|kind| &kind.schema))?;
    check_schemas("handler", manifest.handlers.iter())?;
    check_schemas("entry schema", manifest.entry_schemas.iter())?;
    for kind in &manifest.kinds {
        check_names("method", kind.methods.iter().map(|method| &method.name))?;
    }
    match manifest.find_kind(&manifest.root_kind) {
        Some(kind) if kind.durability == Durability::Durable => Ok(manifest),
        _ => {
            Err(format!("root_kind={:?} is not a durable kind of the manifest", manifest.root_kind))
        }
    }
}

fn check_schemas<'a>(role: &str, schemas: impl Iterator<Item = &'a Schema> + Clone) -> Result<()> {
    check_names(role, schemas.clone().map(|schema| &schema.name))?;
    for Schema { name, version, oldest_version, .. } in schemas {
        if oldest_version > version {
            return Err(format!(
                "{role} {name:?} has oldest_version={oldest_version} above version={version}"
            ));
        }
    }
    Ok(())
}

fn check_names<'a>(role: &str, names: impl IntoIterator<Item = &'a String>) -> Result<()> {
    let mut seen_names = BTreeSet::new();
    for name in names {
        if !(1..=MAX_IDENTIFIER_BYTES).contains(&name.len()) {
            return Err(format!(
                "a {role} name has length={}, outside 1..={MAX_IDENTIFIER_BYTES}",
                name.len()
            ));
        }
        if !seen_names.insert(name) {
            return Err(format!("the manifest declares {role} {name:?} twice"));
        }
    }
    Ok(())
}
