//! A contract that sends legs to the promises of a broker, which fulfils each of them with another promise.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Party {
    has_proof: bool,
    resolvers: Vec<Resolver<AnyValue>>,
    is_advancing: bool,
}

#[object]
impl Party {
    pub fn create_accounts(&mut self, contract: PartyRef, account_count: u32) {
        for _ in 0..account_count {
            let (promise, resolver) = create_promise::<AnyValue>();
            self.resolvers.push(resolver);
            contract.send_leg(promise.cast()).send();
        }
    }

    pub fn send_leg(&self, account: Promise<PartyRef>) {
        account.pipeline().receive_leg().send();
    }

    pub fn receive_leg(&self) {}

    pub fn set_advancing(&mut self, is_advancing: bool) {
        self.is_advancing = is_advancing;
        self.advance_chain();
    }

    /// Fulfils the oldest promise with a new one.
    pub fn advance_chain(&mut self) {
        if self.is_advancing {
            let (promise, resolver) = create_promise::<AnyValue>();
            let _ = self.resolvers.remove(0).resolve(AnyValue::new(&promise));
            self.resolvers.push(resolver);
        }
    }

    pub fn exit_component(&self) {
        exit("completed");
    }

    pub fn monitor_peer(&self, peer: PartyRef) {
        peer.monitor().watch(Self::handlers().record_proof());
    }

    pub fn has_proof(&self) -> bool {
        self.has_proof
    }

    #[handler]
    fn record_proof(&mut self, _proof: Outcome<Termination>) {
        self.has_proof = true;
    }
}

component!(Party);
