//! One collection field stores `Order`: a map of maps, or with `control` a map. v2 gives `Order` a step.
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
pub struct Book {
    #[cfg(not(feature = "control"))]
    orders: Map<u64, Map<u64, Order>>,
    #[cfg(feature = "control")]
    orders: Map<u64, Order>,
}

#[object]
impl Book {
    #[init]
    fn new() -> Self {
        let mut orders = Map::new();
        orders.insert(&1, Order { units: 7 });
        #[cfg(not(feature = "control"))]
        let orders = {
            let mut orders_by_price = Map::new();
            orders_by_price.insert(&1, orders);
            orders_by_price
        };
        Self { orders }
    }
}

component!(Book);
