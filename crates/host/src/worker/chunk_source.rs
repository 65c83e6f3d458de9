//! Serves numbered chunks to a client that may resend its latest request.

use bytes::Bytes;
use vatwork_storage::{DamagedRows, SnapshotReader};
use vatwork_types::{
    backup::BackupResponse,
    overload::Cause,
    request::{RequestError, Response},
};

/// A background thread reads each chunk, which takes long if it follows many deleted rows.
const CHUNK_NOT_READY: RequestError = RequestError::from_overload(Cause::NotReady, 2);

pub struct ChunkSource {
    reader: Box<dyn SnapshotReader>,
    chunk_bytes: usize,
    read_count: u64,
    /// The result of the latest read, for a resend.
    last_chunk: Option<Bytes>,
}

impl ChunkSource {
    pub fn new(reader: Box<dyn SnapshotReader>, chunk_bytes: usize) -> Self {
        Self { reader, chunk_bytes, read_count: 0, last_chunk: None }
    }

    /// Whether `chunk_index` is that of the next chunk or of the latest one.
    pub fn has_chunk(&self, chunk_index: u64) -> bool {
        (self.read_count.saturating_sub(1)..=self.read_count).contains(&chunk_index)
    }

    /// Requires [`Self::has_chunk`].
    pub fn read_chunk(&mut self, chunk_index: u64) -> Result<Response, DamagedRows> {
        if chunk_index == self.read_count {
            if !self.reader.prefetch_chunk(self.chunk_bytes) {
                let response = Response::Refused(CHUNK_NOT_READY);
                return if self.reader.is_damaged() { Err(DamagedRows) } else { Ok(response) };
            }
            self.last_chunk = self.reader.try_read_chunk(self.chunk_bytes)?;
            self.read_count += 1;
        }
        let chunk = self.last_chunk.clone().map(BackupResponse::Chunk);
        Ok(chunk.map_or(Response::Done, Response::Backup))
    }
}
