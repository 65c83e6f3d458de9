//! One leader's part in consistent cuts.
//!
//! A capture is a snapshot of the applied state, and a frame is released only after the writes
//! that it depends on are applied. Frames released after a capture carry the cut's ID, and their
//! receiver captures before it accepts them. So no capture holds an effect whose cause is missing
//! from another, and nothing waits.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use vatwork_storage::{SnapshotReader, StateStore};
use vatwork_types::{
    MonotonicTime, ShardId,
    backup::{BackupResponse, CutId, CutStep},
    request::{RequestError, Response},
};

const MAX_CUT_COUNT: usize = 8;
/// Sending a chunk delays the other responses on its connection's thread.
const CHUNK_BYTES: usize = 64 << 10;
/// A background thread reads each chunk, which takes long if it follows many deleted rows.
const CHUNK_NOT_READY: RequestError = RequestError::Overloaded { retry_after_ms: 2 };
/// Frees the snapshots of a client that has disappeared.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Default)]
struct Cut {
    expiry_time: MonotonicTime,
    snapshot: Option<Box<dyn SnapshotReader>>,
    read_count: u64,
    /// The result of the latest read, for a resend.
    last_chunk: Option<Bytes>,
}

pub struct Cuts {
    shard: ShardId,
    state: Arc<dyn StateStore>,
    cuts: BTreeMap<CutId, Cut>,
}

impl Cuts {
    pub fn new(shard: ShardId, state: Arc<dyn StateStore>) -> Self {
        Self { shard, state, cuts: BTreeMap::new() }
    }

    /// The cuts that precede a frame released now.
    pub fn list_captured_cuts(&self) -> Vec<CutId> {
        self.cuts.iter().filter(|(_, cut)| cut.snapshot.is_some()).map(|(&id, _)| id).collect()
    }

    /// Does nothing unless the cut `id` is prepared and not yet captured.
    pub fn capture_state(&mut self, id: CutId) {
        if let Some(cut) = self.cuts.get_mut(&id) {
            cut.snapshot.get_or_insert_with(|| self.state.open_snapshot(self.shard));
        }
    }

    pub fn expire_cuts(&mut self, now: MonotonicTime) {
        self.cuts.retain(|_, cut| now < cut.expiry_time);
    }

    pub fn run_step(
        &mut self,
        now: MonotonicTime,
        id: CutId,
        step: CutStep,
    ) -> Result<Response, RequestError> {
        let shard = self.shard;
        if step == CutStep::Prepare && !self.cuts.contains_key(&id) {
            if self.cuts.len() == MAX_CUT_COUNT {
                let message = format!("shard={shard} has the maximum cut_count={MAX_CUT_COUNT}");
                return Err(RequestError::Conflict { message });
            }
            self.cuts.insert(id, Cut::default());
        }
        let cut = self.cuts.get_mut(&id).ok_or_else(|| describe_lost_cut(shard))?;
        cut.expiry_time = now + IDLE_TIMEOUT;
        match step {
            CutStep::Prepare => {}
            CutStep::Capture => self.capture_state(id),
            CutStep::Read { chunk_index } => {
                return cut.read_chunk(chunk_index).ok_or_else(|| describe_lost_cut(shard));
            }
            CutStep::Release => drop(self.cuts.remove(&id)),
        }
        Ok(Response::Done)
    }
}

impl Cut {
    /// `None` if the client has not been reading this snapshot.
    fn read_chunk(&mut self, chunk_index: u64) -> Option<Response> {
        if chunk_index == self.read_count {
            let snapshot = self.snapshot.as_mut()?;
            if !snapshot.prefetch_chunk(CHUNK_BYTES) {
                return Some(Response::Refused(CHUNK_NOT_READY));
            }
            self.last_chunk = snapshot.read_chunk(CHUNK_BYTES);
            self.read_count += 1;
        }
        let chunk = self.last_chunk.clone().map(BackupResponse::Chunk);
        (self.read_count.checked_sub(1) == Some(chunk_index))
            .then(|| chunk.map_or(Response::Done, Response::Backup))
    }
}

fn describe_lost_cut(shard: ShardId) -> RequestError {
    let message = format!("shard={shard} has lost the cut: its leader changed, or the cut expired");
    RequestError::NotFound { message }
}
