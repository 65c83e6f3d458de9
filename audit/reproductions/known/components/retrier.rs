//! Builds with both SDKs. A waiter calls a relay, which shares one call to a hub among its callers.

use vatwork_sdk::prelude::*;

const MAX_ATTEMPT_COUNT: u64 = 20_000;

#[data]
#[derive(Default)]
pub struct Retrier {
    resolver: Option<Resolver<u64>>,
    price: Option<Promise<u64>>,
    attempt_count: u64,
}

#[object]
impl Retrier {
    pub fn await_price(&mut self) -> Reply<u64> {
        let (reply, resolver) = defer_result();
        self.resolver = Some(resolver);
        reply
    }

    pub fn subscribe_to_hub(&mut self, hub: RetrierRef) {
        self.price = Some(hub.await_price().call());
    }

    pub fn relay_price(&self) -> Reply<u64> {
        let (reply, resolver) = defer_result();
        self.price.unwrap().watch(Self::handlers().finish_relay(resolver));
        reply
    }

    #[handler]
    fn finish_relay(resolver: Resolver<u64>, price: Outcome<u64>) {
        resolver.settle(price);
    }

    pub fn request_price(&mut self, relay: RetrierRef) {
        self.attempt_count += 1;
        relay.relay_price().watch(Self::handlers().retry_if_upgraded(relay));
    }

    #[handler]
    fn retry_if_upgraded(&mut self, relay: RetrierRef, price: Outcome<u64>) {
        if price.is_err_and(|rejection| rejection.get_upgrade().is_some())
            && self.attempt_count < MAX_ATTEMPT_COUNT
        {
            self.request_price(relay);
        }
    }

    pub fn get_attempt_count(&self) -> u64 {
        self.attempt_count
    }
}

component!(Retrier);
