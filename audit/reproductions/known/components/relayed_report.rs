//! Relays a report that contains a proof, and the proof of the relay itself.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Party {
    events: Vec<String>,
    report: Option<Promise<Termination>>,
}

#[object]
impl Party {
    pub fn get_events(&self) -> Vec<String> {
        self.events.clone()
    }

    pub fn exit_component(&self) {
        exit("completed");
    }

    pub fn await_exit(&self, peer: PartyRef) -> Promise<Termination> {
        peer.monitor()
    }

    pub fn relay_exit(&self, notifier: PartyRef, peer: PartyRef) -> Promise<Termination> {
        notifier.await_exit(peer).call()
    }

    pub fn prepare_report(&mut self, notifier: PartyRef, seller: PartyRef) {
        self.report = Some(notifier.await_exit(seller).call());
    }

    pub fn copy_report(&mut self, source: PartyRef) {
        self.report = Some(source.get_report().call());
    }

    pub fn get_report(&self) -> Promise<Termination> {
        self.report.unwrap()
    }

    pub fn request_report(&self, contract: PartyRef, escrow: PartyRef) -> Reply<()> {
        escrow.store_report(contract.get_report().call()).tail_call()
    }

    pub fn store_report(&mut self, report: Promise<Termination>) {
        self.report = Some(report);
    }

    /// Watches the report, and then asks `notifier` for the proof of `contract`, through `relay` if present.
    pub fn watch_report(&self, contract: PartyRef, notifier: PartyRef, relay: Option<PartyRef>) {
        self.report.unwrap().watch(Self::handlers().record_event("result".into()));
        let proof = match relay {
            Some(relay) => relay.relay_exit(notifier, contract).call(),
            None => notifier.await_exit(contract).call(),
        };
        proof.watch(Self::handlers().record_event("proof".into()));
    }

    #[handler]
    fn record_event(&mut self, event: String, outcome: Outcome<Termination>) {
        self.events.push(if outcome.is_ok() { event } else { "rejection".into() });
    }
}

component!(Party);
