//! Decides whether a shard that an operator has recovered from one replica may serve again.
//!
//! That replica may lack commits. If another shard has seen their effects, the channel between the
//! two and their reference counts disagree, and messages would be lost. So the kernel starts no
//! epoch until every other shard's channel agrees with its own. It then starts a new generation,
//! because clients may hold names and sequence numbers from the lost commits. A shard whose channels
//! disagree can only be [replaced](crate::replacement).
//!
//! Forcing also commits the replica's uncommitted entries, so equal cursors prove nothing by
//! themselves. They do if each peer's segments came from epochs that the replica has seen commit.
//!
//! Lost commits can also have reached a shard through those of another forced one. For example, a payer in shard 1 pays
//! through a relay in shard 2, and the payee in shard 3 gets the money. Shards 1 and 2 both lose that, so their channel
//! agrees. No remaining row tells whether the relay's payment had such a cause. So each forced shard reports its
//! *witnesses*, which have received segments from its lost commits. Invariant: a shard serves only if no other shard is a
//! witness of any forced one. It may be a witness itself, because what it has received precedes what it has lost.
//!
//! Invariant: a shard asks for its replacement only once every other shard has answered its query. Each has then
//! fenced the lost leaders and aborted its moves to the shard. So no export that follows the replacement's cut relies on
//! modules and keys that were copied to the lost state. See `journal/design/lost-shards.md`.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use vatwork_types::{MonotonicTime, ShardId, state_machine::Output};

use crate::{
    Kernel,
    backup::check_channel,
    identity::HolderId,
    storage::{
        KeyRange, Store, encode,
        rows::{Channel, ShardOrigin},
        schema::{ChannelKey, ConfirmedEpochKey, EpochFenceKey},
    },
};

/// Takes the position of an ordinary frame's version byte.
const COMPARISON_VERSION: u8 = 0x81;
/// A forced shard skips this many epochs, which is more than the lost commits can have used.
const SKIPPED_EPOCH_COUNT: u32 = 1 << 16;
const CHANNEL_PAGE_SIZE: usize = 256;

#[derive(Serialize, Deserialize)]
pub enum Comparison {
    /// From now on, the receiver ignores the sender's frames from epochs below `fence`.
    Query {
        nonce: u64,
        fence: u32,
    },
    Answer {
        nonce: u64,
        peer_view: PeerView,
    },
    /// The answer of a [loader](crate::ShardLoader), which has no channel to compare and no move to abort.
    Loading {
        nonce: u64,
        is_replacement: bool,
    },
}

impl Comparison {
    /// Returns `None` for an ordinary or a malformed frame.
    pub fn from_frame(payload: &[u8]) -> Option<Self> {
        postcard::from_bytes(payload.strip_prefix(&[COMPARISON_VERSION])?).ok()
    }

    pub fn into_frame(self, destination: ShardId) -> Output {
        let expects_reply = matches!(self, Self::Query { .. });
        let payload = encode(&(COMPARISON_VERSION, self)).into();
        Output::Frame { destination, payload, expects_reply, is_background: false }
    }
}

/// What a peer knows of its channel with the forced shard.
#[derive(Serialize, Deserialize)]
pub struct PeerView {
    channel: Channel,
    /// The peer's fence for the forced shard.
    fence: u32,
    /// The fence that the peer set in its own latest forced recovery, or 0.
    own_fence: u32,
    /// The peer's witnesses, unless it is forced and still awaits an answer.
    witnesses: Option<BTreeSet<ShardId>>,
}

#[derive(Default)]
pub struct ForcedRecovery {
    nonce: u64,
    /// The shards that have sent or acknowledged a segment, whether or not the map lists them.
    channel_peers: BTreeSet<ShardId>,
    consistent_peers: BTreeSet<ShardId>,
    /// Also those that are in conflict, or loading.
    answered_peers: BTreeSet<ShardId>,
    /// The peers that have received a segment from a lost commit.
    witnesses: BTreeSet<ShardId>,
    /// Why the shard cannot serve.
    conflict: Option<String>,
    /// The highest sequence number of this shard's epochs that a peer has seen or fenced off.
    known_epoch: u32,
    query_time: MonotonicTime,
}

impl ForcedRecovery {
    pub fn new(nonce: u64, store: &mut Store) -> Self {
        let (mut range, mut channel_peers) =
            (KeyRange::from_prefix::<ChannelKey>(()), BTreeSet::new());
        while let channels = store.scan_page::<ChannelKey>(&mut range, CHANNEL_PAGE_SIZE)
            && !channels.is_empty()
        {
            for (ChannelKey(peer), channel) in channels {
                if channel.has_peer_responded() {
                    channel_peers.insert(peer);
                }
            }
        }
        Self { nonce, channel_peers, ..Self::default() }
    }

    pub fn describe_conflict(&self) -> Option<String> {
        let conflict = self.conflict.as_ref()?;
        Some(format!(
            "the forced replica {conflict}; run `vatwork cluster replace-shards`, or restore a \
             backup into a new cluster"
        ))
    }
}

fn describe_indirect_conflict(peer: ShardId) -> String {
    format!("may lack commits whose effects another shard has seen through those of shard={peer}")
}

impl Kernel {
    /// Why the shard does not serve after a forced recovery.
    pub fn describe_forced_recovery(&self) -> Option<String> {
        match self.list_awaited_peers().first() {
            Some(peer) => Some(format!("the forced recovery needs an answer from shard={peer}")),
            None => self.forced_recovery.as_ref()?.describe_conflict(),
        }
    }

    /// Whether the shard lacks commits that another has seen, and every other shard has fenced its lost leaders.
    pub fn needs_replacement(&self) -> bool {
        self.forced_recovery.as_ref().is_some_and(|recovery| recovery.conflict.is_some())
            && self.list_awaited_peers().is_empty()
    }

    /// When to send the queries of a forced recovery again.
    pub(crate) fn find_query_time(&self) -> Option<MonotonicTime> {
        Some(self.forced_recovery.as_ref().filter(|_| !self.needs_replacement())?.query_time)
    }

    /// Whether the shard has been replaced, and has yet to compare its channels.
    pub fn is_unverified_replacement(&mut self) -> bool {
        self.store.get_header().origin == ShardOrigin::UnverifiedReplacement
    }

    /// The shards that have yet to agree or, after a conflict, to answer.
    fn list_awaited_peers(&self) -> Vec<ShardId> {
        let Some(recovery) = &self.forced_recovery else { return Vec::new() };
        match recovery.conflict {
            Some(_) => self.list_other_peers(recovery, &recovery.answered_peers),
            None => self.list_other_peers(recovery, &recovery.consistent_peers),
        }
    }

    fn list_other_peers(
        &self,
        recovery: &ForcedRecovery,
        excluded_peers: &BTreeSet<ShardId>,
    ) -> Vec<ShardId> {
        let shards = self.lifecycle.get_shards().union(&recovery.channel_peers).copied();
        shards.filter(|peer| *peer != self.shard && !excluded_peers.contains(peer)).collect()
    }

    /// `None` while a shard that may be one has yet to answer.
    fn list_witnesses(&self) -> Option<BTreeSet<ShardId>> {
        let Some(recovery) = &self.forced_recovery else { return Some(BTreeSet::new()) };
        let silent_peers = self.list_other_peers(recovery, &recovery.answered_peers);
        silent_peers.is_empty().then(|| recovery.witnesses.clone())
    }

    pub(crate) fn advance_forced_recovery(&mut self) {
        let (peers, now) = (self.list_awaited_peers(), self.now.monotonic);
        let Some(recovery) = &mut self.forced_recovery else { return };
        let (nonce, stored_epoch) = (recovery.nonce, self.store.get_header().epoch as u32);
        let fence = stored_epoch.checked_add(SKIPPED_EPOCH_COUNT).expect("epochs are exhausted");
        if peers.is_empty() && recovery.conflict.is_none() {
            let header = self.store.get_header_mut();
            header.forced_recovery_count = self.config.forced_recovery_count;
            header.epoch = recovery.known_epoch.max(fence).into();
            let is_replacement = header.origin == ShardOrigin::UnverifiedReplacement;
            if is_replacement {
                header.origin = ShardOrigin::Replacement;
                // A replacement stores its dead letters without a kernel.
                let letter_count = self.store.get_usage(HolderId::KERNEL).dead_letter_count;
                self.report_dead_letters(letter_count);
            }
            self.raise_fence(self.shard, fence);
            self.forced_recovery = None;
            self.start_generation(nonce);
            if is_replacement {
                let epoch = self.store.get_header().epoch;
                self.record_stream_gap(epoch);
            }
        } else if recovery.query_time <= now {
            recovery.query_time = now + self.config.retransmit_timeout;
            for peer in peers {
                self.send_comparison(peer, Comparison::Query { nonce, fence });
            }
        }
    }

    /// Frames of `shard` from an epoch below this come from leaders whose commits are lost.
    pub(crate) fn get_fence(&mut self, shard: ShardId) -> u32 {
        self.store.get(EpochFenceKey(shard)).copied().unwrap_or(0)
    }

    fn raise_fence(&mut self, shard: ShardId, fence: u32) {
        if fence > self.get_fence(shard) {
            *self.store.get_slot(EpochFenceKey(shard)) = Some(fence);
        }
    }

    /// Returns false if `payload` is an ordinary frame.
    pub(crate) fn receive_comparison(&mut self, peer: ShardId, payload: &[u8]) -> bool {
        let Some(comparison) = Comparison::from_frame(payload) else { return false };
        match comparison {
            Comparison::Query { nonce, fence } => {
                self.raise_fence(peer, fence);
                self.abort_moves_to(peer);
                let peer_view = PeerView {
                    channel: self.read_channel(peer),
                    fence: self.get_fence(peer),
                    own_fence: self.get_fence(self.shard),
                    witnesses: self.list_witnesses(),
                };
                self.send_comparison(peer, Comparison::Answer { nonce, peer_view });
            }
            Comparison::Answer { nonce, peer_view } => {
                self.receive_peer_view(peer, nonce, peer_view)
            }
            Comparison::Loading { nonce, is_replacement } => {
                let has_stale_state = !self.is_unverified_replacement();
                // The peer no longer knows its witnesses.
                if let Some(recovery) = self.record_answer(peer, nonce)
                    && is_replacement
                    && has_stale_state
                {
                    recovery.conflict.get_or_insert_with(|| describe_indirect_conflict(peer));
                }
            }
        }
        true
    }

    fn receive_peer_view(&mut self, peer: ShardId, nonce: u64, peer_view: PeerView) {
        let (shard, has_stale_state) = (self.shard, !self.is_unverified_replacement());
        let conflict = self.find_conflict(peer, &peer_view);
        let PeerView { channel, fence, witnesses, .. } = peer_view;
        let is_witness = self.read_channel(peer).outbox.end < channel.next_inbound_sequence
            || self.is_lost_epoch(channel.peer_epoch);
        let Some(recovery) = self.record_answer(peer, nonce) else { return };
        recovery.known_epoch = recovery.known_epoch.max(channel.peer_epoch).max(fence);
        recovery.witnesses.extend(is_witness.then_some(peer));
        if let Some(conflict) = conflict {
            recovery.conflict =
                Some(format!("lacks commits that another shard has seen ({conflict})"));
        } else if !has_stale_state {
            recovery.consistent_peers.insert(peer);
        } else if let Some(witnesses) = witnesses {
            match witnesses.into_iter().all(|witness| witness == shard) {
                true => _ = recovery.consistent_peers.insert(peer),
                false => {
                    recovery.conflict.get_or_insert_with(|| describe_indirect_conflict(peer));
                }
            }
        }
    }

    /// Returns the forced recovery, if `nonce` is that of its query.
    fn record_answer(&mut self, peer: ShardId, nonce: u64) -> Option<&mut ForcedRecovery> {
        let recovery = self.forced_recovery.as_mut().filter(|recovery| recovery.nonce == nonce)?;
        recovery.answered_peers.insert(peer);
        Some(recovery)
    }

    /// If only `peer` is behind, it finds that in a forced recovery of its own.
    fn find_conflict(&mut self, peer: ShardId, peer_view: &PeerView) -> Option<String> {
        let (own_channel, channel) = (self.read_channel(peer), &peer_view.channel);
        if own_channel.outbox.end < channel.next_inbound_sequence
            || own_channel.next_inbound_sequence < channel.outbox.start
        {
            let conflict = check_channel((self.shard, &own_channel), (peer, channel)).err();
            return conflict.map(|conflict| conflict.to_string());
        }
        // A replacement's channels were computed from those of its peers.
        if self.is_unverified_replacement() {
            return None;
        }
        if self.is_lost_epoch(channel.peer_epoch) {
            let epoch = channel.peer_epoch;
            return Some(format!("shard={peer} received a segment from the lost epoch={epoch}"));
        }
        // The replica may have applied segments that the peer lost and has numbered again.
        let known_epoch = own_channel.peer_epoch.max(self.get_fence(peer));
        (own_channel.next_inbound_sequence > 0 && known_epoch < peer_view.own_fence)
            .then(|| format!("it lacks the forced recovery of shard={peer}"))
    }

    /// Whether the stale replica has not seen the commit of this shard's `epoch`.
    fn is_lost_epoch(&mut self, epoch: u32) -> bool {
        let stored_epoch = self.store.get_header().epoch as u32;
        let confirmed_epoch = self.store.get(ConfirmedEpochKey(())).copied();
        !self.is_unverified_replacement() && confirmed_epoch.unwrap_or(stored_epoch) < epoch
    }

    /// Received segments that still wait in memory count as having taken effect.
    fn read_channel(&mut self, peer: ShardId) -> Channel {
        let row = match self.forced_recovery {
            // The table is not loaded yet.
            Some(_) => self.store.read_uncached(ChannelKey(peer)),
            None => self.store.get(ChannelKey(peer)).cloned(),
        };
        let mut channel = row.unwrap_or_default();
        channel.next_inbound_sequence += self.channels.deferred.get_segment_count(peer);
        // Such a channel has sent no segment since the forced recovery, and had none acknowledged.
        if self.is_unverified_replacement() {
            channel.outbox.end = channel.outbox.start;
        }
        channel
    }

    fn send_comparison(&mut self, destination: ShardId, comparison: Comparison) {
        self.batch.push_output(comparison.into_frame(destination));
    }
}
