//! Applies another shard's shortage of space to what this shard makes it store.
//!
//! A shard cannot refuse what arrives in a channel, so the sender must. Every frame has its sender's [`DiskLevel`], and
//! whatever a shard sends is acknowledged by a frame. So it learns of a shortage within one window of the channel.

use serde::{Deserialize, Serialize};
use vatwork_types::ShardId;

use crate::{
    Kernel,
    identity::{HolderId, Identity, Message},
    quota::payers::Payer,
};

/// The free space of the fullest disk that a shard's quorum needs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum DiskLevel {
    #[default]
    Sufficient,
    /// No component can grow.
    BelowReserve,
    /// Below half the reserve: clients' messages are refused.
    Exhausted,
}

impl Kernel {
    /// The last known level of `shard`. Using a shortage asks that shard from time to time whether it has ended.
    fn check_disk_level(&mut self, shard: ShardId) -> DiskLevel {
        if shard == self.shard {
            return self.disk_limits.get_level();
        }
        let (level, is_query_due) = self.disk_limits.check_peer_level(self.now.monotonic, shard);
        if is_query_due {
            self.channels.get_signals_mut(shard).needs_prompt_ack = true;
        }
        level
    }

    /// Whether the home of `component`, which stores its events wherever it runs, lets nothing grow.
    pub(crate) fn lacks_space_for_events(&mut self, component: HolderId) -> bool {
        let home = self.get_component_id(component).shard;
        self.check_disk_level(home) >= DiskLevel::BelowReserve
    }

    /// Whether a session's `message` is refused, because a shard that would store it or its dead letter lacks space.
    pub(crate) fn lacks_space_for_message(&mut self, message: &Message) -> bool {
        let target_shard = match message.target {
            Identity::Object(object) => self.get_location(object.owner),
            Identity::Promise(promise) => promise.shard,
            _ => return false,
        };
        // The client's account pays for the dead letters of tail calls.
        let account = match message.payer {
            Payer::Client(client) => Some(HolderId::from_client(client)),
            _ => None,
        };
        self.is_disk_exhausted()
            || self.check_disk_level(target_shard) == DiskLevel::Exhausted
            || [message.sender.holder]
                .into_iter()
                .chain(account)
                .any(|payer| self.find_remote_quota(payer).is_some())
    }
}
