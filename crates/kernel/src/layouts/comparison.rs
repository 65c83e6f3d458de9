//! Finds the differences between an old module's type and a new module's, at every depth.
//!
//! Each pair of types is visited once for each [`Context`], so recursive and shared types cost no
//! more than their pairs.

use std::{collections::BTreeMap, ops::RangeInclusive};

use rustc_hash::FxHashSet;
use vatwork_abi::{
    Durability, SchemaOwner,
    layout::{
        CollectionType, EnumType, Field, FieldDefault, NamedType, StructType, Type, TypeIndex,
    },
};

use super::{Budget, TooComplex, description::ModuleDescription};

type Result<T = ()> = std::result::Result<T, TooComplex>;

const NESTED_STEP_HINT: &str =
    ": a migration step runs only for a whole record, so the enclosing type needs its own";

/// Who writes a value, who reads it, and what the reader may leave out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Usage {
    /// The old module stored it, and the new one reads it.
    Record(UnknownFieldPolicy),
    /// The old module wrote it as a collection's key, which has no field names.
    Key,
    /// A caller of the old module sends it to the new one, which refuses unknown fields.
    Arguments,
    /// Another component sends it, as the old module expected, to the new one.
    Outcome,
    /// The new module sends it to a component that expects the old type.
    Result,
}

/// What becomes of a stored field that the new type lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum UnknownFieldPolicy {
    /// The kernel keeps it at its path.
    Preserve,
    /// A new version with `compatible_since` declares that it is dropped.
    Discard,
    /// It would be lost by a migration step.
    RefuseInStep,
    /// It has no stable path, because elements can move.
    RefuseInElement,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Context {
    usage: Usage,
    /// The value is a `BTreeSet`'s element or a `BTreeMap`'s key, so it must stay distinct.
    is_distinct: bool,
}

/// A struct or an enum, and the index of one of its fields or variants.
pub type MemberId = (TypeIndex, usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    Compatible,
    /// A stored record lacks this field of the new type.
    AddedField(MemberId),
    /// This field of the new type reads a stored one through an alias.
    RenamedField(MemberId),
    /// The new module can write keys that the old type does not have.
    AddedKeyVariant,
    /// The new type lacks this stored field, and the kernel keeps it.
    PreservedField(MemberId),
    DiscardedField(MemberId),
    /// The new module ignores this field of an outcome, which another component may still send.
    IgnoredField,
    /// Other components would not read what the new module sends.
    BreaksCallers,
    /// The new module would read the arguments of old callers with another meaning.
    ReinterpretsArguments,
    /// A value would be lost, changed or unreadable.
    Breaks(Cause),
}

impl Effect {
    pub fn is_breaking(self) -> bool {
        matches!(self, Self::Breaks(_) | Self::BreaksCallers | Self::ReinterpretsArguments)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    Structure,
    /// A record that does not use this member of the old type is unaffected.
    Member(MemberId),
    /// A collection's keys, durability or entry schema.
    Collection,
    /// A variant of a key, which a `type_name` may show under another name.
    KeyVariant,
    /// The version of a nested type, which a `type_name` does not show.
    NestedVersion,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Difference {
    pub effect: Effect,
    /// From the compared type, as in `orders[].price`. It is empty for that type itself.
    pub path: String,
    /// The predicate of a sentence about `path`.
    pub text: String,
}

impl Difference {
    /// `whole` names the compared type, and `member` is what its parts are called.
    pub fn describe(&self, whole: &str, member: &str) -> String {
        match self.path.as_str() {
            "" => format!("{whole} {}", self.text),
            path => format!("{member} {path:?} {}", self.text),
        }
    }
}

#[derive(Clone, Copy)]
enum Segment<'a> {
    None,
    Field(&'a str),
    Variant(&'a str),
    Index(usize),
    Text(&'static str),
}

#[derive(Clone, Copy)]
struct Visit<'a> {
    old: TypeIndex,
    new: TypeIndex,
    context: Context,
    /// The index of the enclosing visit, and the way from it to this one.
    parent: usize,
    segment: Segment<'a>,
}

/// Returns the differences between `old_type` and `new_type`, outermost first.
pub fn compare_types(
    (old, old_type): (&ModuleDescription, TypeIndex),
    (new, new_type): (&ModuleDescription, TypeIndex),
    usage: Usage,
    budget: &Budget,
) -> Result<Vec<Difference>> {
    Comparison::new(old, new, budget).run(old_type, new_type, usage)
}

struct Comparison<'a> {
    old: &'a ModuleDescription,
    new: &'a ModuleDescription,
    budget: &'a Budget,
    /// Also the queue: those after `visit_index` are pending.
    visits: Vec<Visit<'a>>,
    visit_index: usize,
    visited_pairs: FxHashSet<(TypeIndex, TypeIndex, Context)>,
    differences: Vec<Difference>,
    ignores_versions: bool,
}

impl<'a> Comparison<'a> {
    fn new(old: &'a ModuleDescription, new: &'a ModuleDescription, budget: &'a Budget) -> Self {
        let (visits, visit_index, visited_pairs, differences) = Default::default();
        Self {
            old,
            new,
            budget,
            visits,
            visit_index,
            visited_pairs,
            differences,
            ignores_versions: false,
        }
    }

    fn run(mut self, old: TypeIndex, new: TypeIndex, usage: Usage) -> Result<Vec<Difference>> {
        self.queue_visit(Segment::None, old, new, Context { usage, is_distinct: false })?;
        while let Some(&Visit { old, new, context, .. }) = self.visits.get(self.visit_index) {
            self.visit_pair(old, new, context)?;
            self.visit_index += 1;
        }
        Ok(self.differences)
    }

    fn queue_visit(
        &mut self,
        segment: Segment<'a>,
        old: TypeIndex,
        new: TypeIndex,
        context: Context,
    ) -> Result {
        // Most parts are equal scalars, which need no visit.
        if let (Type::Scalar(old), Type::Scalar(new)) =
            (self.old.get_type(old), self.new.get_type(new))
            && self.budget.add_text(old).map(|()| old == new)?
        {
            return Ok(());
        }
        if self.visited_pairs.insert((old, new, context)) {
            self.visits.push(Visit { old, new, context, parent: self.visit_index, segment });
        }
        self.budget.add_steps(1)
    }

    /// Records a difference of the part `segment` of the current pair.
    fn add_difference(&mut self, segment: Segment<'a>, effect: Effect, text: String) -> Result {
        let (mut segments, mut index) = (vec![segment], self.visit_index);
        while index > 0 {
            segments.push(self.visits[index].segment);
            index = self.visits[index].parent;
        }
        let mut path = String::new();
        for segment in segments.into_iter().rev() {
            let part = match segment {
                Segment::None => String::new(),
                Segment::Field(name) | Segment::Variant(name) if path.is_empty() => name.into(),
                Segment::Field(name) => format!(".{name}"),
                Segment::Variant(name) => format!("::{name}"),
                Segment::Index(index) => format!("[{index}]"),
                Segment::Text(text) => text.into(),
            };
            self.budget.add_text(&part)?;
            path += &part;
        }
        self.budget.add_text(&text)?;
        self.differences.push(Difference { effect, path, text });
        Ok(())
    }

    fn get_context(&self) -> Context {
        self.visits[self.visit_index].context
    }

    fn add_break(&mut self, segment: Segment<'a>, cause: Cause, text: String) -> Result {
        let effect = match (self.get_context().usage, cause) {
            (Usage::Arguments | Usage::Result, _) => Effect::BreaksCallers,
            (Usage::Key, Cause::Structure) => Effect::Breaks(Cause::Collection),
            _ => Effect::Breaks(cause),
        };
        self.add_difference(segment, effect, text)
    }

    fn add_type_change(&mut self, is_compatible: bool) -> Result {
        let Visit { old, new, .. } = self.visits[self.visit_index];
        let (old, new) = (self.old.describe_type(old), self.new.describe_type(new));
        let text = format!("changes type from {old:?} to {new:?}");
        match is_compatible {
            true => self.add_difference(Segment::None, Effect::Compatible, text),
            false => self.add_break(Segment::None, Cause::Structure, text),
        }
    }

    fn visit_pair(&mut self, old: TypeIndex, new: TypeIndex, context: Context) -> Result {
        let (old_type, new_type) = (self.old.get_type(old), self.new.get_type(new));
        // Callers are promised the same result type, and a key's width is part of its encoding.
        let may_widen = !matches!(context.usage, Usage::Key | Usage::Result);
        let element_context = match context.usage {
            Usage::Record(UnknownFieldPolicy::Preserve) => {
                Context { usage: Usage::Record(UnknownFieldPolicy::RefuseInElement), ..context }
            }
            _ => context,
        };
        let distinct_context = Context { is_distinct: true, ..element_context };
        let element = Segment::Text("[]");
        match (old_type, new_type) {
            (Type::Scalar(old), Type::Scalar(new)) => {
                self.add_type_change(may_widen && is_wider_scalar(old, new))
            }
            (_, Type::Scalar(name)) if name == Type::ANY_VALUE => self.add_type_change(may_widen),
            (Type::Optional(old), Type::Optional(new)) => {
                self.queue_visit(Segment::None, *old, *new, context)
            }
            (_, Type::Optional(value)) if may_widen && !self.is_nullable(old)? => {
                self.add_difference(Segment::None, Effect::Compatible, "becomes optional".into())?;
                self.queue_visit(Segment::None, old, *value, context)
            }
            (Type::Named(_), _) | (_, Type::Named(_)) => {
                self.compare_named_types(old, new, context)
            }
            (Type::Sequence(old), Type::Sequence(new)) => {
                self.queue_visit(element, *old, *new, element_context)
            }
            (Type::Set(old), Type::Set(new)) => {
                self.queue_visit(element, *old, *new, distinct_context)
            }
            (Type::Set(old) | Type::Array { element: old, .. }, Type::Sequence(new))
                if may_widen =>
            {
                self.add_type_change(true)?;
                self.queue_visit(element, *old, *new, element_context)
            }
            (
                Type::Array { element: old, length },
                Type::Array { element: new, length: new_length },
            ) if length == new_length => self.queue_visit(element, *old, *new, element_context),
            (Type::Tuple(old), Type::Tuple(new)) if old.len() == new.len() => {
                self.compare_tuples(old, new, context)
            }
            (Type::Map { key, value }, Type::Map { key: new_key, value: new_value }) => {
                self.queue_visit(Segment::Text("[key]"), *key, *new_key, distinct_context)?;
                self.queue_visit(element, *value, *new_value, context)
            }
            (Type::Struct(old), Type::Struct(new)) if context.usage == Usage::Key => {
                self.compare_key_structs(old, new)
            }
            (Type::Struct(old_struct), Type::Struct(new_struct)) => {
                self.compare_structs((old, old_struct), (new, new_struct))
            }
            (Type::Enum(old_enum), Type::Enum(new)) => self.compare_enums((old, old_enum), new),
            (Type::Promise(old), Type::Promise(new))
            | (Type::Resolver(old), Type::Resolver(new)) => {
                let is_resolver = matches!(old_type, Type::Resolver(_));
                let is_written = is_resolver != (context.usage == Usage::Result);
                let usage = if is_written { Usage::Result } else { Usage::Outcome };
                let Some((old, new)) = old.zip(*new) else { return Ok(()) };
                self.queue_visit(
                    Segment::Text("[value]"),
                    old,
                    new,
                    Context { usage, is_distinct: false },
                )
            }
            (Type::Collection(old), Type::Collection(new)) => self.compare_collections(old, new),
            _ => self.add_type_change(false),
        }
    }

    /// Whether a value of the old type `index` can be `null`, which an `Optional` reads as `None`.
    fn is_nullable(&self, index: TypeIndex) -> Result<bool> {
        Ok(match self.old.get_type(self.unwrap_named_type(self.old, index)?.1) {
            Type::Scalar(name) => name == Type::UNIT || name == Type::ANY_VALUE,
            body => matches!(body, Type::Optional(_) | Type::Named(_)),
        })
    }

    /// Skips the wrappers of version 1 around `index`, and at most one of another version. Returns
    /// that one, or else the outermost that has a name, and the type inside.
    fn unwrap_named_type(
        &self,
        module: &'a ModuleDescription,
        mut index: TypeIndex,
    ) -> Result<(Option<&'a NamedType>, TypeIndex)> {
        let mut outermost = None;
        while let Type::Named(named) = module.get_type(index) {
            self.budget.add_text(&named.name)?;
            if named.version != 1 {
                return Ok((Some(named), named.body));
            }
            outermost = outermost.or((!named.name.is_empty()).then_some(named));
            index = named.body;
        }
        Ok((outermost, index))
    }

    fn compare_named_types(
        &mut self,
        old: TypeIndex,
        new: TypeIndex,
        mut context: Context,
    ) -> Result {
        let (old_named, old_body) = self.unwrap_named_type(self.old, old)?;
        let (new_named, new_body) = self.unwrap_named_type(self.new, new)?;
        let [old_versions, new_versions] = [old_named, new_named].map(get_readable_versions);
        let (old_version, new_version) = (*old_versions.end(), *new_versions.end());
        let name = new_named.or(old_named).map_or("", |named| &named.name);
        let are_versions_known =
            match (self.old.has_declared_layouts(), self.new.has_declared_layouts()) {
                (true, true) => true,
                (false, false) => old_named.is_some() && new_named.is_some(),
                _ => old_named.zip(new_named).is_some_and(|(old, new)| old.name == new.name),
            };
        if self.ignores_versions {
            return self.queue_visit(Segment::None, old_body, new_body, context);
        }
        if !are_versions_known {
            self.check_unknown_version(old_named, old_body, new_named, new_body)?;
        } else if old_version != new_version {
            let is_stored = matches!(context.usage, Usage::Record(_) | Usage::Key);
            let change = format!("changes from version {old_version} to {new_version} of {name}");
            if !new_versions.contains(&old_version)
                && (is_stored || !old_versions.contains(&new_version))
            {
                if context.usage == Usage::Arguments && self.is_decodable(old_body, new_body)? {
                    let text = format!("{change}, so an old argument would be read as a new one");
                    return self.add_difference(Segment::None, Effect::ReinterpretsArguments, text);
                }
                let text = format!(
                    "{change}, which does not read it{}",
                    if is_stored { NESTED_STEP_HINT } else { "" }
                );
                return self.add_break(Segment::None, Cause::NestedVersion, text);
            }
            self.add_difference(Segment::None, Effect::Compatible, change)?;
            if let Usage::Record(policy) = &mut context.usage {
                *policy = UnknownFieldPolicy::Discard;
            }
        }
        self.queue_visit(Segment::None, old_body, new_body, context)
    }

    /// Whether `new` decodes every value of `old`, whatever their versions are.
    fn is_decodable(&self, old: TypeIndex, new: TypeIndex) -> Result<bool> {
        let comparison =
            Self { ignores_versions: true, ..Self::new(self.old, self.new, self.budget) };
        Ok(!comparison
            .run(old, new, Usage::Arguments)?
            .iter()
            .any(|difference| difference.effect.is_breaking()))
    }

    /// One module shows no version for this type. If the other declares a migration step whose input
    /// has the same encoding, the value may be of either version.
    fn check_unknown_version(
        &mut self,
        old_named: Option<&NamedType>,
        old_body: TypeIndex,
        new_named: Option<&NamedType>,
        new_body: TypeIndex,
    ) -> Result {
        let Some(named) =
            old_named.into_iter().chain(new_named).find(|named| named.previous.is_some())
        else {
            return Ok(());
        };
        let [old, new] = [(old_named, old_body), (new_named, new_body)]
            .map(|(named, body)| named.and_then(|named| named.previous).unwrap_or(body));
        if !self.is_decodable(old, new)? {
            return Ok(());
        }
        let text = format!(
            "may hold version {} of {} or its previous type, because one module declares no layouts{NESTED_STEP_HINT}",
            named.version, named.name
        );
        self.add_break(Segment::None, Cause::NestedVersion, text)
    }

    fn compare_tuples(&mut self, old: &[TypeIndex], new: &[TypeIndex], context: Context) -> Result {
        let get_name = |module: &'a ModuleDescription, index| match module.get_type(index) {
            Type::Named(named) if module.has_declared_layouts() => Some(&named.name),
            _ => None,
        };
        // A type may be renamed, but one whose name moves to another position has moved.
        let mut displaced_names = BTreeMap::new();
        for (index, (&old, &new)) in old.iter().zip(new).enumerate() {
            self.queue_visit(Segment::Index(index), old, new, context)?;
            let (old_name, new_name) = (get_name(self.old, old), get_name(self.new, new));
            for (side, name) in [old_name, new_name].into_iter().enumerate() {
                let Some(name) = name else { continue };
                self.budget.add_text(name)?;
                if old_name != new_name && *displaced_names.entry(name).or_insert(side) != side {
                    let text = format!("changes the position of its element of type {name:?}");
                    return self.add_break(Segment::None, Cause::Structure, text);
                }
            }
        }
        Ok(())
    }

    fn compare_key_structs(&mut self, old: &'a StructType, new: &'a StructType) -> Result {
        let [old_names, new_names] = [old, new]
            .map(|key| key.fields.iter().map(|field| field.name.as_str()).collect::<Vec<_>>());
        old_names.iter().chain(&new_names).try_for_each(|name| self.budget.add_text(name))?;
        if old_names != new_names {
            let text = format!(
                "changes its fields from ({}) to ({}), but a key is stored by position",
                old_names.join(", "),
                new_names.join(", ")
            );
            return self.add_break(Segment::None, Cause::Structure, text);
        }
        old.fields.iter().zip(&new.fields).try_for_each(|(old, new)| {
            self.queue_visit(Segment::Field(&old.name), old.value, new.value, self.get_context())
        })
    }

    /// Pairs each member that is written with the member that reads it. Returns indexes of `old`
    /// and `new`, with `None` for a member that one of them lacks.
    fn match_members(
        &self,
        old: impl Iterator<Item = (&'a String, &'a [String])>,
        new: impl Iterator<Item = (&'a String, &'a [String])>,
        is_old_reader: bool,
    ) -> Result<Vec<(Option<usize>, Option<usize>)>> {
        let (mut written, mut read): (Vec<_>, Vec<_>) = (old.collect(), new.collect());
        if is_old_reader {
            std::mem::swap(&mut written, &mut read);
        }
        let mut readers = BTreeMap::new();
        for (index, (name, aliases)) in read.iter().enumerate() {
            for name in aliases.iter().chain([*name]) {
                self.budget.add_text(name)?;
                readers.insert(name, index);
            }
        }
        let (mut pairs, mut is_matched) = (Vec::new(), vec![false; read.len()]);
        for (index, (name, _)) in written.into_iter().enumerate() {
            self.budget.add_text(name)?;
            let reader = readers.get(name).copied();
            reader.into_iter().for_each(|reader| is_matched[reader] = true);
            pairs.push((Some(index), reader));
        }
        pairs.extend(
            (0..read.len()).filter(|index| !is_matched[*index]).map(|index| (None, Some(index))),
        );
        Ok(pairs
            .into_iter()
            .map(|(written, read)| if is_old_reader { (read, written) } else { (written, read) })
            .collect())
    }

    fn compare_structs(
        &mut self,
        (old_index, old): (TypeIndex, &'a StructType),
        (new_index, new): (TypeIndex, &'a StructType),
    ) -> Result {
        let usage = self.get_context().usage;
        let [old_names, new_names] = [old, new]
            .map(|side| side.fields.iter().map(|field| (&field.name, &field.aliases[..])));
        let pairs = self.match_members(old_names, new_names, usage == Usage::Result)?;
        let mut is_read = vec![false; new.fields.len()];
        for pair in &pairs {
            match *pair {
                (Some(index), Some(new_field)) => {
                    let field = &old.fields[index];
                    if std::mem::replace(&mut is_read[new_field], true) {
                        let text = format!(
                            "is read as {:?}, like another field",
                            new.fields[new_field].name
                        );
                        self.add_break(Segment::Field(&field.name), Cause::Structure, text)?;
                    }
                    self.compare_fields(field, &new.fields[new_field], (new_index, new_field))?;
                }
                (Some(index), None) => {
                    self.add_removed_field(&old.fields[index], (old_index, index), new)?
                }
                (None, Some(index)) => {
                    self.add_new_field(&new.fields[index], (new_index, index), old)?
                }
                (None, None) => unreachable!("a member belongs to one of the types"),
            }
        }
        // For a record, this is decided by the running module's type and not by the stored one.
        if let Usage::Outcome | Usage::Result = usage
            && let Some((Some(removed), _)) = pairs.iter().find(|(_, new)| new.is_none())
            && let Some((_, Some(added))) = pairs.iter().find(|(old, _)| old.is_none())
        {
            let text = format!("is replaced by {:?}", new.fields[*added].name);
            self.add_break(Segment::Field(&old.fields[*removed].name), Cause::Structure, text)?;
        }
        Ok(())
    }

    fn compare_fields(&mut self, old: &'a Field, new: &'a Field, new_id: MemberId) -> Result {
        let (context, segment) = (self.get_context(), Segment::Field(&old.name));
        if old.name != new.name {
            let text = format!("is renamed to {:?}", new.name);
            self.add_difference(segment, Effect::RenamedField(new_id), text)?;
        }
        let (writer, reader) = if context.usage == Usage::Result { (new, old) } else { (old, new) };
        let are_defaults_exact = self.old.has_declared_layouts() && self.new.has_declared_layouts();
        // The default of an `Option` is not an empty sequence, and an author's type defines its own.
        let classify_default = |module: &ModuleDescription, field: &Field| {
            let value = module.get_type(field.value);
            (matches!(value, Type::Optional(_)), matches!(value, Type::Named(_)))
        };
        let restores_empty_value = match reader.default {
            FieldDefault::Required => false,
            FieldDefault::TypeDefault => {
                classify_default(self.old, old) == classify_default(self.new, new)
            }
            FieldDefault::Custom => !are_defaults_exact,
            FieldDefault::Unknown => reader.is_omitted_if_empty,
        };
        let is_known = |field: &Field| field.default != FieldDefault::Unknown;
        if writer.is_omitted_if_empty && !restores_empty_value {
            let text = "is omitted if it is empty, but would not be read as empty".into();
            self.add_break(segment, Cause::Structure, text)?;
        } else if has_default(old) && new.default == FieldDefault::Required {
            match context.usage {
                Usage::Arguments | Usage::Outcome => {
                    self.add_break(segment, Cause::Structure, "loses its default".into())?
                }
                _ => {
                    self.add_difference(segment, Effect::Compatible, "loses its default".into())?
                }
            }
        } else if is_known(old) && !has_default(old) && has_default(new) {
            self.add_difference(segment, Effect::Compatible, "gains a default".into())?;
        } else if old.is_omitted_if_empty != new.is_omitted_if_empty {
            let text = "changes whether it is omitted if it is empty".into();
            self.add_difference(segment, Effect::Compatible, text)?;
        }
        self.queue_visit(segment, old.value, new.value, context)
    }

    fn add_removed_field(&mut self, field: &'a Field, id: MemberId, new: &StructType) -> Result {
        use UnknownFieldPolicy::*;
        let Context { usage, is_distinct } = self.get_context();
        let outcome = match usage {
            Usage::Result if has_default(field) => Ok((Effect::Compatible, "")),
            Usage::Result | Usage::Arguments | Usage::Key => Err(""),
            _ if new.denies_unknown_fields => Err(" from a type that denies unknown fields"),
            _ if is_distinct => {
                Err(" from a set's element or a map's key, which could make two equal")
            }
            Usage::Outcome => Ok((Effect::IgnoredField, "")),
            Usage::Record(Discard) => {
                Ok((Effect::DiscardedField(id), ", and its stored values are discarded"))
            }
            Usage::Record(RefuseInStep) => {
                Err(": the previous type lacks it, so the migration step would lose it")
            }
            Usage::Record(_) if !has_default(field) => Err(" without a new schema version"),
            Usage::Record(Preserve) => {
                Ok((Effect::PreservedField(id), ", and its stored values are preserved"))
            }
            Usage::Record(RefuseInElement) => {
                Err(", and cannot be preserved in the elements of a sequence, which can move")
            }
        };
        let segment = Segment::Field(&field.name);
        match outcome {
            Ok((effect, detail)) => {
                self.add_difference(segment, effect, format!("is removed{detail}"))
            }
            Err(detail) => {
                let is_droppable =
                    usage == Usage::Record(RefuseInElement) && !new.denies_unknown_fields;
                let cause = if is_droppable { Cause::Member(id) } else { Cause::Structure };
                self.add_break(segment, cause, format!("is removed{detail}"))
            }
        }
    }

    fn add_new_field(&mut self, field: &'a Field, id: MemberId, old: &StructType) -> Result {
        let segment = Segment::Field(&field.name);
        let refusal = match self.get_context().usage {
            Usage::Result if old.denies_unknown_fields => {
                "is added to a type that denies unknown fields"
            }
            Usage::Record(_) if has_default(field) => {
                return self.add_difference(segment, Effect::AddedField(id), "is added".into());
            }
            usage if usage == Usage::Result || has_default(field) => {
                return self.add_difference(segment, Effect::Compatible, "is added".into());
            }
            _ => "is added without a default",
        };
        self.add_break(segment, Cause::Structure, refusal.into())
    }

    fn compare_enums(
        &mut self,
        (enum_index, old): (TypeIndex, &'a EnumType),
        new: &'a EnumType,
    ) -> Result {
        let context = self.get_context();
        if old.tagging != new.tagging {
            let text = format!("changes its tagging from {:?} to {:?}", old.tagging, new.tagging);
            return self.add_break(Segment::None, Cause::Structure, text);
        }
        let is_key = context.usage == Usage::Key;
        // A key's aliases serve only to match the names in an inferred layout.
        let uses_aliases =
            !is_key || self.old.has_declared_layouts() != self.new.has_declared_layouts();
        let is_old_reader =
            context.usage == Usage::Result || (is_key && !self.new.has_declared_layouts());
        let [old_names, new_names] = [old, new].map(|side| {
            let variants = side.variants.iter();
            variants.map(move |variant| {
                (&variant.name, if uses_aliases { &variant.aliases[..] } else { &[] })
            })
        });
        for (old_index, new_index) in self.match_members(old_names, new_names, is_old_reader)? {
            let old = old_index.map(|index| &old.variants[index]);
            let new = new_index.map(|index| &new.variants[index]);
            let segment = Segment::Variant(&old.or(new).expect("a variant has a type").name);
            let (Some(old), Some(new)) = (old, new) else {
                let text = if old.is_some() { "is removed" } else { "is added" }.to_owned();
                match (context.usage, old.is_some()) {
                    (Usage::Key, true) => {
                        let text = text + ": a key stores the Rust name of its variant";
                        self.add_break(segment, Cause::KeyVariant, text)?
                    }
                    (Usage::Key, false) => {
                        self.add_difference(segment, Effect::AddedKeyVariant, text)?
                    }
                    (usage, is_removed) if is_removed == (usage == Usage::Result) => {
                        self.add_difference(segment, Effect::Compatible, text)?
                    }
                    (Usage::Record(_), _) => {
                        let member = (enum_index, old_index.expect("the variant is removed"));
                        self.add_break(segment, Cause::Member(member), text)?
                    }
                    _ => self.add_break(segment, Cause::Structure, text)?,
                }
                continue;
            };
            if old.name != new.name && !is_key {
                let text = format!("is renamed to {:?}", new.name);
                match context.is_distinct {
                    true => self.add_break(
                        segment,
                        Cause::Structure,
                        text + " in a set's element or a map's key",
                    )?,
                    false => self.add_difference(segment, Effect::Compatible, text)?,
                }
            }
            match (old.payload, new.payload) {
                (Some(old), Some(new)) => self.queue_visit(segment, old, new, context)?,
                (None, None) => {}
                _ => self.add_break(
                    segment,
                    Cause::Structure,
                    "changes whether it has fields".into(),
                )?,
            }
        }
        Ok(())
    }

    fn compare_collections(&mut self, old: &'a CollectionType, new: &'a CollectionType) -> Result {
        if old.key.is_some() != new.key.is_some()
            || old.entry_schema.is_some() != new.entry_schema.is_some()
        {
            return self.add_type_change(false);
        }
        if old.durability != new.durability {
            let text = format!(
                "changes from a {:?} collection to a {:?} one, but a collection keeps the durability \
                 that it was created with",
                old.durability, new.durability
            );
            return self.add_break(Segment::None, Cause::Collection, text);
        }
        if old.durability == Durability::Transient {
            return Ok(());
        }
        if let Some((old_name, new_name)) = old.entry_schema.as_ref().zip(new.entry_schema.as_ref())
        {
            self.budget.add_text(old_name)?;
            if old_name != new_name {
                let is_readable =
                    self.new.find_schema(&SchemaOwner::Entry(old_name.clone())).is_some();
                let cause = if is_readable { Cause::Structure } else { Cause::Collection };
                let text =
                    format!("changes the name of its value type from {old_name:?} to {new_name:?}");
                self.add_break(Segment::None, cause, text)?;
            }
        }
        let Some((old, new)) = old.key.zip(new.key) else { return Ok(()) };
        self.queue_visit(
            Segment::Text("[key]"),
            old,
            new,
            Context { usage: Usage::Key, is_distinct: true },
        )
    }
}

fn has_default(field: &Field) -> bool {
    matches!(field.default, FieldDefault::TypeDefault | FieldDefault::Custom)
}

fn get_readable_versions(named: Option<&NamedType>) -> RangeInclusive<u32> {
    named.map_or(1..=1, |named| named.compatible_since..=named.version)
}

/// Whether the scalar `new` reads every value of the scalar `old` unchanged.
fn is_wider_scalar(old: &str, new: &str) -> bool {
    let parse_integer = |name: &str| {
        let bit_count: u8 = name.strip_prefix(['u', 'i'])?.parse().ok()?;
        Some((name.starts_with('i'), bit_count))
    };
    match (parse_integer(old), parse_integer(new)) {
        (Some((is_old_signed, old_bits)), Some((is_new_signed, new_bits))) => {
            old_bits < new_bits && (is_new_signed || !is_old_signed)
        }
        _ => matches!((old, new), ("f32", "f64") | ("char", "String") | (_, Type::ANY_VALUE)),
    }
}

#[cfg(test)]
mod tests;
