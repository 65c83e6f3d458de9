//! The root and its subaccount have one kind. In v2 the step of the subaccount's order sets a timer whose handler has no
//! receiver. v3 gives that handler a receiver, which it charges.
use vatwork_sdk::prelude::*;

#[cfg(not(feature = "v1"))]
#[data]
struct OrderV1 {
    amount: u64,
}

#[cfg_attr(feature = "v1", data)]
#[cfg_attr(not(feature = "v1"), data(version = 2, previous = OrderV1))]
struct Order {
    amount: u64,
}

#[cfg(not(feature = "v1"))]
impl From<OrderV1> for Order {
    fn from(OrderV1 { amount }: OrderV1) -> Self {
        set_timer(std::time::Duration::from_secs(15), Account::handlers().charge_fee(amount));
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
        subaccount.orders.insert(&1, Order { amount: 5 });
        Self { balance: 100, orders: Map::new(), subaccount: Some(subaccount.export()) }
    }

    /// Reads the subaccount's order, and then frees the subaccount.
    pub fn close_subaccount(&mut self) {
        self.subaccount.take().unwrap().read(|account| account.orders.get(&1)).unwrap().unwrap();
    }

    #[cfg(not(feature = "v3"))]
    #[timer]
    fn charge_fee(fee: u64) {
        let _ = fee;
    }

    #[cfg(feature = "v3")]
    #[timer]
    fn charge_fee(&mut self, fee: u64) {
        self.balance -= fee;
    }

    pub fn get_balance(&self) -> u64 {
        self.balance
    }
}

component!(Account);
