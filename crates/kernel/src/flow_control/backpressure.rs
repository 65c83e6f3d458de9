//! Throttles the senders of excess work: sender quotas and rejection back-off.
//!
//! A throttled component's own inbox grows, which throttles its senders in turn, until clients are
//! refused. Every delay is capped, so a cycle of components cannot deadlock.

use std::time::Duration;

use rustc_hash::FxHashMap;
use vatwork_types::{ComponentId, MonotonicTime};

use crate::{
    Kernel,
    flow_control::pruning::Pruner,
    identity::{HolderId, Message, RetryChain, Sender},
    storage::rows::Lane,
};

const MAX_THROTTLE_PAUSE: Duration = Duration::from_secs(1);
/// A queue this short is not the cause of an overload.
const SHORT_QUEUE_LENGTH: u64 = 64;
const FULL_INBOX_LENGTH: u64 = 16_384;
/// A message counts once more toward its sender's quota for each multiple of this in its size.
const QUOTA_UNIT_BYTES: usize = 4096;
/// A call and this many retries of it are rejected without delay.
const UNDELAYED_RETRY_COUNT: u8 = 1;
const INITIAL_BACKOFF: Duration = Duration::from_millis(1);

#[derive(Default)]
struct Throttle {
    pause_end: MonotonicTime,
    /// The end of the pause that follows the next delivery.
    next_pause_end: MonotonicTime,
}

#[derive(Default)]
pub struct Backpressure {
    throttles: FxHashMap<HolderId, Throttle>,
    throttle_pruner: Pruner,
    /// When the last delayed rejection of each caller and callee is due.
    backoff_ends: FxHashMap<(HolderId, Option<ComponentId>), MonotonicTime>,
    backoff_pruner: Pruner,
}

impl Backpressure {
    /// Returns the end of the component's pause if it must not run at `now`. Otherwise it gets one
    /// delivery, and any next pause starts.
    pub fn check_pause(
        &mut self,
        component: HolderId,
        now: MonotonicTime,
    ) -> Option<MonotonicTime> {
        let throttle = self.throttles.get_mut(&component)?;
        if throttle.pause_end > now {
            return Some(throttle.pause_end);
        }
        throttle.pause_end = throttle.next_pause_end;
        if throttle.pause_end <= now {
            self.throttles.remove(&component);
        }
        None
    }

    /// `component` has a queued event, so [`Self::check_pause`] frees the entry.
    pub fn pause_component(&mut self, component: HolderId, end: MonotonicTime) {
        let throttle = self.throttles.entry(component).or_default();
        throttle.pause_end = throttle.pause_end.max(end);
    }

    fn extend_pause(&mut self, holder: HolderId, delay: Duration, now: MonotonicTime) {
        let is_expired =
            |throttle: &Throttle| throttle.pause_end.max(throttle.next_pause_end) <= now;
        self.throttle_pruner.prune_map(&mut self.throttles, is_expired);
        let end = &mut self.throttles.entry(holder).or_default().next_pause_end;
        *end = (now.max(*end) + delay).min(now + MAX_THROTTLE_PAUSE);
    }

    pub fn remove_holder(&mut self, component: HolderId) {
        self.throttles.remove(&component);
    }
}

/// How much of its sender's quota `message` takes.
pub fn get_message_weight(message: &Message) -> u32 {
    1 + (crate::quota::get_value_bytes(&message.arguments) as usize / QUOTA_UNIT_BYTES) as u32
}

impl Kernel {
    pub(crate) fn is_replication_congested(&self) -> bool {
        self.store.get_unapplied_bytes() > self.config.max_unapplied_bytes
    }

    /// The sender of `message` now has `lane_length` messages queued at `component`. They are
    /// assumed to have its size.
    pub(crate) fn enforce_sender_quota(
        &mut self,
        component: HolderId,
        message: &Message,
        lane_length: u64,
    ) {
        let (sender, weight) = (message.sender, get_message_weight(message));
        let exceeds_quota = lane_length * u64::from(weight) > self.config.sender_queue_quota;
        let fills_inbox = lane_length > SHORT_QUEUE_LENGTH
            && self.scheduler.get_queue_length(component) > FULL_INBOX_LENGTH;
        // A session of this shard is refused at ingress instead.
        let is_local_session = sender.shard == self.shard && sender.holder.is_session;
        if (exceeds_quota || fills_inbox) && !is_local_session {
            self.throttle_sender(sender, weight);
        }
    }

    /// A delivery of `component` has created `watcher_count` watchers and timers. One of them only
    /// replaces the delivered event, so it is free.
    pub(crate) fn enforce_notification_quota(&mut self, component: HolderId, watcher_count: u32) {
        let mut get_length = |lane| self.store.get_lane_length(component, lane);
        if watcher_count > 1
            && get_length(Lane::Notifications) + get_length(Lane::Timers)
                > self.config.sender_queue_quota
        {
            self.throttle_sender(
                Sender { shard: self.shard, holder: component },
                watcher_count - 1,
            );
        }
    }

    /// Charges `sender` for a message of `weight` above its quota.
    pub(crate) fn throttle_sender(&mut self, sender: Sender, weight: u32) {
        if self.config.throttle_delay.is_zero() {
            return;
        }
        self.statistics.throttled_message_count += 1;
        match sender.shard == self.shard {
            true => self.add_throttle_delay(sender.holder, weight),
            false => self
                .channels
                .get_signals_mut(sender.shard)
                .throttled_senders
                .push((sender.holder, weight)),
        }
    }

    pub(crate) fn add_throttle_delay(&mut self, holder: HolderId, weight: u32) {
        if self.store.get_live_incarnation(holder).is_some() {
            let delay = self.config.throttle_delay * weight;
            self.backpressure.extend_pause(holder, delay, self.now.monotonic);
        }
    }

    /// Returns how long the rejection that ends `retry` is withheld.
    ///
    /// Delays of one caller and callee add up. Otherwise a caller that answers each rejection with
    /// two calls would double its traffic after every delay.
    pub(crate) fn reserve_backoff(
        &mut self,
        caller: HolderId,
        callee: Option<ComponentId>,
        retry: RetryChain,
    ) -> Option<Duration> {
        let exponent = retry.length.checked_sub(UNDELAYED_RETRY_COUNT + 2)?;
        let delay =
            (INITIAL_BACKOFF * (1 << exponent.min(30))).min(self.config.max_rejection_backoff);
        if delay.is_zero() {
            return None;
        }
        self.statistics.delayed_rejection_count += 1;
        let (state, now) = (&mut self.backpressure, self.now.monotonic);
        state.backoff_pruner.prune_map(&mut state.backoff_ends, |end| *end <= now);
        let end = state.backoff_ends.entry((caller, callee)).or_default();
        *end = now.max(*end) + delay;
        Some(end.duration_since(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_expired_throttles_of_idle_components_are_freed() {
        let (mut backpressure, delay) = (Backpressure::default(), Duration::from_millis(10));
        let get_holder = |counter| HolderId { counter, ..HolderId::KERNEL };
        let pause_end = MonotonicTime::default() + Duration::from_secs(60);
        backpressure.pause_component(get_holder(u64::MAX), pause_end);
        for counter in 0..10_000 {
            let now = MonotonicTime::default() + Duration::from_millis(counter);
            backpressure.extend_pause(get_holder(counter), delay, now);
            assert_eq!(backpressure.check_pause(get_holder(counter), now), None);
            assert!(backpressure.check_pause(get_holder(counter.saturating_sub(9)), now).is_some());
        }
        assert!(backpressure.throttles.len() < 2000);
        assert_eq!(backpressure.throttles[&get_holder(u64::MAX)].pause_end, pause_end);
    }
}
