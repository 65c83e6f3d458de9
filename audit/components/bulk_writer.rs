//! Overwrites all of its rows in one delivery, so that a partial commit shows as mixed revisions.

use std::collections::BTreeMap;

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct BulkWriter {
    revision: u64,
    rows: Map<u64, (u64, ByteBuf)>,
}

/// Returns incompressible bytes that depend on `revision` and `index`.
fn generate_payload(revision: u64, index: u64, size_bytes: u64) -> Vec<u8> {
    let mut state = (revision << 32 | index).wrapping_mul(0x9e37_79b9_7f4a_7c15) | 1;
    let mut payload = vec![0; size_bytes as usize];
    for chunk in payload.chunks_exact_mut(8) {
        state ^= state << 13;
        state ^= state >> 7;
        state ^= state << 17;
        chunk.copy_from_slice(&state.to_le_bytes());
    }
    payload
}

#[object]
impl BulkWriter {
    /// Returns the new revision.
    pub fn write_rows(&mut self, row_count: u64, size_bytes: u64) -> u64 {
        self.revision += 1;
        for index in 0..row_count {
            let payload = generate_payload(self.revision, index, size_bytes);
            self.rows.insert(&index, (self.revision, payload.into()));
        }
        self.revision
    }

    /// Returns the revision, and `(revision, count)` of the rows in the range that have the expected payload.
    pub fn count_rows(&self, start: u64, end: u64, size_bytes: u64) -> (u64, Vec<(u64, u64)>) {
        let mut counts = BTreeMap::new();
        for (index, (revision, payload)) in self.rows.range(start..end) {
            if payload[..] == generate_payload(revision, index, size_bytes)[..] {
                *counts.entry(revision).or_default() += 1;
            }
        }
        (self.revision, counts.into_iter().collect())
    }
}

component!(BulkWriter);
