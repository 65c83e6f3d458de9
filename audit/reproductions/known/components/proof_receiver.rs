//! Retries failing calls while termination proofs arrive, and records the order of results and proofs.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Party {
    events: Vec<String>,
    refusal_count: u64,
    report: Option<Promise<Option<Termination>>>,
    report_resolver: Option<Resolver<Option<Termination>>>,
}

#[object]
impl Party {
    pub fn get_events(&self) -> Vec<String> {
        self.events.clone()
    }

    pub fn exit_component(&self) {
        exit("completed");
    }

    pub fn get_refusal_count(&self) -> u64 {
        self.refusal_count
    }

    pub fn claim_refund(&self) -> Result<u64> {
        Err("busy".into())
    }

    /// Answers each refusal with two calls.
    pub fn start_claim(&self, target: PartyRef) {
        target.claim_refund().watch(Self::handlers().repeat_claim(target));
    }

    #[handler]
    fn repeat_claim(&mut self, target: PartyRef, _outcome: Outcome<u64>) {
        self.refusal_count += 1;
        (0..2).for_each(|_| self.start_claim(target));
    }

    pub fn monitor_contract(&self, contract: PartyRef) {
        contract.monitor().watch(Self::handlers().record_proof());
    }

    #[handler]
    fn record_proof(&mut self, _proof: Outcome<Termination>) {
        self.events.push("proof".into());
    }

    pub fn await_exit(&self, contract: PartyRef) -> Promise<Termination> {
        contract.monitor()
    }

    pub fn defer_report(&mut self) -> Reply<Option<Termination>> {
        let (reply, resolver) = defer_result();
        self.report_resolver = Some(resolver);
        reply
    }

    pub fn request_report(&self, contract: PartyRef, escrow: PartyRef) -> Reply<()> {
        escrow.store_report(contract.defer_report().call()).tail_call()
    }

    pub fn store_report(&mut self, report: Promise<Option<Termination>>) {
        self.report = Some(report);
    }

    /// Once `seller` has terminated, resolves the report and exits.
    pub fn report_exit(&self, seller: PartyRef, sends_proof: bool) {
        seller.monitor().watch(Self::handlers().resolve_and_exit(sends_proof));
    }

    #[handler]
    fn resolve_and_exit(&mut self, sends_proof: bool, proof: Outcome<Termination>) {
        self.report_resolver.take().unwrap().resolve(proof.ok().filter(|_| sends_proof));
        exit("completed");
    }

    /// Watches the report, and then asks `notifier` for the proof of `contract`.
    pub fn watch_report(&self, contract: PartyRef, notifier: PartyRef) {
        self.report.unwrap().watch(Self::handlers().record_report());
        notifier.await_exit(contract).watch(Self::handlers().record_proof());
    }

    #[handler]
    fn record_report(&mut self, report: Outcome<Option<Termination>>) {
        self.events.push(if report.is_ok() { "result" } else { "rejection" }.into());
    }
}

component!(Party);
