//! Charges each component for the rows that it causes outside its own tables: its undelivered
//! messages and events, and the outcomes and followers of the promises that it created.
//!
//! The shard that stores such rows keeps their exact total for each component. Only whole units of
//! that total are added to the component's usage, through the channel if it is in another shard, so
//! a short queue causes no write and no traffic. See `journal/design/storage-quota.md`.

pub mod disk_limits;
pub mod payers;
pub mod waits;

use serde::Serialize;
use vatwork_abi::{Outcome, Value};
use vatwork_types::{ShardId, session::CommandId};

use crate::{
    Kernel,
    channels::frame::Item,
    identity::{HolderId, Identity, Message, Resolver, Sender, iter_outcome_slots},
    promises::get_outcome_bytes,
    references::bodies::{BodySlot, iter_outcome_bodies, measure_value},
    storage::{
        rows::{CommandResult, CommandState, Event, StoredDeadLetter, adjust_count},
        schema::ChargeKey,
    },
};

/// The charge for the key and the fixed fields of a row, and for each slot of a value.
pub const ROW_BYTES: u64 = 64;
/// An import has an entry, a reverse entry and a count.
pub const IMPORT_BYTES: u64 = 3 * ROW_BYTES;
/// A spawner is charged this for the rows of each component that has yet to start.
pub const SPAWN_BYTES: u64 = 1024;
/// The charge for each result of a session, pending or not. It covers as much of its key and outcome.
pub const RESULT_BYTES: u64 = 256;
const REPORT_UNIT_BYTES: u64 = 64 << 10;
/// An outcome up to this size is covered by the charge for whatever holds its promise.
const MAX_UNCHARGED_OUTCOME_BYTES: u64 = 512;
/// A session is not charged for a smaller row, because the limits of queues bound their number.
const MIN_SESSION_CHARGE_BYTES: u64 = 4096;

/// Who is charged for a row, and how many bytes.
pub type Charge = (Sender, u64);

/// Each use of a shared body is charged in full, so no charge depends on what others hold.
pub fn get_value_bytes<N: BodySlot>(value: &Value<N>) -> u64 {
    let (body_bytes, slot_count) = measure_value(value);
    body_bytes as u64 + ROW_BYTES * slot_count as u64
}

pub fn get_message_charge(message: &Message) -> Charge {
    let header_bytes = 2 * ROW_BYTES + message.method.len() as u64;
    (message.sender, header_bytes + get_value_bytes(&message.arguments))
}

/// The charge for an item while it is in a flow queue.
pub fn find_item_charge(item: &Item) -> Option<Charge> {
    match item {
        Item::StreamEvent(_, event) => {
            Some((Sender::from_component(event.component), 2 * ROW_BYTES + event.body.len() as u64))
        }
        _ => item.get_message().map(get_message_charge),
    }
}

/// `owner` keeps the letter. The watcher of a notification is still part of its state.
pub fn get_dead_letter_charge(owner: Sender, letter: &StoredDeadLetter) -> Charge {
    let (sender, bytes) = match &letter.event {
        Event::Message(message) => (message.get_letter_payer(), get_message_charge(message).1),
        _ => (owner, ROW_BYTES),
    };
    let min_bytes = if sender.holder.is_session() { MIN_SESSION_CHARGE_BYTES } else { 0 };
    (sender, (bytes + letter.summary.cause.len() as u64).max(min_bytes))
}

/// An outcome that holds a promise is charged in full, because it can be its own only holder.
pub fn get_outcome_charge(creator: Sender, outcome: &Outcome<Identity>) -> Charge {
    let bytes = get_outcome_bytes(outcome) as u64;
    match iter_outcome_slots(outcome).any(|slot| slot.as_promise().is_some()) {
        true => (creator, ROW_BYTES + bytes),
        false => (creator, bytes.saturating_sub(MAX_UNCHARGED_OUTCOME_BYTES)),
    }
}

/// The encoded size of a session's copy of an outcome.
pub fn get_outcome_size<N: BodySlot + Serialize>(outcome: &Outcome<N>) -> u64 {
    let body_bytes: u64 = iter_outcome_bodies(outcome).map(|body| u64::from(body.byte_count)).sum();
    body_bytes + postcard::experimental::serialized_size(outcome).unwrap_or(0) as u64
}

/// What a result costs beyond [`RESULT_BYTES`]. Its alarm or its subscriber repeats its key.
pub fn get_excess_result_bytes(id: &CommandId, result: &CommandResult) -> u64 {
    let key_bytes = if let CommandId::Key(key) = id { 2 * key.len() as u64 } else { 0 };
    let outcome_bytes = match &result.state {
        CommandState::Settled(outcome) => get_outcome_size(outcome),
        CommandState::SettledWithBodies(outcome) => get_outcome_size(outcome),
        _ => 0,
    };
    (key_bytes + outcome_bytes).saturating_sub(RESULT_BYTES)
}

/// Whether a row that is worth `bytes` counts toward the usage of `holder`.
pub fn is_charged(holder: HolderId, bytes: u64) -> bool {
    bytes >= if holder.is_session() { MIN_SESSION_CHARGE_BYTES } else { 1 }
}

/// A follower has a subscriber row, and keeps the followed promise's row.
pub fn get_follower_charge(resolver: Resolver) -> Charge {
    (resolver.get_creator(), 2 * ROW_BYTES)
}

/// The part of one shard's `total_bytes` that counts toward the usage of `holder`. A session's is
/// rounded up, or a client could leave just under one unit behind with each session that it closes.
pub fn get_reported_bytes(holder: HolderId, total_bytes: u64) -> i64 {
    match holder.is_session() {
        true => total_bytes.next_multiple_of(REPORT_UNIT_BYTES) as i64,
        false => (total_bytes - total_bytes % REPORT_UNIT_BYTES) as i64,
    }
}

impl Kernel {
    pub(crate) fn add_charge(&mut self, (sender, bytes): Charge) {
        self.adjust_charge(sender, bytes as i64);
    }

    pub(crate) fn remove_charge(&mut self, (sender, bytes): Charge) {
        self.adjust_charge(sender, -(bytes as i64));
    }

    fn adjust_charge(&mut self, sender: Sender, delta_bytes: i64) {
        if !is_charged(sender.holder, delta_bytes.unsigned_abs()) {
            return;
        }
        let total_bytes = self.store.get_slot(ChargeKey(sender)).get_or_insert_default();
        let previous_bytes = get_reported_bytes(sender.holder, *total_bytes);
        match sender.holder.is_session() {
            // Format version 1 did not charge for a session's rows.
            true => *total_bytes = total_bytes.saturating_add_signed(delta_bytes),
            false => adjust_count(total_bytes, delta_bytes),
        }
        let reported_delta = get_reported_bytes(sender.holder, *total_bytes) - previous_bytes;
        if *total_bytes == 0 {
            self.store.delete(ChargeKey(sender));
        }
        if reported_delta != 0 {
            self.report_charge(sender, reported_delta);
            if self.find_local_sender(sender).is_none() {
                self.enforce_remote_quota(sender);
            }
        }
    }

    /// Takes a change to the usage of `sender`, or to the next shard on the way there. A move can reorder the changes.
    pub(crate) fn report_charge(&mut self, sender: Sender, delta_bytes: i64) {
        match self.get_sender_location(sender) {
            host if host == self.shard => {
                self.adjust_queued_bytes(sender.to_holder(host), delta_bytes)
            }
            host => self.send_item(host, Item::Charge(sender.to_holder(host), delta_bytes)),
        }
    }

    /// `message` has entered the channel to `peer`. If a session is to be charged for it there, one byte
    /// keeps the session in its client's account until that report has arrived, even if it closes.
    pub(crate) fn await_remote_charge(&mut self, peer: ShardId, message: &Message) {
        if let Some(holder) = self.find_local_sender(message.sender)
            && holder.is_session()
            && is_charged(holder, get_message_charge(message).1)
        {
            self.charge_session_messages(holder, 1);
            self.send_item(peer, Item::ChargeFence(holder));
        }
    }

    fn adjust_queued_bytes(&mut self, component: HolderId, delta_bytes: i64) {
        if component.is_session() {
            return self.charge_session_messages(component, delta_bytes);
        }
        let queued_bytes = &mut self.store.get_usage_mut(component).queued_bytes;
        *queued_bytes += delta_bytes;
        let has_ended = *queued_bytes == 0;
        self.update_tree_storage(component);
        if has_ended {
            self.review_exit_record(component);
        }
    }
}
