//! Lets a draining shard know that no component is on its way to it.
//!
//! Invariant: from the acceptance of an offer until its `Departure` or its `Cancellation`, the destination has a row in
//! `accepted_offers`. A draining shard accepts no offer, and sends a `Withdrawal` for each row. The source answers with a
//! `Cancellation`, which follows the `Departure` if the move has passed its commit point.
//!
//! A new leader of the source does not know its predecessor's offers, so any shard withdraws the rows that outlast a move.

use std::{collections::BTreeSet, time::Duration};

use vatwork_types::{ComponentId, MonotonicTime, ShardId, inspect::PendingArrivals};

use super::{MOVE_TASK, MoveSignal};
use crate::{
    Kernel,
    storage::{
        rows::{Lane, Status},
        schema::{AcceptedOfferKey, ArrivalKey, ComponentKey, LaneKey},
    },
};

/// Exceeds the time from an acceptance until its source must have committed or aborted the move.
const OFFER_TIMEOUT: Duration = Duration::from_secs(60);

impl Kernel {
    pub(super) fn load_accepted_offers(&mut self) {
        if !self.store.scan_prefix::<AcceptedOfferKey>(()).is_empty() {
            self.restart_offer_timeout();
        }
    }

    /// The rows that remain after [`OFFER_TIMEOUT`] without an offer are withdrawn.
    pub(super) fn restart_offer_timeout(&mut self) {
        let time = self.now.monotonic + OFFER_TIMEOUT;
        self.moves.offer_expiry_time = Some(time);
        self.wake_task_at(MOVE_TASK, time);
    }

    /// This shard is draining. Repeating the call is harmless, and reaches the replacement of a lost source.
    pub(crate) fn schedule_withdrawals(&mut self) {
        self.moves.needs_withdrawals = true;
        self.wake_task(MOVE_TASK);
    }

    /// Returns when to call this again.
    pub(super) fn send_withdrawals(&mut self) -> Option<MonotonicTime> {
        let expiry_time = self.moves.offer_expiry_time.take_if(|time| *time <= self.now.monotonic);
        if std::mem::take(&mut self.moves.needs_withdrawals) || expiry_time.is_some() {
            for (AcceptedOfferKey(source, component), ()) in self.store.scan_prefix(()) {
                self.send_move_signal(source, component, MoveSignal::Withdrawal);
            }
        }
        self.moves.offer_expiry_time
    }

    pub(super) fn receive_withdrawal(&mut self, destination: ShardId, component: ComponentId) {
        let holder = self.get_holder_id(component);
        match self.moves.departures.get(&holder).map(|departure| departure.destination) {
            Some(shard) if shard == destination => {
                self.abort_move(holder, &format!("shard={destination} is draining"))
            }
            // An earlier leader may have made the offer.
            _ => self.send_move_signal(destination, component, MoveSignal::Cancellation),
        }
    }

    pub(crate) fn describe_pending_arrivals(&mut self) -> PendingArrivals {
        let offers = self.store.scan_prefix::<AcceptedOfferKey>(());
        let mut source_shards = BTreeSet::from_iter(offers.into_iter().map(|(key, ())| key.0));
        let arrivals = self.store.scan_prefix::<ArrivalKey>(());
        source_shards.extend(arrivals.into_iter().map(|(_, arrival)| arrival.source));
        // The request of a spawn stays in its admin lane until the first `start` has ended.
        let mut lanes = self.store.scan_prefix::<LaneKey>(());
        lanes.retain(|&(LaneKey(holder, lane), _)| {
            let row = (lane == Lane::Admin).then(|| self.store.get(ComponentKey(holder))).flatten();
            row.is_some_and(|row| matches!(row.status, Status::Spawning))
        });
        PendingArrivals {
            is_draining: self.is_draining(),
            source_shards,
            spawn_count: lanes.len() as u64,
        }
    }
}
