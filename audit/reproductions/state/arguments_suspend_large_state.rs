//! An escrow with `#[object(must_complete)]`, none of whose methods can panic.
use std::collections::BTreeSet;

use vatwork_sdk::prelude::*;

#[data]
pub struct Escrow {
    terms: Vec<BTreeSet<u64>>,
}

#[object(must_complete)]
impl Escrow {
    #[init]
    fn new(term_count: u32) -> Self {
        Self { terms: vec![BTreeSet::from([1]); term_count as usize] }
    }

    pub fn submit_sets(&mut self, _sets: Vec<BTreeSet<u64>>) {}
}

component!(Escrow);
