//! Reference counts of system-wide identities.
//!
//! Between shards the counts are indirect. Sending an identity leaves its count in the sending
//! shard, on the receiver's behalf. The receiver keeps that shard as its *parent* and returns a
//! decrement when its own count reaches 0; if it already counts the identity, it returns the
//! decrement at once. Only decrements travel, so nothing can race with an increment.

use vatwork_abi::Outcome;
use vatwork_types::ShardId;

use crate::{
    Kernel,
    frame::Item,
    identity::{Identity, ObjectId, iter_outcome_slots},
    names::{has_ended, is_root},
    storage::{
        rows::{Promise, RemoteObject, adjust_count},
        schema::{EntryKey, PromiseKey, RemoteObjectKey},
    },
};

/// Whether `identity` designates something that can be freed.
pub fn is_counted(identity: &Identity) -> bool {
    match identity {
        Identity::Object(object) => !is_root(object.name),
        Identity::Promise(_) => true,
        _ => false,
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
            Identity::Object(object) if object.owner.shard == self.shard => {
                self.adjust_name(object.owner.into(), object.name, delta);
            }
            Identity::Object(object) => self.adjust_remote_object(object, delta),
            Identity::Promise(promise) => self.adjust_promise(promise, delta),
            _ => {}
        }
    }

    fn adjust_remote_object(&mut self, object: ObjectId, delta: i64) {
        let row = self.store.get_mut(RemoteObjectKey(object)).expect("held object has a row");
        adjust_count(&mut row.reference_count, delta);
        if let RemoteObject { reference_count: 0, parent } = *row {
            self.store.delete(RemoteObjectKey(object));
            self.send_item(parent, Item::Decrement(Identity::Object(object)));
        }
    }

    /// Returns `None` if `items` mention an object or a promise of this shard that has no row: a
    /// later leader has given it to a third shard. Otherwise the promises get a count, so that no
    /// item frees one that a following item mentions.
    pub(crate) fn retain_mentioned_promises(&mut self, items: &[Item]) -> Option<Vec<Identity>> {
        let mut promises = Vec::new();
        for identity in
            items.iter().flat_map(|item| item.iter_slots().copied().chain(item.get_target()))
        {
            match identity {
                Identity::Object(object)
                    if object.owner.shard == self.shard && !self.is_known_object(object) =>
                {
                    return None;
                }
                Identity::Promise(promise)
                    if promise.shard == self.shard && !promise.is_monitor =>
                {
                    self.store.get(PromiseKey(promise))?;
                    promises.push(identity);
                }
                _ => {}
            }
        }
        self.retain_identities(&promises);
        Some(promises)
    }

    fn is_known_object(&mut self, ObjectId { owner, name }: ObjectId) -> bool {
        if is_root(name) {
            return true;
        }
        match self.store.get_live_incarnation(owner.into()) {
            Some(incarnation) => {
                has_ended(name, incarnation)
                    || self.store.get(EntryKey(owner.into(), name)).is_some()
            }
            None => self.store.find_component(owner.into()).is_some(),
        }
    }

    /// Gives a local count to an identity that arrived from `source`.
    pub(crate) fn adopt_identity(&mut self, source: ShardId, identity: &Identity) {
        if !is_counted(identity) {
            return;
        }
        match *identity {
            Identity::Object(object)
                if object.owner.shard != self.shard
                    && self.store.get(RemoteObjectKey(object)).is_none() =>
            {
                let row = RemoteObject { reference_count: 1, parent: source };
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
