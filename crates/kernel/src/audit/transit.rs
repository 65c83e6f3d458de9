//! Reads the channel items that their receivers have yet to apply.

use vatwork_types::ShardId;

use super::{Readers, read_row, visit_rows};
use crate::{
    channels::frame::{Item, decode_items},
    identity::Sender,
    moves::image::Row,
    storage::schema::{ChannelKey, SegmentKey},
};

/// Visits each such item in an outbox, with its source and its destination, in the order of its channel. A
/// destination that is not in `readers` has applied none.
pub fn visit_items_in_transit(readers: &Readers, mut visit: impl FnMut(ShardId, ShardId, Item)) {
    for (&source, &reader) in readers {
        visit_rows(reader, |SegmentKey(peer, sequence), segment| {
            let channel = readers.get(&peer).and_then(|peer| read_row(*peer, ChannelKey(source)));
            if channel.is_none_or(|channel| channel.next_inbound_sequence <= sequence) {
                let items = decode_items(&segment.payload).expect("stored segment is well-formed");
                items.into_iter().for_each(|item| visit(source, peer, item));
            }
        });
    }
}

impl Item {
    /// What the item will add to the `queued_bytes` of a holder, once `destination` has applied it.
    pub(crate) fn find_queued_bytes(
        &self,
        source: ShardId,
        destination: ShardId,
    ) -> Option<(Sender, i64)> {
        match self {
            Self::Charge(holder, delta_bytes) => {
                Some((Sender::new(destination, *holder), *delta_bytes))
            }
            Self::ChargeFence(session) => Some((Sender::new(source, *session), -1)),
            Self::ImageChargeFence(session) => Some((*session, -1)),
            Self::Image(page) if let [Row::Header(header)] = &page.rows[..] => {
                Some((Sender::from_component(page.component), header.usage.queued_bytes))
            }
            _ => None,
        }
    }
}
