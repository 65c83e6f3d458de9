//! Decides whether a new module can take over a component's stored state and callers.

use std::collections::{BTreeMap, BTreeSet};

use vatwork_abi::{
    DECISION_HANDLER, Durability, EntryPoint, KindSpec, Manifest, RESTORE_HANDLER, SchemaOwner,
    layout::Type,
};

use crate::{
    Budget, TooComplex,
    comparison::{Difference, Effect, UNKNOWN_DEFAULT_HINT, Usage, compare_types},
    description::ModuleDescription,
    hidden_types::list_hidden_type_problems,
    records::{
        RecordCheck, RecordLayouts, compare_records, describe_record_difference,
        describe_uncarried_field, list_record_problems, retain_breaks_of_equal_text,
    },
};

type Result<T = ()> = std::result::Result<T, TooComplex>;

/// The findings of an upgrade's check, one sentence each.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Verdict {
    /// The upgrade is refused unless this is empty.
    pub problems: Vec<String>,
    /// Accepted differences.
    pub changes: Vec<String>,
    /// What would prevent a rollback, what would be refused with other live records, and lost `#[must_complete]`s.
    pub warnings: Vec<String>,
    /// The owners that are added or removed, or whose records change.
    pub changed_owners: Vec<SchemaOwner>,
}

/// A difference between two modules' interfaces.
struct InterfaceChange {
    text: String,
    effect: Effect,
}

/// Compares the running module with its replacement, and returns the stamps for the latter.
/// `allows_broken_callers` permits every change that breaks only callers; nothing permits one that
/// changes a stored value.
pub fn check_upgrade(check: &RecordCheck) -> Result<(Verdict, RecordLayouts)> {
    let RecordCheck { running: old, new, budget, .. } = *check;
    if !new.has_declared_layouts() {
        let problems = vec!["the new module declares no layouts: rebuild it with them".to_owned()];
        let layouts = RecordLayouts { stamps: check.stamps.clone(), extended: Default::default() };
        return Ok((Verdict { problems, ..Verdict::default() }, layouts));
    }
    let (layouts, problems, warnings) = check.check_live_records()?;
    let mut verdict = Verdict { problems, warnings, ..Verdict::default() };
    let (old_root, new_root) = (&old.manifest.root_kind, &new.manifest.root_kind);
    if old_root != new_root {
        verdict.problems.push(format!("the root kind changes from {old_root:?} to {new_root:?}"));
    }
    verdict.describe_trap_policy_changes(&old.manifest, &new.manifest);
    for owner in old.iter_owners() {
        let change_count = verdict.changes.len();
        verdict.describe_schema_changes(owner, check)?;
        verdict
            .changed_owners
            .extend((verdict.changes.len() > change_count).then(|| owner.clone()));
    }
    for owner in new.iter_owners() {
        if old.find_schema(owner).is_none() && !is_added_sdk_handler(owner, old) {
            verdict.changes.push(format!("{owner} is added"));
            verdict.changed_owners.push(owner.clone());
        }
    }
    for InterfaceChange { text, effect } in compare_interfaces(old, new, budget)? {
        match effect {
            // An old caller's message can be in another shard, or wait for a promise.
            Effect::ReinterpretsMessages => verdict.problems.push(
                text + ", which would change the meaning of calls that are already sent: give \
                        the parameter or the method a new name",
            ),
            Effect::UnknownDefault if !check.are_defaults_confirmed => {
                verdict.problems.push(format!("{text}: {UNKNOWN_DEFAULT_HINT}"));
            }
            _ if effect.is_breaking() && !check.allows_broken_callers => {
                verdict.problems.push(text + " (--allow-removed-methods permits this)");
            }
            _ => verdict.changes.push(text),
        }
    }
    if verdict.problems.is_empty() {
        verdict.problems = list_hidden_type_problems(check, !verdict.changes.is_empty())?;
    }
    if old.is_of_old_sdk() || !old.has_declared_layouts() {
        verdict.warnings.push("irreversible: no upgrade to the previous module is accepted".into());
    } else if verdict.problems.is_empty() && old.hash != new.hash {
        // A rollback has a budget of its own, and exceeding it refuses only the rollback.
        let reverse_budget = &Budget::default();
        if verdict.warn_of_rollback(check, reverse_budget).is_err() {
            verdict.warnings.push("irreversible: a rollback's check takes too many steps".into());
        }
        _ = budget.add_steps(reverse_budget.get_step_count());
    }
    verdict.warnings.sort_by_key(|warning| !warning.starts_with("irreversible"));
    Ok((verdict, layouts))
}

/// A rebuild of the unchanged source of `old` can add this handler.
fn is_added_sdk_handler(owner: &SchemaOwner, old: &ModuleDescription) -> bool {
    matches!(owner, SchemaOwner::Handler(name) if name == DECISION_HANDLER)
        && old.find_schema(owner).is_none()
}

/// Whether a record of `owner` that `module` writes can outlive it.
fn can_have_live_records(module: &ModuleDescription, owner: &SchemaOwner) -> bool {
    match owner {
        SchemaOwner::Kind(_) => {
            module.find_kind(owner).is_some_and(|(kind, _)| kind.durability == Durability::Durable)
        }
        SchemaOwner::Handler(name) => name != RESTORE_HANDLER,
        SchemaOwner::Entry(_) => true,
    }
}

/// Why `reader` would be refused while a record of `owner` that `writer` wrote is live. `differences`
/// is the result of [`compare_records`].
fn find_obstacle(
    owner: &SchemaOwner,
    writer: &ModuleDescription,
    reader: &ModuleDescription,
    differences: Option<&[Difference]>,
) -> Option<String> {
    let written = writer.find_schema(owner).filter(|_| can_have_live_records(writer, owner))?;
    if reader.find_schema(owner).is_none() {
        // Entries are reached through handles, which are compared in the records that hold them.
        return (!matches!(owner, SchemaOwner::Entry(_))).then(|| "it is missing".into());
    }
    if !can_have_live_records(reader, owner) {
        return Some("it becomes transient".into());
    }
    match differences {
        Some(differences) => list_record_problems(differences).into_iter().next(),
        None => Some(format!("it has no migration from schema version={}", written.version)),
    }
}

impl Verdict {
    fn describe_trap_policy_changes(&mut self, old: &Manifest, new: &Manifest) {
        if old.on_trap == new.on_trap {
            return;
        }
        let [old_marks, new_marks] = [old, new].map(Manifest::list_suspending_entry_points);
        let new_entry_points = BTreeSet::from_iter(new.iter_entry_points());
        let join = |entry_points: &mut dyn Iterator<Item = &EntryPoint>| {
            Some(Vec::from_iter(entry_points.map(EntryPoint::to_string)).join(", "))
                .filter(|names| !names.is_empty())
        };
        let added = join(&mut new_marks.difference(&old_marks));
        self.changes
            .extend(added.map(|names| format!("a trap now suspends the component in {names}")));
        let removed = join(
            &mut old_marks.difference(&new_marks).filter(|mark| new_entry_points.contains(mark)),
        );
        self.warnings.extend(removed.map(|names| {
            format!("no #[must_complete], so a trap is now a rejection or a dead letter in {names}")
        }));
    }

    fn describe_schema_changes(&mut self, owner: &SchemaOwner, check: &RecordCheck) -> Result {
        let RecordCheck { running: old, new, budget, .. } = *check;
        let old_schema = old.find_schema(owner).expect("the owner is the old module's");
        let differences = compare_records(owner, old, new, budget)?;
        let mut obstacle = find_obstacle(owner, old, new, differences.as_deref());
        match new.find_schema(owner) {
            None => self.changes.push(format!("{owner} is removed")),
            Some(schema) => {
                let (old_version, version) = (old_schema.version, schema.version);
                if old_version != version {
                    let text = format!("changes from schema version {old_version} to {version}");
                    self.changes.push(format!("{owner} {text}"));
                }
                if schema.oldest_version > old_schema.oldest_version {
                    let version = old_schema.oldest_version;
                    obstacle.get_or_insert(format!(
                        "it has no migration from schema version={version}"
                    ));
                }
            }
        }
        for difference in differences.unwrap_or_default() {
            let text = format!("{owner}: {}", describe_record_difference(&difference));
            if (difference.effect == Effect::BreaksCallers && !check.allows_broken_callers)
                || (difference.effect == Effect::UnknownDefault && !check.are_defaults_confirmed)
            {
                obstacle.get_or_insert(describe_record_difference(&difference));
            }
            self.changes.push(text);
        }
        if let Some(((old_kind, _), (new_kind, _))) = old.find_kind(owner).zip(new.find_kind(owner))
            && old_kind.durability != new_kind.durability
        {
            self.changes.push(format!("{owner} changes durability to {:?}", new_kind.durability));
        }
        self.warnings.extend(obstacle.map(|cause| {
            format!(
                "depends on live records: refused if {owner} has such a record, because {cause}"
            )
        }));
        Ok(())
    }

    /// Compares every schema and method in reverse. A change that is no difference in one direction, such as an added
    /// alias, can be one in the other.
    fn warn_of_rollback(&mut self, check: &RecordCheck, budget: &Budget) -> Result {
        for owner in check.new.iter_owners() {
            if !is_added_sdk_handler(owner, check.running) {
                self.warn_of_irreversible_records(owner, check, budget)?;
            }
        }
        self.warn_of_added_interface(check, budget)
    }

    fn warn_of_irreversible_records(
        &mut self,
        owner: &SchemaOwner,
        check: &RecordCheck,
        budget: &Budget,
    ) -> Result {
        let RecordCheck { running: old, new, .. } = *check;
        let differences = compare_records(owner, new, old, budget)?;
        let mut obstacle = find_obstacle(owner, new, old, differences.as_deref());
        if check.removes_receiver(owner)? {
            obstacle.get_or_insert_with(|| {
                "`self` is added, which is refused if the root's kind has had other objects".into()
            });
        }
        self.warnings.extend(obstacle.map(|cause| {
            format!("irreversible while {owner} has a record that the new module wrote: in a rollback, {cause}")
        }));
        let mut differences =
            differences.iter().flatten().filter(|_| can_have_live_records(new, owner));
        let unknown =
            differences.clone().find(|difference| difference.effect == Effect::UnknownDefault);
        self.warnings.extend(unknown.map(|difference| {
            format!(
                "a rollback needs --confirm-defaults while {owner} has a record that the new module wrote, because {}",
                describe_record_difference(difference)
            )
        }));
        let uncarried =
            differences.find(|difference| matches!(difference.effect, Effect::UncarriedField(_)));
        self.warnings.extend(uncarried.map(|difference| {
            format!(
                "a rollback needs a rebuild once a record of {owner} uses an added field, because {}",
                describe_uncarried_field(difference)
            )
        }));
        Ok(())
    }

    fn warn_of_added_interface(&mut self, check: &RecordCheck, budget: &Budget) -> Result {
        let changes = compare_interfaces(check.new, check.running, budget)?;
        for (effect, prefix) in [
            (Effect::ReinterpretsMessages, "irreversible: in a rollback,"),
            (Effect::BreaksCallers, "a rollback needs --allow-removed-methods, because"),
            (Effect::UnknownDefault, "a rollback needs --confirm-defaults, because"),
        ] {
            let first_change = changes.iter().find(|change| match change.effect {
                Effect::Breaks(_) => effect == Effect::BreaksCallers,
                actual => actual == effect,
            });
            self.warnings.extend(first_change.map(|change| format!("{prefix} {}", change.text)));
        }
        Ok(())
    }
}

fn compare_interfaces(
    old: &ModuleDescription,
    new: &ModuleDescription,
    budget: &Budget,
) -> Result<Vec<InterfaceChange>> {
    let mut changes = Vec::new();
    for owner in old.iter_owners() {
        let Some((old_kind, new_kind)) = old.find_kind(owner).zip(new.find_kind(owner)) else {
            continue;
        };
        let first_index = changes.len();
        compare_methods((old, old_kind), (new, new_kind), budget, &mut changes)?;
        // References to transient objects end with the upgrade, so their interface is free to change.
        if old_kind.0.durability == Durability::Transient {
            changes[first_index..].iter_mut().for_each(|change| change.effect = Effect::Compatible);
        }
    }
    Ok(changes)
}

fn compare_methods(
    (old, (old_kind, old_index)): (&ModuleDescription, (&KindSpec, usize)),
    (new, (new_kind, new_index)): (&ModuleDescription, (&KindSpec, usize)),
    budget: &Budget,
    changes: &mut Vec<InterfaceChange>,
) -> Result {
    let mut add_change = |method: &str, predicate: &str, effect| {
        let text = format!("method {method:?} of kind {:?}{predicate}", old_kind.schema.name);
        budget.add_text(&text).map(|()| changes.push(InterfaceChange { text, effect }))
    };
    let new_methods = new_kind.methods.iter().zip(&new.get_layouts().methods[new_index]);
    let mut new_methods: BTreeMap<_, _> =
        new_methods.map(|(method, layout)| (&method.name, (method, layout))).collect();
    for (method, layout) in old_kind.methods.iter().zip(&old.get_layouts().methods[old_index]) {
        let Some((new_method, new_layout)) = new_methods.remove(&method.name) else {
            add_change(&method.name, " is removed", Effect::BreaksCallers)?;
            continue;
        };
        if method.is_idempotent && !new_method.is_idempotent {
            add_change(&method.name, " is no longer idempotent", Effect::BreaksCallers)?;
        }
        let has_same_parameters = method.parameters == new_method.parameters;
        let has_same_result = method.result_type == new_method.result_type;
        for (usage, old_type, new_type, is_text_equal) in [
            (Usage::Arguments, layout.parameters, new_layout.parameters, has_same_parameters),
            (Usage::Result, layout.result, new_layout.result, has_same_result),
        ] {
            let mut differences = compare_types((old, old_type), (new, new_type), usage, budget)?;
            if is_text_equal {
                retain_breaks_of_equal_text(old, new, &mut differences);
            }
            for difference in differences {
                let text = match usage {
                    Usage::Result => difference.describe("the result", "the result's field"),
                    _ => difference.describe("the parameter list", "parameter"),
                };
                add_change(&method.name, &format!(": {text}"), difference.effect)?;
            }
        }
        // Any call can be rejected, so a method may start or cease to return errors.
        let Some((old_error, new_error)) = layout.error.zip(new_layout.error) else { continue };
        let is_untyped =
            matches!(old.get_type(old_error), Type::Scalar(name) if name == Type::ANY_VALUE);
        for difference in compare_types((old, old_error), (new, new_error), Usage::Result, budget)?
        {
            let text = difference.describe("the error", "the error's field");
            let effect = if is_untyped { Effect::Compatible } else { difference.effect };
            add_change(&method.name, &format!(": {text}"), effect)?;
        }
    }
    new_methods.into_keys().try_for_each(|name| add_change(name, " is added", Effect::Compatible))
}

#[cfg(test)]
mod tests;
