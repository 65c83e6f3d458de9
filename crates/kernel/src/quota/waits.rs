//! Holds an event whose delivery would exceed its component's storage quota. See
//! `journal/bugs/storage-quota-skips-message.md`.
//!
//! The delivery is discarded, and the event stays at the head of its lane. So whatever must follow it waits too: its
//! sender's later messages, that sender's proof, and the ordered timers. Other lanes run, and can free storage.
//!
//! A client's call waits in the same way while its large outcome could fill a disk.
//!
//! All of this is volatile: a new leader runs the event again, with its own quota.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use vatwork_abi::LocalName;
use vatwork_types::MonotonicTime;

use crate::{
    Kernel,
    identity::HolderId,
    storage::rows::{Event, Lane},
};

/// The least time before a fall in the usage repeats a discarded delivery.
const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
struct QuotaWait {
    /// Why the head of each lane was discarded.
    causes: BTreeMap<Lane, String>,
    /// Those lanes, and the ones that must follow them.
    held_lanes: BTreeSet<Lane>,
    /// The highest usage at which a delivery was discarded.
    used_bytes: u64,
    /// The sessions whose calls wait because of their clients' stored outcomes.
    sessions: BTreeSet<HolderId>,
    retry_time: MonotonicTime,
}

#[derive(Default)]
pub struct QuotaWaits(BTreeMap<HolderId, QuotaWait>);

impl QuotaWaits {
    pub fn is_waiting(&self, component: HolderId, lane: Lane) -> bool {
        self.0.get(&component).is_some_and(|wait| wait.causes.contains_key(&lane))
    }

    /// Records that `lane` is held behind a waiting one.
    pub fn add_held_lane(&mut self, component: HolderId, lane: Lane) {
        self.0.get_mut(&component).expect("a lane waits").held_lanes.insert(lane);
    }
}

impl Kernel {
    /// A client's call is rejected instead, because its session stores that outcome. If it waited, the client could not
    /// make the calls that free storage.
    pub(crate) fn can_wait_for_quota(&mut self, component: HolderId, lane: Lane) -> bool {
        !matches!(self.store.peek_event(component, lane), Event::Message(message)
            if message.sender.holder.is_session() && message.reply.is_some())
    }

    /// The delivery of the head of `lane` has been discarded. `cause` names the quota.
    pub(crate) fn wait_for_quota(&mut self, component: HolderId, lane: Lane, cause: String) {
        self.close_bypass();
        if matches!(lane, Lane::UnorderedTimers | Lane::Deadlines) {
            // No unordered timer may wait for another, so this one runs again, and waits, as an ordered one.
            let event = self.pop_event(component, lane);
            return self.push_event(component, Lane::Timers, event);
        }
        self.scheduler.hold_lane(component, lane);
        let used_bytes = self.store.get_usage(component).get_total_bytes();
        let id = self.get_component_id(component);
        let wait = self.quota_waits.0.entry(component).or_insert_with(|| {
            tracing::warn!(component = %id, cause, "a delivery waits for a quota");
            QuotaWait { retry_time: self.now.monotonic + RETRY_DELAY, ..QuotaWait::default() }
        });
        wait.used_bytes = wait.used_bytes.max(used_bytes);
        wait.causes.insert(lane, cause);
        wait.held_lanes.insert(lane);
    }

    /// The delivery of the head of `lane` has been discarded, because its outcome for `session` could fill a disk.
    pub(crate) fn wait_for_outcome_space(
        &mut self,
        component: HolderId,
        lane: Lane,
        session: HolderId,
    ) {
        let limit_bytes = self.disk_limits.get_outcome_limit();
        let cause = format!(
            "disk space: its caller's sessions store more than limit_bytes={limit_bytes}; see `vatwork session list`"
        );
        self.wait_for_quota(component, lane, cause);
        self.quota_waits.0.get_mut(&component).expect("a lane waits").sessions.insert(session);
    }

    /// Causes a slice, and so a review, if any call waits for the disks, whose space has changed.
    pub(crate) fn schedule_outcome_review(&mut self) {
        for (component, wait) in &self.quota_waits.0 {
            if !wait.sessions.is_empty() {
                self.scheduler.schedule_wake(*component, wait.retry_time);
            }
        }
    }

    /// Repeats the deliveries of each component whose usage, or whose caller's, has fallen. Only a slice changes a usage,
    /// so no timer polls.
    pub(crate) fn review_quota_waits(&mut self) {
        for component in Vec::from_iter(self.quota_waits.0.keys().copied()) {
            let QuotaWait { used_bytes, retry_time, .. } = self.quota_waits.0[&component];
            let sessions = self.quota_waits.0[&component].sessions.clone();
            if self.store.get_usage(component).get_total_bytes() >= used_bytes
                && sessions.into_iter().all(|session| self.exceeds_outcome_limit(session))
            {
                continue;
            }
            match retry_time <= self.now.monotonic {
                true => self.release_quota_waits(component),
                false => self.scheduler.schedule_wake(component, retry_time),
            }
        }
    }

    /// Makes the waiting events of `component` run again.
    pub(crate) fn release_quota_waits(&mut self, component: HolderId) {
        for lane in self.quota_waits.0.remove(&component).unwrap_or_default().held_lanes {
            self.scheduler.release_lane(component, lane);
        }
    }

    /// Ends the wait of the timer `name`, which has been cancelled.
    pub(crate) fn release_cancelled_timer(&mut self, component: HolderId, name: LocalName) {
        if self.quota_waits.is_waiting(component, Lane::Timers)
            && matches!(*self.store.peek_event(component, Lane::Timers),
                Event::Notification { watcher, .. } if watcher == name)
        {
            self.release_quota_waits(component);
        }
    }

    /// Finds a lane whose head waits for the quota, and describes that wait.
    pub(crate) fn find_quota_blocked_lane(&self, component: HolderId) -> Option<(Lane, String)> {
        let (lane, cause) = self.quota_waits.0.get(&component)?.causes.first_key_value()?;
        Some((*lane, cause.clone()))
    }
}
