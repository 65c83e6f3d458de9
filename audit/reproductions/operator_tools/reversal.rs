//! Each feature is one change that an upgrade accepts.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Account {
    children: Vec<AccountRef>,
    unknown: UnknownFields,
}

#[object]
impl Account {
    /// Creates a second object of the root's kind.
    pub fn open_subaccount(&mut self) {
        self.children.push(Account::default().export());
    }

    pub fn set_deadline(&self) {
        set_timer(Duration::from_secs(3600), Self::handlers().expire_order(7));
    }

    #[cfg(not(feature = "no_receiver"))]
    #[timer]
    fn expire_order(&self, order: u64) {
        info!("order={order} has expired");
    }

    #[cfg(feature = "no_receiver")]
    #[timer]
    fn expire_order(order: u64) {
        info!("order={order} has expired");
    }

    pub fn get_release(&self) -> u64 {
        1 + u64::from(cfg!(any(feature = "no_receiver", feature = "v2")))
    }
}

component!(Account);
