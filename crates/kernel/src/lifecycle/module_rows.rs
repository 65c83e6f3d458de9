//! Reads modules from a shard's rows, so that a follower too can compile them.

use std::ops::ControlFlow;

use bytes::Bytes;
use vatwork_abi::ModuleHash;
use vatwork_types::{
    module_chunks::{get_next_chunk_index, is_last_chunk},
    state::{StateReader, Write},
};

use crate::storage::{
    Key, KeyRange,
    schema::{ModuleChunkKey, ModuleUseKey},
};

/// A write to one chunk of a module.
pub struct ModuleWrite<'a> {
    pub module: ModuleHash,
    pub chunk_index: u64,
    /// `None` for a deletion.
    pub chunk: Option<&'a [u8]>,
}

pub fn parse_module_write<'a>(write: &Write<'a>) -> Option<ModuleWrite<'a>> {
    let (suffix, chunk) = match *write {
        Write::Put { key: [ModuleChunkKey::TAG, suffix @ ..], value } => {
            (suffix, Some(postcard::from_bytes(value).ok()?))
        }
        Write::Delete { key: [ModuleChunkKey::TAG, suffix @ ..] } => (suffix, None),
        _ => return None,
    };
    // An index below `MAX_CHUNK_COUNT` is encoded as one byte.
    let (&chunk_index, hash) = suffix.split_last()?;
    let module = ModuleHash(hash.try_into().ok()?);
    Some(ModuleWrite { module, chunk_index: chunk_index.into(), chunk })
}

/// Passes each complete module of a shard's state to `visit`.
pub fn visit_stored_modules(reader: &dyn StateReader, mut visit: impl FnMut(ModuleHash, Bytes)) {
    let (range, mut modules) = (KeyRange::from_prefix::<ModuleUseKey>(()), Vec::new());
    reader.scan(&range.start, &range.end, &mut |key, _| {
        modules.extend(key[1..].try_into().map(ModuleHash));
        ControlFlow::Continue(())
    });
    for module in modules {
        if let Some(wasm) = read_stored_module(reader, module) {
            visit(module, wasm);
        }
    }
}

/// `None` if a chunk is missing.
pub fn read_stored_module(reader: &dyn StateReader, module: ModuleHash) -> Option<Bytes> {
    join_chunks(module, |key| postcard::from_bytes(&reader.get(&key.to_bytes())?).ok())
}

pub(super) fn join_chunks(
    module: ModuleHash,
    read_chunk: impl Fn(ModuleChunkKey) -> Option<Bytes>,
) -> Option<Bytes> {
    let mut wasm = Vec::new();
    loop {
        let chunk = read_chunk(ModuleChunkKey(module, get_next_chunk_index(&wasm)))?;
        wasm.extend_from_slice(&chunk);
        if is_last_chunk(&chunk) {
            return Some(wasm.into());
        }
    }
}
