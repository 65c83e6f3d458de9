//! An escrow with `on_trap = suspend` and 2,000 sets as its state, none of whose methods can panic.
use std::collections::BTreeSet;

use vatwork_sdk::prelude::*;

#[data]
pub struct Escrow {
    terms: Vec<BTreeSet<u64>>,
}

#[object]
impl Escrow {
    #[init]
    fn new() -> Self {
        Self { terms: vec![BTreeSet::from([1]); 2000] }
    }

    pub fn submit_sets(&self, _sets: Vec<BTreeSet<u64>>) {}
}

component!(Escrow; on_trap = suspend);
