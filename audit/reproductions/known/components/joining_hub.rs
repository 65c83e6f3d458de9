//! The parties of `failover_serializes_held_proofs.py` and `incomplete_join_stops_timers.py`.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Party {
    events: Vec<String>,
    proof_count: u64,
}

#[object]
impl Party {
    pub fn get_events(&self) -> Vec<String> {
        self.events.clone()
    }

    pub fn get_proof_count(&self) -> u64 {
        self.proof_count
    }

    pub fn get_price(&self) -> u64 {
        1
    }

    /// The result comes through a follower.
    pub fn relay_price(&self, source: PartyRef) -> Promise<u64> {
        source.get_price().call()
    }

    pub fn get_delayed_price(&self, delay_ms: u64) -> Reply<u64> {
        let (reply, resolver) = defer_result();
        set_timer(Duration::from_millis(delay_ms), Self::handlers().send_price(resolver));
        reply
    }

    #[timer]
    fn send_price(resolver: Resolver<u64>) {
        resolver.resolve(1);
    }

    /// Joins a relayed price with one that takes `delay_ms`.
    pub fn compare_prices(&self, bank: PartyRef, delay_ms: u64) {
        let prices = (bank.relay_price(bank).call(), bank.get_delayed_price(delay_ms).call());
        join(prices).watch(Self::handlers().ignore_prices());
    }

    #[handler]
    fn ignore_prices(_prices: (Outcome<u64>, Outcome<u64>)) {}

    /// Sends the proof of each of `contracts` to `receiver`.
    pub fn report_exits(&self, contracts: Vec<PartyRef>, receiver: PartyRef) {
        for contract in contracts {
            contract.monitor().watch(Self::handlers().forward_proof(receiver));
            contract.exit_component(receiver).send();
        }
    }

    pub fn exit_component(&self, receiver: PartyRef) {
        receiver.get_price().send();
        exit("completed");
    }

    #[handler]
    fn forward_proof(&mut self, receiver: PartyRef, proof: Outcome<Termination>) {
        self.proof_count += 1;
        receiver.accept_proof(proof.unwrap()).send();
    }

    pub fn accept_proof(&mut self, proof: Termination) {
        let _ = proof;
        self.proof_count += 1;
    }

    /// Joins the price of `contract` with a promise that an unordered timer of this component resolves after `delay_ms`.
    pub fn start_trade(&self, contract: PartyRef, delay_ms: u64) {
        let (delay, resolver) = create_promise();
        set_unordered_timer(Duration::from_millis(delay_ms), Self::handlers().send_price(resolver));
        join((contract.get_price().call(), delay)).watch(Self::handlers().record_join());
    }

    #[handler]
    fn record_join(&mut self, _outcomes: (Outcome<u64>, Outcome<u64>)) {
        self.events.push(if self.proof_count == 0 { "join" } else { "join after proof" }.into());
    }

    pub fn start_timer(&self, delay_ms: u64) {
        set_timer(Duration::from_millis(delay_ms), Self::handlers().record_timeout());
    }

    #[timer]
    fn record_timeout(&mut self) {
        self.events.push("timeout".into());
    }

    /// Calls `contract` through `relay`.
    pub fn request_price(&self, relay: PartyRef, contract: PartyRef) {
        relay.relay_price(contract).watch(Self::handlers().record_price());
    }

    #[handler]
    fn record_price(&mut self, price: Outcome<u64>) {
        self.events.push(if price.is_ok() { "price" } else { "rejection" }.into());
    }
}

component!(Party);
