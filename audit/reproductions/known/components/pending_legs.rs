//! A contract that sends one leg to a reference and one to a promise, and exits on request.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Party {
    leg_count: u32,
    seller: Option<Promise<PartyRef>>,
    resolver: Option<Resolver<PartyRef>>,
}

#[object]
impl Party {
    pub fn share_promise(&mut self, contract: PartyRef) -> Reply<()> {
        let (promise, resolver) = create_promise();
        self.resolver = Some(resolver);
        contract.store_seller(promise).tail_call()
    }

    pub fn store_seller(&mut self, seller: Promise<PartyRef>) {
        self.seller = Some(seller);
    }

    pub fn resolve_promise(&mut self) {
        self.resolver.take().unwrap().resolve(Self::get_ref());
    }

    pub fn send_legs(&self, buyer: PartyRef) {
        buyer.receive_leg().send();
        self.seller.unwrap().pipeline().receive_leg().send();
    }

    pub fn exit_component(&self) {
        exit("completed");
    }

    pub fn receive_leg(&mut self) {
        self.leg_count += 1;
    }

    pub fn get_leg_count(&self) -> u32 {
        self.leg_count
    }
}

component!(Party);
