//! The escrow, the contract and the bank of `proof_overtakes_incomplete_join.py`.

use vatwork_sdk::prelude::*;

#[data]
pub struct Party {
    events: Vec<String>,
}

#[object]
impl Party {
    #[init]
    fn new() -> Self {
        Self { events: Vec::new() }
    }

    pub fn get_events(&self) -> Vec<String> {
        self.events.clone()
    }

    pub fn start_trade(&self, contract: PartyRef, bank: PartyRef, delay_ms: u64, is_joined: bool) {
        contract.monitor().watch(Self::handlers().record_proof());
        let (result, price) = (contract.settle_trade().call(), bank.get_price(delay_ms).call());
        match is_joined {
            true => join((result, price)).watch(Self::handlers().record_join()),
            false => result.watch(Self::handlers().record_result()),
        }
    }

    pub fn settle_trade(&self) -> u64 {
        Self::get_ref().exit_component().send();
        100
    }

    pub fn exit_component(&self) {
        exit("completed");
    }

    pub fn get_price(&self, delay_ms: u64) -> Reply<u64> {
        let (reply, resolver) = defer_result();
        set_timer(Duration::from_millis(delay_ms), Self::handlers().send_price(resolver));
        reply
    }

    #[timer]
    fn send_price(resolver: Resolver<u64>) {
        resolver.resolve(1);
    }

    #[handler]
    fn record_join(&mut self, outcomes: (Outcome<u64>, Outcome<u64>)) {
        self.record_result(outcomes.0);
    }

    #[handler]
    fn record_result(&mut self, result: Outcome<u64>) {
        self.events.push(if result.is_ok() { "result" } else { "rejection" }.into());
    }

    #[handler]
    fn record_proof(&mut self, _proof: Outcome<Termination>) {
        self.events.push("proof".into());
    }
}

component!(Party);
