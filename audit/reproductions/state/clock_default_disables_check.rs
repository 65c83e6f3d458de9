//! v2 adds `limit`, and v3 changes its default, which v4 derives from the time.
//! An unrelated field defaults to the delivery's time.
use vatwork_sdk::prelude::*;

#[cfg(not(feature = "v1"))]
fn get_default_limit() -> u64 {
    if cfg!(feature = "v4") {
        return get_unix_time_us();
    }
    if cfg!(feature = "v3") { 5000 } else { 1000 }
}

#[data]
#[derive(Default)]
pub struct Account {
    balance: u64,
    #[cfg(not(feature = "v1"))]
    #[serde(default = "get_default_limit")]
    limit: u64,
}

#[data]
pub struct Note {
    #[cfg_attr(not(feature = "control"), serde(default = "get_unix_time_us"))]
    unix_time_us: u64,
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

    pub fn get_account(&self) -> Option<Account> {
        self.accounts.get(&1)
    }

    pub fn get_note_time(&self, note: Note) -> u64 {
        note.unix_time_us
    }
}

component!(Ledger);
