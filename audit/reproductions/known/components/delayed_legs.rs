//! A contract that sends one leg to a promise whose outcome is delayed by a fan-out or by followers.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Party {
    leg_count: u32,
    account: Option<Promise<PartyRef>>,
    resolver: Option<Resolver<PartyRef>>,
}

#[object]
impl Party {
    pub fn defer_account(&mut self) -> Reply<PartyRef> {
        let (reply, resolver) = defer_result();
        self.resolver = Some(resolver);
        reply
    }

    pub fn request_account(&mut self, source: PartyRef) {
        self.account = Some(source.defer_account().call());
    }

    pub fn follow_account(&mut self) {
        self.resolver.take().unwrap().follow(self.account.unwrap());
    }

    pub fn share_account(&self, receiver: PartyRef) -> Reply<()> {
        receiver.store_account(self.account.unwrap()).tail_call()
    }

    pub fn store_account(&mut self, account: Promise<PartyRef>) {
        self.account = Some(account);
    }

    pub fn add_watchers(&self, watcher_count: u32) {
        for _ in 0..watcher_count {
            self.account.unwrap().watch(Self::handlers().ignore_account());
        }
    }

    #[handler]
    fn ignore_account(_account: Outcome<PartyRef>) {}

    pub fn resolve_account(&mut self) {
        self.resolver.take().unwrap().resolve(Self::get_ref());
    }

    pub fn send_legs(&self, buyer: PartyRef) {
        buyer.receive_leg().send();
        self.account.unwrap().pipeline().receive_leg().send();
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
