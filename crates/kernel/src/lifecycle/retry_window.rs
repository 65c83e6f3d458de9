//! Paces an upgrade's rejections by the retries that the upgraded component serves.
//!
//! Each rejection takes a slot of a window, and each served retry frees one. So waiters are told as
//! fast as the component can serve them, whatever its speed and its load. A waiter need not retry,
//! and its shard may be unreachable, so a periodic recount frees the slots of the retries that have
//! not arrived. See `journal/design/storm-batching.md`.

use rustc_hash::FxHashMap;
use vatwork_types::MonotonicTime;

use super::feeders::FeederGate;
use crate::{
    Kernel,
    identity::HolderId,
    scheduler::{Task, TaskKind, WorkClass},
    tuning::{REJECTION_PAGE_LENGTH, RETRY_RECOUNT_INTERVAL, RETRY_WINDOW_LENGTH},
};

#[derive(Default)]
struct RetryWindow {
    used_count: u64,
    /// The retries in the inbox. It lacks those that were queued before the window existed.
    inbox_count: u64,
    has_served_retry: bool,
    recount_time: MonotonicTime,
}

impl RetryWindow {
    /// The free slots, unless they are too few for a page.
    fn find_credit(&self) -> Option<u64> {
        let free_count = RETRY_WINDOW_LENGTH.saturating_sub(self.used_count);
        (free_count >= REJECTION_PAGE_LENGTH).then_some(free_count)
    }

    /// Keeps the slots of the retries that are in the inbox or deferred. They do not count while none
    /// is served, or a suspended component would hold its waiters.
    fn recount_slots(&mut self, now: MonotonicTime, deferred_count: u64) {
        let queued_count = self.inbox_count + deferred_count;
        let has_served_retry = std::mem::take(&mut self.has_served_retry);
        self.used_count = if has_served_retry { self.used_count.min(queued_count) } else { 0 };
        self.recount_time = now + RETRY_RECOUNT_INTERVAL;
    }

    /// Returns whether the window has just regained credit.
    fn free_slot(&mut self) -> bool {
        let had_credit = self.find_credit().is_some();
        (self.used_count, self.has_served_retry) = (self.used_count.saturating_sub(1), true);
        !had_credit && self.find_credit().is_some()
    }
}

#[derive(Default)]
pub struct RetryWindows {
    /// Of the components that have recently sent rejections.
    windows: FxHashMap<HolderId, RetryWindow>,
    pub(super) feeder_gate: FeederGate,
}

impl Kernel {
    /// Returns how many promises `component` can reject, or else when to ask again. Served retries
    /// wake its tasks sooner.
    pub(crate) fn get_rejection_credit(
        &mut self,
        component: HolderId,
    ) -> Result<u64, MonotonicTime> {
        let (windows, now) = (&mut self.sweeper.retry_windows.windows, self.now.monotonic);
        if !windows.contains_key(&component) {
            windows.retain(|_, window| now < window.recount_time + RETRY_RECOUNT_INTERVAL);
        }
        let window = windows.entry(component).or_default();
        if window.recount_time <= now {
            window.recount_slots(now, self.deferred.count_messages(component));
        }
        window.find_credit().ok_or(window.recount_time)
    }

    /// Call it after [`Self::get_rejection_credit`].
    pub(crate) fn record_rejections(&mut self, component: HolderId, rejection_count: u64) {
        let window = self.sweeper.retry_windows.windows.get_mut(&component);
        window.expect("credit was granted").used_count += rejection_count;
    }

    /// The inbox of `component` has gained `delta` retries.
    pub(crate) fn adjust_queued_retries(&mut self, component: HolderId, delta: i64) {
        if let Some(window) = self.sweeper.retry_windows.windows.get_mut(&component) {
            window.inbox_count = window.inbox_count.saturating_add_signed(delta);
        }
    }

    pub(crate) fn record_served_retry(&mut self, component: HolderId) {
        if self
            .sweeper
            .retry_windows
            .windows
            .get_mut(&component)
            .is_some_and(RetryWindow::free_slot)
        {
            for kind in [TaskKind::Sweep, TaskKind::FanOut] {
                self.wake_task(Task::new(kind, component, WorkClass::Retry));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_full_window() -> RetryWindow {
        RetryWindow { used_count: RETRY_WINDOW_LENGTH, ..RetryWindow::default() }
    }

    #[test]
    fn full_window_reopens_once_when_a_page_of_retries_is_served() {
        let mut window = create_full_window();
        let openings = (1..=2 * REJECTION_PAGE_LENGTH).filter(|_| window.free_slot());
        assert_eq!(Vec::from_iter(openings), [REJECTION_PAGE_LENGTH]);
    }

    #[test]
    fn recount_keeps_only_the_queued_retries_of_a_component_that_serves_them() {
        let mut window = create_full_window();
        window.inbox_count = 20;
        window.free_slot();
        window.recount_slots(MonotonicTime(0), 100);
        assert_eq!(window.find_credit(), Some(RETRY_WINDOW_LENGTH - 120));
        window.recount_slots(MonotonicTime(0), 100);
        assert_eq!(window.find_credit(), Some(RETRY_WINDOW_LENGTH));
    }
}
