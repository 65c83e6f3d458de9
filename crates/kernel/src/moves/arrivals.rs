//! The destination of a move. It only [lists](super::accepted_offers) an offer before the `Departure`, and can refuse
//! nothing after it.

use std::{collections::BTreeSet, task::Poll};

use serde::{Deserialize, Serialize};
use vatwork_abi::services::MoveReport;
use vatwork_types::{ComponentId, ShardId};

use super::{
    MoveSignal, departures::AttemptId, image::ImageOffer, policy::MoveHint, requests::Requester,
};
use crate::{
    Kernel,
    lifecycle::placement::OfferRefusal,
    storage::{
        routes::{Route, RouteState},
        schema::{AcceptedOfferKey, ArrivalKey},
    },
};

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

impl Kernel {
    pub(super) fn receive_offer(
        &mut self,
        source: ShardId,
        component: ComponentId,
        id: AttemptId,
        offer: ImageOffer,
        hint: Option<MoveHint>,
    ) {
        let admission =
            match self.admit_move((source, component), offer.estimate_pause(), hint.as_ref()) {
                Ok(()) => Ok(()),
                Err(OfferRefusal::Failure(cause)) => Err(cause),
                Err(OfferRefusal::Deferral(delay)) => {
                    return self.send_move_signal(
                        source,
                        component,
                        MoveSignal::Deferral(id, delay),
                    );
                }
            };
        let answer = admission.and_then(|()| match self.accept_image_offer(component, &offer) {
            Poll::Ready(result) => result.map(Some),
            Poll::Pending => Ok(None),
        });
        // As the source's child, this shard would keep every former host in the tree.
        if matches!(&answer, Ok(Some(request)) if request.is_complete()) {
            self.request_introduction(component);
            *self.store.get_slot(AcceptedOfferKey(source, component)) = Some(());
        }
        self.restart_offer_timeout();
        self.send_move_signal(source, component, MoveSignal::OfferAnswer(id, answer));
    }

    pub(super) fn begin_arrival(&mut self, component: ComponentId, arrival: Arrival) {
        let route =
            Route { version: arrival.version, host: arrival.source, state: RouteState::InTransfer };
        self.store.set_route(component, route);
        self.moves.stopped.insert(self.get_holder_id(component));
        self.store.remove(AcceptedOfferKey(arrival.source, component));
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
        let pause_us = self.now.unix_us.saturating_sub(stop_unix_us);
        tracing::info!(shard = %self.shard, %component, %source, pause_us, "completed a move");
        if let Requester::Admin { pin } = requester {
            self.set_pinned(holder, pin);

            let report = MoveReport { previous_shard: source.0, shard: self.shard.0, pause_us };
            self.answer_move_request(holder, Ok(report));
        }
        self.terminate_late_member(holder);
    }
}
