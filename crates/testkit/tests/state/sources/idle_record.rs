//! Holds one entry, which no method reads.

use vatwork_sdk::prelude::*;

#[data]
pub struct Account {
    balance: u64,
    // ADDED_FIELD
}

#[data]
#[derive(Default)]
pub struct Ledger {
    accounts: Map<u8, Account>,
}

#[object]
impl Ledger {
    pub fn write_state(&mut self) {
        let account = Account {
            balance: 10,
            // SET_FIELD
        };
        self.accounts.insert(&1, account);
    }
}

component!(Ledger);
