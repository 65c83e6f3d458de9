//! v2 adds a field with a default function, and v3 changes its result.
//! With v4 the default holds a collection, and with v5 it reads the time.
use vatwork_sdk::prelude::*;

#[data]
pub struct Terms {
    limit: u64,
    #[cfg(feature = "v4")]
    history: Queue<u64>,
    #[cfg(feature = "v5")]
    start_time_us: u64,
}

#[cfg(not(feature = "v1"))]
fn create_terms() -> Terms {
    Terms {
        limit: if cfg!(feature = "v3") { 5000 } else { 1000 },
        #[cfg(feature = "v4")]
        history: Queue::new(),
        #[cfg(feature = "v5")]
        start_time_us: get_unix_time_us(),
    }
}

#[data]
pub struct Account {
    balance: u64,
    #[cfg(not(feature = "v1"))]
    #[serde(default = "create_terms")]
    terms: Terms,
}

#[data]
#[derive(Default)]
pub struct Ledger {
    accounts: Map<u64, Account>,
}

#[object]
impl Ledger {
    pub fn open_account(&mut self) {
        #[cfg(feature = "v1")]
        self.accounts.insert(&1, Account { balance: 7 });
    }

    #[cfg(not(feature = "v1"))]
    pub fn get_limit(&self) -> u64 {
        self.accounts.get(&1).unwrap().terms.limit
    }
}

component!(Ledger);
