//! Tracks the unsettled promises whose outcome may exist in a shard that does not know of them.
//!
//! A proxy is *unconfirmed* until the promise's shard has answered its subscription. So is every promise
//! that depends on an unconfirmed one: a follower, a proxy, or the result of a
//! [retried call](super::retried_calls). Their watches are [pending](super::pending_watches).
//!
//! The state of a promise is stored. A task passes each change on to the subscribers, one page in each step,
//! and a new leader repeats that.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::settlements::find_upgraded_component;
use crate::{
    Kernel,
    channels::frame::Item,
    identity::PromiseId,
    scheduler::{Task, TaskKind, TaskState, WorkClass},
    storage::{
        KeyRange,
        rows::{Subscriber, Subscription},
        schema::{ConfirmationKey, PromiseKey, SubscriberKey, UnconfirmedAttemptKey},
    },
};

/// The most dependencies between an unconfirmed promise and the unanswered subscription. Without a limit, each
/// new link of a chain would traverse the chain, and a chain that keeps growing would withhold proofs.
const MAX_HOP_COUNT: u8 = 16;
const PAGE_ROW_COUNT: usize = 64;
const SCAN_TASK: Task = Task::for_shard(TaskKind::SubscriberScans, WorkClass::Foreground);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Confirmation {
    Confirmed,
    Unconfirmed { hop_count: u8 },
}

impl Confirmation {
    /// The state of a promise that depends on one in this state.
    fn add_hop(self) -> Self {
        match self {
            Self::Unconfirmed { hop_count } if hop_count < MAX_HOP_COUNT => {
                Self::Unconfirmed { hop_count: hop_count + 1 }
            }
            _ => Self::Confirmed,
        }
    }
}

struct SubscriberScan {
    promise: PromiseId,
    /// A pending watch gets this number plus its index.
    first_number: u64,
    is_started: bool,
    remaining: KeyRange,
}

#[derive(Default)]
pub struct SubscriberScans {
    queue: VecDeque<SubscriberScan>,
    /// The `first_number` of each promise's last element in `queue`.
    last_numbers: FxHashMap<PromiseId, u64>,
}

impl Kernel {
    pub(crate) fn load_confirmations(&mut self) {
        self.store.load_table::<UnconfirmedAttemptKey>();
        for ConfirmationKey(promise) in self.store.load_table() {
            self.queue_subscriber_scan(promise, true);
        }
    }

    /// Makes the watches of a settled `promise` that the previous leader did not serve pending. No proof
    /// waits for an upgrade's rejections, which are paced.
    pub(super) fn inherit_unserved_watches(&mut self, promise: PromiseId) {
        if !promise.is_monitor
            && find_upgraded_component(self.store.get_promise(promise)).is_none()
            && !self.subscriber_scans.last_numbers.contains_key(&promise)
        {
            self.queue_subscriber_scan(promise, true);
        }
    }

    fn get_confirmation(&mut self, promise: PromiseId) -> Confirmation {
        self.store.get(ConfirmationKey(promise)).copied().unwrap_or(Confirmation::Confirmed)
    }

    /// `proxy` is about to subscribe, for its first dependent.
    pub(super) fn await_confirmation(&mut self, proxy: PromiseId) {
        if !proxy.is_monitor {
            *self.store.get_slot(ConfirmationKey(proxy)) =
                Some(Confirmation::Unconfirmed { hop_count: 0 });
        }
    }

    /// Does nothing if `promise` is settled or freed.
    pub(crate) fn set_confirmation(&mut self, promise: PromiseId, confirmation: Confirmation) {
        if self.get_confirmation(promise) == confirmation || !self.is_unsettled(promise) {
            return;
        }
        *self.store.get_slot(ConfirmationKey(promise)) = Some(confirmation);
        if confirmation == Confirmation::Confirmed {
            self.end_pending_watches(promise);
            self.confirm_retried_call(promise);
        }
        self.queue_subscriber_scan(promise, confirmation != Confirmation::Confirmed);
    }

    fn is_unsettled(&mut self, promise: PromiseId) -> bool {
        self.store.get(PromiseKey(promise)).is_some_and(|row| row.outcome.is_none())
    }

    /// Confirms the result of a retried call that is unconfirmed because of `attempt`.
    pub(super) fn confirm_retried_call(&mut self, attempt: PromiseId) {
        if let Some(promise) = self.store.remove(UnconfirmedAttemptKey(attempt)) {
            self.set_confirmation(promise, Confirmation::Confirmed);
        }
    }

    /// Passes the state of a promise to its newest subscriber.
    pub(super) fn initialize_subscriber(
        &mut self,
        subscription: Subscription,
        subscriber: Subscriber,
    ) {
        let is_confirmed = self.get_confirmation(subscription.promise) == Confirmation::Confirmed;
        if !(is_confirmed && subscriber.is_follower()) {
            let number = self.pending_watches.allocate_numbers(1);
            self.update_subscriber(subscription, subscriber, number);
        }
    }

    /// Passes the state of a promise to `subscriber`. A watch that becomes pending gets `number`.
    fn update_subscriber(
        &mut self,
        subscription: Subscription,
        subscriber: Subscriber,
        number: u64,
    ) {
        let promise = subscription.promise;
        if promise.is_monitor {
            return;
        }
        let (confirmation, is_settled) =
            (self.get_confirmation(promise), !self.is_unsettled(promise));
        let (shard, dependent) = match subscriber {
            Subscriber::Watcher(component, name)
                if is_settled || confirmation != Confirmation::Confirmed =>
            {
                self.pending_watches.add_watch(component, subscription, number);
                let retried_promise = (!is_settled && subscription.index == 0)
                    .then(|| self.find_retried_promise(component, name));
                let Some(dependent) = retried_promise.flatten() else { return };
                *self.store.get_slot(UnconfirmedAttemptKey(promise)) = Some(dependent);
                (self.shard, dependent)
            }
            Subscriber::Follower(resolver) | Subscriber::ComponentFollower(resolver, _)
                if !is_settled =>
            {
                (resolver.promise.shard, resolver.promise)
            }
            Subscriber::Shard(shard) if !is_settled => (shard, promise),
            _ => return,
        };
        match shard == self.shard {
            true => self.set_confirmation(dependent, confirmation.add_hop()),
            false => self.send_item(shard, Item::Confirmation(dependent, confirmation.add_hop())),
        }
    }

    fn queue_subscriber_scan(&mut self, promise: PromiseId, holds_proofs: bool) {
        let indexes =
            self.store.get(PromiseKey(promise)).map_or(0..0, |row| row.subscribers.clone());
        let first_number = self.pending_watches.allocate_numbers(indexes.end.max(1));
        if holds_proofs {
            self.pending_watches.begin_scan(first_number);
        }
        let [start, end] = [indexes.start, indexes.end].map(|index| (promise, index.max(1)));
        let remaining = KeyRange::from_bounds::<SubscriberKey>(start, end);
        let SubscriberScans { queue, last_numbers } = &mut self.subscriber_scans;
        queue.push_back(SubscriberScan { promise, first_number, is_started: false, remaining });
        last_numbers.insert(promise, first_number);
        self.wake_task(SCAN_TASK);
    }

    pub(crate) fn run_subscriber_scan_step(&mut self) -> TaskState {
        let Some(mut scan) = self.subscriber_scans.queue.pop_front() else {
            return TaskState::Idle;
        };
        let SubscriberScan { promise, first_number, .. } = scan;
        for (index, subscriber) in self.read_subscriber_page(&mut scan) {
            self.update_subscriber(
                Subscription { promise, index },
                subscriber,
                first_number + index,
            );
        }
        if !scan.remaining.is_empty() {
            self.subscriber_scans.queue.push_front(scan);
            return TaskState::Ready;
        }
        self.end_watch_scan(first_number);
        if self.subscriber_scans.last_numbers[&promise] == first_number {
            self.subscriber_scans.last_numbers.remove(&promise);
            // A replacement of lost shards settles promises without a kernel, and keeps this row.
            if self.get_confirmation(promise) == Confirmation::Confirmed
                || !self.is_unsettled(promise)
            {
                self.store.remove(ConfirmationKey(promise));
            }
        }
        TaskState::from_readiness(!self.subscriber_scans.queue.is_empty())
    }

    fn read_subscriber_page(&mut self, scan: &mut SubscriberScan) -> Vec<(u64, Subscriber)> {
        if !std::mem::replace(&mut scan.is_started, true) {
            let row = self.store.get(PromiseKey(scan.promise));
            return Vec::from_iter(row.and_then(|row| Some((0, row.first_subscriber.clone()?))));
        }
        let page =
            self.store.scan_bounded_page::<SubscriberKey>(&mut scan.remaining, PAGE_ROW_COUNT);
        page.into_iter().map(|(SubscriberKey(_, index), subscriber)| (index, subscriber)).collect()
    }
}
