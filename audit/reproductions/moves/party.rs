//! One kind that serves as contract and escrow.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Party {
    events: Vec<String>,
    peer: Option<PartyRef>,
    decision: Option<Decision<()>>,
}

#[object]
impl Party {
    pub fn get_events(&self) -> Vec<String> {
        self.events.clone()
    }

    pub fn record_event(&mut self, event: String) {
        self.events.push(event);
    }

    pub fn set_peer(&mut self, peer: PartyRef) {
        self.peer = Some(peer);
    }

    /// Gives the stored peer a reference to this component.
    pub fn register_with_peer(&self) {
        self.peer.unwrap().set_peer(Self::get_ref()).send();
    }

    pub fn ping_peer(&self) -> Reply<()> {
        self.peer.unwrap().answer_ping().tail_call()
    }

    pub fn answer_ping(&self) {}

    pub fn set_deadline(&self, delay_ms: u64) {
        set_timer(Duration::from_millis(delay_ms), Self::handlers().record_timeout());
    }

    #[timer]
    fn record_timeout(&mut self) {
        self.events.push("timeout".into());
    }

    pub fn begin_trade(&mut self, escrow: PartyRef, timeout_ms: Option<u64>) {
        let decision = Decision::new(timeout_ms.map(Duration::from_millis));
        escrow.lock_funds(decision.get_pending()).send();
        self.decision = Some(decision);
    }

    /// Returns whether the decision is `Committed`.
    pub fn commit_trade(&mut self) -> bool {
        self.decision.take().unwrap().commit(()).is_ok()
    }

    pub fn lock_funds(&mut self, trade: PendingDecision<()>) {
        self.events.push("locked".into());
        trade.watch(Self::handlers().record_verdict());
    }

    #[handler]
    fn record_verdict(&mut self, verdict: Verdict<()>) {
        self.events.push(format!("{verdict:?}"));
    }

    pub fn monitor_party(&self, party: PartyRef) {
        party.monitor().watch(Self::handlers().record_proof());
    }

    #[handler]
    fn record_proof(&mut self, proof: Outcome<Termination>) {
        self.events.push(format!("proof={}", proof.is_ok()));
    }
}

component!(Party);
