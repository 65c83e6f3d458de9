//! A subaccount of the root's kind sets a timer, and is revoked. v2 gives the timer a receiver.
use vatwork_sdk::prelude::*;

#[data]
pub struct Account {
    balance: u64,
    subaccount: Option<AccountRef>,
}

#[object]
impl Account {
    #[init]
    fn new() -> Self {
        Self { balance: 100, subaccount: None }
    }

    pub fn open_subaccount(&mut self, is_revoked: bool) {
        let subaccount = Self { balance: 100, subaccount: None }.export();
        let handler = subaccount.read(|_| Self::handlers().charge_fee(5));
        set_timer(Duration::from_secs(20), handler.unwrap());
        self.subaccount = Some(subaccount);
        if is_revoked {
            self.revoke_subaccount();
        }
    }

    pub fn revoke_subaccount(&mut self) {
        self.subaccount.take().unwrap().revoke();
    }

    #[cfg(feature = "v1")]
    #[timer]
    fn charge_fee(fee: u64) {
        info!("fee={fee} is due");
    }

    #[cfg(feature = "v2")]
    #[timer]
    fn charge_fee(&mut self, fee: u64) {
        self.balance -= fee;
    }

    pub fn get_balance(&self) -> u64 {
        self.balance
    }
}

component!(Account);
