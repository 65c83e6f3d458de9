//! Sends the pages of [images](crate::moves::image), in a window of their own.
//!
//! A page never waits in a flow queue, because the decrements of the objects in it have to follow it. Its producer
//! waits for room instead.

use vatwork_types::ShardId;

use super::{frame::Item, link::WindowKind};
use crate::{Kernel, tuning::BULK_STEP_BYTES};

impl Kernel {
    /// If not, an acknowledgement of `peer` follows.
    pub(crate) fn has_image_room(&mut self, peer: ShardId) -> bool {
        if peer == self.shard {
            return true;
        }
        let window = self.channels.get_link_mut(peer).get_window(WindowKind::Images);
        window.get_used_bytes()
            < WindowKind::Images.get_capacity_bytes(self.config.flow_credit_bytes)
    }

    /// Takes over the counts of `item`. `byte_count` includes its bodies.
    pub(crate) fn send_image_item(&mut self, peer: ShardId, item: &Item, byte_count: u64) {
        while let Some(chunk) = self.take_missing_chunk(peer, item) {
            self.append_item(peer, &chunk, None);
        }
        if let Some(keys) = self.list_prefetched_keys(item) {
            self.store.prefetch_rows(&keys);
        }
        self.announce_item(peer, item);
        let kind = WindowKind::Images;
        let capacity = (kind, kind.get_capacity_bytes(self.config.flow_credit_bytes));
        self.channels.get_link_mut(peer).reserve_bytes(capacity, None, byte_count);
        self.append_item(peer, item, None);
        // The receiver applies a segment in one step.
        if byte_count >= BULK_STEP_BYTES {
            self.store_open_segment(peer);
        }
    }
}
