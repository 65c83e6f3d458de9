//! Paces an upgrade's rejections by the waiters that get them, and by the retries that are served.
//!
//! A rejection takes a slot of a window until its waiter's shard returns a receipt for it. The retry
//! that travels with that receipt takes one until it is served. So waiters are told as fast as both
//! sides can serve them, whatever their speed and their load. A side that makes no progress for
//! [`RETRY_STALL_TIMEOUT`] holds no slots.
//!
//! A shard that [relays](super::rejection_queues) its rejections divides them among its subscribers. It therefore gets
//! a *burst* of one page for each of those, so that their frames, commits and segments of retries are as full as any.
//!
//! The window is only as long as keeps the component busy: each receipt lengthens it while few retries
//! are queued, and otherwise shortens it. See `journal/design/{rejection-receipts,quiet-upgrades}.md`.

use rustc_hash::{FxHashMap, FxHashSet};
use vatwork_types::{MonotonicTime, ShardId};

use crate::{
    Kernel,
    identity::HolderId,
    scheduler::{Task, TaskKind, WorkClass},
    tuning::{
        MAX_BURST_PAGE_COUNT, MAX_RETRY_WINDOW_LENGTH, MIN_RETRY_WINDOW_LENGTH,
        REJECTION_PAGE_LENGTH, RETRY_STALL_TIMEOUT, TARGET_RETRY_QUEUE_LENGTH,
    },
};

/// `source` has delivered `count` rejections of promises whose records are in `record_shard`.
#[derive(Clone, Copy)]
pub struct Receipt {
    pub source: ShardId,
    pub record_shard: ShardId,
    pub count: u64,
}

/// The rejections that one shard and its subscribers have yet to deliver.
#[derive(Default)]
struct Destination {
    slot_count: u64,
    /// Of its latest receipt, or of the first rejection after it had none left.
    progress_time: MonotonicTime,
    /// Its rejections take no slots until its next receipt.
    is_stalled: bool,
}

#[derive(Default)]
struct RetryWindow {
    destinations: FxHashMap<ShardId, Destination>,
    /// The `record_shard` and the `source` of each receipt.
    receipt_paths: FxHashSet<(ShardId, ShardId)>,
    /// The sum of their slots, and the most that one has.
    rejection_count: u64,
    largest_count: u64,
    /// What the length exceeds its minimum by.
    added_length: u64,
    /// The retries in the inbox. It lacks those that were queued before the window existed.
    inbox_count: u64,
    /// When a retry was last served, or none was queued.
    service_time: MonotonicTime,
    review_time: MonotonicTime,
    /// A task has been refused credit.
    is_awaited: bool,
}

impl RetryWindow {
    /// A page for each shard that delivers a destination's rejections, on average.
    fn get_burst_length(&self) -> u64 {
        let page_count = self.receipt_paths.len().checked_div(self.destinations.len()).unwrap_or(0);
        (page_count as u64).clamp(1, MAX_BURST_PAGE_COUNT) * REJECTION_PAGE_LENGTH
    }

    /// The slots of the queued retries, of which `deferred_count` wait in segments.
    fn count_retry_slots(&mut self, now: MonotonicTime, deferred_count: u64) -> u64 {
        let queued_count = self.inbox_count + deferred_count;
        if queued_count == 0 {
            self.service_time = now;
        }
        // A suspended component must not hold its waiters.
        if now < self.service_time + RETRY_STALL_TIMEOUT { queued_count } else { 0 }
    }

    /// The free slots, unless they are too few for a page.
    fn find_credit(&mut self, now: MonotonicTime, deferred_count: u64) -> Option<u64> {
        let used_count = self.rejection_count + self.count_retry_slots(now, deferred_count);
        // One slow shard takes at most half of a short window, so that the others proceed.
        let length = MIN_RETRY_WINDOW_LENGTH + self.added_length;
        let length = length + self.largest_count.saturating_sub(length / 2);
        let free_count = length.min(MAX_RETRY_WINDOW_LENGTH).saturating_sub(used_count);
        (free_count >= REJECTION_PAGE_LENGTH).then_some(free_count)
    }

    fn release_stalled_destinations(&mut self, now: MonotonicTime) {
        for destination in self.destinations.values_mut() {
            if destination.slot_count > 0 && destination.progress_time + RETRY_STALL_TIMEOUT <= now
            {
                self.rejection_count -= std::mem::take(&mut destination.slot_count);
                destination.is_stalled = true;
            }
        }
        self.update_largest_count();
        self.review_time = now + RETRY_STALL_TIMEOUT / 4;
    }

    fn update_largest_count(&mut self) {
        let counts = self.destinations.values().map(|destination| destination.slot_count);
        self.largest_count = counts.max().unwrap_or(0);
    }

    /// A receipt for `count` rejections has arrived, while retries hold `retry_count` slots.
    fn adjust_length(&mut self, count: u64, retry_count: u64) {
        let max_added_length = MAX_RETRY_WINDOW_LENGTH - MIN_RETRY_WINDOW_LENGTH;
        let target_count = TARGET_RETRY_QUEUE_LENGTH.max(self.get_burst_length());
        self.added_length = match retry_count < target_count {
            true => (self.added_length + count.div_ceil(2)).min(max_added_length),
            false => self.added_length.saturating_sub(count.div_ceil(2)),
        };
    }

    fn add_rejections(&mut self, now: MonotonicTime, shard: ShardId, count: u64) {
        let destination = self.destinations.entry(shard).or_default();
        if destination.slot_count == 0 {
            destination.progress_time = now;
        }
        if !destination.is_stalled {
            destination.slot_count += count;
            self.rejection_count += count;
            self.largest_count = self.largest_count.max(destination.slot_count);
        }
    }

    /// `count` can include rejections that took no slot, or that a previous leader sent.
    fn add_receipt(&mut self, now: MonotonicTime, shard: ShardId, count: u64) {
        let Some(destination) = self.destinations.get_mut(&shard) else { return };
        let count = count.min(destination.slot_count);
        let slot_count = destination.slot_count - count;
        *destination = Destination { slot_count, progress_time: now, is_stalled: false };
        self.rejection_count -= count;
        if slot_count + count == self.largest_count {
            self.update_largest_count();
        }
    }
}

/// Of the components that have recently sent rejections.
#[derive(Default)]
pub struct RetryWindows(FxHashMap<HolderId, RetryWindow>);

impl Kernel {
    /// Returns how many promises `component` can reject, or else when to ask again. Receipts and
    /// served retries wake its tasks sooner.
    pub(crate) fn get_rejection_credit(
        &mut self,
        component: HolderId,
    ) -> Result<u64, MonotonicTime> {
        let (windows, now) = (&mut self.sweeper.retry_windows.0, self.now.monotonic);
        if !windows.contains_key(&component) {
            windows.retain(|_, window| now < window.review_time + RETRY_STALL_TIMEOUT);
        }
        let window = windows.entry(component).or_default();
        if window.review_time <= now {
            window.release_stalled_destinations(now);
        }
        let credit = window.find_credit(
            now,
            self.channels.deferred.count_messages(component.to_component(self.shard)),
        );
        window.is_awaited |= credit.is_none();
        credit.ok_or(window.review_time)
    }

    pub(super) fn record_rejections(&mut self, component: HolderId, shard: ShardId, count: u64) {
        if let Some(window) = self.sweeper.retry_windows.0.get_mut(&component) {
            window.add_rejections(self.now.monotonic, shard, count);
        }
    }

    /// How many rejections of `component` leave for one shard whenever it has credit.
    pub(super) fn get_burst_length(&self, component: HolderId) -> u64 {
        let window = self.sweeper.retry_windows.0.get(&component);
        window.map_or(REJECTION_PAGE_LENGTH, RetryWindow::get_burst_length)
    }

    /// The retries of the receipt's rejections are queued here, or follow.
    pub(crate) fn record_receipt(&mut self, component: HolderId, receipt: Receipt) {
        let Receipt { source, record_shard, count } = receipt;
        let deferred_count =
            self.channels.deferred.count_messages(component.to_component(self.shard));
        self.update_retry_window(component, |window, now| {
            window.receipt_paths.insert((record_shard, source));
            window.add_receipt(now, record_shard, count);
            let retry_count = window.count_retry_slots(now, deferred_count);
            window.adjust_length(count, retry_count);
        });
    }

    /// The inbox of `component` has gained `delta` retries.
    pub(crate) fn adjust_queued_retries(&mut self, component: HolderId, delta: i64) {
        if let Some(window) = self.sweeper.retry_windows.0.get_mut(&component) {
            window.inbox_count = window.inbox_count.saturating_add_signed(delta);
        }
    }

    pub(crate) fn record_served_retry(&mut self, component: HolderId) {
        self.update_retry_window(component, |window, now| window.service_time = now);
    }

    /// Wakes the tasks that wait for credit if `update` gives them some.
    fn update_retry_window(
        &mut self,
        component: HolderId,
        update: impl FnOnce(&mut RetryWindow, MonotonicTime),
    ) {
        let Some(window) = self.sweeper.retry_windows.0.get_mut(&component) else { return };
        let now = self.now.monotonic;
        update(window, now);
        if window.is_awaited
            && window
                .find_credit(
                    now,
                    self.channels.deferred.count_messages(component.to_component(self.shard)),
                )
                .is_some()
        {
            window.is_awaited = false;
            for kind in [TaskKind::Sweep, TaskKind::FanOut] {
                self.wake_task(Task::new(kind, component, WorkClass::Retry));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: MonotonicTime = MonotonicTime(0);
    const SHARDS: [ShardId; 2] = [ShardId(1), ShardId(2)];

    fn create_full_window() -> RetryWindow {
        let mut window = RetryWindow::default();
        window.adjust_length(2 * MAX_RETRY_WINDOW_LENGTH, 0);
        assert_eq!(window.find_credit(START, 0), Some(MAX_RETRY_WINDOW_LENGTH));
        for shard in SHARDS {
            window.add_rejections(START, shard, MAX_RETRY_WINDOW_LENGTH / 2);
        }
        window
    }

    #[test]
    fn slow_shard_keeps_its_slots_and_a_silent_one_takes_none_until_its_next_receipt() {
        let (mut window, [slow, silent]) = (create_full_window(), SHARDS);
        window.add_receipt(START + RETRY_STALL_TIMEOUT / 2, slow, 1);
        assert_eq!(window.find_credit(START, 0), None);

        let now = START + RETRY_STALL_TIMEOUT;
        window.release_stalled_destinations(now);
        window.add_rejections(now, silent, 1000);
        assert_eq!(window.find_credit(now, 0), Some(MAX_RETRY_WINDOW_LENGTH / 2 + 1));
        window.add_receipt(now, silent, 64);
        window.add_rejections(now, silent, 1);
        assert_eq!(window.find_credit(now, 0), Some(MAX_RETRY_WINDOW_LENGTH / 2));
    }

    #[test]
    fn queued_retries_keep_their_slots_only_while_the_component_serves_some() {
        let mut window = create_full_window();
        window.add_receipt(START, SHARDS[0], 1000);
        window.inbox_count = 20;
        assert_eq!(window.find_credit(START + RETRY_STALL_TIMEOUT / 2, 100), Some(880));
        assert_eq!(window.find_credit(START + RETRY_STALL_TIMEOUT, 100), Some(1000));
    }
}
