//! Checks what a new module hides if it declares no layouts: the previous types of its migration
//! steps, the Rust names of its keys' variants, and the outcomes that its handlers take.
//!
//! A previous type is tested by running the module on synthetic records. The other two cannot be
//! observed, so only a module that the component has run before is trusted with them.

use vatwork_abi::{
    Durability, Record, SchemaOwner,
    codec::{Item, encode_value},
    layout::{CollectionType, EnumType, Tagging, Type, TypeIndex},
    limits::MAX_NESTING_DEPTH,
};

use super::{
    Budget, TooComplex,
    description::{ModuleDescription, ReaderKind},
    paths::collect_stored_types,
    records::RecordCheck,
    stored_keys::has_enum,
};

type Result<T> = std::result::Result<T, TooComplex>;

/// The output of a `Migration` event, or the message of its trap.
pub type StepOutcome = std::result::Result<Vec<u8>, String>;
/// Delivers a `Migration` event to the new module, without any effect.
pub type RunStep<'a> = &'a dyn Fn(&SchemaOwner, Record) -> Result<StepOutcome>;

/// Parts of serde's messages for a value that a type cannot represent.
const TYPE_ERRORS: [&str; 4] =
    ["invalid type", "invalid value", "unknown variant", "unknown field"];

/// Why the new module of `check` is refused. `has_run` says whether the component has run it before.
pub fn list_undeclared_problems(
    check: &RecordCheck,
    has_run: bool,
    run_step: RunStep,
) -> Result<Vec<String>> {
    let (new, budget, mut problems) = (check.new, check.budget, Vec::new());
    if new.has_declared_layouts() || new.hash == check.running.hash {
        return Ok(problems);
    }
    for (schema, stamp, count) in check.stamps.iter_live_stamps(check.counts) {
        let (owner, version) = (&check.schemas[schema.0], stamp.version);
        let Some(reader) = new.find_reader(owner, version, budget)? else { continue };
        for writer in stamp.modules.iter().map(|hash| &*check.modules[hash]) {
            let Some(written) = writer.find_reader(owner, version, budget)? else { continue };
            let mut cause = match has_run {
                true => None,
                false => find_unobservable_type(owner, writer, written.body, budget)?,
            };
            if cause.is_none() && reader.kind == ReaderKind::Undeclared {
                let mut probe = StepProbe {
                    owner,
                    version,
                    writer,
                    run_step,
                    budget,
                    enclosing_types: Vec::new(),
                };
                cause = probe.find_unread_part(written.body, "", &|item| item)?;
            }
            problems.extend(cause.map(|cause| {
                format!(
                    "{owner} has live record_count={count} of schema version={version}, and the new \
                     module {cause}: rebuild it with the current SDK, which declares layouts"
                )
            }));
        }
    }
    problems.dedup();
    Ok(problems)
}

fn find_unobservable_type(
    owner: &SchemaOwner,
    writer: &ModuleDescription,
    body: TypeIndex,
    budget: &Budget,
) -> Result<Option<String>> {
    let input = writer.find_record(owner).and_then(|(_, layout)| layout.input);
    if input.is_some_and(|input| *writer.get_type(input.outcomes) != Type::Tuple(Vec::new())) {
        return Ok(Some("does not show which outcomes the handler takes".into()));
    }
    for index in collect_stored_types(writer, body, budget)? {
        let Type::Collection(CollectionType {
            durability: Durability::Durable,
            key: Some(key),
            ..
        }) = writer.get_type(index)
        else {
            continue;
        };
        if has_enum(writer, *key, budget)? {
            return Ok(Some("does not show the Rust names of a collection key's variants".into()));
        }
    }
    Ok(None)
}

/// Builds the smallest value of a record that has a given part at some path.
type Enclose<'a> = &'a dyn Fn(Item) -> Item;

/// Tests whether a migration step decodes each part of the records that `writer` wrote. A decoder
/// stops at its first error, so a test record needs nothing after the part.
struct StepProbe<'a> {
    owner: &'a SchemaOwner,
    version: u32,
    writer: &'a ModuleDescription,
    run_step: RunStep<'a>,
    budget: &'a Budget,
    enclosing_types: Vec<TypeIndex>,
}

impl StepProbe<'_> {
    fn decode_item(&self, value: Item) -> Result<StepOutcome> {
        let body = Item::Array(vec![Item::Array(Vec::new()), value]);
        let value = encode_value(&body).map_err(|_| TooComplex)?;
        self.budget.add_steps(value.body.len())?;
        (self.run_step)(self.owner, Record { schema_version: self.version, value })
    }

    /// Returns the cause if the step cannot decode `item`.
    fn check_item(&self, path: &str, item: Item) -> Result<Option<String>> {
        let trap = self.decode_item(item)?.err();
        let trap = trap.filter(|trap| TYPE_ERRORS.iter().any(|error| trap.contains(error)));
        Ok(trap.map(|trap| format!("cannot read their value{path} ({trap})")))
    }

    fn find_unread_part(
        &mut self,
        index: TypeIndex,
        path: &str,
        enclose: Enclose,
    ) -> Result<Option<String>> {
        self.budget.add_text(path)?;
        if self.enclosing_types.contains(&index) {
            return Ok(None);
        }
        if self.enclosing_types.len() == MAX_NESTING_DEPTH {
            return Err(TooComplex);
        }
        self.enclosing_types.push(index);
        let cause = self.visit_type(self.writer.get_type(index), path, enclose);
        self.enclosing_types.pop();
        cause
    }

    fn visit_type(
        &mut self,
        visited: &Type,
        path: &str,
        enclose: Enclose,
    ) -> Result<Option<String>> {
        let element_path = format!("{path}[]");
        match visited {
            Type::Scalar(name) => match create_scalar(name) {
                Some(scalar) => self.check_item(path, enclose(scalar)),
                None => Ok(None),
            },
            Type::Named(named) => self.find_unread_part(named.body, path, enclose),
            Type::Optional(value) => match self.check_item(path, enclose(Item::Null))? {
                None => self.find_unread_part(*value, path, enclose),
                cause => Ok(cause),
            },
            Type::Sequence(element) | Type::Set(element) | Type::Array { element, .. } => self
                .find_unread_part(*element, &element_path, &|item| {
                    enclose(Item::Array(vec![item]))
                }),
            Type::Map { key, value } => {
                let key = self.create_sample(*key, 0)?;
                let enclose = |item| enclose(Item::Map(vec![(key.clone(), item)]));
                self.find_unread_part(*value, &element_path, &enclose)
            }
            Type::Tuple(elements) => {
                let mut preceding = Vec::new();
                find_cause(elements, |element| {
                    let enclose = |item| enclose(Item::Array([&preceding[..], &[item]].concat()));
                    let cause = self.find_unread_part(*element, &element_path, &enclose);
                    preceding.push(self.create_sample(*element, 0)?);
                    cause
                })
            }
            Type::Struct(definition) if definition.fields.is_empty() => Ok(None),
            Type::Struct(definition) => {
                let without_fields = self.decode_item(enclose(Item::Map(Vec::new())))?;
                find_cause(&definition.fields, |field| {
                    let (name, path) =
                        (Item::Text(field.name.clone()), format!("{path}.{}", field.name));
                    // A duplicate field is an error exactly if the type has a field of that name.
                    let duplicated = Item::Map(vec![(name.clone(), Item::Null); 2]);
                    if self.decode_item(enclose(duplicated))? == without_fields {
                        return Ok(Some(format!("would lose their value{path}, which it ignores")));
                    }
                    let enclose = |item| enclose(Item::Map(vec![(name.clone(), item)]));
                    self.find_unread_part(field.value, &path, &enclose)
                })
            }
            Type::Enum(EnumType { tagging, variants }) => find_cause(variants, |variant| {
                let path = format!("{path}::{}", variant.name);
                let enclose = |payload| enclose(create_variant(tagging, &variant.name, payload));
                match variant.payload {
                    Some(payload) => {
                        self.find_unread_part(payload, &path, &|item| enclose(Some(item)))
                    }
                    None => self.check_item(&path, enclose(None)),
                }
            }),
            Type::Promise(_) | Type::Resolver(_) | Type::Collection(_) => Ok(None),
        }
    }

    /// A value of the type `index`, or else one that makes the test fail.
    fn create_sample(&self, index: TypeIndex, depth: usize) -> Result<Item> {
        self.budget.add_steps(1)?;
        let create_part = |part: &TypeIndex| self.create_sample(*part, depth + 1);
        Ok(match self.writer.get_type(index) {
            _ if depth == MAX_NESTING_DEPTH => Item::Null,
            Type::Scalar(name) => create_scalar(name).unwrap_or(Item::Null),
            Type::Named(named) => create_part(&named.body)?,
            Type::Sequence(_) | Type::Set(_) => Item::Array(Vec::new()),
            Type::Map { .. } => Item::Map(Vec::new()),
            Type::Tuple(parts) => {
                Item::Array(parts.iter().map(create_part).collect::<Result<_>>()?)
            }
            Type::Struct(definition) => {
                let fields = definition.fields.iter();
                let entries = fields
                    .map(|field| Ok((Item::Text(field.name.clone()), create_part(&field.value)?)));
                Item::Map(entries.collect::<Result<_>>()?)
            }
            Type::Enum(EnumType { tagging, variants }) if !variants.is_empty() => {
                let payload = variants[0].payload.as_ref().map(create_part).transpose()?;
                create_variant(tagging, &variants[0].name, payload)
            }
            _ => Item::Null,
        })
    }
}

fn find_cause<T>(
    members: &[T],
    check_member: impl FnMut(&T) -> Result<Option<String>>,
) -> Result<Option<String>> {
    members.iter().map(check_member).find_map(Result::transpose).transpose()
}

/// A value of the scalar `name` that no narrower type holds.
pub(super) fn create_scalar(name: &str) -> Option<Item> {
    Some(match name {
        "bool" => Item::Bool(true),
        "char" => Item::Text("a".into()),
        "String" => Item::Text("text".into()),
        "f32" | "f64" => Item::Float(0.5),
        _ => {
            let bit_count: u32 = name.strip_prefix(['u', 'i'])?.parse().ok()?;
            let shift = 128_u32.checked_sub(bit_count).filter(|shift| *shift < 128)?;
            match name.starts_with('u') {
                true => Item::Unsigned(u128::MAX >> shift),
                false => Item::Signed(i128::MIN >> shift),
            }
        }
    })
}

pub(super) fn create_variant(tagging: &Tagging, name: &str, payload: Option<Item>) -> Item {
    let create_text = |text: &str| Item::Text(text.into());
    let (tag, other_entries) = match (tagging, payload) {
        (Tagging::External, None) => return create_text(name),
        (Tagging::External, Some(payload)) => return Item::Map(vec![(create_text(name), payload)]),
        (Tagging::Internal { tag }, Some(Item::Map(entries))) => (tag, entries),
        (Tagging::Adjacent { tag, content }, Some(payload)) => {
            (tag, vec![(create_text(content), payload)])
        }
        (Tagging::Internal { tag } | Tagging::Adjacent { tag, .. }, _) => (tag, Vec::new()),
    };
    Item::Map([(create_text(tag), create_text(name))].into_iter().chain(other_entries).collect())
}
