//! v2 adds a limit that defaults to 1000. v3 adds a timestamp, and raises that default from 2020 to 2039.
use vatwork_sdk::prelude::*;

#[data]
#[serde(default)]
pub struct Account {
    balance: u64,
    #[cfg(not(feature = "v1"))]
    limit: u64,
    #[cfg(feature = "v3")]
    creation_time_us: u64,
}

impl Default for Account {
    fn default() -> Self {
        Self {
            balance: 0,
            #[cfg(feature = "v2")]
            limit: 1000,
            #[cfg(feature = "v3")]
            limit: match get_unix_time_us() / 1_000_000 {
                1_600_000_000..2_200_000_000 => 5000,
                _ => 1000,
            },
            #[cfg(feature = "v3")]
            creation_time_us: get_unix_time_us(),
        }
    }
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

    #[cfg(not(feature = "v1"))]
    pub fn get_limit(&self) -> u64 {
        self.accounts.get(&1).unwrap().limit
    }
}

component!(Ledger);
