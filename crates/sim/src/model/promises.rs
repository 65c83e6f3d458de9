//! Who can settle each promise, and where the messages that are sent to it go.

use vatwork_abi::{Incarnation, LocalName, Outcome};
use vatwork_checker::Actor;

use super::{Identity, Model, messages::MessageIndex};

/// A longer chain of promises is a cycle.
const MAX_CHAIN_LENGTH: usize = 64;

/// An index of [`Model::promises`].
pub type PromiseId = usize;

#[derive(Debug)]
pub(super) struct Promise {
    pub creator: Actor,
    pub state: PromiseState,
    pub is_call_result: bool,
    /// The callee handed the resolver on, so a later termination is not the callee's.
    pub is_forwarded: bool,
    /// A delivery with an effect has passed the resolver on.
    pub has_prior_effects: bool,
    /// The kind of the rejection that the kernel has been seen to give it.
    pub kernel_rejection: Option<&'static str>,
    /// The last holder of its resolver, if the resolver was durable there.
    pub durable_holder: Option<Actor>,
}

#[derive(Clone, Debug)]
pub(super) enum PromiseState {
    /// The resolver travels as the reply of an undelivered message.
    AwaitingDelivery(MessageIndex),
    /// The resolver travels among the arguments of an undelivered message.
    InArguments(MessageIndex),
    Held(HeldResolver),
    Following(PromiseId),
    Resolved {
        decider: Actor,
        outcome: Outcome<Identity>,
    },
    Monitor(Actor),
}

#[derive(Clone, Copy, Debug)]
pub(super) struct HeldResolver {
    pub decider: Actor,
    pub name: LocalName,
    /// `None` once it is durable.
    pub incarnation: Option<Incarnation>,
}

/// Where a message ends up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Destination {
    Object(Identity),
    /// The target promise has not been fulfilled.
    Promise(PromiseId),
    /// The target promise was fulfilled with something that is not an object.
    Invalid,
}

impl Model {
    /// The promise starts as a monitor of `creator`; the caller sets any other state.
    pub(super) fn create_promise(&mut self, creator: Actor, is_call_result: bool) -> PromiseId {
        self.promises.push(Promise {
            creator,
            state: PromiseState::Monitor(creator),
            is_call_result,
            is_forwarded: false,
            has_prior_effects: false,
            kernel_rejection: None,
            durable_holder: None,
        });
        self.promises.len() - 1
    }

    /// Any use of a resolver shows that the kernel had no reason to reject its promise.
    pub(super) fn set_promise_state(&mut self, promise: PromiseId, state: PromiseState) {
        let promise = &mut self.promises[promise];
        assert!(promise.kernel_rejection.is_none(), "G3: rejected {promise:?} became {state:?}");
        if let PromiseState::Held(held) = state {
            promise.durable_holder = held.incarnation.is_none().then_some(held.decider);
        }
        promise.state = state;
    }

    pub(super) fn hold_resolver(&mut self, decider: Actor, name: LocalName, promise: PromiseId) {
        self.bind_name(decider, name, Identity::Resolver(Some(promise)));
        let is_transient = self.promises[promise].durable_holder != Some(decider);
        let incarnation = is_transient.then_some(self.components[&decider].incarnation);
        self.set_promise_state(
            promise,
            PromiseState::Held(HeldResolver { decider, name, incarnation }),
        );
    }

    /// The incarnation that held the resolver, if an upgrade has ended it.
    pub(super) fn get_ended_incarnation(&self, held: HeldResolver) -> Option<Incarnation> {
        held.incarnation.filter(|own| *own < self.components[&held.decider].incarnation)
    }

    /// Returns `None` if the resolver is stale.
    pub(super) fn find_resolver(&self, decider: Actor, name: LocalName) -> Option<PromiseId> {
        let Identity::Resolver(Some(promise)) = self.get_identity(decider, name) else {
            return None;
        };
        let PromiseState::Held(held) = self.promises[promise].state else { return None };
        let is_live = (held.decider, held.name) == (decider, name)
            && self.get_ended_incarnation(held).is_none();
        is_live.then_some(promise)
    }

    /// The promise whose outcome `promise` adopts. `None` in a cycle.
    pub(super) fn find_followed_promise(&self, mut promise: PromiseId) -> Option<PromiseId> {
        for _ in 0..MAX_CHAIN_LENGTH {
            let PromiseState::Following(next) = self.promises[promise].state else {
                return Some(promise);
            };
            promise = next;
        }
        None
    }

    pub(super) fn find_destination(&self, mut target: Identity) -> Destination {
        for _ in 0..MAX_CHAIN_LENGTH {
            let Identity::Promise(promise) = target else { return Destination::Object(target) };
            let state =
                self.find_followed_promise(promise).map(|source| &self.promises[source].state);
            let Some(PromiseState::Resolved { outcome: Ok(value), .. }) = state else {
                return Destination::Promise(promise);
            };
            let Some(next) = value.as_slot() else { break };
            target = *next;
        }
        Destination::Invalid
    }

    /// The promise that the resolver of `promise` follows, or that its message was sent to.
    fn find_awaited_promise(&self, promise: PromiseId) -> Option<PromiseId> {
        match self.promises[promise].state {
            PromiseState::Following(next) => Some(next),
            PromiseState::AwaitingDelivery(index) | PromiseState::InArguments(index) => {
                match self.find_destination(self.messages[index].target) {
                    Destination::Promise(next) => Some(next),
                    Destination::Object(_) | Destination::Invalid => None,
                }
            }
            _ => None,
        }
    }

    /// The last of the promises that `promise` waits for in turn. If they lead to a cycle, the error
    /// is the first promise on it.
    pub(super) fn find_wait_end(&self, mut promise: PromiseId) -> Result<PromiseId, PromiseId> {
        let mut visited = Vec::new();
        while let Some(next) = self.find_awaited_promise(promise) {
            if visited.contains(&promise) {
                return Err(promise);
            }
            visited.push(std::mem::replace(&mut promise, next));
        }
        Ok(promise)
    }

    /// Whether `promise` is bound to settle, or its resolver to be delivered, without any further
    /// action of a guest.
    pub fn must_settle(&self, promise: PromiseId) -> bool {
        let is_terminating = |component| self.components[&component].is_termination_requested;
        let Ok(promise) = self.find_wait_end(promise) else { return true };
        match self.promises[promise].state {
            PromiseState::Held(held) => {
                self.promises[promise].kernel_rejection.is_some()
                    || self.get_ended_incarnation(held).is_some()
                    || is_terminating(held.decider)
            }
            PromiseState::Monitor(component) => is_terminating(component),
            _ => true,
        }
    }
}
