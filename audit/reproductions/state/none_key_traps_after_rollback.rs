//! v2 adds `limit` to the root. Both versions have the same `totals`.
use std::collections::BTreeMap;

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Desk {
    order_count: u64,
    #[cfg(feature = "v2")]
    limit: Option<u64>,
    totals: Map<u64, BTreeMap<Option<String>, u64>>,
}

#[object]
impl Desk {
    pub fn add_order(&mut self, day: u64, owner: Option<String>, cents: u64) -> u64 {
        #[cfg(feature = "v2")]
        self.limit.replace(700);
        self.order_count += 1;
        let mut totals = self.totals.get(&day).unwrap_or_default();
        *totals.entry(owner.clone()).or_default() += cents;
        self.totals.insert(&day, totals.clone());
        totals[&owner]
    }
}

component!(Desk);
