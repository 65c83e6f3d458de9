//! The history of the long-lived promises. A subscription is a series of promises: the first call,
//! and one more for each upgrade rejection that its handler received.

use std::{collections::BTreeSet, ops::Range};

use anyhow::Result;
use rustc_hash::FxHashMap;
use settlement::{
    MemberId,
    audit::{OutcomeKind, Topic},
};
use vatwork_checker::{Event, Outcome};

use super::{
    RetryMode,
    controller::Controller,
    layout::{HUB, Layout},
    lifecycle::record_termination,
};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct SubscriptionId {
    pub waiter: MemberId,
    pub topic: Topic,
    pub index: u32,
}

impl SubscriptionId {
    fn get_contract(self, layout: &Layout) -> MemberId {
        match self.waiter {
            HUB => self.index,
            account => layout.get_approved_contract(account, self.index as usize),
        }
    }

    fn get_promise_number(self, retry_count: u8) -> u64 {
        let Self { waiter, topic, index } = self;
        u64::from(waiter) << 41
            | u64::from(index) << 9
            | (topic as u64) << 8
            | u64::from(retry_count)
    }
}

fn list_subscriptions(layout: &Layout) -> impl Iterator<Item = SubscriptionId> {
    let topic = Topic::ClosingPrice;
    let of_hub =
        layout.contracts.clone().map(move |index| SubscriptionId { waiter: HUB, topic, index });
    of_hub.chain(layout.accounts.clone().flat_map(|waiter| {
        let indexes = 0..layout.get_account_share(waiter, layout.approval_count) as u32;
        indexes.flat_map(move |index| {
            [Topic::Exit, Topic::ClosingPrice].map(|topic| SubscriptionId { waiter, topic, index })
        })
    }))
}

#[derive(Clone, Copy, Default)]
struct SubscriptionState {
    rejection_count: u8,
    has_ended: bool,
}

/// What the waiters' handlers have reported so far.
#[derive(Default)]
pub struct SubscriptionHistory {
    states: FxHashMap<SubscriptionId, SubscriptionState>,
    /// The upgrade rejections of promises that the hub decided.
    pub hub_rejection_count: u64,
}

impl SubscriptionHistory {
    /// Records one run of a handler. Call it in the order of the waiter's audit log.
    pub fn record_outcome(
        &mut self,
        controller: &Controller,
        id: SubscriptionId,
        kind: OutcomeKind,
    ) {
        let state = self.states.entry(id).or_default();
        let promise = id.get_promise_number(state.rejection_count);
        let outcome = match kind {
            OutcomeKind::Fulfilled => Outcome::Fulfilled,
            OutcomeKind::Upgraded { incarnation } => Outcome::Upgraded { incarnation },
            OutcomeKind::Terminated => Outcome::Terminated,
            OutcomeKind::Rejected => Outcome::Rejected,
        };
        controller.record_event(Event::PromiseSettled { promise, watcher: id.waiter, outcome });
        match (id.topic, outcome) {
            (_, Outcome::Upgraded { .. }) => {
                state.rejection_count = state.rejection_count.saturating_add(1);
                self.hub_rejection_count += u64::from(id.topic == Topic::Exit);
            }
            (Topic::Exit, Outcome::Fulfilled) | (Topic::ClosingPrice, Outcome::Terminated) => {
                state.has_ended = true;
                record_termination(
                    &controller.context,
                    id.waiter,
                    id.get_contract(&controller.layout),
                );
            }
            (Topic::ClosingPrice, Outcome::Fulfilled) => state.has_ended = true,
            (Topic::Exit, Outcome::Terminated) | (_, Outcome::Rejected) => {}
        }
    }

    pub fn list_open_subscriptions(&self, layout: &Layout) -> impl Iterator<Item = SubscriptionId> {
        list_subscriptions(layout)
            .filter(|id| !self.states.get(id).is_some_and(|state| state.has_ended))
    }

    /// Records each escrow that has no proof for a contract that the scenario terminated.
    pub fn record_missing_proofs(&self, controller: &Controller) {
        let layout = &controller.layout;
        for id in self.list_open_subscriptions(layout).filter(|id| id.topic == Topic::Exit) {
            let component = id.get_contract(layout);
            if layout.terminated_contracts.contains(&component) {
                controller.record_event(Event::MonitorPending { observer: id.waiter, component });
            }
        }
    }
}

/// Checks that the kernel's tables hold a resolver for each subscription that concerns
/// `contracts`, and no other. The cluster must be idle, because a trade holds a resolver too.
pub async fn verify_promise_tables(
    controller: &Controller,
    contracts: Range<MemberId>,
) -> Result<()> {
    let layout = &controller.layout;
    let (mut hub_count, mut contract_count) = (0, 0);
    for id in list_subscriptions(layout).filter(|id| contracts.contains(&id.get_contract(layout))) {
        contract_count += u64::from(id.topic == Topic::ClosingPrice);
        // With `retry_on_upgrade`, the waiter decides the promise that its handler watches.
        let is_retried_by_hub =
            id.waiter == HUB && controller.options.retry == RetryMode::OnUpgrade;
        hub_count += u64::from(id.topic == Topic::Exit || is_retried_by_hub);
    }
    for (name, deciders, expected) in [
        ("decided_promise_count of the hub", HUB..HUB + 1, hub_count),
        ("decided_promise_count of the contracts", contracts, contract_count),
    ] {
        let actual =
            controller.sum_counts(deciders, |details| details.tables.decided_promise_count);
        controller.check_value(name, actual.await?, expected);
    }
    Ok(())
}

/// Records the deciders' side, once every contract has ended. The kernel's table sizes showed that
/// all subscriptions were open before the upgrades and again after them, and each decider was
/// upgraded at most once.
pub fn record_deciders(controller: &Controller) {
    let layout = &controller.layout;
    let upgraded: BTreeSet<_> = layout.list_upgraded_members().chain([HUB]).collect();
    // To its watcher, the promise that `retry_on_upgrade` returns is durable too.
    let is_durable = controller.options.retry != RetryMode::Naive;
    for id in list_subscriptions(layout) {
        let decider = if id.topic == Topic::Exit { HUB } else { id.get_contract(layout) };
        let retry_count = u8::from(!is_durable && upgraded.contains(&decider));
        for attempt in 0..=retry_count {
            let (promise, incarnation) = (id.get_promise_number(attempt), u32::from(attempt) + 1);
            controller.record_event(Event::PromiseHeld {
                promise,
                decider,
                incarnation,
                is_durable,
            });
        }
        if !layout.terminated_contracts.contains(&decider) {
            let promise = id.get_promise_number(retry_count);
            controller.record_event(Event::PromiseFulfilled { promise });
        }
    }
}
