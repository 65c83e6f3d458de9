//! Acts as a contract, a relay or an escrow of a trade that one `Decision` settles.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Party {
    verdicts: Vec<String>,
    decision: Option<Decision<u64>>,
    pending: Option<PendingDecision<u64>>,
    lookup_resolver: Option<Resolver<PartyRef>>,
    has_proof: bool,
}

#[object]
impl Party {
    pub fn get_verdicts(&self) -> Vec<String> {
        self.verdicts.clone()
    }

    pub fn has_proof(&self) -> bool {
        self.has_proof
    }

    pub fn start_lookup(&mut self) -> Reply<PartyRef> {
        let (reply, resolver) = defer_result();
        self.lookup_resolver = Some(resolver.into_durable());
        reply
    }

    pub fn finish_lookup(&mut self) {
        self.lookup_resolver.take().unwrap().resolve(Self::get_ref());
    }

    /// The seller's lock goes to a promise. The trade commits once both locks are answered.
    pub fn lock_legs(&self, buyer: PartyRef, seller: PartyRef) {
        let decision = Decision::new(None);
        let payment = buyer.lock_leg(decision.get_pending()).call();
        let delivery =
            seller.start_lookup().call().pipeline().lock_leg(decision.get_pending()).call();
        join((payment, delivery)).watch(Self::handlers().decide_trade(decision));
    }

    #[handler]
    fn decide_trade(decision: Decision<u64>, locks: (Outcome<()>, Outcome<()>)) {
        match locks {
            (Ok(()), Ok(())) => decision.commit(1).unwrap(),
            _ => decision.abort(),
        }
    }

    pub fn lock_leg(&self, decision: PendingDecision<u64>) {
        decision.watch(Self::handlers().record_verdict());
    }

    #[handler]
    fn record_verdict(&mut self, verdict: Verdict<u64>) {
        self.verdicts.push(format!("{verdict:?}"));
    }

    pub fn open_trade(&mut self, escrow: PartyRef, relay: PartyRef) -> Reply<()> {
        let pending = self.decision.insert(Decision::new(None)).get_pending();
        escrow.lock_leg(pending).send();
        relay.store_decision(pending).tail_call()
    }

    pub fn store_decision(&mut self, decision: PendingDecision<u64>) {
        self.pending = Some(decision);
    }

    pub fn relay_decision(&self, escrow: PartyRef) -> Reply<()> {
        escrow.lock_leg(self.pending.unwrap()).tail_call()
    }

    pub fn monitor_peer(&self, peer: PartyRef) {
        peer.monitor().watch(Self::handlers().record_proof());
    }

    #[handler]
    fn record_proof(&mut self, proof: Outcome<Termination>) {
        self.has_proof = proof.is_ok();
    }

    pub fn exit_component(&mut self, commits: bool) {
        if commits {
            self.decision.take().unwrap().commit(1).unwrap();
        }
        exit("completed");
    }
}

component!(Party);
