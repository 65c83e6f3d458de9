//! A relay's calls follow one stored call to a hub. A waiter retries upgrade rejections from a timer.
//! With the feature `nested`, a successful call replaces the timer.

use vatwork_sdk::prelude::*;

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

    pub fn relay_price(&self) -> Promise<u64> {
        self.price.unwrap()
    }

    pub fn request_price(&mut self, relay: RetrierRef, has_timer: bool) {
        self.attempt_count += 1;
        relay.relay_price().watch(Self::handlers().retry_if_upgraded(relay, has_timer));
    }

    #[handler]
    fn retry_if_upgraded(&mut self, relay: RetrierRef, has_timer: bool, price: Outcome<u64>) {
        if !price.is_err_and(|rejection| rejection.is_decider_upgraded()) {
            return;
        }
        if has_timer && cfg!(feature = "nested") {
            relay.get_attempt_count().watch(Self::handlers().repeat_after_call(relay));
        } else if has_timer {
            set_timer(Duration::from_millis(50), Self::handlers().repeat_request(relay));
        } else {
            self.request_price(relay, false);
        }
    }

    #[handler]
    fn repeat_after_call(&mut self, relay: RetrierRef, _count: Outcome<u64>) {
        self.request_price(relay, true);
    }

    #[timer]
    fn repeat_request(&mut self, relay: RetrierRef) {
        self.request_price(relay, true);
    }

    pub fn get_attempt_count(&self) -> u64 {
        self.attempt_count
    }
}

component!(Retrier);
