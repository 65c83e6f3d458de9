//! A holder's reference table, and the counts that stored records put on its names.

use vatwork_abi::{Incarnation, LocalName, NameKind, Record};

use crate::{
    Kernel,
    identity::{HolderId, Identity},
    names::{has_ended, is_root},
    storage::{
        rows::{Entry, Garbage, RecordRole, Referent, SchemaIndex, adjust_count},
        schema::{
            EntryKey, FreedRootKindKey, ImportNameKey, RepeatedImportKey, ReplacedNameKey,
            SharedImportKey, UsageKey,
        },
    },
};

/// Whether the entry of `name`, if there is one, keeps a count during `incarnation`.
pub fn is_name_counted(name: LocalName, incarnation: Incarnation) -> bool {
    match name.kind {
        NameKind::Timer => false,
        NameKind::Object => !is_root(name) && !has_ended(name, incarnation),
        _ => true,
    }
}

impl Kernel {
    /// An entry whose count reaches 0 is only queued as garbage, so the order of increments and
    /// decrements within one step does not matter.
    pub(crate) fn adjust_name(&mut self, holder: HolderId, name: LocalName, delta: i64) {
        let incarnation = self.store.get_counting_incarnation(holder);
        let Some(incarnation) = incarnation.filter(|current| is_name_counted(name, *current))
        else {
            return;
        };
        // Of an ended incarnation's resolvers, only the durable ones are counted. The sweeper may have
        // deleted the others without evicting them, so writing one could bring it back.
        let is_ended_resolver = has_ended(name, incarnation);
        if is_ended_resolver
            && self
                .store
                .get(UsageKey(holder))
                .is_none_or(|usage| usage.live.durable_resolvers == 0)
        {
            return;
        }
        let Some(entry) = self.store.get_mut(EntryKey(holder, name)) else {
            return debug_assert_eq!(name.kind, NameKind::Resolver, "name={name} has no entry");
        };
        if is_ended_resolver
            && matches!(entry.referent, Referent::Resolver(held) if !held.is_durable)
        {
            return;
        }
        adjust_count(&mut entry.reference_count, delta);
        if entry.reference_count == 0 {
            self.queue_garbage(Garbage::Entry(holder, name));
        }
    }

    pub(crate) fn adjust_names<'a>(
        &mut self,
        holder: HolderId,
        names: impl IntoIterator<Item = &'a LocalName>,
        delta: i64,
    ) {
        names.into_iter().for_each(|name| self.adjust_name(holder, *name, delta));
    }

    /// Updates every count for the replacement of `old` by `new`. The caller stores `new`.
    pub(crate) fn recount_record(
        &mut self,
        holder: HolderId,
        role: RecordRole,
        old: Option<&Record>,
        new: Option<&Record>,
    ) {
        fn get_slots(record: Option<&Record>) -> &[LocalName] {
            record.map_or(&[], |record| &record.value.slots)
        }
        let (old_slots, new_slots) = (get_slots(old), get_slots(new));
        let shared_count =
            old_slots.iter().zip(new_slots).take_while(|(old, new)| old == new).count();
        self.adjust_names(holder, &new_slots[shared_count..], 1);
        self.adjust_names(holder, &old_slots[shared_count..], -1);

        // `old` is `None` too if one delivery creates and revokes the object.
        if matches!((role, new), (RecordRole::DurableObject(SchemaIndex(0)), None))
            && self.store.get(FreedRootKindKey(holder)).is_none()
            && self.store.get_live_incarnation(holder).is_some()
        {
            self.store.insert(FreedRootKindKey(holder), ());
        }
        let get_counted_fields =
            |record: &Record| (record.schema_version, role.get_record_bytes(record));
        if old.map(get_counted_fields) != new.map(get_counted_fields) {
            let counts = &mut self.store.get_usage_mut(holder).live;
            for (record, delta) in [(new, 1), (old, -1)] {
                if let Some(record) = record {
                    counts.adjust_for_record(role, record, delta);
                }
            }
        }
    }

    /// Adds an entry that holds one count of `identity`.
    pub(crate) fn insert_import(
        &mut self,
        holder: HolderId,
        name: LocalName,
        identity: Identity,
        reference_count: u64,
    ) {
        self.retain_identity(&identity);
        let entry = Entry::new(reference_count, Referent::Import(identity));
        self.store.insert(EntryKey(holder, name), entry);
        self.store.insert(ImportNameKey(identity, holder), name);
        self.store.get_usage_mut(holder).live.imports += 1;
    }

    /// Releases what a removed import entry held.
    pub(crate) fn release_import(&mut self, holder: HolderId, name: LocalName, identity: Identity) {
        let reverse_key = ImportNameKey(identity, holder);
        if !holder.is_session() {
            self.store.delete(reverse_key);
        } else if self.store.get(reverse_key.clone()) == Some(&name) {
            self.store.delete(reverse_key);
            self.store.remove(SharedImportKey(holder, identity));
            self.store.remove(RepeatedImportKey(holder, identity));
        } else {
            self.store.delete(ReplacedNameKey(holder, identity));
        }
        self.release_identity(&identity);
        self.review_released_import(identity);
    }
}
