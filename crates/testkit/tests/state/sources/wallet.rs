//! The first version of the scenarios in which the released SDK builds the new module.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Debug)]
pub struct Account {
    balance: u64,
    cards: Vec<(u8, Card)>,
}

#[data]
#[derive(Debug)]
pub struct Card {
    limit: Option<u32>,
}

#[data(key)]
pub enum Currency {
    Rmb,
}

#[data]
#[derive(Default)]
pub struct Wallet {
    accounts: Map<u32, Account>,
    rates: Map<u8, u64>,
    resolver: Option<Resolver<AnyValue>>,
}

#[object]
impl Wallet {
    pub fn write_state(&mut self) {
        let cards = vec![(1, Card { limit: Some(500) })];
        self.accounts.insert(&1, Account { balance: 10, cards });
        self.rates.insert(&1, 8);
    }

    pub fn read_state(&self) -> String {
        format!("account={:?} rate={:?}", self.accounts.get(&1), self.rates.get(&1))
    }

    pub fn begin_payment(&mut self) {
        let (promise, resolver) = create_promise::<AnyValue>();
        promise.cast().watch(Self::handlers().record_receipt());
        self.resolver = Some(resolver.into_durable());
    }

    #[handler]
    fn record_receipt(_receipt: Outcome<u64>) {}
}

component!(Wallet);
