//! The two ends of a transaction: the event that the guest receives, and its completion.

use std::collections::BTreeSet;

use serde::Serialize;
use vatwork_abi::{
    Completion, Event, Failure, INVALID_RESULT_PREFIX, LocalName, Reason, Record, Rejection,
    SchemaOwner, Value,
};
use vatwork_types::method_counts::MethodCounts;

use super::{Effect, Reply, Scope, Staged, Transaction, Trap, check_limit, get_schema_name};
use crate::{
    delivery::{DELIVERY_COST_NS, Purpose, dead_letters::truncate_text, routing::create_failure},
    identity::{Identity, Message, Sender, map_outcome, map_value},
    inspect::method_meter::{EntryIndex, MethodSample},
    names::{get_lifetime, get_root_name},
    promises::{get_outcome_bytes, watchers::extend_retry_chain},
    references::bodies::records::is_body_name,
    storage::{
        encode, encode_into,
        rows::{Lane, Object, Referent, SchemaIndex},
        schema::{EntryKey, WatcherKey},
    },
};

/// The index of [`Event::Message`].
const MESSAGE_VARIANT_INDEX: u32 = 1;

/// The record that a migration delivery's result replaces.
pub struct MigrationTarget {
    pub location: RecordLocation,
    pub schema: SchemaIndex,
    pub current_version: u32,
    /// The stamp that a context gets instead of the usual one.
    pub merged_number: Option<u32>,
}

pub enum RecordLocation {
    Object(LocalName),
    Element(LocalName, Vec<u8>),
    Watcher(LocalName),
}

impl Transaction {
    /// Encodes a [`vatwork_abi::Delivery`] of `event`, which may be only the first fields of one.
    pub fn encode_delivery(&self, event: &impl Serialize) -> Vec<u8> {
        encode(&(self.version.incarnation, self.unix_us, get_root_name(self.get_holder()), event))
    }

    /// `None` unless the guest has received a message or a notification.
    pub fn get_method_sample(&self, is_aborted: bool) -> Option<MethodSample<'_>> {
        let is_rejection = |effect: &Effect| matches!(effect, Effect::Resolve(_, Err(_)));
        let has_failed =
            is_aborted || self.changes.effects.iter().any(is_rejection) || self.is_reply_dropped();
        let cpu_ns = DELIVERY_COST_NS + self.guest_cost_ns + self.total_cost_ns;
        let counts = MethodCounts::from_delivery(has_failed, cpu_ns);
        Some(MethodSample { manifest: &self.version.manifest, entry: self.entry?, counts })
    }

    /// Whether the guest has taken the resolver of its call, and has neither used nor stored it.
    fn is_reply_dropped(&self) -> bool {
        let (Reply::Taken(name), changes) = (self.reply, &self.changes) else { return false };
        let objects = changes.objects.values().flat_map(|object| &object.value.record);
        let elements = changes.elements.values().flat_map(|elements| elements.values().flatten());
        let contexts = changes.effects.iter().filter_map(|effect| match effect {
            Effect::Watch { context, .. } => Some(context),
            _ => None,
        });
        changes.resolvers.get(&name).is_some_and(|held| held.value.is_some())
            && !objects
                .chain(elements)
                .chain(contexts)
                .any(|record| record.value.slots.contains(&name))
    }
}

impl Scope<'_> {
    /// Encodes the delivery of the message at the head of `lane`, or returns why there is none. The
    /// fields of [`Event::Message`] are written straight from the rows, which saves a copy of each.
    pub fn import_message(&mut self, lane: Lane) -> Result<Vec<u8>, Reason<Identity>> {
        let message = self.store.peek_message(self.holder, lane);
        let Message { sender, target, reply, trace, retry, .. } = *message;
        self.transaction.origin = reply.is_none().then(|| message.get_origin());
        let Identity::Object(target) = target else {
            unreachable!("a sender's lane holds messages to objects");
        };
        self.transaction.is_own_message = sender == Sender::from_component(target.owner);
        if self.is_abandoned(target.name) {
            let component = Identity::Component(target.owner);
            return Err(Reason::Abandoned { component, incarnation: get_lifetime(target.name) });
        }
        let entry = self.store.get(EntryKey(self.holder, target.name));
        let Some(Referent::Object(Object { kind, record })) = entry.map(|entry| &entry.referent)
        else {
            unreachable!("a message keeps its target alive");
        };
        let (version, record) =
            (&self.transaction.version, record.as_ref().ok_or(Reason::Revoked)?);
        let schema_version = version.get_schema_version(Some(*kind), record);
        let kind = get_schema_name(&version.schemas, *kind);
        let mut input = self.transaction.encode_delivery(&(
            MESSAGE_VARIANT_INDEX,
            target.name,
            kind,
            schema_version,
        ));
        if record.value.slots.last().is_some_and(|name| is_body_name(*name)) {
            let record = record.clone();
            encode_into(&self.store.inline_record(record).value, &mut input);
        } else {
            encode_into(&record.value, &mut input);
        }

        let Message { method, arguments, .. } = self.store.peek_message(self.holder, lane);
        let entry = EntryIndex::find_method(&version.manifest, kind, method);
        if entry.is_none() {
            return Err(Reason::NoSuchMethod { kind: kind.to_owned(), method: method.clone() });
        }
        encode_into(method, &mut input);
        if arguments.slots.is_empty() {
            encode_into(arguments, &mut input);
        } else {
            let arguments = arguments.clone();
            encode_into(&self.import_value(arguments), &mut input);
        }
        (self.transaction.trace, self.transaction.entry) = (trace, entry);
        self.transaction.reply = reply.map_or(Reply::NotExpected, Reply::Pending);
        if self.transaction.is_own_message {
            // A retry loop cannot escape back-off through a message to itself.
            self.transaction.retry = retry;
        }
        Ok(input)
    }

    /// Encodes the delivery of a due watcher. Its outcomes must fit in `max_bytes`. With `is_undecodable`, the guest
    /// gets `InvalidResult` instead of each value.
    pub fn import_notification(
        &mut self,
        name: LocalName,
        max_bytes: usize,
        is_undecodable: bool,
    ) -> Result<Vec<u8>, Reason<Identity>> {
        let watcher = self.store.get(WatcherKey(self.holder, name)).cloned();
        let watcher = watcher.expect("watcher is not cancelled");
        self.transaction.trace = watcher.trace;
        if watcher.subscriptions.is_empty() {
            self.transaction.changes.ended_timers.insert(name);
        }
        let (mut outcomes, mut total_bytes) = (Vec::new(), 0);
        for subscription in watcher.subscriptions {
            let promise = self.store.get_promise(subscription.promise);
            self.transaction.retry = self.transaction.retry.max(extend_retry_chain(promise));
            let mut outcome = promise.outcome.clone().expect("watched promise is settled");
            if is_undecodable && outcome.is_ok() {
                let text = format!("{INVALID_RESULT_PREFIX}decoding the value exceeded a limit");
                outcome = Err(create_failure(&text));
            }
            total_bytes += get_outcome_bytes(&outcome);
            check_limit("joined_outcome_bytes", total_bytes, max_bytes)
                .map_err(|message| Reason::Trapped { message })?;
            self.store.inline_outcome(&mut outcome);
            outcomes.push(map_outcome(outcome, |identity| self.import_identity(identity)));
        }
        let handler =
            get_schema_name(&self.transaction.version.schemas, watcher.handler).to_owned();
        self.transaction.entry =
            EntryIndex::find_handler(&self.transaction.version.manifest, &handler);
        let context = self.store.inline_record(watcher.context);
        let context =
            self.transaction.version.restore_schema_version(Some(watcher.handler), context);
        Ok(self.transaction.encode_delivery(&Event::Notification { handler, context, outcomes }))
    }

    /// Translates the spawn or upgrade request at the head of the admin lane. The slots of
    /// `arguments` are indexes of the request's slots.
    pub fn import_start(&mut self, arguments: Value<usize>) -> Result<Event, Trap> {
        let request = self.store.peek_message(self.holder, Lane::Admin);
        self.transaction.trace = request.trace;
        self.transaction.is_own_message =
            request.sender == Sender::from_component(self.transaction.component);
        let slots = request.arguments.slots.clone();
        // Names can be guessed, so the slot of `Placement::Near` must not get one. An unused resolver is dropped.
        let used_indexes = BTreeSet::from_iter(arguments.slots.iter().copied());
        let import_slot = |(index, slot): (usize, Identity)| {
            (used_indexes.contains(&index) || slot.as_resolver().is_some())
                .then(|| self.import_identity(slot))
        };
        let names = Vec::from_iter(slots.into_iter().enumerate().map(import_slot));
        if self.transaction.version.incarnation == 1 {
            let root_kind = self.transaction.version.manifest.root_kind.clone();
            let kind = self.find_schema_index(&SchemaOwner::Kind(root_kind))?;
            let root = Staged { value: Object { kind, record: None }, is_new: true };
            self.transaction.changes.objects.insert(get_root_name(self.holder), root);
            self.transaction.is_root_unwritten = true;
        }
        Ok(Event::Start {
            arguments: map_value(arguments, |index| names[index].expect("index is used")),
        })
    }

    /// Returns `None` if the transaction is to commit, or the rejection with which it aborted.
    pub fn stage_completion(
        &mut self,
        output: &[u8],
        purpose: &Purpose,
    ) -> Result<Option<Rejection<Identity>>, Trap> {
        match postcard::from_bytes(output)
            .map_err(|error| format!("malformed completion: {error}"))?
        {
            Completion::Return(value) => self.stage_result(value, purpose).map(|()| None),
            Completion::Abort(failure) => self.export_abort(failure).map(Some),
            Completion::InvalidArguments { message } => {
                Ok(Some(Reason::InvalidArguments { message: truncate_text(message) }.into()))
            }
        }
    }

    fn stage_result(&mut self, value: Value, purpose: &Purpose) -> Result<(), Trap> {
        if self.transaction.is_root_unwritten {
            return Err("the first start did not write the root object".to_owned());
        }
        self.check_final_messages()?;
        self.transaction.mark_delegated_resolvers();
        if let Purpose::Migration(target) = purpose {
            self.stage_migrated_record(target, value)?;
        } else if let Reply::Pending(resolver) = self.transaction.reply {
            let value = self.export_result(value)?;
            self.stage_effect(Effect::Resolve(resolver, Ok(value)));
        }
        Ok(())
    }

    /// A write that the guest made to the same record takes precedence.
    fn stage_migrated_record(
        &mut self,
        target: &MigrationTarget,
        value: Value,
    ) -> Result<(), Trap> {
        let mut record = Record { schema_version: target.current_version, value };
        let changes = &self.transaction.changes;
        match &target.location {
            RecordLocation::Object(name) if changes.objects.contains_key(name) => Ok(()),
            RecordLocation::Object(name) => self.write_object(*name, Some(record)).map(drop),
            RecordLocation::Element(name, key) => {
                if changes.elements.get(name).is_some_and(|elements| elements.contains_key(key)) {
                    return Ok(());
                }
                self.put_element(*name, key.clone(), record).map(drop)
            }
            RecordLocation::Watcher(name) if changes.ended_timers.contains(name) => Ok(()),
            RecordLocation::Watcher(name) => {
                self.check_record(Some(target.schema), &mut record)?;
                // A watcher's stamp also describes the outcomes that it awaits.
                record.schema_version = target.merged_number.unwrap_or(record.schema_version);
                self.stage_effect(Effect::ReplaceContext(*name, record));
                Ok(())
            }
        }
    }

    fn export_abort(&mut self, failure: Failure) -> Result<Rejection<Identity>, Trap> {
        let rejection = self.export_failure(failure)?;
        let changes = &self.transaction.changes;
        let is_rolled_back = |identity: &Identity| match identity {
            Identity::Object(object) => {
                object.owner == self.transaction.component
                    && changes.objects.get(&object.name).is_some_and(|staged| staged.is_new)
            }
            Identity::Promise(promise) => changes.is_new(*promise),
            _ => false,
        };
        if rejection.iter_slots().any(is_rolled_back) {
            return Err(
                "an aborted delivery's error holds an object or promise that it created".to_owned()
            );
        }
        Ok(rejection)
    }
}
