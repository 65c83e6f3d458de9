//! Allocation and layout of names.
//!
//! Invariant: an allocated name contains an epoch that was committed before the name was issued, and a
//! counter that only rises within that epoch. Counters are never stored or rolled back, so
//! neither a crash nor a failed transaction can make a name appear twice.
//!
//! A component that has moved has epochs of its own, which follow its host's: see [`NameOrigin`].
//!
//! A local name's `counter` is `lifetime << 44 | serial`. The lifetime is the incarnation that a
//! transient object or a resolver belongs to, and 0 otherwise. An abandoned object is therefore
//! recognised from its name alone, and the sweeper leaves no row behind for it.
//!
//! A session's names for references are [derived](derive_session_name) instead. A session has no
//! incarnations, so they hold their order group in the bits of the lifetime.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use vatwork_abi::{Incarnation, LocalName, NameKind};
use vatwork_types::ShardId;

use crate::{
    identity::{HolderId, HolderKind, Identity, PromiseId},
    session::sequences::compute_order_group,
    storage::encode,
};

const SERIAL_BITS: u32 = vatwork_types::session::ORDER_GROUP_SHIFT;
/// A new epoch starts here, which leaves 2^43 names for the time that it takes to commit.
const RENEWAL_SERIAL: u64 = 1 << (SERIAL_BITS - 1);
/// Bounds the table of serials at about 2 MiB. See `journal/design/repeated-runs.md`.
const MAX_TRACKED_HOLDER_COUNT: usize = 25_000;

/// The lifetime of whatever outlives incarnations.
pub const DURABLE: Incarnation = 0;
pub const MAX_INCARNATION: Incarnation = (1 << (u64::BITS - SERIAL_BITS)) - 1;

pub fn get_lifetime(name: LocalName) -> Incarnation {
    (name.counter >> SERIAL_BITS) as Incarnation
}

pub fn get_serial(name: LocalName) -> u64 {
    name.counter & ((1 << SERIAL_BITS) - 1)
}

pub fn compose_name(kind: NameKind, lifetime: Incarnation, epoch: u64, serial: u64) -> LocalName {
    LocalName { kind, epoch, counter: u64::from(lifetime) << SERIAL_BITS | serial }
}

/// The name that `session` of `shard` has for `identity`: 107 bits of a hash of all three.
///
/// Clients copy names between sessions and keep them after a release or a session's end. Such a name
/// designates its first referent or nothing, and receiving that referent again restores it.
pub fn derive_session_name(shard: ShardId, session: HolderId, identity: Identity) -> LocalName {
    let hash = blake3::hash(&encode(&(shard, session, identity)));
    let (words, _) = hash.as_bytes().as_chunks();
    let [epoch, serial] = [words[0], words[1]].map(u64::from_le_bytes);
    // The serial 0 is reserved for roots.
    let serial = serial >> (u64::BITS - SERIAL_BITS) | 1;
    compose_name(identity.get_name_kind(), compute_order_group(identity), epoch, serial)
}

pub fn get_root_name(component: HolderId) -> LocalName {
    compose_name(NameKind::Object, DURABLE, component.epoch, 0)
}

/// A root object lives as long as its component, so references to it are not counted.
pub fn is_root(name: LocalName) -> bool {
    name.counter == 0
}

/// Whether `name` belongs to an incarnation before `incarnation`.
pub fn has_ended(name: LocalName, incarnation: Incarnation) -> bool {
    (DURABLE + 1..incarnation).contains(&get_lifetime(name))
}

/// Derives the epochs of a component from those of the host that it has moved to.
///
/// Invariant: they exceed every epoch that the component has had before, whichever leader of the host imports it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NameOrigin {
    /// Added to the sequence number of the host's epoch, with wrapping.
    sequence_offset: u32,
    /// The component keeps this generation while the host has `host_generation`. A move is thus no rewind, and hides none.
    generation: u32,
    host_generation: u32,
}

/// Issues the names of one epoch.
#[derive(Default)]
pub struct NameAllocator {
    epoch: u64,
    holder_counter: u64,
    promise_counter: u64,
    serials: FxHashMap<HolderId, u64>,
    /// At least the last serial of every live holder that is not in `serials`.
    max_evicted_serial: u64,
    needs_new_epoch: bool,
    /// A copy of the table `name_origins`.
    origins: FxHashMap<HolderId, NameOrigin>,
    /// Only a [fork](Self::fork) has this, the last serial of its collections.
    collection_serial: Option<u64>,
}

impl NameAllocator {
    /// `epoch` must be committed.
    pub fn begin_epoch(&mut self, epoch: u64) {
        *self = Self { epoch, origins: std::mem::take(&mut self.origins), ..Self::default() };
    }

    /// The epoch of the names that `holder` is issued now.
    fn get_name_epoch(&self, holder: HolderId) -> u64 {
        let Some(origin) = self.origins.get(&holder) else { return self.epoch };
        let is_rewound = origin.host_generation != self.get_generation();
        let generation = if is_rewound { self.get_generation() } else { origin.generation };
        u64::from(generation) << 32
            | u64::from((self.epoch as u32).wrapping_add(origin.sequence_offset))
    }

    /// It changes whenever the state of `component` may have been rewound.
    pub fn get_component_generation(&self, component: HolderId) -> u32 {
        (self.get_name_epoch(component) >> 32) as u32
    }

    /// For `component`, which is issued no further name here, in a shard that has committed `host_epoch`.
    pub fn derive_origin(&self, component: HolderId, host_epoch: u64) -> NameOrigin {
        let sequence =
            (self.get_name_epoch(component) as u32).checked_add(1).expect("epochs are exhausted");
        NameOrigin {
            sequence_offset: sequence.wrapping_sub(host_epoch as u32),
            generation: self.get_component_generation(component),
            host_generation: (host_epoch >> 32) as u32,
        }
    }

    pub fn set_origin(&mut self, component: HolderId, origin: NameOrigin) {
        self.origins.insert(component, origin);
    }

    /// Returns whether `component` had one.
    pub fn remove_origin(&mut self, component: HolderId) -> bool {
        self.origins.remove(&component).is_some()
    }

    /// 0 until the first epoch is committed.
    pub fn get_epoch(&self) -> u64 {
        self.epoch
    }

    /// The high half of the epoch.
    pub fn get_generation(&self) -> u32 {
        (self.epoch >> 32) as u32
    }

    pub fn needs_new_epoch(&self) -> bool {
        self.needs_new_epoch
    }

    pub fn allocate_holder(&mut self, kind: HolderKind) -> HolderId {
        self.holder_counter += 1;
        HolderId { kind, epoch: self.epoch, counter: self.holder_counter }
    }

    pub fn allocate_promise(&mut self, shard: ShardId) -> PromiseId {
        self.promise_counter += 1;
        PromiseId { shard, is_monitor: false, epoch: self.epoch, counter: self.promise_counter }
    }

    pub fn allocate_name(
        &mut self,
        holder: HolderId,
        kind: NameKind,
        lifetime: Incarnation,
    ) -> LocalName {
        if self.serials.len() >= MAX_TRACKED_HOLDER_COUNT {
            let serials = self.serials.drain().map(|(_, serial)| serial);
            self.max_evicted_serial = serials.fold(self.max_evicted_serial, u64::max);
        }
        let serial = self.serials.entry(holder).or_insert(self.max_evicted_serial);
        let serial = match (&mut self.collection_serial, kind) {
            (Some(collection_serial), NameKind::Collection) => collection_serial,
            _ => serial,
        };
        *serial += 1;
        assert!(self.epoch != 0 && *serial < 1 << SERIAL_BITS, "no committed epoch has names left");
        self.needs_new_epoch |= *serial >= RENEWAL_SERIAL;
        let serial = *serial;
        compose_name(kind, lifetime, self.get_name_epoch(holder), serial)
    }

    /// An allocator of new names for `holder`, in a transaction that never commits. It counts collections separately,
    /// so that a version which creates one for an added field is issued the same other names.
    pub fn fork(&self, holder: HolderId) -> Self {
        let serials =
            self.serials.get(&holder).map(|serial| (holder, *serial)).into_iter().collect();
        let origins =
            self.origins.get(&holder).map(|origin| (holder, *origin)).into_iter().collect();
        let collection_serial =
            Some(*self.serials.get(&holder).unwrap_or(&self.max_evicted_serial));
        Self { serials, origins, collection_serial, ..*self }
    }

    /// False for a name that is certainly forged.
    pub fn could_have_issued(&self, holder: HolderId, name: LocalName) -> bool {
        let epoch = self.get_name_epoch(holder);
        if name.epoch == epoch {
            return (1..=self.serials.get(&holder).copied().unwrap_or(self.max_evicted_serial))
                .contains(&get_serial(name));
        }
        (holder.epoch as u32..epoch as u32).contains(&(name.epoch as u32))
    }

    /// `holder` has ended, so it is never issued another name.
    pub fn remove_holder(&mut self, holder: HolderId) {
        self.serials.remove(&holder);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_allocator(epoch: u64) -> NameAllocator {
        NameAllocator { epoch, ..NameAllocator::default() }
    }

    #[test]
    fn moved_component_keeps_its_generation_and_never_gets_an_earlier_epoch() {
        let (mut source, mut host) = (create_allocator(7 << 32 | 50), create_allocator(3));
        let holder = source.allocate_holder(HolderKind::Component);
        let old_name = source.allocate_name(holder, NameKind::Timer, DURABLE);
        host.set_origin(holder, source.derive_origin(holder, 3));
        for (host_epoch, expected) in
            [(3, 7 << 32 | 51), (4, 7 << 32 | 52), (9 << 32 | 5, 9 << 32 | 53)]
        {
            host.begin_epoch(host_epoch);
            assert_eq!(host.allocate_name(holder, NameKind::Timer, DURABLE).epoch, expected);
            assert!(host.could_have_issued(holder, old_name));
            assert!(!host.could_have_issued(holder, LocalName { epoch: expected + 1, ..old_name }));
        }
    }

    #[test]
    fn serial_table_is_bounded_and_evicted_holders_never_repeat_a_name() {
        let mut allocator = create_allocator(1);
        let holders = (0..3 * MAX_TRACKED_HOLDER_COUNT)
            .map(|_| allocator.allocate_holder(HolderKind::Component));
        let mut last_names: Vec<_> =
            holders.map(|holder| (holder, get_root_name(holder))).collect();
        for round in 0..3 {
            for (holder, last_name) in &mut last_names {
                for _ in 0..=(holder.counter + round) % 5 {
                    let name = allocator.allocate_name(*holder, NameKind::Object, DURABLE);
                    assert!(name.counter > last_name.counter);
                    *last_name = name;
                }
                assert!(allocator.serials.len() <= MAX_TRACKED_HOLDER_COUNT);
            }
            for &(holder, name) in &last_names {
                assert!(allocator.could_have_issued(holder, name));
                assert!(!allocator.could_have_issued(holder, LocalName { counter: 1000, ..name }));
            }
        }
    }

    #[test]
    fn new_epoch_is_requested_long_before_serials_run_out() {
        let mut allocator = create_allocator(1);
        let holder = allocator.allocate_holder(HolderKind::Component);
        allocator.serials.insert(holder, RENEWAL_SERIAL - 2);
        allocator.allocate_name(holder, NameKind::Object, MAX_INCARNATION);
        assert!(!allocator.needs_new_epoch());

        let name = allocator.allocate_name(holder, NameKind::Object, MAX_INCARNATION);
        assert!(allocator.needs_new_epoch());
        assert_eq!((get_lifetime(name), get_serial(name)), (MAX_INCARNATION, RENEWAL_SERIAL));
    }
}
