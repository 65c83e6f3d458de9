//! v2 converts `Amount` from units to cents, and makes the parameter `transfer` required.
//! With the `control` feature the parameter stays optional.
use vatwork_sdk::prelude::*;

include!("amount.rs");

const CENTS_PER_AMOUNT: u64 = if cfg!(feature = "v1") { 100 } else { 1 };

#[data]
pub struct Transfer {
    amount: Amount,
}

#[data]
#[derive(Default)]
pub struct Ledger {
    cents: u64,
}

#[object]
impl Ledger {
    #[cfg(any(feature = "v1", feature = "control"))]
    pub fn deposit_funds(&mut self, transfer: Option<Transfer>) {
        self.cents += transfer.map_or(0, |transfer| transfer.amount.0 * CENTS_PER_AMOUNT);
    }

    #[cfg(not(any(feature = "v1", feature = "control")))]
    pub fn deposit_funds(&mut self, transfer: Transfer) {
        self.cents += transfer.amount.0 * CENTS_PER_AMOUNT;
    }

    pub fn get_cents(&self) -> u64 {
        self.cents
    }
}

component!(Ledger);
