//! v2 adds a `#[serde(default)]` field to `Options`, which is itself a defaulted field of a parameter.
use vatwork_sdk::prelude::*;

#[cfg(all(feature = "v2", not(feature = "control")))]
#[data]
#[derive(Default)]
pub enum Priority {
    #[default]
    Normal,
    Urgent,
}

#[cfg(all(feature = "v2", feature = "control"))]
type Priority = u8;

#[data]
#[derive(Default)]
pub struct Options {
    limit: u64,
    #[cfg(feature = "v2")]
    #[serde(default)]
    priority: Priority,
}

#[data]
pub struct Order {
    quantity: u64,
    #[serde(default)]
    options: Options,
}

#[data]
#[derive(Default)]
pub struct Desk {
    total: u64,
}

#[object]
impl Desk {
    pub fn submit_order(&mut self, order: Order) {
        self.total += order.quantity;
    }
}

component!(Desk);
