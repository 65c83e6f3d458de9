//! Records which component decided each outcome, so that its proof and its later messages can follow that
//! outcome, and no other.

use serde::{Deserialize, Deserializer, Serialize};
use vatwork_abi::{Reason, Rejection};
use vatwork_types::ComponentId;

use crate::{
    Kernel,
    channels::frame::Item,
    identity::{HolderId, PromiseId, Sender},
    storage::{rows::Promise, schema::PromiseKey},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// `None` if it is unknown.
    pub decider: Option<ComponentId>,
    /// The outcome may also be the result of other components, which have followed the decider's promise.
    pub is_relayed: bool,
}

impl Origin {
    pub const UNKNOWN: Self = Self { decider: None, is_relayed: true };

    fn from_decider(Sender { shard, holder }: Sender) -> Self {
        match holder.is_session || holder.epoch == HolderId::KERNEL.epoch {
            true => Self::UNKNOWN,
            false => Self { decider: Some(holder.to_component(shard)), is_relayed: false },
        }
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
        (is_result && !promise.is_monitor).then(|| self.origin.unwrap_or(self.get_implied_origin()))
    }

    fn get_implied_origin(&self) -> Origin {
        Origin { decider: self.callee, is_relayed: self.callee.is_none() }
    }

    /// `decider` has settled the promise. An origin that preceded the outcome stays.
    pub(super) fn record_decider(&mut self, decider: Sender) {
        let origin = Origin::from_decider(decider);
        self.origin = self.origin.or((origin != self.get_implied_origin()).then_some(origin));
    }
}

impl Kernel {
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

    fn send_origin(&mut self, promise: PromiseId, origin: Origin) {
        match promise.shard == self.shard {
            true => self.set_origin(promise, origin),
            false => self.send_item(promise.shard, Item::Origin(promise, origin)),
        }
    }

    /// `follower` is about to get the outcome of `promise`.
    pub(super) fn relay_origin(&mut self, promise: PromiseId, follower: PromiseId) {
        if let Some(origin) = self.find_origin(promise) {
            self.send_origin(follower, Origin { is_relayed: true, ..origin });
        }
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
            self.send_origin(
                follower,
                Origin::from_decider(Sender { shard: self.shard, holder: component }),
            );
        }
    }
}
