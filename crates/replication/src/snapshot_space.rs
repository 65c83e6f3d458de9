//! The disk space that a node has promised to the snapshots that it is receiving.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

/// The bytes that a node's accepted snapshots have yet to write, which no measurement of its disk
/// shows. Clones share the total, so the replicators of a node cannot promise the same space twice.
#[derive(Clone, Default)]
pub struct SnapshotReservations(Arc<AtomicU64>);

/// One snapshot's part of the total. Dropping it releases the rest.
pub(crate) struct SnapshotReservation {
    total: SnapshotReservations,
    remaining_bytes: u64,
}

impl SnapshotReservations {
    /// Reserves `byte_count` of `usable_bytes`. The error is what other reservations leave of them.
    pub(crate) fn reserve_bytes(
        &self,
        byte_count: u64,
        usable_bytes: u64,
    ) -> Result<SnapshotReservation, u64> {
        let add_bytes = |total_bytes: u64| {
            (byte_count <= usable_bytes.saturating_sub(total_bytes))
                .then(|| total_bytes + byte_count)
        };
        match self.0.fetch_update(Relaxed, Relaxed, add_bytes) {
            Ok(_) => Ok(SnapshotReservation { total: self.clone(), remaining_bytes: byte_count }),
            Err(total_bytes) => Err(usable_bytes.saturating_sub(total_bytes)),
        }
    }
}

impl SnapshotReservation {
    pub fn release_bytes(&mut self, byte_count: u64) {
        let released_bytes = byte_count.min(self.remaining_bytes);
        self.remaining_bytes -= released_bytes;
        self.total.0.fetch_sub(released_bytes, Relaxed);
    }
}

impl Drop for SnapshotReservation {
    fn drop(&mut self) {
        self.release_bytes(u64::MAX);
    }
}
