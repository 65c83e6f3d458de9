//! Finds the defaults that read the time in a module of an earlier SDK. Such a module does not store
//! them, so an idle record would have another value in each read.
//!
//! The module decodes synthetic records at two times. Together they hold every stored struct.

use vatwork_abi::{
    LocalName, NameKind, Record, SchemaOwner,
    codec::{Item, Slot, encode_value},
    layout::{CollectionType, EnumType, Type, TypeIndex},
    limits::MAX_NESTING_DEPTH,
};

use super::{
    Budget, TooComplex,
    author_code::is_of_earlier_sdk,
    comparison::{Difference, Effect},
    description::{ModuleDescription, ReaderKind},
    records::{RecordCheck, compare_records},
    undeclared::{StepOutcome, create_scalar, create_variant},
};

type Result<T> = std::result::Result<T, TooComplex>;

/// Delivers a `Migration` event to the new module at the given `unix_time_us`, without any effect.
pub type RunStepAtTime<'a> = &'a dyn Fn(&SchemaOwner, Record, u64) -> Result<StepOutcome>;

/// In 2001 and 2096.
const SAMPLED_UNIX_TIMES_US: [u64; 2] = [1_000_000_000_123_457, 4_000_000_000_987_653];

/// How the test records cover the parts of a type.
#[derive(Clone, Copy, PartialEq)]
enum Coverage {
    /// Few records, each with as many parts as possible.
    Dense,
    /// One record for each optional part, without the other optional parts.
    Sparse,
}

/// Why the new module of `check` is refused. It uses `budget` instead of that of `check`.
pub fn find_clock_default(
    check: &RecordCheck,
    run_step: RunStepAtTime,
    budget: &Budget,
) -> Result<Option<String>> {
    let new = check.new;
    if !is_of_earlier_sdk(&new.manifest) || new.hash == check.running.hash {
        return Ok(None);
    }
    // A syscall traps here. In a delivery it makes the module store the record, unless the record
    // lacks the part whose default makes the syscall.
    let mut has_trap = false;
    match search_records(check, run_step, budget, Coverage::Dense, &mut has_trap)? {
        None if has_trap => {
            search_records(check, run_step, budget, Coverage::Sparse, &mut has_trap)
        }
        problem => Ok(problem),
    }
}

/// Sets `has_trap` if the module traps on a test record.
fn search_records(
    check: &RecordCheck,
    run_step: RunStepAtTime,
    budget: &Budget,
    coverage: Coverage,
    has_trap: &mut bool,
) -> Result<Option<String>> {
    let new = check.new;
    for (schema, stamp, count) in check.stamps.iter_live_stamps(check.counts) {
        let (owner, version) = (&check.schemas[schema.0], stamp.version);
        // `start` writes the root, a context is read once, and the result of a step is stored.
        let is_read_repeatedly = match owner {
            SchemaOwner::Kind(kind) => {
                *kind != new.manifest.root_kind || check.count_live_records(owner) > 1
            }
            SchemaOwner::Handler(_) => false,
            SchemaOwner::Entry(_) => true,
        };
        let reader = new.find_reader(owner, version, budget)?;
        if !is_read_repeatedly || reader.is_none_or(|reader| reader.kind != ReaderKind::Current) {
            continue;
        }
        for writer in stamp.modules.iter().map(|hash| &*check.modules[hash]) {
            for record in list_test_records(owner, version, writer, new, coverage, budget)? {
                let [early, late] =
                    SAMPLED_UNIX_TIMES_US.map(|time_us| run_step(owner, record.clone(), time_us));
                let (Ok(early), Ok(late)) = (early?, late?) else {
                    *has_trap = true;
                    continue;
                };
                if early != late {
                    return Ok(Some(format!(
                        "{owner} has live record_count={count} of schema version={version}: they \
                         lack a field whose default reads the time, and a module of an earlier SDK \
                         computes it again in each read: rebuild it with the current SDK"
                    )));
                }
            }
        }
    }
    Ok(None)
}

/// Records that `writer` could have written. Empty unless `new` computes a default for them.
fn list_test_records(
    owner: &SchemaOwner,
    schema_version: u32,
    writer: &ModuleDescription,
    new: &ModuleDescription,
    coverage: Coverage,
    budget: &Budget,
) -> Result<Vec<Record>> {
    let adds_default = |difference: &Difference| {
        matches!(difference.effect, Effect::AddedField((container, index))
            if difference.entry_schema.is_none()
                && matches!(new.get_type(container), Type::Struct(definition)
                    if !new.has_declared_layouts()
                        || new.get_layouts().has_own_default(&definition.fields[index])))
    };
    let differences = compare_records(owner, writer, new, budget)?;
    let written = writer.find_reader(owner, schema_version, budget)?;
    let Some(written) = written.filter(|_| differences.iter().flatten().any(adds_default)) else {
        return Ok(Vec::new());
    };
    let mut generator = ValueGenerator { writer, coverage, budget, enclosing_types: Vec::new() };
    let records = generator.list_values(written.body)?.into_iter().filter_map(|value| {
        let value = encode_value(&Item::Array(vec![Item::Array(Vec::new()), value])).ok()?;
        Some(Record { schema_version, value })
    });
    Ok(records.collect())
}

struct ValueGenerator<'a> {
    writer: &'a ModuleDescription,
    coverage: Coverage,
    budget: &'a Budget,
    enclosing_types: Vec<TypeIndex>,
}

impl ValueGenerator<'_> {
    /// Values of the type `index` that together hold each of its parts. Empty if no value is known.
    fn list_values(&mut self, index: TypeIndex) -> Result<Vec<Item>> {
        self.budget.add_steps(1)?;
        if self.enclosing_types.contains(&index) || self.enclosing_types.len() == MAX_NESTING_DEPTH
        {
            return Ok(Vec::new());
        }
        self.enclosing_types.push(index);
        let values = self.list_type_values(self.writer.get_type(index));
        self.enclosing_types.pop();
        values
    }

    fn list_type_values(&mut self, listed: &Type) -> Result<Vec<Item>> {
        let mut values = match listed {
            Type::Scalar(name) => Vec::from_iter(create_scalar_value(name)),
            Type::Promise(_) => vec![create_name(NameKind::Promise)],
            Type::Resolver(_) => vec![create_name(NameKind::Resolver)],
            Type::Collection(CollectionType { key: None, .. }) => {
                let handles = [(); 2].map(|()| create_name(NameKind::Collection));
                vec![create_struct(["elements", "metadata"], handles)]
            }
            Type::Collection(_) => vec![create_name(NameKind::Collection)],
            Type::Named(named) => self.list_values(named.body)?,
            Type::Optional(value) => self.list_values(*value)?,
            Type::Sequence(_) | Type::Set(_) | Type::Tuple(_) => {
                self.combine_values(listed.list_parts(), Item::Array)?
            }
            Type::Array { element, length } => {
                self.budget.add_steps(*length as usize)?;
                self.combine_values(vec![*element; *length as usize], Item::Array)?
            }
            Type::Map { .. } => self.combine_values(listed.list_parts(), |mut entry| {
                Item::Map(vec![(entry.remove(0), entry.remove(0))])
            })?,
            Type::Struct(definition) => self.combine_values(listed.list_parts(), |values| {
                create_struct(definition.fields.iter().map(|field| &*field.name), values)
            })?,
            Type::Enum(EnumType { tagging, variants }) => {
                let mut values = Vec::new();
                for variant in variants {
                    values.extend(self.combine_values(variant.payload, |mut payload| {
                        create_variant(tagging, &variant.name, payload.pop())
                    })?);
                }
                values
            }
        };
        if values.is_empty() || self.coverage == Coverage::Sparse {
            let empty_value = match listed {
                Type::Optional(_) => Some(Item::Null),
                Type::Sequence(_) | Type::Set(_) => Some(Item::Array(Vec::new())),
                Type::Map { .. } => Some(Item::Map(Vec::new())),
                _ => None,
            };
            if let Some(empty_value) = empty_value {
                values.insert(0, empty_value);
            }
        }
        Ok(values)
    }

    /// Passes one value of each of `parts` to `build_value`, until each value has occurred.
    fn combine_values(
        &mut self,
        parts: impl IntoIterator<Item = TypeIndex>,
        build_value: impl Fn(Vec<Item>) -> Item,
    ) -> Result<Vec<Item>> {
        let parts = parts.into_iter().map(|part| self.list_values(part));
        let parts = parts.collect::<Result<Vec<_>>>()?;
        if parts.iter().any(Vec::is_empty) {
            return Ok(Vec::new());
        }
        let create_value = |select_index: &dyn Fn(usize) -> usize| {
            let selected = parts.iter().enumerate();
            let selected = selected.map(|(part, all)| all[select_index(part) % all.len()].clone());
            let value = build_value(selected.collect());
            charge_item(&value, self.budget).map(|()| value)
        };
        if self.coverage == Coverage::Dense {
            let value_count = parts.iter().map(Vec::len).max().unwrap_or(1);
            return (0..value_count).map(|index| create_value(&|_| index)).collect();
        }
        let mut values = vec![create_value(&|_| 0)?];
        for (varied_part, all) in parts.iter().enumerate() {
            for index in 1..all.len() {
                values.push(create_value(&|part| if part == varied_part { index } else { 0 })?);
            }
        }
        Ok(values)
    }
}

fn charge_item(item: &Item, budget: &Budget) -> Result<()> {
    budget.add_text(if let Item::Text(text) = item { text } else { "" })?;
    match item {
        Item::Array(elements) => elements.iter().try_for_each(|part| charge_item(part, budget)),
        Item::Map(entries) => (entries.iter().flat_map(|(key, value)| [key, value]))
            .try_for_each(|part| charge_item(part, budget)),
        _ => Ok(()),
    }
}

fn create_name(kind: NameKind) -> Item {
    Item::Name(Slot(LocalName { kind, epoch: 1, counter: 1 }))
}

fn create_struct<'a>(
    names: impl IntoIterator<Item = &'a str>,
    values: impl IntoIterator<Item = Item>,
) -> Item {
    Item::Map(names.into_iter().map(|name| Item::Text(name.into())).zip(values).collect())
}

fn create_scalar_value(name: &str) -> Option<Item> {
    Some(match name {
        Type::UNIT | Type::ANY_VALUE => Item::Null,
        "Reference" => create_name(NameKind::Object),
        "Timer" => create_name(NameKind::Timer),
        "Termination" => create_name(NameKind::Proof),
        "ComponentName" => create_name(NameKind::Component),
        "Duration" => create_struct(["secs", "nanos"], [1, 0].map(Item::Unsigned)),
        "ByteBuf" => Item::Bytes(Default::default()),
        _ => match name.strip_prefix("ByteArray<").and_then(|length| length.strip_suffix('>')) {
            Some(length) => Item::Bytes(vec![0; length.parse::<u8>().ok()?.into()].into()),
            None => create_scalar(name)?,
        },
    })
}
