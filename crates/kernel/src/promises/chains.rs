//! Takes a message along promises that are each fulfilled with the next, however many they are.
//!
//! Such promises can form a cycle, of which a shard need never have all proxies at once. So the message itself
//! remembers one promise that it has passed, by Brent's algorithm. A step forwards it [`MAX_FORWARD_COUNT`] times at
//! most, while it keeps its index in its queue, and so its order.

use serde::{Deserialize, Serialize};

use super::{MAX_FORWARD_COUNT, forwarding::get_forwarding_slot};
use crate::{
    Kernel,
    identity::{Identity, Message, PromiseId, Sender},
    storage::schema::PipelinedKey,
};

const FORWARD_COST_NS: u64 = 300;

/// Of a message that has passed more than [`MAX_FORWARD_COUNT`] promises.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Checkpoint {
    /// The one that it passed when `forward_count` last became a power of two.
    promise: PromiseId,
    /// How many promises it has passed beyond [`MAX_FORWARD_COUNT`].
    forward_count: u64,
}

impl Message {
    /// Whether it has passed `promise` before.
    pub(super) fn is_in_cycle(&self, promise: PromiseId) -> bool {
        self.checkpoint.as_ref().is_some_and(|checkpoint| checkpoint.promise == promise)
    }

    pub(super) fn record_forward(&mut self, promise: PromiseId) {
        if self.forward_count < MAX_FORWARD_COUNT {
            self.forward_count += 1;
            return;
        }
        let checkpoint = (self.checkpoint)
            .get_or_insert_with(|| Box::new(Checkpoint { promise, forward_count: 0 }));
        checkpoint.forward_count += 1;
        if checkpoint.forward_count.is_power_of_two() {
            checkpoint.promise = promise;
        }
    }
}

impl Kernel {
    /// Lists the promises from `target` on, if a message of `sender` would pass [`MAX_FORWARD_COUNT`] of them at once.
    /// The message is the first of `queue`, if it is in one.
    pub(super) fn find_long_chain(
        &mut self,
        sender: Sender,
        target: Identity,
        queue: Option<PromiseId>,
    ) -> Option<Vec<PromiseId>> {
        let (mut promise, mut chain) = (target.as_promise()?, Vec::new());
        while chain.len() < MAX_FORWARD_COUNT.into() {
            if Some(promise) != queue && self.forwarding.has_messages(sender, promise) {
                return None;
            }
            let next = get_forwarding_slot(self.store.get_promise(promise))?.as_promise()?;
            chain.push(std::mem::replace(&mut promise, next));
        }
        chain.push(promise);
        Some(chain)
    }

    /// Returns whether the first message of the settled `queue` has advanced along a long chain, and stays queued.
    pub(super) fn advance_queued_message(&mut self, queue: PromiseId) -> bool {
        let key = PipelinedKey(queue, self.store.get_promise(queue).messages.start);
        let message = self.store.get(key.clone()).expect("a queue begins with a message");
        let (sender, target) = (message.sender, message.target);
        let Some(chain) = self.find_long_chain(sender, target, Some(queue)) else { return false };
        self.store.add_cost(FORWARD_COST_NS * chain.len() as u64);
        let message = self.store.get_mut(key).expect("it was just read");
        for link in chain.windows(2) {
            if message.is_in_cycle(link[0]) {
                break;
            }
            message.record_forward(link[0]);
            message.target = Identity::Promise(link[1]);
        }
        let new_target = message.target;
        let is_in_cycle = new_target.as_promise().is_some_and(|next| message.is_in_cycle(next));
        self.retain_identity(&new_target);
        self.release_identity(&target);
        !is_in_cycle
    }
}
