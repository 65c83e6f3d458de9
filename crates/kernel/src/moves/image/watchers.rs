//! Moves watchers and timers.
//!
//! From the first page on, the source notifies no watcher of the component. The destination subscribes an incomplete
//! one to all its promises again. A complete one has its event or its back-off already, and needs only the outcomes.

use serde::{Deserialize, Serialize};
use vatwork_abi::LocalName;
use vatwork_types::ComponentId;

use super::{export::Exporter, page::Row};
use crate::{
    Kernel,
    identity::{HolderId, PromiseId, RetryChain},
    storage::{
        rows::{Alarm, Subscriber, Subscription, Watcher},
        schema::{ImageImportKey, PromiseKey, TimerKey, WatcherKey},
    },
};

/// The index of a subscription that was served in another shard. No subscriber has it.
const SERVED_INDEX: u64 = u64::MAX;

#[derive(Debug, Serialize, Deserialize)]
pub struct MovedWatcher {
    /// Its deadline is in the source's service time, and the indexes of its subscriptions have no meaning.
    pub watcher: Watcher,
    /// Present if it has a deadline.
    alarm: Option<Alarm>,
    /// For each subscription, what its promise's row has for the back-off of a rejection.
    calls: Vec<(Option<ComponentId>, RetryChain)>,
}

impl MovedWatcher {
    pub fn iter_promises(&self) -> impl Iterator<Item = PromiseId> {
        self.watcher.subscriptions.iter().map(|subscription| subscription.promise)
    }
}

impl Kernel {
    pub(super) fn export_watchers(&mut self, exporter: &mut Exporter) {
        self.take_remaining_rows(exporter, Self::export_watcher);
    }

    fn export_watcher(&mut self, exporter: &mut Exporter, key: WatcherKey, watcher: Watcher) {
        let WatcherKey(component, name) = key;
        let (mut calls, mut outcomes) = (Vec::new(), Vec::new());
        for &subscription @ Subscription { promise, .. } in &watcher.subscriptions {
            // A partial image can lack the outcomes of its last watcher.
            if watcher.unsettled_count == 0 && exporter.export.destination != self.shard {
                outcomes.push(self.create_outcome_row(component, promise));
            }
            let row = self.store.get_promise(promise);
            calls.push((row.callee, row.retry));
            self.adjust_promise(promise, 1);
            self.remove_subscription(subscription);
        }
        let alarm = (watcher.alarm_time_us)
            .and_then(|time_us| self.store.remove(TimerKey(component, time_us, name)));
        let delayed_result = self.remove_delayed_result(component, name);
        let rows =
            [Row::Watcher(name, Box::new(MovedWatcher { watcher, alarm, calls }))].into_iter();
        let delayed_result = delayed_result.map(|has_result| Row::DelayedResult(name, has_result));
        for row in rows.chain(outcomes).chain(delayed_result) {
            self.append_row(&mut exporter.buffer, row);
        }
    }

    pub(super) fn import_watcher(
        &mut self,
        component: HolderId,
        name: LocalName,
        moved: MovedWatcher,
    ) {
        let MovedWatcher { mut watcher, alarm, calls } = moved;
        for (subscription, call) in watcher.subscriptions.iter_mut().zip(calls) {
            let promise = subscription.promise;
            if promise.shard != self.shard
                && let Some(proxy) = self.store.get_mut(PromiseKey(promise))
                && proxy.callee.is_none()
            {
                (proxy.callee, proxy.retry) = call;
            }
            subscription.index = SERVED_INDEX;
            if watcher.unsettled_count > 0 {
                *subscription = self.add_subscriber(promise, Subscriber::Watcher(component, name));
                self.adjust_promise(promise, -1);
            }
        }
        if watcher.unsettled_count > 0 {
            watcher.unsettled_count = watcher.subscriptions.len();
            self.index_watches(component, &watcher.subscriptions);
        }
        let import = self.store.get(ImageImportKey(component)).expect("page was validated");
        let offset_us = import.time_offset_us;
        watcher.alarm_time_us = watcher.alarm_time_us.zip(alarm).map(|(time_us, alarm)| {
            self.set_timer_at(component, name, time_us.saturating_add_signed(offset_us), alarm)
        });
        self.store.insert(WatcherKey(component, name), watcher);
    }
}
