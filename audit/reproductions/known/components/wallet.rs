//! Holds a balance, and pays from it with one-way messages.

use vatwork_sdk::prelude::*;

#[data]
pub struct Wallet {
    balance: u64,
    payee: Option<WalletRef>,
}

#[object]
impl Wallet {
    #[init]
    fn new(balance: u64, payee: Option<WalletRef>) -> Self {
        Self { balance, payee }
    }

    pub fn get_balance(&self) -> u64 {
        self.balance
    }

    pub fn send_payment(&mut self, amount: u64) {
        self.balance -= amount;
        self.payee.unwrap().receive_payment(amount).send();
    }

    pub fn receive_payment(&mut self, amount: u64) {
        self.balance += amount;
    }
}

component!(Wallet);
