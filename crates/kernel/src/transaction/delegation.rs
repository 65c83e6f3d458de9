//! Flags the resolvers that a delivery with effects passes on; see [`crate::delivery::forwarded_rejections`].

use vatwork_abi::RETRY_HANDLER;

use super::{Changes, Effect, Transaction, get_schema_name};
use crate::identity::{Identity, PriorEffects, PromiseId, Resolver};

impl Transaction {
    /// Call this once the guest has finished: it writes its object last.
    pub(super) fn mark_delegated_resolvers(&mut self) {
        if !self.changes.effects.iter().any(|effect| self.changes.is_delegation(effect)) {
            return;
        }
        let has_effects = self.has_other_effects();
        let mut effects = std::mem::take(&mut self.changes.effects);
        let mark_resolver = |resolver: &mut Resolver| {
            // An explicit promise is not the result of a call that this delivery belongs to.
            if has_effects && !resolver.is_explicit() {
                resolver.prior_effects = PriorEffects::Committed;
            }
        };
        for effect in effects.iter_mut().filter(|effect| self.changes.is_delegation(effect)) {
            match effect {
                Effect::Follow(resolver, _) => mark_resolver(resolver),
                Effect::Send(message) => {
                    for slot in &mut message.arguments.slots {
                        if let Identity::Resolver(resolver) = slot {
                            mark_resolver(resolver);
                        }
                    }
                    let is_own_message = message.target.get_component() == Some(self.component);
                    match &mut message.reply {
                        Some(reply) if reply.is_explicit() => {
                            *reply = reply.into_call(is_own_message)
                        }
                        Some(reply) if !self.changes.is_new(reply.promise) => mark_resolver(reply),
                        _ => {}
                    }
                }
                _ => {}
            }
        }
        self.changes.effects = effects;
    }

    /// False if the delivery only passes its result on: by a tail call, or by following a promise, which can be
    /// that of its only call. Using a stored resolver counts, because the delivery that stored it may have had effects.
    fn has_other_effects(&self) -> bool {
        let changes = &*self.changes;
        let has_write = changes.objects.values().any(|staged| !staged.is_new)
            || changes.resolvers.values().any(|staged| !staged.is_new)
            || changes.elements.values().any(|elements| !elements.is_empty());
        let is_retry = |effect: &Effect| {
            matches!(effect, Effect::Watch { handler, .. }
                if get_schema_name(&self.version.schemas, *handler) == RETRY_HANDLER)
        };
        let has_retry = changes.effects.iter().any(is_retry);
        let mut effects = (changes.effects.iter())
            .filter(|effect| !matches!(effect, Effect::Log(..)) && !is_retry(effect));
        let only_delegates = match [effects.next(), effects.next(), effects.next()] {
            [Some(Effect::Follow(..)), None, _] => true,
            [Some(Effect::Send(message)), None, _] => {
                !has_retry && message.iter_resolvers().count() == 1
            }
            [Some(Effect::Send(message)), Some(Effect::Follow(_, followed)), None] => {
                let result = message.reply.map(|reply| reply.promise);
                result == Some(*followed) || (has_retry && changes.is_retried_promise(*followed))
            }
            _ => false,
        };
        has_write || !changes.events.is_empty() || changes.exit_reason.is_some() || !only_delegates
    }
}

impl Changes {
    /// Whether this delivery has created `promise`.
    pub(super) fn is_new(&self, promise: PromiseId) -> bool {
        self.promises.binary_search_by_key(&promise, |(created, _)| *created).is_ok()
    }

    /// A retried call creates the promise that its author holds, and then that of its first attempt.
    fn is_retried_promise(&self, promise: PromiseId) -> bool {
        matches!(self.promises[..], [(held, _), _] if held == promise)
    }

    fn is_delegation(&self, effect: &Effect) -> bool {
        match effect {
            Effect::Follow(..) => true,
            Effect::Send(message) => message
                .iter_resolvers()
                .any(|resolver| resolver.is_explicit() || !self.is_new(resolver.promise)),
            _ => false,
        }
    }
}
