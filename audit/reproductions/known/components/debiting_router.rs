//! Debits its balance, and lets a payee decide the result.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Account {
    debited: u64,
    credited: u64,
}

#[object]
impl Account {
    pub fn pay(&mut self, amount: u64, payee: AccountRef) -> Reply<()> {
        self.debited += amount;
        payee.credit(amount).tail_call()
    }

    pub fn credit(&mut self, amount: u64) {
        self.credited += amount;
    }

    pub fn get_debited(&self) -> u64 {
        self.debited
    }
}

component!(Account);
