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
    channels::flows::get_message_bytes,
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

/// It counts against its sender's credit or admission, as a flow queue does.
#[derive(Clone, Copy, Default)]
pub struct HeldBacklog {
    pub length: u64,
    pub byte_count: u64,
}

#[derive(Default)]
pub struct HeldQueues {
    /// No queue is empty.
    queues: BTreeMap<ComponentId, QueueBounds>,
    /// Includes each element of `queues` whose route is not held.
    released: BTreeSet<ComponentId>,
    /// Each sender's part of each queue. No map or backlog is empty.
    backlogs: FxHashMap<Sender, BTreeMap<ComponentId, HeldBacklog>>,
}

impl HeldQueues {
    pub fn has_queue(&self, component: ComponentId) -> bool {
        self.queues.contains_key(&component)
    }

    pub fn get_backlog(&self, sender: Sender, component: ComponentId) -> HeldBacklog {
        self.backlogs
            .get(&sender)
            .and_then(|backlogs| backlogs.get(&component))
            .copied()
            .unwrap_or_default()
    }

    fn add_to_backlog(&mut self, component: ComponentId, message: &Message) {
        let backlog =
            self.backlogs.entry(message.sender).or_default().entry(component).or_default();
        backlog.length += 1;
        backlog.byte_count += get_message_bytes(message);
    }

    /// Returns whether `message` was the last one of its sender.
    fn remove_from_backlog(&mut self, component: ComponentId, message: &Message) -> bool {
        let backlogs = self.backlogs.get_mut(&message.sender).expect("held message is counted");
        let backlog = backlogs.get_mut(&component).expect("held message is counted");
        backlog.length -= 1;
        backlog.byte_count -= get_message_bytes(message);
        if backlog.length == 0 {
            backlogs.remove(&component);
        }
        backlogs.is_empty() && self.backlogs.remove(&message.sender).is_some()
    }
}

impl Kernel {
    pub(super) fn load_held_messages(&mut self) {
        let mut range = KeyRange::from_prefix::<HeldMessageKey>(());
        while !range.is_empty() {
            for (HeldMessageKey(component, index), message) in
                self.store.scan_page(&mut range, usize::MAX)
            {
                self.moves.held_queues.add_to_backlog(component, &message);
                let HeldQueues { queues, released, .. } = &mut self.moves.held_queues;
                queues.entry(component).or_insert(index..index).end = index + 1;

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
        self.moves.held_queues.backlogs.contains_key(&sender)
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
        self.moves.held_queues.add_to_backlog(component, &message);
        self.check_held_credit(&message);
        let index = push_index(self.moves.held_queues.queues.entry(component).or_default());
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
            if self.moves.held_queues.remove_from_backlog(component, &message) {
                self.resume_waiting_sweep(message.sender.to_holder(self.shard));
            }
            self.send_to_shard(self.get_location(component), message);
            if is_last {
                self.end_release(component);
            }
        }
        self.moves.held_queues.has_queue(component)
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
