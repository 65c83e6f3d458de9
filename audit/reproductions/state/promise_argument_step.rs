//! v2 converts `Amount` from units to cents. A deposit takes a promise of an `Amount`.
use vatwork_sdk::prelude::*;

include!("amount.rs");

const CENTS_PER_AMOUNT: u64 = if cfg!(feature = "v1") { 100 } else { 1 };

#[data]
#[derive(Default)]
pub struct Party {
    received_cents: Option<u64>,
    has_result: bool,
}

#[object]
impl Party {
    pub fn pay_cents(&self, bank: PartyRef, cents: u64) {
        let (promise, resolver) = create_promise();
        resolver.resolve(Amount(cents / CENTS_PER_AMOUNT));
        bank.deposit_amount(promise).watch(Self::handlers().record_result());
    }

    pub fn deposit_amount(&self, amount: Promise<Amount>) -> Reply<()> {
        let (reply, resolver) = defer_result();
        amount.watch(Self::handlers().record_deposit(resolver));
        reply
    }

    #[handler]
    fn record_deposit(&mut self, resolver: Resolver<()>, amount: Outcome<Amount>) {
        self.received_cents = amount.ok().map(|amount| amount.0 * CENTS_PER_AMOUNT);
        resolver.resolve(());
    }

    #[handler]
    fn record_result(&mut self, _result: Outcome<()>) {
        self.has_result = true;
    }

    pub fn get_state(&self) -> (bool, Option<u64>) {
        (self.has_result, self.received_cents)
    }
}

component!(Party);
