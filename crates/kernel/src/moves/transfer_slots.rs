//! Limits the moves that share a shard's time for transfers, in each direction.
//!
//! That time is bounded, so each further image would prolong the pauses of all the others, and the wait of the
//! messages behind their pages. A move therefore waits for a slot in both shards while its component still runs.

use std::collections::BTreeMap;

use vatwork_types::{ComponentId, MonotonicTime};

use crate::tuning::{MAX_TRANSFER_COUNT, TRANSFER_SLOT_TIMEOUT};

#[derive(Default)]
pub(super) struct TransferSlots {
    expiry_times: BTreeMap<ComponentId, MonotonicTime>,
}

impl TransferSlots {
    pub fn has_room(&mut self, component: ComponentId, now: MonotonicTime) -> bool {
        self.expiry_times.retain(|_, expiry_time| now < *expiry_time);
        self.expiry_times.len() < MAX_TRANSFER_COUNT || self.expiry_times.contains_key(&component)
    }

    pub fn acquire_slot(&mut self, component: ComponentId, now: MonotonicTime) {
        self.expiry_times.insert(component, now + TRANSFER_SLOT_TIMEOUT);
    }

    /// Does nothing if `component` has none.
    pub fn release_slot(&mut self, component: ComponentId) {
        self.expiry_times.remove(&component);
    }
}
