//! Acts as a contract, an escrow, a hub or a registry, and records the order of its events.

use std::time::Duration;
use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Party {
    events: Queue<String>,
    receipts: Queue<String>,
    lookups: Queue<Resolver<PartyRef>>,
    target: Option<Promise<PartyRef>>,
    decision: Option<Decision<()>>,
    timer: Option<Timer>,
    call_count: u32,
}

#[object]
impl Party {
    pub fn get_events(&self) -> Vec<String> {
        self.events.iter().collect()
    }

    pub fn record_event(&mut self, event: String) {
        self.events.push_back(event);
    }

    pub fn exit_component(&self) {
        exit("completed");
    }

    pub fn get_self(&self) -> PartyRef {
        Self::get_ref()
    }

    #[idempotent]
    pub fn start_lookup(&mut self) -> Reply<PartyRef> {
        let (reply, resolver) = defer_result();
        self.lookups.push_back(resolver.into_durable());
        reply
    }

    pub fn finish_lookups(&mut self) {
        while let Some(resolver) = self.lookups.pop_front() {
            let _ = resolver.resolve(Self::get_ref());
        }
    }

    pub fn send_leg(&self, seller: PartyRef, event: String, is_retried: bool) {
        let call = seller.start_lookup();
        let promise = if is_retried { call.retry_on_upgrade() } else { call.call() };
        promise.pipeline().record_event(event).send();
    }

    pub fn create_target(&mut self) {
        let (promise, resolver) = create_promise();
        self.lookups.push_back(resolver.into_durable());
        self.target = Some(promise);
    }

    pub fn send_through_target(&self) {
        self.target
            .unwrap()
            .pipeline()
            .get_self()
            .call()
            .pipeline()
            .record_event("leg".into())
            .send();
    }

    /// Sends `receiver` the resolver of a promise, and a leg to that promise.
    pub fn delegate_lookup(&self, receiver: PartyRef) {
        let (promise, resolver) = create_promise::<PartyRef>();
        receiver.accept_resolver(resolver).send();
        promise.pipeline().record_event("leg".into()).send();
    }

    pub fn accept_resolver(&mut self, resolver: Resolver<PartyRef>) {
        self.lookups.push_back(resolver.into_durable());
    }

    pub fn request_lookup(&self, seller: PartyRef, is_retried: bool) {
        let call = seller.start_lookup();
        let promise = if is_retried { call.retry_on_upgrade() } else { call.call() };
        promise.watch(Self::handlers().record_lookup());
    }

    #[handler]
    fn record_lookup(&mut self, outcome: Outcome<PartyRef>) {
        self.events.push_back(format!("{outcome:?}"));
    }

    pub fn get_statement(&self, byte_count: u32) -> String {
        "x".repeat(byte_count as usize)
    }

    pub fn set_timeout(&self, delay_ms: u64) {
        set_timer(Duration::from_millis(delay_ms), Self::handlers().record_timeout());
    }

    #[timer]
    fn record_timeout(&mut self) {
        self.events.push_back("timeout".into());
    }

    pub fn store_lookup(&mut self, seller: PartyRef) {
        self.target = Some(seller.start_lookup().call());
    }

    pub fn share_target(&self, receiver: PartyRef) {
        receiver.store_target(self.target.unwrap()).send();
    }

    pub fn store_target(&mut self, target: Promise<PartyRef>) {
        self.target = Some(target);
    }

    pub fn send_to_target(&self, prefix: String, start: u32, count: u32) {
        for index in start..start + count {
            self.target.unwrap().pipeline().record_event(format!("{prefix}:{index}")).send();
        }
    }

    pub fn monitor_peer(&self, peer: PartyRef) {
        peer.monitor().watch(Self::handlers().record_proof());
    }

    #[handler]
    fn record_proof(&mut self, _proof: Outcome<Termination>) {
        self.events.push_back("proof".into());
    }

    pub fn store_receipts(&mut self, count: u32, byte_count: u32) {
        (0..count).for_each(|_| self.receipts.push_back("x".repeat(byte_count as usize)));
    }

    pub fn free_receipts(&mut self) {
        while self.receipts.pop_front().is_some() {}
    }

    pub fn send_receipts(&self, target: PartyRef, count: u32, byte_count: u32) {
        target.store_receipts(count, byte_count).send();
    }

    pub fn broadcast_receipt(&self, members: Vec<PartyRef>, receipt: String) {
        members.iter().for_each(|member| member.store_receipt(receipt.clone()).send());
    }

    pub fn store_receipt(&mut self, receipt: String) {
        self.receipts.push_back(receipt);
    }

    pub fn schedule_receipts(&mut self, delay_ms: u64, count: u32, byte_count: u32) {
        if let Some(timer) = self.timer.take() {
            timer.cancel();
        }
        let handler = Self::handlers().store_batch(count, byte_count);
        self.timer = Some(set_unordered_timer(Duration::from_millis(delay_ms), handler));
    }

    #[timer]
    fn store_batch(&mut self, count: u32, byte_count: u32) {
        self.store_receipts(count, byte_count);
        self.events.push_back("batch".into());
    }

    pub fn open_trade(&mut self, escrow: PartyRef, timeout_ms: u64) {
        let decision = Decision::new(Some(Duration::from_millis(timeout_ms)));
        escrow.lock_funds(decision.get_pending()).send();
        self.decision = Some(decision);
    }

    pub fn commit_trade(&mut self) -> bool {
        self.decision.take().unwrap().commit(()).is_ok()
    }

    pub fn lock_funds(&self, trade: PendingDecision<()>) {
        trade.watch(Self::handlers().record_verdict());
    }

    #[handler]
    fn record_verdict(&mut self, verdict: Verdict<()>) {
        self.events.push_back(format!("{verdict:?}"));
    }
}

component!(Party);
