//! Calls that stay open for a long time, and three ways to carry them across the callee's upgrade.

use vatwork_sdk::prelude::*;

use crate::{
    MemberId,
    contract::{ContractRef, Price},
};

/// The most subscribers that one delivery notifies, which bounds its fuel and output.
const NOTIFICATION_BATCH_SIZE: usize = 64;

/// What happens to an open subscription when the component that decides it is upgraded.
#[data]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[serde(rename_all = "snake_case")]
pub enum RetryPolicy {
    /// The subscriber's handler receives the upgrade rejection and calls again at once.
    Naive,
    /// The SDK's `retry_on_upgrade` calls again; the handler receives only the final outcome.
    OnUpgrade,
    /// The callee makes the resolver durable, so nothing is rejected.
    DurableResolver,
}

impl RetryPolicy {
    pub fn start_call<T: Data>(self, call: IdempotentCall<T>) -> Promise<T> {
        match self {
            Self::OnUpgrade => call.retry_on_upgrade(),
            Self::Naive | Self::DurableResolver => call.call(),
        }
    }

    pub fn is_durable(self) -> bool {
        self == Self::DurableResolver
    }
}

/// The subscriber's side: the context that its handler needs to act, or to subscribe again.
#[data]
#[derive(Clone, Copy)]
pub struct Subscription {
    /// Distinguishes one subscriber's subscriptions in its audit log.
    pub index: u32,
    pub contract_id: MemberId,
    pub contract: ContractRef,
}

impl Subscription {
    pub fn await_closing_price(self, policy: RetryPolicy) -> Promise<Option<Price>> {
        policy.start_call(self.contract.await_closing_price(policy.is_durable()))
    }
}

/// The callee's side: the resolvers of the open calls, by contract and then by arrival.
#[data]
pub struct Subscribers<T> {
    added_count: u64,
    durable_resolvers: Map<(MemberId, u64), Resolver<T>>,
    /// Empty after an upgrade, when the kernel rejects these resolvers' promises.
    transient_resolvers: TransientMap<(MemberId, u64), Resolver<T>>,
}

impl<T: Data> Default for Subscribers<T> {
    fn default() -> Self {
        Self {
            added_count: 0,
            durable_resolvers: Map::new(),
            transient_resolvers: TransientMap::new(),
        }
    }
}

impl<T: Data + Clone> Subscribers<T> {
    /// Defers the result of the current call until [`Self::notify_batch`] reaches it.
    pub fn add_caller(&mut self, contract_id: MemberId, is_durable: bool) -> Reply<T> {
        let (reply, resolver) = defer_result();
        let key = (contract_id, self.added_count);
        self.added_count += 1;
        if is_durable {
            self.durable_resolvers.insert(&key, resolver.into_durable());
        } else {
            self.transient_resolvers.insert(&key, resolver);
        }
        reply
    }

    /// Resolves a batch of the calls about `contract_id`. Returns whether none is left.
    pub fn notify_batch(&mut self, contract_id: MemberId, value: &T) -> bool {
        let keys = (contract_id, 0)..(contract_id, u64::MAX);
        let durable_entries = self.durable_resolvers.range(keys.clone());
        let entries = durable_entries.chain(self.transient_resolvers.range(keys));
        let batch: Vec<_> = entries.take(NOTIFICATION_BATCH_SIZE).collect();
        let is_complete = batch.len() < NOTIFICATION_BATCH_SIZE;
        for (key, resolver) in batch {
            resolver.resolve(value.clone());
            if self.transient_resolvers.remove(&key).is_none() {
                self.durable_resolvers.remove(&key);
            }
        }
        is_complete
    }

    /// The number of calls added over all incarnations.
    pub fn get_added_count(&self) -> u64 {
        self.added_count
    }
}
