//! v2 adds terms whose default has no fees, which are omitted if empty. v3 adds a fee to that default.
use vatwork_sdk::prelude::*;

#[data]
pub struct Terms<T> {
    #[serde(bound = "T: Data")]
    limit: T,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    fees: Vec<u64>,
}

#[cfg(not(feature = "v1"))]
fn create_terms() -> Terms<u64> {
    Terms { limit: 1000, fees: if cfg!(feature = "v3") { vec![50] } else { Vec::new() } }
}

#[data]
pub struct Account {
    balance: u64,
    #[cfg(not(feature = "v1"))]
    #[serde(default = "create_terms")]
    terms: Terms<u64>,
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
    pub fn list_fees(&self) -> Vec<u64> {
        self.accounts.get(&1).unwrap().terms.fees
    }
}

component!(Ledger);
