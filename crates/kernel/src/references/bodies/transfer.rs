//! Sends a body to a peer once, ahead of the first item that contains it.
//!
//! The sender alone decides what the peer has. A *transfer* begins with chunk 0 and ends with
//! `ReleaseBody`, and the peer keeps the body in between. The channel is FIFO, so no item can find its
//! body missing and nothing is ever requested. A stored segment only names a chunk, whose bytes are
//! read when a frame is built.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vatwork_abi::Value;
use vatwork_types::{MonotonicTime, ShardId};

use super::{BodyId, BodySlot, find_body, visit_outcome_values};
use crate::{
    Kernel,
    channels::frame::{Item, decode_items},
    identity::Identity,
    storage::{
        Store, encode_into,
        rows::adjust_count,
        schema::{BodyChunkKey, BodyKey, BodyTransferKey, SegmentKey},
    },
};

/// A transfer ends this long after its last item, if the sender still uses the body then. The peer's
/// copy counts toward no quota meanwhile, and a later item costs one more transfer.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_EXPIRED_COUNT_PER_STEP: usize = 128;

#[derive(Debug, Serialize, Deserialize)]
pub struct Chunk {
    pub body: BodyId,
    pub index: u32,
    /// Empty in a stored segment.
    pub bytes: Bytes,
}

/// When each row of `body_transfers` expires. A new leader restarts the timeouts.
#[derive(Default)]
pub struct TransferTimeouts {
    /// `None` while an item has yet to follow the chunks. Its flow's next turn can take any time.
    by_body: BTreeMap<(BodyId, ShardId), Option<MonotonicTime>>,
    by_time: BTreeSet<(MonotonicTime, BodyId, ShardId)>,
}

impl TransferTimeouts {
    pub fn get_deadline(&self) -> Option<MonotonicTime> {
        self.by_time.first().map(|(time, ..)| *time)
    }

    fn set_deadline(&mut self, body: BodyId, peer: ShardId, deadline: Option<MonotonicTime>) {
        self.remove_timeout(body, peer);
        self.by_body.insert((body, peer), deadline);
        self.by_time.extend(deadline.map(|time| (time, body, peer)));
    }

    fn remove_timeout(&mut self, body: BodyId, peer: ShardId) {
        if let Some(time) = self.by_body.remove(&(body, peer)).flatten() {
            self.by_time.remove(&(time, body, peer));
        }
    }

    fn find_peer(&self, body: BodyId) -> Option<ShardId> {
        let range = (body, ShardId(0))..=(body, ShardId(u32::MAX));
        self.by_body.range(range).next().map(|((_, peer), _)| *peer)
    }

    fn find_expired(&self, now: MonotonicTime) -> Option<(BodyId, ShardId)> {
        let first = self.by_time.first().filter(|(time, ..)| *time <= now);
        first.map(|&(_, body, peer)| (body, peer))
    }
}

impl Item {
    /// The bodies in its slots.
    pub fn iter_bodies(&self) -> impl Iterator<Item = BodyId> {
        let slots = if let Self::Image(page) = self { page.get_slots() } else { &[] };
        self.iter_values().filter_map(find_body).chain(slots.iter().filter_map(Identity::as_body))
    }

    /// The bodies that its segment keeps until the acknowledgement: for a retransmission, or for the
    /// dead letter that replaces it if the peer is lost.
    pub fn iter_held_bodies(&self) -> impl Iterator<Item = BodyId> {
        let chunk_body = if let Self::Chunk(chunk) = self { Some(chunk.body) } else { None };
        self.iter_bodies().chain(chunk_body)
    }

    /// The bytes that a frame adds to its stored encoding.
    pub fn get_chunk_bytes(&self) -> usize {
        if let Self::Chunk(chunk) = self { chunk.body.get_chunk_length(chunk.index) } else { 0 }
    }
}

impl Store {
    /// The payload of a segment as it is sent.
    pub fn load_segment_payload(&mut self, key: SegmentKey) -> Bytes {
        let segment = self.get(key).expect("outbox is dense");
        if !segment.summary.targets.iter().any(|target| target.as_body().is_some()) {
            return segment.payload.clone();
        }
        let mut payload_bytes = segment.payload.len();
        let items = decode_items(&segment.payload).expect("stored segment is well-formed");
        payload_bytes += items.iter().map(|item| item.get_chunk_bytes() + 2).sum::<usize>();
        let mut payload = Vec::with_capacity(payload_bytes);
        for mut item in items {
            if let Item::Chunk(Chunk { body, index, bytes }) = &mut item {
                *bytes = self.read_chunk(BodyChunkKey(*body, *index)).expect("segment holds it");
            }
            encode_into(&item, &mut payload);
        }
        payload.into()
    }
}

impl Kernel {
    pub(crate) fn load_body_transfers(&mut self) {
        for key @ BodyTransferKey(body, peer) in self.store.load_table() {
            // An item waits for an unfinished transfer.
            let is_finished = self.store.get(key) == Some(&body.get_chunk_count());
            let deadline = is_finished.then_some(self.now.monotonic + IDLE_TIMEOUT);
            self.channels.get_transfer_timeouts().set_deadline(body, peer, deadline);
        }
    }

    /// Shares the large bodies that a new item for a peer still contains, so that they are sent in
    /// chunks. A session's message that stays in its shard has one use, and is never shared.
    pub(crate) fn share_item(&mut self, item: &mut Item) {
        match item {
            Item::Message(message) | Item::KeyedMessage(message, _) | Item::Spawn(message, _) => {
                self.share_value(&message.sender, &mut message.arguments);
            }
            Item::Settle(promise, outcome) => {
                visit_outcome_values(outcome, |value| self.share_value(promise, value));
            }
            _ => {}
        }
    }

    /// Returns the next chunk that must precede `item`. The caller must add that chunk, or else `item`,
    /// to the channel now.
    pub(crate) fn take_missing_chunk(&mut self, peer: ShardId, item: &Item) -> Option<Item> {
        let chunk = item.iter_bodies().find_map(|body| {
            let key = BodyTransferKey(body, peer);
            let index = self.store.get(key.clone()).copied().unwrap_or(0);
            (index < body.get_chunk_count()).then(|| {
                *self.store.get_slot(key) = Some(index + 1);
                Item::Chunk(Chunk { body, index, bytes: Bytes::new() })
            })
        });
        for body in item.iter_bodies() {
            if self.store.get(BodyTransferKey(body, peer)).is_some() {
                let deadline = chunk.is_none().then_some(self.now.monotonic + IDLE_TIMEOUT);
                self.channels.get_transfer_timeouts().set_deadline(body, peer, deadline);
            }
        }
        chunk
    }

    /// `item` has been added to a segment, whose targets include [`Item::iter_held_bodies`]. Its uses
    /// end, which can add a `ReleaseBody` after it.
    pub(crate) fn move_bodies_to_segment(&mut self, item: &Item) {
        item.iter_held_bodies().for_each(|body| self.store.get_body_mut(body).segment_count += 1);
        item.iter_bodies().for_each(|body| self.adjust_body(body, -1));
    }

    /// Ends the counts of an acknowledged segment.
    pub(crate) fn release_segment_targets(&mut self, targets: &[Identity]) {
        for target in targets {
            match target.as_body() {
                Some(body) => {
                    adjust_count(&mut self.store.get_body_mut(body).segment_count, -1);
                    self.free_unused_body(body);
                }
                None => self.release_identity(target),
            }
        }
    }

    pub(super) fn end_body_transfers(&mut self, body: BodyId) {
        while let Some(peer) = self.channels.get_transfer_timeouts().find_peer(body) {
            self.end_transfer(body, peer);
        }
    }

    fn end_transfer(&mut self, body: BodyId, peer: ShardId) {
        self.channels.get_transfer_timeouts().remove_timeout(body, peer);
        self.store.delete(BodyTransferKey(body, peer));
        self.send_item(peer, Item::ReleaseBody(body));
    }

    pub(crate) fn expire_body_transfers(&mut self) {
        let now = self.now.monotonic;
        for _ in 0..MAX_EXPIRED_COUNT_PER_STEP {
            let Some((body, peer)) = self.channels.get_transfer_timeouts().find_expired(now) else {
                return;
            };
            self.end_transfer(body, peer);
        }
    }

    pub(crate) fn receive_chunk(&mut self, peer: ShardId, Chunk { body, index, bytes }: Chunk) {
        self.store.append_chunk(body, index, bytes);
        self.store.get_body_mut(body).sources.insert(peer);
    }

    pub(crate) fn receive_body_release(&mut self, peer: ShardId, body: BodyId) {
        self.store.get_body_mut(body).sources.remove(&peer);
        self.free_unused_body(body);
    }

    /// The number of stored chunks of a body that `peer` has sent and not released.
    fn count_received_chunks(&mut self, peer: ShardId, body: BodyId) -> Option<u32> {
        let row = self.store.get(BodyKey(body)).filter(|row| row.sources.contains(&peer));
        row.map(|row| row.stored_chunk_count)
    }

    /// Whether `value` has no body's slot, or one in the right position for a body that `peer` sent.
    fn has_valid_body(&mut self, peer: ShardId, value: &Value<Identity>) -> bool {
        let slot_count = value.slots.iter().filter_map(Identity::as_body).count();
        find_body(value).map_or(slot_count == 0, |body| {
            slot_count == 1
                && value.body.is_empty()
                && self.count_received_chunks(peer, body) == Some(body.get_chunk_count())
        })
    }

    /// Refuses what contradicts the transfers from `peer`.
    pub(crate) fn validate_bodies(&mut self, peer: ShardId, item: &Item) -> Result<(), String> {
        let is_valid = match *item {
            Item::Chunk(Chunk { body, index, ref bytes }) => {
                body.is_valid()
                    && index < body.get_chunk_count()
                    && index <= self.count_received_chunks(peer, body).unwrap_or(0)
                    && bytes.len() == body.get_chunk_length(index)
            }
            Item::ReleaseBody(body) => self.count_received_chunks(peer, body).is_some(),
            Item::Image(_) => (item.iter_bodies())
                .all(|body| self.count_received_chunks(peer, body) == Some(body.get_chunk_count())),
            _ => item.iter_values().all(|value| self.has_valid_body(peer, value)),
        };
        is_valid.then_some(()).ok_or_else(|| format!("no transfer from shard={peer} has the body"))
    }
}
