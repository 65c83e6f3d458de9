//! The counts that are kept up to date for each holder.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use vatwork_abi::{LocalName, Record};

use super::rows::SchemaIndex;
use crate::{
    names::{DURABLE, get_lifetime},
    quota::{IMPORT_BYTES, ROW_BYTES},
    references::bodies::records::measure_record,
};

/// Transient counts cover the current incarnation only.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LiveCounts {
    pub durable_objects: u64,
    pub transient_objects: u64,
    pub durable_elements: u64,
    pub transient_elements: u64,
    pub durable_resolvers: u64,
    pub transient_resolvers: u64,
    pub imports: u64,
    pub watchers: u64,
    pub timers: u64,
    /// The sums of [`RecordRole::get_record_bytes`].
    pub durable_bytes: u64,
    pub transient_bytes: u64,
    /// Records that survive an upgrade, by schema and version. No count is 0.
    pub records: BTreeMap<(SchemaIndex, u32), u64>,
}

pub fn adjust_count(count: &mut u64, delta: i64) {
    debug_assert!(count.checked_add_signed(delta).is_some(), "count={count} delta={delta}");
    *count = count.saturating_add_signed(delta);
}

impl LiveCounts {
    /// What the holder's own tables count toward its storage quota.
    fn get_state_bytes(&self) -> u64 {
        let resolver_bytes = ROW_BYTES * (self.durable_resolvers + self.transient_resolvers);
        self.durable_bytes + self.transient_bytes + IMPORT_BYTES * self.imports + resolver_bytes
    }

    pub fn adjust_record_count(&mut self, schema: SchemaIndex, record: &Record, delta: i64) {
        let key = (schema, record.schema_version);
        let count = self.records.entry(key).or_default();
        adjust_count(count, delta);
        if *count == 0 {
            self.records.remove(&key);
        }
    }

    /// Counts `record` in or out.
    pub fn adjust_for_record(&mut self, role: RecordRole, record: &Record, delta: i64) {
        let (count, schema) = match role {
            RecordRole::DurableObject(kind) => (&mut self.durable_objects, Some(kind)),
            RecordRole::TransientObject => (&mut self.transient_objects, None),
            RecordRole::DurableElement { schema, .. } => (&mut self.durable_elements, schema),
            RecordRole::TransientElement { .. } => (&mut self.transient_elements, None),
            RecordRole::Watcher { handler, .. } => (&mut self.watchers, Some(handler)),
            RecordRole::Timer(handler) => (&mut self.timers, Some(handler)),
        };
        adjust_count(count, delta);
        let total_bytes = match role {
            RecordRole::TransientObject | RecordRole::TransientElement { .. } => {
                &mut self.transient_bytes
            }
            _ => &mut self.durable_bytes,
        };
        adjust_count(total_bytes, delta * role.get_record_bytes(record) as i64);
        if let Some(schema) = schema {
            self.adjust_record_count(schema, record, delta);
        }
    }

    pub fn adjust_resolver_count(&mut self, is_durable: bool, delta: i64) {
        match is_durable {
            true => adjust_count(&mut self.durable_resolvers, delta),
            false => adjust_count(&mut self.transient_resolvers, delta),
        }
    }
}

/// What a record is stored as, which decides the [`LiveCounts`] that include it.
#[derive(Clone, Copy, Debug)]
pub enum RecordRole {
    DurableObject(SchemaIndex),
    TransientObject,
    DurableElement { schema: Option<SchemaIndex>, key_bytes: usize },
    TransientElement { key_bytes: usize },
    Watcher { handler: SchemaIndex, promise_count: usize },
    Timer(SchemaIndex),
}

impl RecordRole {
    pub fn from_object(name: LocalName, kind: SchemaIndex) -> Self {
        match get_lifetime(name) {
            DURABLE => Self::DurableObject(kind),
            _ => Self::TransientObject,
        }
    }

    pub fn from_watcher(handler: SchemaIndex, promise_count: usize) -> Self {
        match promise_count {
            0 => Self::Timer(handler),
            _ => Self::Watcher { handler, promise_count },
        }
    }

    /// What `record` counts toward the storage quota. It is rounded up, so that most updates of a
    /// record do not write the [`Usage`] row.
    pub fn get_record_bytes(self, record: &Record) -> u64 {
        let index_bytes = match self {
            Self::DurableObject(_) | Self::TransientObject => 0,
            Self::DurableElement { key_bytes, .. } | Self::TransientElement { key_bytes } => {
                key_bytes as u64
            }
            Self::Watcher { promise_count, .. } => ROW_BYTES * promise_count as u64,
            Self::Timer(_) => ROW_BYTES,
        };
        let (body_bytes, slot_count) = measure_record(record);
        let value_bytes = body_bytes as u64 + ROW_BYTES * slot_count as u64;
        ROW_BYTES + (index_bytes + value_bytes).next_multiple_of(ROW_BYTES)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub live: LiveCounts,
    /// The sum of what all shards have reported; see [`crate::quota`]. It is negative while a decrease has overtaken an
    /// increase that a former host has yet to pass on.
    #[serde(with = "twos_complement")]
    pub queued_bytes: i64,
    /// Only format versions before 4 counted spawns.
    pub spawn_count: u64,
    pub trap_count: u64,
    /// The part of `trap_count` that belongs to the current incarnation.
    pub incarnation_trap_count: u64,
    pub dead_letter_count: u64,
    pub last_dead_letter_sequence: u64,
    pub last_log_sequence: u64,
}

impl Usage {
    /// What counts toward the storage quota besides `queued_bytes`.
    pub fn get_state_bytes(&self) -> u64 {
        self.live.get_state_bytes()
    }

    pub fn get_queued_bytes(&self) -> u64 {
        self.queued_bytes.max(0) as u64
    }

    /// What counts toward the storage quota.
    pub fn get_total_bytes(&self) -> u64 {
        self.get_state_bytes() + self.get_queued_bytes()
    }
}

/// Encodes an `i64` like the `u64` that format version 3 stored.
mod twos_complement {
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(value: &i64, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_u64(value.cast_unsigned())
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<i64, D::Error> {
        u64::deserialize(deserializer).map(u64::cast_signed)
    }
}
