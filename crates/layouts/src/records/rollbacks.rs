//! The rules for the stored fields that the new module lacks and keeps, as in a rollback.

use std::collections::BTreeSet;

use vatwork_abi::{ModuleHash, SchemaOwner, layout::TypeIndex};

use super::{RecordCheck, RecordVerdict, Result, compare_records};
use crate::{
    comparison::{Cause, Difference, Effect, MemberId, UNKNOWN_FIELDS_HINT},
    description::ModuleDescription,
    kept_fields::{KeptFields, get_field},
    paths::can_hold_reference_encoding,
    stamps::Stamp,
};

/// What the records of one schema may keep when the new module rewrites them.
#[derive(Default)]
pub(super) struct MergedFields {
    pub fields: KeptFields,
    /// The modules of which a record may keep any field, because no extended layout describes it.
    pub modules: Vec<ModuleHash>,
}

pub fn describe_misplaceable_field(removed: &Difference) -> String {
    format!(
        "field {:?} is removed, and would not follow a value that is replaced, copied or moved: \
         {UNKNOWN_FIELDS_HINT}",
        removed.path
    )
}

impl RecordCheck<'_> {
    /// Whether `holder` is the outermost struct of the root or of a handler's context, and is stored
    /// nowhere else. A module replaces, copies or moves any other value without the kernel's knowledge.
    pub fn has_fixed_identity(
        &self,
        owner: &SchemaOwner,
        module: &ModuleDescription,
        holder: TypeIndex,
    ) -> Result<bool> {
        let is_fixed = match owner {
            SchemaOwner::Kind(name) => {
                *name == module.manifest.root_kind && self.count_live_records(owner) <= 1
            }
            SchemaOwner::Handler(_) => true,
            SchemaOwner::Entry(_) => false,
        };
        Ok(is_fixed && self.is_only_outermost(owner, module, holder)?)
    }

    /// Whether `holder` is the outermost struct of the records of `owner`, and is stored nowhere else.
    pub(super) fn is_only_outermost(
        &self,
        owner: &SchemaOwner,
        module: &ModuleDescription,
        holder: TypeIndex,
    ) -> Result<bool> {
        let Some(schema) = module.find_schema(owner) else { return Ok(false) };
        let reader = module.find_reader(owner, schema.version, self.budget)?;
        Ok(reader.is_some_and(|reader| reader.body == holder) && !module.is_movable(holder, true))
    }

    pub(super) fn describe_kept_field(&self, owner: &SchemaOwner, removed: &Difference) -> String {
        let restriction = match owner {
            SchemaOwner::Kind(name) if *name == self.new.manifest.root_kind => {
                " While the root uses it, a delivery traps if it reads the root and writes another \
                 object of that kind."
            }
            _ => "",
        };
        format!(
            "kept in place: field {:?} of {owner} stays with its object or key, whatever value is \
             stored there.{restriction} To make it follow the value, give its struct an \
             UnknownFields member",
            removed.path
        )
    }

    pub fn count_live_records(&self, owner: &SchemaOwner) -> u64 {
        let counts = self.counts.iter().filter(|((schema, _), _)| self.schemas[schema.0] == *owner);
        counts.map(|(_, count)| count).sum()
    }

    /// A carried field is re-encoded without its type, and so is the whole record of a preserved one.
    pub(super) fn find_ambiguous_encoding(
        &self,
        owner: &SchemaOwner,
        writer: &ModuleDescription,
        differences: &[Difference],
    ) -> Result<Option<String>> {
        let mut checked_types = BTreeSet::new();
        for difference in differences {
            let untyped = match difference.effect {
                Effect::CarriedField(id, _) => Some(get_field(writer, id).value),
                Effect::PreservedField(..) => {
                    writer.find_record(owner).map(|(_, layout)| layout.value)
                }
                _ => None,
            };
            if let Some(untyped) = untyped
                && checked_types.insert(untyped)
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
                    Effect::PreservedField(..) | Effect::IgnoredField(..) => {
                        let merged = verdict.merged_owners.entry(owner.clone()).or_default();
                        merged.fields.add_field(writer, difference);
                    }
                    _ => continue,
                }
                has_kept_fields = true;
            }
        }
        // The kernel keeps all of such a record's unknown fields, discarded ones included.
        for (writer, differences) in all_differences.iter().filter(|_| has_kept_fields) {
            let is_discarded =
                |difference: &Difference| matches!(difference.effect, Effect::DiscardedField(_));
            if differences.iter().any(is_discarded) {
                verdict.merged_owners.entry(owner.clone()).or_default().modules.push(writer.hash);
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
                Effect::Breaks(Cause::Member(member)) => Some((member, &difference.text)),
                _ => None,
            });
            breaks.collect()
        }
        let breaks = collect_breaks(differences);
        let earlier = match !breaks.is_empty() && self.running.has_declared_layouts() {
            true => compare_records(owner, writer, self.running, self.budget)?.unwrap_or_default(),
            false => Vec::new(),
        };
        Ok(breaks.difference(&collect_breaks(&earlier)).map(|(member, _)| *member).collect())
    }

    /// The fields that the kernel would begin to keep at a location whose value can change identity.
    pub(super) fn list_misplaceable_fields(
        &self,
        owner: &SchemaOwner,
        writer: &ModuleDescription,
        differences: &[Difference],
    ) -> Result<BTreeSet<MemberId>> {
        let mut fields = BTreeSet::new();
        for difference in differences {
            if let Effect::PreservedField(field, holder) = difference.effect
                && !self.has_fixed_identity(owner, self.new, holder)?
            {
                fields.insert(field);
            }
        }
        if !fields.is_empty() {
            let earlier = compare_records(owner, writer, self.running, self.budget)?;
            for difference in earlier.unwrap_or_default() {
                if let Effect::PreservedField(field, _) = difference.effect {
                    fields.remove(&field);
                }
            }
        }
        Ok(fields)
    }
}
