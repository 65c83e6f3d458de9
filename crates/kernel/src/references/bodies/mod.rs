//! Stores each large body once in a shard, however many messages, outcomes and results contain it.
//!
//! A *shared* value has an empty body and one more slot, the last, which holds a [`BodyId`]. That slot
//! is counted like any other. It is replaced by the bytes before a guest, a client or a service sees
//! the value, and sizes and charges are those of the original. See `journal/design/shared-values.md`.

pub mod records;
pub mod transfer;

use std::{collections::BTreeSet, fmt};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vatwork_abi::{LocalName, Outcome, Reason, Value, limits::MAX_BODY_BYTES};
use vatwork_types::ShardId;

use crate::{
    Kernel,
    identity::{Identity, Message, PromiseId},
    storage::{
        Store, encode,
        rows::adjust_count,
        schema::{BodyChunkKey, BodyKey, PromiseKey},
    },
};

/// Estimated costs of hashing, and of copying a chunk into or out of the store.
const HASHED_BYTES_PER_NS: u64 = 2;
const COPIED_BYTES_PER_NS: u64 = 2;

/// Which bodies are shared, and in what pieces. Shards need not agree on it.
#[derive(Clone, Copy, Debug)]
pub struct BodySharing {
    pub min_body_bytes: usize,
    /// The size of a stored row and of a channel item. At least 1.
    pub chunk_bytes: u32,
    /// A delivery whose large bodies exceed this, or the measured window for bulk data, stores them
    /// before it commits.
    pub max_unspilled_bytes: usize,
}

impl Default for BodySharing {
    fn default() -> Self {
        Self { min_body_bytes: 4 << 10, chunk_bytes: 64 << 10, max_unspilled_bytes: usize::MAX }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BodyId {
    /// The BLAKE3 hash of the bytes.
    pub content_hash: [u8; 24],
    /// A hash of the producer. Equal bytes of two producers are stored apart, so that neither can
    /// tell from a delay what the other has sent.
    pub origin_hash: [u8; 8],
    pub byte_count: u32,
    pub chunk_bytes: u32,
}

pub fn hash_content(bytes: &[u8]) -> [u8; 24] {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

impl fmt::Display for BodyId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let prefix = u64::from_be_bytes(*self.content_hash.first_chunk().expect("it is longer"));
        write!(formatter, "body({prefix:016x}, byte_count={})", self.byte_count)
    }
}

impl BodyId {
    pub fn get_chunk_count(self) -> u32 {
        self.byte_count.div_ceil(self.chunk_bytes.max(1))
    }

    /// 0 for an `index` past the end.
    pub fn get_chunk_length(self, index: u32) -> usize {
        let offset = index.saturating_mul(self.chunk_bytes);
        self.byte_count.saturating_sub(offset).min(self.chunk_bytes) as usize
    }

    pub fn is_valid(self) -> bool {
        self.chunk_bytes > 0 && (1..=MAX_BODY_BYTES).contains(&(self.byte_count as usize))
    }
}

/// The row of a body. It lasts until both counts are 0 and it has no source.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct StoredBody {
    /// The slots in this shard's rows that hold it, apart from those in channels.
    pub use_count: u64,
    /// Its chunks and slots in unacknowledged segments.
    pub segment_count: u64,
    /// The peers that have begun a [transfer] of it and have not released it.
    pub sources: BTreeSet<ShardId>,
    /// The chunks before this index have rows.
    pub stored_chunk_count: u32,
}

/// A slot that can stand for a body.
pub trait BodySlot {
    fn as_body(&self) -> Option<BodyId>;
}

impl BodySlot for Identity {
    fn as_body(&self) -> Option<BodyId> {
        if let Self::Body(body) = self { Some(*body) } else { None }
    }
}

impl BodySlot for LocalName {
    fn as_body(&self) -> Option<BodyId> {
        None
    }
}

/// A slot of a session's stored result.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum ResultSlot {
    Name(LocalName),
    Body(BodyId),
}

impl ResultSlot {
    pub fn as_name(&self) -> Option<&LocalName> {
        if let Self::Name(name) = self { Some(name) } else { None }
    }
}

impl BodySlot for ResultSlot {
    fn as_body(&self) -> Option<BodyId> {
        if let Self::Body(body) = self { Some(*body) } else { None }
    }
}

pub fn find_body<N: BodySlot>(value: &Value<N>) -> Option<BodyId> {
    value.slots.last()?.as_body()
}

/// The bytes of the body and the number of slots that a guest would see.
pub fn measure_value<N: BodySlot>(value: &Value<N>) -> (usize, usize) {
    match find_body(value) {
        Some(body) => (body.byte_count as usize, value.slots.len() - 1),
        None => (value.body.len(), value.slots.len()),
    }
}

/// The result, or each application error.
pub fn iter_outcome_values<N>(outcome: &Outcome<N>) -> impl Iterator<Item = &Value<N>> {
    let reasons = outcome.as_ref().err().into_iter().flat_map(|error| error.iter_reasons());
    outcome.iter().chain(reasons.filter_map(|reason| match reason {
        Reason::Failed { error } => Some(error),
        _ => None,
    }))
}

pub fn iter_outcome_bodies<N: BodySlot>(outcome: &Outcome<N>) -> impl Iterator<Item = BodyId> {
    iter_outcome_values(outcome).filter_map(find_body)
}

pub fn visit_outcome_values<N>(outcome: &mut Outcome<N>, mut visit: impl FnMut(&mut Value<N>)) {
    let rejection = match outcome {
        Ok(value) => return visit(value),
        Err(rejection) => rejection,
    };
    for reason in rejection.causes.iter_mut().chain([&mut rejection.reason]) {
        if let Reason::Failed { error } = reason {
            visit(error);
        }
    }
}

/// The kernel decodes the arguments of its own services, so it queues them with their bytes.
pub fn is_service(target: Identity) -> bool {
    matches!(target, Identity::Admin(_) | Identity::Spawner)
}

impl BodySharing {
    fn is_shared(self, value: &Value<Identity>) -> bool {
        // A value that is only a slot is what messages to a promise are forwarded to.
        value.body.len() >= self.min_body_bytes.max(1) && value.as_slot().is_none()
    }
}

impl Store {
    /// If `value` is large, replaces its body with a slot that has no count yet, and returns both.
    pub fn take_body(
        &mut self,
        origin: &impl Serialize,
        value: &mut Value<Identity>,
    ) -> Option<(BodyId, Vec<u8>)> {
        if !self.body_sharing.is_shared(value) {
            return None;
        }
        let bytes = std::mem::take(&mut value.body);
        let body = self.identify_body(origin, &bytes);
        value.slots.push(Identity::Body(body));
        Some((body, bytes))
    }

    pub fn identify_body(&mut self, origin: &impl Serialize, bytes: &[u8]) -> BodyId {
        self.add_cost(bytes.len() as u64 / HASHED_BYTES_PER_NS);
        BodyId {
            content_hash: hash_content(bytes),
            origin_hash: xxhash_rust::xxh3::xxh3_64(&encode(origin)).to_le_bytes(),
            byte_count: bytes.len() as u32,
            chunk_bytes: self.body_sharing.chunk_bytes,
        }
    }
}

/// Gives `value` its bytes back, and returns the body whose slot it had. That slot's count remains.
pub fn inline_body<N: BodySlot>(
    value: &mut Value<N>,
    read_chunk: impl FnMut(BodyChunkKey) -> Option<Bytes>,
) -> Option<BodyId> {
    let body = find_body(value)?;
    value.slots.pop();
    value.body = read_body(body, read_chunk);
    Some(body)
}

fn read_body(body: BodyId, mut read_chunk: impl FnMut(BodyChunkKey) -> Option<Bytes>) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(body.byte_count as usize);
    for index in 0..body.get_chunk_count() {
        let chunk = read_chunk(BodyChunkKey(body, index)).expect("held body has all its chunks");
        bytes.extend_from_slice(&chunk);
    }
    bytes
}

impl Store {
    /// Chunks bypass the cache, whose copies would triple their memory.
    fn read_chunk(&mut self, key: BodyChunkKey) -> Option<Bytes> {
        self.add_cost(key.0.get_chunk_length(key.1) as u64 / COPIED_BYTES_PER_NS);
        self.read_uncached(key)
    }

    /// See [`inline_body`].
    pub fn inline_body<N: BodySlot>(&mut self, value: &mut Value<N>) -> Option<BodyId> {
        inline_body(value, |key| self.read_chunk(key))
    }

    /// For a copy of an outcome, which has no counts.
    pub fn inline_outcome<N: BodySlot>(&mut self, outcome: &mut Outcome<N>) {
        visit_outcome_values(outcome, |value| _ = self.inline_body(value));
    }

    /// Stores `chunk` if `index` is the first missing one. Creates the row of `body` if needed.
    fn append_chunk(&mut self, body: BodyId, index: u32, chunk: Bytes) {
        let row = self.get_slot(BodyKey(body)).get_or_insert_default();
        if index == row.stored_chunk_count {
            row.stored_chunk_count += 1;
            self.add_cost(chunk.len() as u64 / COPIED_BYTES_PER_NS);
            self.insert_uncached(BodyChunkKey(body, index), chunk);
        }
    }

    /// Stores the first missing chunk of a held `body`, and returns its size. 0 if none is missing.
    pub fn append_missing_chunk(&mut self, body: BodyId, bytes: &Bytes) -> usize {
        let index = self.get_body_mut(body).stored_chunk_count;
        let (offset, length) =
            (index as usize * body.chunk_bytes as usize, body.get_chunk_length(index));
        if length > 0 {
            self.append_chunk(body, index, bytes.slice(offset..offset + length));
        }
        length
    }

    /// Adds one use of `body`, whose `bytes` may be stored already in whole or in part.
    pub fn insert_body(&mut self, body: BodyId, bytes: Vec<u8>) {
        self.get_slot(BodyKey(body)).get_or_insert_default().use_count += 1;
        let bytes = Bytes::from(bytes);
        while self.append_missing_chunk(body, &bytes) > 0 {}
    }

    fn get_body_mut(&mut self, body: BodyId) -> &mut StoredBody {
        self.get_mut(BodyKey(body)).expect("held body has a row")
    }
}

impl Kernel {
    /// `value` has counts, and keeps them.
    fn share_value(&mut self, origin: &impl Serialize, value: &mut Value<Identity>) {
        if let Some((body, bytes)) = self.store.take_body(origin, value) {
            self.store.insert_body(body, bytes);
        }
    }

    /// Shares the bodies of an outcome that is about to be copied. A delivery has done that for what
    /// it committed, but not for the error with which it aborted, and format version 1 never did.
    pub(crate) fn share_stored_outcome(&mut self, promise: PromiseId) {
        let (sharing, row) = (self.store.body_sharing, self.store.get_promise(promise));
        if !row.outcome.iter().flat_map(iter_outcome_values).any(|value| sharing.is_shared(value)) {
            return;
        }
        let row = self.store.get_mut(PromiseKey(promise)).expect("it was just read");
        let mut outcome = row.outcome.take().expect("it was just read");
        visit_outcome_values(&mut outcome, |value| self.share_value(&promise, value));
        self.store.get_mut(PromiseKey(promise)).expect("it was just read").outcome = Some(outcome);
    }

    /// `message` has counts, and keeps them. See [`is_service`].
    pub(crate) fn inline_service_arguments(&mut self, message: &mut Message) {
        if is_service(message.target)
            && let Some(body) = self.store.inline_body(&mut message.arguments)
        {
            self.adjust_body(body, -1);
        }
    }

    pub(crate) fn adjust_body(&mut self, body: BodyId, delta: i64) {
        adjust_count(&mut self.store.get_body_mut(body).use_count, delta);
        self.free_unused_body(body);
    }

    /// Ends the transfers of `body` if nothing can send it any more, and frees it if nothing holds it.
    fn free_unused_body(&mut self, body: BodyId) {
        let row = self.store.get_body_mut(body);
        if row.use_count > 0 || !row.sources.is_empty() {
            return;
        }
        let (segment_count, chunk_count) = (row.segment_count, row.stored_chunk_count);
        self.end_body_transfers(body);
        if segment_count == 0 {
            self.store.delete(BodyKey(body));
            (0..chunk_count).for_each(|index| self.store.delete(BodyChunkKey(body, index)));
        }
    }
}
