//! v2 adds a field with a default function and has a defect, which v3 fixes without changing any type.
use vatwork_sdk::prelude::*;

#[cfg(not(feature = "v1"))]
fn get_default_limit() -> u64 {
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
    settlement_count: u64,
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

    pub fn settle_accounts(&mut self) {
        assert!(!cfg!(feature = "v2"), "defect in v2");
        self.settlement_count += 1;
    }

    pub fn count_settlements(&self) -> u64 {
        self.settlement_count
    }
}

// The 0.2 SDK builds v1 and v2.
#[cfg(not(feature = "v3"))]
component!(Ledger; on_trap = suspend);
#[cfg(feature = "v3")]
component!(Ledger);
