//! The root and its subaccount have one kind, and each has its own orders. v2 adds the order's `account` as a default.
//! v3 adds it in a step, which also sets a timer that charges a fee to the account. v4, with v1, has no subaccount.
#[cfg(feature = "v3")]
use std::time::Duration;

use vatwork_sdk::prelude::*;

#[cfg(feature = "v3")]
#[data]
struct OrderV1 {
    amount: u64,
}

#[cfg_attr(not(feature = "v3"), data)]
#[cfg_attr(feature = "v3", data(version = 2, previous = OrderV1))]
struct Order {
    amount: u64,
    #[cfg(feature = "v2")]
    #[serde(default = "Account::get_ref")]
    account: AccountRef,
}

#[cfg(feature = "v3")]
impl From<OrderV1> for Order {
    fn from(OrderV1 { amount }: OrderV1) -> Self {
        set_timer(Duration::ZERO, Account::handlers().charge_fee(5));
        Self { amount }
    }
}

#[data]
pub struct Account {
    balance: u64,
    orders: Map<u64, Order>,
    subaccount: Option<AccountRef>,
}

#[object]
impl Account {
    #[init]
    fn new() -> Self {
        let mut subaccount = Self { balance: 100, orders: Map::new(), subaccount: None };
        #[cfg(feature = "v1")]
        subaccount.orders.insert(&1, Order { amount: 5 });
        if cfg!(feature = "v4") {
            return subaccount;
        }
        Self { balance: 100, orders: Map::new(), subaccount: Some(subaccount.export()) }
    }

    /// Reads the subaccount's order. In v2 it then charges the order's amount to the order's account.
    pub fn settle_order(&self) {
        let _order =
            self.subaccount.unwrap().read(|account| account.orders.get(&1)).unwrap().unwrap();
        #[cfg(feature = "v2")]
        set_timer(
            std::time::Duration::ZERO,
            Self::handlers_for(_order.account).charge_fee(_order.amount),
        );
    }

    #[timer]
    fn charge_fee(&mut self, fee: u64) {
        self.balance -= fee;
    }

    /// Returns the balances of the root and of its subaccount.
    pub fn get_balances(&self) -> (u64, u64) {
        (self.balance, self.subaccount.unwrap().read(|account| account.balance).unwrap())
    }
}

component!(Account);
