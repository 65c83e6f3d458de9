//! v2 converts `Amount` from units to cents. One instance is the bank, and another its customer.
use vatwork_sdk::prelude::*;

include!("amount.rs");

const CENTS_PER_AMOUNT: u64 = if cfg!(feature = "v1") { 100 } else { 1 };

#[data]
#[derive(Default)]
pub struct Party {
    payout: Option<Resolver<Amount>>,
    received_cents: Option<u64>,
    has_outcome: bool,
}

#[object]
impl Party {
    pub fn await_payout(&mut self) -> Reply<Amount> {
        let (reply, resolver) = defer_result();
        self.payout = Some(resolver.into_durable());
        reply
    }

    pub fn has_payout(&self) -> bool {
        self.payout.is_some()
    }

    pub fn pay_cents(&mut self, cents: u64) {
        self.payout.take().expect("a payout is pending").resolve(Amount(cents / CENTS_PER_AMOUNT));
    }

    pub fn request_payout(&self, bank: PartyRef) {
        bank.await_payout().watch(Self::handlers().record_payout());
    }

    #[handler]
    fn record_payout(&mut self, amount: Outcome<Amount>) {
        self.received_cents = amount.ok().map(|amount| amount.0 * CENTS_PER_AMOUNT);
        self.has_outcome = true;
    }

    pub fn get_outcome(&self) -> (bool, Option<u64>) {
        (self.has_outcome, self.received_cents)
    }
}

component!(Party);
