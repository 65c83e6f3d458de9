//! v2 adds `note` and is rolled back. v3 is v1 with `locked` renamed by an alias. v4 deletes the alias.
use vatwork_sdk::prelude::*;

#[data]
struct Account {
    #[cfg_attr(any(feature = "v1", feature = "v2"), serde(rename = "locked"))]
    #[cfg_attr(feature = "v3", serde(alias = "locked"))]
    escrowed: Option<u64>,
    #[cfg(feature = "v2")]
    note: Option<String>,
}

#[data]
#[derive(Default)]
pub struct Ledger {
    accounts: Map<u64, Account>,
}

#[object]
impl Ledger {
    pub fn open_account(&mut self, id: u64, escrowed: Option<u64>) {
        self.accounts.insert(
            &id,
            Account {
                escrowed,
                #[cfg(feature = "v2")]
                note: None,
            },
        );
    }

    pub fn get_escrowed(&self, id: u64) -> Option<u64> {
        self.accounts.get(&id)?.escrowed
    }
}

component!(Ledger);
