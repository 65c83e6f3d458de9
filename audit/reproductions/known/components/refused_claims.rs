//! Multiplies its retries to a contract, and counts the contract's errors that follow its proof.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Party {
    /// Present once the proof has arrived.
    late_error_count: Option<u64>,
}

#[object]
impl Party {
    pub fn get_late_error_count(&self) -> Option<u64> {
        self.late_error_count
    }

    pub fn claim_refund(&self) -> Result<u64> {
        Err("busy".into())
    }

    pub fn start_claims(&self, contract: PartyRef) {
        contract.monitor().watch(Self::handlers().record_proof());
        contract.claim_refund().watch(Self::handlers().repeat_claim(contract));
    }

    #[handler]
    fn repeat_claim(&mut self, contract: PartyRef, outcome: Outcome<u64>) {
        if outcome.unwrap_err().get_proof_for(contract).is_some() {
            return;
        }
        match &mut self.late_error_count {
            Some(count) => *count += 1,
            None => (0..2).for_each(|_| {
                contract.claim_refund().watch(Self::handlers().repeat_claim(contract));
            }),
        }
    }

    #[handler]
    fn record_proof(&mut self, _proof: Outcome<Termination>) {
        self.late_error_count = Some(0);
    }
}

component!(Party);
