//! Converts between a component's identity and the location of its rows.
//!
//! A [`ComponentId`] is system-wide and permanent. A [`HolderId`] is the key of the component's rows
//! in a shard, and has no meaning in any other. The shard in the ID is the component's *home*. Its *host*, which
//! stores and runs it, is the home until it [moves](crate::moves).

use vatwork_types::{ComponentId, Epoch, SessionId, ShardId};

use crate::{
    Kernel,
    identity::{HolderId, HolderKind, Sender},
};

impl HolderId {
    /// The key that `component` has in `shard`, whether or not its rows are there.
    pub fn from_component(shard: ShardId, component: ComponentId) -> Self {
        let kind = match component.shard == shard {
            true => HolderKind::Component,
            false => HolderKind::Foreign(component.shard),
        };
        Self { kind, epoch: component.epoch.0, counter: component.counter }
    }

    /// The key that `component` has in its home. In another shard, it can belong to another component.
    pub fn from_home(component: ComponentId) -> Self {
        Self::from_component(component.shard, component)
    }

    /// The key of the rows of `session` in `session.shard`.
    pub fn from_session(session: SessionId) -> Self {
        Self { kind: HolderKind::Session, epoch: session.epoch.0, counter: session.counter }
    }

    /// The component that has this key in `shard`.
    pub fn to_component(self, shard: ShardId) -> ComponentId {
        let home = if let HolderKind::Foreign(home) = self.kind { home } else { shard };
        ComponentId { shard: home, epoch: Epoch(self.epoch), counter: self.counter }
    }

    pub fn to_session(self, shard: ShardId) -> SessionId {
        SessionId { shard, epoch: Epoch(self.epoch), counter: self.counter }
    }
}

impl Sender {
    /// The component or session that has the key `holder` in `shard`.
    pub fn new(shard: ShardId, holder: HolderId) -> Self {
        match holder.kind {
            HolderKind::Foreign(_) => Self::from_component(holder.to_component(shard)),
            HolderKind::Component | HolderKind::Session => Self { shard, holder },
        }
    }

    pub fn from_component(component: ComponentId) -> Self {
        Self { shard: component.shard, holder: HolderId::from_home(component) }
    }

    /// The inverse of [`Self::new`]. A session has a key only in its own shard.
    pub fn to_holder(self, shard: ShardId) -> HolderId {
        match self.holder.is_session() {
            true => self.holder,
            false => HolderId::from_component(shard, self.to_component()),
        }
    }

    pub fn to_component(self) -> ComponentId {
        self.holder.to_component(self.shard)
    }
}

impl Kernel {
    /// The last host of `component` that this shard knows of. Outside its reference tree that is the home.
    pub(crate) fn get_location(&self, component: ComponentId) -> ShardId {
        self.store.routes.get_host(component)
    }

    /// The key of the rows of `component`, if this shard is its host. The component need not exist.
    pub(crate) fn find_local_holder(&self, component: ComponentId) -> Option<HolderId> {
        (self.get_location(component) == self.shard).then(|| self.get_holder_id(component))
    }

    /// The last known host of `sender`, or the shard of a session.
    pub(crate) fn get_sender_location(&self, sender: Sender) -> ShardId {
        match sender.holder.is_session() {
            true => sender.shard,
            false => self.get_location(sender.to_component()),
        }
    }

    /// Where to send a signal that slows the remote `sender`. This shard need not have its route, and its home may be
    /// unavailable, so a signal that a message causes returns to the shard that the message has come from.
    pub(crate) fn get_signal_destination(&self, sender: Sender) -> ShardId {
        match self.channels.message_source {
            Some((source, host)) if source == sender && !sender.holder.is_session() => host,
            _ => self.get_sender_location(sender),
        }
    }

    /// A signal for `sender` ends in its host, and its home passes it on. Any other shard drops it, so none can loop.
    pub(crate) fn accepts_signals(&self, sender: Sender) -> bool {
        sender.shard == self.shard || self.get_sender_location(sender) == self.shard
    }

    /// The key of the rows of `sender`, if it is a component or session of this shard.
    pub(crate) fn find_local_sender(&self, sender: Sender) -> Option<HolderId> {
        match sender.holder.is_session() {
            true => (sender.shard == self.shard).then_some(sender.holder),
            false => self.find_local_holder(sender.to_component()),
        }
    }

    /// The key of the rows of `sender`, if it is a component of this shard.
    pub(crate) fn find_local_component(&self, sender: Sender) -> Option<HolderId> {
        self.find_local_sender(sender).filter(|holder| !holder.is_session())
    }

    /// The key that `component` has in this shard, whether or not its rows are here.
    pub(crate) fn get_holder_id(&self, component: ComponentId) -> HolderId {
        HolderId::from_component(self.shard, component)
    }

    /// The identity of the component whose rows in this shard have the key `holder`.
    pub(crate) fn get_component_id(&self, holder: HolderId) -> ComponentId {
        holder.to_component(self.shard)
    }

    /// How other shards refer to the component or session `holder` of this shard.
    pub(crate) fn get_sender(&self, holder: HolderId) -> Sender {
        Sender::new(self.shard, holder)
    }
}
