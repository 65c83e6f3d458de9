//! Every change of a balance, for `ledger.py`. Each event commits with the delivery that decides it.

use vatwork_sdk::prelude::*;

use crate::{MemberId, contract::Price, funds::Funds};

pub const LEDGER: Stream<LedgerEvent> = Stream::new("settlement");

/// Only one component's events are ordered, so a payment can precede the trade that has funded it.
#[data]
#[derive(Clone, Debug, PartialEq, Eq)]
#[serde(rename_all = "snake_case")]
pub enum LedgerEvent {
    Deposit {
        account: MemberId,
        funds: Funds,
    },
    Trade {
        buyer: MemberId,
        seller: MemberId,
        quantity: u64,
        price: Price,
    },
    /// Cash that has left `account`, and that a bank must pay to `payee`.
    Payment {
        account: MemberId,
        amount: u64,
        payee: String,
    },
}
