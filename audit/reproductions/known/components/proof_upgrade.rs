//! An escrow that retries a call, and an admin that upgrades it with a termination proof in the arguments.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Party {
    proof: Option<Termination>,
}

#[object]
impl Party {
    #[on_upgrade]
    fn accept_upgrade(&mut self, proof: Option<Termination>) {
        self.proof = proof;
    }

    pub fn exit_component(&self) {
        exit("completed");
    }

    pub fn monitor_contract(&self, contract: PartyRef) {
        contract.monitor().watch(Self::handlers().store_proof());
    }

    #[handler]
    fn store_proof(&mut self, proof: Outcome<Termination>) {
        self.proof = proof.ok();
    }

    pub fn has_proof(&self) -> bool {
        self.proof.is_some()
    }

    pub fn reserve_funds(&self) -> Result<u64> {
        Err("busy".into())
    }

    pub fn start_retry_loop(&self, bank: PartyRef) {
        bank.reserve_funds().watch(Self::handlers().repeat_attempt(bank));
    }

    #[handler]
    fn repeat_attempt(&self, bank: PartyRef, _outcome: Outcome<u64>) {
        self.start_retry_loop(bank);
    }

    pub fn upgrade_escrow(&self, admin: AdminRef, module: ModuleHash) -> Reply<UpgradeReport> {
        let arguments = arguments! { proof: self.proof };
        admin.upgrade(module, &arguments, Default::default()).tail_call()
    }
}

component!(Party);
