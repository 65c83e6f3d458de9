//! Takes a message to its target's queue, or disposes of one that cannot be delivered.

use vatwork_abi::{Reason, Rejection, Value, codec::encode_value, truncate_causes};
use vatwork_types::{ComponentId, ShardId};

use super::kernel_errors::mark_kernel_error;
use crate::{
    Kernel,
    channels::frame::Item,
    identity::{HolderId, Identity, Message},
    ordering::locations::Location,
    promises::watchers::Successor,
    storage::rows::{Event, Lane},
};

/// Encodes data that holds no name.
pub fn create_plain_value<N>(data: &(impl serde::Serialize + ?Sized)) -> Value<N> {
    Value { body: encode_value(data).expect("plain data encodes").body, slots: Vec::new() }
}

/// A `Failed` rejection raised by the kernel.
pub fn create_failure(error: &(impl serde::Serialize + ?Sized)) -> Rejection<Identity> {
    Reason::Failed { error: mark_kernel_error(create_plain_value(error)) }.into()
}

/// Demotes `cause` to a cause. Excess causes can be dropped, so count the slots afterwards.
pub fn wrap_rejection(text: &str, cause: Rejection<Identity>) -> Rejection<Identity> {
    let mut causes = std::iter::once(cause.reason).chain(cause.causes).collect();
    truncate_causes(&mut causes);
    Rejection { causes, ..create_failure(text) }
}

impl Kernel {
    /// Takes over the counts of the message's target and arguments.
    pub(crate) fn send_message(&mut self, message: Box<Message>) {
        if let Some(message) = self.queue_behind_backlog(message) {
            self.route_message(message);
        }
    }

    /// Like [`Self::send_message`], for a message that no other one of its sender has to precede.
    pub(crate) fn route_message(&mut self, mut message: Box<Message>) {
        self.inline_service_arguments(&mut message);
        match message.target {
            Identity::Promise(promise) => {
                let receipt = message.get_receipt();
                self.pipeline_message(promise, message);
                if let Some(receipt) = receipt {
                    self.answer_receipt_query(promise, receipt.promise);
                }
            }
            Identity::Spawner if message.method == vatwork_abi::services::CANCEL_SPAWN => {
                self.answer_spawn_cancellation(message);
            }
            Identity::Spawner => {
                if message.sender.holder.is_session() {
                    self.queue_spawn_record(&message);
                }
                match self.place_component(&message) {
                    Ok(shard) => self.send_to_shard(shard, message),
                    Err(rejection) => self.return_to_sender(message, rejection),
                }
            }
            target => {
                let component = target.get_component().expect("target is an object");
                if matches!(target, Identity::Admin(_)) && message.sender.holder.is_session() {
                    self.queue_admin_record(component, &message);
                }
                self.count_routed_message(&message);
                self.send_to_host(component, message);
            }
        }
    }

    /// Sends `message`, whose target belongs to `component`, or holds it while that moves.
    pub(crate) fn send_to_host(&mut self, component: ComponentId, message: Box<Message>) {
        if let Some(message) = self.hold_message(component, message) {
            self.send_to_shard(self.get_location(component), message);
        }
    }

    /// `shard` hosts the target of `message`, or has been chosen for its spawn.
    pub(crate) fn send_to_shard(&mut self, shard: ShardId, mut message: Box<Message>) {
        if shard != self.shard || message.forward_count > 0 {
            self.report_message_location(&mut message, Location::HeldIn(shard));
        } else if message.target.get_component().is_some_and(|callee| callee.shard != shard)
            && let Some(reply) = message.reply.as_mut().filter(|reply| reply.promise.shard == shard)
        {
            // The record of a new call implies the callee's home.
            self.report_location(reply, Location::HeldIn(shard));
        }
        // A spawn has a key of its own.
        match self.take_claim(&message).filter(|_| message.target != Identity::Spawner) {
            None if shard == self.shard => self.receive_message(message),
            None => self.send_remote_message(shard, message),
            Some(claim) if shard == self.shard => self.receive_keyed_message(message, claim),
            Some(claim) => self.send_item(shard, Item::KeyedMessage(message, Box::new(claim))),
        }
    }

    fn send_remote_message(&mut self, shard: ShardId, message: Box<Message>) {
        let is_spawn = message.target == Identity::Spawner;
        match is_spawn.then(|| self.derive_ancestry(message.sender)).flatten() {
            Some(ancestry) => self.send_item(shard, Item::Spawn(message, Box::new(ancestry))),
            None => self.send_item(shard, Item::Message(message)),
        }
    }

    /// Queues a message whose target is in this shard.
    pub(crate) fn receive_message(&mut self, mut message: Box<Message>) {
        let Some(component) = message.target.get_component() else {
            self.end_transit(&mut message);
            let ancestry = self.derive_ancestry(message.sender);
            return self.begin_spawn(message, ancestry);
        };
        if self.store.find_component(self.get_holder_id(component)).is_none() {
            let rejection = self.reject_absent_component(component);
            return self.return_to_sender(message, rejection);
        }
        let proofs = Vec::from_iter(message.iter_proofs());
        if !proofs.is_empty() {
            let is_selective = matches!(message.target, Identity::Admin(_));
            let successor = Successor::Proof { proofs: &proofs, is_selective };
            self.release_delayed_results(self.get_holder_id(component), successor);
        }
        let lane = match message.target {
            Identity::Admin(_) => Lane::Admin,
            _ => self.select_message_lane(self.get_holder_id(component), &message),
        };
        self.end_transit(&mut message);
        self.push_event(self.get_holder_id(component), lane, Event::Message(message));
    }

    /// Like [`Self::reject_message`], for a message that reached no component.
    pub(crate) fn return_to_sender(
        &mut self,
        message: Box<Message>,
        rejection: Rejection<Identity>,
    ) {
        self.take_claim(&message);
        let component = self.find_local_component(message.sender).unwrap_or(HolderId::KERNEL);
        self.reject_message(component, message, rejection);
    }

    /// Rejects a call, or records a one-way message as a dead letter of `component`. Resolvers among
    /// the arguments are rejected. `rejection` has no counts of its own.
    pub(crate) fn reject_message(
        &mut self,
        component: HolderId,
        mut message: Box<Message>,
        rejection: Rejection<Identity>,
    ) {
        self.end_transit(&mut message);
        self.drop_resolvers(&mut message.arguments);
        let Some(reply) = message.reply else {
            let reason = match (&rejection.reason, rejection.causes.first()) {
                (Reason::ResolverDropped, Some(explanation)) => explanation,
                (reason, _) => reason,
            };
            return self.record_dead_letter(component, Event::Message(message), reason);
        };
        self.retain_identities(rejection.iter_slots());
        self.resolve_promise(reply, Err(rejection));
        self.release_message(&message);
    }

    pub(crate) fn drop_resolvers(&mut self, arguments: &mut Value<Identity>) {
        for slot in &mut arguments.slots {
            if let Identity::Resolver(resolver) = *slot {
                *slot = Identity::StaleResolver;
                self.resolve_promise(resolver, Err(Reason::ResolverDropped.into()));
            }
        }
    }

    /// Gives a new message counts of its own.
    pub(crate) fn retain_message(&mut self, message: &Message) {
        self.retain_identity(&message.target);
        self.retain_identities(&message.arguments.slots);
    }

    /// Ends the counts of a consumed message.
    pub(crate) fn release_message(&mut self, message: &Message) {
        self.release_identity(&message.target);
        self.release_identities(&message.arguments.slots);
    }
}
