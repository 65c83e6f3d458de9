//! A bank that debits at the first attempt and answers later. A retry fails, or follows the payer's own promise.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Party {
    resolver: Option<Resolver<u64>>,
    payment: Option<Promise<u64>>,
    outcome: Option<(String, bool)>,
}

#[object]
impl Party {
    #[idempotent]
    pub fn pay_order(&mut self, payer: PartyRef, error: Option<String>) -> Result<Reply<u64>> {
        if self.resolver.is_none() {
            let (reply, resolver) = defer_result();
            self.resolver = Some(resolver);
            return Ok(reply);
        }
        match error {
            Some(error) => Err(error.into()),
            None => Ok(payer.get_payment().tail_call()),
        }
    }

    pub fn has_debited(&self) -> bool {
        self.resolver.is_some()
    }

    pub fn get_payment(&self) -> Promise<u64> {
        self.payment.unwrap()
    }

    pub fn start_payment(&mut self, payer: PartyRef, bank: PartyRef, error: Option<String>) {
        let payment = bank.pay_order(payer, error).retry_on_upgrade();
        payment.watch(Self::handlers().record_outcome());
        self.payment = Some(payment);
    }

    #[handler]
    fn record_outcome(&mut self, outcome: Outcome<u64>) {
        let rejection = outcome.unwrap_err();
        self.outcome = Some((rejection.to_string(), rejection.is_outcome_unknown()));
    }

    /// Returns the rejection's description, and whether its outcome is unknown.
    pub fn get_outcome(&self) -> Option<(String, bool)> {
        self.outcome.clone()
    }
}

component!(Party);
