//! v2 adds `limit`, and v3 changes its default. Two unrelated fields have large defaults.
//! v4 also has those fields in a parameter.
use vatwork_sdk::prelude::*;

#[cfg(not(feature = "v1"))]
fn get_default_limit() -> u64 {
    if cfg!(feature = "v3") { 5000 } else { 1000 }
}

#[data]
#[derive(Default)]
pub struct Account {
    balance: u64,
    #[cfg(not(feature = "v4"))]
    note: Option<Note>,
    #[cfg(not(feature = "v1"))]
    #[serde(default = "get_default_limit")]
    limit: u64,
}

fn get_default_text() -> String {
    "x".repeat(if cfg!(feature = "control") { 500_000 } else { 550_000 })
}

#[data]
pub struct Note {
    #[serde(default = "get_default_text")]
    header: String,
    #[serde(default = "get_default_text")]
    body: String,
}

#[data]
#[derive(Default)]
pub struct Ledger {
    accounts: Map<u64, Account>,
}

#[cfg(feature = "v4")]
type Parameter = Note;
#[cfg(not(feature = "v4"))]
type Parameter = String;

#[object]
impl Ledger {
    pub fn open_account(&mut self) {
        self.accounts.insert(&1, Account::default());
    }

    pub fn get_account(&self) -> Option<Account> {
        self.accounts.get(&1)
    }

    pub fn echo_note(&self, note: Parameter) -> Parameter {
        note
    }
}

component!(Ledger);
