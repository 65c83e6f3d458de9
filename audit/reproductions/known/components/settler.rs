//! Records the order of results, proofs and timeouts, and runs retry loops.

use std::time::Duration;

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Settler {
    events: Vec<String>,
    result: Option<Promise<u64>>,
    resolver: Option<Resolver<u64>>,
    attempt_count: u64,
    max_delay_ms: u64,
}

#[object]
impl Settler {
    pub fn get_events(&self) -> Vec<String> {
        self.events.clone()
    }

    pub fn defer_answer(&mut self) -> Reply<u64> {
        let (reply, resolver) = defer_result();
        self.resolver = Some(resolver);
        reply
    }

    pub fn request_answer(&self, contract: SettlerRef, escrow: SettlerRef) -> Reply<()> {
        escrow.store_result(contract.defer_answer().call()).tail_call()
    }

    pub fn store_result(&mut self, result: Promise<u64>) {
        self.result = Some(result);
    }

    pub fn watch_result(&self) {
        self.result.unwrap().watch(Self::handlers().record_result());
    }

    #[handler]
    fn record_result(&mut self, result: Outcome<u64>) {
        self.events.push(if result.is_ok() { "result" } else { "rejection" }.into());
    }

    pub fn resolve_and_exit(&mut self) {
        self.resolver.take().unwrap().resolve(1);
        exit("completed");
    }

    /// Answers with the proof, like the exit notifier of the settlement example.
    pub fn await_exit(&self, contract: SettlerRef) -> Promise<Termination> {
        contract.monitor()
    }

    pub fn subscribe_to_exit(&self, notifier: SettlerRef, contract: SettlerRef) {
        notifier.await_exit(contract).watch(Self::handlers().record_proof());
    }

    pub fn monitor_contract(&self, contract: SettlerRef) {
        contract.monitor().watch(Self::handlers().record_proof());
    }

    #[handler]
    fn record_proof(&mut self, proof: Outcome<Termination>) {
        self.events.push(if proof.is_ok() { "proof" } else { "rejected proof" }.into());
    }

    pub fn relay_exit(&self, contract: SettlerRef, escrow: SettlerRef) {
        contract.monitor().watch(Self::handlers().send_proof(escrow));
    }

    #[handler]
    fn send_proof(escrow: SettlerRef, proof: Outcome<Termination>) -> Result<()> {
        escrow.accept_proof(proof?).send();
        Ok(())
    }

    pub fn accept_proof(&mut self, _proof: Termination) {
        self.events.push("proof".into());
    }

    pub fn get_price(&self) -> u64 {
        1
    }

    pub fn reserve_funds(&self) -> Result<u64> {
        Err("insufficient funds".into())
    }

    /// Retries one call `retry_count` times, and then starts `loop_count` loops, once.
    pub fn start_loops(&mut self, target: SettlerRef, retry_count: u32, loop_count: u32) {
        if retry_count > 0 {
            let handler = Self::handlers().retry_start(target, retry_count - 1, loop_count);
            return target.reserve_funds().watch(handler);
        }
        (0..loop_count).for_each(|_| self.send_attempt(target));
    }

    #[handler]
    fn retry_start(
        &mut self,
        target: SettlerRef,
        retry_count: u32,
        loop_count: u32,
        _outcome: Outcome<u64>,
    ) {
        self.start_loops(target, retry_count, loop_count);
    }

    fn send_attempt(&mut self, target: SettlerRef) {
        self.attempt_count += 1;
        join((target.get_price().call(), target.reserve_funds().call()))
            .watch(Self::handlers().repeat_attempt(target, get_unix_time_us()));
    }

    #[handler]
    fn repeat_attempt(
        &mut self,
        target: SettlerRef,
        start_us: u64,
        _outcomes: (Outcome<u64>, Outcome<u64>),
    ) {
        let delay_ms = get_unix_time_us().saturating_sub(start_us) / 1000;
        self.max_delay_ms = self.max_delay_ms.max(delay_ms);
        self.send_attempt(target);
    }

    /// Returns and resets `attempt_count` and `max_delay_ms`.
    pub fn take_statistics(&mut self) -> (u64, u64) {
        (std::mem::take(&mut self.attempt_count), std::mem::take(&mut self.max_delay_ms))
    }

    /// After `retry_count` rejections, joins a result with a rejection under a deadline of 900 ms.
    pub fn start_trade(&mut self, target: SettlerRef, retry_count: u32) {
        if retry_count > 0 {
            return target
                .reserve_funds()
                .watch(Self::handlers().retry_trade(target, retry_count - 1));
        }
        join((target.record_payment().call(), target.reserve_funds().call()))
            .watch(Self::handlers().record_join());
        set_timer(Duration::from_millis(900), Self::handlers().record_timeout());
    }

    #[handler]
    fn retry_trade(&mut self, target: SettlerRef, retry_count: u32, _outcome: Outcome<u64>) {
        self.start_trade(target, retry_count);
    }

    pub fn record_payment(&mut self) -> u64 {
        self.events.push("paid".into());
        1
    }

    #[handler]
    fn record_join(&mut self, outcomes: (Outcome<u64>, Outcome<u64>)) {
        self.events.push(if outcomes.0.is_ok() { "result" } else { "rejection" }.into());
    }

    #[timer]
    fn record_timeout(&mut self) {
        self.events.push("timeout".into());
    }
}

component!(Settler);
