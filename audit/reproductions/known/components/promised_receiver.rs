//! Gives a client a promise of itself, and counts the messages that arrive through it.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Receiver {
    message_count: u64,
    resolver: Option<Resolver<ReceiverRef>>,
}

#[object]
impl Receiver {
    pub fn create_target(&mut self) -> Vec<Promise<ReceiverRef>> {
        let (promise, resolver) = create_promise();
        self.resolver = Some(resolver);
        vec![promise]
    }

    pub fn resolve_target(&mut self) {
        self.resolver.take().unwrap().resolve(Self::get_ref());
    }

    pub fn count_message(&mut self) -> u64 {
        self.message_count += 1;
        self.message_count
    }
}

component!(Receiver);
