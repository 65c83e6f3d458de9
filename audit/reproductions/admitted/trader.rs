//! Acts as a contract, an escrow, a bank or a relay, and records the order of its events.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Trader {
    events: Vec<String>,
    receipts: Queue<String>,
    resolver: Option<Resolver<u64>>,
    result: Option<Promise<u64>>,
    lookup: Option<Resolver<TraderRef>>,
    decision: Option<Decision<Option<TraderRef>>>,
    trade: Option<PendingDecision<Option<TraderRef>>>,
}

#[object]
impl Trader {
    pub fn get_events(&self) -> Vec<String> {
        self.events.clone()
    }

    pub fn record_event(&mut self, event: String) {
        self.events.push(event);
    }

    pub fn send_event(&self, target: TraderRef, event: String) {
        target.record_event(event).send();
    }

    pub fn exit_component(&self) {
        exit("completed");
    }

    pub fn store_receipts(&mut self, count: u32, byte_count: u32) {
        (0..count).for_each(|_| self.receipts.push_back("x".repeat(byte_count as usize)));
    }

    pub fn delete_receipts(&mut self) {
        while self.receipts.pop_front().is_some() {}
    }

    pub fn record_payment(&mut self, receipt: String) {
        self.receipts.push_back(receipt);
        self.events.push("payment".into());
    }

    pub fn start_lookup(&mut self) -> Reply<TraderRef> {
        let (reply, resolver) = defer_result();
        self.lookup = Some(resolver.into_durable());
        reply
    }

    pub fn finish_lookup(&mut self) {
        let _ = self.lookup.take().unwrap().resolve(Self::get_ref());
    }

    /// The leg of `seller` waits for its `finish_lookup`.
    pub fn send_legs(&self, buyer: TraderRef, seller: TraderRef) {
        buyer.record_event("leg".into()).send();
        seller.start_lookup().call().pipeline().record_event("leg".into()).send();
    }

    pub fn get_price(&self) -> u64 {
        1
    }

    pub fn defer_answer(&mut self) -> Reply<u64> {
        let (reply, resolver) = defer_result();
        self.resolver = Some(resolver.into_durable());
        reply
    }

    pub fn resolve_answer(&mut self) {
        let _ = self.resolver.take().unwrap().resolve(1);
    }

    /// Joins the price of `contract` with a promise that `resolve_answer` or `set_deadline` resolves.
    pub fn start_join(&mut self, contract: TraderRef) {
        let (approval, resolver) = create_promise();
        self.resolver = Some(resolver.into_durable());
        join((contract.get_price().call(), approval)).watch(Self::handlers().record_join());
    }

    #[handler]
    fn record_join(&mut self, _outcomes: (Outcome<u64>, Outcome<u64>)) {
        self.events.push("join".into());
    }

    pub fn set_deadline(&self, is_ordered: bool) {
        let set = if is_ordered { set_timer } else { set_unordered_timer };
        set(Duration::from_secs(1), Self::handlers().complete_join());
    }

    #[timer]
    fn complete_join(&mut self) {
        self.resolve_answer();
    }

    pub fn monitor_peer(&self, peer: TraderRef) {
        peer.monitor().watch(Self::handlers().record_proof());
    }

    #[handler]
    fn record_proof(&mut self, _proof: Outcome<Termination>) {
        self.events.push("proof".into());
    }

    /// Sends `escrow` the proof of `contract`.
    pub fn report_exit(&self, contract: TraderRef, escrow: TraderRef) {
        contract.monitor().watch(Self::handlers().forward_proof(escrow));
    }

    #[handler]
    fn forward_proof(&mut self, escrow: TraderRef, proof: Outcome<Termination>) {
        escrow.accept_proof(proof.unwrap()).send();
        self.events.push("forwarded".into());
    }

    pub fn accept_proof(&mut self, _proof: Termination) {
        self.events.push("proof".into());
    }

    pub fn request_price(&mut self, contract: TraderRef) {
        self.result = Some(contract.get_price().call());
    }

    pub fn request_answer(&mut self, source: TraderRef) {
        self.result = Some(source.defer_answer().call());
    }

    pub fn create_answer(&mut self) {
        let (result, resolver) = create_promise();
        (self.result, self.resolver) = (Some(result), Some(resolver.into_durable()));
    }

    pub fn follow_result(&mut self) {
        let _ = self.resolver.take().unwrap().follow(self.result.unwrap());
    }

    pub fn add_watchers(&self, watcher_count: u32) {
        for _ in 0..watcher_count {
            self.result.unwrap().watch(Self::handlers().ignore_result());
        }
    }

    #[handler]
    fn ignore_result(_result: Outcome<u64>) {}

    pub fn share_result(&self, receiver: TraderRef) -> Reply<()> {
        receiver.watch_result(self.result.unwrap()).tail_call()
    }

    pub fn watch_result(&self, result: Promise<u64>) {
        result.watch(Self::handlers().record_result());
    }

    #[handler]
    fn record_result(&mut self, result: Outcome<u64>) {
        self.events.push(if result.is_ok() { "result" } else { "rejection" }.into());
    }

    pub fn open_decision(&mut self, escrow: TraderRef) -> Reply<()> {
        let decision = self.decision.insert(Decision::new(None));
        escrow.store_trade(decision.get_pending()).tail_call()
    }

    pub fn commit_decision(&mut self, payee: Option<TraderRef>) -> bool {
        self.decision.take().unwrap().commit(payee).is_ok()
    }

    pub fn store_trade(&mut self, trade: PendingDecision<Option<TraderRef>>) {
        self.trade = Some(trade);
    }

    pub fn watch_trade(&self) {
        self.trade.unwrap().watch(Self::handlers().record_verdict());
    }

    #[handler]
    fn record_verdict(&mut self, verdict: Verdict<Option<TraderRef>>) {
        let event = match verdict {
            Verdict::Committed(_) => "committed",
            Verdict::Aborted => "aborted",
            Verdict::Unknown(_) => "unknown",
        };
        self.events.push(event.into());
    }
}

component!(Trader);
