//! Appends each operation to a durable log, forwards it to a peer, and overwrites a set of large rows.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Ledger {
    operations: Map<u64, String>,
    /// The log index of each operation that the peer has forwarded, in the order of arrival.
    received_indexes: Map<u64, u64>,
    peer: Option<LedgerRef>,
    rows: Map<u64, ByteBuf>,
    row_revision: u64,
    row_count: u64,
}

const ROW_BYTES: usize = 16 << 10;

/// Returns incompressible bytes that depend on `revision` and `index`.
fn generate_row(revision: u64, index: u64) -> Vec<u8> {
    let mut state = (revision << 32 | index).wrapping_mul(0x9e37_79b9_7f4a_7c15) | 1;
    let mut row = vec![0; ROW_BYTES];
    for chunk in row.chunks_exact_mut(8) {
        state ^= state << 13;
        state ^= state >> 7;
        state ^= state << 17;
        chunk.copy_from_slice(&state.to_le_bytes());
    }
    row
}

#[object]
impl Ledger {
    pub fn set_peer(&mut self, peer: LedgerRef) {
        self.peer = Some(peer);
    }

    /// Returns the log index. A `row_count` above 0 also replaces all rows.
    pub fn append_operation(&mut self, id: String, row_count: u64) -> u64 {
        let index = self.operations.len();
        self.operations.insert(&index, id);
        if row_count > 0 {
            for row_index in 0..row_count {
                self.rows.insert(&row_index, generate_row(index, row_index).into());
            }
            for row_index in row_count..self.row_count {
                self.rows.remove(&row_index);
            }
            (self.row_revision, self.row_count) = (index, row_count);
        }
        if let Some(peer) = self.peer {
            peer.receive_index(index).send();
        }
        index
    }

    pub fn receive_index(&mut self, index: u64) {
        self.received_indexes.insert(&self.received_indexes.len(), index);
    }

    /// Returns the length of the log, and whether the rows are exactly those of the last replacement.
    pub fn read_state(&self) -> (u64, bool) {
        let rows = self.rows.range(0..u64::MAX);
        let intact_rows =
            rows.filter(|(index, row)| row[..] == generate_row(self.row_revision, *index)[..]);
        let is_intact =
            intact_rows.count() as u64 == self.row_count && self.rows.len() == self.row_count;
        (self.operations.len(), is_intact)
    }

    pub fn list_operations(&self, start: u64, limit: u64) -> Vec<String> {
        self.operations.range(start..start + limit).map(|(_, id)| id).collect()
    }

    pub fn list_received_indexes(&self, start: u64, limit: u64) -> Vec<u64> {
        self.received_indexes.range(start..start + limit).map(|(_, index)| index).collect()
    }
}

component!(Ledger);
