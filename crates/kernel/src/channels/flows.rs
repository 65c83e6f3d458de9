//! Shares a channel between flows, and keeps it short.
//!
//! An item enters the channel at once if its flow has room in a [window](super::window) and no
//! backlog. Otherwise it waits in the flow's durable queue, where it keeps its local counts. That is
//! equivalent to being sent later, so only the order within a flow matters. A queue waits for
//! acknowledgements alone, never for a component, so it cannot deadlock. See `journal/design/flows.md`.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use vatwork_abi::{Outcome, Reason, Rejection};
use vatwork_types::ShardId;

use super::{deferral::is_sweep_rejection, frame::Item, link::WindowKind, window::Share};
use crate::{
    Kernel,
    identity::{HolderId, Identity, Message, Resolver, Sender},
    lifecycle::rejections::RejectionPage,
    promises::get_outcome_bytes,
    quota::{SPAWN_BYTES, find_item_charge, get_value_bytes},
    scheduler::{Task, TaskKind, TaskState, WorkClass},
    storage::{
        rows::push_index,
        schema::{FlowItemKey, FlowKey},
    },
};

/// What an item counts as beyond its value, for the work that it causes whatever its size.
pub const ITEM_BYTES: u64 = 128;
/// What a deferrable rejection counts as. An urgent item makes its receiver apply all deferred ones at
/// once, so a channel should hold only a few hundred.
const REJECTION_BYTES: u64 = 4 * ITEM_BYTES;
/// What each further slot of an item counts as, because its receiver reads and writes rows for it.
const SLOT_BYTES: u64 = 4 * ITEM_BYTES;
const MAX_CHEAP_SLOT_COUNT: usize = 16;
/// Larger bodies count as about this many credits, so their round trips are bounded whatever the credit is.
const BODY_CREDIT_COUNT: u64 = 4;
/// A page of an image can exceed its window, and each of its references returns as a decrement.
const MIN_DECREMENTS_PER_CREDIT: u64 = 128;
/// A flow queue's turn ends with the item that reaches this size.
const TURN_BYTES: u64 = 16 << 10;

/// The items of one sender for one destination. They arrive in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Flow {
    pub sender: HolderId,
    pub peer: ShardId,
    pub destination: Destination,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Destination {
    /// Messages to a component's objects and to its `Admin`.
    Component(HolderId),
    Spawner,
    /// Outcomes for the records of the promises that a holder created.
    Results(HolderId),
    /// Outcomes for proxies.
    Subscribers,
    /// Rejections for an upgrade or a termination, whoever created the promises.
    Rejections,
    Decrements,
    /// The events of a component that has moved, for its home.
    Streams,
}

impl Flow {
    /// The flow of a `message` that `shard` routes to `peer`.
    pub fn from_message(shard: ShardId, peer: ShardId, message: &Message) -> Self {
        let target = message.target.get_component();
        let destination = target.map_or(Destination::Spawner, |target| {
            Destination::Component(HolderId::from_component(peer, target))
        });
        Self { sender: message.sender.to_holder(shard), peer, destination }
    }

    /// The flow in which `sender` settles the promise of `resolver`.
    pub fn from_result(sender: HolderId, resolver: Resolver, outcome: &Outcome<Identity>) -> Self {
        let destination = match outcome {
            Err(Rejection {
                reason: Reason::Upgraded { .. } | Reason::Terminated { .. }, ..
            }) => Destination::Rejections,
            _ => Destination::Results(resolver.creator),
        };
        Self { sender, peer: resolver.promise.shard, destination }
    }

    pub(super) fn to_key(self) -> FlowKey {
        FlowKey(self.sender, self.peer, self.destination)
    }

    fn to_item_key(self, index: u64) -> FlowItemKey {
        FlowItemKey(self.sender, self.peer, self.destination, index)
    }

    /// Whether the proof of the sender waits for the acknowledgement. A subscriber's shard flushes by itself.
    fn precedes_proof(self) -> bool {
        !matches!(self.destination, Destination::Subscribers | Destination::Decrements)
    }

    fn is_foreground(self) -> bool {
        !matches!(self.destination, Destination::Rejections | Destination::Decrements)
    }

    fn is_foreground_item(self, item: &Item) -> bool {
        self.is_foreground()
            && item.get_message().is_none_or(|message| message.retry.incarnation == 0)
    }
}

pub fn get_message_bytes(message: &Message) -> u64 {
    let fixed_bytes = if message.target == Identity::Spawner { SPAWN_BYTES } else { ITEM_BYTES };
    fixed_bytes + get_value_bytes(&message.arguments)
}

pub fn get_result_bytes(outcome: &Outcome<Identity>) -> u64 {
    ITEM_BYTES + get_outcome_bytes(outcome) as u64
}

/// Includes shared bodies, whether or not the peer has them.
fn get_item_bytes(item: &Item) -> u64 {
    let slot_bytes = SLOT_BYTES * item.iter_slots().skip(MAX_CHEAP_SLOT_COUNT).count() as u64;
    slot_bytes
        + match item {
            _ if is_sweep_rejection(item) => REJECTION_BYTES,
            Item::Rejections(page) | Item::RelayedRejections(_, page) => {
                ITEM_BYTES + size_of_val(&page.promises[..]) as u64
            }
            Item::Settle(_, outcome) => get_result_bytes(outcome),
            Item::Chunk(_) => ITEM_BYTES + item.get_chunk_bytes() as u64,
            Item::StreamEvent(_, event) => ITEM_BYTES + event.body.len() as u64,
            _ => item.get_message().map_or(ITEM_BYTES, get_message_bytes),
        }
}

impl Kernel {
    pub(super) fn load_flows(&mut self) {
        for key @ FlowKey(sender, peer, destination) in self.store.load_table() {
            let items = self.store.get(key).expect("flow was just loaded").items.clone();
            let (flow, item_count) = (Flow { sender, peer, destination }, items.end - items.start);
            self.add_to_backlog(flow, item_count);
            if flow.is_foreground() {
                self.admission.flow_loads.add_items(flow, item_count, self.now.monotonic);
            }
        }
    }

    /// Takes over the counts of the item. Those of its slots stay in this shard until `peer` returns
    /// decrements, and that of a message's target until `peer` acknowledges it.
    pub(crate) fn send_item(&mut self, peer: ShardId, item: Item) {
        let sender = self.channels.producer;
        let flow = match &item {
            Item::Message(message) | Item::KeyedMessage(message, _) | Item::Spawn(message, _) => {
                Flow::from_message(self.shard, peer, message)
            }
            Item::Settle(..) | Item::RelayedRejections(..) => Flow {
                sender: self.get_local_decider(),
                peer,
                destination: Destination::Subscribers,
            },
            Item::Rejections(_) => Flow {
                sender: self.get_local_decider(),
                peer,
                destination: Destination::Rejections,
            },
            Item::Decrement(_) => Flow { sender, peer, destination: Destination::Decrements },
            Item::StreamEvent(_, event) => Flow {
                sender: self.get_holder_id(event.component),
                peer,
                destination: Destination::Streams,
            },
            // These are small, and their number is proportional to work that is scheduled.
            _ => return self.append_item(peer, &item, None),
        };
        self.send_flow_item(flow, item);
    }

    /// Like [`Self::send_item`], for an outcome whose promise has its record in another shard.
    pub(crate) fn send_result(&mut self, resolver: Resolver, outcome: Outcome<Identity>) {
        if let Err(Rejection { reason, causes }) = &outcome
            && let Reason::Upgraded { component: Identity::Component(component), incarnation } =
                *reason
            && causes.is_empty()
            && self.find_local_holder(component).is_some()
        {
            let promises = vec![resolver.promise];
            return self.send_rejections(RejectionPage { component, incarnation, promises });
        }
        let flow = Flow::from_result(self.get_local_decider(), resolver, &outcome);
        self.send_flow_item(flow, Item::Settle(resolver.promise, outcome));
    }

    fn send_flow_item(&mut self, flow: Flow, mut item: Item) {
        self.share_item(&mut item);
        let is_foreground = flow.is_foreground_item(&item);
        let kind = if is_foreground { WindowKind::Foreground } else { WindowKind::Background };
        let Some(share) = self.find_room(flow, kind, get_item_bytes(&item)) else {
            return self.queue_item(flow, item);
        };
        while let Some(chunk) = self.take_missing_chunk(flow.peer, &item) {
            self.append_flow_item(flow, &chunk, kind, share, 1);
        }
        self.append_flow_item(flow, &item, kind, share, 1);
    }

    /// Returns `None` if `byte_count` more bytes have to wait, and otherwise the share that they use.
    fn find_room(
        &mut self,
        flow: Flow,
        kind: WindowKind,
        byte_count: u64,
    ) -> Option<Option<Share>> {
        if self.channels.backlogs.has_flow(&flow) {
            return None;
        }
        let capacity_bytes = kind.get_capacity_bytes(self.config.flow_credit_bytes);
        let window = self.channels.get_link_mut(flow.peer).get_window(kind);
        if window.is_uncongested(capacity_bytes, byte_count) {
            return Some(None);
        }
        let sender = Sender::new(self.shard, flow.sender);
        let root = self
            .store
            .get_owners(flow.sender)
            .first()
            .map_or(sender, |&root| Sender::from_component(root));
        let share = Share { flow: (flow.sender, flow.destination), root };
        window.has_room(capacity_bytes, share, byte_count).then_some(Some(share))
    }

    /// The bytes in the queue of `flow`, and how long they have waited.
    pub(crate) fn get_flow_backlog(&mut self, flow: Flow) -> Option<(u64, Duration)> {
        let age = self.channels.backlogs.get_age(&flow, self.now.monotonic)?;
        Some((self.store.get(flow.to_key())?.byte_count, age))
    }

    /// Returns the bytes of `item`. The window counts them divided by `divisor`.
    fn append_flow_item(
        &mut self,
        flow: Flow,
        item: &Item,
        kind: WindowKind,
        share: Option<Share>,
        divisor: u64,
    ) -> u64 {
        self.announce_item(flow.peer, item);
        let body_bytes: u64 = item.iter_bodies().map(|body| u64::from(body.byte_count)).sum();
        let byte_count = get_item_bytes(item).saturating_sub(body_bytes);
        let capacity = (kind, kind.get_capacity_bytes(self.config.flow_credit_bytes));
        self.channels.get_link_mut(flow.peer).reserve_bytes(
            capacity,
            share,
            byte_count.div_ceil(divisor),
        );
        self.append_item(flow.peer, item, flow.precedes_proof().then_some(flow.sender));
        if let Some(message) = item.get_message() {
            self.await_remote_charge(flow.peer, message);
        }
        byte_count
    }

    pub(super) fn queue_item(&mut self, flow: Flow, item: Item) {
        let queue = self.store.get_slot(flow.to_key()).get_or_insert_default();
        let index = push_index(&mut queue.items);
        queue.byte_count += get_item_bytes(&item);
        let exceeds_credit = queue.byte_count > self.config.flow_credit_bytes;
        if let Some(charge) = find_item_charge(&item) {
            self.add_charge(charge);
        }
        if exceeds_credit {
            self.record_long_flow(flow.to_key(), item.get_message());
        }
        if flow.is_foreground_item(&item) {
            self.record_queued_item(flow, item.get_message());
        }
        self.store.insert(flow.to_item_key(index), item);
        self.add_to_backlog(flow, 1);
    }

    fn add_to_backlog(&mut self, flow: Flow, item_count: u64) {
        let get_owners = || self.store.get_owners(flow.sender);
        self.channels.backlogs.add_items(flow, item_count, self.now.monotonic, get_owners);
        self.schedule_flow_turn(flow.peer);
    }

    fn has_room_for_queued_items(&mut self, peer: ShardId) -> bool {
        let window = self.channels.get_link_mut(peer).get_window(WindowKind::Queued);
        window.get_used_bytes()
            < WindowKind::Queued.get_capacity_bytes(self.config.flow_credit_bytes)
    }

    pub(super) fn schedule_flow_turn(&mut self, peer: ShardId) {
        if self.channels.backlogs.has_peer(peer)
            && self.has_room_for_queued_items(peer)
            && !self.channels.ready_peers.contains(&peer)
        {
            self.channels.ready_peers.push_back(peer);
            self.wake_task(Task::for_shard(TaskKind::FlowQueues, WorkClass::Foreground));
        }
    }

    pub(crate) fn count_queued_items(&self) -> u64 {
        self.channels.backlogs.get_item_count()
    }

    /// A step that has raised the number of queued items from `previous_count` moves twice as many.
    /// The queues' own task has only one share of the time, however many senders fill them.
    pub(crate) fn offset_queued_items(&mut self, previous_count: u64) {
        let added_count = self.count_queued_items().saturating_sub(previous_count);
        if added_count > 0 {
            self.move_queued_items(previous_count.saturating_sub(added_count));
        }
    }

    pub(crate) fn run_flow_step(&mut self) -> TaskState {
        self.move_queued_items(0);
        TaskState::from_readiness(!self.channels.ready_peers.is_empty())
    }

    /// Moves queued items into the channels that have room, until at most `remaining_count` are left.
    fn move_queued_items(&mut self, remaining_count: u64) {
        while let Some(peer) = self.channels.ready_peers.pop_front() {
            let flow = self.channels.backlogs.select_flow(peer).expect("ready peer has a backlog");
            let mut moved_bytes = 0;
            while moved_bytes < TURN_BYTES
                && self.channels.backlogs.has_flow(&flow)
                && self.has_room_for_queued_items(peer)
            {
                moved_bytes += self.move_queued_item(flow);
            }
            self.schedule_flow_turn(peer);
            if self.count_queued_items() <= remaining_count || !self.has_step_budget() {
                break;
            }
        }
    }

    /// Sends the head of the queue, or a chunk that it needs. Returns the bytes that this took.
    fn move_queued_item(&mut self, flow: Flow) -> u64 {
        let index = self.store.get(flow.to_key()).expect("a backlog has a row").items.start;
        let head =
            self.store.get_slot(flow.to_item_key(index)).take().expect("flow queue is dense");
        if let Item::TrailerMarker(id) = head {
            self.release_trailer(flow.peer, id);
            self.remove_queue_head(flow, &head);
            return ITEM_BYTES;
        }
        let chunk = self.take_missing_chunk(flow.peer, &head);
        let body_bytes: u64 = head.iter_bodies().map(|body| u64::from(body.byte_count)).sum();
        let (item, batch_bytes) = match (&chunk, &head) {
            (Some(chunk), _) => (chunk, body_bytes / BODY_CREDIT_COUNT),
            (None, Item::Decrement(_)) => (&head, MIN_DECREMENTS_PER_CREDIT * ITEM_BYTES),
            (None, _) => (&head, 0),
        };
        let divisor = (batch_bytes / self.config.flow_credit_bytes.max(1)).max(1);
        let byte_count = self.append_flow_item(flow, item, WindowKind::Queued, None, divisor);
        self.channels.backlogs.charge_sender(flow, byte_count);
        match chunk {
            Some(_) => *self.store.get_slot(flow.to_item_key(index)) = Some(head),
            None => self.remove_queue_head(flow, &head),
        }
        byte_count
    }

    fn remove_queue_head(&mut self, flow: Flow, head: &Item) {
        let queue = self.store.get_mut(flow.to_key()).expect("a backlog has a row");
        queue.byte_count = queue.byte_count.saturating_sub(get_item_bytes(head));
        let index = queue.items.next().expect("stored flow queue is not empty");
        let remaining_count = queue.items.end - queue.items.start;
        self.store.delete(flow.to_item_key(index));
        if remaining_count == 0 {
            self.store.delete(flow.to_key());
            self.resume_waiting_sweep(flow.sender);
        }
        self.channels.backlogs.remove_item(flow);
        let (is_foreground, now) = (flow.is_foreground_item(head), self.now.monotonic);
        let stalls = &mut self.admission.stalls;
        self.admission.flow_loads.remove_item(flow, is_foreground, remaining_count, now, stalls);
        if let Some(charge) = find_item_charge(head) {
            self.remove_charge(charge);
        }
    }

    /// How long the newest backlog of the decrements of `sender` has existed.
    pub(crate) fn find_decrement_backlog_age(&self, sender: HolderId) -> Option<Duration> {
        let backlogs = &self.channels.backlogs;
        let flows = backlogs
            .iter_sender_flows(sender)
            .filter(|flow| flow.destination == Destination::Decrements);
        flows.filter_map(|flow| backlogs.get_age(&flow, self.now.monotonic)).min()
    }

    /// Finds a peer for which `sender` has queued items that its termination proof must follow. An
    /// acknowledgement from that peer follows the last of them.
    pub(crate) fn find_backlogged_peer(&self, sender: HolderId) -> Option<ShardId> {
        let mut flows = self.channels.backlogs.iter_sender_flows(sender);
        Some(flows.find(|flow| flow.precedes_proof())?.peer)
    }
}
