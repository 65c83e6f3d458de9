//! Records whose bodies were [spilled](crate::transaction) before their transaction committed.
//!
//! Such a record holds its [`BodyId`] instead of its body, and one more slot, the last. That slot names
//! an import of the body in the component's reference table, so it is counted, swept and recounted like
//! any other name. No guest can use the name.

use bytes::Bytes;
use vatwork_abi::{LocalName, NameKind, Record};

use super::{BodyId, read_body};
use crate::{
    Kernel,
    identity::{HolderId, Identity},
    names::{MAX_INCARNATION, get_lifetime},
    storage::{
        Store, decode, encode,
        rows::Garbage,
        schema::{BodyChunkKey, BodyKey, ImportNameKey},
    },
};

/// A real collection's name is always durable.
pub fn is_body_name(name: LocalName) -> bool {
    name.kind == NameKind::Collection && get_lifetime(name) == MAX_INCARNATION
}

/// `record` must be stored, or have passed validation.
fn find_record_body(record: &Record) -> Option<BodyId> {
    record
        .value
        .slots
        .last()
        .filter(|name| is_body_name(**name))
        .map(|_| decode(&record.value.body))
}

/// The bytes of the body and the number of slots that the guest wrote.
pub fn measure_record(record: &Record) -> (usize, usize) {
    match find_record_body(record) {
        Some(body) => (body.byte_count as usize, record.value.slots.len() - 1),
        None => (record.value.body.len(), record.value.slots.len()),
    }
}

/// Turns a copy of a stored record into what the guest wrote.
pub fn inline_record_body(
    mut record: Record,
    read_chunk: impl FnMut(BodyChunkKey) -> Option<Bytes>,
) -> Record {
    if let Some(body) = find_record_body(&record) {
        record.value.slots.pop();
        record.value.body = read_body(body, read_chunk);
    }
    record
}

impl Store {
    /// See [`inline_record_body`].
    pub fn inline_record(&mut self, record: Record) -> Record {
        inline_record_body(record, |key| self.read_chunk(key))
    }
}

/// Makes a staged `record`, whose bytes have been taken, refer to `body` through its import `name`.
pub fn refer_to_body(record: &mut Record, body: BodyId, name: LocalName) {
    record.value.body = encode(&body);
    record.value.slots.push(name);
}

impl Kernel {
    /// Returns the name under which `component` imports `body`, whose chunks the caller then stores.
    /// Unless a record comes to hold that name, the import is garbage, so a crash leaves nothing behind.
    pub(crate) fn import_body(&mut self, component: HolderId, body: BodyId) -> LocalName {
        let identity = Identity::Body(body);
        if let Some(&name) = self.store.get(ImportNameKey(identity, component)) {
            return name;
        }
        let name = self.names.allocate_name(component, NameKind::Collection, MAX_INCARNATION);
        self.store.get_slot(BodyKey(body)).get_or_insert_default();
        self.insert_import(component, name, identity, 0);
        self.queue_garbage(Garbage::Entry(component, name));
        name
    }
}
