//! Keeps the messages for a moving component in their senders' shards, until the release.
//!
//! A held message is equivalent to one that is sent later. It keeps its local counts, its charge and the claim of its
//! key. New messages join a queue until that is empty, and so does the answer to a flush of senders.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use vatwork_types::ComponentId;

use super::MOVE_TASK;
use crate::{
    Kernel,
    identity::{Message, Sender},
    ordering::locations::Location,
    quota::get_message_charge,
    storage::{
        KeyRange,
        routes::RouteState,
        rows::{QueueBounds, push_index},
        schema::HeldMessageKey,
    },
};

/// A release sends this many messages at once, and leaves the others to a task.
const IMMEDIATE_MESSAGE_COUNT: usize = 64;
/// A message that would join a released queue first sends this many, so that the queue ends under any load.
const RELEASED_COUNT_PER_SEND: usize = 2;

#[derive(Default)]
pub(super) struct HeldQueues {
    /// No queue is empty.
    queues: BTreeMap<ComponentId, QueueBounds>,
    /// Includes each element of `queues` whose route is not held.
    released: BTreeSet<ComponentId>,
    /// No count is 0.
    sender_counts: FxHashMap<Sender, u64>,
}

impl HeldQueues {
    pub fn has_queue(&self, component: ComponentId) -> bool {
        self.queues.contains_key(&component)
    }
}

impl Kernel {
    pub(super) fn load_held_messages(&mut self) {
        let mut range = KeyRange::from_prefix::<HeldMessageKey>(());
        while !range.is_empty() {
            for (HeldMessageKey(component, index), message) in
                self.store.scan_page(&mut range, usize::MAX)
            {
                let HeldQueues { queues, released, sender_counts } = &mut self.moves.held_queues;
                queues.entry(component).or_insert(index..index).end = index + 1;
                *sender_counts.entry(message.sender).or_default() += 1;
                if released.insert(component) {
                    self.wake_task(MOVE_TASK);
                }
            }
        }
    }

    fn awaits_release(&self, component: ComponentId) -> bool {
        matches!(
            self.store.routes.get_route(component).state,
            RouteState::Held | RouteState::InTransfer
        )
    }

    /// Whether a new message for `component` would wait in this shard.
    pub(crate) fn is_route_held(&self, component: ComponentId) -> bool {
        self.awaits_release(component) || self.moves.held_queues.has_queue(component)
    }

    /// Whether any message of `sender` is held. The end of that resumes its sweep.
    pub(crate) fn has_held_messages(&self, sender: Sender) -> bool {
        self.moves.held_queues.sender_counts.contains_key(&sender)
    }

    /// Returns `message`, whose target belongs to `component`, unless it has to wait.
    pub(crate) fn hold_message(
        &mut self,
        component: ComponentId,
        mut message: Box<Message>,
    ) -> Option<Box<Message>> {
        if self.moves.held_queues.has_queue(component) {
            self.release_messages(component, RELEASED_COUNT_PER_SEND);
        }
        if !self.is_route_held(component) {
            return Some(message);
        }
        self.report_message_location(&mut message, Location::HeldIn(self.shard));
        self.add_charge(get_message_charge(&message));
        let HeldQueues { queues, sender_counts, .. } = &mut self.moves.held_queues;
        *sender_counts.entry(message.sender).or_default() += 1;
        let index = push_index(queues.entry(component).or_default());
        self.store.insert(HeldMessageKey(component, index), message);
        None
    }

    /// The route of `component` is no longer held.
    pub(super) fn begin_release(&mut self, component: ComponentId) {
        if !self.moves.held_queues.has_queue(component) {
            return self.end_release(component);
        }
        if self.release_messages(component, IMMEDIATE_MESSAGE_COUNT) {
            self.moves.held_queues.released.insert(component);
            self.wake_task(MOVE_TASK);
        }
    }

    /// Uses the rest of a step. Returns whether a released queue is left.
    pub(super) fn release_held_messages(&mut self) -> bool {
        while let Some(&component) = self.moves.held_queues.released.first() {
            if !self.release_messages(component, IMMEDIATE_MESSAGE_COUNT) {
                self.moves.held_queues.released.remove(&component);
            } else if !self.has_step_budget() {
                return true;
            }
        }
        false
    }

    /// Sends up to `max_count` held messages for `component`. Returns whether it could send more.
    fn release_messages(&mut self, component: ComponentId, max_count: usize) -> bool {
        if self.awaits_release(component) {
            return false;
        }
        for _ in 0..max_count {
            let Some(queue) = self.moves.held_queues.queues.get_mut(&component) else { break };
            let index = queue.next().expect("no queue is empty");
            let is_last = queue.is_empty();
            if is_last {
                self.moves.held_queues.queues.remove(&component);
            }
            let message =
                self.store.remove(HeldMessageKey(component, index)).expect("held queue is dense");
            self.remove_charge(get_message_charge(&message));
            self.store.count_copy(message.arguments.estimate_size());
            self.remove_held_sender(message.sender);
            self.send_to_shard(self.get_location(component), message);
            if is_last {
                self.end_release(component);
            }
        }
        self.moves.held_queues.has_queue(component)
    }

    fn remove_held_sender(&mut self, sender: Sender) {
        let counts = &mut self.moves.held_queues.sender_counts;
        match counts.get_mut(&sender).expect("held message is counted") {
            1 => {
                counts.remove(&sender);
                self.resume_waiting_sweep(sender.to_holder(self.shard));
            }
            count => *count -= 1,
        }
    }

    /// No message for `component` is held. Its host resumes it only now, so that its timers follow them all.
    fn end_release(&mut self, component: ComponentId) {
        self.resume_sender_query(component);
        let holder = self.get_holder_id(component);
        if !self.moves.departures.contains_key(&holder) && self.moves.stopped.remove(&holder) {
            self.scheduler.wake_component(holder);
            self.wake_timer_task(holder);
        }
    }
}
