//! An escrow whose deliveries all must complete that joins statements, and the peer that returns them.
use std::time::Duration;

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Escrow {
    events: Vec<String>,
}

#[object(must_complete)]
impl Escrow {
    pub fn get_statement(&self) -> Vec<u128> {
        vec![1; 10_000]
    }

    /// Requests `count` statements, and refunds unless `settle_trade` has run within `timeout_ms`.
    pub fn begin_trade(&self, peer: EscrowRef, count: u64, timeout_ms: u64) {
        let statements = Vec::from_iter((0..count).map(|_| peer.get_statement().call()));
        join(statements).watch(Self::handlers().settle_trade());
        set_timer(Duration::from_millis(timeout_ms), Self::handlers().expire_trade());
    }

    #[handler]
    fn settle_trade(&mut self, _statements: Vec<Outcome<Vec<u128>>>) {
        self.events.push("settled".into());
    }

    #[timer]
    fn expire_trade(&mut self) {
        if self.events.is_empty() {
            self.events.push("refunded".into());
        }
    }

    pub fn get_events(&self) -> Vec<String> {
        self.events.clone()
    }
}

component!(Escrow);
