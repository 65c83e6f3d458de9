//! An escrow with `#[object(must_complete)]`, none of whose methods can panic.
use vatwork_sdk::prelude::*;

#[data]
#[serde(tag = "type")]
pub enum Order {
    Buy { quantity: u64 },
}

#[data]
#[derive(Default)]
pub struct Escrow {}

#[object(must_complete)]
impl Escrow {
    pub fn submit_order(&self, _order: Order) {}

    pub fn count_amounts(&self, amounts: Vec<u128>) -> u64 {
        amounts.len() as u64
    }
}

component!(Escrow);
