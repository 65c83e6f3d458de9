//! Sends an item behind everything that this shard has sent to one destination.
//!
//! If flows to that destination have backlogs, the item is stored as a *trailer*, and each queue gets a marker.
//! The item enters the channel when the last marker reaches the head of its queue. So it waits for the longest
//! queue, and never for later items.

use serde::{Deserialize, Serialize};
use vatwork_types::ShardId;

use super::{
    flows::{Destination, Flow},
    frame::Item,
};
use crate::{Kernel, identity::PromiseId, storage::schema::TrailerKey};

#[derive(Debug, Serialize, Deserialize)]
pub struct Trailer {
    /// Never 0.
    marker_count: usize,
    item: Item,
}

impl Kernel {
    /// `item` must have no slots.
    pub(crate) fn send_behind_flows(
        &mut self,
        peer: ShardId,
        destination: Destination,
        item: Item,
    ) {
        let flows = self.channels.backlogs.list_destination_flows(peer, destination);
        self.send_trailer(peer, flows, item);
    }

    /// Like [`Self::send_behind_flows`], behind every message of a session, whatever its destination.
    pub(crate) fn send_behind_session_flows(&mut self, peer: ShardId, item: Item) {
        let flows = self.channels.backlogs.list_session_flows(peer);
        self.send_trailer(peer, flows, item);
    }

    fn send_trailer(&mut self, peer: ShardId, flows: Vec<Flow>, item: Item) {
        if flows.is_empty() {
            return self.append_item(peer, &item, None);
        }
        let id = self.names.allocate_promise(self.shard);
        self.store.insert(TrailerKey(id), Trailer { marker_count: flows.len(), item });
        flows.into_iter().for_each(|flow| self.queue_item(flow, Item::TrailerMarker(id)));
    }

    /// A marker of the trailer `id` is leaving its queue for `peer`.
    pub(super) fn release_trailer(&mut self, peer: ShardId, id: PromiseId) {
        let trailer = self.store.get_mut(TrailerKey(id)).expect("marker has a trailer");
        trailer.marker_count -= 1;
        if trailer.marker_count == 0 {
            let trailer = self.store.remove(TrailerKey(id)).expect("trailer was just read");
            self.append_item(peer, &trailer.item, None);
        }
    }
}
