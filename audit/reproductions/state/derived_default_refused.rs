//! v2 adds two defaulted fields to `Options`, which derives `Default`.
use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub enum Priority {
    #[default]
    Normal,
    Urgent,
}

#[cfg(feature = "v2")]
fn get_default_retry_count() -> u64 {
    3
}

#[data]
#[derive(Default)]
pub struct Options {
    limit: u64,
    #[cfg(all(feature = "v2", not(feature = "control")))]
    #[serde(default)]
    priority: Priority,
    #[cfg(feature = "v2")]
    #[serde(default = "get_default_retry_count")]
    retry_count: u64,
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
