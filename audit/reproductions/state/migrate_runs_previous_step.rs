//! v2 gives both types named `Balance` a step, and replaces the collection `cash` with its total. So only the root's
//! previous type still has a handle of `cash::Balance`.
use vatwork_sdk::prelude::*;

macro_rules! define_balance {
    ($module:ident, $factor:literal) => {
        mod $module {
            use vatwork_sdk::prelude::*;

            #[cfg(feature = "v2")]
            #[data]
            pub struct BalanceV1 {
                amount: u64,
            }

            #[cfg_attr(feature = "v1", data)]
            #[cfg_attr(feature = "v2", data(version = 2, previous = BalanceV1))]
            pub struct Balance {
                pub amount: u64,
            }

            #[cfg(feature = "v2")]
            impl From<BalanceV1> for Balance {
                fn from(old: BalanceV1) -> Self {
                    Self { amount: old.amount * $factor }
                }
            }
        }
    };
}

define_balance!(cash, 100);
define_balance!(shares, 1);

#[cfg(feature = "v2")]
#[data]
struct LedgerV1 {
    cash: Map<u64, cash::Balance>,
    shares: Map<u64, shares::Balance>,
}

#[cfg_attr(feature = "v1", data)]
#[cfg_attr(feature = "v2", data(version = 2, previous = LedgerV1))]
pub struct Ledger {
    #[cfg(feature = "v1")]
    cash: Map<u64, cash::Balance>,
    #[cfg(feature = "v2")]
    cash_cents: u64,
    shares: Map<u64, shares::Balance>,
}

#[cfg(feature = "v2")]
impl From<LedgerV1> for Ledger {
    fn from(LedgerV1 { cash, shares }: LedgerV1) -> Self {
        Self { cash_cents: cash.get(&1).map_or(0, |balance| balance.amount), shares }
    }
}

#[object]
impl Ledger {
    #[init]
    fn new() -> Self {
        Self {
            #[cfg(feature = "v1")]
            cash: Map::new(),
            #[cfg(feature = "v2")]
            cash_cents: 0,
            shares: Map::new(),
        }
    }

    pub fn open_account(&mut self, amount: u64) {
        #[cfg(feature = "v1")]
        self.cash.insert(&1, cash::Balance { amount });
        self.shares.insert(&1, shares::Balance { amount });
    }

    pub fn get_share_count(&self) -> Option<u64> {
        Some(self.shares.get(&1)?.amount)
    }
}

component!(Ledger);
