//! The escrow and the contract of docs/sdk.md in one kind. Each feature adds one change.

use vatwork_sdk::prelude::*;

#[data]
pub struct Escrow {
    available: u64,
}

#[object]
impl Escrow {
    #[init]
    fn new() -> Self {
        Self { available: 1_000_000_000 }
    }

    pub fn lock(
        &mut self,
        amount: u64,
        payee: EscrowRef,
        trade: PendingDecision<()>,
    ) -> Result<()> {
        let debit = if cfg!(feature = "wrong_debit") { amount * 100 } else { amount };
        self.available = self.available.checked_sub(debit).ok_or("insufficient funds")?;
        let held = if cfg!(feature = "wrong_context") { amount * 100 } else { amount };
        trade.watch(Self::handlers().unlock(held, payee));
        Ok(())
    }

    #[handler]
    #[must_complete]
    fn unlock(&mut self, amount: u64, payee: EscrowRef, verdict: Verdict<()>) -> Result<()> {
        let payment = if cfg!(feature = "wrong_payment") { amount * 100 } else { amount };
        match verdict {
            Verdict::Committed(()) => payee.credit(payment).send(),
            Verdict::Aborted => self.available += amount,
            Verdict::Unknown(rejection) => return Err(rejection.into()),
        }
        Ok(())
    }

    pub fn credit(&mut self, amount: u64) {
        self.available += amount;
    }

    #[cfg(feature = "added_method")]
    pub fn get_available(&self) -> u64 {
        self.available
    }

    pub fn settle(&self, buyer: EscrowRef, cash: u64, seller: EscrowRef, shares: u64) {
        let decision = Decision::new(Some(Duration::from_secs(2)));
        let payment = buyer.lock(cash, seller, decision.get_pending()).call();
        let delivery = seller.lock(shares, buyer, decision.get_pending()).call();
        join((payment, delivery)).watch(Self::handlers().decide(decision));
    }

    #[handler]
    fn decide(decision: Decision<()>, locks: (Outcome<()>, Outcome<()>)) {
        match locks {
            (Ok(()), Ok(())) => drop(decision.commit(())),
            _ => decision.abort(),
        }
    }
}

component!(Escrow);
