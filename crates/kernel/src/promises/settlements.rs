//! Serves the messages and subscribers of settled promises, in tasks that have an owner.
//!
//! A promise first gets one bounded turn, in the order in which its owner settled it. The owner is
//! the component or sweep that did so, or the shard for an outcome from a peer. Whatever remains is a
//! *fan-out*, which has a task of its own and so delays no later settlement.
//!
//! A promise serves its dependents in groups: first those that it had when it settled, then those that were
//! added later. Timers and proofs wait for groups, which no later dependent prolongs. Only the groups are
//! stored. A new leader gives each promise another first turn.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use vatwork_abi::{Reason, Rejection};

use crate::{
    Kernel,
    identity::{HolderId, Identity, PromiseId, Sender},
    ordering::exits::Dependent,
    scheduler::{Task, TaskKind, TaskState, WorkClass},
    storage::{
        KeyRange,
        rows::{DependentGroup, Promise, Subscriber, Subscription},
        schema::{SettlementKey, SubscriberKey},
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
    /// The subscribers before this index have been read.
    prefetched_end: u64,
}

#[derive(Clone, Copy)]
struct QueuedGroup {
    /// The key of its row.
    index: u64,
    /// The `index` of the group that began its cascade of followers.
    origin: u64,
}

#[derive(Default)]
pub struct Settlements {
    /// No queue is empty.
    queues: FxHashMap<Task, VecDeque<Settlement>>,
    /// The groups of each queued promise, in order.
    groups: FxHashMap<PromiseId, VecDeque<QueuedGroup>>,
    /// By decider. No count is 0.
    group_counts: FxHashMap<HolderId, usize>,
    next_index: u64,
    /// A timer may wait for the groups before this index, so they take no more dependents.
    sealed_end: u64,
    /// The `origin` of the group that is being served.
    running_origin: Option<u64>,
    /// Of the outcome that is being passed on. `None` stands for the running task's owner.
    pub(super) current_decider: Option<Sender>,
}

impl Settlements {
    /// Returns a number above the origins of all present dependents, and of no later cascade.
    pub fn seal_origins(&mut self) -> u64 {
        self.sealed_end = self.next_index;
        self.sealed_end
    }

    /// The origin of the running cascade, or else of a new one.
    fn obtain_origin(&mut self) -> u64 {
        self.next_index += 1;
        self.running_origin.unwrap_or(self.next_index - 1)
    }

    pub fn iter_queued_promises(&self) -> impl ExactSizeIterator<Item = PromiseId> {
        self.groups.keys().copied()
    }

    /// Whether the settled `promise` has dependents to serve.
    pub fn is_queued(&self, promise: PromiseId) -> bool {
        self.groups.contains_key(&promise)
    }

    pub fn has_groups(&self, decider: HolderId) -> bool {
        self.group_counts.contains_key(&decider)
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
        settlement
    }
}

fn get_first_turn_task(owner: HolderId) -> Task {
    Task::new(TaskKind::Settlements, owner, WorkClass::Foreground)
}

/// The component whose upgrade rejected `promise`.
pub fn find_upgraded_component(promise: &Promise) -> Option<Identity> {
    match promise.outcome {
        Some(Err(Rejection { reason: Reason::Upgraded { component, .. }, .. })) => Some(component),
        _ => None,
    }
}

impl Kernel {
    pub(crate) fn load_settlements(&mut self) {
        for key @ SettlementKey(index) in self.store.load_table() {
            let group = *self.store.get(key.clone()).expect("group was just loaded");
            // A group that was converted from format version 2 has no ends yet.
            let Promise { messages, subscribers, .. } = self.store.get_promise(group.promise);
            if group.subscriber_end > subscribers.end {
                let (message_end, subscriber_end) = (messages.end, subscribers.end);
                *self.store.get_slot(key) =
                    Some(DependentGroup { message_end, subscriber_end, ..group });
            }
            self.settlements.next_index = index;
            self.register_group(HolderId::KERNEL, group, true);
        }
        self.settlements.seal_origins();
    }

    /// Queues the dependents of a promise that has just settled.
    pub(super) fn queue_settlement(&mut self, promise: PromiseId) {
        let decider = self.get_local_decider();
        let has_unknown_followers = promise.is_monitor || self.is_final_attempt(promise);
        self.add_group(promise, decider, has_unknown_followers);
    }

    /// Queues the newest dependent of a promise that had settled before.
    pub(super) fn queue_late_dependent(&mut self, promise: PromiseId, may_settle_promises: bool) {
        let decider = if may_settle_promises { self.get_local_decider() } else { HolderId::KERNEL };
        let group = self.create_group(promise, decider);
        let Settlements { groups, sealed_end, running_origin, .. } = &self.settlements;
        if let Some(&QueuedGroup { index, origin }) = groups.get(&promise).and_then(VecDeque::back)
            && running_origin.map_or(origin >= *sealed_end, |running| running == origin)
            && let Some(last) = self.store.get_mut(SettlementKey(index))
            && last.decider == decider
        {
            *last = group;
            if may_settle_promises {
                self.alarms.settlement_barrier.record_unknown_followers(index);
            }
        } else {
            self.add_group(promise, decider, may_settle_promises);
        }
    }

    fn create_group(&mut self, promise: PromiseId, decider: HolderId) -> DependentGroup {
        let Promise { messages, subscribers, .. } = self.store.get_promise(promise);
        DependentGroup {
            promise,
            message_end: messages.end,
            subscriber_end: subscribers.end,
            decider,
        }
    }

    fn add_group(&mut self, promise: PromiseId, decider: HolderId, has_unknown_followers: bool) {
        let row = self.get_promise_mut(promise);
        row.reference_count += u64::from(!std::mem::replace(&mut row.is_queued, true));
        let group = self.create_group(promise, decider);
        self.store.insert(SettlementKey(self.settlements.next_index), group);
        self.register_group(self.channels.get_producer(), group, has_unknown_followers);
    }

    fn register_group(
        &mut self,
        owner: HolderId,
        DependentGroup { promise, decider, .. }: DependentGroup,
        has_unknown_followers: bool,
    ) {
        let index = self.settlements.next_index;
        let origin = self.settlements.obtain_origin();
        self.raise_settlement_barrier(index, promise, origin);
        if has_unknown_followers {
            self.alarms.settlement_barrier.record_unknown_followers(index);
        }
        *self.settlements.group_counts.entry(decider).or_default() += 1;
        let groups = self.settlements.groups.entry(promise).or_default();
        groups.push_back(QueuedGroup { index, origin });
        if groups.len() == 1 {
            self.begin_forwarding(promise);
            self.push_settlement(
                get_first_turn_task(owner),
                Settlement { promise, prefetched_end: 0 },
            );
        }
    }

    /// Ends the first group of `promise`, and returns whether it has another.
    fn finish_group(&mut self, promise: PromiseId) -> bool {
        let Settlements { groups, group_counts, .. } = &mut self.settlements;
        let queue = groups.get_mut(&promise).expect("promise is queued");
        let QueuedGroup { index, .. } = queue.pop_front().expect("queued promise has a group");
        let has_more = !queue.is_empty();
        if !has_more {
            groups.remove(&promise);
        }
        let decider = self.store.remove(SettlementKey(index)).expect("group has a row").decider;
        let count = group_counts.get_mut(&decider).expect("group is counted");
        *count -= 1;
        if *count == 0 {
            group_counts.remove(&decider);
            self.resume_waiting_sweep(decider);
        }
        self.lower_settlement_barrier(index);
        has_more
    }

    fn push_settlement(&mut self, task: Task, settlement: Settlement) {
        let queue = self.settlements.queues.entry(task).or_default();
        queue.push_back(settlement);
        if queue.len() == 1 {
            self.wake_task(task);
        }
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
        let owner = Identity::Component(self.get_component_id(task.owner));
        let is_paced =
            find_upgraded_component(self.store.get_promise(first.promise)) == Some(owner);
        let max_count = match is_paced.then(|| self.get_rejection_credit(task.owner)) {
            Some(Err(review_time)) => return TaskState::IdleUntil(review_time),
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
        TaskState::from_readiness(self.settlements.queues.contains_key(&task))
    }

    fn end_turn(&mut self, task: Task, settlement: Settlement, has_more: bool) {
        let promise = settlement.promise;
        if has_more {
            let row = self.store.get_promise(promise);
            let owner =
                row.creator.filter(|_| task.owner == HolderId::KERNEL).unwrap_or(task.owner);
            let rejection = row.outcome.as_ref().and_then(|outcome| outcome.as_ref().err());
            let class = match rejection.map(|rejection| &rejection.reason) {
                Some(Reason::Upgraded { .. }) => WorkClass::Retry,
                // Each of these rejections can cause a flush, so they are produced no faster than flushes run.
                Some(Reason::Terminated { .. }) => WorkClass::Flush,
                _ => WorkClass::Foreground,
            };
            let fan_out = Task::new(TaskKind::FanOut, owner, class);
            match fan_out == task {
                true => self.settlements.queues.entry(task).or_default().push_back(settlement),
                false => self.push_settlement(fan_out, settlement),
            }
        } else {
            self.get_promise_mut(promise).is_queued = false;
            self.adjust_promise(promise, -1);
        }
    }

    /// Serves a message or a subscriber, or ends a group. Returns false once no group is left.
    fn serve_next_dependent(&mut self, promise: PromiseId) -> bool {
        self.store.add_cost(STEP_COST_NS);
        let QueuedGroup { index, origin } = self.settlements.groups[&promise][0];
        let group = *self.store.get(SettlementKey(index)).expect("group has a row");
        let Promise { messages, outcome, .. } = self.store.get_promise(promise);
        // A fulfilled promise gains only messages that were sent before it settled.
        let has_message = !messages.is_empty()
            && (messages.start < group.message_end || matches!(outcome, Some(Ok(_))));
        let subscriber = match has_message {
            true => None,
            false => self.pop_subscriber(promise, group.subscriber_end),
        };
        if !has_message && subscriber.is_none() {
            return self.finish_group(promise);
        }
        self.settlements.running_origin = Some(origin);
        let decider = self.get_sender(group.decider);
        self.run_for_decider(decider, |kernel| match subscriber {
            Some(subscriber) => kernel.notify_subscriber(promise, subscriber),
            None => kernel.forward_next_message(promise),
        });
        self.settlements.running_origin = None;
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

    /// Removes the first subscriber before the index `end`.
    pub(super) fn pop_subscriber(&mut self, promise: PromiseId, end: u64) -> Option<Subscriber> {
        let row = self.get_promise_mut(promise);
        if row.subscribers.start >= end {
            return None;
        }
        let index = row.subscribers.next()?;
        let subscriber = match index {
            0 => row.first_subscriber.take(),
            _ => self.store.remove(SubscriberKey(promise, index)),
        };
        match subscriber {
            Some(Subscriber::Watcher(component, name)) => {
                self.serve_watch(component, name, Subscription { promise, index });
            }
            Some(Subscriber::ComponentFollower(_, component)) => {
                self.remove_dependent(
                    self.get_sender(component),
                    promise,
                    Dependent::Follower(index),
                );
            }
            _ => {}
        }
        if subscriber.is_some() || index + 1 == end {
            return subscriber;
        }
        let mut range = KeyRange::from_bounds::<SubscriberKey>((promise, index), (promise, end));
        let next = self.store.scan_page::<SubscriberKey>(&mut range, 1).pop();
        self.get_promise_mut(promise).subscribers.start = next.map_or(end, |(key, _)| key.1);
        self.pop_subscriber(promise, end)
    }
}
