//! v2 adds a field whose default function panics, which v3 fixes.
use vatwork_sdk::prelude::*;

#[cfg(not(feature = "v1"))]
fn get_default_limit() -> u64 {
    assert!(!cfg!(feature = "v2"), "defect in v2");
    1000
}

#[data]
pub struct Account {
    balance: u64,
    #[cfg(not(feature = "v1"))]
    #[serde(default = "get_default_limit")]
    limit: u64,
}

#[data]
#[derive(Default)]
pub struct Ledger {
    accounts: Map<u64, Account>,
}

#[object]
impl Ledger {
    pub fn open_account(&mut self, id: u64) {
        let account = Account {
            balance: 7,
            #[cfg(not(feature = "v1"))]
            limit: 500,
        };
        self.accounts.insert(&id, account);
    }
}

component!(Ledger);
