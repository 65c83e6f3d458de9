//! Keeps each sender's messages in order while fulfilled promises forward them over several steps.
//!
//! A sender's *backlog* lists the fulfilled promises that still hold its messages, in the order of their
//! fulfilment. Only the first may forward them. A new message of that sender that may have the same target
//! component joins the backlog as the only message of a fresh promise, so timers, proofs, quotas and failovers
//! treat it like the others.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use vatwork_abi::Value;
use vatwork_types::ComponentId;

use super::MAX_FORWARD_COUNT;
use crate::{
    Kernel,
    channels::Sink,
    identity::{Identity, Message, PromiseId, Sender},
    ordering::{exits::Dependent, locations::Location},
    quota::get_message_charge,
    storage::{
        KeyRange,
        rows::{Promise, QueueBounds, SenderEnds, push_index},
        schema::{PipelinedKey, PipelinedSendersKey, PromiseKey},
    },
};

/// A promise that has received more messages than this has a row in `pipelined_senders`.
const MAX_UNINDEXED_MESSAGE_COUNT: u64 = 16;
/// A message that would join a backlog first forwards this many, so no sender can make one grow.
const FORWARDED_COUNT_PER_SEND: usize = 2;
const REMOVAL_PAGE_LENGTH: usize = 128;
const COUNT_PAGE_LENGTH: u64 = 128;

/// A queue has `message_count` messages before the index `end`.
#[derive(Default)]
struct CountedPrefix {
    end: u64,
    message_count: u64,
}

/// Volatile: a new leader derives it from the queued settlements.
#[derive(Default)]
pub struct Forwarding {
    /// No backlog is empty.
    backlogs: FxHashMap<Sender, VecDeque<PromiseId>>,
    /// For each element of a backlog, one past the index of the sender's last message there.
    message_ends: FxHashMap<(Sender, PromiseId), u64>,
    /// How many elements of a backlog forward to each component. `None` may be any. No count is 0.
    target_counts: FxHashMap<(Sender, Option<ComponentId>), usize>,
    /// What [`Kernel::count_queued_messages`] has read of each queue. No count is 0.
    counted_prefixes: FxHashMap<PromiseId, CountedPrefix>,
    /// The index up to which a sender's messages have been removed from the queue of an unsettled promise.
    removal_cursors: FxHashMap<(Sender, PromiseId), u64>,
}

impl Forwarding {
    /// Whether `promise` is in the backlog of `sender`.
    pub(super) fn has_messages(&self, sender: Sender, promise: PromiseId) -> bool {
        self.message_ends.contains_key(&(sender, promise))
    }

    pub fn get_first_promise(&self, sender: Sender) -> Option<PromiseId> {
        self.backlogs.get(&sender)?.front().copied()
    }
}

/// The value of `promise`, if that is a single reference or promise.
pub(super) fn get_forwarding_slot(promise: &Promise) -> Option<Identity> {
    promise.outcome.as_ref()?.as_ref().ok()?.as_slot().copied()
}

impl Kernel {
    /// Returns the first promise of the sender's backlog, if `message` has to follow any of them.
    fn find_preceding_promise(&mut self, message: &Message) -> Option<PromiseId> {
        let first = self.forwarding.get_first_promise(message.sender)?;
        let mut target = message.target;
        for _ in 0..MAX_FORWARD_COUNT {
            let row = target.as_promise().map(|promise| self.store.get_promise(promise));
            let Some(next) = row.and_then(get_forwarding_slot) else { break };
            target = next;
        }
        let counts = &self.forwarding.target_counts;
        let mut keys = [None, target.get_component()].into_iter();
        keys.any(|component| counts.contains_key(&(message.sender, component))).then_some(first)
    }

    /// Returns `message` if its sender has no backlog that it has to follow, and one step can forward it.
    pub(crate) fn queue_behind_backlog(&mut self, message: Box<Message>) -> Option<Box<Message>> {
        for _ in 0..FORWARDED_COUNT_PER_SEND {
            if self.find_long_chain(message.sender, message.target, None).is_some() {
                break;
            }
            let Some(first) = self.find_preceding_promise(&message) else {
                return Some(message);
            };
            self.forward_next_message(first);
        }
        let promise = self.names.allocate_promise(self.shard);
        let (target, row) = (message.target, Promise { reference_count: 1, ..Promise::default() });
        self.store.insert(PromiseKey(promise), row);
        self.append_message(promise, message);
        self.retain_identity(&target);
        self.settle_promise(promise, Ok(Value::from_slot(target)));
        self.adjust_promise(promise, -1);
        None
    }

    /// Holds `message` until its target, `promise`, is settled.
    pub(crate) fn pipeline_message(&mut self, promise: PromiseId, mut message: Box<Message>) {
        let row = self.store.get_promise(promise);
        // A rejection is copied for each message, so it needs the budget of the settlement queue.
        if !matches!(row.outcome, Some(Ok(_))) {
            self.report_message_location(&mut message, Location::WaitsFor(promise));
            self.append_message(promise, message);
            return self.request_outcome(promise, true);
        }
        match self.forwarding.message_ends.get_mut(&(message.sender, promise)) {
            Some(end) => {
                *end = row.messages.end + 1;
                self.append_message(promise, message);
            }
            None => self.forward_message(promise, message),
        }
    }

    fn append_message(&mut self, promise: PromiseId, message: Box<Message>) {
        let end = self.store.get_promise(promise).messages.end + 1;
        if end > MAX_UNINDEXED_MESSAGE_COUNT {
            let key = PipelinedSendersKey(promise);
            let stored_ends = self.store.get_slot(key.clone()).take();
            let mut ends = stored_ends.unwrap_or_else(|| self.read_sender_ends(promise));
            ends.insert(message.sender, end);
            *self.store.get_slot(key) = Some(ends);
        }
        let index = push_index(&mut self.get_promise_mut(promise).messages);
        self.add_charge(get_message_charge(&message));
        self.add_dependent(message.sender, promise, Dependent::Message(index));
        self.check_message_credit(Sink::Promise(promise), &message);
        self.store.insert(PipelinedKey(promise, index), message);
    }

    fn read_sender_ends(&mut self, promise: PromiseId) -> SenderEnds {
        let mut ends = SenderEnds::new();
        for index in self.store.get_promise(promise).messages.clone() {
            let message = self.store.get(PipelinedKey(promise, index));
            ends.extend(message.map(|message| (message.sender, index + 1)));
        }
        ends
    }

    /// Adds the settled `promise` to the backlog of each sender that it has messages to forward for.
    pub(super) fn begin_forwarding(&mut self, promise: PromiseId) {
        self.forwarding.removal_cursors.retain(|key, _| key.1 != promise);
        let row = self.store.get_promise(promise);
        if row.messages.is_empty() || !matches!(row.outcome, Some(Ok(_))) {
            return;
        }
        let messages = row.messages.clone();
        let component = get_forwarding_slot(row).and_then(|slot| slot.get_component());
        let stored_ends = (messages.end > MAX_UNINDEXED_MESSAGE_COUNT)
            .then(|| self.store.get(PipelinedSendersKey(promise)).cloned());
        let ends = stored_ends.flatten().unwrap_or_else(|| self.read_sender_ends(promise));
        for (sender, end) in ends.into_iter().filter(|(_, end)| *end > messages.start) {
            self.forwarding.backlogs.entry(sender).or_default().push_back(promise);
            self.forwarding.message_ends.insert((sender, promise), end);
            *self.forwarding.target_counts.entry((sender, component)).or_default() += 1;
        }
    }

    /// Forwards the first message of the settled `promise`, or else one that has to precede it.
    pub(crate) fn forward_next_message(&mut self, mut promise: PromiseId) {
        loop {
            let index = self.store.get_promise(promise).messages.start;
            let message = self.store.get(PipelinedKey(promise, index));
            let sender = message.expect("a queue begins with a message").sender;
            let is_ordered = self.forwarding.message_ends.contains_key(&(sender, promise));
            match self.forwarding.get_first_promise(sender) {
                Some(first) if is_ordered && first != promise => promise = first,
                _ => break,
            }
        }
        if self.advance_queued_message(promise) {
            return;
        }
        let index = self.store.get_promise(promise).messages.start;
        let message = self.pop_queued_message(promise);
        let Some(message) = self.divert_message(message) else { return };
        let sender = message.sender;
        match message.target == Identity::Promise(promise) {
            true => self.forward_message(promise, message),
            false => self.route_message(message),
        }
        self.remove_dependent(sender, promise, Dependent::Message(index));
    }

    /// Reads one more page of the queue of the unsettled `promise`, and removes the messages of `sender`, whose last one
    /// precedes the index `end`. Also returns whether that was the last page.
    pub(crate) fn take_pipelined_messages(
        &mut self,
        promise: PromiseId,
        sender: Sender,
        end: u64,
    ) -> (Vec<Message>, bool) {
        let cursor = self.forwarding.removal_cursors.remove(&(sender, promise)).unwrap_or(0);
        let start = self.store.get_promise(promise).messages.start.max(cursor).min(end);
        let page_end = end.min(start + REMOVAL_PAGE_LENGTH as u64);
        let mut range =
            KeyRange::from_bounds::<PipelinedKey>((promise, start), (promise, page_end));
        let page = self.store.scan_bounded_page::<PipelinedKey>(&mut range, REMOVAL_PAGE_LENGTH);
        let cursor = match range.is_empty() {
            true => page_end,
            false => page.last().map_or(start + 1, |(key, _)| key.1 + 1),
        };
        let mut messages = Vec::new();
        for (key @ PipelinedKey(_, index), message) in page {
            if message.sender == sender {
                self.store.delete(key);
                self.record_removed_message(promise, index, &message);
                messages.push(*message);
            }
        }
        if cursor < end {
            self.forwarding.removal_cursors.insert((sender, promise), cursor);
        }
        (messages, cursor >= end)
    }

    /// The row of `message`, at `index` in the queue of `promise`, has been deleted. Unless it was the first, that leaves
    /// a gap, and `promise` must be unsettled.
    fn record_removed_message(&mut self, promise: PromiseId, index: u64, message: &Message) {
        self.remove_charge(get_message_charge(message));
        self.store.count_copy(message.arguments.estimate_size());
        if let Some(prefix) = self.forwarding.counted_prefixes.get_mut(&promise)
            && index < prefix.end
        {
            prefix.message_count -= 1;
            if prefix.message_count == 0 {
                self.forwarding.counted_prefixes.remove(&promise);
            }
        }
        let mut messages = self.store.get_promise(promise).messages.clone();
        let is_indexed = messages.end > MAX_UNINDEXED_MESSAGE_COUNT;
        if index == messages.start {
            messages.start = self.find_queued_index(promise, index + 1..messages.end);
            self.get_promise_mut(promise).messages.start = messages.start;
            if messages.is_empty() && is_indexed {
                self.store.delete(PipelinedSendersKey(promise));
            }
        } else if is_indexed
            && let Some(ends) = self.store.get_mut(PipelinedSendersKey(promise))
            && ends.get(&message.sender) == Some(&(index + 1))
        {
            ends.remove(&message.sender);
        }
    }

    /// Counts the messages of `promise`, without the gaps, up to `max_count`. A leader reads each message once at most.
    pub(crate) fn count_queued_messages(&mut self, promise: PromiseId, max_count: u64) -> u64 {
        let messages = self.store.get_promise(promise).messages.clone();
        let mut prefix = self.forwarding.counted_prefixes.remove(&promise).unwrap_or_default();
        let start = messages.start.max(prefix.end);
        let mut range =
            KeyRange::from_bounds::<PipelinedKey>((promise, start), (promise, messages.end));
        while prefix.message_count < max_count && !range.is_empty() {
            let page_length = COUNT_PAGE_LENGTH.min(max_count - prefix.message_count) as usize;
            for (key, _) in self.store.scan_page::<PipelinedKey>(&mut range, page_length) {
                prefix.end = key.1 + 1;
                prefix.message_count += 1;
            }
        }
        let message_count = prefix.message_count;
        if message_count > 0 {
            self.forwarding.counted_prefixes.insert(promise, prefix);
        }
        message_count
    }

    /// The first of `indexes` at which `promise` has a message, or else their end.
    fn find_queued_index(&mut self, promise: PromiseId, indexes: QueueBounds) -> u64 {
        if indexes.is_empty() || self.store.get(PipelinedKey(promise, indexes.start)).is_some() {
            return indexes.start;
        }
        let (start, end) = ((promise, indexes.start), (promise, indexes.end));
        let mut range = KeyRange::from_bounds::<PipelinedKey>(start, end);
        let next = self.store.scan_page::<PipelinedKey>(&mut range, 1).pop();
        next.map_or(indexes.end, |(key, _)| key.1)
    }

    fn pop_queued_message(&mut self, promise: PromiseId) -> Box<Message> {
        let index = self.store.get_promise(promise).messages.start;
        let message = self.store.remove(PipelinedKey(promise, index));
        let message = message.expect("a queue begins with a message");
        self.record_removed_message(promise, index, &message);
        let (sender, Forwarding { backlogs, message_ends, target_counts, .. }) =
            (message.sender, &mut self.forwarding);
        if message_ends.get(&(sender, promise)) == Some(&(index + 1)) {
            message_ends.remove(&(sender, promise));
            let slot = get_forwarding_slot(self.store.get_promise(promise));
            let key = (sender, slot.and_then(|slot| slot.get_component()));
            match target_counts.get_mut(&key).expect("promise is counted") {
                1 => _ = target_counts.remove(&key),
                count => *count -= 1,
            }
            let backlog = backlogs.get_mut(&sender).expect("promise is in a backlog");
            backlog.pop_front();
            if backlog.is_empty() {
                backlogs.remove(&sender);
                self.resume_waiting_sweep(sender.to_holder(self.shard));
            }
        }
        message
    }
}
