//! Moves a live component to another shard. See `docs/ordering.md` and `journal/design/moves.md`.
//!
//! The shard in a component's ID is its *home*, and the shard with its rows is its *host*. Each shard in its
//! [reference tree](crate::ordering::reference_tree) has its [route](crate::storage::routes::Route). Promises and
//! sessions never move.
//!
//! Invariant: each message for a live component is in its inbox, on its way to the shard that has the inbox, or
//! *held* in its sender's shard. No shard forwards it, so an acknowledgement still means "in the inbox".
//!
//! | Module | Job |
//! |---|---|
//! | `requests` | `Admin.move`. |
//! | `departures` | The source: offers the component, stops it, and exports it or aborts. |
//! | `arrivals` | The destination: answers the offer, and resumes the component. |
//! | `accepted_offers` | Ends the moves to a shard that has begun to drain. |
//! | `transfer_slots` | Limits the concurrent exports and imports of a shard. |
//! | `routes` | Spreads a hold and its release through the tree. |
//! | `held_messages` | The messages that wait for a release. |
//! | `exits` | Tells the home of a termination elsewhere. |
//! | `losses` | Tells the home that the component was lost with another shard. |
//! | `missing_outcomes` | Repairs the proxies that format version 4 has moved. |
//! | [`image`] | Transfers the rows. |
//! | [`policy`] | What an automatic move carries. |
//!
//! An escrow moves from its home, shard 1, to shard 3. A contract in shard 2 references it.
//!
//! 1. Shard 3 accepts the `Offer`, while the escrow keeps running.
//! 2. Shard 1 stops the escrow, and sends `Hold` to its child, shard 2. The contract has just sent payment A.
//! 3. Shard 2 answers `Held`, behind A. The contract sends payment B, which is held.
//! 4. Shard 1 queues A, and receives the answer. The escrow's own messages are acknowledged, so shard 1 sends the
//!    image, with A in its inbox. It can no longer abort.
//! 5. Shard 3 imports the image, delivers A, and sends `Release` to the shards 1 and 2.
//! 6. Shard 2 sends B to shard 3.
//!
//! A flush or an exit can wait for a hold. A hold waits only for channels, so the two cannot deadlock.

mod accepted_offers;
mod arrivals;
mod departures;
mod exits;
mod held_messages;
pub mod image;
mod losses;
mod missing_outcomes;
pub mod policy;
mod requests;
mod routes;
mod transfer_slots;

use std::{collections::BTreeMap, time::Duration};

pub use arrivals::Arrival;
pub use held_messages::HeldQueues;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use vatwork_types::{ComponentId, ShardId};

use self::{
    departures::{AttemptId, Departure},
    image::{ImageOffer, ImageRequest},
    policy::MoveHint,
    routes::HoldAnswer,
    transfer_slots::TransferSlots,
};
use crate::{
    Kernel,
    channels::frame::Item,
    identity::HolderId,
    scheduler::{Task, TaskKind, TaskState, WorkClass},
    storage::{
        KeyRange,
        routes::RouteState,
        schema::{AcceptedOfferKey, ComponentKey},
    },
};

const MOVE_TASK: Task = Task::for_shard(TaskKind::Moves, WorkClass::Foreground);

/// What one shard tells another about the location of one component.
#[derive(Debug, Serialize, Deserialize)]
pub enum MoveSignal {
    Offer(AttemptId, ImageOffer, Option<MoveHint>),
    /// `None` while the destination compiles a module, or has no free slot. The source then repeats its offer.
    OfferAnswer(AttemptId, Result<Option<ImageRequest>, String>),
    /// Goes from the source to its children and to the home, and then along every edge of the tree.
    Hold {
        version: u64,
        source: ShardId,
    },
    /// Goes to the source, behind the sender's messages.
    Held(HoldAnswer),
    /// The component runs in `host`, after a move or an abort.
    Release {
        version: u64,
        host: ShardId,
    },
    /// Precedes the image.
    Departure(Arrival),
    /// Follows the image.
    Handover,
    /// To the home: the component has its proof.
    Exit {
        is_private: bool,
    },
    /// To the home: the last host has deleted the exit record.
    Collection,
    /// To the home: the component was lost, and no survivor has any of its rows.
    Loss,
    /// From the replacement of a source: the rest of the image is lost.
    SourceLost,
    /// From a destination that is draining or has waited too long: the source is to abort the move, if it still can.
    Withdrawal,
    /// To a destination: no earlier offer will lead to a `Departure`.
    Cancellation,
    /// To the home, before `Collection`.
    RolloutExit(Box<crate::inspect::rollout_targets::RolloutExit>),
    /// Answers the first `Offer` of an automatic move, and ends it. The destination takes no other for this long.
    Deferral(AttemptId, Duration),
}

/// All of this is volatile. A new leader aborts the moves that it can, and reads the held messages again.
#[derive(Default)]
pub struct Moves {
    departures: BTreeMap<HolderId, Departure>,
    attempt_count: u64,
    /// The components that an earlier leader has stopped.
    interrupted: Vec<ComponentId>,

    /// This shard is draining, and has yet to withdraw its acceptances.
    needs_withdrawals: bool,
    pub held_queues: HeldQueues,
    images: image::Images,
    export_slots: TransferSlots,
    import_slots: TransferSlots,
    /// The unread rows of that table.
    missing_outcomes: KeyRange,
    /// The components that begin no delivery.
    stopped: FxHashSet<HolderId>,
    /// When to withdraw the acceptances that remain.
    offer_expiry_time: Option<vatwork_types::MonotonicTime>,
    /// When this leader last finished an export.
    pub last_export_unix_us: Option<u64>,
}

impl Moves {
    pub fn is_stopped(&self, component: HolderId) -> bool {
        self.stopped.contains(&component)
    }
}

impl Kernel {
    pub(crate) fn load_moves(&mut self) {
        self.load_held_messages();
        self.load_images();
        self.load_accepted_offers();
        self.load_missing_outcomes();
        for (component, route) in self.store.routes.iter() {
            if matches!(route.state, RouteState::Stopped | RouteState::InTransfer)
                || (route.host == self.shard && self.moves.held_queues.has_queue(component))
            {
                self.moves.stopped.insert(HolderId::from_component(self.shard, component));
            }
            self.moves
                .interrupted
                .extend((route.state == RouteState::Stopped).then_some(component));
        }
        if !self.moves.interrupted.is_empty() {
            self.wake_task(MOVE_TASK);
        }
    }

    /// Whether `component` is leaving this shard or entering it.
    pub(crate) fn is_moving(&self, component: HolderId) -> bool {
        self.moves.departures.contains_key(&component) || self.moves.is_stopped(component)
    }

    pub(crate) fn run_move_step(&mut self) -> TaskState {
        self.abort_interrupted_moves();
        let expiry_time = self.send_withdrawals();
        let review_time = self.advance_departures().into_iter().chain(expiry_time).min();
        match self.request_missing_outcomes() | self.release_held_messages() {
            true => TaskState::Ready,
            false => TaskState::from_deadline(review_time),
        }
    }

    pub(crate) fn send_move_signal(
        &mut self,
        peer: ShardId,
        component: ComponentId,
        signal: MoveSignal,
    ) {
        self.send_item(peer, Item::Move(component, Box::new(signal)));
    }

    pub(crate) fn receive_move_signal(
        &mut self,
        peer: ShardId,
        component: ComponentId,
        signal: MoveSignal,
    ) {
        match signal {
            MoveSignal::Offer(id, offer, hint) => {
                self.receive_offer(peer, component, id, offer, hint)
            }
            MoveSignal::OfferAnswer(id, answer) => self.receive_offer_answer(component, id, answer),
            MoveSignal::Deferral(id, delay) => self.receive_deferral(component, id, delay),
            MoveSignal::Hold { version, source } => {
                self.receive_hold(peer, component, version, source)
            }
            MoveSignal::Held(answer) => self.receive_hold_answer(peer, component, answer),
            MoveSignal::Release { version, host } => {
                self.receive_release(peer, component, version, host)
            }
            MoveSignal::Departure(arrival) => self.begin_arrival(component, arrival),
            MoveSignal::Handover if self.is_lost_image(peer, component) => {
                self.end_lost_image(component)
            }
            MoveSignal::Withdrawal => self.receive_withdrawal(peer, component),
            MoveSignal::Cancellation => {
                if self.store.remove(AcceptedOfferKey(peer, component)).is_some() {
                    self.moves.import_slots.release_slot(component);
                }
            }
            MoveSignal::Loss => self.receive_loss(component),
            MoveSignal::SourceLost => self.cancel_arrival(peer, component),
            MoveSignal::Handover => self.finish_arrival(component),
            MoveSignal::Exit { is_private } => self.receive_exit(component, is_private),
            MoveSignal::Collection => self.receive_collection(component),
            MoveSignal::RolloutExit(exit) => self.receive_rollout_exit(component, *exit),
        }
    }

    /// Refuses a `signal` that would make this shard a host without the rows, or take them from it.
    pub(crate) fn validate_move_signal(
        &mut self,
        peer: ShardId,
        component: ComponentId,
        signal: &MoveSignal,
    ) -> Result<(), String> {
        let route = self.store.routes.get_route(component);
        let is_host = route.host == self.shard;
        let is_valid = match *signal {
            MoveSignal::Offer(..)
            | MoveSignal::OfferAnswer(..)
            | MoveSignal::Deferral(..)
            | MoveSignal::Held(_)
            | MoveSignal::Withdrawal
            | MoveSignal::Cancellation => true,
            MoveSignal::Hold { version, source: host } | MoveSignal::Release { version, host } => {
                self.is_plausible_route(component, version, host)
            }
            MoveSignal::Departure(ref arrival) => !is_host && arrival.source == peer,
            MoveSignal::Handover if self.is_lost_image(peer, component) => true,
            MoveSignal::Handover => is_host && self.find_arrival_source(component) == Some(peer),
            MoveSignal::SourceLost => {
                self.find_arrival_source(component) == Some(peer)
                    && (!is_host || self.is_importing(self.get_holder_id(component)))
            }
            MoveSignal::Loss => {
                component.shard == self.shard
                    && self.store.get(ComponentKey(self.get_holder_id(component))).is_none()
            }
            MoveSignal::Exit { .. } | MoveSignal::Collection | MoveSignal::RolloutExit(_) => {
                component.shard == self.shard && route.host == peer
            }
        };
        is_valid.then_some(()).ok_or_else(|| {
            format!(
                "a move's signal from shard={peer} contradicts {route:?} of component={component}"
            )
        })
    }
}
