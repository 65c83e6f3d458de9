//! Finds the differences between an old module's type and a new module's, at every depth.
//!
//! Each pair of types is visited once for each [`Context`], so recursive and shared types cost no
//! more than their pairs. This file has the traversal, and each submodule the rules for some types.

mod collections;
mod difference;
mod enums;
mod inputs;
mod shapes;
mod structs;
mod versions;

pub use difference::{Cause, Difference, Effect, MemberId};
use rustc_hash::FxHashSet;
use vatwork_abi::layout::{Field, Type, TypeIndex};

use super::{Budget, TooComplex, description::ModuleDescription, members::MemberIndex};

type Result<T = ()> = std::result::Result<T, TooComplex>;

pub const UNKNOWN_DEFAULT_HINT: &str =
    "keep the default, and confirm that it is unchanged with `vatwork upgrade --confirm-defaults`";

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
    /// Its struct must carry it, unless no record uses it.
    Preserve,
    /// A new version with `compatible_since` declares that it is dropped.
    Discard,
    /// It would be lost by a migration step.
    RefuseInStep,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Context {
    usage: Usage,
    /// The value is a `BTreeSet`'s element or a `BTreeMap`'s key, so it must stay distinct.
    is_distinct: bool,
    /// The value is a collection's entry, of which only the promises and resolvers are compared.
    is_entry: bool,
    /// The value is that of a promise or a resolver in an argument or a result.
    is_in_message: bool,
}

impl Context {
    fn new(usage: Usage) -> Self {
        Self { usage, is_distinct: false, is_entry: false, is_in_message: false }
    }
}

#[derive(Clone, Copy)]
enum Segment<'a> {
    None,
    Field(&'a str),
    Variant(&'a str),
    Index(usize),
    /// From a collection's handle to its values, which have this entry schema.
    Entry(&'a str),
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
    /// The fields that the new types of promised values ignore, each with the index of its visit.
    ignored_fields: Vec<(usize, &'a Field)>,
    /// A field with a default that one of those types gains.
    added_field: Option<&'a Field>,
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
            ignored_fields: Vec::new(),
            added_field: None,
            ignores_versions: false,
        }
    }

    fn run(mut self, old: TypeIndex, new: TypeIndex, usage: Usage) -> Result<Vec<Difference>> {
        self.queue_visit(Segment::None, old, new, Context::new(usage))?;
        while let Some(&Visit { old, new, context, .. }) = self.visits.get(self.visit_index) {
            self.visit_pair(old, new, context)?;
            self.visit_index += 1;
        }
        self.add_moved_fields()?;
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
        if self.get_context().is_entry {
            return Ok(());
        }
        let (mut segments, mut index) = (vec![segment], self.visit_index);
        while index > 0 {
            segments.push(self.visits[index].segment);
            index = self.visits[index].parent;
        }
        let (mut path, mut entry_schema) = (String::new(), None);
        for segment in segments.into_iter().rev() {
            let part = match segment {
                Segment::None => String::new(),
                Segment::Field(name) | Segment::Variant(name) if path.is_empty() => name.into(),
                Segment::Field(name) => format!(".{name}"),
                Segment::Variant(name) => format!("::{name}"),
                Segment::Index(index) => format!("[{index}]"),
                Segment::Text(text) => text.into(),
                Segment::Entry(name) => {
                    entry_schema = Some(name.to_owned());
                    "[]".into()
                }
            };
            self.budget.add_text(&part)?;
            path += &part;
        }
        self.budget.add_text(&text)?;
        self.differences.push(Difference { effect, path, text, entry_schema });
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
        let readers = MemberIndex::new(read.iter().copied(), self.budget)?;
        let (mut pairs, mut is_matched) = (Vec::new(), vec![false; read.len()]);
        for (index, (name, _)) in written.into_iter().enumerate() {
            self.budget.add_text(name)?;
            let reader = readers.find_reader(name);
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
}

#[cfg(test)]
mod tests;
