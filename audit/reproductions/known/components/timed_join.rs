//! The parties of `proof_stops_timer_of_join.py`. Builds with the 0.3 SDK too.

use std::time::Duration;

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Party {
    events: Vec<String>,
    resolver: Option<Resolver<()>>,
}

#[object]
impl Party {
    pub fn get_events(&self) -> Vec<String> {
        self.events.clone()
    }

    /// Joins the price of `contract` with the approval of `bank`, or else a delay of 3 s. Sets a deadline of 4 s.
    pub fn start_trade(&self, contract: PartyRef, bank: Option<PartyRef>) {
        let member = bank.map(|bank| bank.defer_approval().call()).unwrap_or_else(|| {
            let (delay, resolver) = create_promise();
            set_timer(Duration::from_secs(3), Self::handlers().end_delay(resolver));
            delay
        });
        set_timer(Duration::from_secs(4), Self::handlers().record_timeout());
        join((contract.get_price().call(), member)).watch(Self::handlers().record_join());
    }

    /// Never answers.
    pub fn defer_approval(&mut self) -> Reply<()> {
        let (reply, resolver) = defer_result();
        self.resolver = Some(resolver);
        reply
    }

    pub fn get_price(&self) -> u64 {
        1
    }

    #[timer]
    fn end_delay(resolver: Resolver<()>) {
        resolver.resolve(());
    }

    #[timer]
    fn record_timeout(&mut self) {
        self.events.push("timeout".into());
    }

    #[handler]
    fn record_join(&mut self, _outcomes: (Outcome<u64>, Outcome<()>)) {
        self.events.push("join".into());
    }

    /// Makes `contract` exit, and sends its proof to `escrow`.
    pub fn report_exit(&self, contract: PartyRef, escrow: PartyRef) {
        contract.monitor().watch(Self::handlers().forward_proof(escrow));
        contract.exit_component().send();
    }

    pub fn exit_component(&self) {
        exit("completed");
    }

    #[handler]
    fn forward_proof(escrow: PartyRef, proof: Outcome<Termination>) {
        escrow.accept_proof(proof.unwrap()).send();
    }

    pub fn accept_proof(&mut self, _proof: Termination) {
        self.events.push("proof".into());
    }
}

component!(Party);
