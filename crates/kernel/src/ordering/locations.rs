//! Tells the record of each unsettled promise where its resolver is.
//!
//! Invariant: the resolver is at the record's location or on its way there, or else the shard that had it there has
//! sent a later report. A shard reports when it sends a resolver to another shard, stores it behind a promise, or
//! forwards a pipelined call. A record without a report implies the home of its callee, or else its own, so an
//! ordinary call stores and sends nothing.

use serde::{Deserialize, Serialize};
use vatwork_types::ShardId;

use crate::{
    Kernel,
    channels::frame::Item,
    identity::{Identity, Message, PromiseId, Resolver},
    storage::{rows::Promise, schema::PromiseKey},
};

/// Set in each sequence, except in those of format version 3, which reported only some of a resolver's moves.
const COMPLETE_FLAG: u32 = 1 << 31;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "PromiseId", into = "PromiseId")]
pub enum Location {
    /// A component or a queued message of this shard has the resolver.
    HeldIn(ShardId),
    /// The resolver follows this promise, or is in a message to it, or this is the current attempt of its retried
    /// call. It holds no count.
    WaitsFor(PromiseId),
}

/// No promise has the epoch 0, so the encoding of format version 3 has room for `HeldIn`.
impl From<PromiseId> for Location {
    fn from(promise: PromiseId) -> Self {
        match promise {
            PromiseId { shard, is_monitor: false, epoch: 0, .. } => Self::HeldIn(shard),
            _ => Self::WaitsFor(promise),
        }
    }
}

impl From<Location> for PromiseId {
    fn from(location: Location) -> Self {
        match location {
            Location::HeldIn(shard) => Self { shard, is_monitor: false, epoch: 0, counter: 0 },
            Location::WaitsFor(promise) => promise,
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LocationReport {
    pub location: Location,
    /// Orders the reports of different shards.
    sequence: u32,
}

impl LocationReport {
    /// For a resolver whose `wait_count` includes this report.
    fn from_moved(resolver: Resolver, location: Location) -> Self {
        Self { location, sequence: COMPLETE_FLAG | resolver.wait_count << 1 }
    }

    /// For a resolver that is not rewritten. It lies between the reports of its last move and its next one.
    pub fn from_stored(resolver: Resolver, location: Location) -> Self {
        Self { location, sequence: Self::from_moved(resolver, location).sequence | 1 }
    }

    /// Whether this report replaces `earlier`, which has arrived before it.
    pub fn supersedes(self, earlier: Self) -> bool {
        earlier.sequence <= self.sequence
    }

    /// `None` for a report of format version 3, which can be outdated.
    pub fn get_reliable_location(self) -> Option<Location> {
        (self.sequence & COMPLETE_FLAG != 0).then_some(self.location)
    }
}

impl Promise {
    pub fn get_location_report(&self) -> Option<LocationReport> {
        self.wait_state.as_ref()?.get_report()
    }

    /// The location of this record of `promise` until its first report.
    pub fn get_implied_location(&self, promise: PromiseId) -> Location {
        Location::HeldIn(self.callee.map_or(promise.shard, |callee| callee.shard))
    }
}

impl Kernel {
    /// Reports that `resolver` is about to move to `location`.
    pub(crate) fn report_location(&mut self, resolver: &mut Resolver, location: Location) {
        // Nothing can probe a session's unnamed promise.
        if resolver.may_have_followers() && !self.is_implied_location(*resolver, location) {
            resolver.wait_count = resolver.wait_count.saturating_add(1);
            self.send_report(resolver.promise, LocationReport::from_moved(*resolver, location));
        }
    }

    /// Calls [`Self::report_location`] for each resolver in `message`.
    pub(crate) fn report_message_location(&mut self, message: &mut Message, location: Location) {
        let arguments = message.arguments.slots.iter_mut().filter_map(|slot| match slot {
            Identity::Resolver(resolver) => Some(resolver),
            _ => None,
        });
        for resolver in arguments.chain(&mut message.reply) {
            self.report_location(resolver, location);
        }
    }

    /// Reports the `location` of a resolver that stays in its row. Repeating the call is harmless.
    pub(super) fn report_stored_resolver(&mut self, resolver: Resolver, location: Location) {
        // The entry of a retried call's resolver does not show that it waits for an attempt.
        let location = match (location, self.find_current_attempt(resolver.promise)) {
            (Location::HeldIn(_), Some(attempt)) => Location::WaitsFor(attempt),
            _ => location,
        };
        if resolver.may_have_followers() {
            self.send_report(resolver.promise, LocationReport::from_stored(resolver, location));
        }
    }

    /// Whether `resolver` has never been reported, and its record in this shard implies `location`.
    fn is_implied_location(&mut self, resolver: Resolver, location: Location) -> bool {
        let promise = resolver.promise;
        promise.shard == self.shard
            && resolver.wait_count == u32::from(resolver.creator.is_session())
            && !self.predates_ordering(promise.epoch)
            && self.store.get(PromiseKey(promise)).is_some_and(|row| {
                row.get_location_report().is_none() && row.get_implied_location(promise) == location
            })
    }

    pub(crate) fn send_report(&mut self, promise: PromiseId, report: LocationReport) {
        match promise.shard == self.shard {
            true => self.store_location(promise, report),
            false => self.send_item(promise.shard, Item::Location(promise, report)),
        }
    }

    /// The location in the record of the unsettled `promise`. `None` until the scan after the switch from format
    /// version 3 has reported it.
    pub(super) fn find_location(&mut self, promise: PromiseId) -> Option<Location> {
        let is_older = self.predates_ordering(promise.epoch);
        let row = self.store.get_promise(promise);
        match row.get_location_report() {
            Some(report) => report.get_reliable_location(),
            None => (!is_older).then(|| row.get_implied_location(promise)),
        }
    }
}
