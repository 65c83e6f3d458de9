//! v2 gives `Balance` a step. Its previous type has an optional collection of `cash::Balance`, which has another step.
//! Later SDKs refuse that, so v3 omits the collection.
use vatwork_sdk::prelude::*;

#[cfg(feature = "v2")]
mod cash {
    use vatwork_sdk::prelude::*;

    #[data]
    pub struct BalanceV1 {
        amount: u64,
    }

    #[data(version = 2, previous = BalanceV1)]
    pub struct Balance {
        amount: u64,
    }

    impl From<BalanceV1> for Balance {
        fn from(old: BalanceV1) -> Self {
            Self { amount: old.amount * 100 }
        }
    }
}

#[cfg(feature = "v2")]
#[data]
struct BalanceV1 {
    amount: u64,
    #[cfg(not(feature = "v3"))]
    dividends: Option<Map<u64, cash::Balance>>,
}

#[cfg_attr(feature = "v1", data)]
#[cfg_attr(feature = "v2", data(version = 2, previous = BalanceV1))]
struct Balance {
    amount: u64,
}

#[cfg(feature = "v2")]
impl From<BalanceV1> for Balance {
    fn from(old: BalanceV1) -> Self {
        Self { amount: old.amount }
    }
}

#[data]
#[derive(Default)]
pub struct Ledger {
    shares: Map<u64, Balance>,
}

#[object]
impl Ledger {
    pub fn open_account(&mut self, amount: u64) {
        self.shares.insert(&1, Balance { amount });
    }

    pub fn get_share_count(&self) -> Option<u64> {
        Some(self.shares.get(&1)?.amount)
    }
}

component!(Ledger);
