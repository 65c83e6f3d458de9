//! A bank whose transfers wait for a confirmation, and whose escrows wait for a counterparty.

use vatwork_sdk::prelude::*;

use crate::probe::{Action, ProbeRef};

#[data]
#[derive(Debug, PartialEq)]
pub enum BankError {
    InsufficientFunds { balance: u64 },
    UnrelatedProof,
}

#[data]
pub struct Bank {
    balance: u64,
    transfer_keys: Set<String>,
}

#[object]
impl Bank {
    #[init]
    fn new(balance: u64) -> Result<Self> {
        if balance == 0 {
            return Err("balance must be positive".into());
        }
        Ok(Self { balance, transfer_keys: Set::new() })
    }

    pub fn get_balance(&self) -> u64 {
        self.balance
    }

    /// Debits `amount` once for each `key`, and returns the balance after `confirmation` settles.
    #[idempotent]
    pub fn transfer(
        &mut self,
        key: String,
        amount: u64,
        confirmation: Promise<()>,
        is_durable: bool,
    ) -> Result<Reply<u64>, BankError> {
        if self.transfer_keys.insert(&key) {
            self.debit_amount(amount)?;
        }
        let (reply, resolver) = defer_result();
        let resolver = if is_durable { resolver.into_durable() } else { resolver };
        confirmation.watch(Self::handlers().finish_transfer(resolver));
        Ok(reply)
    }

    #[handler]
    fn finish_transfer(&self, resolver: Resolver<u64>, confirmation: Outcome<()>) {
        resolver.settle(confirmation.map(|()| self.balance));
    }

    pub fn open_escrow(&mut self, amount: u64, counterparty: AnyRef) -> Result<EscrowRef> {
        self.debit_amount(amount)?;
        Ok(Escrow { amount, counterparty }.export())
    }

    fn debit_amount(&mut self, amount: u64) -> Result<(), BankError> {
        let balance = self.balance;
        self.balance =
            balance.checked_sub(amount).ok_or(BankError::InsufficientFunds { balance })?;
        Ok(())
    }
}

#[data]
pub struct Escrow {
    amount: u64,
    counterparty: AnyRef,
}

#[object]
impl Escrow {
    pub fn set_counterparty(&mut self, counterparty: AnyRef) {
        self.counterparty = counterparty;
    }

    /// Calls the counterparty, and tries to refund after any rejection.
    pub fn call_counterparty(&self, actions: Vec<Action>) {
        let counterparty = self.counterparty.cast::<ProbeRef>();
        counterparty.run(actions).watch(Self::handlers().refund_after_rejection());
    }

    #[handler]
    fn refund_after_rejection(&self, outcome: Outcome<AnyValue>) {
        let Err(rejection) = outcome else { return };
        match rejection.get_proof_for(self.counterparty) {
            Some(_) => self.close(),
            None => warn!("no refund: {rejection}"),
        }
    }

    pub fn refund(&self, proof: Termination) -> Result<(), BankError> {
        proof.applies_to(self.counterparty).then(|| self.close()).ok_or(BankError::UnrelatedProof)
    }

    pub fn close(&self) {
        Bank::update_root(|bank| bank.balance += self.amount);
        Self::get_ref().revoke();
    }
}
