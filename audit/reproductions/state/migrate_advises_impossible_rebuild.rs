//! A book for the SDK of release 0.1, with two collections of one type. v2 gives that type a step.
//! Without `control`, a parameter has `#[serde(untagged)]`, which later SDKs refuse. v3 adds a method to v2.
use vatwork_sdk::prelude::*;

#[cfg(feature = "v2")]
#[data]
struct OrderV1 {
    units: u64,
}

#[cfg_attr(feature = "v1", data)]
#[cfg_attr(feature = "v2", data(version = 2, previous = OrderV1))]
struct Order {
    units: u64,
}

#[cfg(feature = "v2")]
impl From<OrderV1> for Order {
    fn from(old: OrderV1) -> Self {
        Self { units: old.units * 100 }
    }
}

#[data]
#[cfg_attr(not(feature = "control"), serde(untagged))]
pub enum Label {
    Number(u64),
    Text(String),
}

#[data]
#[derive(Default)]
pub struct Book {
    bids: Map<u64, Order>,
    asks: Map<u64, Order>,
}

#[object]
impl Book {
    pub fn add_bid(&mut self, units: u64, _label: Option<Label>) {
        self.bids.insert(&1, Order { units });
    }

    #[cfg(feature = "v3")]
    pub fn rewrite_bid(&mut self) {
        let bid = self.bids.get(&1).unwrap();
        self.bids.insert(&1, bid);
    }

    pub fn get_bid(&self) -> Option<u64> {
        Some(self.bids.get(&1)?.units)
    }
}

component!(Book);
