//! Builds the rows of the replacements from a [`Survey`].

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use vatwork_types::{
    ShardId,
    inspect::DeadLetter,
    state::{Write, WriteSet},
};

use super::{
    create_loss_rejection,
    keys::SESSION_TABLES,
    losses::Losses,
    survey::{Holding, SentBody, Survey},
};
use crate::{
    channels::{MAX_SEGMENT_ITEM_COUNT, frame::Item},
    identity::{HolderId, Identity, Message, PromiseId, Sender},
    location::get_location,
    ordering::reference_tree::registration::Registration,
    promises::value_cycles::CycleSearch,
    references::{bodies::StoredBody, is_counted},
    storage::{Key, MAX_PAGE_BYTES, encode, rows::*, schema::*},
};

/// The holdings of one identity.
type Holdings = BTreeMap<ShardId, Holding>;

pub struct Replacements {
    /// The encoded rows of each lost shard.
    rows: BTreeMap<ShardId, BTreeMap<Vec<u8>, Vec<u8>>>,
    /// By lost shard and survivor.
    outboxes: BTreeMap<(ShardId, ShardId), Vec<Item>>,
}

impl Replacements {
    pub fn build(survey: Survey, lost_shards: &BTreeSet<ShardId>, unix_time_us: u64) -> Self {
        let rows = lost_shards.iter().map(|shard| (*shard, BTreeMap::new())).collect();
        let mut replacements = Self { rows, outboxes: BTreeMap::new() };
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
            replacements
                .outboxes
                .entry((promise.shard, subscriber))
                .or_default()
                .push(create_settlement(promise));
        }
        for (component, balance_bytes) in survey.charge_balances {
            replacements.balance_charges(component, balance_bytes);
        }
        for (source, survivor, body) in survey.received_bodies {
            replacements
                .outboxes
                .entry((source, survivor))
                .or_default()
                .push(Item::ReleaseBody(body));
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
            self.outboxes.entry((source, destination)).or_default().push(item);
        }
    }

    /// Withdraws what the lost shards had charged, and expects the survivors to withdraw theirs.
    fn balance_charges(&mut self, Sender { shard, holder }: Sender, balance_bytes: i64) {
        if balance_bytes < 0 && self.is_lost(shard) {
            let usage = Usage { queued_bytes: -balance_bytes, ..Usage::default() };
            self.put_row(shard, UsageKey(holder), usage);
        } else if balance_bytes > 0 {
            self.send_item(shard, Item::Charge(holder, -balance_bytes));
        }
    }

    /// A replacement keeps counting `identity` for the survivors that got it from the lost shard.
    /// Every other count that is kept for a lost shard ends.
    fn balance_counts(&mut self, identity: Identity, mut holdings: Holdings) {
        let owner = identity.get_shard().expect("a counted identity has a shard");
        let mut parent = match self.is_lost(owner) {
            true => Some(owner),
            false => self.find_parent(&holdings),
        };
        let lost_holders =
            holdings.keys().filter(|shard| self.is_lost(**shard) && **shard != owner);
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
                let outcome = (promise.shard == shard).then(|| Err(create_loss_rejection()));
                let row = Promise {
                    reference_count,
                    exported_count,
                    parent,
                    outcome,
                    ..Promise::default()
                };
                self.put_row(shard, PromiseKey(promise), row);
            }
            // The objects of a lost component are not counted in its own shard.
            Identity::Object(object) if get_location(object.owner) != shard => {
                let parent = parent.unwrap_or(get_location(object.owner));
                self.put_row(
                    shard,
                    RemoteObjectKey(object),
                    RemoteObject { reference_count, exported_count, parent },
                );
            }
            _ => {}
        }
    }

    /// The dead letters come first, under unused keys. One chunk then deletes every other row but the
    /// sessions', and counts them. So after any prefix of the chunks, another attempt finds each message once.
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
                .is_some_and(|owner| !self.is_lost(get_location(owner)))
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

/// Keeps only the kernel's dead letters with `sequences`, the session tables, the epoch, and the count by which the kernel
/// knows that it must compare its channels.
fn create_deletion_chunk(stale_header: ShardHeader, sequences: Range<u64>) -> WriteSet {
    let (settlements, garbage, admin_records) = Default::default();
    let (schema_version, origin) = (SCHEMA_VERSION, ShardOrigin::UnverifiedReplacement);
    let header =
        ShardHeader { schema_version, settlements, garbage, admin_records, origin, ..stale_header };
    let usage = Usage {
        dead_letter_count: sequences.end - sequences.start,
        last_dead_letter_sequence: sequences.end - 1,
        ..Usage::default()
    };
    let encode_key = |sequence| DeadLetterKey(HolderId::KERNEL, sequence).to_bytes();
    let mut chunk = WriteSet::default();
    chunk.push(Write::DeleteRange { start: &[], end: &encode_key(sequences.start) });
    let mut start = encode_key(sequences.end);
    const { assert!(DeadLetterKey::TAG < SESSION_TABLES[0]) };
    for tag in SESSION_TABLES {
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
