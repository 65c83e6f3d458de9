//! The module registry. An upload is written one chunk for each commit, and answered with its last.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use vatwork_types::{
    abi::{ModuleHash, limits::MAX_MODULE_BYTES},
    control::ControlResponse,
    hash_module,
    module_chunks::{CHUNK_BYTES, MAX_CHUNK_COUNT, get_chunk, is_last_chunk},
    overload::Cause,
    request::{RequestError, Response},
};

use super::{Controller, RequestContext};
use crate::schema::Table;

/// Uploads are refused while this much waits to be written. Each counts as at least one chunk.
const MAX_QUEUED_BYTES: usize = MAX_MODULE_BYTES;
/// Limits downloads to 64 MB/s, so that a module needed by every node cannot exhaust memory.
const MODULE_BYTES_PER_US: u64 = 64;
const MAX_MODULE_TRANSFER_BACKLOG: Duration = Duration::from_millis(100);
const OVERLOADED: RequestError = RequestError::from_overload(Cause::NodeBuffers, 200);

struct Upload {
    context: RequestContext,
    module: ModuleHash,
    wasm: Bytes,
    next_chunk_index: u64,
}

#[derive(Default)]
pub(super) struct Uploads {
    queue: VecDeque<Upload>,
    /// The batch that holds the latest chunk.
    batch_number: u64,
}

fn encode_chunk_key(module: ModuleHash, chunk_index: u64) -> Vec<u8> {
    Table::ModuleBytes.encode_key(&[&module.0[..], &chunk_index.to_be_bytes()].concat())
}

pub(super) fn parse_chunk_key(key: &[u8]) -> Option<(ModuleHash, u64)> {
    let (hash, chunk_index) = key.get(1..)?.split_first_chunk()?;
    let chunk_index = u64::from_be_bytes(chunk_index.try_into().ok()?);
    (chunk_index < MAX_CHUNK_COUNT).then_some((ModuleHash(*hash), chunk_index))
}

impl Controller {
    pub(super) fn put_module(
        &mut self,
        context: RequestContext,
        wasm: Bytes,
    ) -> Result<(), RequestError> {
        // A deployment could occupy a shard or a name that the restore has yet to load.
        if let Some(message) = self.describe_restore() {
            return Err(RequestError::Conflict { message });
        }
        let size = wasm.len();
        if !(1..=MAX_MODULE_BYTES).contains(&size) {
            let message = format!("module has size={size} bytes, expected 1 to {MAX_MODULE_BYTES}");
            return Err(RequestError::Invalid { message });
        }
        let sizes = self.uploads.queue.iter().map(|upload| upload.wasm.len().max(CHUNK_BYTES));
        if sizes.sum::<usize>() > MAX_QUEUED_BYTES {
            return Err(OVERLOADED);
        }
        let module = hash_module(&wasm);
        self.uploads.queue.push_back(Upload { context, module, wasm, next_chunk_index: 0 });
        Ok(())
    }

    /// Writes one chunk to the unsealed batch, unless the previous chunk awaits its commit.
    pub(super) fn advance_uploads(&mut self) {
        let is_due = self.uploads.batch_number <= self.applied_batch_number;
        let Some(mut upload) = self.uploads.queue.pop_front_if(|_| is_due) else { return };
        self.uploads.batch_number = self.sealed_batch_number + 1;
        let Upload { context, module, .. } = upload;
        if !self.has_module(module) {
            let chunk = get_chunk(&upload.wasm, upload.next_chunk_index);
            self.store_chunk(module, upload.next_chunk_index, chunk);
            if !is_last_chunk(chunk) {
                upload.next_chunk_index += 1;
                return self.uploads.queue.push_front(upload);
            }
            let action = format!("upload module={module} size={}", upload.wasm.len());
            self.append_audit_record(context, action);
        }
        self.send_response(context.reply_to, Response::Done);
    }

    fn has_module(&self, module: ModuleHash) -> bool {
        Table::ModuleSizes.get_row::<u64>(&self.state, &module.0).is_some()
    }

    pub(super) fn check_module_exists(&self, module: ModuleHash) -> Result<(), RequestError> {
        if self.has_module(module) {
            return Ok(());
        }
        let message = format!("module={module} is not in the module registry");
        Err(RequestError::NotFound { message })
    }

    /// The last chunk makes the module visible.
    pub(super) fn store_chunk(&mut self, module: ModuleHash, chunk_index: u64, chunk: &[u8]) {
        self.state.put(&encode_chunk_key(module, chunk_index), chunk);
        if is_last_chunk(chunk) {
            let size = chunk_index * CHUNK_BYTES as u64 + chunk.len() as u64;
            Table::ModuleSizes.put_row(&mut self.state, &module.0, &size);
        }
    }

    pub(super) fn get_module(
        &mut self,
        context: RequestContext,
        module: ModuleHash,
        chunk_index: u64,
    ) -> Result<ControlResponse, RequestError> {
        let now = context.now.monotonic;
        if self.module_transfer_end.duration_since(now) > MAX_MODULE_TRANSFER_BACKLOG {
            return Err(OVERLOADED);
        }
        self.check_module_exists(module)?;
        let Some(chunk) = self.state.get(&encode_chunk_key(module, chunk_index)) else {
            let message = format!("module={module} has no chunk_index={chunk_index}");
            return Err(RequestError::NotFound { message });
        };
        let transfer_duration = Duration::from_micros(chunk.len() as u64 / MODULE_BYTES_PER_US);
        self.module_transfer_end = self.module_transfer_end.max(now) + transfer_duration;
        Ok(ControlResponse::Module(chunk.into_owned().into()))
    }
}
