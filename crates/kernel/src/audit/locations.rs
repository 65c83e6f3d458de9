//! Checks that each resolver is where the [location](crate::ordering::locations) in its record leads.

use std::ops::ControlFlow;

use rustc_hash::FxHashMap;
use vatwork_types::{ShardId, state::StateReader};

use super::{Readers, moves::MoveIndex, read_row, visit_items_in_transit, visit_rows};
use crate::{
    channels::frame::Item,
    identity::{HolderId, Message, PromiseId, Resolver},
    moves::image::Row,
    ordering::locations::{Location, LocationReport},
    storage::{
        KeyRange, decode,
        rows::{Event, Referent, Subscriber, Watcher},
        schema::*,
    },
};

pub struct MisplacedResolver {
    pub resolver: Resolver,
    pub actual: Location,
    /// `None` if the resolver has not been reported since the switch from format version 3, or if its record's
    /// shard is not among the readers.
    pub recorded: Option<Location>,
}

/// What stores a resolver, which decides the locations that lead to it.
#[derive(Clone, Copy)]
enum Container {
    Entry(ShardId, HolderId),
    /// A message to a fulfilled promise is reported only when that forwards it.
    Backlog,
    Other,
}

struct LocationAuditor<'a, F> {
    readers: &'a Readers<'a>,
    moves: &'a MoveIndex,
    /// The latest report of each promise that its record has yet to receive.
    reports_in_transit: FxHashMap<PromiseId, LocationReport>,
    visit: F,
}

/// Visits each resolver in `readers` whose record does not lead to it, or belongs to another shard.
pub fn visit_misplaced_resolvers(
    readers: &Readers,
    moves: &MoveIndex,
    visit: impl FnMut(MisplacedResolver),
) {
    let mut reports_in_transit = FxHashMap::default();
    visit_items_in_transit(readers, |_, _, item| {
        if let Item::Location(promise, report) = item
            && reports_in_transit.get(&promise).is_none_or(|known| report.supersedes(*known))
        {
            reports_in_transit.insert(promise, report);
        }
    });
    let mut auditor = LocationAuditor { readers, moves, reports_in_transit, visit };
    visit_items_in_transit(readers, |_, peer, item| auditor.check_item(peer, &item));
    for (shard, reader) in readers {
        auditor.check_shard(*shard, *reader);
    }
}

impl<F: FnMut(MisplacedResolver)> LocationAuditor<'_, F> {
    fn check_shard(&mut self, shard: ShardId, reader: &dyn StateReader) {
        let here = Location::HeldIn(shard);
        visit_rows(reader, |EntryKey(holder, _), entry| {
            if let Referent::Resolver(held) = entry.referent {
                self.check_resolver(held.resolver, here, Container::Entry(shard, holder));
            }
        });
        visit_rows(reader, |_: EventKey, event| match event {
            Event::Message(message) => self.check_message(&message, here, Container::Other),
            Event::Migration(migration) if let Some(reply) = migration.reply => {
                self.check_resolver(reply, here, Container::Other);
            }
            _ => {}
        });
        visit_rows(reader, |_: HeldMessageKey, message| {
            self.check_message(&message, here, Container::Other)
        });
        visit_rows(reader, |FlowItemKey(_, peer, ..), item| self.check_item(peer, &item));
        visit_rows(reader, |PipelinedKey(promise, _), message| {
            match read_row(reader, PromiseKey(promise)).and_then(|row| row.outcome) {
                Some(Ok(_)) => self.check_message(&message, here, Container::Backlog),
                _ => self.check_message(&message, Location::WaitsFor(promise), Container::Other),
            }
        });
        visit_rows(reader, |PromiseKey(promise), row| {
            self.check_subscriber(promise, row.first_subscriber)
        });
        visit_rows(reader, |SubscriberKey(promise, _), row| {
            self.check_subscriber(promise, Some(row))
        });
    }

    fn check_subscriber(&mut self, promise: PromiseId, subscriber: Option<Subscriber>) {
        if let Some(resolver) = subscriber.as_ref().and_then(Subscriber::get_resolver) {
            self.check_resolver(resolver, Location::WaitsFor(promise), Container::Other);
        }
    }

    fn check_item(&mut self, peer: ShardId, item: &Item) {
        if let Some(message) = item.get_message() {
            self.check_message(message, Location::HeldIn(peer), Container::Other);
        }
        let Item::Image(page) = item else { return };
        let holder = HolderId::from_component(peer, page.component);
        for row in &page.rows {
            let (actual, container) = match row {
                Row::Entry(..) => (Location::HeldIn(peer), Container::Entry(peer, holder)),
                Row::Follower(promise, _) => (Location::WaitsFor(*promise), Container::Other),
                Row::PipelinedMessage(_) => (Location::HeldIn(peer), Container::Backlog),
                _ => (Location::HeldIn(peer), Container::Other),
            };
            row.list_resolvers()
                .into_iter()
                .for_each(|resolver| self.check_resolver(resolver, actual, container));
        }
    }

    fn check_message(&mut self, message: &Message, actual: Location, container: Container) {
        message
            .iter_resolvers()
            .for_each(|resolver| self.check_resolver(resolver, actual, container));
    }

    /// Whether `holder` in `shard` watches `attempt`, as a retried call does. That cannot be checked during its transfer.
    fn may_await_attempt(&self, shard: ShardId, holder: HolderId, attempt: PromiseId) -> bool {
        let component = holder.to_component(shard);
        if holder.is_session() {
            return false;
        } else if self.moves.find_transfer(component).is_some() {
            return true;
        }
        let reader = self.readers[&shard];
        let subscriber = read_row(reader, PromiseKey(attempt)).and_then(|row| row.first_subscriber);
        let mut is_watched =
            matches!(subscriber, Some(Subscriber::Watcher(watcher, _)) if watcher == holder);
        // A move subscribes a watcher anew, so it need not be the first subscriber.
        if !is_watched && self.moves.components.contains_key(&component) {
            let range = KeyRange::from_prefix::<WatcherKey>(holder);
            reader.scan(&range.start, &range.end, &mut |_, value| {
                is_watched = decode::<Watcher>(value)
                    .subscriptions
                    .iter()
                    .any(|link| link.promise == attempt);
                if is_watched { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            });
        }
        is_watched
    }

    fn check_resolver(&mut self, resolver: Resolver, actual: Location, container: Container) {
        let promise = resolver.promise;
        let Some(&reader) = self.readers.get(&promise.shard) else {
            return (self.visit)(MisplacedResolver { resolver, actual, recorded: None });
        };
        let row = resolver.may_have_followers().then(|| read_row(reader, PromiseKey(promise)));
        let Some(row) = row.flatten().filter(|row| row.outcome.is_none()) else { return };
        let (stored, in_transit) =
            (row.get_location_report(), self.reports_in_transit.get(&promise));
        let later =
            in_transit.filter(|report| stored.is_none_or(|stored| report.supersedes(stored)));
        let implied = row.get_implied_location(promise);
        let recorded = match later.copied().or(stored) {
            Some(report) => report.get_reliable_location(),
            None => read_row(reader, OrderingSwitchKey(()))
                .is_none_or(|switch| !switch.is_older(promise.epoch))
                .then_some(implied),
        };
        let is_correct = match (recorded, container) {
            (Some(location), _) if location == actual => true,
            (Some(Location::WaitsFor(attempt)), Container::Entry(shard, holder)) => {
                self.may_await_attempt(shard, holder, attempt)
            }
            (Some(location), Container::Backlog) => {
                location == implied || matches!(location, Location::WaitsFor(_))
            }
            _ => false,
        };
        if !is_correct {
            (self.visit)(MisplacedResolver { resolver, actual, recorded });
        }
    }
}
