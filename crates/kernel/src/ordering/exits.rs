//! Records what the exit of a component has to flush, and whether its proof is private.
//!
//! A *dependency* is a promise that the component follows or has sent a message to. Its exit flushes them all, so
//! whatever was decided before the termination passes through the component before its proof exists.
//!
//! A promise is *private* if only the watchers of its creating delivery can get its outcome. The proof of a
//! component that has used no other resolver is private too. Invariant: when a private proof exists, each result
//! of its component is in the shard of every watcher. Its receiver therefore needs no probe.

use serde::{Deserialize, Serialize};

use super::locations::Location;
use crate::{
    Kernel,
    identity::{HolderId, Identity, Message, PromiseId, Resolver, Sender},
    storage::{
        rows::Subscriber,
        schema::{DeciderKey, DependencyKey, OrderingSwitchKey},
    },
};

/// A message or a follower, by its index in its promise's queue.
#[derive(Clone, Copy)]
pub enum Dependent {
    Message(u64),
    Follower(u64),
}

/// One past the indexes of a component's last message and last follower in a promise's queues. 0 if it has none.
#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DependentEnds {
    pub message_end: u64,
    pub follower_end: u64,
}

impl DependentEnds {
    /// Returns the field of `dependent`, and the value that it has if `dependent` is the last one.
    fn select_end(&mut self, dependent: Dependent) -> (&mut u64, u64) {
        match dependent {
            Dependent::Message(index) => (&mut self.message_end, index + 1),
            Dependent::Follower(index) => (&mut self.follower_end, index + 1),
        }
    }
}

impl Kernel {
    /// `dependent` of `owner` waits in a queue of `promise`. Repeating the call is harmless.
    pub(crate) fn add_dependent(
        &mut self,
        owner: Sender,
        promise: PromiseId,
        dependent: Dependent,
    ) {
        let Some(component) = self.find_local_component(owner) else { return };
        let ends = self.store.get_slot(DependencyKey(component, promise)).get_or_insert_default();
        let (end, value) = ends.select_end(dependent);
        *end = value.max(*end);
        self.record_next_dependency(component, promise);
    }

    /// `promise` has served `dependent` of `owner`.
    pub(crate) fn remove_dependent(
        &mut self,
        owner: Sender,
        promise: PromiseId,
        dependent: Dependent,
    ) {
        let Some(component) = self.find_local_component(owner) else { return };
        let slot = self.store.get_slot(DependencyKey(component, promise));
        slot.take_if(|ends| {
            if let (end, value) = ends.select_end(dependent)
                && *end == value
            {
                *end = 0;
            }
            *ends == DependentEnds::default()
        });
        let is_last = slot.is_none();
        self.review_awaited_dependency(component, promise, is_last);
        if let Dependent::Message(_) = dependent {
            self.resume_waiting_sweep(component);
        }
    }

    /// Returns whether each dependency of the terminated `component` is undecided or has served it. If not, its sweep
    /// resumes then.
    pub(crate) fn flush_exit(&mut self, component: HolderId) -> bool {
        let switch = self.store.get(OrderingSwitchKey(()));
        let has_all_dependencies = switch.is_none_or(|switch| switch.has_all_dependencies);
        (has_all_dependencies || !self.is_spawned_before_ordering(component))
            && self.flush_dependencies(component)
    }

    /// `component` uses up `resolver`.
    pub(crate) fn record_decider(&mut self, component: HolderId, resolver: Resolver) {
        if resolver.may_have_followers()
            && !resolver.is_private
            && self.store.get(DeciderKey(component)).is_none()
        {
            self.store.insert(DeciderKey(component), ());
        }
    }

    /// False for a foreign `component`, whose image has brought its dependencies and its row in `deciders`.
    fn is_spawned_before_ordering(&mut self, component: HolderId) -> bool {
        component.get_local_epoch().is_some_and(|epoch| self.predates_ordering(epoch))
    }

    /// Stores what only this shard can derive from the epoch of `component`.
    pub(crate) fn fix_proof_kind(&mut self, component: HolderId) {
        if self.is_spawned_before_ordering(component) {
            *self.store.get_slot(DeciderKey(component)) = Some(());
        }
    }

    /// The proof of a terminated `component`.
    pub(crate) fn get_proof(&mut self, component: HolderId) -> Identity {
        let id = self.get_component_id(component);
        let is_private = match self.store.find_collected_exit(component) {
            Some(exit) => exit.is_private,
            None => {
                self.store.get(DeciderKey(component)).is_none()
                    && !self.is_spawned_before_ordering(component)
            }
        };
        if is_private { Identity::PrivateProof(id) } else { Identity::Proof(id) }
    }
}

/// What the scan after the switch from format version 3 calls.
impl Kernel {
    /// For the row of `pipelined_messages` at `index` of `promise`.
    pub(super) fn index_stored_message(
        &mut self,
        promise: PromiseId,
        index: u64,
        message: &Message,
    ) {
        self.add_dependent(message.sender, promise, Dependent::Message(index));
        for resolver in message.iter_resolvers() {
            self.report_stored_resolver(resolver, Location::WaitsFor(promise));
        }
    }

    /// For the subscriber at `index` of `promise`.
    pub(super) fn index_stored_subscriber(
        &mut self,
        promise: PromiseId,
        index: u64,
        subscriber: &Subscriber,
    ) {
        if let Subscriber::ComponentFollower(_, component) = *subscriber {
            self.add_dependent(self.get_sender(component), promise, Dependent::Follower(index));
        }
        if let Some(resolver) = subscriber.get_resolver() {
            self.report_stored_resolver(resolver, Location::WaitsFor(promise));
        }
    }

    /// The scan has visited every message and subscriber, so older components can exit.
    pub(super) fn finish_dependency_scan(&mut self) {
        if let Some(switch) = self.store.get_mut(OrderingSwitchKey(())) {
            switch.has_all_dependencies = true;
        }
        self.resume_waiting_sweeps();
    }
}
