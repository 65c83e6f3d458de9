//! Converts between a component's identity and the location of its rows.
//!
//! A [`ComponentId`] is system-wide and permanent. A [`HolderId`] is the key of the component's rows
//! in its *host*, the shard that stores and runs it, and has no meaning in any other shard. The host
//! is the shard in the ID, because components do not move. Only this module relies on that.

use vatwork_types::{ComponentId, Epoch, SessionId, ShardId};

use crate::{
    Kernel,
    identity::{HolderId, Sender},
};

/// The host of `component`.
pub fn get_location(component: ComponentId) -> ShardId {
    component.shard
}

/// The key of the rows of `component`, if `shard` is its host. The component need not exist.
pub fn find_holder(shard: ShardId, component: ComponentId) -> Option<HolderId> {
    (get_location(component) == shard).then(|| HolderId::from_hosted(component))
}

impl HolderId {
    /// The key of the rows of `component` in its host. In another shard, the same key can belong to
    /// another component: use [`find_holder`] unless the host is known.
    pub fn from_hosted(component: ComponentId) -> Self {
        Self { is_session: false, epoch: component.epoch.0, counter: component.counter }
    }

    /// The key of the rows of `session` in `session.shard`.
    pub fn from_session(session: SessionId) -> Self {
        Self { is_session: true, epoch: session.epoch.0, counter: session.counter }
    }

    pub fn to_component(self, host: ShardId) -> ComponentId {
        ComponentId { shard: host, epoch: Epoch(self.epoch), counter: self.counter }
    }

    pub fn to_session(self, shard: ShardId) -> SessionId {
        SessionId { shard, epoch: Epoch(self.epoch), counter: self.counter }
    }
}

impl Sender {
    pub fn from_component(component: ComponentId) -> Self {
        Self { shard: get_location(component), holder: HolderId::from_hosted(component) }
    }

    pub fn to_component(self) -> ComponentId {
        self.holder.to_component(self.shard)
    }
}

impl Kernel {
    /// The shard to which this shard sends what is addressed to `component`.
    pub(crate) fn get_location(&self, component: ComponentId) -> ShardId {
        get_location(component)
    }

    /// The key of the rows of `component`, if this shard is its host. The component need not exist.
    pub(crate) fn find_local_holder(&self, component: ComponentId) -> Option<HolderId> {
        find_holder(self.shard, component)
    }

    /// The key of the rows of `sender`, if it is a component or session of this shard.
    pub(crate) fn find_local_sender(&self, sender: Sender) -> Option<HolderId> {
        (sender.shard == self.shard).then_some(sender.holder)
    }

    /// The key of the rows of `sender`, if it is a component of this shard.
    pub(crate) fn find_local_component(&self, sender: Sender) -> Option<HolderId> {
        self.find_local_sender(sender).filter(|holder| !holder.is_session)
    }

    /// The identity of the component whose rows in this shard have the key `holder`.
    pub(crate) fn get_component_id(&self, holder: HolderId) -> ComponentId {
        holder.to_component(self.shard)
    }

    /// How other shards refer to the component or session `holder` of this shard.
    pub(crate) fn get_sender(&self, holder: HolderId) -> Sender {
        Sender { shard: self.shard, holder }
    }
}
