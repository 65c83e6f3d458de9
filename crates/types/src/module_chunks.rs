//! A module is stored and transferred in chunks, one at a time, so that no log entry or packet
//! delays other components for long. Every chunk is full except the last, which may be empty.

use vatwork_abi::limits::MAX_MODULE_BYTES;

pub const CHUNK_BYTES: usize = 256 << 10;
pub const MAX_CHUNK_COUNT: u64 = (MAX_MODULE_BYTES / CHUNK_BYTES) as u64 + 1;

pub fn get_chunk(wasm: &[u8], chunk_index: u64) -> &[u8] {
    wasm.chunks(CHUNK_BYTES).nth(chunk_index as usize).unwrap_or_default()
}

pub fn is_last_chunk(chunk: &[u8]) -> bool {
    chunk.len() < CHUNK_BYTES
}

/// The index of the chunk that follows `prefix`, which consists of full chunks.
pub fn get_next_chunk_index(prefix: &[u8]) -> u64 {
    (prefix.len() / CHUNK_BYTES) as u64
}
