//! Counts components' messages, and gives samples of them to the [policy](super::automatic).

use vatwork_placement::{Contact, Peer};
use vatwork_types::{ComponentId, ShardId};

use crate::{
    Kernel,
    identity::{Identity, Message, ObjectId},
};

/// The receiver of `message`, unless that is a service, or it belongs to the burst of retries after an upgrade.
fn find_receiver(message: &Message) -> Option<ComponentId> {
    match message.target {
        Identity::Object(ObjectId { owner, .. }) if message.retry.length == 0 => Some(owner),
        _ => None,
    }
}

impl Kernel {
    /// `message` is on its way to its target, in this shard or another.
    pub(crate) fn count_routed_message(&mut self, message: &Message) {
        let Some(receiver) = find_receiver(message).filter(|_| !message.sender.holder.is_session())
        else {
            return;
        };
        let (sender, shard) = (message.sender.to_component(), self.get_location(receiver));
        if shard == self.shard {
            self.statistics.local_message_count += 1;
            self.sample_contact(receiver, Peer::Component(sender, shard), true);
        } else {
            self.statistics.remote_message_count += 1;
        }
        self.sample_contact(sender, Peer::Component(receiver, shard), false);
    }

    pub(crate) fn count_remote_message(&mut self, message: &Message, source: ShardId) {
        let Some(receiver) = find_receiver(message) else { return };
        let peer = match message.sender.holder.is_session() {
            true => Peer::OtherSession,
            false => Peer::Component(message.sender.to_component(), source),
        };
        self.sample_contact(receiver, peer, true);
    }

    /// `message` is a command of a session in this shard.
    pub(crate) fn count_session_message(&mut self, message: &Message, follows_moves: bool) {
        if let Some(receiver) = find_receiver(message) {
            let peer = if follows_moves { Peer::OtherSession } else { Peer::FixedSession };
            self.sample_contact(receiver, peer, true);
        }
    }

    /// Does nothing unless this shard hosts `component`.
    fn sample_contact(&mut self, component: ComponentId, mut peer: Peer, is_inbound: bool) {
        if !self.lifecycle.placer.policy.as_mut().is_some_and(|policy| policy.should_sample())
            || self.find_local_holder(component).is_none()
        {
            return;
        }
        let component = self.find_representative(component);
        if let Peer::Component(peer, _) = &mut peer {
            *peer = self.find_representative(*peer);
            if *peer == component {
                return;
            }
        }
        let (now, contact) = (self.now.monotonic, Contact { component, peer, is_inbound });
        if self
            .lifecycle
            .placer
            .policy
            .as_mut()
            .is_some_and(|policy| policy.add_sample(now, contact))
        {
            self.schedule_placement_step();
        }
    }

    /// A short-lived child starts beside its spawner, so its messages count as the spawner's.
    fn find_representative(&self, component: ComponentId) -> ComponentId {
        let holder = self.get_holder_id(component);
        self.lifecycle
            .placer
            .lifetimes
            .find_spawner(holder, self.now.monotonic)
            .unwrap_or(component)
    }
}
