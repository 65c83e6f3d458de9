//! Decides whether a shard that an operator has recovered from one replica may serve again.
//!
//! That replica may lack commits. If another shard has seen their effects, the channel between the
//! two and their reference counts disagree, and messages would be lost. So the kernel starts no
//! epoch until every other shard's channel agrees with its own. It then starts a new generation,
//! because clients may hold names and sequence numbers from the lost commits. A shard whose channels
//! disagree can only be [replaced](crate::replacement).

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use vatwork_types::{MonotonicTime, ShardId, state_machine::Output};

use crate::{
    Kernel,
    backup::check_channel,
    storage::{
        encode,
        rows::{Channel, ShardOrigin},
        schema::{ChannelKey, HeaderKey},
    },
};

/// Takes the position of an ordinary frame's version byte.
const COMPARISON_VERSION: u8 = 0x81;

#[derive(Serialize, Deserialize)]
pub enum Comparison {
    Query { nonce: u64 },
    Answer { nonce: u64, channel: Channel },
}

#[derive(Default)]
pub struct ForcedRecovery {
    nonce: u64,
    consistent_peers: BTreeSet<ShardId>,
    conflict: Option<String>,
    /// The highest sequence number of this shard's epochs that a peer has seen.
    known_epoch: u32,
    query_time: MonotonicTime,
}

impl ForcedRecovery {
    pub fn new(nonce: u64) -> Self {
        Self { nonce, ..Self::default() }
    }

    pub fn get_deadline(&self) -> Option<MonotonicTime> {
        self.conflict.is_none().then_some(self.query_time)
    }

    pub fn describe_conflict(&self) -> Option<String> {
        let conflict = self.conflict.as_ref()?;
        Some(format!(
            "the forced replica lacks commits that another shard has seen ({conflict}); run \
             `vatwork cluster replace-shards`, or restore a backup into a new cluster"
        ))
    }
}

impl Kernel {
    /// Why the shard does not serve after a forced recovery.
    pub fn describe_forced_recovery(&self) -> Option<String> {
        self.forced_recovery.as_ref()?.describe_conflict().or_else(|| {
            let peer = *self.list_unverified_peers().first()?;
            Some(format!("the forced recovery needs an answer from shard={peer}"))
        })
    }

    /// Whether the shard lacks commits that another has seen, so that it can never serve again.
    pub fn needs_replacement(&self) -> bool {
        self.forced_recovery.as_ref().is_some_and(|recovery| recovery.conflict.is_some())
    }

    fn list_unverified_peers(&self) -> Vec<ShardId> {
        let Some(recovery) = &self.forced_recovery else { return Vec::new() };
        let shards = self.directory.get_shards().difference(&recovery.consistent_peers);
        shards.copied().filter(|&peer| peer != self.shard).collect()
    }

    pub(crate) fn advance_forced_recovery(&mut self) {
        let (peers, now) = (self.list_unverified_peers(), self.now.monotonic);
        let Some(recovery) = &mut self.forced_recovery else { return };
        let nonce = recovery.nonce;
        if peers.is_empty() && recovery.conflict.is_none() {
            let header = self.store.get_header_mut();
            header.forced_recovery_count = self.config.forced_recovery_count;
            header.epoch = recovery.known_epoch.max(header.epoch as u32).into();
            if header.origin == ShardOrigin::UnverifiedReplacement {
                header.origin = ShardOrigin::Replacement;
            }
            self.forced_recovery = None;
            self.start_generation(nonce);
        } else if recovery.get_deadline().is_some_and(|deadline| deadline <= now) {
            recovery.query_time = now + self.config.retransmit_timeout;
            peers
                .into_iter()
                .for_each(|peer| self.send_comparison(peer, Comparison::Query { nonce }));
        }
    }

    /// Returns false if `payload` is an ordinary frame.
    pub(crate) fn receive_comparison(&mut self, peer: ShardId, payload: &[u8]) -> bool {
        let Some(encoded) = payload.strip_prefix(&[COMPARISON_VERSION]) else { return false };
        let own_channel = self.read_channel(peer);
        let outbox_epoch = self.find_outbox_epoch();
        match (postcard::from_bytes(encoded), &mut self.forced_recovery) {
            (Ok(Comparison::Query { nonce }), _) => {
                self.send_comparison(peer, Comparison::Answer { nonce, channel: own_channel });
            }
            (Ok(Comparison::Answer { nonce, channel }), Some(recovery))
                if nonce == recovery.nonce =>
            {
                recovery.known_epoch = recovery.known_epoch.max(channel.peer_epoch);
                // If only the peer is behind, it finds that in a forced recovery of its own.
                let is_behind = own_channel.outbox.end < channel.next_inbound_sequence
                    || own_channel.next_inbound_sequence < channel.outbox.start;
                match check_channel((self.shard, &own_channel), (peer, &channel)) {
                    Err(conflict) if is_behind => recovery.conflict = Some(conflict.to_string()),
                    // Forcing commits a deposed leader's segments. Its successor can have sent
                    // different ones with the same sequence numbers, so the cursors prove nothing.
                    _ if outbox_epoch.is_some_and(|epoch| epoch < channel.peer_epoch) => {
                        recovery.conflict = Some(format!(
                            "shard={peer} received a segment from the lost epoch={}",
                            channel.peer_epoch
                        ));
                    }
                    _ => _ = recovery.consistent_peers.insert(peer),
                }
            }
            _ => {}
        }
        true
    }

    /// The sequence number of the last epoch that can have written to the outboxes. `None` for a
    /// replacement, whose channels were computed from those of its peers.
    fn find_outbox_epoch(&mut self) -> Option<u32> {
        let header = self.store.get(HeaderKey(()))?;
        (header.origin != ShardOrigin::UnverifiedReplacement).then_some(header.epoch as u32)
    }

    /// Received segments that still wait in memory count as having taken effect.
    fn read_channel(&mut self, peer: ShardId) -> Channel {
        let row = match self.forced_recovery {
            // The table is not loaded yet.
            Some(_) => self.store.read_uncached(ChannelKey(peer)),
            None => self.store.get(ChannelKey(peer)).cloned(),
        };
        let mut channel = row.unwrap_or_default();
        channel.next_inbound_sequence += self.deferred.get_segment_count(peer);
        if self
            .store
            .get(HeaderKey(()))
            .is_some_and(|header| header.origin == ShardOrigin::UnverifiedReplacement)
        {
            channel.outbox.end = channel.outbox.start;
        }
        channel
    }

    fn send_comparison(&mut self, destination: ShardId, comparison: Comparison) {
        let expects_reply = matches!(comparison, Comparison::Query { .. });
        let payload = encode(&(COMPARISON_VERSION, comparison)).into();
        self.outputs.push(Some(Output::Frame { destination, payload, expects_reply }));
    }
}
