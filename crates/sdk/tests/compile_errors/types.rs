use vatwork_sdk::prelude::*;

#[data]
struct Counter;

#[object]
impl Counter {
    pub fn increment(&self, peer: CounterRef) -> u64 {
        peer.increment(peer).retry_on_upgrade(); // error: retry_on_upgrade
        peer.increment(peer).watch(Self::handlers().record_name()); // error: mismatched types
        0
    }

    #[handler]
    fn record_name(_name: Outcome<String>) {}
}

component!(Counter); // error: `Counter` cannot be a root object

fn main() {}
