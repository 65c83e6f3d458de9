//! Records the order of results, proofs and timeouts, and the lateness of timers.

use std::time::Duration;

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Observer {
    events: Vec<String>,
    result: Option<Promise<u64>>,
    resolver: Option<Resolver<u64>>,
    report_resolver: Option<Resolver<Termination>>,
    sample_count: u64,
    max_delay_ms: u64,
}

#[object]
impl Observer {
    pub fn get_events(&self) -> Vec<String> {
        self.events.clone()
    }

    pub fn record_event(&mut self, event: String) -> u64 {
        self.events.push(event.trim().into());
        1
    }

    pub fn send_payment(&self, escrow: ObserverRef, padding_bytes: u32) {
        escrow.record_event(format!("payment{}", " ".repeat(padding_bytes as usize))).send();
    }

    pub fn defer_answer(&mut self) -> Reply<u64> {
        let (reply, resolver) = defer_result();
        self.resolver = Some(resolver);
        reply
    }

    pub fn request_answer(&self, source: ObserverRef, receiver: ObserverRef) -> Reply<()> {
        receiver.store_result(source.defer_answer().call()).tail_call()
    }

    pub fn store_result(&mut self, result: Promise<u64>) {
        self.result = Some(result);
    }

    /// Follows the stored promise.
    pub fn get_result(&self) -> Promise<u64> {
        self.result.unwrap()
    }

    /// Follows the result of a new call.
    pub fn relay_answer(&self, source: ObserverRef) -> Promise<u64> {
        source.defer_answer().call()
    }

    pub fn watch_relayed_answer(&self, relay: ObserverRef, source: ObserverRef) {
        relay.relay_answer(source).watch(Self::handlers().record_result());
    }

    pub fn watch_followed_result(&self, relay: ObserverRef) {
        relay.get_result().watch(Self::handlers().record_result());
    }

    pub fn watch_result(&self) {
        self.result.unwrap().watch(Self::handlers().record_result());
    }

    #[handler]
    fn record_result(&mut self, result: Outcome<u64>) {
        self.events.push(if result.is_ok() { "result" } else { "rejection" }.into());
    }

    pub fn resolve_result(&mut self) {
        self.resolver.take().unwrap().resolve(1);
    }

    pub fn exit_component(&self) {
        exit("completed");
    }

    /// Answers with the proof of `contract`.
    pub fn report_exit(&mut self, contract: ObserverRef) -> Reply<Termination> {
        let (reply, resolver) = defer_result();
        self.report_resolver = Some(resolver);
        contract.monitor().watch(Self::handlers().resolve_report());
        reply
    }

    #[handler]
    fn resolve_report(&mut self, proof: Outcome<Termination>) -> Result<()> {
        self.report_resolver.take().unwrap().resolve(proof?);
        Ok(())
    }

    pub fn request_report(&self, reporter: ObserverRef, contract: ObserverRef, event: String) {
        reporter.report_exit(contract).watch(Self::handlers().record_proof(event));
    }

    pub fn monitor_contract(&self, contract: ObserverRef, event: String) {
        contract.monitor().watch(Self::handlers().record_proof(event));
    }

    #[handler]
    fn record_proof(&mut self, event: String, proof: Outcome<Termination>) {
        self.events.push(if proof.is_ok() { event } else { format!("rejected {event}") });
    }

    pub fn reject_call(&self) -> Result<u64> {
        Err("insufficient funds".into())
    }

    /// After `retry_count` rejections, joins a result of `contract` with a rejection of `bank`.
    pub fn start_trade(&mut self, contract: ObserverRef, bank: ObserverRef, retry_count: u32) {
        if retry_count > 0 {
            let handler = Self::handlers().retry_trade(contract, bank, retry_count - 1);
            return bank.reject_call().watch(handler);
        }
        join((contract.pay_and_exit().call(), bank.reject_call().call()))
            .watch(Self::handlers().record_join());
    }

    #[handler]
    fn retry_trade(
        &mut self,
        contract: ObserverRef,
        bank: ObserverRef,
        retry_count: u32,
        _outcome: Outcome<u64>,
    ) {
        self.start_trade(contract, bank, retry_count);
    }

    pub fn pay_and_exit(&self) -> u64 {
        exit("completed");
        1
    }

    #[handler]
    fn record_join(&mut self, outcomes: (Outcome<u64>, Outcome<u64>)) {
        self.events.push(if outcomes.0.is_ok() { "result" } else { "rejection" }.into());
    }

    pub fn set_deadline(&self, delay_ms: u64) {
        set_timer(Duration::from_millis(delay_ms), Self::handlers().record_timeout());
    }

    #[timer]
    fn record_timeout(&mut self) {
        self.events.push("timeout".into());
    }

    pub fn start_timer_loop(&self, delay_ms: u64) {
        let handler = Self::handlers().repeat_timer(delay_ms, get_unix_time_us());
        set_timer(Duration::from_millis(delay_ms), handler);
    }

    #[timer]
    fn repeat_timer(&mut self, delay_ms: u64, start_us: u64) {
        self.record_delay(start_us);
        self.start_timer_loop(delay_ms);
    }

    pub fn start_retry_loop(&self, bank: ObserverRef) {
        bank.reject_call().watch(Self::handlers().repeat_call(bank, get_unix_time_us()));
    }

    #[handler]
    fn repeat_call(&mut self, bank: ObserverRef, start_us: u64, _outcome: Outcome<u64>) {
        self.record_delay(start_us);
        self.start_retry_loop(bank);
    }

    fn record_delay(&mut self, start_us: u64) {
        let delay_ms = get_unix_time_us().saturating_sub(start_us) / 1000;
        self.max_delay_ms = self.max_delay_ms.max(delay_ms);
        self.sample_count += 1;
    }

    /// Returns and resets `sample_count` and `max_delay_ms`.
    pub fn take_statistics(&mut self) -> (u64, u64) {
        (std::mem::take(&mut self.sample_count), std::mem::take(&mut self.max_delay_ms))
    }
}

component!(Observer);
