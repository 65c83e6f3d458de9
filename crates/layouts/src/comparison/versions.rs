//! Compares the schema versions of an author's types, where they are parts of another type.

use std::ops::RangeInclusive;

use vatwork_abi::layout::{NamedType, Type, TypeIndex};

use super::{Cause, Comparison, Context, Effect, Result, Segment, UnknownFieldPolicy, Usage};
use crate::description::ModuleDescription;

const NESTED_STEP_HINT: &str =
    ": a migration step runs only for a whole record, so the enclosing type needs its own";

impl<'a> Comparison<'a> {
    pub(super) fn compare_named_types(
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
                if self.is_interface() && !self.are_disjoint(old_body, new_body)? {
                    let text = format!("{change}, and a value of one could be read as the other");
                    return self.add_reinterpretation(Segment::None, text);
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

    /// Skips the wrappers of version 1 around `index`, and at most one of another version. Returns
    /// that one, or else the outermost that has a name, and the type inside.
    pub(super) fn unwrap_named_type(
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
}

fn get_readable_versions(named: Option<&NamedType>) -> RangeInclusive<u32> {
    named.map_or(1..=1, |named| named.compatible_since..=named.version)
}
