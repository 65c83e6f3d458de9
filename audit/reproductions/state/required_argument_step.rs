//! v2 converts `Amount` from units to cents, and makes the parameter `transfer` required.
//! With the `control` feature the parameter stays optional.
use vatwork_sdk::prelude::*;

#[cfg(feature = "v1")]
#[data]
pub struct Amount(u64);

#[cfg(feature = "v2")]
#[data]
pub struct AmountV1(u64);

#[cfg(feature = "v2")]
#[data(version = 2, previous = AmountV1)]
pub struct Amount(u64);

#[cfg(feature = "v2")]
impl From<AmountV1> for Amount {
    fn from(units: AmountV1) -> Self {
        Self(units.0 * 100)
    }
}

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
