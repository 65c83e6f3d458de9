//! Orders the sequential messages of different sessions. See `journal/design/sequential-requests.md`.
//!
//! A call is answered after its delivery, so only a one-way message can be answered and then
//! overtaken. Such messages of one client share one lane of the target's inbox, and are answered once they
//! are in it. Its sequential calls join that lane while it has messages, and otherwise keep their sender's.

use vatwork_abi::Value;
use vatwork_types::ShardId;

use crate::{
    Kernel,
    channels::frame::Item,
    identity::{HolderId, Message, PromiseId, ResolverRole, Sender},
    quota::payers::Payer,
    storage::{
        rows::{Event, Lane},
        schema::{EventKey, LaneKey, PromiseKey},
    },
};

/// The control group has no sessions, so no real sender has this lane.
const fn get_sequential_lane(holder: HolderId) -> Lane {
    Lane::Messages(Sender { shard: ShardId::CONTROL, holder })
}

/// Format version 3 had one such lane for all clients. Its messages precede their clients' later ones too.
const COMMON_LANE: Lane = get_sequential_lane(HolderId::KERNEL_SESSION);

impl Message {
    pub fn is_barrier(&self) -> bool {
        self.reply.is_some_and(|reply| reply.role == ResolverRole::Barrier)
    }
}

impl Kernel {
    pub(crate) fn fulfill_barrier(&mut self, barrier: &Message) {
        self.resolve_promise(barrier.reply.expect("a barrier has a reply"), Ok(Value::null()));
        self.release_message(barrier);
    }

    /// The lane of `component` for `message`, which has not been through [`Self::end_transit`].
    pub(crate) fn select_message_lane(&mut self, component: HolderId, message: &Message) -> Lane {
        let own_lane = Lane::Messages(message.sender);
        let is_one_way = match message.reply.map(|reply| reply.role) {
            Some(ResolverRole::SequentialCall) => false,
            Some(ResolverRole::SequentialSend | ResolverRole::Receipt) => true,
            _ => return own_lane,
        };
        let client_lane = match message.payer {
            Payer::Client(client) => get_sequential_lane(HolderId::from_client(client)),
            _ => COMMON_LANE,
        };
        let used_lane = [client_lane, COMMON_LANE]
            .into_iter()
            .find(|lane| self.store.get(LaneKey(component, *lane)).is_some());
        (used_lane.or(is_one_way.then_some(client_lane)))
            .filter(|_| !self.ends_with_one_way_message(component, own_lane))
            .unwrap_or(own_lane)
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
            self.send_item(receipt.shard, Item::Receipt(receipt));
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
