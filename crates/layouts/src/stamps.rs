//! Tells which layouts a stored record has.
//!
//! A schema version proves nothing about a layout, because modules reuse it. So the kernel stores a
//! *stamp* number in [`Record::schema_version`] in place of the version, and the live counts count
//! records by it. Guests see only versions. A component without [`Stamps`] last started in
//! format version 1, and its stamp numbers equal the versions.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use vatwork_abi::{ModuleHash, Record, layout::TypeIndex};

use crate::SchemaIndex;

/// The number of live records for each schema and stamp number.
pub type RecordCounts = BTreeMap<(SchemaIndex, u32), u64>;

/// The stamps of a component that had live records at its last upgrade, and those that it writes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamps {
    /// The running module.
    pub module: ModuleHash,
    /// By [`SchemaIndex`].
    pub schemas: Vec<SchemaStamps>,
    /// Only releases 0.2 and 0.3 set it: they added the fields that the module lacks to the records
    /// that it wrote.
    pub keeps_fields_in_place: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SchemaStamps {
    pub stamps: Vec<Stamp>,
    /// `None` if the running module lacks the schema.
    pub writer: Option<Writer>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub number: u32,
    pub version: u32,
    /// A record may hold any field, variant or key that one of these modules has for the schema.
    /// Some may be [extended layouts](super::kept_fields).
    pub modules: Vec<ModuleHash>,
    /// Whether it may hold fields that the running module does not know, and that are kept.
    pub has_unknown_fields: bool,
}

/// How the running module writes the records of a schema.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Writer {
    pub value_type: TypeIndex,
    pub is_handler: bool,
    pub version: u32,
    pub number: u32,
    /// The stamp of a migrated context whose outcomes may have fields that the module ignores. With
    /// [`Stamps::keeps_fields_in_place`], also that of a record to which the kernel added fields.
    pub merged_number: Option<u32>,
}

impl Stamps {
    pub fn new(module: ModuleHash, schemas: Vec<SchemaStamps>) -> Self {
        Self { module, schemas, keeps_fields_in_place: false }
    }

    /// Whether a live record may have a field that the running module would drop in a rewrite.
    pub fn has_fields_in_place(&self, counts: &RecordCounts) -> bool {
        self.keeps_fields_in_place
            && self
                .iter_live_stamps(counts)
                .any(|(schema, stamp, _)| self.find_merged_number(schema, stamp).is_some())
    }

    /// The stamp that a record with `stamp` must have after a migration, unless it is the usual one.
    pub fn find_merged_number(&self, schema: SchemaIndex, stamp: &Stamp) -> Option<u32> {
        let number = self.find_writer(schema)?.merged_number?;
        (stamp.has_unknown_fields || stamp.number == number).then_some(number)
    }

    /// Each stamp that has live records, with their count.
    pub fn iter_live_stamps<'a>(
        &'a self,
        counts: &'a RecordCounts,
    ) -> impl Iterator<Item = (SchemaIndex, &'a Stamp, u64)> {
        self.schemas.iter().enumerate().flat_map(move |(index, schema)| {
            schema.stamps.iter().filter_map(move |stamp| {
                let index = SchemaIndex(index);
                Some((index, stamp, *counts.get(&(index, stamp.number))?))
            })
        })
    }

    /// Whether a rewrite by the running module would leave the layout of `record` as it is.
    pub fn is_current(&self, schema: SchemaIndex, record: &Record) -> bool {
        self.find_writer(schema).is_none_or(|Writer { number, merged_number, .. }| {
            [Some(number), merged_number].contains(&Some(record.schema_version))
        })
    }

    pub fn find_writer(&self, schema: SchemaIndex) -> Option<Writer> {
        self.schemas.get(schema.0)?.writer
    }

    /// The stamp of a record that the running module writes with `version`.
    pub fn find_written_number(&self, schema: SchemaIndex, version: u32) -> Option<u32> {
        let SchemaStamps { stamps, writer } = self.schemas.get(schema.0)?;
        match (*writer)? {
            writer if writer.version == version => Some(writer.number),
            _ => Some(
                stamps
                    .iter()
                    .find(|stamp| stamp.version == version && stamp.modules.is_empty())?
                    .number,
            ),
        }
    }

    pub fn find_stamp(&self, schema: SchemaIndex, record: &Record) -> Option<&Stamp> {
        let mut stamps = self.schemas.get(schema.0)?.stamps.iter();
        stamps.find(|stamp| stamp.number == record.schema_version)
    }
}

impl SchemaStamps {
    /// Returns the number of the stamp with these properties, which is added if there is none.
    pub fn intern_stamp(
        &mut self,
        version: u32,
        mut modules: Vec<ModuleHash>,
        has_unknown_fields: bool,
    ) -> u32 {
        modules.sort_unstable();
        modules.dedup();
        let mut stamps = self.stamps.iter();
        if let Some(stamp) =
            stamps.find(|stamp| stamp.version == version && stamp.modules == modules)
        {
            return stamp.number;
        }
        let used_numbers: BTreeSet<_> = self.stamps.iter().map(|stamp| stamp.number).collect();
        let mut numbers = (version..=u32::MAX).chain(0..version);
        let number =
            numbers.find(|number| !used_numbers.contains(number)).expect("a number is unused");
        // The stamps that the module writes are the most frequent, so they are searched first.
        self.stamps.insert(0, Stamp { number, version, modules, has_unknown_fields });
        number
    }
}
