//! The root and its subaccount have one kind. v2 gives the timer a receiver. v3 has a step that starts a timer.
//! v4, with v3, has a step that deducts the fee itself.
use std::time::Duration;

use vatwork_sdk::prelude::*;

#[cfg(feature = "v3")]
#[data]
struct AccountV1 {
    balance: u64,
    subaccount: Option<AccountRef>,
}

#[cfg_attr(not(feature = "v3"), data)]
#[cfg_attr(feature = "v3", data(version = 2, previous = AccountV1))]
pub struct Account {
    balance: u64,
    subaccount: Option<AccountRef>,
}

#[cfg(feature = "v3")]
impl From<AccountV1> for Account {
    fn from(AccountV1 { balance, subaccount }: AccountV1) -> Self {
        if cfg!(feature = "v4") {
            let fee = if Self::get_ref() == Self::get_root() { 0 } else { 5 };
            return Self { balance: balance - fee, subaccount };
        }
        if subaccount.is_none() {
            set_timer(Duration::ZERO, Self::handlers().charge_fee(5));
        }
        Self { balance, subaccount }
    }
}

#[object]
impl Account {
    #[init]
    fn new() -> Self {
        Self { balance: 100, subaccount: Some(Self { balance: 100, subaccount: None }.export()) }
    }

    pub fn schedule_subaccount_fee(&self) {
        let handler = self.subaccount.unwrap().read(|_| Self::handlers().charge_fee(5));
        set_timer(Duration::from_secs(20), handler.unwrap());
    }

    #[cfg(feature = "v1")]
    #[timer]
    fn charge_fee(fee: u64) {
        info!("fee={fee} is due");
    }

    #[cfg(not(feature = "v1"))]
    #[timer]
    fn charge_fee(&mut self, fee: u64) {
        self.balance -= fee;
    }

    pub fn close_subaccount(&mut self) {
        self.subaccount = None;
    }

    pub fn get_balance(&self) -> u64 {
        self.balance
    }

    /// Returns the balances of the root and of its subaccount.
    pub fn get_balances(&self) -> (u64, u64) {
        (self.balance, self.subaccount.unwrap().read(|account| account.balance).unwrap())
    }
}

component!(Account);
