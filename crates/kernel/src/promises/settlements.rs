//! The queue of settled promises that have messages to forward or subscribers to notify.

use crate::{
    Kernel,
    identity::PromiseId,
    quota::get_message_charge,
    storage::{
        KeyRange,
        rows::{Subscriber, pop_reusable_index, push_index},
        schema::{PipelinedKey, SettlementKey, SubscriberKey},
    },
};

const STEP_COST_NS: u64 = 1000;
/// Messages and subscribers of one promise served before the next promise gets a turn.
const STEPS_PER_TURN: usize = 128;
/// A turn also ends with the step whose copies reach this size.
const BYTES_PER_TURN: u64 = 256 << 10;

impl Kernel {
    pub(super) fn queue_settlement(&mut self, promise: PromiseId) {
        let row = self.get_promise_mut(promise);
        if !std::mem::replace(&mut row.is_queued, true) {
            row.reference_count += 1;
            let index = push_index(&mut self.store.get_header_mut().settlements);
            self.store.insert(SettlementKey(index), promise);
            self.settlement_count += 1;
        }
    }

    /// `budget_ns` is in estimated cost, so that a preemption cannot reorder a commit's messages.
    pub(crate) fn run_settlements(&mut self, budget_ns: u64) {
        let cost_limit = self.store.get_cost_ns() + budget_ns;
        while self.settlement_count > 0 && self.store.get_cost_ns() < cost_limit {
            let index = pop_reusable_index(&mut self.store.get_header_mut().settlements);
            let promise = index.and_then(|index| self.store.remove(SettlementKey(index)));
            let promise = promise.expect("settlement queue is dense");
            self.settlement_count -= 1;
            let waiting_count = self.settlement_count;
            let byte_limit = self.store.get_copied_bytes() + BYTES_PER_TURN;
            let has_more = (0..STEPS_PER_TURN).all(|_| {
                self.store.get_copied_bytes() >= byte_limit || self.run_settlement_step(promise)
            });
            self.get_promise_mut(promise).is_queued = false;
            if has_more {
                self.queue_settlement(promise);
            }
            self.adjust_promise(promise, -1);
            self.alarms.settlement_barrier.record_turn(waiting_count..self.settlement_count);
        }
    }

    /// Returns whether there was a message or a subscriber to serve.
    fn run_settlement_step(&mut self, promise: PromiseId) -> bool {
        self.store.add_cost(STEP_COST_NS);
        if let Some(index) = self.get_promise_mut(promise).messages.next() {
            let message = self.store.remove(PipelinedKey(promise, index));
            let message = message.expect("message queue is dense");
            self.remove_charge(get_message_charge(&message));
            self.store.count_copy(message.arguments.estimate_size());
            self.forward_message(promise, message);
            return true;
        }
        let Some(subscriber) = self.pop_subscriber(promise) else { return false };
        self.notify_subscriber(promise, subscriber);
        true
    }

    pub(super) fn pop_subscriber(&mut self, promise: PromiseId) -> Option<Subscriber> {
        let row = self.get_promise_mut(promise);
        let (index, end) = (row.subscribers.next()?, row.subscribers.end);
        let subscriber = match index {
            0 => row.first_subscriber.take(),
            _ => self.store.remove(SubscriberKey(promise, index)),
        };
        if subscriber.is_some() || index + 1 == end {
            return subscriber;
        }
        let mut range = KeyRange::from_bounds::<SubscriberKey>((promise, index), (promise, end));
        let next = self.store.scan_page::<SubscriberKey>(&mut range, 1).pop();
        self.get_promise_mut(promise).subscribers.start = next.map_or(end, |(key, _)| key.1);
        self.pop_subscriber(promise)
    }
}
