//! Passes on a contract's result after it has settled, and records the order of events.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Party {
    events: Vec<String>,
    result: Option<Promise<u64>>,
    resolver: Option<Resolver<u64>>,
    quotes: Vec<Promise<u64>>,
    is_reading: bool,
    read_count: u64,
}

#[object]
impl Party {
    pub fn get_events(&self) -> Vec<String> {
        self.events.clone()
    }

    pub fn get_price(&self) -> u64 {
        1
    }

    pub fn request_price(&mut self, contract: PartyRef) {
        self.result = Some(contract.get_price().call());
    }

    pub fn defer_answer(&mut self) -> Reply<u64> {
        let (reply, resolver) = defer_result();
        self.resolver = Some(resolver);
        reply
    }

    pub fn request_answer(&mut self, source: PartyRef) {
        self.result = Some(source.defer_answer().call());
    }

    pub fn follow_result(&mut self) {
        self.resolver.take().unwrap().follow(self.result.unwrap());
    }

    pub fn follow_and_close(&mut self, contract: PartyRef) {
        self.follow_result();
        contract.exit_component().send();
    }

    pub fn resolve_and_exit(&mut self) {
        self.resolver.take().unwrap().resolve(1);
        exit("completed");
    }

    pub fn exit_component(&self) {
        exit("completed");
    }

    pub fn add_watchers(&self, watcher_count: u32) {
        for _ in 0..watcher_count {
            self.result.unwrap().watch(Self::handlers().ignore_result());
        }
    }

    pub fn share_result(&self, receiver: PartyRef) -> Reply<()> {
        receiver.store_result(self.result.unwrap()).tail_call()
    }

    pub fn store_result(&mut self, result: Promise<u64>) {
        self.result = Some(result);
    }

    pub fn watch_result(&self) {
        self.result.unwrap().watch(Self::handlers().record_result());
    }

    pub fn monitor_peer(&self, peer: PartyRef) {
        peer.monitor().watch(Self::handlers().record_proof());
    }

    #[handler]
    fn ignore_result(_result: Outcome<u64>) {}

    #[handler]
    fn record_result(&mut self, result: Outcome<u64>) {
        self.events.push(if result.is_ok() { "result" } else { "rejection" }.into());
    }

    #[handler]
    fn record_proof(&mut self, _proof: Outcome<Termination>) {
        self.events.push("proof".into());
    }

    pub fn request_quotes(&mut self, contract: PartyRef, quote_count: u32) {
        self.quotes.extend((0..quote_count).map(|_| contract.get_price().call()));
    }

    /// The list has one element.
    pub fn list_quotes(&mut self) -> Vec<Promise<u64>> {
        self.read_count += 1;
        vec![self.quotes[self.read_count as usize % self.quotes.len()]]
    }

    pub fn start_reading(&mut self, hub: PartyRef, loop_count: u32) {
        self.is_reading = true;
        for _ in 0..loop_count {
            hub.list_quotes().watch(Self::handlers().watch_quote(hub));
        }
    }

    pub fn stop_reading(&mut self) {
        self.is_reading = false;
    }

    pub fn get_read_count(&self) -> u64 {
        self.read_count
    }

    #[handler]
    fn watch_quote(hub: PartyRef, quotes: Outcome<Vec<Promise<u64>>>) {
        quotes.unwrap()[0].watch(Self::handlers().read_next_quote(hub));
    }

    #[handler]
    fn read_next_quote(&mut self, hub: PartyRef, _price: Outcome<u64>) {
        if self.is_reading {
            hub.list_quotes().watch(Self::handlers().watch_quote(hub));
        }
    }
}

component!(Party);
