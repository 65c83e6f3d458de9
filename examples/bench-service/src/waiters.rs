//! Both ends of calls that wait for ever, and that are repeated after each upgrade of the callee.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Waiters {
    subscription_count: u64,
    resolvers: TransientQueue<Resolver<()>>,
    /// The promise that the callers of one incarnation share.
    shared_promise: Option<(u32, Promise<()>)>,
}

#[object]
impl Waiters {
    #[idempotent]
    pub fn wait_for_event(&mut self, is_shared: bool) -> Reply<()> {
        self.subscription_count += 1;
        if !is_shared {
            let (reply, resolver) = defer_result();
            self.resolvers.push_back(resolver);
            return reply;
        }
        let current = self.shared_promise.filter(|(owner, _)| *owner == get_incarnation());
        let (_, promise) = *self.shared_promise.insert(current.unwrap_or_else(|| {
            let (promise, resolver) = create_promise();
            self.resolvers.push_back(resolver);
            (get_incarnation(), promise)
        }));
        Reply::from_promise(promise)
    }

    /// The calls of `wait_for_event` so far, repetitions included.
    #[idempotent]
    pub fn count_subscriptions(&self) -> u64 {
        self.subscription_count
    }

    pub fn subscribe(&self, hub: WaitersRef, count: u64, is_shared: bool) {
        (0..count).for_each(|_| Self::call_hub(hub, is_shared));
    }

    fn call_hub(hub: WaitersRef, is_shared: bool) {
        hub.wait_for_event(is_shared).watch(Self::handlers().handle_outcome(hub, is_shared));
    }

    #[handler]
    fn handle_outcome(hub: WaitersRef, is_shared: bool, outcome: Outcome<()>) {
        if outcome.is_err_and(|rejection| rejection.is_decider_upgraded()) {
            Self::call_hub(hub, is_shared);
        }
    }
}
