//! An escrow with `#[object(must_complete)]` and 2,000 sets as its state, none of whose methods can panic.
use std::collections::BTreeSet;

use vatwork_sdk::prelude::*;

#[data]
pub struct Order {
    #[serde(default = "compute_checksum")]
    checksum: u64,
}

/// Uses tens of thousands of units of fuel, which is far less than loading the state does.
fn compute_checksum() -> u64 {
    (0..4000).map(std::hint::black_box).sum()
}

#[data]
pub struct Escrow {
    terms: Vec<BTreeSet<u64>>,
}

#[object(must_complete)]
impl Escrow {
    #[init]
    fn new() -> Self {
        Self { terms: vec![BTreeSet::from([1]); 2000] }
    }

    pub fn submit_sets(&self, _sets: Vec<BTreeSet<u64>>) {}

    pub fn submit_orders(&self, _orders: Vec<Order>) {}
}

component!(Escrow);
