//! Reference counts of system-wide identities.
//!
//! Between shards the counts are indirect. Sending an identity leaves its count in the sending
//! shard, on the receiver's behalf. The receiver keeps that shard as its *parent* and returns a
//! decrement when its own count reaches 0; if it already counts the identity, it returns the
//! decrement at once. Only decrements travel, so nothing can race with an increment.

pub mod bodies;
mod garbage;
pub mod residence;
pub mod table;

use vatwork_abi::Outcome;
use vatwork_types::ShardId;

use crate::{
    Kernel,
    channels::frame::Item,
    identity::{Identity, ObjectId, iter_outcome_slots},
    names::is_root,
    references::table::is_name_counted,
    storage::{
        routes::Routes,
        rows::{Promise, RemoteObject, adjust_count},
        schema::{EntryKey, PromiseKey, RemoteObjectKey},
    },
};

/// A scan costs about as much as this many reads.
const MIN_PREFETCHED_SLOT_COUNT: usize = 32;

/// Whether `identity` designates something that can be freed.
pub fn is_counted(identity: &Identity) -> bool {
    match identity {
        Identity::Object(object) => !is_root(object.name),
        Identity::Promise(_) | Identity::Body(_) => true,
        _ => false,
    }
}

impl Identity {
    /// The key of the row in which `shard` counts this identity, if it is another shard's object.
    pub fn to_remote_key(self, shard: ShardId, routes: &Routes) -> Option<RemoteObjectKey> {
        let Self::Object(object) = self else { return None };
        (routes.get_host(object.owner) != shard && !is_root(object.name))
            .then_some(RemoteObjectKey(object))
    }
}

impl Kernel {
    /// Adds a count to an identity that already has one in this shard.
    pub(crate) fn retain_identity(&mut self, identity: &Identity) {
        self.adjust_identity(identity, 1);
    }

    pub(crate) fn release_identity(&mut self, identity: &Identity) {
        self.adjust_identity(identity, -1);
    }

    pub(crate) fn retain_identities<'a>(&mut self, slots: impl IntoIterator<Item = &'a Identity>) {
        slots.into_iter().for_each(|identity| self.retain_identity(identity));
    }

    pub(crate) fn release_identities<'a>(&mut self, slots: impl IntoIterator<Item = &'a Identity>) {
        slots.into_iter().for_each(|identity| self.release_identity(identity));
    }

    pub(crate) fn release_outcome(&mut self, outcome: &Outcome<Identity>) {
        self.release_identities(iter_outcome_slots(outcome));
    }

    fn adjust_identity(&mut self, identity: &Identity, delta: i64) {
        match *identity {
            Identity::Object(object) if is_root(object.name) => {}
            Identity::Object(object) if let Some(owner) = self.find_object_holder(object) => {
                self.adjust_name(owner, object.name, delta);
            }
            Identity::Object(object) => self.adjust_remote_object(object, delta),
            Identity::Promise(promise) => self.adjust_promise(promise, delta),
            Identity::Body(body) => self.adjust_body(body, delta),
            _ => {}
        }
    }

    fn adjust_remote_object(&mut self, object: ObjectId, delta: i64) {
        // A record or a message's target can name an object that has ended in another shard, and so has no count.
        if delta > 0 && self.get_location(object.owner) == self.shard {
            let row = RemoteObject { reference_count: 0, exported_count: 0, parent: self.shard };
            self.store.get_slot(RemoteObjectKey(object)).get_or_insert(row);
        }
        let row = self.store.get_mut(RemoteObjectKey(object)).expect("held object has a row");
        adjust_count(&mut row.reference_count, delta);
        if let RemoteObject { reference_count: 0, parent, .. } = *row {
            self.store.delete(RemoteObjectKey(object));
            if parent != self.shard {
                self.send_item(parent, Item::Decrement(Identity::Object(object)));
            }
        }
    }

    /// Whether `identity` has a row with counts while this shard holds it. The objects of an ended
    /// incarnation do not.
    fn has_counted_row(&mut self, identity: &Identity) -> bool {
        match *identity {
            Identity::Object(object @ ObjectId { name, .. })
                if let Some(owner) = self.find_object_holder(object) =>
            {
                let incarnation = self.store.get_counting_incarnation(owner);
                incarnation.is_some_and(|incarnation| is_name_counted(name, incarnation))
            }
            _ => is_counted(identity),
        }
    }

    fn find_exported_count(&mut self, identity: &Identity) -> Option<&mut u64> {
        Some(match *identity {
            Identity::Object(object @ ObjectId { name, .. })
                if let Some(owner) = self.find_object_holder(object) =>
            {
                &mut self.store.get_mut(EntryKey(owner, name))?.exported_count
            }
            Identity::Object(object) => {
                &mut self.store.get_mut(RemoteObjectKey(object))?.exported_count
            }
            _ => &mut self.store.get_mut(PromiseKey(identity.as_promise()?))?.exported_count,
        })
    }

    /// Changes how many of the counts of `identity` are kept on behalf of other shards. Only those
    /// can be ended by a decrement, so a false one frees nothing that this shard still uses.
    pub(crate) fn adjust_exported_count(&mut self, identity: &Identity, delta: i64) {
        if self.has_counted_row(identity) {
            adjust_count(
                self.find_exported_count(identity).expect("held identity has a row"),
                delta,
            );
        }
    }

    /// Whether another shard can return a decrement of `identity`.
    pub(crate) fn has_exported_count(&mut self, identity: &Identity) -> bool {
        !self.has_counted_row(identity)
            || self.find_exported_count(identity).is_some_and(|count| *count > 0)
    }

    /// The keys of other shards' objects in `item`, if it has enough slots for a scan. Objects that were created
    /// together have adjacent keys.
    pub(crate) fn list_prefetched_keys(&self, item: &Item) -> Option<Vec<RemoteObjectKey>> {
        item.iter_slots().nth(MIN_PREFETCHED_SLOT_COUNT - 1)?;
        let find_key = |slot: &Identity| slot.to_remote_key(self.shard, &self.store.routes);
        Some(item.iter_slots().filter_map(find_key).collect())
    }

    /// Gives a local count to each slot of an `item` that arrived from `source`.
    pub(crate) fn adopt_slots(&mut self, source: ShardId, item: &Item) {
        if let Some(keys) = self.list_prefetched_keys(item) {
            self.store.prefetch_absence(&keys);
        }
        item.iter_slots().for_each(|slot| self.adopt_identity(source, slot));
        item.iter_bodies().for_each(|body| self.adjust_body(body, 1));
    }

    fn adopt_identity(&mut self, source: ShardId, identity: &Identity) {
        if !is_counted(identity) {
            return;
        }
        match *identity {
            Identity::Object(object)
                if self.find_object_holder(object).is_none()
                    && self.store.get(RemoteObjectKey(object)).is_none() =>
            {
                let row = RemoteObject { reference_count: 1, exported_count: 0, parent: source };
                self.store.insert(RemoteObjectKey(object), row);
            }
            Identity::Promise(promise)
                if promise.shard != self.shard && self.store.get(PromiseKey(promise)).is_none() =>
            {
                let row =
                    Promise { reference_count: 1, parent: Some(source), ..Promise::default() };
                self.store.insert(PromiseKey(promise), row);
            }
            _ => {
                self.retain_identity(identity);
                self.send_item(source, Item::Decrement(*identity));
            }
        }
    }
}
