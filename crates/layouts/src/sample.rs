//! The stored records that an upgrade's check has read: the root, and all of a small component's.

use std::collections::{BTreeMap, BTreeSet};

use vatwork_abi::{LocalName, Record, codec::decode_value, layout::TypeIndex};

use super::{
    Budget, TooComplex,
    comparison::MemberId,
    description::ModuleDescription,
    values::{Node, ValueInterpreter, select_value},
};
use crate::SchemaIndex;

pub(super) const RECORD_BYTES_PER_STEP: usize = 4;

#[derive(Default)]
pub struct RecordSample {
    /// By schema and stamp number.
    records: BTreeMap<(SchemaIndex, u32), Vec<Record>>,
    /// The keys of durable collections, each with its entry schema and its collection.
    pub keys: Vec<(Option<SchemaIndex>, LocalName, Vec<u8>)>,
    pub has_all_keys: bool,
}

impl RecordSample {
    pub fn add_record(&mut self, schema: SchemaIndex, record: Record) {
        self.records.entry((schema, record.schema_version)).or_default().push(record);
    }

    /// The members of the types of `writer` that the records of a schema and stamp number use.
    /// `None` unless the sample has all `count` of them.
    pub fn collect_used_members(
        &self,
        (stamp, count): ((SchemaIndex, u32), u64),
        (writer, value_type): (&ModuleDescription, TypeIndex),
        budget: &Budget,
    ) -> Result<Option<BTreeSet<MemberId>>, TooComplex> {
        let records = self.records.get(&stamp).filter(|records| records.len() as u64 == count);
        let Some(records) = records else { return Ok(None) };
        let (values, mut used) = (ValueInterpreter::new(writer.get_layouts()), BTreeSet::new());
        for record in records {
            budget.add_steps(record.value.body.len() / RECORD_BYTES_PER_STEP)?;
            let Ok(mut body) = decode_value(&record.value) else { return Ok(None) };
            values.collect_used_members(Node::new(value_type), select_value(&mut body), &mut used);
        }
        Ok(Some(used))
    }

    /// Adds the collections that the records of a schema and stamp number hold to `key_types`.
    /// It needs no budget, because it runs once for each stamp and the sample's size is bounded.
    pub fn collect_key_types(
        &self,
        stamp: (SchemaIndex, u32),
        (reader, value_type): (&ModuleDescription, TypeIndex),
        key_types: &mut BTreeMap<LocalName, TypeIndex>,
    ) {
        let values = ValueInterpreter::new(reader.get_layouts());
        for record in self.records.get(&stamp).into_iter().flatten() {
            if let Ok(mut body) = decode_value(&record.value) {
                values.collect_key_types(Node::new(value_type), select_value(&mut body), key_types);
            }
        }
    }
}
