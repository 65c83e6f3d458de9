//! v2 adds `limits`. v3 renames its field and changes that field's default.
use vatwork_sdk::prelude::*;

#[cfg(not(feature = "v1"))]
fn get_default_limit() -> u64 {
    if cfg!(feature = "v3") { 5000 } else { 1000 }
}

#[cfg(feature = "v2")]
#[data]
pub struct Limits {
    #[serde(rename = "daily", default = "get_default_limit")]
    limit: u64,
}

#[cfg(feature = "v3")]
#[data]
pub struct Limits {
    #[serde(rename = "per_day", default = "get_default_limit")]
    #[cfg_attr(feature = "control", serde(alias = "daily"))]
    limit: u64,
}

#[cfg(not(feature = "v1"))]
impl Default for Limits {
    fn default() -> Self {
        Self { limit: get_default_limit() }
    }
}

#[data]
#[derive(Default)]
pub struct Account {
    balance: u64,
    #[cfg(not(feature = "v1"))]
    #[serde(default)]
    limits: Limits,
}

#[data]
#[derive(Default)]
pub struct Ledger {
    accounts: Map<u64, Account>,
}

#[object]
impl Ledger {
    pub fn open_account(&mut self) {
        self.accounts.insert(&1, Account::default());
    }

    pub fn get_limit(&self) -> Option<u64> {
        match self.accounts.get(&1) {
            #[cfg(not(feature = "v1"))]
            Some(account) => Some(account.limits.limit),
            _ => None,
        }
    }
}

component!(Ledger);
