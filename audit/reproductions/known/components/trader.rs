//! Builds chains of promises between a contract and an escrow, and records the order of events.

use std::time::Duration;

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Trader {
    events: Queue<String>,
    result: Option<Promise<u64>>,
    result_resolver: Option<Resolver<u64>>,
    target: Option<Promise<TraderRef>>,
    target_resolver: Option<Resolver<TraderRef>>,
    next_sequence: u64,
    received_count: u64,
    is_failing: bool,
    payment_time_us: u64,
}

#[object]
impl Trader {
    pub fn get_events(&self) -> Vec<String> {
        self.events.iter().collect()
    }

    pub fn record_event(&mut self, event: String) -> Result<()> {
        if self.is_failing {
            return Err("is_failing=true".into());
        }
        self.events.push_back(event);
        self.payment_time_us = get_unix_time_us();
        Ok(())
    }

    pub fn set_failing(&mut self, is_failing: bool) {
        self.is_failing = is_failing;
    }

    pub fn get_payment_time_us(&self) -> u64 {
        self.payment_time_us
    }

    pub fn create_result(&mut self) {
        let (promise, resolver) = create_promise();
        (self.result, self.result_resolver) = (Some(promise), Some(resolver.into_durable()));
    }

    /// Follows the stored promise.
    #[idempotent]
    pub fn get_result(&self) -> Promise<u64> {
        self.result.unwrap()
    }

    #[idempotent]
    pub fn defer_answer(&mut self, _peer: Option<TraderRef>) -> Reply<u64> {
        let (reply, resolver) = defer_result();
        self.result_resolver = Some(resolver.into_durable());
        reply
    }

    pub fn request_answer(&mut self, source: TraderRef, peer: Option<TraderRef>, is_retried: bool) {
        let call = source.defer_answer(peer);
        self.result = Some(if is_retried { call.retry_on_upgrade() } else { call.call() });
    }

    pub fn request_result(&mut self, source: TraderRef, is_retried: bool) {
        let call = source.get_result();
        self.result = Some(if is_retried { call.retry_on_upgrade() } else { call.call() });
    }

    pub fn share_result(&self, receiver: TraderRef) -> Reply<()> {
        receiver.store_result(self.result.unwrap()).tail_call()
    }

    pub fn store_result(&mut self, result: Promise<u64>) {
        self.result = Some(result);
    }

    pub fn add_watchers(&self, watcher_count: u32) {
        for _ in 0..watcher_count {
            self.result.unwrap().watch(Self::handlers().ignore_result());
        }
    }

    pub fn watch_result(&self) {
        self.result.unwrap().watch(Self::handlers().record_result());
    }

    pub fn monitor_peer(&self, peer: TraderRef) {
        peer.monitor().watch(Self::handlers().record_proof());
    }

    #[handler]
    fn ignore_result(_result: Outcome<u64>) {}

    #[handler]
    fn record_result(&mut self, result: Outcome<u64>) {
        self.events.push_back(if result.is_ok() { "result" } else { "rejection" }.into());
    }

    #[handler]
    fn record_proof(&mut self, _proof: Outcome<Termination>) {
        self.events.push_back("proof".into());
    }

    pub fn set_deadline(&self, delay_ms: u64) {
        set_timer(Duration::from_millis(delay_ms), Self::handlers().record_timeout());
    }

    #[timer]
    fn record_timeout(&mut self) {
        self.events.push_back("timeout".into());
    }

    pub fn resolve_result(&mut self) {
        self.result_resolver.take().unwrap().resolve(1);
    }

    /// Makes the deferred answer follow the stored promise.
    pub fn follow_result(&mut self) {
        self.result_resolver.take().unwrap().follow(self.result.unwrap());
    }

    pub fn resolve_and_exit(&mut self) {
        self.resolve_result();
        exit("completed");
    }

    /// The deadline of `escrow` starts after the result is resolved.
    pub fn resolve_and_set_deadline(&mut self, escrow: TraderRef, delay_ms: u64) {
        self.resolve_result();
        escrow.set_deadline(delay_ms).send();
    }

    pub fn receive_item(&mut self, sequence: u64) {
        if sequence != self.received_count && self.events.len() < 10 {
            self.events.push_back(format!("sequence={sequence} expected={}", self.received_count));
        }
        self.received_count += 1;
    }

    pub fn get_received_count(&self) -> u64 {
        self.received_count
    }

    /// Sends numbered messages to a promise of a receiver that is not known yet.
    pub fn pipeline_items(&mut self, item_count: u64) {
        if self.target.is_none() {
            let (promise, resolver) = create_promise();
            (self.target, self.target_resolver) = (Some(promise), Some(resolver.into_durable()));
        }
        for _ in 0..item_count {
            self.target.unwrap().pipeline().receive_item(self.next_sequence).send();
            self.next_sequence += 1;
        }
    }

    pub fn resolve_target(&mut self, receiver: TraderRef) {
        self.target = None;
        if let Some(resolver) = self.target_resolver.take() {
            resolver.resolve(receiver);
        }
    }

    /// Releases the pipelined messages to `receiver`, pays `escrow`, and returns the time.
    pub fn resolve_and_pay(&mut self, receiver: TraderRef, escrow: TraderRef) -> u64 {
        self.resolve_target(receiver);
        escrow.record_event("payment".into()).send();
        get_unix_time_us()
    }

    pub fn finish_trade(&mut self, escrow: TraderRef, direct_count: u64, exits: bool) {
        self.resolve_target(escrow);
        for _ in 0..direct_count {
            escrow.receive_item(self.next_sequence).send();
            self.next_sequence += 1;
        }
        escrow.record_event("payment".into()).send();
        self.resolve_result();
        if exits {
            exit("completed");
        }
    }
}

component!(Trader);
