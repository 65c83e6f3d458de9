//! Finds what the surviving shards' rows expect of the lost ones.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use vatwork_abi::Outcome;
use vatwork_types::{ComponentId, ShardId, state::StateReader};

use super::moved::RoutedComponent;
use crate::{
    audit::{
        Readers,
        locations::{MisplacedResolver, visit_misplaced_resolvers},
        moves::MoveIndex,
        read_row, visit_rows,
    },
    channels::frame::{Item, decode_items},
    identity::{Identity, Message, ObjectId, PromiseId, Sender, iter_outcome_slots},
    moves::image::Row,
    ordering::locations::{Location, LocationReport},
    quota::get_reported_bytes,
    references::{
        bodies::{BodyId, inline_body},
        is_counted,
    },
    storage::{rows::Channel, schema::*},
};

/// One shard's part in the indirect counting of one identity.
#[derive(Clone, Copy, Default)]
pub struct Holding {
    /// The shard's exported counts, minus those that survivors account for. A survivor keeps the
    /// remainder for lost shards. For a lost shard it is negative.
    pub balance: i64,
    pub parent: Option<ShardId>,
}

#[derive(Default)]
pub struct Survey {
    /// By shard and peer.
    pub channels: BTreeMap<(ShardId, ShardId), Channel>,
    /// The sequence number of each survivor's last epoch that can have sent a segment.
    pub epochs: BTreeMap<ShardId, u32>,
    /// The latest round in which a survivor has built its reference trees.
    pub registration_round: u64,
    pub routed_components: BTreeMap<ComponentId, RoutedComponent>,
    pub holdings: BTreeMap<(Identity, ShardId), Holding>,
    /// Each component's `queued_bytes`, minus what the survivors have reported.
    pub charge_balances: BTreeMap<Sender, i64>,
    /// Promises whose resolver was in a lost shard, or on its way to one.
    pub orphaned_promises: Vec<PromiseId>,
    /// The promise of each resolver in a segment that a lost shard has not acknowledged.
    pub skipped_resolvers: Vec<PromiseId>,
    /// The locations of the resolvers in survivors whose last report was lost.
    pub lost_reports: Vec<(PromiseId, LocationReport)>,
    /// The resolvers that survivors have of the lost shards' promises.
    pub surviving_resolvers: BTreeMap<PromiseId, LocationReport>,
    /// The outcomes without references that survivors have sent or received for the lost shards' promises.
    pub known_outcomes: BTreeMap<PromiseId, Outcome<Identity>>,
    /// The key of each spawn of a component in a survivor, at least if its home is lost.
    pub spawn_keys: BTreeMap<ComponentId, String>,
    /// The proxies that await an outcome from a lost shard.
    pub subscriptions: Vec<(PromiseId, ShardId)>,
    /// The rows whose search for a cycle may have been in a lost shard.
    pub search_origins: Vec<(ShardId, PromiseId)>,
    /// The messages that each lost shard has not acknowledged.
    pub unacknowledged_messages: BTreeMap<ShardId, Vec<Message>>,
    /// By lost shard and survivor, the bodies that the survivor keeps until it is told to release them.
    pub received_bodies: Vec<(ShardId, ShardId, BodyId)>,
    /// By lost shard and survivor, the moves that the survivor has accepted and still expects.
    pub accepted_offers: Vec<(ShardId, ShardId, ComponentId)>,
    /// By lost shard, the bodies whose chunks the survivors will not send again.
    pub sent_bodies: BTreeMap<(ShardId, BodyId), SentBody>,
}

#[derive(Default)]
pub struct SentBody {
    pub sources: BTreeSet<ShardId>,
    pub chunks: Vec<Bytes>,
}

impl Survey {
    pub fn read_survivors(
        readers: &Readers,
        moves: &MoveIndex,
        lost_shards: &BTreeSet<ShardId>,
    ) -> Self {
        let mut survey = Self::default();
        for (&shard, &reader) in readers {
            visit_rows(reader, |ChannelKey(peer), row| {
                survey.channels.extend([((shard, peer), row)])
            });
            visit_rows(reader, |_: HeaderKey, row| {
                survey.epochs.extend([(shard, row.epoch as u32)])
            });
            visit_rows(reader, |_: ConfirmedEpochKey, row| survey.epochs.extend([(shard, row)]));
            visit_rows(reader, |_: RegistrationKey, row| {
                survey.registration_round = survey.registration_round.max(row.round)
            });
            visit_rows(reader, |SpawnKeyKey(holder), key| {
                let component = holder.to_component(shard);
                survey
                    .spawn_keys
                    .extend(lost_shards.contains(&component.shard).then_some((component, key)));
            });
            survey.read_counts(shard, reader, lost_shards);
            survey.read_charges(shard, reader);
            survey.read_transfers(shard, reader, lost_shards);
            visit_rows(reader, |AcceptedOfferKey(source, component), ()| {
                if lost_shards.contains(&source) {
                    survey.accepted_offers.push((source, shard, component));
                }
            });
        }
        survey.subscriptions.retain(|(promise, _)| lost_shards.contains(&promise.shard));
        for (&shard, &reader) in readers {
            visit_rows(reader, |SegmentKey(peer, sequence), segment| {
                let cursor =
                    survey.channels.get(&(peer, shard)).map_or(0, |row| row.next_inbound_sequence);
                for item in decode_items(&segment.payload).expect("stored segment is well-formed") {
                    if lost_shards.contains(&peer) {
                        survey.add_undeliverable_item(peer, item, reader);
                    } else if sequence >= cursor {
                        survey.add_item_in_transit(shard, peer, &item);
                    }
                }
            });
        }
        visit_misplaced_resolvers(
            readers,
            moves,
            |MisplacedResolver { resolver, actual, .. }| {
                let (promise, report) =
                    (resolver.promise, LocationReport::from_stored(resolver, actual));
                if !lost_shards.contains(&promise.shard) {
                    survey.lost_reports.push((promise, report));
                } else if !matches!(actual, Location::HeldIn(shard) if lost_shards.contains(&shard))
                {
                    survey.surviving_resolvers.insert(promise, report);
                }
            },
        );
        survey
    }

    fn add_balance(&mut self, identity: Identity, shard: ShardId, delta: i64) {
        self.holdings.entry((identity, shard)).or_default().balance += delta;
    }

    fn add_holding(
        &mut self,
        identity: Identity,
        shard: ShardId,
        exported_count: u64,
        parent: Option<ShardId>,
    ) {
        // A row that has exported nothing is not the parent of any other.
        if exported_count > 0 {
            let holding = self.holdings.entry((identity, shard)).or_default();
            *holding = Holding { balance: holding.balance + exported_count as i64, parent };
        }
        if let Some(parent) = parent {
            self.add_balance(identity, parent, -1);
        }
    }

    fn add_known_outcome(&mut self, promise: PromiseId, outcome: &Outcome<Identity>) {
        if !promise.is_monitor && iter_outcome_slots(outcome).next().is_none() {
            self.known_outcomes.insert(promise, outcome.clone());
        }
    }

    fn read_counts(
        &mut self,
        shard: ShardId,
        reader: &dyn StateReader,
        lost_shards: &BTreeSet<ShardId>,
    ) {
        visit_rows(reader, |EntryKey(holder, name), row| {
            let object = ObjectId { owner: holder.to_component(shard), name };
            self.add_holding(Identity::Object(object), shard, row.exported_count, None);
        });
        visit_rows(reader, |RemoteObjectKey(object), row| {
            let parent = Some(row.parent).filter(|parent| *parent != shard);
            self.add_holding(Identity::Object(object), shard, row.exported_count, parent);
        });
        visit_rows(reader, |PromiseKey(promise), row| {
            self.add_holding(Identity::Promise(promise), shard, row.exported_count, row.parent);
            self.search_origins.extend(row.may_need_cycle_search().then_some((shard, promise)));
            self.subscriptions.extend(row.is_subscribed.then_some((promise, shard)));
            if let Some(outcome) = row.outcome.filter(|_| lost_shards.contains(&promise.shard)) {
                self.add_known_outcome(promise, &outcome);
            }
        });
        // A queued decrement will be sent, even to a replacement. Other items have only local counts.
        visit_rows(reader, |FlowItemKey(_, peer, ..), item| {
            if let Item::Decrement(identity) = item {
                self.add_balance(identity, peer, -1);
            }
        });
    }

    fn add_charge_balance(&mut self, component: Sender, delta_bytes: i64) {
        if delta_bytes != 0 {
            *self.charge_balances.entry(component).or_default() += delta_bytes;
        }
    }

    fn read_charges(&mut self, shard: ShardId, reader: &dyn StateReader) {
        visit_rows(reader, |UsageKey(holder), usage| {
            self.add_charge_balance(Sender::new(shard, holder), usage.queued_bytes);
        });
        visit_rows(reader, |ChargeKey(sender), bytes| {
            self.add_charge_balance(sender, -get_reported_bytes(sender.holder, bytes))
        });
    }

    fn read_transfers(
        &mut self,
        shard: ShardId,
        reader: &dyn StateReader,
        lost_shards: &BTreeSet<ShardId>,
    ) {
        visit_rows(reader, |BodyKey(body), row| {
            let sources = row.sources.intersection(lost_shards);
            self.received_bodies.extend(sources.map(|source| (*source, shard, body)));
        });
        visit_rows(reader, |BodyTransferKey(body, peer), chunk_count| {
            if lost_shards.contains(&peer) {
                let SentBody { sources, chunks } =
                    self.sent_bodies.entry((peer, body)).or_default();
                sources.insert(shard);
                let indexes = chunks.len() as u32..chunk_count;
                chunks.extend(indexes.map(|index| {
                    read_row(reader, BodyChunkKey(body, index)).expect("sent body is complete")
                }));
            }
        });
    }

    fn add_item_in_transit(&mut self, source: ShardId, destination: ShardId, item: &Item) {
        for slot in item.iter_slots().filter(|slot| is_counted(slot)) {
            self.add_balance(*slot, source, -1);
        }
        if let Item::Decrement(identity) = *item {
            self.add_balance(identity, destination, -1);
        }
        if let Item::Image(page) = item {
            for row in &page.rows {
                if let Row::Entry(name, entry) = row {
                    let object = Identity::Object(ObjectId { owner: page.component, name: *name });
                    self.add_holding(object, destination, entry.exported_count, None);
                } else if let Row::Header(header) = row {
                    self.spawn_keys
                        .extend(header.spawn_key.clone().map(|key| (page.component, key)));
                }
            }
        }
        if let Some((sender, bytes)) = item.find_queued_bytes(source, destination) {
            self.add_charge_balance(sender, bytes);
        }
    }

    /// The lost shard may or may not have received `item`, so its replacement skips it.
    fn add_undeliverable_item(
        &mut self,
        lost_shard: ShardId,
        item: Item,
        reader: &dyn StateReader,
    ) {
        if let Item::Settle(promise, outcome) = &item
            && promise.shard == lost_shard
        {
            self.add_known_outcome(*promise, outcome);
        }
        let resolvers = match &item {
            Item::Image(page) => page.rows.iter().flat_map(Row::list_resolvers).collect(),
            _ => Vec::from_iter(item.get_message().into_iter().flat_map(Message::iter_resolvers)),
        };
        self.skipped_resolvers.extend(resolvers.iter().map(|resolver| resolver.promise));
        for mut message in item.list_messages().into_iter().filter(Message::is_one_way) {
            inline_body(&mut message.arguments, |key| read_row(reader, key));
            self.unacknowledged_messages.entry(lost_shard).or_default().push(message);
        }
    }
}

impl Item {
    /// Includes those in the page of an image.
    pub(super) fn list_messages(&self) -> Vec<Message> {
        match self {
            Self::Image(page) => page.rows.iter().filter_map(Row::get_message).cloned().collect(),
            _ => Vec::from_iter(self.get_message().cloned()),
        }
    }
}
