//! Decides whether a shard counts an object in its owner's entries, or in `remote_objects`.
//!
//! The live objects of a component are local in its host. During a move, they change sides one at a time, in the order
//! of their keys. An abandoned object is local, and so has no count, in the shard where its incarnation ended. It stays
//! remote in every other shard, even in one that its owner enters later. So no move visits an abandoned object.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use vatwork_abi::{Incarnation, LocalName};

use crate::{
    Kernel,
    identity::{HolderId, HolderKind, ObjectId},
    names::{get_lifetime, get_serial, has_ended},
    storage::{
        KeyRange, Store,
        schema::{ImageExportKey, ResidenceKey},
    },
};

/// The live objects that are local.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum LiveObjects {
    #[default]
    None,
    Through(LocalName),
    All,
    After(LocalName),
}

/// For a component that has entered this shard or left it. Without a row, all its objects are local in its home, and
/// none in another shard. A row is permanent, since the references that it describes can outlast their component.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Residence {
    /// That of the component when it last entered or left this shard.
    incarnation: Incarnation,
    /// The earlier incarnations that have ended in other shards, in order.
    remote_lifetimes: Vec<Range<Incarnation>>,
    live_objects: LiveObjects,
}

impl Residence {
    /// For a shard that has none of the component's entries, and will get none.
    pub fn new(are_objects_local: bool) -> Self {
        let live_objects = if are_objects_local { LiveObjects::All } else { LiveObjects::None };
        Self { live_objects, ..Self::default() }
    }

    /// Whether the shard has no row in `remote_objects` for the component's object `name`.
    pub fn is_local(&self, name: LocalName) -> bool {
        if has_ended(name, self.incarnation) {
            return !self.remote_lifetimes.iter().any(|range| range.contains(&get_lifetime(name)));
        }
        let get_position = |name: LocalName| (get_lifetime(name), name.epoch, get_serial(name));
        match self.live_objects {
            LiveObjects::None => false,
            LiveObjects::Through(last) => get_position(name) <= get_position(last),
            LiveObjects::All => true,
            LiveObjects::After(last) => get_position(name) > get_position(last),
        }
    }

    fn begin_arrival(&mut self, incarnation: Incarnation) {
        let start = std::mem::replace(&mut self.incarnation, incarnation).max(1);
        match self.remote_lifetimes.last_mut() {
            Some(last) if last.end == start => last.end = incarnation,
            _ => self.remote_lifetimes.extend((start < incarnation).then_some(start..incarnation)),
        }
    }

    fn has_local_lifetime(&self) -> bool {
        let remote_count: usize = self.remote_lifetimes.iter().map(ExactSizeIterator::len).sum();
        remote_count < (1..self.incarnation).len()
    }
}

impl Store {
    /// Saves a shard in which nothing has ever moved the reads of `residences`.
    pub fn load_residences(&mut self) {
        let mut range = KeyRange::from_prefix::<ResidenceKey>(());
        self.has_residences = !self.scan_page::<ResidenceKey>(&mut range, 1).is_empty();
    }

    fn obtain_residence(&mut self, component: HolderId) -> &mut Residence {
        self.has_residences = true;
        self.get_slot(ResidenceKey(component)).get_or_insert_default()
    }

    /// Like [`Self::get_live_incarnation`], and also present while the entries of `holder` are leaving.
    pub fn get_counting_incarnation(&mut self, holder: HolderId) -> Option<Incarnation> {
        self.get_live_incarnation(holder)
            .or_else(|| self.get(ImageExportKey(holder))?.counting_incarnation)
    }
}

impl Kernel {
    /// The key of the owner of `object`, unless this shard counts it in `remote_objects`.
    pub(crate) fn find_object_holder(&mut self, object: ObjectId) -> Option<HolderId> {
        let holder = self.get_holder_id(object.owner);
        let residence = self.store.has_residences.then(|| self.store.get(ResidenceKey(holder)));
        let is_local = match residence.flatten() {
            Some(residence) => residence.is_local(object.name),
            None => holder.kind == HolderKind::Component,
        };
        is_local.then_some(holder)
    }

    pub(crate) fn begin_object_departure(&mut self, component: HolderId, incarnation: Incarnation) {
        let residence = self.store.obtain_residence(component);
        (residence.incarnation, residence.live_objects) = (incarnation, LiveObjects::All);
    }

    pub(crate) fn record_object_departure(&mut self, component: HolderId, name: LocalName) {
        self.store.obtain_residence(component).live_objects = LiveObjects::After(name);
    }

    pub(crate) fn end_object_departure(&mut self, component: HolderId) {
        let residence = self.store.obtain_residence(component);
        residence.live_objects = LiveObjects::None;
        if component.kind != HolderKind::Component && !residence.has_local_lifetime() {
            self.store.delete(ResidenceKey(component));
        }
    }

    pub(crate) fn begin_object_arrival(&mut self, component: HolderId, incarnation: Incarnation) {
        self.store.obtain_residence(component).begin_arrival(incarnation);
    }

    pub(crate) fn record_object_arrival(&mut self, component: HolderId, name: LocalName) {
        self.store.obtain_residence(component).live_objects = LiveObjects::Through(name);
    }

    pub(crate) fn end_object_arrival(&mut self, component: HolderId) {
        self.store.obtain_residence(component).live_objects = LiveObjects::All;
    }
}

#[cfg(test)]
mod tests {
    use vatwork_abi::NameKind;

    use super::*;
    use crate::names::compose_name;

    #[test]
    fn abandoned_object_is_local_only_where_its_incarnation_ended() {
        let mut residence = Residence::default();
        // It stays here for the incarnations 3 to 5, and returns with the incarnation 7.
        residence.begin_arrival(3);
        assert!(!residence.has_local_lifetime());
        residence.incarnation = 5;
        residence.begin_arrival(7);
        let list_local_lifetimes = |residence: &Residence| {
            let is_local =
                |lifetime: &_| residence.is_local(compose_name(NameKind::Object, *lifetime, 1, 1));
            Vec::from_iter((0..9).filter(is_local))
        };
        assert_eq!(list_local_lifetimes(&residence), [3, 4]);
        residence.live_objects = LiveObjects::All;
        assert_eq!(list_local_lifetimes(&residence), [0, 3, 4, 7, 8]);
        assert!(residence.has_local_lifetime());
    }
}
