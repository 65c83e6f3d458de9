//! A contract that sends one leg to a reference and one to the result of its own call, and exits on request.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Party {
    leg_count: u32,
    resolver: Option<Resolver<PartyRef>>,
}

#[object]
impl Party {
    pub fn request_account(&mut self) -> Reply<PartyRef> {
        let (reply, resolver) = defer_result();
        self.resolver = Some(resolver);
        reply
    }

    pub fn resolve_account(&mut self) {
        self.resolver.take().unwrap().resolve(Self::get_ref());
    }

    pub fn send_legs(&self, buyer: PartyRef, seller: PartyRef) {
        buyer.receive_leg().send();
        seller.request_account().call().pipeline().receive_leg().send();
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
