//! Builds with both SDKs. v2 gives a variant of `Side` its serde name as its Rust name.
//! With the feature `key`, the key of an unrelated and empty map has a variant of the old Rust name.

use vatwork_sdk::prelude::*;

#[data(key)]
enum Side {
    #[cfg(not(feature = "v2"))]
    #[serde(rename = "Buy", alias = "Bid")]
    Bid,
    #[cfg(feature = "v2")]
    Buy,
}
#[cfg(not(feature = "v2"))]
const SIDE: Side = Side::Bid;
#[cfg(feature = "v2")]
const SIDE: Side = Side::Buy;

#[data(key)]
enum PriceKind {
    #[cfg(feature = "key")]
    Bid,
    Last,
}

#[data]
pub struct Desk {
    totals: Map<Side, u64>,
    prices: Map<PriceKind, u64>,
}

#[object]
impl Desk {
    #[init]
    fn new() -> Self {
        let mut totals = Map::new();
        totals.insert(&SIDE, 70);
        Self { totals, prices: Map::new() }
    }

    pub fn get_running_incarnation(&self) -> u64 {
        get_incarnation().into()
    }

    pub fn get_total(&self) -> Option<u64> {
        self.totals.get(&SIDE)
    }
}

component!(Desk);
