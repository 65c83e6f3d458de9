//! Checks that the new module reads a stored record as the running module does.
//!
//! Records migrate lazily, so an idle one has the layout of an earlier module. That both modules can
//! decode it does not make their values equal: an alias, a default or a dropped field lies between
//! the record and each of them. This file traverses the three layouts together.

use std::collections::BTreeSet;

use rustc_hash::FxHashSet;
use vatwork_abi::{
    SchemaOwner,
    layout::{Field, Type, TypeIndex},
};

use super::{
    Budget, TooComplex,
    comparison::UNKNOWN_DEFAULT_HINT,
    defaults::{DefaultChange, compare_defaults},
    description::ModuleDescription,
    members::MemberIndex,
    records::RecordCheck,
    shared_entries::list_other_entry_types,
};

type Result<T = ()> = std::result::Result<T, TooComplex>;

const MIGRATE_HINT: &str = "run `vatwork migrate` first";

/// What the schema versions of a value's type and of its enclosing types declare.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Discards {
    /// The running module discards the stored fields that it lacks.
    by_running: bool,
    by_new: bool,
    /// The new module may drop fields of the running one.
    by_upgrade: bool,
    /// The value is a promise's, so nothing is stored that could be discarded.
    is_awaited: bool,
}

impl Discards {
    fn add_versions(&mut self, [written, running, new]: [u32; 3]) {
        self.by_running |= running > written;
        self.by_new |= new > written;
        self.by_upgrade |= new > running;
    }
}

struct ReaderComparison<'a> {
    /// The writer, the running module and the new module. Every array of three has this order.
    modules: [&'a ModuleDescription; 3],
    /// Whether the requester has confirmed the unknown defaults that no migration can replace.
    are_defaults_confirmed: bool,
    can_migrate: bool,
    budget: &'a Budget,
    pending: Vec<([TypeIndex; 3], Discards, String)>,
    visited: FxHashSet<([TypeIndex; 3], Discards)>,
    causes: Vec<String>,
    /// The collection handles that were reached.
    handles: Vec<[TypeIndex; 3]>,
}

/// How the values that `new` reads from the records of `owner` that `writer` wrote would differ from
/// those that `running` reads. It omits what comparing `writer` with `new` refuses.
pub fn list_changed_readings(
    owner: &SchemaOwner,
    writer: &ModuleDescription,
    check: &RecordCheck,
) -> Result<Vec<String>> {
    let RecordCheck { running, new, budget, .. } = *check;
    // An inferred layout shows no aliases, so it does not tell what its module reads.
    if writer.hash == running.hash || !running.has_declared_layouts() {
        return Ok(Vec::new());
    }
    let list_value_types = |module: &ModuleDescription| -> Result<Vec<TypeIndex>> {
        let mut types = Vec::from_iter(module.find_record(owner).map(|(_, layout)| layout.value));
        if let SchemaOwner::Entry(name) = owner
            && running.hash != new.hash
        {
            types.extend(list_other_entry_types(
                &module.manifest,
                module.get_layouts(),
                name,
                budget,
            )?);
        }
        Ok(types)
    };
    let value_types = [list_value_types(running)?, list_value_types(new)?];
    // For each type of either module, what differs from its closest counterpart in the other.
    let mut least_causes =
        value_types.each_ref().map(|types| vec![None::<Vec<String>>; types.len()]);
    let mut has_differing_pair = false;
    for (running_index, running_type) in value_types[0].iter().enumerate() {
        for (new_index, new_type) in value_types[1].iter().enumerate() {
            let causes = compare_readers(owner, writer, [*running_type, *new_type], check)?.causes;
            has_differing_pair |= !causes.is_empty();
            for (side, index) in [running_index, new_index].into_iter().enumerate() {
                let least = &mut least_causes[side][index];
                if least.as_ref().is_none_or(|least| causes.len() < least.len()) {
                    *least = Some(causes.clone());
                }
            }
        }
    }
    let causes = BTreeSet::from_iter(least_causes.into_iter().flatten().flatten().flatten());
    let declares_handles =
        |module: &ModuleDescription| module.get_layouts().find_receivers().is_some();
    if causes.is_empty() && has_differing_pair && declares_handles(running) && declares_handles(new)
    {
        let mut causes = BTreeSet::new();
        for types in collect_entry_readers(owner, check)? {
            causes.extend(compare_readers(owner, writer, types, check)?.causes);
        }
        return Ok(causes.into_iter().collect());
    }
    if causes.is_empty()
        && has_differing_pair
        && (check.can_migrate || !check.are_defaults_confirmed)
    {
        return Ok(vec![format!(
            "they lack a field whose default differs between the value types that share this name, \
             and it is unknown whether each collection keeps its type: {}",
            if check.can_migrate { MIGRATE_HINT } else { UNKNOWN_DEFAULT_HINT }
        )]);
    }
    Ok(causes.into_iter().collect())
}

/// The value types as which the running and the new module read each collection of the schema `entry`.
fn collect_entry_readers(
    entry: &SchemaOwner,
    check: &RecordCheck,
) -> Result<BTreeSet<[TypeIndex; 2]>> {
    let RecordCheck { running, new, .. } = *check;
    let get_record_type =
        |module: &ModuleDescription, owner: &SchemaOwner| Some(module.find_record(owner)?.1.value);
    let find_value_type = |module: &ModuleDescription, handle| {
        let Type::Collection(collection) = module.get_type(handle) else { return None };
        let owner = SchemaOwner::Entry(collection.entry_schema.clone()?);
        let value = module.find_handle_value(handle).or_else(|| get_record_type(module, &owner))?;
        Some((owner, value))
    };
    let holders = running.iter_owners().filter(|owner| !matches!(owner, SchemaOwner::Entry(_)));
    let mut pending = Vec::from_iter(holders.filter_map(|owner| {
        Some((owner.clone(), [get_record_type(running, owner)?, get_record_type(new, owner)?]))
    }));
    let mut readers = BTreeSet::new();
    while let Some((owner, types)) = pending.pop() {
        for [_, running_handle, new_handle] in
            compare_readers(&owner, running, types, check)?.handles
        {
            if let Some((owner, running_type)) = find_value_type(running, running_handle)
                && let Some((_, new_type)) = find_value_type(new, new_handle)
                && readers.insert((owner.clone(), [running_type, new_type]))
            {
                pending.push((owner, [running_type, new_type]));
            }
        }
    }
    Ok(readers.into_iter().filter(|(owner, _)| owner == entry).map(|(_, types)| types).collect())
}

/// `running_type` and `new_type` are those as which the two modules read the records.
fn compare_readers<'a>(
    owner: &SchemaOwner,
    writer: &'a ModuleDescription,
    [running_type, new_type]: [TypeIndex; 2],
    check: &'a RecordCheck,
) -> Result<ReaderComparison<'a>> {
    let RecordCheck { running, new, are_defaults_confirmed, can_migrate, budget, .. } = *check;
    let modules = [writer, running, new];
    let (pending, visited, causes, handles) = Default::default();
    let mut comparison = ReaderComparison {
        modules,
        are_defaults_confirmed,
        can_migrate,
        budget,
        pending,
        visited,
        causes,
        handles,
    };
    let Some(schema) = writer.find_schema(owner) else { return Ok(comparison) };
    budget.add_steps(1)?;
    let readers = match (
        writer.find_reader(owner, schema.version, budget)?,
        running.find_reader_of_type(owner, running_type, schema.version, budget)?,
        new.find_reader_of_type(owner, new_type, schema.version, budget)?,
    ) {
        (Some(written), Some(running), Some(new)) => [written, running, new],
        _ => return Ok(comparison),
    };
    let mut discards = Discards::default();
    discards.add_versions(readers.map(|reader| reader.version));
    comparison.pending.push((readers.map(|reader| reader.body), discards, String::new()));
    if let [Some(written), Some(running), Some(new)] =
        modules.map(|module| Some(module.find_record(owner)?.1.input?.outcomes))
    {
        let awaited = Discards { is_awaited: true, ..Discards::default() };
        comparison.pending.push(([written, running, new], awaited, "outcomes".into()));
    }
    while let Some((types, discards, path)) = comparison.pending.pop() {
        comparison.visit_types(types, discards, &path)?;
    }
    Ok(comparison)
}

impl<'a> ReaderComparison<'a> {
    /// Skips the types that add nothing to the encoding of a value. Also returns its schema version.
    fn unwrap_type(&self, side: usize, mut index: TypeIndex) -> Result<(TypeIndex, u32)> {
        let mut version = 1;
        loop {
            self.budget.add_steps(1)?;
            match self.modules[side].get_type(index) {
                Type::Named(named) => (index, version) = (named.body, version.max(named.version)),
                Type::Optional(value) => index = *value,
                _ => return Ok((index, version)),
            }
        }
    }

    fn queue_visit(&mut self, types: [TypeIndex; 3], discards: Discards, path: String) -> Result {
        self.budget.add_text(&path)?;
        let is_scalar = matches!(self.modules[0].get_type(types[0]), Type::Scalar(_));
        if !is_scalar && self.visited.insert((types, discards)) {
            self.pending.push((types, discards, path));
        }
        Ok(())
    }

    fn visit_types(&mut self, types: [TypeIndex; 3], mut discards: Discards, path: &str) -> Result {
        let [written, running, new] = [0, 1, 2].map(|side| self.unwrap_type(side, types[side]));
        let unwrapped = [written?, running?, new?];
        discards.add_versions(unwrapped.map(|(_, version)| version));
        let types = unwrapped.map(|(index, _)| index);
        match [0, 1, 2].map(|side| self.modules[side].get_type(types[side])) {
            [Type::Collection(_), Type::Collection(_), Type::Collection(_)] => {
                self.handles.push(types);
                Ok(())
            }
            bodies @ [Type::Struct(written), Type::Struct(running), Type::Struct(new)] => {
                let fields = [written, running, new].map(|side| &side.fields[..]);
                self.visit_fields(bodies, fields, discards, path)
            }
            bodies @ [Type::Enum(written), Type::Enum(running), Type::Enum(new)] => {
                let readers = self.match_members(bodies, path, "::")?;
                for (variant, readers) in written.variants.iter().zip(readers) {
                    if let [Some(running_index), Some(new_index)] = readers
                        && let Some(payload) = variant.payload
                        && let Some(running) = running.variants[running_index].payload
                        && let Some(new) = new.variants[new_index].payload
                    {
                        let path = join_path(path, "::", &variant.name);
                        self.queue_visit([payload, running, new], discards, path)?;
                    }
                }
                Ok(())
            }
            [
                Type::Promise(Some(written)),
                Type::Promise(Some(running)),
                Type::Promise(Some(new)),
            ] => {
                let awaited = Discards { is_awaited: true, ..Discards::default() };
                self.queue_visit([*written, *running, *new], awaited, format!("{path}[value]"))
            }
            bodies => {
                let [written, running, new] = bodies.map(|body| match body {
                    Type::Promise(_) | Type::Resolver(_) | Type::Collection(_) => Vec::new(),
                    container => container.list_parts(),
                });
                written.into_iter().zip(running).zip(new).try_for_each(
                    |((written, running), new)| {
                        self.queue_visit([written, running, new], discards, format!("{path}[]"))
                    },
                )
            }
        }
    }

    /// For each written member, those of the running and of the new module that read it. Adds a
    /// cause if they are not counterparts.
    fn match_members(
        &mut self,
        [written, running, new]: [&'a Type; 3],
        path: &str,
        separator: &str,
    ) -> Result<Vec<[Option<usize>; 2]>> {
        let [running_names, new_names] = [running, new].map(Type::list_member_names);
        let running_members = MemberIndex::from_type(running, self.budget)?;
        let new_members = MemberIndex::from_type(new, self.budget)?;
        let mut all_readers = Vec::new();
        for (name, _) in written.list_member_names() {
            self.budget.add_text(name)?;
            let readers = [&running_members, &new_members].map(|members| members.find_reader(name));
            let is_changed = match readers {
                [Some(running), new] => new != new_members.find_counterpart(running_names[running]),
                // No record uses a variant that the running module lacks.
                [None, Some(_)] if matches!(written, Type::Enum(_)) => false,
                // The running module reads the default for the member that would get this value.
                [None, Some(new)] => running_members.find_counterpart(new_names[new]).is_some(),
                [None, None] => false,
            };
            if is_changed {
                let [running, new] = [(readers[0], &running_names), (readers[1], &new_names)].map(
                    |(reader, names)| match reader {
                        Some(index) => format!("reads as {:?}", names[index].0),
                        None => "ignores".into(),
                    },
                );
                self.causes.push(format!(
                    "they store {:?}, which the running module {running} and the new one {new}: \
                     keep the aliases as they are, or {MIGRATE_HINT}",
                    join_path(path, separator, name)
                ));
            }
            all_readers.push(if is_changed { [None; 2] } else { readers });
        }
        Ok(all_readers)
    }

    fn visit_fields(
        &mut self,
        bodies: [&'a Type; 3],
        [written, running, new]: [&'a [Field]; 3],
        discards: Discards,
        path: &str,
    ) -> Result {
        let all_readers = self.match_members(bodies, path, ".")?;
        let written_members = MemberIndex::from_type(bodies[0], self.budget)?;
        let new_members = MemberIndex::from_type(bodies[2], self.budget)?;
        for (field, readers) in written.iter().zip(all_readers) {
            let path = join_path(path, ".", &field.name);
            let cause = match readers {
                [Some(running_index), Some(new_index)] => {
                    let types = [field, &running[running_index], &new[new_index]];
                    self.queue_visit(types.map(|field| field.value), discards, path)?;
                    continue;
                }
                _ if discards.is_awaited => continue,
                [Some(_), None] if discards.by_new && !discards.by_upgrade => {
                    "which the running module reads and the new one would discard without a new \
                     schema version: declare the field"
                }
                [Some(index), None] if !discards.by_new && running[index].name != field.name => {
                    "which the running module reads by an alias, and the new one would keep under \
                     its former name: declare the field"
                }
                [None, Some(_)] if discards.by_running && discards.by_new => {
                    "which an earlier upgrade discarded and the new module would read again: use \
                     another name"
                }
                _ => continue,
            };
            self.causes.push(format!("they store {path:?}, {cause}, or {MIGRATE_HINT}"));
        }
        for field in running {
            let is_written = [&field.name].into_iter().chain(&field.aliases).any(|name| {
                written_members.find_reader(name).is_some_and(|index| written[index].name == *name)
            });
            let counterpart = new_members.find_counterpart((&field.name, &field.aliases));
            // The sender of an awaited value may omit any field that has a default.
            let Some(index) = counterpart.filter(|_| !is_written || discards.is_awaited) else {
                continue;
            };
            let [_, running, new_module] = self.modules;
            let hint =
                match compare_defaults((running, field), (new_module, &new[index]), self.budget)? {
                    DefaultChange::Unchanged => continue,
                    _ if !discards.is_awaited && self.can_migrate => MIGRATE_HINT,
                    DefaultChange::Changed => "keep the default",
                    DefaultChange::Unknown if self.are_defaults_confirmed => continue,
                    DefaultChange::Unknown => UNKNOWN_DEFAULT_HINT,
                };
            self.causes.push(format!(
                "they lack {:?}, whose default may differ between the running module and the new \
                 one: {hint}",
                join_path(path, ".", &field.name),
            ));
        }
        Ok(())
    }
}

fn join_path(path: &str, separator: &str, name: &str) -> String {
    if path.is_empty() { name.into() } else { format!("{path}{separator}{name}") }
}
