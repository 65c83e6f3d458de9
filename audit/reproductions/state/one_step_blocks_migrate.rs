//! One type, `Leg`, is stored in a `Vec` and in a `VecDeque`. v2 adds a collection to it.
//! With `control` both maps store a `Vec`.
#[cfg(not(feature = "control"))]
use std::collections::VecDeque as Backlog;
#[cfg(feature = "control")]
use std::vec::Vec as Backlog;

use vatwork_sdk::prelude::*;

#[data]
struct Leg {
    amount: u64,
    #[cfg(feature = "v2")]
    #[serde(default)]
    notes: Map<u64, String>,
}

#[data]
#[derive(Default)]
pub struct Escrow {
    settled: Map<u64, Vec<Leg>>,
    waiting: Map<u64, Backlog<Leg>>,
}

#[object]
impl Escrow {
    pub fn add_legs(&mut self) {
        #[cfg(feature = "v1")]
        {
            self.settled.insert(&1, [Leg { amount: 7 }].into());
            self.waiting.insert(&1, [Leg { amount: 8 }].into());
        }
    }

    pub fn get_amounts(&self) -> Option<(u64, u64)> {
        Some((self.settled.get(&1)?[0].amount, self.waiting.get(&1)?[0].amount))
    }
}

component!(Escrow);
