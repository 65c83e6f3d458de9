//! A hub whose subscribers share one promise, and a market with a periodic timer and a decision.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Party {
    tick: Option<(Promise<()>, Resolver<()>)>,
    processed_count: u64,
    decision: Option<(Decision<()>, u64)>,
    last_heartbeat_us: u64,
    max_heartbeat_gap_ms: u64,
}

#[object]
impl Party {
    /// Every subscriber gets the same promise.
    pub fn subscribe(&mut self, subscriber: PartyRef, watch_count: u64) {
        let tick = self.tick.get_or_insert_with(create_promise).0;
        subscriber.watch_tick(Self::get_ref(), tick, watch_count).send();
    }

    pub fn watch_tick(&mut self, hub: PartyRef, tick: Promise<()>, watch_count: u64) {
        (0..watch_count).for_each(|_| tick.watch(Self::handlers().renew_subscription(hub)));
        self.processed_count += 1;
    }

    #[handler]
    fn renew_subscription(hub: PartyRef, _tick: Outcome<()>) {
        hub.compute_quote().watch(Self::handlers().discard_quote());
    }

    #[handler]
    fn discard_quote(_quote: Outcome<()>) {}

    /// Takes about 1 ms.
    pub fn compute_quote(&mut self) {
        (0..1_500_000u64).for_each(|index| _ = std::hint::black_box(index));
        self.processed_count += 1;
    }

    pub fn get_processed_count(&self) -> u64 {
        self.processed_count
    }

    /// Watches its own promise, which never settles, and starts a heartbeat of 100 ms.
    pub fn start_market(&mut self, watch_count: u64) {
        let (promise, resolver) = create_promise();
        (0..watch_count).for_each(|_| promise.watch(Self::handlers().discard_quote()));
        (self.tick, self.last_heartbeat_us) = (Some((promise, resolver)), get_unix_time_us());
        self.record_heartbeat();
    }

    #[timer]
    fn record_heartbeat(&mut self) {
        self.max_heartbeat_gap_ms = self.get_max_gap_ms();
        self.last_heartbeat_us = get_unix_time_us();
        set_unordered_timer(Duration::from_millis(100), Self::handlers().record_heartbeat());
    }

    pub fn get_max_gap_ms(&self) -> u64 {
        self.max_heartbeat_gap_ms
            .max(get_unix_time_us().saturating_sub(self.last_heartbeat_us) / 1000)
    }

    pub fn open_trade(&mut self, timeout_ms: u64) {
        let decision = Decision::new(Some(Duration::from_millis(timeout_ms)));
        self.decision = Some((decision, get_unix_time_us() + timeout_ms * 1000));
    }

    /// Returns whether `commit` succeeded, and the milliseconds since the deadline.
    pub fn confirm_trade(&mut self) -> (bool, i64) {
        let (decision, deadline_us) = self.decision.take().expect("there is no decision");
        (decision.commit(()).is_ok(), (get_unix_time_us() as i64 - deadline_us as i64) / 1000)
    }
}

component!(Party);
