//! Acts as a contract with many `Decision`s, or as one of their escrows.

use std::time::Duration;

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Party {
    /// Each is a trade's ID and its event.
    events: Queue<(u64, String)>,
}

#[object]
impl Party {
    pub fn list_events(&self) -> Vec<(u64, String)> {
        self.events.iter().collect()
    }

    /// Commits once `buyer` and `seller` have locked. With `exits`, the commit's delivery also exits.
    pub fn settle_trade(
        &self,
        id: u64,
        buyer: PartyRef,
        seller: PartyRef,
        timeout_ms: Option<u64>,
        exits: bool,
    ) -> Reply<bool> {
        let decision = Decision::new(timeout_ms.map(Duration::from_millis));
        let payment = buyer.lock_leg(id, decision.get_pending(), Self::get_ref()).call();
        // The seller gets the decision in a result of the buyer.
        let pending = buyer.return_pending(decision.get_pending()).call();
        let delivery = seller.lock_promised_leg(id, pending, Self::get_ref()).call();
        let (reply, resolver) = defer_result();
        join((payment, delivery)).watch(Self::handlers().decide_trade(
            id,
            decision,
            resolver.into_durable(),
            exits,
        ));
        reply
    }

    #[handler]
    fn decide_trade(
        id: u64,
        decision: Decision<u64>,
        resolver: Resolver<bool>,
        exits: bool,
        locks: (Outcome<()>, Outcome<()>),
    ) {
        match locks {
            (Ok(()), Ok(())) => resolver.resolve(decision.commit(id).is_ok()),
            _ => {
                decision.abort();
                resolver.resolve(false)
            }
        };
        if exits {
            exit("completed");
        }
    }

    pub fn return_pending(&self, pending: PendingDecision<u64>) -> PendingDecision<u64> {
        pending
    }

    pub fn lock_leg(&mut self, id: u64, pending: PendingDecision<u64>, contract: PartyRef) {
        self.events.push_back((id, "lock".into()));
        pending.watch(Self::handlers().record_verdict(id));
        contract.monitor().watch(Self::handlers().record_proof(id));
    }

    pub fn lock_promised_leg(
        &self,
        id: u64,
        pending: Promise<PendingDecision<u64>>,
        contract: PartyRef,
    ) -> Reply<()> {
        let (reply, resolver) = defer_result();
        pending.watch(Self::handlers().lock_received_leg(id, contract, resolver.into_durable()));
        reply
    }

    #[handler]
    fn lock_received_leg(
        &mut self,
        id: u64,
        contract: PartyRef,
        resolver: Resolver<()>,
        pending: Outcome<PendingDecision<u64>>,
    ) {
        resolver.settle(pending.map(|pending| self.lock_leg(id, pending, contract)));
    }

    #[handler]
    fn record_verdict(&mut self, id: u64, verdict: Verdict<u64>) {
        self.events.push_back((id, format!("{verdict:?}")));
    }

    #[handler]
    fn record_proof(&mut self, id: u64, proof: Outcome<Termination>) {
        self.events
            .push_back((id, proof.map_or_else(|error| format!("{error:?}"), |_| "proof".into())));
    }
}

component!(Party);
