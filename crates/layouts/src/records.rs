//! Checks a new module against the layouts of a component's live records, and derives their stamps.

mod receivers;
mod rollbacks;

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use vatwork_abi::{
    Durability, ModuleHash, SchemaOwner,
    layout::{HandlerInputLayout, Type},
};

pub use self::rollbacks::describe_uncarried_field;
use super::{
    Budget, TooComplex,
    comparison::{
        Cause, Difference, Effect, MemberId, UNKNOWN_DEFAULT_HINT, UnknownFieldPolicy, Usage,
        compare_types,
    },
    description::{ModuleDescription, ReaderKind},
    hidden_promises::find_hidden_promise_change,
    kept_fields::KeptFields,
    readers::list_changed_readings,
    sample::RecordSample,
    stamps::{RecordCounts, SchemaStamps, Stamp, Stamps, Writer},
};
use crate::SchemaIndex;

type Result<T = ()> = std::result::Result<T, TooComplex>;

/// A module that declares no type for a record may write this many versions below its own.
const MAX_WRITABLE_OLD_VERSION_COUNT: usize = 16;

/// The modules that a component's stamps name.
pub type Modules = BTreeMap<ModuleHash, Rc<ModuleDescription>>;

/// How `new` reads the records of `owner` that `old` wrote. `None` if it does not read their version.
pub fn compare_records(
    owner: &SchemaOwner,
    old: &ModuleDescription,
    new: &ModuleDescription,
    budget: &Budget,
) -> Result<Option<Vec<Difference>>> {
    let (Some((old_schema, old_layout)), Some((new_schema, new_layout))) =
        (old.find_record(owner), new.find_record(owner))
    else {
        return Ok(None);
    };
    let version = old_schema.version;
    let (Some(writer), Some(reader)) =
        (old.find_reader(owner, version, budget)?, new.find_reader(owner, version, budget)?)
    else {
        return Ok(None);
    };
    let policy = match reader.kind {
        _ if reader.version > version => UnknownFieldPolicy::Discard,
        ReaderKind::Current => UnknownFieldPolicy::Preserve,
        ReaderKind::Previous | ReaderKind::Undeclared => UnknownFieldPolicy::RefuseInStep,
    };
    let usage = Usage::Record(policy);
    let mut differences = compare_types((old, writer.body), (new, reader.body), usage, budget)?;
    if reader.kind == ReaderKind::Undeclared {
        // A step may convert anything, except the collections that it passes on.
        differences.retain(|difference| {
            use {Cause::*, Effect::*};
            matches!(difference.effect, Breaks(Collection | KeyVariant) | AddedKeyVariant)
        });
    } else if old_schema.version == new_schema.version && old_schema.fields == new_schema.fields {
        retain_breaks_of_equal_text(old, new, &mut differences);
    }
    if let Some((old_input, new_input)) = old_layout.input.zip(new_layout.input) {
        differences.extend(compare_inputs((old, old_input), (new, new_input), budget)?);
    }
    Ok(Some(differences))
}

/// For types with equal `type_name`s, keeps only what those do not show, if a layout is inferred.
/// Inference can misread a text, and a module that is rebuilt from the same source must be accepted.
pub fn retain_breaks_of_equal_text(
    old: &ModuleDescription,
    new: &ModuleDescription,
    differences: &mut Vec<Difference>,
) {
    if !old.has_declared_layouts() || !new.has_declared_layouts() {
        differences.retain(|difference| {
            matches!(difference.effect, Effect::Breaks(Cause::NestedVersion | Cause::KeyVariant))
        });
    }
}

fn compare_inputs(
    (old, old_input): (&ModuleDescription, HandlerInputLayout),
    (new, new_input): (&ModuleDescription, HandlerInputLayout),
    budget: &Budget,
) -> Result<Vec<Difference>> {
    let (old_type, new_type) = ((old, old_input.outcomes), (new, new_input.outcomes));
    let mut differences = compare_types(old_type, new_type, Usage::Outcome, budget)?;
    for difference in &mut differences {
        difference.path.insert_str(0, "outcomes");
    }
    if old_input.needs_object != new_input.needs_object {
        let (effect, text) = match new_input.needs_object {
            true => (Effect::Breaks(Cause::Structure), "is added, but the context names no object"),
            false => (Effect::Compatible, "is removed"),
        };
        differences.push(Difference {
            effect,
            path: "self".into(),
            text: text.into(),
            entry_schema: None,
        });
    }
    Ok(differences)
}

pub fn describe_record_difference(difference: &Difference) -> String {
    difference.describe("the value", "field")
}

fn iter_lost_fields(differences: &[Difference]) -> impl Iterator<Item = (MemberId, &Difference)> {
    differences.iter().filter_map(|difference| match difference.effect {
        Effect::UncarriedField(field)
        | Effect::CarriedField(field, _)
        | Effect::DiscardedField(field) => Some((field, difference)),
        _ => None,
    })
}

/// A field that is removed while another is added has probably been renamed or moved, and the new
/// one would read as its default.
fn describe_replacement(removed: &Difference, differences: &[Difference]) -> Option<String> {
    let added = differences.iter().find(|other| matches!(other.effect, Effect::AddedField(_)))?;
    Some(format!(
        "field {:?} is removed while {:?} is added: to rename a field, use #[serde(alias)] or a \
         migration step, and otherwise make the changes in two upgrades",
        removed.path, added.path
    ))
}

/// Why a module would refuse records with `differences`, if their writer were the running module.
pub fn list_record_problems(differences: &[Difference]) -> Vec<String> {
    let breaks = differences.iter().filter(|difference| {
        matches!(difference.effect, Effect::Breaks(_) | Effect::ReinterpretsMessages)
    });
    let replacement = iter_lost_fields(differences)
        .next()
        .and_then(|(_, removed)| describe_replacement(removed, differences));
    breaks.map(describe_record_difference).chain(replacement).collect()
}

/// The stamps of a component that has none. Its records may have been written by any module of
/// `history`, newest first, that has their version and whose records the newest such module reads.
pub fn infer_stamps(
    schemas: &[SchemaOwner],
    counts: &RecordCounts,
    history: &[Rc<ModuleDescription>],
    budget: &Budget,
) -> Result<Stamps> {
    let mut inferred = vec![SchemaStamps::default(); schemas.len()];
    for &(SchemaIndex(index), version) in counts.keys() {
        let owner = &schemas[index];
        budget.add_steps(history.len())?;
        let mut candidates = history.iter().filter(|module| {
            module.find_schema(owner).is_some_and(|schema| schema.version == version)
        });
        let newest = candidates.next();
        let mut modules = Vec::from_iter(newest.map(|module| module.hash));
        for (candidate, newest) in candidates.zip(newest.into_iter().cycle()) {
            let differences =
                compare_records(owner, candidate, newest, budget)?.unwrap_or_default();
            if !differences.is_empty() && list_record_problems(&differences).is_empty() {
                modules.push(candidate.hash);
            }
        }
        let stamp = Stamp { number: version, version, modules, has_unknown_fields: false };
        inferred[index].stamps.push(stamp);
    }
    Ok(Stamps::new(history[0].hash, inferred))
}

/// The stamps of a new component.
pub fn create_first_stamps(
    module: &ModuleDescription,
    schemas: &[SchemaOwner],
    budget: &Budget,
) -> Result<Stamps> {
    let (modules, counts, sample) = Default::default();
    let check = RecordCheck {
        running: module,
        new: module,
        modules: &modules,
        schemas,
        stamps: &Stamps::new(module.hash, Vec::new()),
        counts: &counts,
        get_sample: &|| &sample,
        allows_broken_callers: false,
        are_defaults_confirmed: false,
        can_migrate: true,
        has_freed_root_kind: false,
        budget,
    };
    check.check_live_records().map(|(layouts, ..)| layouts.stamps)
}

/// The inputs of one upgrade's check.
pub struct RecordCheck<'a> {
    pub running: &'a ModuleDescription,
    pub new: &'a ModuleDescription,
    /// Includes `running` and `new`.
    pub modules: &'a Modules,
    /// Includes those of `new`.
    pub schemas: &'a [SchemaOwner],
    pub stamps: &'a Stamps,
    pub counts: &'a RecordCounts,
    /// The first call reads the store.
    pub get_sample: &'a dyn Fn() -> &'a RecordSample,
    pub allows_broken_callers: bool,
    /// Whether the requester has confirmed the unknown defaults that no migration can replace.
    pub are_defaults_confirmed: bool,
    /// False if the component is suspended, or a migration has failed under `running`.
    pub can_migrate: bool,
    /// Whether another object of the root's kind has been freed or revoked.
    pub has_freed_root_kind: bool,
    pub budget: &'a Budget,
}

/// What describes a component's records under the new module.
pub struct RecordLayouts {
    pub stamps: Stamps,
    /// The [extended layouts](super::kept_fields) that the check added to `stamps`.
    pub extended: Modules,
}

#[derive(Default)]
struct RecordVerdict {
    problems: Vec<String>,
    warnings: Vec<String>,
    /// The fields that the pending outcomes of each handler may have, and that the new module ignores.
    ignored_fields: BTreeMap<SchemaOwner, KeptFields>,
    /// The kernel does not see these move, so any record that can hold their struct may have them.
    carried_fields: KeptFields,
    extended: Modules,
}

impl RecordCheck<'_> {
    /// Also returns the reasons to refuse the new module, and warnings.
    pub fn check_live_records(&self) -> Result<(RecordLayouts, Vec<String>, Vec<String>)> {
        let mut schemas = vec![SchemaStamps::default(); self.schemas.len()];
        let mut verdict = RecordVerdict::default();
        let described_entries = self.running.collect_described_entries();
        for (SchemaIndex(index), stamp, count) in self.stamps.iter_live_stamps(self.counts) {
            let owner = &self.schemas[index];
            // Entries are reached through handles, which are checked in the records that hold them.
            let is_unreachable = matches!(owner, SchemaOwner::Entry(name)
                if described_entries.contains(name) || self.running.find_schema(owner).is_none())
                && self.new.find_schema(owner).is_none();
            schemas[index].stamps.push(match is_unreachable {
                true => Stamp { has_unknown_fields: false, ..stamp.clone() },
                false => self.check_stamp(SchemaIndex(index), stamp, count, &mut verdict)?,
            });
        }
        for (owner, stamps) in self.schemas.iter().zip(&mut schemas) {
            stamps.writer = self.add_writer(owner, stamps, &mut verdict)?;
        }
        verdict.warnings.sort_unstable();
        verdict.warnings.dedup();
        let stamps = Stamps::new(self.new.hash, schemas);
        Ok((
            RecordLayouts { stamps, extended: verdict.extended },
            verdict.problems,
            verdict.warnings,
        ))
    }

    /// Returns `stamp` as it is under the new module.
    fn check_stamp(
        &self,
        schema: SchemaIndex,
        stamp: &Stamp,
        count: u64,
        verdict: &mut RecordVerdict,
    ) -> Result<Stamp> {
        let owner = &self.schemas[schema.0];
        let mut updated = Stamp { modules: Vec::new(), has_unknown_fields: false, ..*stamp };
        let (mut causes, mut all_differences) = (Vec::new(), Vec::new());
        if let Some(problem) = self.check_version(owner, stamp.version, count)? {
            verdict.problems.push(problem);
            return Ok(updated);
        }
        for hash in &stamp.modules {
            let writer = &self.modules[hash];
            let Some(mut differences) = compare_records(owner, writer, self.new, self.budget)?
            else {
                causes.push("its collections may hold the keys of a later schema version".into());
                continue;
            };
            differences.retain(|difference| {
                let is_live =
                    difference.entry_schema.as_ref().is_none_or(|name| self.has_live_entries(name));
                match difference.effect {
                    // For another writer, `list_changed_readings` compares the running module's default.
                    Effect::UnknownDefault => {
                        is_live && *hash == self.running.hash && !self.are_defaults_confirmed
                    }
                    effect => is_live || !effect.is_breaking(),
                }
            });
            if matches!(owner, SchemaOwner::Handler(_)) && !writer.has_declared_layouts() {
                verdict.warnings.push(format!(
                    "unchecked: a module declares no layouts, so it is unknown whether {owner} takes \
                     the outcomes that its pending watchers await"
                ));
            }
            let unproven = self.list_unproven_members(owner, writer, &differences)?;
            let used_members = match writer.find_record(owner) {
                Some((_, layout)) if !unproven.is_empty() && writer.has_declared_layouts() => {
                    let (records, value) =
                        (((schema, stamp.number), count), (&**writer, layout.value));
                    (self.get_sample)().collect_used_members(records, value, self.budget)?
                }
                _ => None,
            };
            let may_be_used = |member| {
                unproven.contains(&member)
                    && used_members.as_ref().is_none_or(|used| used.contains(&member))
            };
            let inherited = self.list_inherited_differences(owner, writer, &differences)?;
            for difference in &differences {
                let cause = describe_record_difference(difference);
                match difference.effect {
                    Effect::Breaks(Cause::Member(member)) | Effect::UncarriedField(member)
                        if !may_be_used(member) => {}
                    Effect::UncarriedField(_) => causes.push(describe_uncarried_field(difference)),
                    _ if difference.breaks_awaited_value() && inherited.contains(difference) => {}
                    Effect::Breaks(_) | Effect::ReinterpretsMessages => causes.push(cause),
                    Effect::BreaksCallers if !self.allows_broken_callers => {
                        causes.push(cause + " (--allow-removed-methods permits this)");
                    }
                    Effect::UnknownDefault => {
                        causes.push(format!("{cause}: {UNKNOWN_DEFAULT_HINT}"))
                    }
                    Effect::DiscardedField(_) => {
                        verdict.warnings.push(format!("irreversible for {owner}: {cause}"))
                    }
                    // Keys change without a write to the record that holds their collection.
                    Effect::AddedKeyVariant => updated.modules.push(self.new.hash),
                    _ => {}
                }
                // Entries do too.
                updated.modules.extend(difference.entry_schema.as_ref().map(|_| self.new.hash));
            }
            causes.extend(find_hidden_promise_change(owner, writer, self.new, self.budget)?);
            causes.extend(self.find_added_receiver(owner, writer)?);
            causes.extend(list_changed_readings(owner, writer, self)?);
            causes.extend(self.find_replaced_field(owner, writer, &differences)?);
            causes.extend(self.find_ambiguous_encoding(writer, &differences)?);
            let is_superseded = self.is_equivalent(owner, writer, &differences)
                && !self.may_remove_receiver(owner, writer)?;
            updated.modules.push(if is_superseded { self.new.hash } else { *hash });
            all_differences.push((&**writer, differences));
        }
        updated.has_unknown_fields = self.add_kept_fields(owner, stamp, &all_differences, verdict);
        let all_differences = Vec::from_iter(all_differences.into_iter().map(|(_, all)| all));
        causes.extend(self.find_alias_collision(&all_differences)?);
        causes.sort_unstable();
        causes.dedup();
        verdict.problems.extend(causes.into_iter().map(|cause| {
            format!(
                "{owner} has live record_count={count} of schema version={}: {cause}",
                stamp.version
            )
        }));
        updated.modules.sort_unstable();
        updated.modules.dedup();
        Ok(updated)
    }

    /// The differences between `writer` and the running module, if the upgrade changes no type of `owner`.
    /// Release 0.2 accepted changes of awaited values that are refused now, which must not block every upgrade.
    fn list_inherited_differences(
        &self,
        owner: &SchemaOwner,
        writer: &ModuleDescription,
        differences: &[Difference],
    ) -> Result<Vec<Difference>> {
        let Self { running, new, budget, .. } = *self;
        let is_applicable = differences.iter().any(Difference::breaks_awaited_value)
            && running.has_declared_layouts()
            && compare_records(owner, running, new, budget)?.is_some_and(|changes| {
                changes.iter().all(|change| change.effect == Effect::UnknownDefault)
            });
        if !is_applicable {
            return Ok(Vec::new());
        }
        let inherited = compare_records(owner, writer, running, budget)?.unwrap_or_default();
        budget.add_steps(inherited.len() * differences.len())?;
        Ok(inherited)
    }

    fn has_live_entries(&self, name: &str) -> bool {
        self.counts.keys().any(|(SchemaIndex(index), _)| {
            matches!(&self.schemas[*index], SchemaOwner::Entry(entry) if entry == name)
        })
    }

    /// Whether the new module writes exactly what `writer` does.
    fn is_equivalent(
        &self,
        owner: &SchemaOwner,
        writer: &ModuleDescription,
        differences: &[Difference],
    ) -> bool {
        let get_version =
            |module: &ModuleDescription| module.find_schema(owner).map(|schema| schema.version);
        differences.is_empty() && get_version(writer) == get_version(self.new)
    }

    fn check_version(
        &self,
        owner: &SchemaOwner,
        version: u32,
        count: u64,
    ) -> Result<Option<String>> {
        let Some(schema) = self.new.find_schema(owner) else {
            return Ok(Some(format!("{owner} is missing but has live record_count={count}")));
        };
        if self
            .new
            .find_kind(owner)
            .is_some_and(|(kind, _)| kind.durability == Durability::Transient)
        {
            return Ok(Some(format!(
                "{owner} changes durability but has live record_count={count}"
            )));
        }
        let Some(reader) = self.new.find_reader(owner, version, self.budget)? else {
            return Ok(Some(format!(
                "{owner} has no migration from schema version={version}, which has \
                 record_count={count}: the new module reads versions {} to {}",
                schema.oldest_version, schema.version
            )));
        };
        // Some records have been through the running module's step, so the others need it too.
        let running_reader = self.running.find_reader(owner, version, self.budget)?;
        let skips_step = running_reader.is_some_and(|running| {
            running.kind == ReaderKind::Previous && running.version < reader.version
        });
        Ok(skips_step.then(|| {
            format!(
                "{owner} has live record_count={count} of schema version={version}, which the \
                 running module converts with a migration step and the new one would read without it"
            )
        }))
    }

    fn find_replaced_field(
        &self,
        owner: &SchemaOwner,
        writer: &ModuleDescription,
        differences: &[Difference],
    ) -> Result<Option<String>> {
        if iter_lost_fields(differences).next().is_none() {
            return Ok(None);
        }
        let earlier =
            compare_records(owner, writer, self.running, self.budget)?.unwrap_or_default();
        let earlier: BTreeSet<_> = iter_lost_fields(&earlier).map(|(field, _)| field).collect();
        let Some((_, removed)) =
            iter_lost_fields(differences).find(|(field, _)| !earlier.contains(field))
        else {
            return Ok(None);
        };
        Ok(match compare_records(owner, self.running, self.new, self.budget)? {
            Some(changes) if iter_lost_fields(&changes).next().is_some() => {
                describe_replacement(removed, &changes)
            }
            // The running module lacks the struct that holds `removed`.
            Some(changes) => describe_replacement(removed, &changes)
                .and_then(|_| describe_replacement(removed, differences)),
            None => describe_replacement(removed, differences),
        })
    }

    /// A record that merges the fields of several modules may hold a field under two of its names.
    fn find_alias_collision(&self, all_differences: &[Vec<Difference>]) -> Result<Option<String>> {
        for renamed in all_differences.iter().flatten() {
            let Effect::RenamedField(field) = renamed.effect else { continue };
            let has_no_other_name =
                |other: &Difference| other == renamed || other.effect == Effect::AddedField(field);
            for differences in all_differences {
                self.budget.add_steps(differences.len())?;
                if !differences.iter().any(has_no_other_name) {
                    let cause = describe_record_difference(renamed);
                    return Ok(Some(cause + ", but may also be stored under another of its names"));
                }
            }
        }
        Ok(None)
    }

    /// Adds the stamps that the new module writes.
    fn add_writer(
        &self,
        owner: &SchemaOwner,
        stamps: &mut SchemaStamps,
        verdict: &mut RecordVerdict,
    ) -> Result<Option<Writer>> {
        let Some((schema, layout)) = self.new.find_record(owner) else { return Ok(None) };
        self.budget.add_steps(stamps.stamps.len())?;
        let RecordVerdict { carried_fields, ignored_fields, extended, .. } = verdict;
        let is_transient = (self.new.find_kind(owner))
            .is_some_and(|(kind, _)| kind.durability == Durability::Transient);
        let mut extend_layouts = |fields: &KeptFields| -> Result<Vec<ModuleHash>> {
            if is_transient {
                return Ok(Vec::new());
            }
            let layouts = fields.extend_layouts(owner, self.new, self.modules, self.budget)?;
            extended.extend(layouts.iter().map(|layout| (layout.hash, layout.clone())));
            Ok(layouts.iter().map(|layout| layout.hash).collect())
        };
        let mut modules = extend_layouts(carried_fields)?;
        let has_carried_fields = !modules.is_empty();
        modules.push(self.new.hash);
        let mut merged_number = None;
        if let Some(fields) = ignored_fields.get(owner) {
            let merged = [&extend_layouts(fields)?[..], &modules].concat();
            merged_number = Some(stamps.intern_stamp(schema.version, merged, true));
        }
        let reader = self.new.find_reader(owner, schema.version, self.budget)?;
        let is_untyped = !self.new.has_declared_layouts()
            || reader.is_some_and(|reader| matches!(self.new.get_type(reader.body), Type::Scalar(name) if name == Type::ANY_VALUE));
        // Nothing is known of such a record's layout.
        let old_version_count = if is_untyped { MAX_WRITABLE_OLD_VERSION_COUNT } else { 0 };
        for version in (schema.oldest_version..schema.version).rev().take(old_version_count) {
            self.budget.add_steps(stamps.stamps.len())?;
            stamps.intern_stamp(version, Vec::new(), false);
        }
        let number = stamps.intern_stamp(schema.version, modules, has_carried_fields);
        let is_handler = matches!(owner, SchemaOwner::Handler(_));
        Ok(Some(Writer {
            value_type: layout.value,
            is_handler,
            version: schema.version,
            number,
            merged_number,
        }))
    }
}
