//! Builds the rows of the replacements from a [`Survey`].

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use vatwork_abi::{Outcome, Value};
use vatwork_types::{
    ComponentId, ShardId,
    inspect::DeadLetter,
    state::{Write, WriteSet},
};

use super::{
    create_loss_rejection,
    losses::Losses,
    moved::{Fate, RoutedComponent},
    survey::{Holding, SentBody, Survey},
};
use crate::{
    audit::moves::Transfer,
    channels::{MAX_SEGMENT_ITEM_COUNT, frame::Item},
    identity::{HolderId, Identity, Message, PromiseId, Sender},
    lifecycle::exit_records::ExitBits,
    moves::MoveSignal,
    ordering::{
        locations::{Location, LocationReport},
        reference_tree::registration::Registration,
    },
    promises::{cycles::WaitState, value_cycles::CycleSearch},
    references::{bodies::StoredBody, is_counted, residence::Residence},
    storage::{Key, MAX_PAGE_BYTES, decode, encode, rows::*, schema::*},
};

/// The holdings of one identity.
type Holdings = BTreeMap<ShardId, Holding>;

pub struct Replacements {
    /// The encoded rows of each lost shard.
    rows: BTreeMap<ShardId, BTreeMap<Vec<u8>, Vec<u8>>>,
    /// By lost shard and survivor.
    outboxes: BTreeMap<(ShardId, ShardId), Vec<Item>>,
    routed_components: BTreeMap<ComponentId, RoutedComponent>,
    /// The survivors that await each promise which stays pending in a replacement.
    subscribers: BTreeMap<PromiseId, Vec<ShardId>>,
    /// The lost shards' promises that stay pending, because a survivor holds the resolver.
    resolver_locations: BTreeMap<PromiseId, LocationReport>,
    known_outcomes: BTreeMap<PromiseId, Outcome<Identity>>,
}

impl Replacements {
    pub fn build(mut survey: Survey, lost_shards: &BTreeSet<ShardId>, unix_time_us: u64) -> Self {
        let rows = lost_shards.iter().map(|shard| (*shard, BTreeMap::new())).collect();
        let (outboxes, routed_components, subscribers) = Default::default();
        let (mut resolver_locations, known_outcomes) =
            (survey.surviving_resolvers, survey.known_outcomes);
        // One that waits for another promise may be in a cycle, whose probe is lost.
        resolver_locations.retain(|_, report| matches!(report.location, Location::HeldIn(_)));
        let mut replacements = Self {
            rows,
            outboxes,
            routed_components,
            subscribers,
            resolver_locations,
            known_outcomes,
        };
        for (component, routed) in survey.routed_components {
            replacements.add_routed_component(
                component,
                routed,
                survey.spawn_keys.remove(&component),
            );
        }
        for shard in lost_shards {
            let registration = Registration::new(survey.registration_round + 1);
            replacements.put_row(*shard, RegistrationKey(()), registration);
        }
        let create_settlement = |promise| Item::Settle(promise, Err(create_loss_rejection()));
        for promise in survey.orphaned_promises {
            replacements.send_item(promise.shard, create_settlement(promise));
        }
        for (promise, report) in survey.lost_reports {
            replacements.send_item(promise.shard, Item::Location(promise, report));
        }
        survey
            .epochs
            .keys()
            .for_each(|survivor| replacements.send_item(*survivor, Item::ProbesLost));
        for (promise, subscriber) in survey.subscriptions {
            match replacements.get_outcome(promise) {
                Some(outcome) => replacements.push_item(
                    promise.shard,
                    subscriber,
                    Item::Settle(promise, outcome),
                ),
                None => {
                    replacements.subscribers.entry(promise).or_default().push(subscriber);
                    survey.holdings.entry((Identity::Promise(promise), promise.shard)).or_default();
                }
            }
        }
        for (component, balance_bytes) in survey.charge_balances {
            replacements.balance_charges(component, balance_bytes);
        }
        for (source, survivor, body) in survey.received_bodies {
            replacements.push_item(source, survivor, Item::ReleaseBody(body));
        }
        for (source, survivor, component) in survey.accepted_offers {
            let cancellation = Item::Move(component, Box::new(MoveSignal::Cancellation));
            replacements.push_item(source, survivor, cancellation);
        }
        for ((shard, body), SentBody { sources, chunks }) in survey.sent_bodies {
            let stored_chunk_count = chunks.len() as u32;
            let row = StoredBody { sources, stored_chunk_count, ..StoredBody::default() };
            replacements.put_row(shard, BodyKey(body), row);
            for (index, chunk) in (0..).zip(chunks) {
                replacements.put_row(shard, BodyChunkKey(body, index), chunk);
            }
        }
        let mut holdings = survey.holdings.into_iter().peekable();
        while let Some(&((identity, _), _)) = holdings.peek() {
            let group = std::iter::from_fn(|| holdings.next_if(|(key, _)| key.0 == identity));
            replacements
                .balance_counts(identity, group.map(|(key, holding)| (key.1, holding)).collect());
        }
        for (counter, origin @ (shard, _)) in (0..).zip(survey.search_origins) {
            // No kernel allocates a search ID with `is_monitor`.
            let id = PromiseId { shard, is_monitor: true, epoch: unix_time_us, counter };
            replacements.send_item(shard, Item::CycleSearch(CycleSearch::new(id, origin)));
        }
        replacements.add_channels(&survey.channels, &survey.epochs);
        replacements
    }

    fn is_lost(&self, shard: ShardId) -> bool {
        self.rows.contains_key(&shard)
    }

    fn put_row<K: Key>(&mut self, shard: ShardId, key: K, row: K::Row) {
        self.rows.get_mut(&shard).expect("shard is lost").insert(key.to_bytes(), encode(&row));
    }

    /// Sends `item` from any replacement. Does nothing if `destination` is lost too.
    fn send_item(&mut self, destination: ShardId, item: Item) {
        if let Some(&source) = self.rows.keys().next().filter(|_| !self.is_lost(destination)) {
            self.push_item(source, destination, item);
        }
    }

    fn push_item(&mut self, source: ShardId, destination: ShardId, item: Item) {
        self.outboxes.entry((source, destination)).or_default().push(item);
    }

    fn add_routed_component(
        &mut self,
        component: ComponentId,
        routed: RoutedComponent,
        spawn_key: Option<String>,
    ) {
        let (home, holder) = (component.shard, HolderId::from_home(component));
        let create_item = |signal| Item::Move(component, Box::new(signal));
        if let Some(route) = routed.route {
            routed
                .routed_shards
                .iter()
                .for_each(|shard| self.put_row(*shard, RouteKey(component), route));
        }
        let is_hosted = matches!(routed.fate, Fate::Hosted { .. });
        if self.is_lost(home) && routed.route.is_some() {
            self.put_row(home, ResidenceKey(holder), Residence::new(!is_hosted));
        }
        match routed.fate {
            Fate::Hosted { host, exit, source } => {
                if let Some(source) = source {
                    self.push_item(source, host, create_item(MoveSignal::Handover));
                }
                if let Some(key) = spawn_key.filter(|_| self.is_lost(home)) {
                    self.put_row(home, KeyedSpawnKey(key.clone()), Some(holder));
                    self.put_row(home, SpawnKeyKey(holder), key);
                }
                if let Some((exit, rows)) = exit.zip(self.rows.get(&home)) {
                    let key = ExitBits::get_key(holder);
                    let mut bits: ExitBits =
                        rows.get(&key.to_bytes()).map(|row| decode(row)).unwrap_or_default();
                    bits.record_exit(holder, exit);
                    self.put_row(home, key, bits);
                }
            }
            Fate::PartlyExported(Transfer { source, destination }) => {
                let key = ResidenceKey(HolderId::from_component(destination, component));
                self.put_row(destination, key, Residence::new(true));
                self.put_row(destination, LostImageKey(component), source);
            }
            Fate::PartlyImported(Transfer { source, destination }) => {
                self.push_item(source, destination, create_item(MoveSignal::SourceLost));
            }
            // Each precedes its shard's registration, which the home would otherwise answer with a route to that shard.
            Fate::Lost if routed.is_routed_by_home => {
                routed
                    .lost_hosts
                    .iter()
                    .for_each(|shard| self.push_item(*shard, home, create_item(MoveSignal::Loss)));
            }
            Fate::Lost | Fate::Discarding => {}
        }
        if !is_hosted {
            routed
                .lost_hosts
                .iter()
                .for_each(|shard| self.put_row(*shard, LostComponentKey(component), ()));
        }
        self.routed_components.insert(component, routed);
    }

    fn find_fate(&self, component: ComponentId) -> Option<Fate> {
        self.routed_components.get(&component).map(|routed| routed.fate)
    }

    fn is_running_in_survivor(&self, component: ComponentId) -> bool {
        match self.find_fate(component) {
            Some(fate) => matches!(fate, Fate::Hosted { exit: None, .. }),
            None => !self.is_lost(component.shard),
        }
    }

    /// The outcome of a `promise` whose record is lost. It stays pending if a survivor has its resolver, or hosts the
    /// component that it monitors.
    fn get_outcome(&self, promise: PromiseId) -> Option<Outcome<Identity>> {
        let known_outcome = self.known_outcomes.get(&promise);
        if known_outcome.is_some() || self.resolver_locations.contains_key(&promise) {
            return known_outcome.cloned();
        }
        let monitored = promise
            .get_monitored()
            .and_then(|component| Some((component, self.find_fate(component)?)));
        let Some((component, Fate::Hosted { exit, .. })) = monitored else {
            return Some(Err(create_loss_rejection()));
        };
        let proof = if exit?.is_private {
            Identity::PrivateProof(component)
        } else {
            Identity::Proof(component)
        };
        Some(Ok(Value::from_slot(proof)))
    }

    /// Withdraws what the lost shards had charged, and expects the survivors to withdraw theirs.
    fn balance_charges(&mut self, sender: Sender, balance_bytes: i64) {
        let shard = match self.find_fate(sender.to_component()) {
            Some(Fate::Hosted { host, .. }) if !sender.holder.is_session() => host,
            _ => sender.shard,
        };
        let holder = sender.to_holder(shard);
        match (balance_bytes, self.is_lost(shard)) {
            (0, _) => {}
            (_, true) => self.put_row(
                shard,
                UsageKey(holder),
                Usage { queued_bytes: -balance_bytes, ..Usage::default() },
            ),
            (_, false) => self.send_item(shard, Item::Charge(holder, -balance_bytes)),
        }
    }

    /// Whether the replacement of `shard` has the record of `identity`, or needs no count of it.
    fn is_original(&self, shard: ShardId, identity: Identity) -> bool {
        let is_home = identity.get_shard() == Some(shard);
        match identity
            .get_component()
            .filter(|_| matches!(identity, Identity::Object(_)))
            .and_then(|owner| self.find_fate(owner))
        {
            Some(Fate::Hosted { .. }) => false,
            Some(Fate::PartlyExported(transfer)) => is_home || transfer.destination == shard,
            _ => is_home,
        }
    }

    /// A replacement keeps counting `identity` for the survivors that got it from the lost shard.
    /// Every other count that is kept for a lost shard ends.
    fn balance_counts(&mut self, identity: Identity, mut holdings: Holdings) {
        let owner = identity.get_shard().expect("a counted identity has a shard");
        let mut parent = match self.is_lost(owner) && self.is_original(owner, identity) {
            true => Some(owner),
            false => self.find_parent(&holdings),
        };
        let lost_holders = holdings
            .keys()
            .filter(|shard| self.is_lost(**shard) && !self.is_original(**shard, identity));
        for shard in Vec::from_iter(lost_holders.copied()) {
            if let Some(parent) = parent {
                holdings.entry(parent).or_default().balance -= 1;
            }
            holdings.entry(shard).or_default().parent = parent.replace(shard);
        }
        for (shard, holding) in holdings {
            match self.is_lost(shard) {
                true => self.put_holding(shard, identity, holding),
                false => (0..holding.balance)
                    .for_each(|_| self.send_item(shard, Item::Decrement(identity))),
            }
        }
    }

    /// A survivor that keeps a count for a lost shard, and whose own count depends on none. There is
    /// one unless the identity needs no counts any more.
    fn find_parent(&self, holdings: &Holdings) -> Option<ShardId> {
        let candidates = holdings.iter().filter(|(_, holding)| holding.balance > 0);
        candidates.map(|(shard, _)| *shard).find(|shard| {
            let ancestors =
                std::iter::successors(Some(*shard), |shard| holdings.get(shard)?.parent);
            !ancestors.take(holdings.len()).any(|ancestor| self.is_lost(ancestor))
        })
    }

    fn put_holding(
        &mut self,
        shard: ShardId,
        identity: Identity,
        Holding { balance, parent }: Holding,
    ) {
        let (reference_count, exported_count) = (balance.unsigned_abs(), balance.unsigned_abs());
        match identity {
            Identity::Promise(promise) => {
                let mut row =
                    Promise { reference_count, exported_count, parent, ..Promise::default() };
                if promise.shard == shard {
                    row.outcome = self.get_outcome(promise);
                    let report =
                        self.resolver_locations.get(&promise).filter(|_| row.outcome.is_none());
                    row.wait_state = report.map(|report| WaitState::new(promise, Some(*report)));
                    for subscriber in self
                        .subscribers
                        .remove(&promise)
                        .into_iter()
                        .flatten()
                        .map(Subscriber::Shard)
                    {
                        row.reference_count += 1;
                        match push_index(&mut row.subscribers) {
                            0 => row.first_subscriber = Some(subscriber),
                            index => self.put_row(shard, SubscriberKey(promise, index), subscriber),
                        }
                    }
                }
                self.put_row(shard, PromiseKey(promise), row);
            }
            Identity::Object(object) if !self.is_original(shard, identity) => {
                let parent = parent.unwrap_or(shard);
                self.put_row(
                    shard,
                    RemoteObjectKey(object),
                    RemoteObject { reference_count, exported_count, parent },
                );
            }
            _ => {}
        }
    }

    /// The dead letters come first, under unused keys. One chunk then deletes every other row but those
    /// of the tables that stay, and counts them. So after any prefix of the chunks, another attempt finds each message once.
    pub fn take_chunks(
        &mut self,
        shard: ShardId,
        losses: Losses,
        unix_time_us: u64,
    ) -> Vec<WriteSet> {
        let Losses { messages, keys, stale_header, last_dead_letter_sequence, .. } = losses;
        let (holder, first_sequence) = (HolderId::KERNEL, last_dead_letter_sequence + 1);
        let sequences = first_sequence..first_sequence + messages.len() as u64;
        let mut letters = BTreeMap::new();
        for (sequence, (message, cause)) in sequences.clone().zip(messages) {
            let (trace, entry_point) = (message.trace.id, message.method.clone());
            let summary = DeadLetter { sequence, unix_time_us, trace, entry_point, cause };
            let event = Event::Message(self.detach_message(shard, message));
            let letter = encode(&StoredDeadLetter { summary, event });
            letters.insert(DeadLetterKey(holder, sequence).to_bytes(), Some(letter));
        }
        self.put_row(shard, ComponentKey(holder), Component::create_kernel_row());
        let mut chunks = split_into_chunks(&letters);
        chunks.push(create_deletion_chunk(stale_header, sequences));
        for (client, account) in keys.accounts {
            self.put_row(shard, ClientAccountKey(client), account);
        }
        let mut edits = keys.edits;
        let usage = Some(encode(&Usage::default()));
        edits.extend(keys.sessions.into_keys().map(|id| (UsageKey(id).to_bytes(), usage.clone())));
        let rows = std::mem::take(self.rows.get_mut(&shard).expect("shard is lost"));
        edits.extend(rows.into_iter().map(|(key, value)| (key, Some(value))));
        chunks.extend(split_into_chunks(&edits));
        chunks
    }

    /// Returns a copy that holds no count. It can be redelivered if it is for the root of a
    /// survivor's component, and has no references but roots.
    fn detach_message(&self, shard: ShardId, message: Message) -> Box<Message> {
        let is_root = |slot: &Identity| matches!(slot, Identity::Object(_)) && !is_counted(slot);
        let is_intact = is_root(&message.target)
            && message
                .target
                .get_component()
                .is_some_and(|owner| self.is_running_in_survivor(owner))
            && message.arguments.slots.iter().all(is_root);
        let intact_parts = is_intact.then(|| (message.target, message.arguments.slots.clone()));
        let mut copy = message.remove_references(shard);
        if let Some(parts) = intact_parts {
            (copy.target, copy.arguments.slots) = parts;
        }
        copy
    }

    /// Each channel continues where the survivor's end of it is.
    fn add_channels(
        &mut self,
        survivor_channels: &BTreeMap<(ShardId, ShardId), Channel>,
        survivor_epochs: &BTreeMap<ShardId, u32>,
    ) {
        let mut outboxes = std::mem::take(&mut self.outboxes);
        for &(survivor, shard) in survivor_channels.keys().filter(|(_, peer)| self.is_lost(*peer)) {
            outboxes.entry((shard, survivor)).or_default();
        }
        for ((shard, survivor), items) in outboxes {
            let other_end = survivor_channels.get(&(survivor, shard)).cloned().unwrap_or_default();
            let mut outbox = other_end.next_inbound_sequence..other_end.next_inbound_sequence;
            for items in items.chunks(MAX_SEGMENT_ITEM_COUNT as usize) {
                let payload = items.iter().flat_map(encode).collect();
                let summary =
                    SegmentSummary { item_count: items.len() as u64, ..Default::default() };
                self.put_row(
                    shard,
                    SegmentKey(survivor, push_index(&mut outbox)),
                    Segment { payload, summary },
                );
            }
            let (outbox_item_count, next_inbound_sequence) =
                (items.len() as u64, other_end.outbox.end);
            let peer_epoch = survivor_epochs.get(&survivor).copied().unwrap_or(0);
            let channel = Channel { outbox, outbox_item_count, next_inbound_sequence, peer_epoch };
            self.put_row(shard, ChannelKey(survivor), channel);
        }
    }
}

/// Keeps only the kernel's dead letters with `sequences`, the tables that [stay](ReplacementClass), the epoch, and the count by which the kernel
/// knows that it must compare its channels.
fn create_deletion_chunk(stale_header: ShardHeader, sequences: Range<u64>) -> WriteSet {
    let (settlements, garbage) = Default::default();
    let (schema_version, origin) = (SCHEMA_VERSION, ShardOrigin::UnverifiedReplacement);
    let header = ShardHeader { schema_version, settlements, garbage, origin, ..stale_header };
    let usage = Usage {
        dead_letter_count: sequences.end - sequences.start,
        last_dead_letter_sequence: sequences.end - 1,
        ..Usage::default()
    };
    let encode_key = |sequence| DeadLetterKey(HolderId::KERNEL, sequence).to_bytes();
    let mut chunk = WriteSet::default();
    chunk.push(Write::DeleteRange { start: &[], end: &encode_key(sequences.start) });
    let mut start = encode_key(sequences.end);
    let tables = TABLES.iter().filter(|table| table.replacement_class != ReplacementClass::Deleted);
    for tag in BTreeSet::from_iter(tables.map(|table| table.tag)) {
        chunk.push(Write::DeleteRange { start: &start, end: &[tag] });
        start = vec![tag + 1];
    }
    chunk.push(Write::DeleteRange { start: &start, end: &[u8::MAX] });
    chunk.push(Write::Put { key: &HeaderKey(()).to_bytes(), value: &encode(&header) });
    chunk.push(Write::Put { key: &UsageKey(HolderId::KERNEL).to_bytes(), value: &encode(&usage) });
    chunk
}

/// A value of `None` deletes its row.
fn split_into_chunks(rows: &BTreeMap<Vec<u8>, Option<Vec<u8>>>) -> Vec<WriteSet> {
    let mut chunks = Vec::<WriteSet>::new();
    for (key, value) in rows {
        let mut chunk =
            chunks.pop_if(|chunk| chunk.as_bytes().len() < MAX_PAGE_BYTES).unwrap_or_default();
        chunk.push(value.as_ref().map_or(Write::Delete { key }, |value| Write::Put { key, value }));
        chunks.push(chunk);
    }
    chunks
}
