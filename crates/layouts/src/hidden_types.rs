//! Checks the live records whose types a module without layouts hides in part: the values that it
//! awaits, and the Rust names of its keys' variants.
//!
//! A change to one of those cannot be told from a rebuild of the same source. So the upgrade is
//! refused, unless it changes nothing visible and the requester confirms the rest.

use std::collections::BTreeMap;

use vatwork_abi::{
    Durability, LocalName, SchemaOwner,
    layout::{CollectionType, Type, TypeIndex},
};

use super::{
    Budget, TooComplex,
    description::ModuleDescription,
    paths::collect_stored_types,
    records::{RecordCheck, compare_records, describe_record_difference},
    stored_keys::{KeyMatch, has_enum, match_key},
};
use crate::SchemaIndex;

type Result<T> = std::result::Result<T, TooComplex>;

const CONFIRMATION_HINT: &str = "upgrade to the unchanged types with --allow-removed-methods, which \
    confirms that they are unchanged";

/// The SDK's own type, which no author can change.
const SPAWN_RESULT: &str = "Spawned";

/// Why the new module of `check` is refused. `has_changes` says whether the manifests differ.
pub fn list_hidden_type_problems(check: &RecordCheck, has_changes: bool) -> Result<Vec<String>> {
    let RecordCheck { running, new, budget, .. } = *check;
    let is_confirmed = check.allows_broken_callers && !has_changes;
    let mut problems = Vec::new();
    for (schema, stamp, count) in check.stamps.iter_live_stamps(check.counts) {
        let owner = &check.schemas[schema.0];
        let Some(reader) = new.find_reader(owner, stamp.version, budget)? else { continue };
        let mut writers = stamp.modules.iter().map(|hash| &check.modules[hash]);
        if new.hash == running.hash || writers.all(|writer| writer.has_declared_layouts()) {
            continue;
        }
        let causes = if running.has_declared_layouts() {
            // The running module has been trusted with the awaited values.
            list_awaited_value_breaks(owner, check)?
        } else if !is_confirmed && awaits_named_type(owner, new, reader.body, budget)? {
            vec![format!(
                "a module without layouts does not show the types of the values that they await: \
                 {CONFIRMATION_HINT}"
            )]
        } else {
            Vec::new()
        };
        problems.extend(causes.into_iter().map(|cause| {
            format!(
                "{owner} has live record_count={count} of schema version={}: {cause}",
                stamp.version
            )
        }));
    }
    if !running.has_declared_layouts() {
        problems.extend(find_unreadable_key(check, is_confirmed)?);
    }
    problems.dedup();
    Ok(problems)
}

fn list_awaited_value_breaks(owner: &SchemaOwner, check: &RecordCheck) -> Result<Vec<String>> {
    let differences = compare_records(owner, check.running, check.new, check.budget)?;
    let breaks =
        differences.iter().flatten().filter(|difference| difference.breaks_awaited_value());
    Ok(breaks.map(describe_record_difference).collect())
}

/// Whether a value of `root` holds one of an author's types.
fn holds_named_type(module: &ModuleDescription, root: TypeIndex, budget: &Budget) -> Result<bool> {
    let mut types = collect_stored_types(module, root, budget)?.into_iter();
    Ok(types.any(
        |index| matches!(module.get_type(index), Type::Named(named) if named.name != SPAWN_RESULT),
    ))
}

/// Whether a record of `owner`, whose type is `body`, awaits one of an author's types. A change to
/// any other type makes the outcome an `InvalidResult`, and never another value.
fn awaits_named_type(
    owner: &SchemaOwner,
    module: &ModuleDescription,
    body: TypeIndex,
    budget: &Budget,
) -> Result<bool> {
    let promised = collect_stored_types(module, body, budget)?.into_iter().filter_map(|index| {
        if let Type::Promise(value) = module.get_type(index) { *value } else { None }
    });
    let input = module.find_record(owner).and_then(|(_, layout)| layout.input);
    for awaited in promised.chain(input.map(|input| input.outcomes)) {
        if holds_named_type(module, awaited, budget)? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The key type that the new module has for each collection that a sampled record holds.
fn collect_key_types(check: &RecordCheck) -> Result<BTreeMap<LocalName, TypeIndex>> {
    let RecordCheck { new, budget, .. } = *check;
    let (sample, mut key_types) = ((check.get_sample)(), BTreeMap::new());
    for (schema, stamp, _) in check.stamps.iter_live_stamps(check.counts) {
        if let Some(reader) = new.find_reader(&check.schemas[schema.0], stamp.version, budget)? {
            let stamp = (schema, stamp.number);
            sample.collect_key_types(stamp, (new, reader.body), &mut key_types);
        }
    }
    Ok(key_types)
}

/// Compares the stored keys with the variants of the new module.
fn find_unreadable_key(check: &RecordCheck, is_confirmed: bool) -> Result<Option<String>> {
    let RecordCheck { running, new, budget, .. } = *check;
    let list_handles = |module: &'_ ModuleDescription| -> Result<Vec<_>> {
        let mut handles = Vec::new();
        for candidate in &module.get_layouts().types {
            if let Type::Collection(CollectionType {
                durability: Durability::Durable,
                key,
                entry_schema,
            }) = candidate
            {
                let is_enum = key.map_or(Ok(false), |key| has_enum(module, key, budget))?;
                handles.push((entry_schema.clone().map(SchemaOwner::Entry), *key, is_enum));
            }
        }
        Ok(handles)
    };
    let (old_handles, handles) = (list_handles(running)?, list_handles(new)?);
    let has_enum_keys = |schema: Option<SchemaIndex>| {
        let owner = schema.map(|schema| &check.schemas[schema.0]);
        old_handles.iter().any(|(entry, _, is_enum)| *is_enum && entry.as_ref() == owner)
    };
    // The elements of a set are not counted.
    let mut live_schemas = check.counts.keys().map(|(schema, _)| Some(*schema)).chain([None]);
    if !live_schemas.any(has_enum_keys) {
        return Ok(None);
    }
    let sample = (check.get_sample)();
    let mut is_verified = sample.has_all_keys;
    let key_types = collect_key_types(check)?;
    for (schema, collection, key) in
        sample.keys.iter().filter(|(schema, ..)| has_enum_keys(*schema))
    {
        let owner = schema.map(|schema| &check.schemas[schema.0]);
        // If no sampled record holds the collection, it may be of any type with that entry schema.
        let candidates = match key_types.get(collection) {
            Some(key_type) => vec![*key_type],
            None => (handles.iter().filter(|(entry, ..)| entry.as_ref() == owner))
                .filter_map(|(_, key_type, _)| *key_type)
                .collect(),
        };
        let (mut unknown_variant, mut has_reader) = (None, false);
        for key_type in candidates {
            match match_key(new, key_type, key, budget)? {
                KeyMatch::Readable => has_reader = true,
                KeyMatch::UnknownVariant(name) => unknown_variant = Some(name),
                KeyMatch::OtherType => {}
            }
        }
        match unknown_variant {
            Some(_) if has_reader => is_verified = false,
            Some(name) => {
                return Ok(Some(format!(
                    "a collection has a key with the variant {name:?}, which the new module lacks: a \
                     key stores the Rust name of its variant, so keep that name"
                )));
            }
            None => {}
        }
    }
    Ok((!is_verified && !is_confirmed).then(|| {
        format!(
            "the running module does not show the Rust names of its keys' variants, and the check \
             cannot read or attribute every key: {CONFIRMATION_HINT}"
        )
    }))
}
