//! An escrow with `#[object(must_complete)]`, none of whose methods can panic.
use std::collections::BTreeSet;

use vatwork_sdk::prelude::*;

#[data]
#[serde(tag = "type")]
pub enum Order {
    Buy { quantity: u64 },
    Basket { legs: Vec<Order> },
}

#[data]
#[derive(Default)]
pub struct Escrow {}

#[object(must_complete)]
impl Escrow {
    pub fn submit_order(&self, _order: Order) {}

    pub fn submit_orders(&self, _orders: Vec<Order>) {}

    pub fn submit_sets(&self, _sets: Vec<BTreeSet<u64>>) {}
}

component!(Escrow);
