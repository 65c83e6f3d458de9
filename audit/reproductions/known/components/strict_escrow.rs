//! An escrow with `#[object(must_complete)]`, none of whose methods can panic.
//! The feature `unmarked` omits the mark, which the SDK of release 0.2 lacks.
use vatwork_sdk::prelude::*;

#[data]
#[serde(tag = "type")]
pub enum Order {
    Buy { quantity: u64 },
}

#[data]
#[derive(Default)]
pub struct Escrow {}

#[cfg_attr(feature = "unmarked", object)]
#[cfg_attr(not(feature = "unmarked"), object(must_complete))]
impl Escrow {
    pub fn submit_order(&self, _order: Order) {}

    pub fn count_amounts(&self, amounts: Vec<u128>) -> u64 {
        amounts.len() as u64
    }
}

component!(Escrow);
