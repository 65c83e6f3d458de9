//! The flush of senders: brings to a component's inbox every message that had been sent to it when the flush began.
//!
//! The host queries the home, its own children in the [reference tree](super::reference_tree), and once each shard that
//! an answer names. A shard answers with its children, behind its own messages for the component: those in the
//! channel, in flow queues, held for a move, and in fulfilled promises. A flush is volatile, and a new leader begins another. A
//! query is durable until it is answered.
//!
//! An escrow in shard 1 has a deadline. A hub in shard 2 has passed its reference on to a payer in shard 3.
//!
//! 1. The payer sends its payment, and confirms that to its client. The link from shard 3 to shard 1 fails.
//! 2. The deadline is due. Shard 1 queries shard 2, which names shard 3.
//! 3. Shard 3 answers behind the payment, so the timer waits for the link. Shard 4 is asked nothing.
//! 4. The payment arrives, and then the answer. The escrow handles the payment, and then the timeout.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use vatwork_types::{ComponentId, ShardId};

use crate::{
    Kernel,
    channels::{flows::Destination, frame::Item},
    identity::HolderId,
    scheduler::{Task, TaskKind, TaskState, WorkClass},
    storage::schema::SenderQueryKey,
};

const QUERY_TASK: Task = Task::for_shard(TaskKind::SenderQueries, WorkClass::Foreground);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SenderFlushId {
    pub host: ShardId,
    /// Of the component's route, which orders the queries of different hosts.
    version: u64,
    epoch: u64,
    counter: u64,
}

struct Flush {
    id: SenderFlushId,
    queried_shards: BTreeSet<ShardId>,
    /// Never empty.
    awaited_shards: BTreeSet<ShardId>,
}

#[derive(Default)]
pub struct SenderFlushes {
    flushes: BTreeMap<HolderId, Flush>,
    flush_count: u64,
    /// For each row of `sender_queries`, a number above the cascades of settlements that had begun at its arrival.
    cascade_ends: BTreeMap<ComponentId, u64>,
}

impl Kernel {
    /// Replaces a running flush of `component`. Its end resumes the component's timers, unless it needs no query.
    pub(super) fn begin_sender_flush(&mut self, component: HolderId) {
        let component_id = self.get_component_id(component);
        let (host, version) = (self.shard, self.store.routes.get_route(component_id).version);
        let senders = &mut self.ordering.sender_flushes;
        senders.flush_count += 1;
        let id = SenderFlushId {
            host,
            version,
            epoch: self.names.get_epoch(),
            counter: senders.flush_count,
        };
        let flush = Flush { id, queried_shards: BTreeSet::new(), awaited_shards: BTreeSet::new() };
        senders.flushes.remove(&component);
        let mut shards = self.list_sending_children(component_id);
        shards.push(component_id.shard);
        self.query_senders(component, flush, shards);
    }

    /// The shards that can send to `component` through this one, or that have yet to register with its home.
    fn list_sending_children(&mut self, component: ComponentId) -> Vec<ShardId> {
        let mut shards = self.list_tree_children(component);
        if component.shard == self.shard {
            shards.extend(self.list_unregistered_shards(self.get_holder_id(component)));
        }
        shards
    }

    /// A shard whose answer the running flush of `component` awaits. `None` if none is running.
    pub(super) fn find_awaited_sender(&self, component: HolderId) -> Option<ShardId> {
        self.ordering.sender_flushes.flushes.get(&component)?.awaited_shards.first().copied()
    }

    pub(super) fn describe_sender_flush(&self, component: HolderId) -> Option<String> {
        let shard = self.find_awaited_sender(component)?;
        Some(format!("shard={shard}, whose messages a due timer must follow"))
    }

    pub(super) fn cancel_sender_flush(&mut self, component: HolderId) {
        self.ordering.sender_flushes.flushes.remove(&component);
    }

    /// A registration has begun, so the running flushes may have missed a subtree, or await a lost answer.
    pub(super) fn restart_sender_flushes(&mut self) {
        for component in Vec::from_iter(self.ordering.sender_flushes.flushes.keys().copied()) {
            self.begin_sender_flush(component);
            self.resume_held_timers(component);
        }
    }

    fn query_senders(&mut self, component: HolderId, mut flush: Flush, shards: Vec<ShardId>) {
        for shard in shards {
            if shard != self.shard && flush.queried_shards.insert(shard) {
                flush.awaited_shards.insert(shard);
                self.send_item(
                    shard,
                    Item::SenderQuery(self.get_component_id(component), flush.id),
                );
            }
        }
        if !flush.awaited_shards.is_empty() {
            self.ordering.sender_flushes.flushes.insert(component, flush);
        }
    }

    pub(super) fn receive_sender_answer(
        &mut self,
        peer: ShardId,
        component: HolderId,
        id: SenderFlushId,
        children: Vec<ShardId>,
    ) {
        let flushes = &mut self.ordering.sender_flushes.flushes;
        let entries = flushes.extract_if(component..=component, |_, flush| flush.id == id);
        let Some((_, mut flush)) = entries.last() else { return };
        flush.awaited_shards.remove(&peer);
        self.query_senders(component, flush, children);
        if self.find_awaited_sender(component).is_none() {
            self.resume_held_timers(component);
        }
    }

    /// Follows the loading of settlements.
    pub(super) fn load_sender_queries(&mut self) {
        for SenderQueryKey(component) in self.store.load_table() {
            self.ordering
                .sender_flushes
                .cascade_ends
                .insert(component, self.settlements.seal_origins());
            self.wake_task(QUERY_TASK);
        }
    }

    /// A host runs one flush of `component` at a time, so this query replaces an unanswered one.
    pub(super) fn receive_sender_query(&mut self, component: ComponentId, id: SenderFlushId) {
        let slot = self.store.get_slot(SenderQueryKey(component));
        if slot.is_some_and(|unanswered| unanswered.version > id.version) {
            return;
        }
        *slot = Some(id);
        let cascade_end = self.settlements.seal_origins();
        self.ordering.sender_flushes.cascade_ends.insert(component, cascade_end);
        self.answer_sender_query(component, cascade_end);
    }

    pub(super) fn run_sender_query_step(&mut self) -> TaskState {
        for (component, cascade_end) in self.ordering.sender_flushes.cascade_ends.clone() {
            self.answer_sender_query(component, cascade_end);
        }
        TaskState::Idle
    }

    /// This shard holds no more messages for `component`.
    pub(crate) fn resume_sender_query(&mut self, component: ComponentId) {
        if self.ordering.sender_flushes.cascade_ends.contains_key(&component) {
            self.wake_task(QUERY_TASK);
        }
    }

    /// Does nothing while a message for `component` is held, or a cascade before `cascade_end` can forward one.
    fn answer_sender_query(&mut self, component: ComponentId, cascade_end: u64) {
        if self.await_forwarded_messages(QUERY_TASK, component, cascade_end)
            || self.is_route_held(component)
        {
            return;
        }
        self.ordering.sender_flushes.cascade_ends.remove(&component);
        let id = self.store.remove(SenderQueryKey(component)).expect("query has a row");
        let holder = HolderId::from_component(id.host, component);
        let answer = Item::SenderAnswer(holder, id, self.list_sending_children(component));
        self.send_behind_flows(id.host, Destination::Component(holder), answer);
    }
}
