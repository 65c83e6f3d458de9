//! Lets a draining shard know that no component is on its way to it.
//!
//! Invariant: from the acceptance of an offer until its `Departure` or its `Cancellation`, the destination has a row in
//! `accepted_offers`. A draining shard accepts no offer, and sends a `Withdrawal` for each row. The source answers with a
//! `Cancellation`, which follows the `Departure` if the move has passed its commit point.

use std::collections::BTreeSet;

use vatwork_types::{ComponentId, ShardId, inspect::PendingArrivals};

use super::{MOVE_TASK, MoveSignal};
use crate::{
    Kernel,
    storage::{
        rows::{Lane, Status},
        schema::{AcceptedOfferKey, ArrivalKey, ComponentKey, LaneKey},
    },
};

impl Kernel {
    /// This shard is draining. Repeating the call is harmless, and reaches the replacement of a lost source.
    pub(crate) fn schedule_withdrawals(&mut self) {
        self.moves.needs_withdrawals = true;
        self.wake_task(MOVE_TASK);
    }

    pub(super) fn send_withdrawals(&mut self) {
        if std::mem::take(&mut self.moves.needs_withdrawals) {
            for (AcceptedOfferKey(source, component), ()) in self.store.scan_prefix(()) {
                self.send_move_signal(source, component, MoveSignal::Withdrawal);
            }
        }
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
