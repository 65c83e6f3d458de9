//! Passes the final outcome of a call with `retry_on_upgrade` to the promise that its author holds.
//!
//! The guest's [`RETRY_HANDLER`] would do that only when its notification is delivered, behind the proofs and
//! timers that have arrived meanwhile. So it is notified only of an upgrade's rejection.

use std::rc::Rc;

use serde::{Deserialize, de::IgnoredAny};
use vatwork_abi::{
    Incarnation, LocalName, NameKind, RETRY_HANDLER, Reason, SchemaOwner,
    codec::{Slot, decode_value},
    truncate_causes,
};

use super::settlements::find_upgraded_component;
use crate::{
    Kernel,
    delivery::kernel_errors::is_kernel_error,
    identity::{HolderId, Identity, PromiseId, Resolver, ResolverRole, iter_outcome_slots},
    ordering::locations::{Location, LocationReport},
    storage::{
        rows::{Referent, Subscriber},
        schema::{EntryKey, PromiseKey, WatcherKey},
    },
    transaction::get_schema_name,
};

pub struct Attempt {
    pub result: PromiseId,
    /// The resolver of the promise that the author holds, and its name.
    resolver: Resolver,
    pub resolver_name: LocalName,
}

/// The part of the context of [`RETRY_HANDLER`] that lists the interrupted attempts.
#[derive(Deserialize)]
struct AttemptContext {
    handled_upgrades: Vec<HandledUpgrade>,
}

#[derive(Deserialize)]
struct HandledUpgrade {
    component: Slot,
    incarnation: Incarnation,
}

impl Kernel {
    fn is_method_error(&mut self, reason: &Reason<Identity>) -> bool {
        let Reason::Failed { error } = reason else { return false };
        let mut error = error.clone();
        self.store.inline_body(&mut error);
        !is_kernel_error(&error)
    }

    /// If the watcher `name` belongs to a retried call, reports whether the author's promise waits for its attempt.
    /// That ends when the kernel does not pass the attempt's outcome on.
    pub(super) fn report_attempt(
        &mut self,
        component: HolderId,
        name: LocalName,
        is_awaited: bool,
    ) {
        if let Some(Attempt { result, resolver, .. }) = self.find_attempt(component, name) {
            let location =
                if is_awaited { Location::WaitsFor(result) } else { Location::HeldIn(self.shard) };
            self.send_report(resolver.promise, LocationReport::from_stored(resolver, location));
        }
    }

    /// The attempt that the promise of a retried call waits for.
    pub(crate) fn find_current_attempt(&mut self, promise: PromiseId) -> Option<PromiseId> {
        let attempt = self.store.get(PromiseKey(promise))?.wait_state.as_ref()?.get_awaited()?;
        self.is_attempt_of(attempt, promise).then_some(attempt)
    }

    /// Returns `None` unless the watcher `name` belongs to a retried call that needs no further attempt.
    pub(crate) fn find_final_attempt(
        &mut self,
        component: HolderId,
        name: LocalName,
    ) -> Option<Attempt> {
        let attempt = self.find_attempt(component, name)?;
        let is_final = match self.store.get_live_incarnation(component) {
            Some(_) => find_upgraded_component(self.store.get_promise(attempt.result)).is_none(),
            None => self.is_exit_waiting(component),
        };
        is_final.then_some(attempt)
    }

    /// For a `component` whose exit waits. If the watcher `name` belongs to a retried call, returns the promise that its
    /// author holds, and finishes the call if its attempt has settled.
    pub(crate) fn review_retried_call(
        &mut self,
        component: HolderId,
        name: LocalName,
    ) -> Option<PromiseId> {
        let attempt = self.find_attempt(component, name)?;
        let promise = attempt.resolver.promise;
        if self.get_watcher_mut(component, name).unsettled_count == 0 {
            self.finish_retried_call(component, name, attempt);
        }
        Some(promise)
    }

    /// Whether `result` belongs to the current attempt of the retried call whose author holds `promise`.
    fn is_attempt_of(&mut self, result: PromiseId, promise: PromiseId) -> bool {
        match self.store.get(PromiseKey(result)).and_then(|row| row.first_subscriber.as_ref()) {
            Some(&Subscriber::Watcher(component, name)) => self
                .find_attempt(component, name)
                .is_some_and(|attempt| attempt.resolver.promise == promise),
            _ => false,
        }
    }

    /// `None` also while `component` is being exported.
    fn find_attempt(&mut self, component: HolderId, name: LocalName) -> Option<Attempt> {
        self.find_schema_attempt(component, name, |kernel| {
            Some(kernel.store.find_component(component)?.schemas.clone())
        })
    }

    pub(crate) fn find_schema_attempt(
        &mut self,
        component: HolderId,
        name: LocalName,
        get_schemas: impl FnOnce(&mut Self) -> Option<Rc<[SchemaOwner]>>,
    ) -> Option<Attempt> {
        let watcher = self.store.get(WatcherKey(component, name))?;
        let [subscription] = watcher.subscriptions[..] else { return None };
        let (handler, result) = (watcher.handler, subscription.promise);
        let mut slots = watcher.context.value.slots.iter();
        let resolver_name = *slots.rfind(|slot| slot.kind == NameKind::Resolver)?;
        if get_schema_name(&get_schemas(self)?, handler) != RETRY_HANDLER {
            return None;
        }
        let entry = self.store.get(EntryKey(component, resolver_name))?;
        let Referent::Resolver(held) = entry.referent else { return None };
        // Only for the component's own promise can a reason pass unwrapped without misleading a caller.
        let is_own = held.resolver.role == ResolverRole::Explicit
            && held.resolver.get_creator() == self.get_sender(component);
        let attempt = Attempt { result, resolver: held.resolver, resolver_name };
        (is_own && held.is_durable).then_some(attempt)
    }

    /// The reason that ended the previous attempt of the watcher `name`. `None` for a first attempt.
    fn find_previous_interruption(
        &mut self,
        component: HolderId,
        name: LocalName,
    ) -> Option<Reason<Identity>> {
        let context = self.store.get(WatcherKey(component, name))?.context.clone();
        let context = self.store.inline_record(context);
        let (_, mut attempt): (IgnoredAny, AttemptContext) = decode_value(&context.value).ok()?;
        let HandledUpgrade { component: Slot(upgraded), incarnation } =
            attempt.handled_upgrades.pop()?;
        match self.store.get(EntryKey(component, upgraded))?.referent {
            Referent::Import(component @ Identity::Component(_)) => {
                Some(Reason::Upgraded { component, incarnation })
            }
            _ => None,
        }
    }

    /// Consumes the watcher `name`.
    pub(super) fn finish_retried_call(
        &mut self,
        component: HolderId,
        name: LocalName,
        Attempt { result, resolver: resolver @ Resolver { promise, .. }, resolver_name }: Attempt,
    ) {
        let mut outcome = self.copy_outcome(result);
        // An idempotent method's error answers for every attempt, and the kernel's reason only for the last.
        if let Err(rejection) = &mut outcome
            && !rejection.iter_reasons().all(|reason| self.is_method_error(reason))
            && !rejection.is_outcome_unknown()
        {
            rejection.causes.extend(self.find_previous_interruption(component, name));
            truncate_causes(&mut rejection.causes);
        }
        self.retain_identities(iter_outcome_slots(&outcome));
        let callee = self.store.get_promise(result).callee;
        if let Some(row) = self.store.get_mut(PromiseKey(promise)) {
            row.callee = callee;
        }
        if let Some(origin) = self.find_origin(result) {
            self.send_origin(promise, origin);
        }
        match self.store.get_live_incarnation(component) {
            Some(_) => self.update_resolver(component, resolver_name, None),
            None => self.remove_final_resolver(component, resolver_name),
        }
        self.remove_watcher(component, name);
        match promise.shard == self.shard {
            true => self.settle_promise(promise, outcome),
            // The component has moved away from the record, so its exit waits for this result.
            false => self.run_for_decider(self.get_sender(component), |kernel| {
                // The record may have another rejection already, with which it has broken a cycle.
                let is_final = outcome.is_ok();
                kernel.deliver_outcome(resolver, outcome, is_final)
            }),
        }
    }
}
