//! Records which component decided each outcome, so that its proof and its later messages can follow that
//! outcome, and no other.

use serde::{Deserialize, Deserializer, Serialize};
use vatwork_abi::{Reason, Rejection};
use vatwork_types::ComponentId;

use crate::{
    Kernel,
    channels::frame::Item,
    identity::{HolderId, PromiseId, Sender, iter_outcome_slots},
    storage::{
        rows::{Promise, Status},
        schema::PromiseKey,
    },
};

/// Bounds the size of an origin, which each promise of a chain stores, unless its outcome contains a proof.
const MAX_FOLLOWER_COUNT: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// `None` for the kernel, or if it is unknown.
    pub decider: Option<ComponentId>,
    pub followers: Followers,
}

/// The other components whose result the outcome is, because they have followed the decider's promise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Followers {
    /// The outcome has not been relayed.
    None,
    Unknown,
    /// Each component that relayed the outcome before its proof was issued.
    Known(Box<[ComponentId]>),
}

impl Followers {
    pub fn as_slice(&self) -> &[ComponentId] {
        if let Self::Known(components) = self { components } else { &[] }
    }

    /// The followers after one more relay, which adds `component` if that is present.
    fn add_relay(&self, component: Option<ComponentId>, max_count: usize) -> Self {
        let known = self.as_slice();
        let added = component.filter(|component| !known.contains(component));
        match *self == Self::Unknown || (added.is_some() && known.len() >= max_count) {
            true => Self::Unknown,
            false => Self::Known(known.iter().copied().chain(added).collect()),
        }
    }
}

impl Origin {
    pub const UNKNOWN: Self = Self { decider: None, followers: Followers::Unknown };

    fn from_decider(sender: Sender) -> Self {
        let is_component =
            !sender.holder.is_session() && sender.holder.epoch != HolderId::KERNEL.epoch;
        Self { decider: is_component.then(|| sender.to_component()), followers: Followers::None }
    }

    /// The components that have decided or relayed the outcome. `None` stands for every component.
    pub fn iter_contributors(&self) -> impl Iterator<Item = Option<ComponentId>> {
        let components = self.decider.iter().chain(self.followers.as_slice()).copied();
        components.map(Some).chain((self.followers == Followers::Unknown).then_some(None))
    }
}

/// Reads the last field of a [`Promise`], which takes no byte if it is absent.
pub fn deserialize_origin<'de, D: Deserializer<'de>>(input: D) -> Result<Option<Origin>, D::Error> {
    Ok(Option::deserialize(input).unwrap_or_default())
}

impl Promise {
    /// Returns `None` unless the outcome of this row of `promise` is one that a component can have sent.
    pub fn find_origin(&self, promise: PromiseId) -> Option<Origin> {
        let is_result = matches!(
            self.outcome,
            Some(Ok(_) | Err(Rejection { reason: Reason::Failed { .. }, .. }))
        );
        (is_result && !promise.is_monitor)
            .then(|| self.origin.clone().unwrap_or(self.get_implied_origin()))
    }

    fn get_implied_origin(&self) -> Origin {
        self.callee.map_or(Origin::UNKNOWN, |callee| Origin {
            decider: Some(callee),
            followers: Followers::None,
        })
    }

    /// `decider` has settled the promise. An origin that preceded the outcome stays.
    pub(super) fn record_decider(&mut self, decider: Sender) {
        let origin = Origin::from_decider(decider);
        if self.origin.is_none() && origin != self.get_implied_origin() {
            self.origin = Some(origin);
        }
    }
}

impl Kernel {
    /// Attributes the outcomes that `action` passes on to `decider`.
    pub(crate) fn run_for_decider(&mut self, decider: Sender, action: impl FnOnce(&mut Self)) {
        let previous = self.settlements.current_decider.replace(decider);
        action(self);
        self.settlements.current_decider = previous;
    }

    pub(super) fn get_current_decider(&self) -> Sender {
        self.settlements.current_decider.unwrap_or(self.get_sender(self.channels.get_producer()))
    }

    /// The holder whose exit waits for the outcomes that are passed on now. That of another shard does not.
    pub(crate) fn get_local_decider(&self) -> HolderId {
        self.find_local_sender(self.get_current_decider()).unwrap_or(HolderId::KERNEL)
    }

    pub(super) fn find_origin(&mut self, promise: PromiseId) -> Option<Origin> {
        self.store.get(PromiseKey(promise))?.find_origin(promise)
    }

    /// Sets the origin of the outcome that `promise` gets next. Does nothing if it is settled or freed.
    pub(crate) fn set_origin(&mut self, promise: PromiseId, origin: Origin) {
        if let Some(row) =
            self.store.get_mut(PromiseKey(promise)).filter(|row| row.outcome.is_none())
        {
            row.origin = Some(origin);
        }
    }

    /// Sets the origin in the record of `promise`, and in this shard's proxy, which can get the outcome first.
    pub(super) fn send_origin(&mut self, promise: PromiseId, origin: Origin) {
        if promise.shard != self.shard {
            self.send_item(promise.shard, Item::Origin(promise, origin.clone()));
        }
        self.set_origin(promise, origin);
    }

    /// `follower` is about to get the outcome of `promise`. `component` has made it follow, and is `None` if unknown.
    pub(super) fn relay_origin(
        &mut self,
        promise: PromiseId,
        follower: PromiseId,
        component: Option<HolderId>,
    ) {
        let Some(Origin { decider, followers }) = self.find_origin(promise) else { return };
        let followers = match component {
            None => Followers::Unknown,
            Some(component) => {
                // An outcome that is relayed after the proof of `component` can depend on that proof.
                let status = self.store.find_component(component).map(|row| &row.status);
                let has_proof =
                    matches!(status, None | Some(Status::Terminated { has_proof: true, .. }));
                // Two results with proofs would wait for each other if both listed every component.
                let outcome = &self.store.get_promise(promise).outcome;
                let is_complete = outcome
                    .iter()
                    .flat_map(iter_outcome_slots)
                    .any(|slot| slot.as_proof().is_some());
                let max_count = if is_complete { usize::MAX } else { MAX_FOLLOWER_COUNT };
                followers
                    .add_relay((!has_proof).then(|| self.get_component_id(component)), max_count)
            }
        };
        self.send_origin(follower, Origin { decider, followers });
    }

    /// `component` makes `follower` follow `promise`. A monitor has no decider, so its proof counts as the
    /// result of `component`.
    pub(crate) fn record_follower(
        &mut self,
        component: HolderId,
        follower: PromiseId,
        promise: PromiseId,
    ) {
        if promise.is_monitor {
            self.send_origin(follower, Origin::from_decider(self.get_sender(component)));
        }
    }
}
