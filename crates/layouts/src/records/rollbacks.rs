//! The rules for the stored fields that the new module lacks, as in a rollback.
//!
//! Invariant: a struct that lacks a stored field either carries it in `UnknownFields`, or no live
//! record uses the field. The kernel never edits a record.

use std::collections::BTreeSet;

use vatwork_abi::SchemaOwner;

use super::{RecordCheck, RecordVerdict, Result, compare_records};
use crate::{
    comparison::{Cause, Difference, Effect, MemberId},
    description::ModuleDescription,
    kept_fields::get_field,
    paths::can_hold_reference_encoding,
    stamps::Stamp,
};

pub fn describe_uncarried_field(removed: &Difference) -> String {
    format!(
        "field {:?} is removed, and its stored values would be lost: rebuild the module with an \
         UnknownFields member in that struct (if it is a struct variant, first change it to a newtype \
         variant that holds a struct), or with the field",
        removed.path
    )
}

impl RecordCheck<'_> {
    pub fn count_live_records(&self, owner: &SchemaOwner) -> u64 {
        let counts = self.counts.iter().filter(|((schema, _), _)| self.schemas[schema.0] == *owner);
        counts.map(|(_, count)| count).sum()
    }

    /// A carried field is re-encoded without its type.
    pub(super) fn find_ambiguous_encoding(
        &self,
        writer: &ModuleDescription,
        differences: &[Difference],
    ) -> Result<Option<String>> {
        let mut checked_types = BTreeSet::new();
        for difference in differences {
            let Effect::CarriedField(id, _) = difference.effect else { continue };
            let untyped = get_field(writer, id).value;
            if checked_types.insert(untyped)
                && can_hold_reference_encoding(writer, untyped, self.budget)?
            {
                return Ok(Some(format!(
                    "field {:?} cannot be kept, because a map from an Option or () to an integer has \
                     the encoding of a reference if its only key is null",
                    difference.path
                )));
            }
        }
        Ok(None)
    }

    /// Adds the fields that a record with `stamp` keeps to `verdict`. Returns whether there are any.
    pub(super) fn add_kept_fields(
        &self,
        owner: &SchemaOwner,
        stamp: &Stamp,
        all_differences: &[(&ModuleDescription, Vec<Difference>)],
        verdict: &mut RecordVerdict,
    ) -> bool {
        let has_same_version =
            self.new.find_schema(owner).is_some_and(|schema| schema.version == stamp.version);
        let mut has_kept_fields = false;
        for (writer, differences) in all_differences {
            for difference in differences {
                match difference.effect {
                    Effect::CarriedField(..) => {
                        verdict.carried_fields.add_field(writer, difference)
                    }
                    // A migration must not forget a field that an outcome may have.
                    Effect::IgnoredField(..) if !has_same_version => continue,
                    Effect::IgnoredField(..) => {
                        let fields = verdict.ignored_fields.entry(owner.clone()).or_default();
                        fields.add_field(writer, difference);
                    }
                    _ => continue,
                }
                has_kept_fields = true;
            }
        }
        has_kept_fields
    }

    /// The members that no record may use, except those of which the running module's check has
    /// proved that. That module cannot write them, so the proof holds however many records there are.
    pub(super) fn list_unproven_members(
        &self,
        owner: &SchemaOwner,
        writer: &ModuleDescription,
        differences: &[Difference],
    ) -> Result<BTreeSet<MemberId>> {
        fn collect_breaks(differences: &[Difference]) -> BTreeSet<(MemberId, &String)> {
            let breaks = differences.iter().filter_map(|difference| match difference.effect {
                Effect::Breaks(Cause::Member(member)) | Effect::UncarriedField(member) => {
                    Some((member, &difference.text))
                }
                _ => None,
            });
            breaks.collect()
        }
        let breaks = collect_breaks(differences);
        // An earlier release kept fields in place instead of proving that they were unused.
        let has_proofs = self.running.has_declared_layouts() && !self.stamps.keeps_fields_in_place;
        let earlier = match !breaks.is_empty() && has_proofs {
            true => compare_records(owner, writer, self.running, self.budget)?.unwrap_or_default(),
            false => Vec::new(),
        };
        Ok(breaks.difference(&collect_breaks(&earlier)).map(|(member, _)| *member).collect())
    }
}
