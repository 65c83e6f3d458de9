//! Stores the large bodies of a finished transaction ahead of its commit, a chunk in each step.
//!
//! A commit is atomic, and every later one of the shard waits for its replication. Spilled bodies are
//! ordinary writes of the component's steps instead, which the scheduler paces, and the commit only
//! names them. The delivery stays parked meanwhile, as if it had yielded. See `journal/design/shared-values.md`.

use bytes::Bytes;
use rustc_hash::FxHashSet;
use vatwork_abi::{LocalName, Record};

use super::{Changes, Effect, Transaction};
use crate::{
    Kernel,
    names::is_root,
    references::bodies::{BodyId, records::refer_to_body},
};

/// Where a staged record is.
enum RecordIndex {
    Object(LocalName),
    Element(LocalName, Vec<u8>),
    /// The index of the effect that creates its watcher.
    Context(usize),
}

#[derive(Default)]
pub struct Spill {
    /// The body whose chunks are being stored.
    open_body: Option<(BodyId, Bytes)>,
    remaining_records: Vec<RecordIndex>,
    /// The imports that keep the spilled bodies until the commit.
    body_names: FxHashSet<LocalName>,
}

impl Changes {
    /// The root's record stays in its entry, where the check of an upgrade reads it.
    fn list_large_records(&self, min_body_bytes: usize) -> Vec<RecordIndex> {
        let is_large = |record: &Record| record.value.body.len() >= min_body_bytes.max(1);
        let objects = self.objects.iter().filter_map(|(name, staged)| {
            let record = staged.value.record.as_ref().filter(|_| !is_root(*name))?;
            is_large(record).then_some(RecordIndex::Object(*name))
        });
        let elements = self.elements.iter().flat_map(|(name, elements)| {
            let large = elements.iter().filter(|(_, record)| record.as_ref().is_some_and(is_large));
            large.map(|(key, _)| RecordIndex::Element(*name, key.clone()))
        });
        let contexts = self.effects.iter().enumerate().filter_map(|(index, effect)| {
            matches!(effect, Effect::Watch { context, .. } if is_large(context))
                .then_some(RecordIndex::Context(index))
        });
        objects.chain(elements).chain(contexts).collect()
    }

    fn find_record_mut(&mut self, index: &RecordIndex) -> Option<&mut Record> {
        match index {
            RecordIndex::Object(name) => self.objects.get_mut(name)?.value.record.as_mut(),
            RecordIndex::Element(name, key) => self.elements.get_mut(name)?.get_mut(key)?.as_mut(),
            RecordIndex::Context(index) => match &mut self.effects[*index] {
                Effect::Watch { context, .. } => Some(context),
                _ => None,
            },
        }
    }
}

impl Transaction {
    /// Whether the commit needs the import of a body that has `name`.
    pub fn has_spilled_body(&self, name: LocalName) -> bool {
        self.spill.as_ref().is_some_and(|spill| spill.body_names.contains(&name))
    }
}

impl Kernel {
    /// Returns whether `transaction`, which is ready to commit, has to spill first. The guest's result
    /// had `output_bytes`.
    pub(crate) fn begin_spill(&self, transaction: &mut Transaction, output_bytes: usize) -> bool {
        let (sharing, changes) = (self.store.body_sharing, &transaction.changes);
        let window_bytes = self.scheduler.get_bulk_window().get_byte_count() as usize;
        if transaction.get_staged_bytes() + output_bytes
            <= sharing.max_unspilled_bytes.min(window_bytes)
        {
            return false;
        }
        let remaining_records = changes.list_large_records(sharing.min_body_bytes);
        if remaining_records.is_empty() && changes.bodies.is_empty() {
            return false;
        }
        transaction.spill = Some(Box::new(Spill { remaining_records, ..Spill::default() }));
        transaction.staged_bytes += output_bytes;
        true
    }

    /// Returns whether `transaction` can commit.
    pub(crate) fn run_spill_step(&mut self, transaction: &mut Transaction) -> bool {
        loop {
            let open_body = transaction.spill.as_ref().and_then(|spill| spill.open_body.as_ref());
            match open_body.map_or(0, |(body, bytes)| self.store.append_missing_chunk(*body, bytes))
            {
                0 if !self.open_next_body(transaction) => return true,
                byte_count => self.store.count_copy(byte_count),
            }
            if !self.has_step_budget() {
                return false;
            }
        }
    }

    /// Returns false if no body is left.
    fn open_next_body(&mut self, transaction: &mut Transaction) -> bool {
        let Transaction { component, changes, spill, shared_bytes, .. } = transaction;
        let spill = spill.as_mut().expect("the spill has begun");
        let (body, bytes, record) = if let Some((body, bytes)) = changes.bodies.pop_first() {
            (body, bytes, None)
        } else if let Some(index) = spill.remaining_records.pop() {
            let record = changes.find_record_mut(&index).expect("listed record is staged");
            let bytes = std::mem::take(&mut record.value.body);
            (self.store.identify_body(component, &bytes), bytes, Some(record))
        } else {
            return false;
        };
        let name = self.import_body(self.get_holder_id(*component), body);
        record.into_iter().for_each(|record| refer_to_body(record, body, name));
        *shared_bytes += bytes.len();
        spill.body_names.insert(name);
        spill.open_body = Some((body, bytes.into()));
        true
    }
}
