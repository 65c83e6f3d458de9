//! Acts as an account, or as a hub whose one method sends to the account that its caller selects.
use vatwork_sdk::prelude::*;

#[data]
pub struct Party {
    accounts: Vec<PartyRef>,
}

#[object]
impl Party {
    #[init]
    fn create(accounts: Vec<PartyRef>) -> Self {
        Self { accounts }
    }

    pub fn start_trade(&self, account_index: u32) {
        self.accounts[account_index as usize].record_trade().send();
    }

    pub fn record_trade(&self) {}
}

component!(Party);
