//! v2 drops `rebate` with `compatible_since`. v3 adds a new field of that name, with a default.
use vatwork_sdk::prelude::*;

#[cfg_attr(feature = "v1", data)]
#[cfg_attr(not(feature = "v1"), data(version = 2, compatible_since = 1))]
#[derive(Default)]
struct Account {
    balance: u64,
    #[cfg(not(feature = "v2"))]
    #[cfg_attr(feature = "v3", serde(default))]
    rebate: u64,
}

#[data]
#[derive(Default)]
pub struct Ledger {
    accounts: Map<u64, Account>,
}

#[object]
impl Ledger {
    pub fn open_account(&mut self, id: u64, balance: u64, _rebate: u64) {
        self.accounts.insert(
            &id,
            Account {
                balance,
                #[cfg(not(feature = "v2"))]
                rebate: _rebate,
            },
        );
    }

    pub fn deposit(&mut self, id: u64, amount: u64) {
        self.accounts.update(&id, |account| account.balance += amount);
    }

    pub fn get_total(&self, id: u64) -> u64 {
        let account = self.accounts.get(&id).unwrap_or_default();
        #[cfg(feature = "v2")]
        return account.balance;
        #[cfg(not(feature = "v2"))]
        return account.balance + account.rebate;
    }
}

component!(Ledger);
