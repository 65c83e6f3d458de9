//! v2 adds a field with a default function to a generic type. v3 changes the function's result.
use vatwork_sdk::prelude::*;

#[cfg(not(feature = "v1"))]
fn get_default_limit() -> u64 {
    if cfg!(feature = "v3") { 5000 } else { 1000 }
}

#[data]
pub struct Account<T> {
    balance: T,
    #[cfg(not(feature = "v1"))]
    #[serde(default = "get_default_limit")]
    limit: u64,
}

#[data]
#[derive(Default)]
pub struct Ledger {
    accounts: Map<u64, Account<u64>>,
}

#[object]
impl Ledger {
    pub fn open_account(&mut self, id: u64, account: Account<u64>) {
        self.accounts.insert(&id, account);
    }

    pub fn get_account(&self, id: u64) -> Option<Account<u64>> {
        self.accounts.get(&id)
    }
}

component!(Ledger);
