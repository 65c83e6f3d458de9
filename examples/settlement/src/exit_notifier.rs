//! The hub's object for escrows. It reports terminations and grants no other authority.

use vatwork_sdk::prelude::*;

use crate::{MemberId, subscription::Subscribers};

#[data]
#[derive(Default)]
pub struct ExitNotifier {
    proofs: Map<MemberId, Termination>,
    subscribers: Subscribers<Termination>,
}

#[object]
impl ExitNotifier {
    /// Returns the proof of the contract's termination, when there is one.
    #[idempotent]
    pub fn await_exit(&mut self, contract_id: MemberId, is_durable: bool) -> Reply<Termination> {
        match self.proofs.get(&contract_id) {
            Some(proof) => Reply::from_value(proof),
            None => self.subscribers.add_caller(contract_id, is_durable),
        }
    }

    /// Counts the calls to `await_exit` that had to wait, over all incarnations.
    #[idempotent]
    pub fn count_subscriptions(&self) -> u64 {
        self.subscribers.get_added_count()
    }

    #[timer]
    pub(crate) fn publish_exit(&mut self, member: MemberId, proof: Termination) {
        self.proofs.insert(&member, proof);
        if !self.subscribers.notify_batch(member, &proof) {
            set_timer(Duration::ZERO, Self::handlers().publish_exit(member, proof));
        }
    }
}
