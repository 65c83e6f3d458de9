//! Holds inbound segments of a sweep's rejections and their retries in memory until they can run.
//!
//! An event that is delivered in the batch that receives it is never written to the inbox. A
//! deferred segment is not acknowledged, so deferral is equivalent to network delay: the sender's
//! outbox keeps the segment across a crash, and its length tells the sender to slow down. Any other
//! segment of the same peer ends the deferral, which keeps the channel FIFO and delays nothing else.

use std::{collections::VecDeque, time::Duration};

use rustc_hash::FxHashMap;
use vatwork_abi::{Reason, Rejection};
use vatwork_types::{MonotonicTime, ShardId};

use crate::{Kernel, channels::frame::Item, identity::HolderId};

/// A deferrable segment ends at this length, so that one slice can deliver all of its events.
pub const MAX_DEFERRABLE_SEGMENT_LENGTH: u64 = 16;
const MAX_DEFERRED_ITEM_COUNT: u64 = 8192;
/// However busy the thread is, a full segment's number of items is applied this often. That keeps
/// up with the default `min_rejection_rate`.
const MAX_APPLY_INTERVAL: Duration = Duration::from_millis(50);

struct DeferredSegment {
    peer: ShardId,
    items: Vec<Item>,
}

#[derive(Default)]
pub struct DeferredSegments {
    /// In arrival order.
    queue: VecDeque<DeferredSegment>,
    segment_counts: FxHashMap<ShardId, u64>,
    item_count: u64,
    /// When the first segment of `queue` is overdue.
    deadline: MonotonicTime,
}

impl DeferredSegments {
    pub fn get_item_count(&self) -> u64 {
        self.item_count
    }

    pub fn get_segment_count(&self, peer: ShardId) -> u64 {
        self.segment_counts.get(&peer).copied().unwrap_or(0)
    }
}

/// Whether `item` is a rejection of the kinds that a sweep sends, or a retry after an upgrade.
pub fn is_deferrable(item: &Item) -> bool {
    match item {
        Item::Settle(_, Err(Rejection { reason, .. })) => {
            matches!(reason, Reason::Upgraded { .. } | Reason::Terminated { .. })
        }
        Item::Message(message) | Item::Spawn(message, _) => message.retry.incarnation > 0,
        _ => false,
    }
}

impl Kernel {
    /// `items` are those of the segment that follows every applied and deferred one of `peer`.
    pub(crate) fn defer_or_apply_segment(&mut self, peer: ShardId, items: Vec<Item>) {
        let can_wait = |item: &Item| is_deferrable(item) || item.is_lazy();
        if self.config.deprioritizes_retries
            && self.deferred.item_count < MAX_DEFERRED_ITEM_COUNT
            && items.iter().all(can_wait)
            && items.iter().any(is_deferrable)
        {
            self.deferred.item_count += items.len() as u64;
            *self.deferred.segment_counts.entry(peer).or_default() += 1;
            if self.deferred.queue.is_empty() {
                self.deferred.deadline = self.now.monotonic + MAX_APPLY_INTERVAL;
            }
            return self.deferred.queue.push_back(DeferredSegment { peer, items });
        }
        while self.deferred.get_segment_count(peer) > 0 {
            let index = self.deferred.queue.iter().position(|segment| segment.peer == peer);
            self.apply_deferred_segment(index.expect("counted segment is queued"));
        }
        self.apply_segment(peer, items);
    }

    /// A sender at its minimum rate puts one item in each segment, so this counts items.
    pub(crate) fn apply_overdue_segments(&mut self) {
        if self.deferred.deadline > self.now.monotonic {
            return;
        }
        let retained_count = self.deferred.item_count.saturating_sub(MAX_DEFERRABLE_SEGMENT_LENGTH);
        while self.deferred.item_count > retained_count {
            self.apply_deferred_segment(0);
        }
    }

    /// Applies the segments up to the last one that has a message for `component`.
    pub(crate) fn apply_deferred_messages(&mut self, component: HolderId) {
        let target = Some(component.to_component(self.shard));
        let is_for_target = |item: &Item| matches!(item, Item::Message(message) if message.target.get_component() == target);
        let queue = &self.deferred.queue;
        let last_index = queue.iter().rposition(|segment| segment.items.iter().any(is_for_target));
        for _ in 0..last_index.map_or(0, |index| index + 1) {
            self.apply_deferred_segment(0);
        }
    }

    /// `index` must be that of its peer's oldest deferred segment.
    pub(crate) fn apply_deferred_segment(&mut self, index: usize) {
        let DeferredSegment { peer, items } =
            self.deferred.queue.remove(index).expect("index is in the queue");
        self.deferred.deadline = self.now.monotonic + MAX_APPLY_INTERVAL;
        self.deferred.item_count -= items.len() as u64;
        *self.deferred.segment_counts.entry(peer).or_default() -= 1;
        // The acknowledgement paces further rejections, even if no waiter retries.
        if items.iter().any(|item| matches!(item, Item::Settle(..))) {
            self.channels.schedule_urgent_frame(peer);
        }
        self.apply_segment(peer, items);
    }
}
