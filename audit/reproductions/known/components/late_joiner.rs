//! The parties of `proof_overtakes_join_after_failover.py`.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Party {
    events: Vec<String>,
    result: Option<Promise<u64>>,
    signals: Vec<Promise<u64>>,
    resolvers: Vec<Resolver<u64>>,
    batch_count: u64,
}

#[object]
impl Party {
    pub fn get_events(&self) -> Vec<String> {
        self.events.clone()
    }

    pub fn get_batch_count(&self) -> u64 {
        self.batch_count
    }

    /// Signal 0 is the other member of the join, and signal 1 starts the watches of the quotes.
    pub fn create_signals(&mut self) {
        (self.signals, self.resolvers) = (0..2).map(|_| create_promise()).unzip();
    }

    pub fn resolve_last_signal(&mut self) {
        self.resolvers.pop().unwrap().resolve(1);
    }

    pub fn share_quotes(&self, reader: PartyRef, quote_count: u32) -> Reply<()> {
        let create_quote = |_| {
            let (quote, resolver) = create_promise();
            resolver.resolve(1);
            quote
        };
        reader.store_quotes((0..quote_count).map(create_quote).collect()).tail_call()
    }

    pub fn store_quotes(&self, quotes: Vec<Promise<u64>>) {
        self.signals[1].watch(Self::handlers().watch_quotes(quotes));
    }

    #[handler]
    fn watch_quotes(&mut self, quotes: Vec<Promise<u64>>, _signal: Outcome<u64>) {
        self.batch_count += 1;
        join(quotes).watch(Self::handlers().finish_quotes());
    }

    #[handler]
    fn finish_quotes(&mut self, _quotes: Vec<Outcome<u64>>) {
        self.batch_count -= 1;
    }

    pub fn share_result(&self, escrow: PartyRef, contract: PartyRef) -> Reply<()> {
        escrow.store_result(contract.settle_trade().call()).tail_call()
    }

    pub fn store_result(&mut self, result: Promise<u64>) {
        self.result = Some(result);
    }

    pub fn settle_trade(&self) -> u64 {
        Self::get_ref().exit_component().send();
        100
    }

    pub fn exit_component(&self) {
        exit("completed");
    }

    pub fn join_result(&self) {
        join((self.result.unwrap(), self.signals[0])).watch(Self::handlers().record_join());
    }

    #[handler]
    fn record_join(&mut self, outcomes: (Outcome<u64>, Outcome<u64>)) {
        self.events.push(if outcomes.0.is_ok() { "result" } else { "rejection" }.into());
    }

    pub fn report_exit(&self, contract: PartyRef, receiver: PartyRef) {
        contract.monitor().watch(Self::handlers().forward_proof(receiver));
    }

    #[handler]
    fn forward_proof(receiver: PartyRef, proof: Outcome<Termination>) {
        receiver.record_proof(proof.unwrap()).send();
    }

    pub fn record_proof(&mut self, _proof: Termination) {
        self.events.push("proof".into());
    }
}

component!(Party);
