//! Records whether a payment or its timeout runs first.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Escrow {
    events: Vec<String>,
}

#[object]
impl Escrow {
    pub fn open_trade(&self, timeout_ms: u64) {
        set_timer(Duration::from_millis(timeout_ms), Self::handlers().record_timeout());
    }

    #[timer]
    fn record_timeout(&mut self) {
        self.events.push("timeout".into());
    }

    pub fn record_payment(&mut self) -> Vec<String> {
        self.events.push("payment".into());
        self.events.clone()
    }
}

component!(Escrow);
