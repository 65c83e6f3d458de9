//! Translates and validates the names that cross the boundary of a guest (guarantee G7).

use vatwork_abi::{
    LocalName, NameKind, Record, SchemaOwner, Value,
    limits::{MAX_BODY_BYTES, MAX_IDENTIFIER_BYTES, MAX_SLOT_COUNT},
};

use super::{NewImport, Scope, Staged, Trap, check_limit};
use crate::{
    identity::{Identity, ObjectId, PromiseId, Resolver, map_value},
    names::{DURABLE, has_ended},
    references::bodies::{BodySlot, measure_value, records::is_body_name},
    storage::{
        rows::{HeldResolver, Referent, SchemaIndex},
        schema::{EntryKey, ImportNameKey},
    },
};

pub fn check_value_size<N: BodySlot>(value: &Value<N>) -> Result<(), String> {
    let (body_bytes, slot_count) = measure_value(value);
    check_limit("body_bytes", body_bytes, MAX_BODY_BYTES)?;
    check_limit("slot_count", slot_count, MAX_SLOT_COUNT)
}

pub fn check_method_name(method: &str) -> Result<(), String> {
    check_limit("method_name_bytes", method.len(), MAX_IDENTIFIER_BYTES)
}

pub fn check_name_kind(name: LocalName, expected: &[NameKind]) -> Result<(), String> {
    if expected.contains(&name.kind) {
        return Ok(());
    }
    let expected: Vec<_> = expected.iter().map(NameKind::to_string).collect();
    Err(format!("name={name} has the wrong kind: expected {}", expected.join(" or ")))
}

pub fn describe_unknown_name(name: LocalName) -> String {
    format!("name={name} is not in the caller's reference table")
}

impl Scope<'_> {
    /// Returns the component's name for `identity`, issuing one if it has none.
    pub(super) fn import_identity(&mut self, identity: Identity) -> LocalName {
        match identity {
            Identity::Object(object) if object.owner == self.transaction.component => object.name,
            Identity::Resolver(resolver) => self.import_resolver(Some(resolver)),
            Identity::StaleResolver => self.import_resolver(None),
            _ => self.find_import_name(identity).unwrap_or_else(|| {
                let name = self.issue_import_name(identity);
                self.transaction.changes.import_names.insert(identity, name);
                name
            }),
        }
    }

    fn find_import_name(&mut self, identity: Identity) -> Option<LocalName> {
        if let Some(name) = self.transaction.changes.import_names.get(&identity) {
            return Some(*name);
        }
        // The delivered event holds one count, and an entry would hold another. This saves a read.
        if let Some(key) = identity.to_remote_key(self.transaction.shard, &self.store.routes)
            && self.store.get(key).is_some_and(|row| row.reference_count == 1)
        {
            debug_assert!(self.store.get(ImportNameKey(identity, self.holder)).is_none());
            return None;
        }
        self.store.get(ImportNameKey(identity, self.holder)).copied()
    }

    pub(super) fn import_value(&mut self, mut value: Value<Identity>) -> Value {
        self.store.inline_body(&mut value);
        map_value(value, |identity| self.import_identity(identity))
    }

    pub(super) fn issue_import_name(&mut self, identity: Identity) -> LocalName {
        let name = self.names.allocate_name(self.holder, identity.get_name_kind(), DURABLE);
        self.transaction.changes.imports.insert(name, NewImport { identity, is_stored: false });
        name
    }

    /// `None` gets a name that is stale from the start.
    pub(super) fn import_resolver(&mut self, resolver: Option<Resolver>) -> LocalName {
        let incarnation = self.transaction.version.incarnation;
        let name = self.names.allocate_name(self.holder, NameKind::Resolver, incarnation);
        let value = resolver.map(|sent| {
            let resolver = sent.into_transient();
            HeldResolver {
                resolver,
                is_durable: self.transaction.is_own_message && resolver != sent,
            }
        });
        self.transaction.changes.resolvers.insert(name, Staged { value, is_new: true });
        name
    }

    pub(super) fn get_stored_referent(&mut self, name: LocalName) -> Result<&Referent, Trap> {
        let entry = self.store.get(EntryKey(self.holder, name)).filter(|_| !is_body_name(name));
        entry.map(|entry| &entry.referent).ok_or_else(|| describe_unknown_name(name))
    }

    /// Validates a name that needs no entry. Guessing one gains no authority.
    pub(super) fn check_issued(&self, name: LocalName) -> Result<(), Trap> {
        let is_plausible = self.names.could_have_issued(self.holder, name);
        is_plausible.then_some(()).ok_or_else(|| describe_unknown_name(name))
    }

    pub(super) fn is_abandoned(&self, name: LocalName) -> bool {
        name.kind == NameKind::Object && has_ended(name, self.transaction.version.incarnation)
    }

    /// Translates a name that can be copied into a message or a result.
    pub(super) fn export_name(&mut self, name: LocalName) -> Result<Identity, Trap> {
        match name.kind {
            NameKind::Resolver => return Err(format!("a result cannot hold the resolver {name}")),
            NameKind::Collection | NameKind::Timer => {
                return Err(format!("name={name} is private to its component and cannot be sent"));
            }
            _ => self.transaction.staged_bytes += size_of::<Identity>(),
        }
        let own_object = Identity::Object(ObjectId { owner: self.transaction.component, name });
        let changes = &self.transaction.changes;
        if let Some(import) = changes.imports.get(&name) {
            Ok(import.identity)
        } else if changes.objects.contains_key(&name) {
            Ok(own_object)
        } else if self.is_abandoned(name) {
            self.check_issued(name).map(|()| own_object)
        } else if let Referent::Import(identity) = self.get_stored_referent(name)? {
            Ok(*identity)
        } else {
            Ok(own_object)
        }
    }

    pub(super) fn export_name_of_kind(
        &mut self,
        name: LocalName,
        expected: &[NameKind],
    ) -> Result<Identity, Trap> {
        check_name_kind(name, expected)?;
        self.export_name(name)
    }

    pub(super) fn export_promise(&mut self, name: LocalName) -> Result<PromiseId, Trap> {
        let identity = self.export_name_of_kind(name, &[NameKind::Promise])?;
        Ok(identity.as_promise().expect("a promise name designates a promise"))
    }

    pub(super) fn export_result(&mut self, value: Value) -> Result<Value<Identity>, Trap> {
        check_value_size(&value)?;
        value.try_map_slots(|name| self.export_name(name))
    }

    /// Moves the resolvers among `arguments` out of the component.
    pub(super) fn export_arguments(&mut self, arguments: Value) -> Result<Value<Identity>, Trap> {
        check_value_size(&arguments)?;
        arguments.try_map_slots(|name| match name.kind {
            NameKind::Resolver => {
                self.transaction.staged_bytes += size_of::<Identity>();
                let resolver = self.export_resolver(name)?.map(Resolver::into_forwarded);
                Ok(resolver.map_or(Identity::StaleResolver, Identity::Resolver))
            }
            _ => self.export_name(name),
        })
    }

    /// Returns `None` if the resolver is stale.
    pub(super) fn find_resolver(&mut self, name: LocalName) -> Result<Option<HeldResolver>, Trap> {
        check_name_kind(name, &[NameKind::Resolver])?;
        if let Some(staged) = self.transaction.changes.resolvers.get(&name) {
            return Ok(staged.value);
        }
        self.check_issued(name)?;
        let is_current = !has_ended(name, self.transaction.version.incarnation);
        Ok(match self.store.get(EntryKey(self.holder, name)).map(|entry| &entry.referent) {
            Some(Referent::Resolver(held)) if is_current || held.is_durable => Some(*held),
            _ => None,
        })
    }

    pub(super) fn stage_resolver(&mut self, name: LocalName, value: Option<HeldResolver>) {
        let resolvers = &mut self.transaction.changes.resolvers;
        resolvers.entry(name).or_insert(Staged { value, is_new: false }).value = value;
    }

    /// Like [`Self::take_resolver`], for a message, which records whether the resolver was durable.
    pub(super) fn export_resolver(&mut self, name: LocalName) -> Result<Option<Resolver>, Trap> {
        let is_durable = self.find_resolver(name)?.is_some_and(|held| held.is_durable);
        let resolver = self.take_resolver(name)?;
        Ok(if is_durable { resolver.map(Resolver::into_durable) } else { resolver })
    }

    /// Makes `name` stale. Returns `None` if it already was.
    pub(super) fn take_resolver(&mut self, name: LocalName) -> Result<Option<Resolver>, Trap> {
        let Some(held) = self.find_resolver(name)? else { return Ok(None) };
        self.stage_resolver(name, None);
        Ok(Some(held.resolver))
    }

    pub(super) fn find_schema_index(&self, owner: &SchemaOwner) -> Result<SchemaIndex, Trap> {
        let version = &self.transaction.version;
        let index = version.schemas.iter().position(|known| known == owner);
        let index = index.filter(|_| version.manifest.find_schema(owner).is_some());
        index.map(SchemaIndex).ok_or_else(|| format!("{owner} is not in the manifest"))
    }

    /// Validates a record that the guest stores, and replaces its version with its stamp.
    pub(super) fn check_record(
        &mut self,
        schema: Option<SchemaIndex>,
        record: &mut Record,
    ) -> Result<(), Trap> {
        self.check_changed_record(schema, record, 0)
    }

    /// The first `kept_count` slots are those of the record that it replaces, so they are valid.
    pub(super) fn check_changed_record(
        &mut self,
        schema: Option<SchemaIndex>,
        record: &mut Record,
        kept_count: usize,
    ) -> Result<(), Trap> {
        check_value_size(&record.value)?;
        if let Some(schema) = schema {
            let (version, written) = (&self.transaction.version, record.schema_version);
            let owner = &version.schemas[schema.0];
            let number = match &version.stamps {
                Some(stamps) => stamps.find_written_number(schema, written),
                None => (version.manifest.find_schema(owner))
                    .filter(|schema| (schema.oldest_version..=schema.version).contains(&written))
                    .map(|_| written),
            };
            record.schema_version = number
                .ok_or_else(|| format!("the manifest lacks schema_version={written} of {owner}"))?;
        }
        self.transaction.staged_bytes += size_of_val(&record.value.slots[..]);
        record.value.slots[kept_count..].iter().try_for_each(|name| self.check_stored_name(*name))
    }

    fn check_stored_name(&mut self, name: LocalName) -> Result<(), Trap> {
        let changes = &mut self.transaction.changes;
        if let Some(import) = changes.imports.get_mut(&name) {
            import.is_stored = true;
            Ok(())
        } else if changes.objects.contains_key(&name) || changes.collections.contains_key(&name) {
            Ok(())
        } else if matches!(name.kind, NameKind::Resolver | NameKind::Timer)
            || self.is_abandoned(name)
        {
            self.check_issued(name)
        } else {
            self.get_stored_referent(name).map(drop)
        }
    }
}
