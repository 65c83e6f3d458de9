//! The background pass that rewrites every record of an old layout. It is an event in the
//! component's own background lane, and migrates one record in each turn.

use std::rc::Rc;

use vatwork_abi::{
    self as abi, Incarnation, NameKind, Reason, Record, Rejection, SchemaOwner, layout::Layouts,
    services::ServiceError,
};
use vatwork_types::engine::GuestModule;

use crate::{
    Kernel,
    delivery::{
        Purpose,
        dead_letters::describe_reason,
        routing::{create_failure, create_plain_value},
    },
    identity::{HolderId, Identity, Resolver},
    names::{DURABLE, is_root},
    storage::{
        Key, KeyRange, Store, encode_into,
        rows::{Event, Lane, Migration, Referent, SchemaIndex},
        schema::{ElementKey, EntryKey, WatcherKey},
    },
    transaction::{MigrationTarget, RecordLocation, Transaction, Version},
};

const PAGE_ROW_COUNT: usize = 16;

type FoundRecord = (RecordLocation, SchemaIndex, Record);

impl Migration {
    fn new(component: HolderId, incarnation: Incarnation, reply: Option<Resolver>) -> Self {
        Self {
            reply,
            incarnation,
            objects: KeyRange::from_prefix::<EntryKey>((component, NameKind::Object, DURABLE)),
            elements: KeyRange::from_prefix::<ElementKey>((component, DURABLE)),
            watchers: KeyRange::from_prefix::<WatcherKey>(component),
            migrated_count: 0,
        }
    }

    /// Searches one page of the first range that is not exhausted.
    fn find_old_record(
        &mut self,
        store: &mut Store,
        version: &Version,
    ) -> Option<(MigrationTarget, Record)> {
        if !self.objects.is_empty() {
            search_page(store, version, &mut self.objects, |_, EntryKey(_, name), entry| {
                let Referent::Object(object) = entry.referent else { return None };
                Some((RecordLocation::Object(name), object.kind, object.record?))
            })
        } else if !self.elements.is_empty() {
            search_page(store, version, &mut self.elements, |store, key, record| {
                let ElementKey(component, _, name, key) = key;
                let entry = store.get(EntryKey(component, name))?;
                let Referent::Collection(collection) = entry.referent else { return None };
                Some((RecordLocation::Element(name, key), collection.schema?, record))
            })
        } else {
            search_page(store, version, &mut self.watchers, |_, WatcherKey(_, name), watcher| {
                Some((RecordLocation::Watcher(name), watcher.handler, watcher.context))
            })
        }
    }
}

/// Leaves `range` at the record that it returns, so that a restarted delivery finds it again.
fn search_page<K: Key>(
    store: &mut Store,
    version: &Version,
    range: &mut KeyRange,
    extract_record: impl Fn(&mut Store, K, K::Row) -> Option<FoundRecord>,
) -> Option<(MigrationTarget, Record)> {
    store.scan_bounded_page::<K>(range, PAGE_ROW_COUNT).into_iter().find_map(|(key, row)| {
        let (location, schema, record) = extract_record(store, key.clone(), row)?;
        let current_version = version.manifest.find_schema(&version.schemas[schema.0])?.version;
        let is_current = match &version.stamps {
            Some(stamps) => stamps.is_current(schema, &record),
            None => record.schema_version == current_version,
        };
        (!is_current).then(|| {
            range.start = key.to_bytes();
            let merged_number = version.stamps.as_ref().and_then(|stamps| {
                stamps.find_merged_number(schema, stamps.find_stamp(schema, &record)?)
            });
            let record = version.restore_schema_version(Some(schema), store.inline_record(record));
            (MigrationTarget { location, schema, current_version, merged_number }, record)
        })
    })
}

impl Kernel {
    /// Moves the request at the head of the admin lane to the background.
    pub(super) fn begin_migration(&mut self, component: HolderId) {
        let mut request = self.pop_message(component, Lane::Admin);
        self.drop_resolvers(&mut request.arguments);
        self.release_message(&request);
        let incarnation = self.store.get_component(component).incarnation;
        let migration = Box::new(Migration::new(component, incarnation, request.reply));
        self.push_event(component, Lane::Migrations, Event::Migration(migration));
    }

    fn get_migration_mut(&mut self, component: HolderId) -> &mut Migration {
        match self.store.peek_event_mut(component, Lane::Migrations) {
            Event::Migration(migration) => migration,
            event => unreachable!("migration lane holds event={event:?}"),
        }
    }

    pub(crate) fn run_migration_step(
        &mut self,
        component: HolderId,
        module: &Rc<dyn GuestModule>,
        transaction: Transaction,
    ) {
        let version = transaction.get_version();
        let mut migration = self.get_migration_mut(component).clone();
        if migration.incarnation != version.incarnation {
            let restarted = Migration::new(component, version.incarnation, migration.reply);
            migration = Migration { migrated_count: migration.migrated_count, ..restarted };
        }
        let found = migration.find_old_record(&mut self.store, version);
        if migration.watchers.is_empty() {
            self.lifecycle.failed_migrations.remove(&component);
            self.pop_event(component, Lane::Migrations);
            if let Some(reply) = migration.reply {
                self.resolve_promise(reply, Ok(create_plain_value(&migration.migrated_count)));
            }
            return;
        }
        *self.get_migration_mut(component) = migration;
        if let Some((target, record)) = found {
            self.deliver_migration(module, transaction, target, record);
        }
    }

    fn deliver_migration(
        &mut self,
        module: &Rc<dyn GuestModule>,
        transaction: Transaction,
        target: MigrationTarget,
        record: Record,
    ) {
        let (component, manifest) = (transaction.get_holder(), module.get_manifest());
        let owner = transaction.get_version().schemas[target.schema.0].clone();
        let root_kind = SchemaOwner::Kind(manifest.root_kind.clone());
        let migrating_object = match target.location {
            RecordLocation::Object(name) => Some(name),
            _ => None,
        };
        let is_root_ambiguous = match target.location {
            RecordLocation::Object(name) if owner == root_kind => !is_root(name),
            // A context is decoded before its handler's object is borrowed.
            RecordLocation::Watcher(_) => false,
            _ => self.count_schema_records(component, transaction.get_version(), &root_kind) > 1,
        };
        let mut input = transaction.encode_delivery(&abi::Event::Migration { owner, record });
        if manifest.layouts.as_ref().and_then(Layouts::find_receivers).is_some() {
            encode_into(&(migrating_object, is_root_ambiguous), &mut input);
        }
        let purpose = Purpose::Migration(Box::new(target));
        self.start_execution(module, transaction, input, Lane::Migrations, purpose);
    }

    fn count_schema_records(
        &mut self,
        component: HolderId,
        version: &Version,
        owner: &SchemaOwner,
    ) -> u64 {
        let counts = self.store.get_usage(component).live.records;
        let own = counts.iter().filter(|((schema, _), _)| version.schemas[schema.0] == *owner);
        own.map(|(_, count)| *count).sum()
    }

    pub(crate) fn finish_migration_step(
        &mut self,
        component: HolderId,
        result: Result<Transaction, Rejection<Identity>>,
    ) {
        let transaction = match result {
            Ok(transaction) => transaction,
            Err(rejection) => {
                self.lifecycle.failed_migrations.insert(component);
                return self.reject_event(component, Lane::Migrations, rejection);
            }
        };
        let Migration { objects, elements, watchers, migrated_count, .. } =
            self.get_migration_mut(component);
        *migrated_count += 1;
        if let Some(range) =
            [objects, elements, watchers].into_iter().find(|range| !range.is_empty())
        {
            range.skip_through(&range.start.clone());
        }
        self.commit_transaction(transaction);
    }

    pub(crate) fn fail_migration(&mut self, migration: &Migration, reason: &Reason<Identity>) {
        let error = match reason {
            Reason::Terminated { .. } => ServiceError::AlreadyTerminated,
            _ => ServiceError::MigrationFailed { message: describe_reason(reason) },
        };
        if let Some(reply) = migration.reply {
            self.resolve_promise(reply, Err(create_failure(&error)));
        }
    }
}
