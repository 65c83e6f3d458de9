//! Passes the final outcome of a call with `retry_on_upgrade` to the promise that its author holds.
//!
//! The guest's [`RETRY_HANDLER`] would do that only when its notification is delivered, behind the proofs and
//! timers that have arrived meanwhile. So it is notified only of an upgrade's rejection.

use vatwork_abi::{LocalName, NameKind, RETRY_HANDLER};

use super::settlements::find_upgraded_component;
use crate::{
    Kernel,
    identity::{HolderId, PromiseId, Resolver, ResolverRole, iter_outcome_slots},
    storage::{
        rows::Referent,
        schema::{EntryKey, PromiseKey, UnconfirmedAttemptKey, WatcherKey},
    },
    transaction::get_schema_name,
};

pub struct Attempt {
    result: PromiseId,
    /// The resolver of the promise that the author holds, and its name.
    resolver: Resolver,
    resolver_name: LocalName,
}

impl Kernel {
    /// If the new watcher `name` belongs to a retried call, records that the author's promise waits for it.
    pub(super) fn report_attempt(&mut self, component: HolderId, name: LocalName) {
        if let Some(Attempt { result, mut resolver, .. }) = self.find_attempt(component, name) {
            self.report_wait(&mut resolver, result);
        }
    }

    /// Returns `None` unless the watcher `name` belongs to a retried call that needs no further attempt.
    pub(crate) fn find_final_attempt(
        &mut self,
        component: HolderId,
        name: LocalName,
    ) -> Option<Attempt> {
        let attempt = self.find_attempt(component, name)?;
        find_upgraded_component(self.store.get_promise(attempt.result)).is_none().then_some(attempt)
    }

    /// The promise that the author holds, if the watcher `name` belongs to a retried call.
    pub(super) fn find_retried_promise(
        &mut self,
        component: HolderId,
        name: LocalName,
    ) -> Option<PromiseId> {
        Some(self.find_attempt(component, name)?.resolver.promise)
    }

    fn find_attempt(&mut self, component: HolderId, name: LocalName) -> Option<Attempt> {
        let watcher = self.store.get(WatcherKey(component, name))?;
        let [subscription] = watcher.subscriptions[..] else { return None };
        let (handler, result) = (watcher.handler, subscription.promise);
        let mut slots = watcher.context.value.slots.iter();
        let resolver_name = *slots.rfind(|slot| slot.kind == NameKind::Resolver)?;
        if get_schema_name(&self.store.get_component(component).schemas, handler) != RETRY_HANDLER {
            return None;
        }
        self.store.get_live_incarnation(component)?;
        let entry = self.store.get(EntryKey(component, resolver_name))?;
        let Referent::Resolver(held) = entry.referent else { return None };
        // Only for the component's own promise can a reason pass unwrapped without misleading a caller.
        let is_own = held.resolver.role == ResolverRole::Explicit
            && held.resolver.get_creator() == component.to_component(self.shard).into();
        let attempt = Attempt { result, resolver: held.resolver, resolver_name };
        (is_own && held.is_durable).then_some(attempt)
    }

    /// Consumes the watcher `name`.
    pub(super) fn finish_retried_call(
        &mut self,
        component: HolderId,
        name: LocalName,
        Attempt { result, resolver: Resolver { promise, .. }, resolver_name }: Attempt,
    ) {
        let outcome = self.copy_outcome(result);
        self.retain_identities(iter_outcome_slots(&outcome));
        let callee = self.store.get_promise(result).callee;
        if let Some(row) = self.store.get_mut(PromiseKey(promise)) {
            row.callee = callee;
        }
        self.update_resolver(component, resolver_name, None);
        // The watches of `promise` stay pending until they are served.
        self.store.remove(UnconfirmedAttemptKey(result));
        self.remove_watcher(component, name);
        self.settle_promise(promise, outcome);
    }
}
