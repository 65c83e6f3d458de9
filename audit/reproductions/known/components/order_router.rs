//! Acts as a router that passes orders on, or as a ledger that refuses those without an amount.
use vatwork_sdk::prelude::*;

#[data]
pub struct Party {
    ledger: Option<PartyRef>,
}

#[object]
impl Party {
    #[init]
    fn create(ledger: Option<PartyRef>) -> Self {
        Self { ledger }
    }

    pub fn route_by_tail_call(&self, memo: String, amount: u64) -> Reply<u64> {
        self.ledger.unwrap().record_order(memo, amount).tail_call()
    }

    pub fn route_by_promise(&self, memo: String, amount: u64) -> Promise<u64> {
        self.ledger.unwrap().record_order(memo, amount).call()
    }

    pub fn record_order(&self, memo: String, amount: u64) -> Result<u64> {
        match amount {
            0 => Err(format!("amount must be positive: memo={memo:.4000}").into()),
            _ => Ok(amount),
        }
    }
}

component!(Party);
