//! Checks that a guest's manifest is well-formed.

use std::collections::BTreeSet;

use vatwork_abi::{
    Durability, Manifest, ModuleHash, Schema, TrapPolicy,
    layout::{EnumType, Layouts, NamedType, Tagging, Type, TypeIndex},
    limits::{MAX_IDENTIFIER_BYTES, MAX_NESTING_DEPTH},
};

type Result<T> = std::result::Result<T, String>;

pub fn decode_manifest(encoded: &[u8]) -> Result<Manifest> {
    let describe_error = |error| format!("malformed manifest: {error}");
    let (mut manifest, remainder) =
        postcard::take_from_bytes::<Manifest>(encoded).map_err(describe_error)?;
    if !remainder.is_empty() {
        let layouts = postcard::from_bytes(remainder).map_err(describe_error)?;
        check_layouts(&manifest, &layouts)?;
        manifest.layouts = Some(layouts);
    }
    check_names("package", [&manifest.name])?;
    check_names("version", [&manifest.version])?;
    check_schemas("kind", manifest.kinds.iter().map(|kind| &kind.schema))?;
    check_schemas("handler", manifest.handlers.iter())?;
    check_schemas("entry schema", manifest.entry_schemas.iter())?;
    for kind in &manifest.kinds {
        check_names("method", kind.methods.iter().map(|method| &method.name))?;
    }
    check_trap_policy(&manifest)?;
    match manifest.find_kind(&manifest.root_kind) {
        Some(kind) if kind.durability == Durability::Durable => Ok(manifest),
        _ => {
            Err(format!("root_kind={:?} is not a durable kind of the manifest", manifest.root_kind))
        }
    }
}

/// A misspelt entry point would lose its trapped events as dead letters.
fn check_trap_policy(manifest: &Manifest) -> Result<()> {
    let TrapPolicy::SuspendIn(listed) = &manifest.on_trap else { return Ok(()) };
    let declared = BTreeSet::from_iter(manifest.iter_entry_points());
    listed.iter().find(|entry_point| !declared.contains(entry_point)).map_or(
        Ok(()),
        |entry_point| {
            Err(format!(
                "on_trap lists entry_point={entry_point}, which the manifest does not declare"
            ))
        },
    )
}

/// Every module of the Rust SDK has this handler.
const RETRY_HANDLER: &str = "vatwork.retry_on_upgrade";

/// Whether the Rust SDK of release 0.1 or 0.2 built the module of `manifest` and `layouts`.
pub fn is_of_old_sdk(manifest: &Manifest, layouts: Option<&Layouts>) -> bool {
    layouts.and_then(Layouts::find_receivers).is_none()
        && manifest.handlers.iter().any(|handler| handler.name == RETRY_HANDLER)
}

/// Why `module`, for which [`is_of_old_sdk`] holds, does not run.
pub fn describe_old_module(module: ModuleHash) -> String {
    format!(
        "module={module} was built with an SDK before 0.3: rebuild its unchanged source, and run \
         `vatwork upgrade`"
    )
}

/// What a module's layouts declare instead of a large default `body`. A digest is its own digest.
pub fn digest_default_body(body: &[u8]) -> Vec<u8> {
    /// No CBOR item begins with it.
    const DIGEST_PREFIX: u8 = 0xff;
    match body {
        [DIGEST_PREFIX, hash @ ..] if hash.len() == 32 => body.to_vec(),
        _ => [&[DIGEST_PREFIX][..], &crate::hash_module(body).0].concat(),
    }
}

/// After this, every index is valid, and `layouts` has an element for each one of `manifest`.
fn check_layouts(manifest: &Manifest, layouts: &Layouts) -> Result<()> {
    let Layouts { types, records, methods } = layouts;
    if records.len() != manifest.iter_schemas().count()
        || !methods.iter().map(Vec::len).eq(manifest.kinds.iter().map(|kind| kind.methods.len()))
    {
        return Err("the layouts do not match the manifest's schemas and methods".into());
    }
    let inputs = records.iter().filter_map(|record| Some(record.input?.outcomes));
    let signatures = methods
        .iter()
        .flatten()
        .flat_map(|method| [method.parameters, method.result].into_iter().chain(method.error));
    let mut indexes = (types.iter().flat_map(Type::list_parts))
        .chain(records.iter().map(|record| record.value))
        .chain(inputs)
        .chain(signatures);
    if let Some(TypeIndex(index)) = indexes.find(|index| index.0 as usize >= types.len()) {
        return Err(format!("type index={index} is outside type_count={}", types.len()));
    }
    for ((owner, schema), record) in manifest.iter_schemas().zip(records) {
        let version = match layouts.get_type(record.value) {
            Type::Named(named) => named.version,
            _ => 1,
        };
        if version != schema.version {
            return Err(format!("the layout of {owner} has version={version}, unlike its schema"));
        }
    }
    check_members(layouts)
}

/// Refuses a type that would not read what it writes, because two of its members share a name.
fn check_members(layouts: &Layouts) -> Result<()> {
    let mut tags = vec![Vec::new(); layouts.types.len()];
    for candidate in &layouts.types {
        let Type::Enum(EnumType { tagging, variants }) = candidate else { continue };
        collect_member_names("variant", candidate)?;
        let Tagging::Internal { tag } = tagging else { continue };
        check_names("tag", [tag])?;
        for variant in variants {
            let Some(payload) = variant.payload else { continue };
            let index = find_struct(layouts, payload).ok_or_else(|| {
                format!("variant {:?} has a tag field, so it must hold a struct", variant.name)
            })?;
            tags[index.0 as usize].push(tag);
        }
    }
    for (candidate, tags) in layouts.types.iter().zip(tags) {
        let Type::Struct(_) = candidate else { continue };
        let names = collect_member_names("field", candidate)?;
        if let Some(tag) = tags.into_iter().find(|tag| names.contains(tag)) {
            return Err(format!("field {tag:?} has the name of its enum's tag"));
        }
    }
    Ok(())
}

fn find_struct(layouts: &Layouts, mut index: TypeIndex) -> Option<TypeIndex> {
    for _ in 0..MAX_NESTING_DEPTH {
        match layouts.get_type(index) {
            Type::Named(NamedType { body, .. }) => index = *body,
            found => return matches!(found, Type::Struct(_)).then_some(index),
        }
    }
    None
}

fn collect_member_names<'a>(role: &str, container: &'a Type) -> Result<BTreeSet<&'a String>> {
    let mut all_names = BTreeSet::new();
    for (name, aliases) in container.list_member_names() {
        for name in BTreeSet::from_iter(aliases.iter().chain([name])) {
            if !all_names.insert(name) {
                return Err(format!("a type has two {role}s that are named {name:?}"));
            }
        }
    }
    Ok(all_names)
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
