//! Returns its arguments, which are inside or outside an enum with `#[serde(tag)]`.

use vatwork_sdk::prelude::*;

#[data]
#[serde(tag = "kind")]
pub enum Order {
    Signed { side: Side, signature: ByteBuf },
}

#[data]
#[serde(tag = "name")]
pub enum Side {
    Buy,
    Sell,
}

#[data]
#[derive(Default)]
pub struct Book {}

#[object]
impl Book {
    pub fn echo_order(&self, order: Order) -> Order {
        order
    }

    pub fn echo_fields(&self, side: Side, signature: ByteBuf) -> Order {
        Order::Signed { side, signature }
    }
}

component!(Book);
