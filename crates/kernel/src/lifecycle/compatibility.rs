//! Decides whether a new module can take over a component's stored state and callers.

use std::collections::BTreeMap;

use vatwork_abi::{Durability, FieldSpec, KindSpec, Manifest, Schema, SchemaOwner};

use crate::delivery::dead_letters::truncate_text;

/// Keeps an upgrade's answer within `MAX_BODY_BYTES`, above which another shard refuses it.
const MAX_SENTENCE_COUNT: usize = 200;

/// The differences between two manifests, one sentence each.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Comparison {
    /// The upgrade is refused unless this is empty.
    pub problems: Vec<String>,
    /// Compatible differences.
    pub changes: Vec<String>,
}

/// Compares the running module with its replacement. `live_counts` gives, for each schema and
/// version, the number of records that outlive the upgrade. `allow_removed_methods` permits every
/// change that breaks only callers; nothing permits one that makes stored state unreadable.
pub fn compare_manifests(
    old: &Manifest,
    new: &Manifest,
    live_counts: &BTreeMap<(SchemaOwner, u32), u64>,
    allow_removed_methods: bool,
) -> Comparison {
    let mut comparison = Comparison::default();
    if old.root_kind != new.root_kind {
        let text = format!("the root kind changes from {:?} to {:?}", old.root_kind, new.root_kind);
        comparison.problems.push(text);
    }
    if old.on_trap != new.on_trap {
        comparison.changes.push(format!("on_trap changes to {:?}", new.on_trap));
    }
    for ((owner, version), &record_count) in live_counts.iter().filter(|(_, count)| **count > 0) {
        comparison.check_readable(owner, new.find_schema(owner), *version, record_count);
    }
    // Every version counts: a module may decode older records with its current fields.
    let has_records =
        |owner: &SchemaOwner| live_counts.iter().any(|(key, count)| key.0 == *owner && *count > 0);
    for (owner, old_schema) in iter_schemas(old) {
        comparison.compare_schemas(
            &owner,
            old_schema,
            new.find_schema(&owner),
            has_records(&owner),
        );
    }
    for (owner, _) in iter_schemas(new).filter(|(owner, _)| old.find_schema(owner).is_none()) {
        comparison.changes.push(format!("{owner} is added"));
    }
    for old_kind in &old.kinds {
        let Some(new_kind) = new.find_kind(&old_kind.schema.name) else { continue };
        let owner = SchemaOwner::Kind(old_kind.schema.name.clone());
        if old_kind.durability != new_kind.durability {
            let text = format!("{owner} changes durability to {:?}", new_kind.durability);
            comparison.add_difference(text, has_records(&owner));
        }
        // References to transient objects end with the upgrade, so their interface is free to change.
        let protects_callers = old_kind.durability == Durability::Durable && !allow_removed_methods;
        let first_index = comparison.problems.len();
        comparison.compare_methods(old_kind, new_kind, protects_callers);
        for problem in &mut comparison.problems[first_index..] {
            problem.push_str(" (--allow-removed-methods permits this)");
        }
    }
    Comparison {
        problems: truncate_sentences(comparison.problems),
        changes: truncate_sentences(comparison.changes),
    }
}

fn truncate_sentences(sentences: Vec<String>) -> Vec<String> {
    let omitted_count = sentences.len().saturating_sub(MAX_SENTENCE_COUNT);
    let summary = (omitted_count > 0).then(|| format!("and {omitted_count} more"));
    sentences.into_iter().take(MAX_SENTENCE_COUNT).map(truncate_text).chain(summary).collect()
}

pub fn iter_schemas(manifest: &Manifest) -> impl Iterator<Item = (SchemaOwner, &Schema)> {
    type CreateOwner = fn(String) -> SchemaOwner;
    let kinds = manifest.kinds.iter().map(|kind| (SchemaOwner::Kind as CreateOwner, &kind.schema));
    let handlers = manifest.handlers.iter().map(|schema| (SchemaOwner::Handler as _, schema));
    let entries = manifest.entry_schemas.iter().map(|schema| (SchemaOwner::Entry as _, schema));
    let schemas = kinds.chain(handlers).chain(entries);
    schemas.map(|(create_owner, schema)| (create_owner(schema.name.clone()), schema))
}

impl Comparison {
    fn add_difference(&mut self, text: String, is_problem: bool) {
        if is_problem { &mut self.problems } else { &mut self.changes }.push(text);
    }

    fn check_readable(
        &mut self,
        owner: &SchemaOwner,
        new_schema: Option<&Schema>,
        version: u32,
        record_count: u64,
    ) {
        let problem = match new_schema {
            Some(schema) if (schema.oldest_version..=schema.version).contains(&version) => return,
            Some(schema) => format!(
                "{owner} has no migration from schema version={version}, which has \
                 record_count={record_count}: the new module reads versions {} to {}",
                schema.oldest_version, schema.version
            ),
            None => format!("{owner} is missing but has live record_count={record_count}"),
        };
        self.problems.push(problem);
    }

    fn compare_schemas(
        &mut self,
        owner: &SchemaOwner,
        old: &Schema,
        new: Option<&Schema>,
        has_records: bool,
    ) {
        match new {
            None => self.changes.push(format!("{owner} is removed")),
            Some(new) if new.version != old.version => self.changes.push(format!(
                "{owner} changes from schema version {} to {}",
                old.version, new.version
            )),
            Some(new) => {
                let subject = format!("{owner} keeps schema version={}, and field", old.version);
                self.compare_fields(&subject, &old.fields, &new.fields, has_records);
            }
        }
    }

    fn compare_methods(&mut self, old: &KindSpec, new: &KindSpec, protects_callers: bool) {
        let describe = |name: &str| format!("method {name:?} of kind {:?}", old.schema.name);
        for old_method in &old.methods {
            let subject = describe(&old_method.name);
            let Some(new_method) = new.find_method(&old_method.name) else {
                self.add_difference(format!("{subject} is removed"), protects_callers);
                continue;
            };
            self.compare_fields(
                &format!("{subject}: parameter"),
                &old_method.parameters,
                &new_method.parameters,
                protects_callers,
            );
            if old_method.is_idempotent && !new_method.is_idempotent {
                self.add_difference(format!("{subject} is no longer idempotent"), protects_callers);
            }
            let (old_type, new_type) = (&old_method.result_type, &new_method.result_type);
            if old_type != new_type {
                self.changes.push(format!("{subject} returns {new_type:?}, not {old_type:?}"));
            }
        }
        for method in new.methods.iter().filter(|method| old.find_method(&method.name).is_none()) {
            self.changes.push(format!("{} is added", describe(&method.name)));
        }
    }

    /// With `must_decode`, bodies written for `old` must decode as `new` without losing a field.
    fn compare_fields(
        &mut self,
        subject: &str,
        old: &[FieldSpec],
        new: &[FieldSpec],
        must_decode: bool,
    ) {
        let mut removed_fields: BTreeMap<_, _> =
            old.iter().map(|field| (&field.name, field)).collect();
        for FieldSpec { name, type_name, is_optional } in new {
            let (difference, is_breaking) = match removed_fields.remove(name) {
                Some(old_field) if old_field.type_name != *type_name => {
                    (format!("changes type from {:?} to {type_name:?}", old_field.type_name), true)
                }
                Some(old_field) if old_field.is_optional && !is_optional => {
                    ("loses its default".to_owned(), true)
                }
                Some(_) => continue,
                None if *is_optional => ("is added".to_owned(), false),
                None => ("is added without a default".to_owned(), true),
            };
            let text = format!("{subject} {name:?} {difference}");
            self.add_difference(text, must_decode && is_breaking);
        }
        for name in removed_fields.into_keys() {
            let text = format!("{subject} {name:?} is removed");
            self.add_difference(text, must_decode);
        }
    }
}

#[cfg(test)]
mod tests {
    use vatwork_abi::{MethodSpec, TrapPolicy};

    use super::*;

    type Edit = fn(&mut Manifest);

    fn create_field(name: &str, is_optional: bool) -> FieldSpec {
        FieldSpec { name: name.into(), type_name: "u64".into(), is_optional }
    }

    fn create_schema(name: &str) -> Schema {
        let fields = vec![create_field("total", true)];
        Schema { name: name.into(), version: 2, oldest_version: 1, fields }
    }

    /// Compares a manifest with its edited copy. Only the entry schema has no live record.
    fn compare_edited(edit: Edit, allow_removed_methods: bool) -> Comparison {
        let methods = vec![MethodSpec {
            name: "add".into(),
            parameters: vec![create_field("amount", false)],
            result_type: "u64".into(),
            is_idempotent: true,
        }];
        let (schema, durability) = (create_schema("Root"), Durability::Durable);
        let old = Manifest {
            name: "test".into(),
            version: "1".into(),
            root_kind: "Root".into(),
            on_trap: TrapPolicy::Reject,
            kinds: vec![KindSpec { schema, durability, methods }],
            handlers: vec![create_schema("on_reply")],
            entry_schemas: vec![create_schema("Row")],
        };
        let mut new = old.clone();
        edit(&mut new);
        let live_counts = BTreeMap::from([
            ((SchemaOwner::Kind("Root".into()), 2), 1),
            ((SchemaOwner::Handler("on_reply".into()), 1), 7),
            ((SchemaOwner::Entry("Row".into()), 2), 0),
        ]);
        compare_manifests(&old, &new, &live_counts, allow_removed_methods)
    }

    #[track_caller]
    fn assert_single_sentence(sentences: &[String], expected: &str) {
        assert!(matches!(sentences, [sentence] if sentence.contains(expected)), "{sentences:?}");
    }

    #[test]
    fn identical_manifests_have_no_difference() {
        assert_eq!(compare_edited(|_| {}, false), Comparison::default());
    }

    #[test]
    fn change_that_makes_stored_state_unreadable_is_always_refused() {
        let cases: [(Edit, &str); 10] = [
            (|new| new.kinds[0].schema.fields[0].is_optional = false, "loses its default"),
            (|new| new.handlers[0].fields[0].type_name = "bool".into(), "changes type"),
            (|new| new.root_kind = "Other".into(), "root kind"),
            (|new| new.handlers.clear(), "\"on_reply\" is missing but has live record_count=7"),
            (|new| new.handlers[0].oldest_version = 2, "no migration from schema version=1"),
            (|new| new.kinds[0].schema.version = 1, "no migration from schema version=2"),
            (|new| new.kinds[0].durability = Durability::Transient, "durability"),
            (|new| new.kinds[0].schema.fields.clear(), "\"total\" is removed"),
            (|new| new.kinds[0].schema.fields[0].type_name = "bool".into(), "changes type"),
            (|new| new.kinds[0].schema.fields.push(create_field("fee", false)), "\"fee\" is added"),
        ];
        for (edit, expected) in cases {
            assert_single_sentence(&compare_edited(edit, true).problems, expected);
        }
    }

    #[test]
    fn change_that_breaks_callers_is_refused_unless_allowed() {
        let cases: [(Edit, &str); 3] = [
            (|new| new.kinds[0].methods.clear(), "method \"add\" of kind \"Root\" is removed"),
            (|new| new.kinds[0].methods[0].parameters.clear(), "\"amount\" is removed"),
            (|new| new.kinds[0].methods[0].is_idempotent = false, "no longer idempotent"),
        ];
        for (edit, expected) in cases {
            assert_single_sentence(&compare_edited(edit, false).problems, expected);
            assert_single_sentence(&compare_edited(edit, true).changes, expected);
        }
    }

    #[test]
    fn compatible_change_is_reported_and_accepted() {
        let cases: [(Edit, &str); 4] = [
            (|new| new.entry_schemas.clear(), "\"Row\" is removed"),
            (|new| new.handlers.push(create_schema("on_timer")), "\"on_timer\" is added"),
            (|new| new.kinds[0].schema.version = 3, "from schema version 2 to 3"),
            (|new| new.kinds[0].schema.fields.push(create_field("fee", true)), "\"fee\" is added"),
        ];
        for (edit, expected) in cases {
            let comparison = compare_edited(edit, false);
            assert_eq!(comparison.problems, Vec::<String>::new());
            assert_single_sentence(&comparison.changes, expected);
        }
    }
}
