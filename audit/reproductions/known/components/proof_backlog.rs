//! A hub that receives proofs while its rejections back off, or while a terminated sender's messages wait for credit.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Party {
    proof: Option<Termination>,
    proof_count: u64,
    has_started_claims: bool,
}

#[object]
impl Party {
    pub fn exit_component(&self) {
        exit("completed");
    }

    pub fn monitor_contract(&self, contract: PartyRef) {
        contract.monitor().watch(Self::handlers().store_proof());
    }

    #[handler]
    fn store_proof(&mut self, proof: Outcome<Termination>) {
        self.proof = proof.ok();
        self.proof_count += 1;
    }

    pub fn get_proof_count(&self) -> u64 {
        self.proof_count
    }

    pub fn request_proof_count(&self, hub: PartyRef) -> Reply<u64> {
        hub.get_proof_count().tail_call()
    }

    pub fn get_proof(&self) -> Termination {
        self.proof.unwrap()
    }

    pub fn request_proof(&self, notifier: PartyRef) {
        notifier.get_proof().watch(Self::handlers().store_proof());
    }

    pub fn send_notices(&self, hub: PartyRef, notice_count: u32, has_proof: bool) -> Reply<u64> {
        for _ in 0..notice_count {
            hub.receive_notice(self.proof.filter(|_| has_proof)).send();
        }
        hub.get_proof_count().tail_call()
    }

    pub fn receive_notice(&self, _proof: Option<Termination>) {}

    pub fn claim_refund(&self) -> Result<u64> {
        Err("busy".into())
    }

    pub fn has_started_claims(&self) -> bool {
        self.has_started_claims
    }

    /// After `retry_count` refusals of one claim, makes `claim_count` separate ones, which it does not repeat.
    pub fn start_claim(&self, bank: PartyRef, retry_count: u32, claim_count: u32) {
        bank.claim_refund().watch(Self::handlers().repeat_claim(bank, retry_count, claim_count));
    }

    #[handler]
    fn repeat_claim(
        &mut self,
        bank: PartyRef,
        retry_count: u32,
        claim_count: u32,
        _outcome: Outcome<u64>,
    ) {
        if retry_count > 0 {
            return self.start_claim(bank, retry_count - 1, claim_count);
        }
        self.has_started_claims = true;
        (0..claim_count).for_each(|_| self.start_claim(bank, 0, 0));
    }

    pub fn send_records_and_exit(&self, hub: PartyRef, archive: PartyRef, record_count: u32) {
        (0..record_count).for_each(|_| hub.forward_record(archive).send());
        exit("completed");
    }

    pub fn forward_record(&self, archive: PartyRef) {
        archive.store_record(ByteBuf::from(vec![0; 10_000])).send();
    }

    pub fn store_record(&self, _record: ByteBuf) {}
}

component!(Party);
