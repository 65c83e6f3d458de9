//! A ledger that sends itself a one-way payment, defers its result, and refuses it in a later delivery.
use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Ledger {
    payment: Option<Resolver<()>>,
}

#[object]
impl Ledger {
    pub fn send_payment(&self) {
        Self::get_ref().credit_account().send();
    }

    pub fn credit_account(&mut self) -> Reply<()> {
        let (reply, resolver) = defer_result();
        self.payment = Some(resolver.into_durable());
        reply
    }

    pub fn has_payment(&self) -> bool {
        self.payment.is_some()
    }

    pub fn refuse_payment(&mut self) {
        self.payment.take().unwrap().reject("the account is frozen");
    }
}

component!(Ledger);
