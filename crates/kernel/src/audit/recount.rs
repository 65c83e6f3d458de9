//! Reads one shard's tables into the reference graph, and recomputes its live counts.

use std::{
    collections::BTreeMap,
    hash::{DefaultHasher, Hasher},
    ops::ControlFlow,
};

use vatwork_abi::{Incarnation, LocalName, Record, Value};
use vatwork_types::{ShardId, state::StateReader};

use super::{
    Findings,
    graph::{Fact, Node, ReferenceGraph},
};
use crate::{
    channels::frame::{Item, decode_items},
    identity::{HolderId, Identity, Message, PromiseId, Sender, iter_outcome_slots},
    moves::image::Row,
    names::{DURABLE, derive_session_name, get_lifetime, has_ended, is_root},
    references::bodies::StoredBody,
    storage::{Key, KeyRange, decode, encode, rows::*, schema::*},
};

pub type Readers<'a> = BTreeMap<ShardId, &'a dyn StateReader>;

pub fn visit_rows<K: Key>(reader: &dyn StateReader, mut visit: impl FnMut(K, K::Row)) {
    let range = KeyRange::from_prefix::<K>(());
    reader.scan(&range.start, &range.end, &mut |key, value| {
        visit(K::from_bytes(key), decode(value));
        ControlFlow::Continue(())
    });
}

pub fn read_row<K: Key>(reader: &dyn StateReader, key: K) -> Option<K::Row> {
    reader.get(&key.to_bytes()).map(|value| decode(&value))
}

pub struct ShardAuditor<'a, 'm> {
    shard: ShardId,
    readers: &'a Readers<'a>,
    graph: &'a mut ReferenceGraph<'m>,
    mismatches: &'a mut Findings,
    live_counts: BTreeMap<HolderId, LiveCounts>,
    /// The collections whose elements are in the garbage queue.
    freed_collections: BTreeMap<(HolderId, LocalName), Collection>,
    import_checksum: u64,
}

impl<'a, 'm> ShardAuditor<'a, 'm> {
    pub fn new(
        shard: ShardId,
        readers: &'a Readers<'a>,
        graph: &'a mut ReferenceGraph<'m>,
        mismatches: &'a mut Findings,
    ) -> Self {
        let (live_counts, freed_collections, import_checksum) = Default::default();
        Self { shard, readers, graph, mismatches, live_counts, freed_collections, import_checksum }
    }

    /// Must run for every shard before `recount_tables` runs for any.
    pub fn record_holders(mut self) {
        self.visit_table(|auditor, ComponentKey(holder), component| {
            if matches!(component.status, Status::Running | Status::Suspended { .. })
                && !auditor.is_in_transfer(holder)
            {
                let sender = auditor.get_sender(holder);
                auditor.graph.live_incarnations.insert(sender, component.incarnation);
            }
        });
        self.visit_table(|auditor, SessionKey(holder), _| {
            auditor.graph.live_incarnations.insert(Sender::new(auditor.shard, holder), 1);
        });
    }

    pub fn recount_tables(mut self) {
        self.visit_table(|auditor, _: GarbageKey, garbage| auditor.count_garbage(garbage));
        self.visit_table(Self::count_entry);
        self.visit_table(Self::count_element);
        self.check_imports();
        self.visit_table(Self::count_remote_object);
        self.visit_table(Self::count_body);
        self.visit_table(Self::count_promise);
        self.visit_table(|auditor, key: SubscriberKey, row| auditor.count_subscriber(key.0, row));
        self.visit_table(|auditor, _: PipelinedKey, message| auditor.count_message(&message));
        self.visit_table(|auditor, _: HeldMessageKey, message| auditor.count_message(&message));
        self.visit_table(|auditor, _: ImageOutcomeKey, promise| {
            auditor.add_root(Identity::Promise(promise))
        });
        self.visit_table(Self::count_watcher);
        self.visit_table(Self::count_result);
        self.visit_table(|auditor, _: EventKey, event| auditor.count_event(event));
        self.visit_table(|auditor, _: DeadLetterKey, letter| auditor.count_event(letter.event));
        self.visit_table(Self::count_segment);
        self.visit_table(Self::count_queued_item);
        self.visit_table(|auditor, _: RejectionPageKey, page| {
            // The rejection of a proxy has used its resolver already.
            let records =
                page.promises.into_iter().filter(|promise| promise.shard == auditor.shard);
            records.for_each(|promise| auditor.graph.add_resolver(promise));
        });
        self.visit_table(Self::check_usage);
    }

    fn visit_table<K: Key>(&mut self, mut visit: impl FnMut(&mut Self, K, K::Row)) {
        visit_rows(self.readers[&self.shard], |key, row| visit(self, key, row));
    }

    fn read_row<K: Key>(&self, shard: ShardId, key: K) -> Option<K::Row> {
        read_row(*self.readers.get(&shard)?, key)
    }

    fn get_sender(&self, holder: HolderId) -> Sender {
        Sender::new(self.shard, holder)
    }

    fn is_in_transfer(&self, holder: HolderId) -> bool {
        !holder.is_session()
            && self.graph.moves.find_transfer(holder.to_component(self.shard)).is_some()
    }

    fn get_live_incarnation(&self, holder: HolderId) -> Option<Incarnation> {
        self.graph.live_incarnations.get(&self.get_sender(holder)).copied()
    }

    fn add_root(&mut self, identity: Identity) {
        self.graph.add_identity_edge(None, self.shard, identity);
    }

    fn count_names<'n>(
        &mut self,
        source: Option<Node>,
        holder: HolderId,
        names: impl IntoIterator<Item = &'n LocalName>,
    ) {
        let sender = self.get_sender(holder);
        names.into_iter().for_each(|name| self.graph.add_name_edge(source, sender, *name));
    }

    fn count_record(
        &mut self,
        source: Option<Node>,
        holder: HolderId,
        role: RecordRole,
        record: &Record,
    ) {
        self.count_names(source, holder, &record.value.slots);
        self.live_counts.entry(holder).or_default().adjust_for_record(role, record, 1);
    }

    /// A record of an ended incarnation holds its names until the cursor of `job` passes it.
    fn count_abandoned_record(&mut self, job: SweepKey, key: &impl Key, record: Option<&Record>) {
        let holder = job.0;
        match self.read_row(self.shard, job) {
            None => self.mismatches.push(format!("no job sweeps {key:?} in shard={}", self.shard)),
            Some(job) if job.remaining.contains(&key.to_bytes()) => {
                self.count_names(
                    None,
                    holder,
                    record.iter().flat_map(|record| &record.value.slots),
                );
            }
            Some(_) => {}
        }
    }

    fn count_garbage(&mut self, garbage: Garbage) {
        match garbage {
            Garbage::Entry(holder, name) => {
                let node = Node::Entry(self.get_sender(holder), name);
                self.graph.add_fact(node, Fact::QueuedForFreeing);
            }
            Garbage::Elements(holder, collection, range) => {
                let name = ElementKey::from_bytes(&range.start).2;
                self.freed_collections.insert((holder, name), collection);
            }
            Garbage::Identities(identities) => {
                identities.into_iter().for_each(|identity| self.add_root(identity))
            }
            Garbage::Results(..)
            | Garbage::Probe(..)
            | Garbage::CycleSearch(_)
            | Garbage::Account(_) => {}
        }
    }

    fn count_entry(&mut self, key @ EntryKey(holder, name): EntryKey, entry: Entry) {
        if let Referent::Import(identity) = entry.referent {
            self.toggle_import(holder, name, identity);
        }
        if let Referent::Resolver(held) = entry.referent
            && let Some(job) = self.read_row(self.shard, SweepKey::from_resolver(&key))
            && job.has_rejected(&key, held)
        {
            return;
        }
        let Some(incarnation) = self.get_live_incarnation(holder) else {
            return match entry.referent {
                Referent::Import(identity) => self.add_root(identity),
                Referent::Resolver(held) => self.graph.add_resolver(held.resolver.promise),
                _ => {}
            };
        };
        let node = Node::Entry(self.get_sender(holder), name);
        match entry.referent {
            Referent::Object(object) if has_ended(name, incarnation) => {
                let job = SweepKey(holder, SweepPhase::Entries, get_lifetime(name));
                return self.count_abandoned_record(job, &key, object.record.as_ref());
            }
            Referent::Object(Object { kind, record }) => {
                let source = (!is_root(name)).then_some(node);
                if let Some(record) = record {
                    source.into_iter().for_each(|node| self.graph.add_fact(node, Fact::Original));
                    self.count_record(source, holder, RecordRole::from_object(name, kind), &record);
                }
            }
            Referent::Import(identity) => {
                self.graph.add_identity_edge(Some(node), self.shard, identity);
                self.live_counts.entry(holder).or_default().imports += 1;
                if holder.is_session()
                    && entry.reference_count
                        > self.read_row(self.shard, KeyedUseKey(holder, name)).unwrap_or(0)
                {
                    self.count_names(None, holder, [&name]);
                }
            }
            Referent::Resolver(held) => {
                self.graph.add_resolver(held.resolver.promise);
                if has_ended(name, incarnation) && !held.is_durable {
                    return;
                }
                self.live_counts
                    .entry(holder)
                    .or_default()
                    .adjust_resolver_count(held.is_durable, 1);
            }
            Referent::Collection(_) => self.graph.add_fact(node, Fact::Original),
        }
        if !is_root(name) {
            self.graph.add_fact(node, Fact::StoredCount(entry.reference_count));
        }
    }

    fn count_element(&mut self, key: ElementKey, record: Record) {
        let ElementKey(holder, lifetime, name, _) = key;
        let Some(incarnation) = self.get_live_incarnation(holder) else { return };
        if lifetime != DURABLE && lifetime != incarnation {
            let job = SweepKey(holder, SweepPhase::Elements, lifetime);
            return self.count_abandoned_record(job, &key, Some(&record));
        }
        match self.find_collection(holder, name) {
            Some((collection, source)) => {
                self.count_record(source, holder, collection.get_element_role(&key.3), &record)
            }
            None => {
                self.mismatches.push(format!("{key:?} in shard={} has no collection", self.shard))
            }
        }
    }

    /// Returns the collection, and its node unless it is being freed.
    fn find_collection(
        &self,
        holder: HolderId,
        name: LocalName,
    ) -> Option<(Collection, Option<Node>)> {
        match self.read_row(self.shard, EntryKey(holder, name)).map(|entry| entry.referent) {
            Some(Referent::Collection(collection)) => {
                Some((collection, Some(Node::Entry(self.get_sender(holder), name))))
            }
            _ => Some((*self.freed_collections.get(&(holder, name))?, None)),
        }
    }

    /// Called for an import's entry and for its reverse entry, which then cancel out.
    fn toggle_import(&mut self, holder: HolderId, name: LocalName, identity: Identity) {
        let mut hasher = DefaultHasher::new();
        hasher.write(&encode(&(holder, name, identity)));
        self.import_checksum ^= hasher.finish();
    }

    /// Looking up each import's other row is a random read, so it is done only to name a difference.
    fn check_imports(&mut self) {
        self.visit_table(|auditor, ImportNameKey(identity, holder), name| {
            auditor.toggle_import(holder, name, identity);
        });
        if self.import_checksum != 0 {
            self.visit_table(Self::check_import_entry);
            self.visit_table(Self::check_import_name);
        }
    }

    fn check_import_entry(&mut self, EntryKey(holder, name): EntryKey, entry: Entry) {
        if let Referent::Import(identity) = entry.referent
            && self.get_live_incarnation(holder).is_some()
            && self.read_row(self.shard, ImportNameKey(identity, holder)) != Some(name)
            && !(holder.is_session() && name != derive_session_name(self.shard, holder, identity))
        {
            let node = Node::Entry(self.get_sender(holder), name);
            self.mismatches.push(format!("{node} has no reverse entry"));
        }
    }

    fn check_import_name(
        &mut self,
        ImportNameKey(identity, holder): ImportNameKey,
        name: LocalName,
    ) {
        let referent =
            self.read_row(self.shard, EntryKey(holder, name)).map(|entry| entry.referent);
        if !matches!(referent, Some(Referent::Import(imported)) if imported == identity) {
            let node = Node::Entry(self.get_sender(holder), name);
            self.mismatches.push(format!("{node} has only a reverse entry"));
        }
    }

    fn count_remote_object(&mut self, RemoteObjectKey(object): RemoteObjectKey, row: RemoteObject) {
        let node = Node::RemoteObject(self.shard, object);
        if self.graph.moves.is_local_object(self.shard, object) {
            self.mismatches.push(format!("{node} is local, but has a row in remote_objects"));
        }
        if !self.graph.is_arriving(self.shard, object) {
            self.graph.add_fact(node, Fact::StoredCount(row.reference_count));
        }
        if row.parent != self.shard {
            self.graph.add_identity_edge(Some(node), row.parent, Identity::Object(object));
        } else if (self.graph.live_incarnations.get(&Sender::from_component(object.owner)))
            .is_some_and(|incarnation| !has_ended(object.name, *incarnation))
        {
            self.mismatches.push(format!("{node} is live, but has no parent"));
        }
    }

    /// Either count can be 0 while the other one, or a peer, keeps the row.
    fn count_body(&mut self, BodyKey(body): BodyKey, row: StoredBody) {
        let counts = [
            (Node::Body(self.shard, body), row.use_count),
            (Node::SentBody(self.shard, body), row.segment_count),
        ];
        for (node, count) in counts.into_iter().filter(|(_, count)| *count > 0) {
            self.graph.add_fact(node, Fact::StoredCount(count));
        }
    }

    fn count_promise(&mut self, PromiseKey(promise): PromiseKey, row: Promise) {
        let (node, identity) = (Node::Promise(self.shard, promise), Identity::Promise(promise));
        self.graph.add_fact(node, Fact::StoredCount(row.reference_count));
        if promise.shard == self.shard {
            self.graph.add_fact(node, Fact::Original);
            if row.outcome.is_none() && !promise.is_monitor {
                self.graph.add_fact(node, Fact::PendingPromise);
            }
        }
        if let Some(parent) = row.parent {
            self.graph.add_identity_edge(Some(node), parent, identity);
        }
        for slot in row.outcome.iter().flat_map(iter_outcome_slots) {
            self.graph.add_identity_edge(Some(node), self.shard, *slot);
        }
        for _ in 0..u8::from(row.is_subscribed) + u8::from(row.is_queued) {
            self.add_root(identity);
        }
        if let Some(subscriber) = row.first_subscriber {
            self.count_subscriber(promise, subscriber);
        }
    }

    fn count_subscriber(&mut self, promise: PromiseId, subscriber: Subscriber) {
        match subscriber {
            // Their subscriptions are counted with the watcher or the result.
            Subscriber::Watcher(..) | Subscriber::Command(..) => return,
            Subscriber::Follower(resolver) | Subscriber::ComponentFollower(resolver, _) => {
                self.graph.add_resolver(resolver.promise)
            }
            Subscriber::Shard(_) => {}
        }
        self.add_root(Identity::Promise(promise));
    }

    fn count_watcher(&mut self, WatcherKey(holder, _): WatcherKey, watcher: Watcher) {
        if self.get_live_incarnation(holder).is_some() {
            self.count_record(None, holder, watcher.get_context_role(), &watcher.context);
        }
        for subscription in watcher.subscriptions {
            self.add_root(Identity::Promise(subscription.promise));
        }
    }

    fn count_result(&mut self, ResultKey(session, _): ResultKey, result: CommandResult) {
        self.count_names(None, session, result.iter_names());
        result.iter_bodies().for_each(|body| self.add_root(Identity::Body(body)));
        if let CommandState::Pending(subscription) = result.state {
            self.add_root(Identity::Promise(subscription.promise));
        }
    }

    fn count_event(&mut self, event: Event) {
        match event {
            Event::Message(message) => self.count_message(&message),
            Event::Migration(migration) => {
                migration
                    .reply
                    .into_iter()
                    .for_each(|reply| self.graph.add_resolver(reply.promise));
            }
            Event::Notification { .. } => {}
        }
    }

    fn count_message(&mut self, message: &Message) {
        let slots = message.arguments.slots.iter().copied();
        let identities = slots.chain([message.target]).chain(message.reply.map(Identity::Resolver));
        identities.for_each(|identity| self.add_root(identity));
    }

    fn count_segment(&mut self, SegmentKey(peer, sequence): SegmentKey, segment: Segment) {
        for target in segment.summary.targets {
            match target {
                Identity::Body(body) => self.graph.add_edge(None, Node::SentBody(self.shard, body)),
                _ => self.add_root(target),
            }
        }
        let channel = self.read_row(peer, ChannelKey(self.shard)).unwrap_or_default();
        if sequence < channel.next_inbound_sequence {
            return;
        }
        for item in decode_items(&segment.payload).expect("stored segment is well-formed") {
            self.count_item(peer, item);
        }
    }

    fn count_queued_item(&mut self, FlowItemKey(_, peer, ..): FlowItemKey, item: Item) {
        let target = item.get_message().map(|message| message.target);
        item.iter_bodies().map(Identity::Body).chain(target).for_each(|held| self.add_root(held));
        self.count_item(peer, item);
    }

    /// `peer` has yet to apply `item`.
    fn count_item(&mut self, peer: ShardId, item: Item) {
        // A page's resolvers are counted below, wherever they are.
        let is_page = matches!(item, Item::Image(_));
        let slots =
            item.iter_slots().filter(|slot| !(is_page && matches!(slot, Identity::Resolver(_))));
        slots.for_each(|identity| self.add_root(*identity));
        match item {
            Item::Message(message) | Item::KeyedMessage(message, _) | Item::Spawn(message, _) => {
                message.reply.into_iter().for_each(|reply| self.graph.add_resolver(reply.promise));
            }
            Item::Image(page) => {
                let resolvers = page.rows.iter().flat_map(Row::list_resolvers);
                resolvers.for_each(|resolver| self.graph.add_resolver(resolver.promise));
            }
            Item::Receipt(promise) => {
                self.graph.add_fact(Node::Promise(peer, promise), Fact::HasReceipt)
            }
            Item::Settle(promise, Ok(value))
                if promise.shard == peer && self.may_be_old_receipt(promise, &value) =>
            {
                self.graph.add_fact(Node::Promise(peer, promise), Fact::HasReceipt);
            }
            Item::Settle(promise, _) if promise.shard == peer => self.graph.add_resolver(promise),
            Item::Rejections(page) => {
                page.promises.into_iter().for_each(|promise| self.graph.add_resolver(promise));
            }
            Item::Decrement(identity) => self.graph.add_identity_edge(None, peer, identity),
            _ => {}
        }
    }

    /// Format version 3 sent a receipt as the outcome `null` of a promise that a session has no name for.
    fn may_be_old_receipt(&self, promise: PromiseId, value: &Value<Identity>) -> bool {
        *value == Value::null()
            && (self.read_row(promise.shard, OrderingSwitchKey(())))
                .is_some_and(|switch| switch.is_older(promise.epoch))
            && (self.read_row(promise.shard, PromiseKey(promise)))
                .is_some_and(|row| row.creator.is_none())
    }

    fn check_usage(&mut self, UsageKey(holder): UsageKey, usage: Usage) {
        let recount = self.live_counts.remove(&holder).unwrap_or_default();
        if recount != usage.live && !self.is_in_transfer(holder) {
            let holder = self.get_sender(holder);
            self.mismatches.push(format!("{holder} has {:?}, but recount={recount:?}", usage.live));
        }
    }
}
