//! The messages that committed deliveries and clients have sent.

use std::convert::Infallible;

use vatwork_abi::{
    Incarnation, LocalName, ModuleHash, NameKind, Value,
    services::{
        SPAWN, SpawnArguments, TERMINATE, TERMINATE_TREE, UPGRADE, UpgradeArguments, UpgradeOptions,
    },
};
use vatwork_checker::{Actor, MessageId};
use vatwork_native_engine::from_value;

use super::{
    Identity, Model, PromiseId,
    promises::{Destination, PromiseState},
    state::ObjectState,
};
use crate::program::{FailureMode, MISSING_METHOD, STEP, Step};

/// An index of [`Model::messages`]. Those of one sender increase in send order.
pub(super) type MessageIndex = usize;

#[derive(Debug)]
pub(super) struct Message {
    pub sender: Actor,
    pub target: Identity,
    pub kind: MessageKind,
    /// For a spawn or an upgrade, the arguments of `start`.
    pub arguments: Value<Identity>,
    pub reply: Option<PromiseId>,
    /// Its position among the messages from `sender` to one component, if it has one from the start.
    pub stream_position: Option<MessageId>,
    /// For a message to a promise: the length of its stream when `sender` learned the resolution.
    pub max_preceding_sequence: Option<u32>,
    pub delivery_incarnation: Option<Incarnation>,
    /// Its session was told that the queue of the target promise is full.
    pub is_refused: bool,
    /// Its session expired before any acknowledgement, so it may never have been saved.
    pub is_unconfirmed: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum MessageKind {
    Step,
    MissingMethod,
    Spawn(ModuleHash),
    Upgrade(Option<ModuleHash>, UpgradeOptions),
    OtherAdminRequest,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Stream {
    pub sent_count: u32,
    pub last_delivered_sequence: u32,
}

impl Message {
    pub fn get_step(&self) -> Option<Step> {
        (self.kind != MessageKind::OtherAdminRequest).then(|| Step::from_value(&self.arguments))
    }

    /// A message that can fail can be redelivered, as a new message of another sender.
    pub fn keeps_order(&self) -> bool {
        self.kind == MessageKind::Step
            && self.get_step().is_some_and(|step| step.failure_mode == FailureMode::Never)
    }
}

fn parse_message(method: &str, arguments: Value) -> (MessageKind, Value) {
    match method {
        STEP => (MessageKind::Step, arguments),
        MISSING_METHOD => (MessageKind::MissingMethod, arguments),
        SPAWN => {
            let SpawnArguments { module, arguments, .. } = from_value(&arguments);
            (MessageKind::Spawn(module), arguments)
        }
        UPGRADE => {
            let UpgradeArguments { module, arguments, options, .. } = from_value(&arguments);
            (MessageKind::Upgrade(module, options), arguments)
        }
        _ => (MessageKind::OtherAdminRequest, arguments),
    }
}

/// `None` for an `Admin` request other than an upgrade.
pub fn find_step_id(method: &str, arguments: &Value) -> Option<u32> {
    let (kind, arguments) = parse_message(method, arguments.clone());
    (kind != MessageKind::OtherAdminRequest).then(|| Step::from_value(&arguments).id)
}

impl Model {
    /// Returns the result promise of a client's call, to be passed to [`Self::send_message`].
    pub(super) fn create_result(&mut self, session: Actor) -> PromiseId {
        self.create_promise(session, true)
    }

    /// `is_ordered` is false for a command with an idempotency key.
    pub(super) fn send_message(
        &mut self,
        sender: Actor,
        (target, method, arguments): (LocalName, &str, Value),
        reply: Option<PromiseId>,
        is_ordered: bool,
    ) {
        let (index, target) = (self.messages.len(), self.get_identity(sender, target));
        if let Some(promise) = reply {
            self.set_promise_state(promise, PromiseState::AwaitingDelivery(index));
        }
        let (kind, arguments) = parse_message(method, arguments);
        let Ok(arguments) = arguments
            .try_map_slots(|name| Ok::<_, Infallible>(self.export_argument(sender, name, index)));
        let mut message = Message {
            sender,
            target,
            kind,
            arguments,
            reply,
            stream_position: None,
            max_preceding_sequence: None,
            delivery_incarnation: None,
            is_refused: false,
            is_unconfirmed: false,
        };
        match target {
            Identity::Root(target) | Identity::Object(target, _)
                if is_ordered && message.keeps_order() =>
            {
                let stream = self.streams.entry((sender, target)).or_default();
                stream.sent_count += 1;
                message.stream_position =
                    Some(MessageId { sender, target, sequence: stream.sent_count });
            }
            Identity::Admin(component) if method == TERMINATE => {
                self.get_component_mut(component).is_termination_requested = true;
            }
            Identity::Admin(component) if method == TERMINATE_TREE => {
                self.request_tree_termination(component)
            }
            _ => {}
        }
        self.message_indexes.extend(message.get_step().map(|step| (step.id, index)));
        self.messages.push(message);
    }

    pub fn mark_unconfirmed(&mut self, step_id: u32) {
        self.messages[self.message_indexes[&step_id]].is_unconfirmed = true;
    }

    /// With a `queue_limit`, at least that many other messages must have been sent to promises that
    /// lead to the same destination.
    pub(super) fn refuse_message(&mut self, step_id: u32, queue_limit: Option<u64>) {
        let index = self.message_indexes[&step_id];
        self.messages[index].is_refused = true;
        let Some(queue_limit) = queue_limit else { return self.coverage.add_count("load shed", 1) };
        let find_final_destination = |target| match self.find_destination(target) {
            Destination::Promise(promise) => {
                self.find_followed_promise(promise).map(Destination::Promise)
            }
            destination => Some(destination),
        };
        let refused = &self.messages[index];
        let others = self.messages.iter().filter(|other| {
            matches!(other.target, Identity::Promise(_))
                && !other.is_refused
                && find_final_destination(other.target) == find_final_destination(refused.target)
        });
        assert!(
            matches!(refused.target, Identity::Promise(_)) && others.count() as u64 >= queue_limit,
            "{refused:?} was refused below queue_limit={queue_limit}"
        );
        self.coverage.add_count("refusal at a full promise queue", 1);
    }

    fn export_argument(&mut self, sender: Actor, name: LocalName, index: MessageIndex) -> Identity {
        if name.kind != NameKind::Resolver {
            return self.get_identity(sender, name);
        }
        let promise = self.find_resolver(sender, name);
        if let Some(promise) = promise {
            self.promises[promise].is_forwarded = true;
            self.set_promise_state(promise, PromiseState::InArguments(index));
        }
        Identity::Resolver(promise)
    }

    /// The state of `object`, unless it is a root or a kernel service.
    pub(super) fn find_object_state(&self, object: Identity) -> Option<&ObjectState> {
        let Identity::Object(owner, name) = object else { return None };
        Some(&self.components[&owner].state.objects[&name])
    }

    /// The kinds of rejection with which the message can end instead of being delivered.
    pub(super) fn list_possible_rejections(&self, message: &Message) -> Vec<&'static str> {
        if message.is_refused {
            return vec!["refused"];
        }
        let Destination::Object(object) = self.find_destination(message.target) else {
            return vec!["failed"];
        };
        let owner = match (object, &message.kind) {
            (Identity::Root(owner) | Identity::Object(owner, _), _) => &self.components[&owner],
            (_, MessageKind::Step | MessageKind::MissingMethod) => {
                return vec!["no_such_method", "failed"];
            }
            _ => return vec!["failed"],
        };
        let step = message.get_step().expect("a message to an object has a step");
        let (is_revoked, is_abandoned) = match self.find_object_state(object) {
            Some(ObjectState::Revoked(_)) => (true, false),
            Some(ObjectState::Abandoned { was_revoked, .. }) => (*was_revoked, true),
            _ => (false, false),
        };
        let fails = step.failure_mode != FailureMode::Never;
        let may_be_cancelled = matches!(message.target, Identity::Promise(_))
            && message.max_preceding_sequence.is_none()
            && self.components.get(&message.sender).is_some_and(|own| own.is_termination_requested);
        let conditions = [
            ("terminated", owner.is_termination_requested),
            ("revoked", is_revoked),
            ("abandoned", is_abandoned),
            ("no_such_method", message.kind == MessageKind::MissingMethod),
            ("trapped", step.may_trap() || self.may_trap_at_quota(message, step)),
            ("failed", fails || may_be_cancelled),
            ("invalid_arguments", fails),
        ];
        conditions.into_iter().filter_map(|(kind, holds)| holds.then_some(kind)).collect()
    }
}
