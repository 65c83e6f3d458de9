//! v2 adds a field that defaults to the delivery's time. The default of `quantity` is unchanged.
use vatwork_sdk::prelude::*;

#[data]
#[serde(default)]
pub struct Order {
    quantity: u64,
    #[cfg(feature = "v2")]
    unix_time_us: u64,
}

impl Default for Order {
    fn default() -> Self {
        Self {
            quantity: 1000,
            #[cfg(feature = "v2")]
            unix_time_us: if cfg!(feature = "control") { 1 } else { get_unix_time_us() },
        }
    }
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
