//! Durable continuations: watches, joins and timers.

use std::{collections::BTreeSet, time::Duration};

use vatwork_abi::{LocalName, Reason, Record, Rejection};
use vatwork_types::ComponentId;

use super::origins::Origin;
use crate::{
    Kernel,
    flow_control::delayed_results::OutcomeClass,
    flow_control::downstream::Trace,
    identity::{HolderId, Identity, PromiseId, RetryChain, iter_outcome_slots},
    storage::{
        rows::{Alarm, Event, Lane, Promise, SchemaIndex, Subscriber, Subscription, Watcher},
        schema::{DelayedResultKey, FailedWatcherKey, WatcherKey},
    },
};

/// What a new watcher waits for.
pub enum Trigger {
    /// Not empty.
    Promises(Vec<PromiseId>),
    /// `delay` is counted from the commit of the transaction.
    Delay { delay: Duration, is_ordered: bool },
}

impl Trigger {
    pub fn count_promises(&self) -> usize {
        if let Self::Promises(promises) = self { promises.len() } else { 0 }
    }
}

/// An event that is about to join an inbox.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Successor<'a> {
    /// It follows results, and the errors that components return. If it `is_selective`, or its receiver multiplies
    /// its retries, it follows only the errors that `proofs` were called for, have decided or have relayed.
    Proof { proofs: &'a [ComponentId], is_selective: bool },
    /// It follows only results, or a periodic timer would end all back-off.
    Timer,
}

/// What the outcomes of a watcher's promises mean for its scheduling.
#[derive(Default)]
struct OutcomeSummary {
    /// Sorted.
    proofs: Vec<ComponentId>,
    /// Of each result, and of each error that a component may have returned.
    origins: Vec<Origin>,
    has_upgrade_rejection: bool,
    has_result: bool,
    /// The longest chain of rejections, and the promise that it ends with.
    longest_chain: Option<(RetryChain, PromiseId)>,
}

/// The chain that a call made in response to the outcome of `promise` continues.
///
/// An upgrade's rejection restarts the chain, because one retry for each upgrade is correct behaviour.
pub fn extend_retry_chain(promise: &Promise) -> RetryChain {
    let previous = promise.retry;
    match promise.outcome {
        Some(Err(Rejection { reason: Reason::Upgraded { incarnation, .. }, .. })) => {
            RetryChain { length: 1, incarnation }
        }
        Some(Err(_)) => RetryChain { length: previous.length.saturating_add(1), ..previous },
        _ => RetryChain::default(),
    }
}

/// Whether `promise`, which has `row`, is fulfilled and is not a monitor.
pub fn is_result(promise: PromiseId, row: &Promise) -> bool {
    !promise.is_monitor && matches!(row.outcome, Some(Ok(_)))
}

impl Kernel {
    pub(crate) fn add_watcher(
        &mut self,
        WatcherKey(component, name): WatcherKey,
        handler: SchemaIndex,
        context: Record,
        trigger: Trigger,
        trace: Trace,
    ) {
        let (promises, alarm_time_us) = match trigger {
            Trigger::Promises(promises) => (promises, None),
            Trigger::Delay { delay, is_ordered } => {
                let alarm = match !is_ordered || delay.is_zero() {
                    true => Alarm::NotifyWatcherWithoutFlush,
                    false => Alarm::NotifyWatcher,
                };
                (Vec::new(), Some(self.set_timer(component, name, delay, alarm)))
            }
        };
        let subscribe =
            |promise| self.add_subscriber(promise, Subscriber::Watcher(component, name));
        let subscriptions: Vec<_> = promises.into_iter().map(subscribe).collect();
        self.index_watches(component, &subscriptions);
        let unsettled_count = subscriptions.len();
        let watcher =
            Watcher { handler, context, subscriptions, unsettled_count, alarm_time_us, trace };
        self.recount_record(component, watcher.get_context_role(), None, Some(&watcher.context));
        self.store.insert(WatcherKey(component, name), watcher);
        self.report_attempt(component, name, true);
    }

    /// Does nothing if the watcher is already gone.
    pub(crate) fn remove_watcher(&mut self, component: HolderId, name: LocalName) {
        let Some(watcher) = self.store.remove(WatcherKey(component, name)) else { return };
        self.store.remove(FailedWatcherKey(component, name));
        if self.store.get_live_incarnation(component).is_some() {
            self.recount_record(
                component,
                watcher.get_context_role(),
                Some(&watcher.context),
                None,
            );
        }
        self.unindex_watcher(component, name, &watcher.subscriptions);
        if let Some(unix_us) = watcher.alarm_time_us {
            self.cancel_timer(component, (unix_us, name));
            self.remove_delayed_result(component, name);
        }
        for subscription in watcher.subscriptions {
            self.remove_subscription(subscription);
        }
    }

    /// One of the watcher's promises has settled.
    pub(crate) fn notify_watcher(&mut self, component: HolderId, name: LocalName) {
        // The destination subscribes it again.
        if self.is_exporting(component) {
            return;
        }
        let watcher = self.get_watcher_mut(component, name);
        watcher.unsettled_count -= 1;
        if watcher.unsettled_count > 0 {
            return;
        }
        let subscriptions = watcher.subscriptions.clone();
        if let Some(attempt) = self.find_final_attempt(component, name) {
            return self.finish_retried_call(component, name, attempt);
        }
        self.report_attempt(component, name, false);
        let summary = self.summarize_outcomes(&subscriptions);
        let chain = summary.longest_chain;
        match chain.and_then(|(retry, promise)| self.reserve_backoff(component, promise, retry)) {
            Some(delay) => {
                if !summary.origins.is_empty() {
                    self.store_delayed_result(component, name, summary.has_result);
                }
                self.delay_notification(component, name, delay);
            }
            None => {
                let is_background = summary.has_upgrade_rejection;
                self.queue_notification(component, name, summary, is_background);
            }
        }
    }

    pub(crate) fn load_delayed_results(&mut self) {
        for key @ DelayedResultKey(component, name) in self.store.load_table() {
            let has_result = *self.store.get(key).expect("row was just loaded");
            self.index_delayed_result(component, name, has_result);
        }
    }

    pub(crate) fn store_delayed_result(
        &mut self,
        component: HolderId,
        name: LocalName,
        has_result: bool,
    ) {
        self.index_delayed_result(component, name, has_result);
        self.store.insert(DelayedResultKey(component, name), has_result);
    }

    fn index_delayed_result(&mut self, component: HolderId, name: LocalName, has_result: bool) {
        let classes = if has_result {
            vec![OutcomeClass::Result]
        } else {
            let watcher = self.store.get(WatcherKey(component, name));
            let subscriptions = watcher.expect("delayed watcher has a row").subscriptions.clone();
            let mut classes = Vec::new();
            for Subscription { promise, .. } in subscriptions {
                let row = self.store.get_promise(promise);
                let origin = row.find_origin(promise);
                let callees =
                    origin.iter().flat_map(Origin::iter_contributors).chain(row.callee.map(Some));
                classes.extend(callees.map(|callee| OutcomeClass::Error { callee }));
            }
            classes
        };
        self.backoff.delayed_results.insert_watcher(component, name, classes);
    }

    /// Returns the watcher's row in `delayed_results`, if it had one.
    pub(crate) fn remove_delayed_result(
        &mut self,
        component: HolderId,
        name: LocalName,
    ) -> Option<bool> {
        let has_result = self.store.remove(DelayedResultKey(component, name))?;
        self.backoff.delayed_results.remove_watcher(component, name);
        Some(has_result)
    }

    /// Ends the back-off of the component's watchers that `successor` has to follow.
    pub(crate) fn release_delayed_results(&mut self, component: HolderId, successor: Successor) {
        let is_multiplying = self.backoff.is_multiplying(component, self.now.monotonic);
        let delayed_results = &self.backoff.delayed_results;
        let names = match successor {
            Successor::Timer => delayed_results.list_by_callees(component, &[]),
            Successor::Proof { proofs, is_selective } if is_selective || is_multiplying => {
                delayed_results.list_by_callees(component, proofs)
            }
            Successor::Proof { .. } => delayed_results.list_watchers(component),
        };
        let mut watchers = Vec::new();
        for name in names {
            let subscriptions = self.get_watcher_mut(component, name).subscriptions.clone();
            let time_us = self.get_watcher_mut(component, name).alarm_time_us;
            self.cancel_timer(component, (time_us.expect("delayed watcher has a timer"), name));
            self.remove_delayed_result(component, name);
            watchers.push((self.summarize_outcomes(&subscriptions).proofs.len(), name));
        }
        // One with a proof may have to follow the others.
        watchers.sort_unstable();
        watchers
            .into_iter()
            .for_each(|(_, name)| self.handle_watcher_alarm(component, name, false));
    }

    fn delay_notification(&mut self, component: HolderId, name: LocalName, delay: Duration) {
        let time_us = self.set_timer(component, name, delay, Alarm::NotifyWatcherWithoutFlush);
        self.get_watcher_mut(component, name).alarm_time_us = Some(time_us);
    }

    /// A timer is due, or the delay of a rejection has ended. `is_ordered` selects a timer's lane.
    pub(crate) fn handle_watcher_alarm(
        &mut self,
        component: HolderId,
        name: LocalName,
        is_ordered: bool,
    ) {
        let watcher = self.get_watcher_mut(component, name);
        watcher.alarm_time_us = None;
        let subscriptions = watcher.subscriptions.clone();
        if subscriptions.is_empty() {
            self.release_delayed_results(component, Successor::Timer);
            let event = Event::Notification { watcher: name, proofs: Vec::new() };
            let schemas = self.store.get_component(component).schemas.clone();
            let lane = match self.get_watcher_mut(component, name).find_decision_resolver(&schemas)
            {
                _ if is_ordered => Lane::Timers,
                Some(_) => Lane::Deadlines,
                None => Lane::UnorderedTimers,
            };
            self.push_event(component, lane, event);
        } else {
            let summary = self.summarize_outcomes(&subscriptions);
            self.remove_delayed_result(component, name);
            self.queue_notification(component, name, summary, true);
        }
    }

    pub(crate) fn get_watcher_mut(&mut self, component: HolderId, name: LocalName) -> &mut Watcher {
        self.store.get_mut(WatcherKey(component, name)).expect("pending watcher has a row")
    }

    fn queue_notification(
        &mut self,
        component: HolderId,
        watcher: LocalName,
        OutcomeSummary { proofs, origins, longest_chain, has_result, .. }: OutcomeSummary,
        is_background: bool,
    ) {
        let is_from_component = !origins.is_empty();
        if proofs.is_empty() {
            // No proof waits for the lane of rejections.
            let is_background = is_background && !is_from_component;
            let lane = if is_background { Lane::Rejections } else { Lane::Notifications };
            return self.push_event(component, lane, Event::Notification { watcher, proofs });
        }
        // Retry loops that keep getting the same proof must not end each other's back-off.
        let is_repeated = longest_chain.is_some_and(|(retry, _)| retry.length > 1);
        if !is_repeated || self.backoff.record_proofs(component, &proofs) {
            let successor = Successor::Proof { proofs: &proofs, is_selective: false };
            self.release_delayed_results(component, successor);
        }
        self.queue_proof_notification(component, watcher, proofs, &origins, has_result);
    }

    fn summarize_outcomes(&mut self, subscriptions: &[Subscription]) -> OutcomeSummary {
        let mut summary = OutcomeSummary::default();
        let mut proofs = BTreeSet::new();
        for subscription in subscriptions {
            let promise = self.store.get_promise(subscription.promise);
            let slots = promise.outcome.iter().flat_map(iter_outcome_slots);
            proofs.extend(slots.filter_map(Identity::as_proof));
            summary.has_upgrade_rejection |= matches!(
                promise.outcome,
                Some(Err(Rejection { reason: Reason::Upgraded { .. }, .. }))
            );
            summary.has_result |= is_result(subscription.promise, promise);
            summary.origins.extend(promise.find_origin(subscription.promise));
            let chain = (extend_retry_chain(promise), subscription.promise);
            summary.longest_chain = summary.longest_chain.max(Some(chain));
        }
        summary.proofs.extend(proofs);
        self.store.count_copy(size_of_val(&summary.proofs[..]));
        summary
    }
}
