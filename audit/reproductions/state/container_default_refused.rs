//! v2 adds the field `fee` under a `#[serde(default)]` of the struct. With `control` the field has the attribute.
use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
#[cfg_attr(all(feature = "v2", not(feature = "control")), serde(default))]
pub struct Order {
    quantity: u64,
    note: Option<String>,
    #[cfg(feature = "v2")]
    #[cfg_attr(feature = "control", serde(default))]
    fee: u64,
}

#[data]
#[derive(Default)]
pub struct Book {
    quantity: u64,
}

#[object]
impl Book {
    pub fn add_order(&mut self, order: Order) {
        self.quantity += order.quantity;
    }
}

component!(Book);
