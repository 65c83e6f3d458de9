//! Records which results and events of a replica may be uncommitted, so that a [replacement](crate::replacement) omits them.
//!
//! A forced recovery commits the whole log of its survivor. If that was a deposed leader, its last batches never
//! committed, and its successor may have run the same calls differently, or moved their targets without them.
//!
//! Invariant: after any batch, each keyed result and event that [`UnconfirmedWrites`] does not cover has committed. The row
//! covers the batches that the leader had not seen applied when it sealed that one, and is absent if they had no such write.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use vatwork_types::streams::StreamPosition;
use xxhash_rust::xxh3::xxh3_64;

use super::Kernel;
use crate::storage::{
    Key,
    schema::{ResultKey, UnconfirmedWritesKey},
};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct UnconfirmedWrites {
    /// The end of the partition before the first such event.
    pub confirmed_stream_end: Option<StreamPosition>,
    /// Of the results' keys. A collision only makes one more outcome unknown.
    result_hashes: Vec<u32>,
}

fn compute_result_hash(key: &ResultKey) -> u32 {
    xxh3_64(&key.to_bytes()) as u32
}

impl UnconfirmedWrites {
    pub fn contains_result(&self, key: &ResultKey) -> bool {
        self.result_hashes.contains(&compute_result_hash(key))
    }
}

/// The writes of each unapplied batch that has any, by its number.
#[derive(Default)]
pub(crate) struct UnconfirmedBatches(VecDeque<(u64, UnconfirmedWrites)>);

impl Kernel {
    pub(crate) fn record_unconfirmed_result(&mut self, key: &ResultKey) {
        self.obtain_unconfirmed_writes().result_hashes.push(compute_result_hash(key));
    }

    pub(crate) fn record_unconfirmed_event(&mut self, previous_end: StreamPosition) {
        self.obtain_unconfirmed_writes().confirmed_stream_end.get_or_insert(previous_end);
    }

    fn obtain_unconfirmed_writes(&mut self) -> &mut UnconfirmedWrites {
        let (number, batches) = (self.batch.get_number(), &mut self.unconfirmed_batches.0);
        if batches.back().is_none_or(|(last_number, _)| *last_number != number) {
            batches.push_back((number, UnconfirmedWrites::default()));
        }
        &mut batches.back_mut().expect("the open batch has an entry").1
    }

    /// Call it before a batch is sealed.
    pub(super) fn store_unconfirmed_writes(&mut self) {
        let batches = &self.unconfirmed_batches.0;
        if batches.back().is_some_and(|(number, _)| *number == self.batch.get_number()) {
            let writes = batches.iter().map(|(_, writes)| writes);
            let row = UnconfirmedWrites {
                confirmed_stream_end: writes.clone().find_map(|writes| writes.confirmed_stream_end),
                result_hashes: writes.flat_map(|writes| &writes.result_hashes).copied().collect(),
            };
            *self.store.get_slot(UnconfirmedWritesKey(())) = Some(row);
        }
    }

    /// The deletion needs no commit of its own for a while, so it normally shares the next one.
    pub(super) fn confirm_writes(&mut self, batch_number: u64) {
        let batches = &mut self.unconfirmed_batches.0;
        let confirmed_count = batches.partition_point(|(number, _)| *number <= batch_number);
        batches.drain(..confirmed_count);
        if confirmed_count > 0 && batches.is_empty() {
            self.store.delete(UnconfirmedWritesKey(()));
        }
    }
}
