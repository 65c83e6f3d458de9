//! A deposit checks an account's total, through a second handle, while it updates one balance.

use vatwork_sdk::prelude::*;

#[cfg(not(feature = "v2"))]
#[data]
pub struct Balance {
    units: u64,
}

#[cfg(feature = "v2")]
#[data]
pub struct OldBalance {
    units: u64,
}

#[cfg(feature = "v2")]
#[data(version = 2, previous = OldBalance)]
pub struct Balance {
    units: u64,
    cents: u64,
}

#[cfg(feature = "v2")]
impl From<OldBalance> for Balance {
    fn from(old: OldBalance) -> Self {
        Self { units: old.units, cents: 0 }
    }
}

#[data]
#[derive(Default)]
pub struct Ledger {
    accounts: Map<String, Map<String, Balance>>,
}

#[object]
impl Ledger {
    pub fn open_account(&mut self, account: String) {
        let mut balances = Map::new();
        #[cfg(not(feature = "v2"))]
        balances.insert(&"CNY".to_owned(), Balance { units: 100 });
        #[cfg(feature = "v2")]
        balances.insert(&"CNY".to_owned(), Balance { units: 100, cents: 0 });
        self.accounts.insert(&account, balances);
    }

    pub fn get_total(&self, account: String) -> u64 {
        self.accounts.get(&account).unwrap().iter().map(|(_, balance)| balance.units).sum()
    }

    pub fn deposit(&mut self, account: String, amount: u64) {
        self.accounts.get(&account).unwrap().update(&"CNY".to_owned(), |balance| {
            if self.get_total(account.clone()) + amount <= 1000 {
                balance.units += amount;
            }
        });
    }
}

component!(Ledger);
