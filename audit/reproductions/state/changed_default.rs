//! v2 adds two limits with defaults. v3 makes `credit_limit` an `Option`. v4 deletes the default of
//! `withdrawal_limit`. `None` means unlimited.
use vatwork_sdk::prelude::*;

#[cfg(feature = "v3")]
type CreditLimit = Option<u64>;
#[cfg(any(feature = "v2", feature = "v4"))]
type CreditLimit = u64;

#[cfg(any(feature = "v2", feature = "v3"))]
fn get_default_withdrawal_limit() -> Option<u64> {
    Some(1000)
}

#[data]
#[derive(Default)]
struct Account {
    balance: u64,
    #[cfg(not(feature = "v1"))]
    #[serde(default)]
    credit_limit: CreditLimit,
    #[cfg(not(feature = "v1"))]
    #[cfg_attr(not(feature = "v4"), serde(default = "get_default_withdrawal_limit"))]
    withdrawal_limit: Option<u64>,
}

#[data]
#[derive(Default)]
pub struct Ledger {
    accounts: Map<u64, Account>,
}

#[object]
impl Ledger {
    pub fn open_account(&mut self, id: u64) {
        self.accounts.insert(&id, Account::default());
    }

    #[cfg(not(feature = "v1"))]
    pub fn get_limits(&self, id: u64) -> Option<(Option<u64>, Option<u64>)> {
        self.accounts
            .get(&id)
            .map(|account| (account.credit_limit.into(), account.withdrawal_limit))
    }
}

component!(Ledger);
