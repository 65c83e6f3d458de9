//! Serves the messages and subscribers of settled promises, in tasks that have an owner.
//!
//! A promise first gets one bounded turn, in the order in which its owner settled it. The owner is
//! the component or sweep that did so, or the shard for an outcome from a peer. Whatever remains is a
//! *fan-out*, which has a task of its own and so delays no later settlement.
//!
//! Only the set of queued promises is stored. A new leader gives each another first turn.

use std::collections::VecDeque;

use rustc_hash::{FxHashMap, FxHashSet};
use vatwork_abi::{Reason, Rejection};

use crate::{
    Kernel,
    identity::{HolderId, Identity, PromiseId, Sender},
    quota::get_message_charge,
    scheduler::{Task, TaskKind, TaskState, WorkClass},
    storage::{
        KeyRange,
        rows::{Promise, Subscriber},
        schema::{ChargeKey, PipelinedKey, SettlementKey, SubscriberKey},
    },
    tuning::{STEP_BYTES, STEP_TIME_NS},
};

const STEP_COST_NS: u64 = 1000;
/// The most messages and subscribers that a promise's first turn serves.
const FIRST_TURN_STEP_COUNT: usize = 128;
/// A fan-out reads this many subscribers with one scan.
const PREFETCHED_SUBSCRIBER_COUNT: u64 = 128;

struct Settlement {
    promise: PromiseId,
    /// The key of its row.
    index: u64,
    /// The `index` of the settlement that began its cascade of followers.
    origin: u64,
    /// The subscribers before this index have been read.
    prefetched_end: u64,
}

#[derive(Default)]
pub struct Settlements {
    /// No queue is empty.
    queues: FxHashMap<Task, VecDeque<Settlement>>,
    next_index: u64,
    /// The settlements before this index were queued by an earlier leader, for unknown owners.
    inherited_end: u64,
    /// The `origin` of the settlement that is being served.
    running_origin: Option<u64>,
    /// The fulfilled promises that have messages to forward.
    forwarding_promises: FxHashSet<PromiseId>,
}

impl Settlements {
    /// Every settlement that is queued now has an origin below this.
    pub fn get_origin_end(&self) -> u64 {
        self.next_index
    }

    pub fn has_first_turns(&self, owner: HolderId) -> bool {
        !self.queues.is_empty() && self.queues.contains_key(&get_first_turn_task(owner))
    }

    fn pop_settlement(&mut self, task: Task) -> Option<Settlement> {
        let queue = self.queues.get_mut(&task)?;
        let settlement = queue.pop_front();
        if queue.is_empty() {
            self.queues.remove(&task);
        }
        self.running_origin = settlement.as_ref().map(|settlement| settlement.origin);
        settlement
    }
}

fn get_first_turn_task(owner: HolderId) -> Task {
    Task::new(TaskKind::Settlements, owner, WorkClass::Foreground)
}

/// The component whose upgrade rejected `promise`.
fn find_upgraded_component(promise: &Promise) -> Option<Identity> {
    match promise.outcome {
        Some(Err(Rejection { reason: Reason::Upgraded { component, .. }, .. })) => Some(component),
        _ => None,
    }
}

impl Kernel {
    pub(crate) fn load_settlements(&mut self) {
        for key @ SettlementKey(index) in self.store.load_table() {
            let promise = *self.store.get(key).expect("settlement was just loaded");
            self.settlements.next_index = index;
            self.register_settlement(HolderId::KERNEL, promise);
            self.record_late_addition(promise);
        }
        self.settlements.inherited_end = self.settlements.next_index;
    }

    /// Does nothing if `promise` is already queued.
    pub(super) fn queue_settlement(&mut self, promise: PromiseId) {
        let row = self.get_promise_mut(promise);
        if !std::mem::replace(&mut row.is_queued, true) {
            row.reference_count += 1;
            self.store.insert(SettlementKey(self.settlements.next_index), promise);
            self.register_settlement(self.channels.get_producer(), promise);
        }
    }

    fn register_settlement(&mut self, owner: HolderId, promise: PromiseId) {
        let index = self.settlements.next_index;
        self.settlements.next_index += 1;
        let origin = self.settlements.running_origin.unwrap_or(index);
        self.raise_settlement_barrier(promise, origin);
        self.track_forwarding(promise);
        let settlement = Settlement { promise, index, origin, prefetched_end: 0 };
        self.push_settlement(get_first_turn_task(owner), settlement);
    }

    /// The queued `promise` may have gained a message or a follower after it settled.
    pub(super) fn record_late_addition(&mut self, promise: PromiseId) {
        self.track_forwarding(promise);
        self.alarms.settlement_barrier.record_unknown_followers(promise);
    }

    fn track_forwarding(&mut self, promise: PromiseId) {
        let row = self.store.get_promise(promise);
        let promises = &mut self.settlements.forwarding_promises;
        if matches!(row.outcome, Some(Ok(_))) && !row.messages.is_empty() {
            promises.insert(promise);
        } else if promises.remove(&promise) && promises.is_empty() {
            self.resume_waiting_sweeps();
        }
    }

    fn push_settlement(&mut self, task: Task, settlement: Settlement) {
        let queue = self.settlements.queues.entry(task).or_default();
        queue.push_back(settlement);
        if queue.len() == 1 {
            self.wake_task(task);
        }
    }

    /// Whether a result or a message of `component` may still be in a settlement. Its waiting sweep
    /// is resumed when that changes.
    pub(crate) fn has_queued_results(&mut self, component: HolderId) -> bool {
        let Settlements { queues, forwarding_promises, inherited_end, .. } = &self.settlements;
        let fan_out = Task::new(TaskKind::FanOut, component, WorkClass::Foreground);
        // A component is charged for each of its messages that waits for a promise.
        let charge_key = ChargeKey(Sender { shard: self.shard, holder: component });
        self.settlements.has_first_turns(component)
            || queues.contains_key(&fan_out)
            || self.alarms.settlement_barrier.find_oldest_origin(*inherited_end).is_some()
            || (!forwarding_promises.is_empty() && self.store.get(charge_key).is_some())
    }

    /// Runs the first turns of the promises that the running task has settled. `budget_ns` is in
    /// estimated cost, so that a preemption cannot reorder a commit's messages.
    pub(crate) fn run_settlements(&mut self, budget_ns: u64) {
        if self.settlements.queues.is_empty() {
            return;
        }
        let task = get_first_turn_task(self.channels.get_producer());
        let cost_limit = self.store.get_cost_ns() + budget_ns;
        while self.store.get_cost_ns() < cost_limit
            && let Some(settlement) = self.settlements.pop_settlement(task)
        {
            let byte_limit = self.store.get_copied_bytes() + STEP_BYTES;
            let has_more = (0..FIRST_TURN_STEP_COUNT).all(|_| {
                self.store.get_copied_bytes() >= byte_limit
                    || self.serve_next_dependent(settlement.promise)
            });
            self.end_turn(task, settlement, has_more);
        }
    }

    pub(crate) fn run_settlement_step(&mut self, owner: HolderId) -> TaskState {
        self.run_settlements(STEP_TIME_NS);
        TaskState::from_readiness(self.settlements.has_first_turns(owner))
    }

    pub(crate) fn run_fan_out_step(&mut self, task: Task) -> TaskState {
        match task.class {
            WorkClass::Retry => self.run_feeder_step(|kernel| kernel.advance_fan_out(task)),
            _ => self.advance_fan_out(task),
        }
    }

    fn advance_fan_out(&mut self, task: Task) -> TaskState {
        let Some(first) = self.settlements.queues.get(&task).and_then(VecDeque::front) else {
            return TaskState::Idle;
        };
        let owner = Identity::Component(task.owner.to_component(self.shard));
        let is_paced =
            find_upgraded_component(self.store.get_promise(first.promise)) == Some(owner);
        let max_count = match is_paced.then(|| self.get_rejection_credit(task.owner)) {
            Some(Err(recount_time)) => return TaskState::IdleUntil(recount_time),
            Some(Ok(credit)) => credit,
            None => u64::MAX,
        };
        let mut settlement = self.settlements.pop_settlement(task).expect("queue is not empty");
        let (mut served_count, mut has_more) = (0, true);
        while has_more && served_count < max_count && (served_count == 0 || self.has_step_budget())
        {
            self.prefetch_subscribers(&mut settlement);
            has_more = self.serve_next_dependent(settlement.promise);
            served_count += u64::from(has_more);
        }
        self.end_turn(task, settlement, has_more);
        self.run_settlements(STEP_TIME_NS);
        if is_paced {
            self.record_rejections(task.owner, served_count);
        }
        TaskState::from_readiness(self.settlements.queues.contains_key(&task))
    }

    fn end_turn(&mut self, task: Task, settlement: Settlement, has_more: bool) {
        let promise = settlement.promise;
        let is_inherited = settlement.origin < self.settlements.inherited_end;
        self.settlements.running_origin = None;
        self.track_forwarding(promise);
        if has_more {
            let row = self.store.get_promise(promise);
            let owner =
                row.creator.filter(|_| task.owner == HolderId::KERNEL).unwrap_or(task.owner);
            let is_retry = find_upgraded_component(row).is_some();
            let class = if is_retry { WorkClass::Retry } else { WorkClass::Foreground };
            let fan_out = Task::new(TaskKind::FanOut, owner, class);
            match fan_out == task {
                true => self.settlements.queues.entry(task).or_default().push_back(settlement),
                false => self.push_settlement(fan_out, settlement),
            }
        } else {
            self.get_promise_mut(promise).is_queued = false;
            self.store.delete(SettlementKey(settlement.index));
            self.lower_settlement_barrier(promise);
            self.adjust_promise(promise, -1);
        }
        if is_inherited || !self.settlements.queues.contains_key(&task) {
            self.resume_waiting_sweeps();
        }
    }

    /// Returns whether there was a message or a subscriber to serve.
    fn serve_next_dependent(&mut self, promise: PromiseId) -> bool {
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

    fn prefetch_subscribers(&mut self, settlement: &mut Settlement) {
        let promise = settlement.promise;
        let Promise { subscribers, messages, .. } = self.store.get_promise(promise);
        let start = subscribers.start;
        if start < settlement.prefetched_end || subscribers.is_empty() || !messages.is_empty() {
            return;
        }
        let end = subscribers.end.min(start + PREFETCHED_SUBSCRIBER_COUNT);
        settlement.prefetched_end = end;
        let mut range = KeyRange::from_bounds::<SubscriberKey>((promise, start), (promise, end));
        for (key, row) in self.store.scan_page::<SubscriberKey>(&mut range, usize::MAX) {
            self.store.cache_scanned_row(&key, &row);
        }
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
