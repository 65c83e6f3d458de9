//! The destination of a move. It stores nothing before the `Departure`, and can refuse nothing after it.

use std::{collections::BTreeSet, task::Poll, time::Duration};

use serde::{Deserialize, Serialize};
use vatwork_abi::services::MoveReport;
use vatwork_types::{ComponentId, MonotonicTime, ShardId};

use super::{
    MOVE_TASK, MoveSignal, REVIEW_DELAY, departures::AttemptId, image::ImageOffer,
    policy::MoveHint, requests::Requester,
};
use crate::{
    Kernel,
    storage::{
        routes::{Route, RouteState},
        schema::ArrivalKey,
    },
};

/// Precedes the source's timeout, so that the error names the cause.
const OFFER_TIMEOUT: Duration = Duration::from_secs(8);

/// What the destination needs once the image is complete.
#[derive(Debug, Serialize, Deserialize)]
pub struct Arrival {
    pub source: ShardId,
    pub(super) version: u64,
    /// The source, and the shards that have answered its hold.
    pub(super) members: BTreeSet<ShardId>,
    pub(super) requester: Requester,
    pub(super) stop_unix_us: u64,
}

pub(super) struct PendingOffer {
    source: ShardId,
    id: AttemptId,
    offer: ImageOffer,
    deadline: MonotonicTime,
}

impl Kernel {
    pub(super) fn receive_offer(
        &mut self,
        source: ShardId,
        component: ComponentId,
        id: AttemptId,
        offer: ImageOffer,
        hint: Option<MoveHint>,
    ) {
        if let Some(Err(cause)) = hint.map(|_| self.admit_move()) {
            return self.send_move_signal(
                source,
                component,
                MoveSignal::OfferAnswer(id, Err(cause)),
            );
        }
        // As the source's child, this shard would keep every former host in the tree.
        self.request_introduction(component);
        let deadline = self.now.monotonic + OFFER_TIMEOUT;
        self.answer_offer(component, PendingOffer { source, id, offer, deadline });
    }

    fn answer_offer(&mut self, component: ComponentId, pending: PendingOffer) {
        let answer = match self.accept_image_offer(component, &pending.offer) {
            Poll::Ready(answer) => answer,
            Poll::Pending if pending.deadline <= self.now.monotonic => {
                Err("it has not loaded the component's modules in time".to_owned())
            }
            Poll::Pending => {
                self.moves.pending_offers.insert(component, pending);
                return self.wake_task_at(MOVE_TASK, self.now.monotonic + REVIEW_DELAY);
            }
        };
        self.send_move_signal(
            pending.source,
            component,
            MoveSignal::OfferAnswer(pending.id, answer),
        );
    }

    /// Returns when to call this again.
    pub(super) fn review_pending_offers(&mut self) -> Option<MonotonicTime> {
        for (component, pending) in std::mem::take(&mut self.moves.pending_offers) {
            self.answer_offer(component, pending);
        }
        (!self.moves.pending_offers.is_empty()).then(|| self.now.monotonic + REVIEW_DELAY)
    }

    pub(super) fn begin_arrival(&mut self, component: ComponentId, arrival: Arrival) {
        let route =
            Route { version: arrival.version, host: arrival.source, state: RouteState::InTransfer };
        self.store.set_route(component, route);
        self.moves.stopped.insert(self.get_holder_id(component));
        *self.store.get_slot(ArrivalKey(component)) = Some(arrival);
    }

    /// The shard that is sending the image of `component`.
    pub(crate) fn find_arrival_source(&mut self, component: ComponentId) -> Option<ShardId> {
        self.store.get(ArrivalKey(component)).map(|arrival| arrival.source)
    }

    pub(super) fn finish_arrival(&mut self, component: ComponentId) {
        let Arrival { source, members, requester, stop_unix_us, .. } =
            self.store.remove(ArrivalKey(component)).expect("handover is validated");
        let holder = self.get_holder_id(component);
        self.load_imported_ordering(holder);
        self.release_component(component, members);
        self.record_arrival(holder, requester.find_hint());
        if let Requester::Admin { pin } = requester {
            self.set_pinned(holder, pin);
            let pause_us = self.now.unix_us.saturating_sub(stop_unix_us);
            let report = MoveReport { previous_shard: source.0, shard: self.shard.0, pause_us };
            self.answer_move_request(holder, Ok(report));
        }
    }
}
