//! The parties of `proof_overtakes_join_of_follower.py` and `proof_follows_slow_join.py`.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Party {
    events: Vec<String>,
}

#[object]
impl Party {
    pub fn get_events(&self) -> Vec<String> {
        self.events.clone()
    }

    /// Calls `contract` by `route`, and joins the result with a price that takes 2 s.
    pub fn start_trade(&self, route: String, hub: PartyRef, contract: PartyRef, bank: PartyRef) {
        let result = match route.as_str() {
            "forwarded" => hub.forward_trade(contract, bank).call(),
            "pipelined" => hub.find_contract(contract).call().pipeline().settle_trade(bank).call(),
            _ => contract.settle_trade(bank).call(),
        };
        contract.monitor().watch(Self::handlers().record_proof());
        join((result, bank.get_price(2000).call())).watch(Self::handlers().record_join());
    }

    pub fn forward_trade(&self, contract: PartyRef, bank: PartyRef) -> Reply<u64> {
        contract.settle_trade(bank).tail_call()
    }

    pub fn find_contract(&self, contract: PartyRef) -> PartyRef {
        contract
    }

    /// Relays the answer of `bank`, and exits 500 ms after it has arrived.
    pub fn settle_trade(&self, bank: PartyRef) -> Promise<u64> {
        let price = bank.get_price(0).call();
        price.watch(Self::handlers().schedule_exit());
        price
    }

    #[handler]
    fn schedule_exit(_price: Outcome<u64>) {
        set_timer(Duration::from_millis(500), Self::handlers().exit_component());
    }

    #[timer]
    fn exit_component() {
        exit("completed");
    }

    /// Joins the result of `contract` with `count` prices at intervals of 5 s, which `contract` relays if `is_relayed`.
    pub fn start_instalments(
        &self,
        contract: PartyRef,
        bank: PartyRef,
        count: u64,
        is_relayed: bool,
    ) {
        let mut results = Vec::from_iter((1..=count).map(|index| match is_relayed {
            true => contract.relay_price(bank, 5000 * index).call(),
            false => bank.get_price(5000 * index).call(),
        }));
        results.push(contract.settle_trade(bank).call());
        contract.monitor().watch(Self::handlers().record_proof());
        join(results).watch(Self::handlers().record_instalments());
    }

    pub fn relay_price(&self, bank: PartyRef, delay_ms: u64) -> Promise<u64> {
        bank.get_price(delay_ms).call()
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
        self.events.push(if outcomes.0.is_ok() { "result" } else { "rejection" }.into());
    }

    #[handler]
    fn record_instalments(&mut self, _outcomes: Vec<Outcome<u64>>) {
        self.events.push("result".into());
    }

    #[handler]
    fn record_proof(&mut self, _proof: Outcome<Termination>) {
        self.events.push("proof".into());
    }
}

component!(Party);
