//! Applies a transaction to the shard. Nothing here can fail.

use std::collections::BTreeMap;

use vatwork_abi::{LocalName, LogLevel, NameKind, Record};
use vatwork_types::inspect::LogRecord;

use super::{Changes, Effect, Staged, Transaction};
use crate::{
    Kernel,
    delivery::SETTLEMENT_BUDGET_NS,
    flow_control::downstream::Trace,
    identity::{HolderId, iter_outcome_slots},
    names::is_root,
    storage::{
        rows::{
            Collection, Entry, Garbage, HeldResolver, Object, RecordRole, Referent, Subscriber,
        },
        schema::{ElementKey, EntryKey, LogKey, WatcherKey},
    },
};

/// Log records kept for each component.
pub const LOG_CAPACITY: u64 = 1024;
/// A new element or resolver that joins this many others is not kept in the cache.
const MIN_UNCACHED_ROW_COUNT: u64 = 1024;

impl Kernel {
    /// The counts of the delivered event must outlast this call.
    pub(crate) fn commit_transaction(&mut self, mut transaction: Transaction) {
        transaction.mark_private_calls();
        let Transaction { component, trace, retry, mut changes, version, unix_us, .. } =
            transaction;
        let component = self.get_holder_id(component);
        for (promise, callee) in &changes.promises {
            self.create_promise(*promise, component, *callee, retry);
        }
        // Every new entry must exist before a record counts its name.
        let new_names = self.insert_new_entries(component, &changes);
        for (name, staged) in changes.resolvers.drain().filter(|(_, staged)| !staged.is_new) {
            self.update_resolver(component, name, staged.value);
        }
        for (name, staged) in changes.objects.drain() {
            self.store_object(component, name, staged.value);
        }
        for (name, elements) in changes.elements.drain() {
            self.store_elements(component, name, changes.collections[&name].value, elements);
        }
        let settlement_limit = self.store.get_cost_ns() + SETTLEMENT_BUDGET_NS;
        let bodies = Vec::from_iter(changes.bodies.keys().copied());
        for (body, bytes) in std::mem::take(&mut changes.bodies) {
            self.store.insert_body(body, bytes);
        }
        let mut has_watch = false;
        for effect in changes.effects.drain(..) {
            // Forwarding what an earlier effect released usually keeps this one out of a backlog.
            // But no watcher may be served before all are added, or a proof could miss a result.
            if !has_watch {
                self.run_settlements(settlement_limit.saturating_sub(self.store.get_cost_ns()));
            }
            has_watch |= matches!(effect, Effect::Watch { .. });
            self.apply_effect(component, trace, effect);
        }
        let events = std::mem::take(&mut changes.events);
        self.commit_events(component, &version.manifest.name, (trace.id, unix_us), events);
        bodies.into_iter().for_each(|body| self.adjust_body(body, -1));
        for (promise, _) in changes.promises.drain(..) {
            self.adjust_promise(promise, -1);
        }
        for name in new_names.into_iter().filter(|name| !is_root(*name)) {
            if self.get_entry_mut(component, name).reference_count == 0 {
                self.queue_garbage(Garbage::Entry(component, name));
            } else if name.kind == NameKind::Resolver && self.has_many_resolvers(component) {
                self.store.evict_row(EntryKey(component, name));
            }
        }
        self.update_tree_storage(component);
        if let Some(reason) = changes.exit_reason.take() {
            self.terminate_component(component, reason);
            self.begin_message_wait(component);
        }
        self.executions.spare_changes = changes.recycle();
    }

    fn has_many_resolvers(&mut self, component: HolderId) -> bool {
        let counts = &self.store.get_usage_mut(component).live;
        counts.durable_resolvers + counts.transient_resolvers > MIN_UNCACHED_ROW_COUNT
    }

    fn get_entry_mut(&mut self, component: HolderId, name: LocalName) -> &mut Entry {
        self.store.get_mut(EntryKey(component, name)).expect("staged name has an entry")
    }

    /// Inserts them with a count of 0 and without records, and returns their names.
    fn insert_new_entries(&mut self, component: HolderId, changes: &Changes) -> Vec<LocalName> {
        let mut names = Vec::new();
        for (name, import) in changes.imports.iter().filter(|(_, import)| import.is_stored) {
            self.insert_import(component, *name, import.identity, 0);
            names.push(*name);
        }
        let objects = iter_new(&changes.objects)
            .map(|(name, object)| (name, Referent::Object(Object { record: None, ..*object })));
        let collections = iter_new(&changes.collections).map(|(name, collection)| {
            (name, Referent::Collection(Collection { length: 0, ..*collection }))
        });
        let resolvers = iter_new(&changes.resolvers)
            .filter_map(|(name, held)| Some((name, Referent::Resolver((*held)?))));
        for (name, referent) in objects.chain(collections).chain(resolvers) {
            if let Referent::Resolver(held) = referent {
                self.store.get_usage_mut(component).live.adjust_resolver_count(held.is_durable, 1);
            }
            self.store.insert(EntryKey(component, name), Entry::new(0, referent));
            names.push(name);
        }
        names
    }

    pub(crate) fn update_resolver(
        &mut self,
        component: HolderId,
        name: LocalName,
        new: Option<HeldResolver>,
    ) {
        let entry = self.get_entry_mut(component, name);
        let Referent::Resolver(old) = entry.referent else { unreachable!("name={name}") };
        match new {
            Some(new) => entry.referent = Referent::Resolver(new),
            None => self.store.delete(EntryKey(component, name)),
        }
        let counts = &mut self.store.get_usage_mut(component).live;
        counts.adjust_resolver_count(old.is_durable, -1);
        if let Some(new) = new {
            counts.adjust_resolver_count(new.is_durable, 1);
        }
    }

    fn store_object(&mut self, component: HolderId, name: LocalName, new: Object) {
        let Referent::Object(old) = &mut self.get_entry_mut(component, name).referent else {
            unreachable!("name={name}");
        };
        let old_record = old.record.take();
        let role = RecordRole::from_object(name, new.kind);
        self.recount_record(component, role, old_record.as_ref(), new.record.as_ref());
        self.get_entry_mut(component, name).referent = Referent::Object(new);
    }

    fn store_elements(
        &mut self,
        component: HolderId,
        name: LocalName,
        collection: Collection,
        elements: BTreeMap<Vec<u8>, Option<Record>>,
    ) {
        let Referent::Collection(stored) = &mut self.get_entry_mut(component, name).referent else {
            unreachable!("name={name}");
        };
        let mut length = if stored.lifetime == collection.lifetime { stored.length } else { 0 };
        *stored = collection;
        let are_all_new = collection.length == length + elements.len() as u64;
        for (key, new) in elements {
            let may_exist = !are_all_new
                && length > 0
                && self.store.key_filters.may_contain((component, name), &key);
            let key = ElementKey(component, collection.lifetime, name, key);
            let old = if may_exist { self.store.get_slot(key.clone()).take() } else { None };
            let role = collection.get_element_role(&key.3);
            self.recount_record(component, role, old.as_ref(), new.as_ref());
            match (old, new) {
                (None, Some(record)) => {
                    self.store.key_filters.add_key((component, name), &key.3, length);
                    self.store.empty_ranges.remove_key(&key);
                    length += 1;
                    match length > MIN_UNCACHED_ROW_COUNT {
                        true => self.store.insert_uncached(key, record),
                        false => self.store.insert(key, record),
                    }
                }
                (Some(_), Some(record)) => self.store.insert(key, record),
                (Some(_), None) => {
                    length -= 1;
                    self.store.delete(key);
                }
                (None, None) => {}
            }
        }
        debug_assert_eq!(length, collection.length, "name={name}");
        if length == 0 {
            self.store.key_filters.remove_filter((component, name));
        }
    }

    fn apply_effect(&mut self, component: HolderId, trace: Trace, effect: Effect) {
        match effect {
            Effect::Send(message) => {
                self.retain_message(&message);
                self.send_message(message);
            }
            Effect::Resolve(resolver, outcome) => {
                self.record_decider(component, resolver);
                self.retain_identities(iter_outcome_slots(&outcome));
                self.resolve_held_promise(resolver, outcome);
            }
            Effect::Follow(resolver, promise) => {
                self.record_decider(component, resolver);
                if self.reject_late_follower(resolver, promise) {
                    return;
                }
                self.record_follower(component, resolver.promise, promise);
                self.add_subscriber(promise, Subscriber::ComponentFollower(resolver, component));
            }
            Effect::Watch { name, handler, context, trigger } => {
                self.add_watcher(WatcherKey(component, name), handler, context, trigger, trace);
            }
            Effect::ReplaceContext(name, new) => {
                // The watcher of a retried call can end while its migration yields.
                let Some(watcher) = self.store.get_mut(WatcherKey(component, name)) else { return };
                let role = watcher.get_context_role();
                let old = std::mem::replace(&mut watcher.context, new.clone());
                self.recount_record(component, role, Some(&old), Some(&new));
            }
            Effect::CancelTimer(name) => {
                self.remove_watcher(component, name);
                self.release_cancelled_timer(component, name);
            }
            Effect::Log(level, message) => self.append_log(component, trace, level, message),
        }
    }

    fn append_log(&mut self, component: HolderId, trace: Trace, level: LogLevel, message: String) {
        let incarnation = self.store.get_component(component).incarnation;
        let usage = self.store.get_usage_mut(component);
        usage.last_log_sequence += 1;
        let (sequence, unix_time_us) = (usage.last_log_sequence, self.now.unix_us);
        let record =
            LogRecord { sequence, unix_time_us, incarnation, trace: trace.id, level, message };
        self.store.insert(LogKey(component, sequence), record);
        if sequence > LOG_CAPACITY {
            self.store.delete(LogKey(component, sequence - LOG_CAPACITY));
        }
    }
}

fn iter_new<'a, T: 'a>(
    staged: impl IntoIterator<Item = (&'a LocalName, &'a Staged<T>)>,
) -> impl Iterator<Item = (LocalName, &'a T)> {
    staged
        .into_iter()
        .filter(|(_, staged)| staged.is_new)
        .map(|(name, staged)| (*name, &staged.value))
}
