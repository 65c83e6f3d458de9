//! Stores one `Order`, which a scenario defines.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct OrderBook {
    orders: Map<u32, Order>,
}

#[object]
impl OrderBook {
    pub fn write_state(&mut self) {
        self.orders.insert(&1, create_order());
    }

    pub fn read_state(&self) -> String {
        format!("order={:?}", self.orders.get(&1))
    }
}

component!(OrderBook);
