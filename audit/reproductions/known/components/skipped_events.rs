//! An escrow whose deliveries all must complete, which is also its own counterparty.
use std::time::Duration;

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Escrow {
    events: Vec<String>,
    resolver: Option<Resolver<EscrowRef>>,
}

#[object(must_complete)]
impl Escrow {
    pub fn get_statement(&self, byte_count: u64) -> String {
        "x".repeat(byte_count as usize)
    }

    /// Requests `count` statements, and refunds unless `settle` has run within `timeout_ms`.
    pub fn begin(&mut self, peer: EscrowRef, count: u64, byte_count: u64, timeout_ms: u64) {
        let statements = Vec::from_iter((0..count).map(|_| peer.get_statement(byte_count).call()));
        join(statements).watch(Self::handlers().settle());
        set_timer(Duration::from_millis(timeout_ms), Self::handlers().expire());
    }

    #[handler]
    fn settle(&mut self, _statements: Vec<Outcome<String>>) {
        self.events.push("settled".into());
    }

    #[timer]
    fn expire(&mut self) {
        if self.events.is_empty() {
            self.events.push("refunded".into());
        }
    }

    pub fn get_events(&self) -> Vec<String> {
        self.events.clone()
    }

    pub fn set_longest_timer(&mut self) {
        set_timer(Duration::MAX, Self::handlers().expire());
    }

    /// Returns a promise that `resolve_target` fulfils with this object.
    pub fn get_target(&mut self) -> Reply<EscrowRef> {
        let (reply, resolver) = defer_result();
        self.resolver = Some(resolver);
        reply
    }

    pub fn resolve_target(&mut self) {
        let _ = self.resolver.take().unwrap().resolve(Self::get_ref());
    }

    pub fn send_to_target(&self, peer: EscrowRef, method: String) {
        let target: AnyRef = peer.get_target().call().pipeline().into();
        target.invoke::<()>(&method, &arguments! {}).send();
    }

    pub fn spawn(&mut self) {
        self.events.push("called".into());
    }

    pub fn create(&mut self) {
        self.events.push("called".into());
    }
}

component!(Escrow);
