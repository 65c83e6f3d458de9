//! One type, `Leg`, is stored in a `Vec` and in a `VecDeque`, each under a wrapper. v2 adds a collection to it.
//! The wrapper is `Box`, or with `v3` a generic `#[data]` type. With `control` both maps store a `Vec`.
#[cfg(not(feature = "v3"))]
use std::boxed::Box as Wrapper;
#[cfg(not(feature = "control"))]
use std::collections::VecDeque as Backlog;
#[cfg(feature = "control")]
use std::vec::Vec as Backlog;

use vatwork_sdk::prelude::*;

#[cfg(feature = "v3")]
#[data]
struct Wrapper<T> {
    value: T,
}

#[cfg(all(feature = "v1", feature = "v3"))]
impl<T> Wrapper<T> {
    fn new(value: T) -> Self {
        Self { value }
    }
}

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
    settled: Map<u64, Wrapper<Vec<Leg>>>,
    waiting: Map<u64, Wrapper<Backlog<Leg>>>,
}

#[object]
impl Escrow {
    pub fn add_legs(&mut self) {
        #[cfg(feature = "v1")]
        {
            self.settled.insert(&1, Wrapper::new([Leg { amount: 7 }].into()));
            self.waiting.insert(&1, Wrapper::new([Leg { amount: 8 }].into()));
        }
    }
}

component!(Escrow);
