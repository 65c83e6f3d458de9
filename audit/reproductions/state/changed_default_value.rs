//! v2 adds three fields with defaults. v3 changes the value of each default, and no type.
use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub enum Status {
    #[cfg_attr(not(feature = "v3"), default)]
    Frozen,
    #[cfg_attr(feature = "v3", default)]
    Active,
}

#[data]
pub struct Fees {
    basis_points: u64,
}

impl Default for Fees {
    fn default() -> Self {
        Self { basis_points: if cfg!(feature = "v3") { 90 } else { 10 } }
    }
}

#[cfg(not(feature = "v1"))]
fn get_default_limit() -> u64 {
    if cfg!(feature = "v3") { 5000 } else { 1000 }
}

#[data]
#[derive(Default)]
pub struct Account {
    balance: u64,
    #[cfg(not(feature = "v1"))]
    #[serde(default = "get_default_limit")]
    limit: u64,
    #[cfg(not(feature = "v1"))]
    #[serde(default)]
    status: Status,
    #[cfg(not(feature = "v1"))]
    #[serde(default)]
    fees: Fees,
}

#[data]
#[derive(Default)]
pub struct Ledger {
    accounts: Map<u64, Account>,
}

#[object]
impl Ledger {
    pub fn open_account(&mut self, id: u64, account: Account) {
        self.accounts.insert(&id, account);
    }

    pub fn get_account(&self, id: u64) -> Option<Account> {
        self.accounts.get(&id)
    }
}

component!(Ledger);
