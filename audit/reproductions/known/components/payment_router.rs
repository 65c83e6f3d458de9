//! Acts as a payer, as a router that passes payments on, or as a ledger that refuses them.
use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Party {}

#[object]
impl Party {
    pub fn send_payment(&self, router: PartyRef, ledger: PartyRef, route: String) {
        match route.as_str() {
            "direct" => ledger.credit_account().send(),
            "tail_call" => router.route_by_tail_call(ledger).send(),
            "promise" => router.route_by_promise(ledger).send(),
            _ => router.route_by_handler(ledger).send(),
        }
    }

    pub fn route_by_tail_call(&self, ledger: PartyRef) -> Reply<()> {
        ledger.credit_account().tail_call()
    }

    pub fn route_by_promise(&self, ledger: PartyRef) -> Promise<()> {
        ledger.credit_account().call()
    }

    pub fn route_by_handler(&self, ledger: PartyRef) -> Reply<()> {
        let (reply, resolver) = defer_result();
        let handler = Self::handlers().settle_payment(resolver.into_durable());
        ledger.credit_account().watch(handler);
        reply
    }

    #[handler]
    fn settle_payment(resolver: Resolver<()>, outcome: Outcome<()>) {
        resolver.settle(outcome);
    }

    pub fn credit_account(&self) -> Result<()> {
        Err("the account is frozen".into())
    }
}

component!(Party);
