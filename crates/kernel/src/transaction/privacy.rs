//! Finds the calls of a delivery whose promises are [private](crate::ordering::exits).

use rustc_hash::FxHashSet;
use vatwork_abi::RETRY_HANDLER;

use super::{Effect, Transaction, get_schema_name};
use crate::{
    identity::{Identity, PromiseId, iter_outcome_slots},
    promises::watchers::Trigger,
};

impl Transaction {
    /// Marks the reply of each message whose promise the delivery has created, and at most watched.
    pub(super) fn mark_private_calls(&mut self) {
        if self.changes.promises.is_empty() {
            return;
        }
        let shared_promises = self.collect_shared_promises();
        // They are in the order of their allocation.
        let new_promises = &self.changes.promises;
        for effect in &mut self.changes.effects {
            if let Effect::Send(message) = effect
                && let Some(reply) = &mut message.reply
                && new_promises
                    .binary_search_by_key(&reply.promise, |(promise, _)| *promise)
                    .is_ok()
            {
                reply.is_private = !shared_promises.contains(&reply.promise);
            }
        }
    }

    /// The promises whose outcome can reach more than the watchers of this delivery.
    fn collect_shared_promises(&self) -> FxHashSet<PromiseId> {
        let stored_imports = self.changes.imports.values().filter(|import| import.is_stored);
        let mut promises =
            FxHashSet::from_iter(stored_imports.filter_map(|import| import.identity.as_promise()));
        for effect in &self.changes.effects {
            match effect {
                Effect::Send(message) => {
                    let slots = message.arguments.slots.iter().chain([&message.target]);
                    promises.extend(slots.filter_map(Identity::as_promise));
                }
                Effect::Resolve(_, outcome) => {
                    promises.extend(iter_outcome_slots(outcome).filter_map(Identity::as_promise));
                }
                Effect::Follow(_, promise) => _ = promises.insert(*promise),
                // The kernel passes the outcome of an attempt on to the promise of its retried call.
                Effect::Watch { handler, trigger: Trigger::Promises(attempts), .. }
                    if get_schema_name(&self.version.schemas, *handler) == RETRY_HANDLER =>
                {
                    promises.extend(attempts);
                }
                _ => {}
            }
        }
        promises
    }
}
