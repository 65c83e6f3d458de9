//! v1 stores `Balance` in two maps. A collection's value type cannot change its name, so v2 splits it into two types
//! of that name: cash becomes cents, and shares stay as they are. v3 instead adds `limit`, with two defaults.
//! v4, with v3, changes the default for shares, or with `control` that for cash. v5, with v2, has equal steps.
use vatwork_sdk::prelude::*;

#[cfg(not(feature = "v3"))]
#[data]
struct Balance {
    amount: u64,
}

#[cfg(feature = "v1")]
use {Balance as CashBalance, Balance as ShareBalance};

#[cfg(not(feature = "v1"))]
#[cfg_attr(feature = "v2", data(name = "Balance", version = 2, previous = Balance))]
#[cfg_attr(feature = "v3", data(name = "Balance"))]
struct CashBalance {
    amount: u64,
    #[cfg(feature = "v3")]
    #[serde(default = "get_cash_limit")]
    limit: u64,
}

#[cfg(not(feature = "v1"))]
#[cfg_attr(feature = "v2", data(name = "Balance", version = 2, previous = Balance))]
#[cfg_attr(feature = "v3", data(name = "Balance"))]
struct ShareBalance {
    amount: u64,
    #[cfg(feature = "v3")]
    #[serde(default = "get_share_limit")]
    limit: u64,
}

#[cfg(feature = "v2")]
impl From<Balance> for CashBalance {
    fn from(old: Balance) -> Self {
        Self { amount: old.amount * 100 }
    }
}

#[cfg(feature = "v2")]
impl From<Balance> for ShareBalance {
    fn from(old: Balance) -> Self {
        Self { amount: if cfg!(feature = "v5") { old.amount * 100 } else { old.amount } }
    }
}

#[cfg(feature = "v3")]
fn get_cash_limit() -> u64 {
    if cfg!(all(feature = "v4", feature = "control")) { 5000 } else { 1_000_000 }
}

#[cfg(feature = "v3")]
fn get_share_limit() -> u64 {
    if cfg!(all(feature = "v4", not(feature = "control"))) { 5000 } else { 10 }
}

#[data]
#[derive(Default)]
pub struct Ledger {
    cash: Map<u64, CashBalance>,
    shares: Map<u64, ShareBalance>,
}

#[object]
impl Ledger {
    pub fn open_account(&mut self, _amount: u64) {
        #[cfg(feature = "v1")]
        for balances in [&mut self.cash, &mut self.shares] {
            balances.insert(&1, Balance { amount: _amount });
        }
    }

    /// Returns the values for cash and for shares: in v3 the limits, and otherwise the amounts.
    pub fn get_values(&self) -> Option<(u64, u64)> {
        let (cash, shares) = (self.cash.get(&1)?, self.shares.get(&1)?);
        #[cfg(feature = "v3")]
        return Some((cash.limit, shares.limit));
        #[cfg(not(feature = "v3"))]
        return Some((cash.amount, shares.amount));
    }
}

component!(Ledger);
