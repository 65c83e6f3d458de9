//! Holds inbound segments of single rejections and an upgrade's retries in memory until they can run.
//!
//! An event that is delivered in the batch that receives it is never written to the inbox. A
//! deferred segment is not acknowledged, so deferral is equivalent to network delay: the sender's
//! outbox keeps the segment across a crash, and its window stays used. Any urgent item of the same
//! peer ends the deferral, which keeps the channel FIFO. The others are applied by tasks of the class
//! `Retry`, in arrival order.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use vatwork_abi::{Reason, Rejection};
use vatwork_types::{ComponentId, ShardId};

use crate::{
    Kernel,
    channels::frame::Item,
    identity::HolderId,
    lifecycle::retry_window::Receipt,
    scheduler::{Task, TaskKind, TaskState, WorkClass},
    tuning::{MAX_RETRY_WINDOW_LENGTH, STEP_TIME_NS},
};

/// A deferrable segment ends at this length, so that one step can deliver all of its retries.
pub const MAX_DEFERRABLE_SEGMENT_LENGTH: u64 = 16;
/// Bounds the memory for any number of peers and of upgraded components.
const MAX_DEFERRED_ITEM_COUNT: u64 = 4 * MAX_RETRY_WINDOW_LENGTH;

struct DeferredSegment {
    arrival_number: u64,
    items: Vec<Item>,
}

#[derive(Default)]
pub struct DeferredSegments {
    /// In each peer's order. No queue is empty.
    segments: FxHashMap<ShardId, VecDeque<DeferredSegment>>,
    /// For each task's owner, the peers whose oldest segment it applies next. A segment adds one
    /// element, which stays if the segment is applied early.
    turns: FxHashMap<HolderId, VecDeque<ShardId>>,
    /// By target. No count is 0.
    message_counts: FxHashMap<ComponentId, u64>,
    item_count: u64,
    arrival_count: u64,
}

impl DeferredSegments {
    pub fn get_segment_count(&self, peer: ShardId) -> u64 {
        self.segments.get(&peer).map_or(0, |segments| segments.len() as u64)
    }

    pub fn count_messages(&self, component: ComponentId) -> u64 {
        self.message_counts.get(&component).copied().unwrap_or(0)
    }

    /// Every segment that is deferred now has an arrival number below this.
    pub fn get_arrival_end(&self) -> u64 {
        self.arrival_count
    }

    /// Finds a peer that has a message for `component` in a segment before `arrival_end`.
    pub fn find_sending_peer(&self, component: ComponentId, arrival_end: u64) -> Option<ShardId> {
        self.message_counts.get(&component)?;
        let arrivals = self.segments.iter().filter_map(|(peer, segments)| {
            let mut segments =
                segments.iter().take_while(|segment| segment.arrival_number < arrival_end);
            let has_message = |item| find_target(item) == Some(component);
            Some((
                segments.find(|segment| segment.items.iter().any(has_message))?.arrival_number,
                *peer,
            ))
        });
        arrivals.min().map(|(_, peer)| peer)
    }

    fn push_segment(&mut self, peer: ShardId, owner: HolderId, items: Vec<Item>) {
        self.item_count += items.len() as u64;
        for target in items.iter().filter_map(find_target) {
            *self.message_counts.entry(target).or_default() += 1;
        }
        let segment = DeferredSegment { arrival_number: self.arrival_count, items };
        self.arrival_count += 1;
        self.segments.entry(peer).or_default().push_back(segment);
        self.turns.entry(owner).or_default().push_back(peer);
    }

    fn pop_segment(&mut self, peer: ShardId) -> Option<Vec<Item>> {
        let items = pop_element(&mut self.segments, peer)?.items;
        self.item_count -= items.len() as u64;
        for target in items.iter().filter_map(find_target) {
            let count = self.message_counts.get_mut(&target).expect("message is counted");
            *count -= 1;
            if *count == 0 {
                self.message_counts.remove(&target);
            }
        }
        Some(items)
    }
}

/// Removes the queue of `key` with its last element.
fn pop_element<K: Eq + std::hash::Hash, T>(
    queues: &mut FxHashMap<K, VecDeque<T>>,
    key: K,
) -> Option<T> {
    let queue = queues.get_mut(&key)?;
    let element = queue.pop_front();
    if queue.is_empty() {
        queues.remove(&key);
    }
    element
}

fn find_target(item: &Item) -> Option<ComponentId> {
    item.get_message()?.target.get_component()
}

/// Whether `item` is a termination's rejection, or an upgrade's that is passed on.
pub fn is_sweep_rejection(item: &Item) -> bool {
    matches!(
        item,
        Item::Settle(
            _,
            Err(Rejection { reason: Reason::Upgraded { .. } | Reason::Terminated { .. }, .. })
        )
    )
}

/// Whether `item` is such a rejection, or a retry after an upgrade.
pub fn is_deferrable(item: &Item) -> bool {
    is_sweep_rejection(item)
        || item.get_message().is_some_and(|message| message.retry.incarnation > 0)
}

/// Whether no caller waits for `item`. Pages of rejections are cheap to apply, so they begin no deferral.
pub fn can_wait(item: &Item) -> bool {
    is_deferrable(item) || item.is_lazy() || matches!(item, Item::Rejections(_))
}

impl Kernel {
    /// `items` are those of the segment that follows every applied and deferred one of `peer`.
    pub(crate) fn defer_or_apply_segment(&mut self, peer: ShardId, items: Vec<Item>) {
        for item in &items {
            match *item {
                Item::RejectionReceipt(component, count) => self
                    .record_receipt(component, Receipt { source: peer, record_shard: peer, count }),
                Item::RelayedRejectionReceipt(component, record_shard, count) => {
                    self.record_receipt(component, Receipt { source: peer, record_shard, count })
                }
                _ => {}
            }
        }
        if self.channels.deferred.item_count < MAX_DEFERRED_ITEM_COUNT
            && items.iter().all(can_wait)
            && (items.iter().any(is_deferrable)
                || self.channels.deferred.get_segment_count(peer) > 0)
        {
            let owner = items.iter().find_map(find_target);
            let owner = owner.map_or(HolderId::KERNEL, |target| self.get_holder_id(target));
            self.channels.deferred.push_segment(peer, owner, items);
            return self.wake_task(Task::new(TaskKind::DeferredSegments, owner, WorkClass::Retry));
        }
        while self.apply_deferred_segment(peer, None) {}
        self.apply_segment(peer, items, None);
    }

    pub(crate) fn run_deferred_segment_step(&mut self, owner: HolderId) -> TaskState {
        self.run_feeder_step(|kernel| {
            while let Some(peer) = pop_element(&mut kernel.channels.deferred.turns, owner)
                && !kernel.apply_deferred_segment(peer, Some(owner))
            {}
            kernel.run_settlements(STEP_TIME_NS);
            TaskState::from_readiness(kernel.channels.deferred.turns.contains_key(&owner))
        })
    }

    /// Applies the oldest deferred segment of `peer`. Returns false if it has none.
    pub(crate) fn apply_deferred_segment(
        &mut self,
        peer: ShardId,
        task_owner: Option<HolderId>,
    ) -> bool {
        let items = self.channels.deferred.pop_segment(peer);
        items.map(|items| self.apply_segment(peer, items, task_owner)).is_some()
    }
}
