//! A contract that sends one leg through a chain of fulfilled promises, and exits in its next delivery.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Party {
    leg_count: u32,
    head: Option<Promise<PartyRef>>,
}

#[object]
impl Party {
    /// Gives `receiver` a new promise that is fulfilled with `head`, or else with this object.
    pub fn extend_chain(&self, receiver: PartyRef) -> Reply<()> {
        let (promise, resolver) = create_promise::<AnyValue>();
        let _ = resolver.resolve(match &self.head {
            Some(head) => AnyValue::new(head),
            None => AnyValue::new(&Self::get_ref()),
        });
        receiver.store_head(promise.cast()).tail_call()
    }

    pub fn store_head(&mut self, head: Promise<PartyRef>) {
        self.head = Some(head);
    }

    pub fn send_legs(&self, buyer: PartyRef) {
        buyer.receive_leg().send();
        self.head.unwrap().pipeline().receive_leg().send();
        Self::get_ref().exit_component().send();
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
