//! A faulty hub or contract, which raises the same rejection for every subscription.

use vatwork_sdk::prelude::*;

#[data]
struct FailingNotifier {
    rejection: Rejection,
}

#[object]
impl FailingNotifier {
    #[init]
    fn new(rejection: Rejection) -> Self {
        Self { rejection }
    }

    pub fn await_exit(&self, contract_id: u32, is_durable: bool) -> Result<()> {
        _ = contract_id;
        self.await_closing_price(is_durable)
    }

    pub fn await_closing_price(&self, is_durable: bool) -> Result<()> {
        _ = is_durable;
        Err(self.rejection.clone().into())
    }
}

component!(FailingNotifier);
