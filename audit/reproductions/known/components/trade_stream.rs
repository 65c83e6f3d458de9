//! Appends trades. The feature `text-amount` changes the event's type, but not its version.
use vatwork_sdk::prelude::*;

const TRADES: Stream<Trade> = Stream::new("trades");

#[data]
pub struct Trade {
    #[cfg(not(feature = "text-amount"))]
    amount: u64,
    #[cfg(feature = "text-amount")]
    amount: String,
}

#[data]
#[derive(Default)]
pub struct Desk {}

#[object]
impl Desk {
    pub fn append_trade(&self, amount: String) {
        TRADES.append(&Trade { amount: amount.parse().unwrap() });
    }
}

component!(Desk);
