//! Compares the variants of two enums.

use std::collections::BTreeSet;

use vatwork_abi::layout::{EnumType, TypeIndex};

use super::{Cause, Comparison, Effect, Result, Segment, Usage};

impl<'a> Comparison<'a> {
    pub(super) fn compare_enums(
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
        let pairs = self.match_members(old_names, new_names, is_old_reader)?;
        let kept_names = pairs.iter().filter_map(|(old, new)| old.zip(*new));
        let kept_names =
            kept_names.filter(|pair| old.variants[pair.0].name == new.variants[pair.1].name);
        let mut read_indexes = BTreeSet::from_iter(kept_names.map(|(_, new_index)| new_index));
        for (old_index, new_index) in pairs {
            let old = old_index.map(|index| &old.variants[index]);
            let new = new_index.map(|index| &new.variants[index]);
            let segment = Segment::Variant(&old.or(new).expect("a variant has a type").name);
            let (Some(old), Some(new)) = (old, new) else {
                let text = if old.is_some() { "is removed" } else { "is added" }.to_owned();
                match (context.usage, old.is_some()) {
                    (Usage::Key, true) => {
                        let text = text
                            + ": a key stores the Rust name of its variant. If that is unchanged, and a module without \
                            layouts shows the serde name, add the Rust name as an alias";
                        self.add_break(segment, Cause::KeyVariant, text)?
                    }
                    (Usage::Key, false) => {
                        self.add_difference(segment, Effect::AddedKeyVariant, text)?
                    }
                    (Usage::Record(_), false) => {
                        let effect = Effect::AddedVariant(new.and_then(|new| new.payload));
                        self.add_difference(segment, effect, text)?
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
                let is_merged =
                    !is_old_reader && !read_indexes.insert(new_index.expect("it is read"));
                match context.is_distinct {
                    false if is_merged => {
                        let text = format!("is read as {:?}, like another variant", new.name);
                        let member = (enum_index, old_index.expect("it is written"));
                        match context.usage {
                            Usage::Record(_) => {
                                self.add_break(segment, Cause::Member(member), text)?
                            }
                            _ => self.add_reinterpretation(segment, text)?,
                        }
                    }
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
}
