//! The root and its subaccount have one kind and different currencies. v2 adds the order's `currency`, whose default is
//! that of the running account.
use vatwork_sdk::prelude::*;

#[data]
struct Order {
    amount: u64,
    #[cfg(feature = "v2")]
    #[serde(default = "get_account_currency")]
    currency: String,
}

#[cfg(feature = "v2")]
fn get_account_currency() -> String {
    Account::get_ref().read(|account| account.currency.clone()).unwrap()
}

#[data]
pub struct Account {
    currency: String,
    orders: Map<u64, Order>,
    subaccount: Option<AccountRef>,
}

#[object]
impl Account {
    #[init]
    fn new() -> Self {
        let mut subaccount = Self { currency: "JPY".into(), orders: Map::new(), subaccount: None };
        #[cfg(feature = "v1")]
        subaccount.orders.insert(&1, Order { amount: 5 });
        Self { currency: "USD".into(), orders: Map::new(), subaccount: Some(subaccount.export()) }
    }

    #[cfg(feature = "v2")]
    pub fn get_order_currency(&self) -> Option<String> {
        Some(self.subaccount?.read(|account| account.orders.get(&1))??.currency)
    }
}

component!(Account);
