//! Orders the sequential messages of different sessions. See `journal/design/sequential-requests.md`.
//!
//! A call is answered after its delivery, so only a one-way message can be answered and then
//! overtaken. Such messages share one lane of the target's inbox, and are answered once they are in
//! it. Sequential calls join that lane while it has messages, and otherwise keep their sender's.

use vatwork_abi::Value;
use vatwork_types::ShardId;

use crate::{
    Kernel,
    channels::frame::Item,
    identity::{HolderId, Message, PromiseId, ResolverRole, Sender},
    storage::{
        rows::{Event, Lane},
        schema::{EventKey, LaneKey, PromiseKey},
    },
};

/// The control group has no sessions, so no real sender has this lane.
pub const SEQUENTIAL_LANE: Lane = Lane::Messages(Sender {
    shard: ShardId::CONTROL,
    holder: HolderId { is_session: true, ..HolderId::KERNEL },
});

impl Kernel {
    /// The lane of `component` for `message`, which has not been through [`Self::end_transit`].
    pub(crate) fn select_message_lane(&mut self, component: HolderId, message: &Message) -> Lane {
        let own_lane = Lane::Messages(message.sender);
        let is_shared = match message.reply.map(|reply| reply.role) {
            Some(ResolverRole::SequentialCall) => {
                self.store.get(LaneKey(component, SEQUENTIAL_LANE)).is_some()
            }
            Some(ResolverRole::SequentialSend | ResolverRole::Receipt) => true,
            _ => false,
        };
        match is_shared && !self.ends_with_one_way_message(component, own_lane) {
            true => SEQUENTIAL_LANE,
            false => own_lane,
        }
    }

    /// The sender's own order comes first if it has queued a one-way message that is not sequential.
    fn ends_with_one_way_message(&mut self, component: HolderId, lane: Lane) -> bool {
        let Some(bounds) = self.store.get(LaneKey(component, lane)) else { return false };
        let key = EventKey(component, lane, bounds.events.end - 1);
        matches!(self.store.get(key), Some(Event::Message(message)) if message.reply.is_none())
    }

    /// Fulfils the `receipt` of a message that waits for `target` if that is unsettled, because it
    /// may never settle. Only its record can tell: a proxy may lack an outcome of any age. Otherwise
    /// the outcome forwards the message, which keeps its receipt in both cases.
    pub(crate) fn answer_receipt_query(&mut self, target: PromiseId, receipt: PromiseId) {
        if self.store.get(PromiseKey(target)).is_none_or(|row| row.outcome.is_some()) {
            return;
        }
        if target.shard != self.shard {
            self.send_item(target.shard, Item::ReceiptQuery { target, receipt });
        } else if receipt.shard != self.shard {
            self.send_item(receipt.shard, Item::Settle(receipt, Ok(Value::null())));
        } else {
            self.settle_promise(receipt, Ok(Value::null()));
        }
    }

    /// Makes a sequential message an ordinary one, and answers its sender if that awaits a receipt.
    pub(crate) fn end_transit(&mut self, message: &mut Message) {
        let Some(reply) = &mut message.reply else { return };
        match reply.role {
            ResolverRole::SequentialCall => reply.role = ResolverRole::Call,
            ResolverRole::SequentialSend => message.reply = None,
            ResolverRole::Receipt | ResolverRole::PlainReceipt => {
                self.resolve_promise(*reply, Ok(Value::null()));
                message.reply = None;
            }
            _ => {}
        }
    }
}
