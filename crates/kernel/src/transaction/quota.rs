//! Detects a transaction that would grow its component's storage past the quota.

use vatwork_abi::{LocalName, limits::MAX_BODY_BYTES};

use super::{Effect, Scope, Trap};
use crate::{
    delivery::Purpose,
    identity::{HolderId, Sender},
    quota::{
        Charge, IMPORT_BYTES, ROW_BYTES, get_follower_charge, get_message_charge,
        get_outcome_charge, get_reported_bytes,
    },
    storage::{
        Store,
        rows::{Event, Lane, Object, RecordRole, Referent},
        schema::{ChargeKey, ElementKey, EntryKey, UsageKey, WatcherKey},
    },
};

/// Lets a component at its quota be upgraded or restored. A restore hook or a client's `start` can add
/// this at any usage. The starts that components request share it, so that a loop of them is bounded.
const START_ALLOWANCE_BYTES: u64 = MAX_BODY_BYTES as u64;

impl Scope<'_> {
    /// Call it once everything is staged. The delivered event is at the head of `lane`.
    pub fn check_storage_quota(
        &mut self,
        quota_bytes: u64,
        lane: Lane,
        purpose: &Purpose,
    ) -> Result<(), Trap> {
        let usage = self.store.get(UsageKey(self.holder));
        let used_bytes = usage.map_or(0, |usage| usage.get_total_bytes());
        let transient_bytes = usage.map_or(0, |usage| usage.live.transient_bytes);
        let added_bytes = self.count_added_bytes();
        if used_bytes + added_bytes <= quota_bytes {
            return Ok(());
        }
        let credit_bytes = match purpose {
            Purpose::Start(_) => {
                let allowance_bytes = match self.store.peek_message(self.holder, lane).sender {
                    requester if requester.holder.is_session() => START_ALLOWANCE_BYTES,
                    // The disks are full, and one allowance for each of many targets would add up.
                    _ if quota_bytes == 0 => 0,
                    _ => {
                        START_ALLOWANCE_BYTES.saturating_sub(used_bytes.saturating_sub(quota_bytes))
                    }
                };
                allowance_bytes + transient_bytes
            }
            Purpose::RestoreHook => START_ALLOWANCE_BYTES,
            _ => self.get_event_bytes(lane),
        };
        let growth_bytes = added_bytes.saturating_sub(self.count_replaced_bytes() + credit_bytes);
        let used_bytes = used_bytes.saturating_sub(self.count_released_outcome_bytes(lane));
        if growth_bytes == 0 || used_bytes + growth_bytes <= quota_bytes {
            return Ok(());
        }
        Err(format!(
            "used_bytes={used_bytes} plus growth_bytes={growth_bytes} exceeds \
             storage_quota_bytes={quota_bytes}"
        ))
    }

    pub fn has_events(&self) -> bool {
        !self.transaction.changes.events.is_empty()
    }

    /// The charge for every row that the commit writes. Reads nothing on the call path.
    fn count_added_bytes(&mut self) -> u64 {
        let (changes, sender) =
            (&self.transaction.changes, Sender::from_component(self.transaction.component));
        let import_count = changes.imports.values().filter(|import| import.is_stored).count();
        let resolver_count = changes.resolvers.values().filter(|held| held.value.is_some()).count();
        let mut bytes = IMPORT_BYTES * import_count as u64 + ROW_BYTES * resolver_count as u64;
        for (name, staged) in &changes.objects {
            bytes += get_object_bytes(*name, &staged.value);
        }
        for (name, elements) in &changes.elements {
            let collection = changes.collections[name].value;
            for (key, record) in elements {
                let role = collection.get_element_role(key);
                bytes += record.as_ref().map_or(0, |record| role.get_record_bytes(record));
            }
        }
        for effect in &changes.effects {
            bytes += match effect {
                Effect::Send(message) => get_own_bytes(sender, get_message_charge(message)),
                Effect::Resolve(resolver, outcome) => {
                    get_own_bytes(sender, get_outcome_charge(resolver.get_creator(), outcome))
                }
                Effect::Follow(resolver, _) => {
                    get_own_bytes(sender, get_follower_charge(*resolver))
                }
                Effect::Watch { handler, context, trigger, .. } => {
                    RecordRole::from_watcher(*handler, trigger.count_promises())
                        .get_record_bytes(context)
                }
                Effect::ReplaceContext(name, context) => self
                    .store
                    .get(WatcherKey(self.holder, *name))
                    .map_or(0, |watcher| watcher.get_context_role().get_record_bytes(context)),
                Effect::CancelTimer(_) | Effect::Log(..) => 0,
            };
        }
        // Only the events in a flow queue are charged, but no event may fill the disks.
        bytes + changes.events.iter_body_sizes().sum::<u64>()
    }

    /// The charge for the stored rows that the commit overwrites or removes.
    fn count_replaced_bytes(&mut self) -> u64 {
        let (changes, holder) = (&self.transaction.changes, self.holder);
        let resolver_count = changes.resolvers.values().filter(|held| !held.is_new).count();
        let mut bytes = ROW_BYTES * resolver_count as u64;
        for (name, _) in changes.objects.iter().filter(|(_, staged)| !staged.is_new) {
            let entry = self.store.get(EntryKey(holder, *name));
            if let Some(Referent::Object(object)) = entry.map(|entry| &entry.referent) {
                bytes += get_object_bytes(*name, object);
            }
        }
        for (name, elements) in &changes.elements {
            let collection = changes.collections[name].value;
            for key in elements.keys() {
                let role = collection.get_element_role(key);
                let key = ElementKey(holder, collection.lifetime, *name, key.clone());
                bytes += self.store.get(key).map_or(0, |record| role.get_record_bytes(record));
            }
        }
        for effect in &changes.effects {
            if let Effect::CancelTimer(name) | Effect::ReplaceContext(name, _) = effect {
                bytes += get_watcher_bytes(self.store, holder, *name);
            }
        }
        bytes
    }

    /// The usage that ends with the outcomes that only the delivered watcher holds. It is no credit
    /// against growth, because nothing checked the quota when those outcomes arrived.
    fn count_released_outcome_bytes(&mut self, lane: Lane) -> u64 {
        let (holder, sender) = (self.holder, Sender::from_component(self.transaction.component));
        let Event::Notification { watcher, .. } = *self.store.peek_event(holder, lane) else {
            return 0;
        };
        let watcher = self.store.get(WatcherKey(holder, watcher));
        let mut released_bytes = 0;
        for subscription in watcher.map_or(Vec::new(), |watcher| watcher.subscriptions.clone()) {
            let promise = self.store.get_promise(subscription.promise);
            let charge =
                promise.get_charge(self.transaction.shard).filter(|_| promise.reference_count == 1);
            released_bytes += charge.map_or(0, |charge| get_own_bytes(sender, charge));
        }
        let total_bytes = self.store.get(ChargeKey(sender)).copied().unwrap_or(0);
        let remaining_bytes = total_bytes.saturating_sub(released_bytes);
        get_reported_bytes(holder, total_bytes)
            .abs_diff(get_reported_bytes(holder, remaining_bytes))
    }

    /// What the component is charged for the event that the commit consumes.
    fn get_event_bytes(&mut self, lane: Lane) -> u64 {
        match *self.store.peek_event(self.holder, lane) {
            Event::Message(ref message) => get_own_bytes(
                Sender::from_component(self.transaction.component),
                get_message_charge(message),
            ),
            Event::Notification { watcher, .. } => {
                get_watcher_bytes(self.store, self.holder, watcher)
            }
            Event::Migration(_) => 0,
        }
    }
}

fn get_own_bytes(component: Sender, (sender, bytes): Charge) -> u64 {
    if sender == component { bytes } else { 0 }
}

fn get_object_bytes(name: LocalName, object: &Object) -> u64 {
    let role = RecordRole::from_object(name, object.kind);
    object.record.as_ref().map_or(0, |record| role.get_record_bytes(record))
}

fn get_watcher_bytes(store: &mut Store, component: HolderId, name: LocalName) -> u64 {
    let watcher = store.get(WatcherKey(component, name));
    watcher.map_or(0, |watcher| watcher.get_context_role().get_record_bytes(&watcher.context))
}
