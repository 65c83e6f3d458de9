//! Exactly-once FIFO channels between shards.
//!
//! A batch's items for one peer form a numbered segment, which commits with the deliveries that
//! produced it. The receiver's cursor commits with the segment's effects. Acknowledgements are
//! cumulative, and lost frames are repaired by go-back-N retransmission.

pub mod deferral;
pub mod frame;
mod receiver;
mod validation;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use vatwork_types::{MonotonicTime, ShardId, state_machine::Output};

use crate::{
    Kernel,
    channels::{
        deferral::{MAX_DEFERRABLE_SEGMENT_LENGTH, is_deferrable},
        frame::{Frame, Item, Signals},
    },
    identity::{HolderId, Identity, Message},
    quota::get_message_charge,
    references::{bodies::transfer::TransferTimeouts, is_counted},
    storage::{
        encode_into,
        rows::{Channel, Segment, SegmentSummary, push_index},
        schema::{ChannelKey, SegmentKey},
    },
};

const MAX_SEGMENT_BYTES: usize = 64 << 10;
pub const MAX_SEGMENT_ITEM_COUNT: u64 = 256;
/// A frame ends with the segment that reaches this size.
const MAX_FRAME_BYTES: usize = 128 << 10;
/// Most unacknowledged data in transit to one peer. A receiver acknowledges a quarter at once.
const WINDOW_BYTES: usize = 1 << 20;
/// Added to each segment's size, so that the window also bounds the number of small segments.
const SEGMENT_OVERHEAD_BYTES: usize = 512;
/// This much data is acknowledged at the very next tick, because its sender may be paced by that.
const BUSY_LINK_BYTES: usize = 4 << 10;
/// An outbox with fewer segments is not charged to its senders, which saves a write for each.
const MIN_CHARGED_OUTBOX_LENGTH: u64 = 256;
const ITEM_COST_NS: u64 = 500;

#[derive(Default)]
struct OpenSegment {
    payload: Vec<u8>,
    summary: SegmentSummary,
    deferrable_item_count: u64,
    /// What a frame adds to `payload`.
    chunk_bytes: usize,
}

/// The volatile state of the channel with one peer.
#[derive(Default)]
struct Link {
    /// The sizes of the oldest unacknowledged segments that are in transit.
    in_transit: VecDeque<usize>,
    in_transit_bytes: usize,
    retransmit_time: Option<MonotonicTime>,
    /// Whether a sent segment is unacknowledged. A retransmission does not change this.
    awaits_acknowledgement: bool,
    /// The frames in which the peer acknowledged or deferred the oldest segment.
    progress_count: u64,
    /// Received since the last acknowledgement.
    unacknowledged_bytes: usize,
    /// The inbound sequence number whose absence was last reported.
    reported_gap: Option<u64>,
    /// A prompt acknowledgement was requested for the segments before this one.
    prompt_ack_end: u64,
    /// For the next frame.
    signals: Signals,
}

#[derive(Default)]
pub struct Channels {
    links: BTreeMap<ShardId, Link>,
    open_segments: BTreeMap<ShardId, OpenSegment>,
    /// Peers that get a frame with the next batch.
    urgent_peers: BTreeSet<ShardId>,
    /// Peers that get a frame at the first tick after the given time, unless they get one sooner.
    lazy_peers: BTreeMap<ShardId, MonotonicTime>,
    next_tick: Option<MonotonicTime>,
    refusals: validation::PendingRefusals,
    pub outbox_item_count: u64,
    pub transfer_timeouts: TransferTimeouts,
}

impl Channels {
    pub fn has_urgent_frames(&self) -> bool {
        !self.urgent_peers.is_empty()
    }

    pub fn has_open_segments(&self) -> bool {
        !self.open_segments.is_empty()
    }

    pub fn get_deadline(&self) -> Option<MonotonicTime> {
        self.next_tick.into_iter().chain(self.transfer_timeouts.get_deadline()).min()
    }

    /// Each peer that owes an acknowledgement, with a number that changes when its channel advances.
    pub fn iter_heads(&self) -> impl Iterator<Item = (ShardId, u64)> {
        let links = self.links.iter().filter(|(_, link)| link.awaits_acknowledgement);
        links.map(|(&peer, link)| (peer, link.progress_count))
    }

    pub fn schedule_urgent_frame(&mut self, peer: ShardId) {
        self.urgent_peers.insert(peer);
    }

    /// The signals of the frame that `peer` gets with the next batch.
    pub fn get_signals_mut(&mut self, peer: ShardId) -> &mut Signals {
        self.urgent_peers.insert(peer);
        &mut self.get_link_mut(peer).signals
    }

    fn get_link_mut(&mut self, peer: ShardId) -> &mut Link {
        self.links.entry(peer).or_default()
    }

    /// Sends every unacknowledged segment again.
    pub fn restart_transmission(&mut self, peer: ShardId) {
        if let Some(link) = self.links.get_mut(&peer).filter(|link| !link.in_transit.is_empty()) {
            link.in_transit.clear();
            link.in_transit_bytes = 0;
            link.retransmit_time = None;
            self.urgent_peers.insert(peer);
        }
    }
}

impl Kernel {
    pub(crate) fn load_channels(&mut self) {
        self.load_body_transfers();
        for ChannelKey(peer) in self.store.load_table() {
            let item_count = self.get_channel_mut(peer).outbox_item_count;
            self.channels.outbox_item_count += item_count;
            if item_count > 0 {
                self.channels.urgent_peers.insert(peer);
            }
        }
    }

    fn get_channel_mut(&mut self, peer: ShardId) -> &mut Channel {
        self.store.get_slot(ChannelKey(peer)).get_or_insert_default()
    }

    pub(crate) fn is_channel_congested(&mut self, peer: ShardId) -> bool {
        let limit = self.config.max_shard_queue_length;
        self.store.get(ChannelKey(peer)).is_some_and(|channel| channel.outbox_item_count >= limit)
    }

    /// The counts of the item's slots stay in this shard until `peer` returns decrements, and that
    /// of a message's target until `peer` acknowledges it.
    pub(crate) fn send_item(&mut self, peer: ShardId, mut item: Item) {
        self.share_item(&mut item);
        while let Some(chunk) = self.take_missing_chunk(peer, &item) {
            self.append_item(peer, chunk);
        }
        self.append_item(peer, item);
    }

    /// The peer must have the bodies of `item`, or get them earlier in the channel.
    pub(crate) fn append_item(&mut self, peer: ShardId, item: Item) {
        if let Some(message) = item.get_message() {
            self.record_item_sender(peer, message.sender.holder);
        }
        item.iter_slots().for_each(|slot| self.adjust_exported_count(slot, 1));
        let segment = self.channels.open_segments.entry(peer).or_default();
        let previous_length = segment.payload.len();
        encode_into(&item, &mut segment.payload);
        self.store.add_cost(ITEM_COST_NS + (segment.payload.len() - previous_length) as u64);
        let summary = &mut segment.summary;
        summary.item_count += 1;
        if let Some(message) = item.get_message() {
            summary.targets.extend(Some(message.target).filter(is_counted));
        }
        summary.targets.extend(item.iter_held_bodies().map(Identity::Body));
        segment.chunk_bytes += item.get_chunk_bytes();
        segment.deferrable_item_count += u64::from(is_deferrable(&item));
        let is_full = segment.payload.len() + segment.chunk_bytes >= MAX_SEGMENT_BYTES
            || segment.deferrable_item_count >= MAX_DEFERRABLE_SEGMENT_LENGTH
            || summary.item_count >= MAX_SEGMENT_ITEM_COUNT;
        if is_full && let Some(segment) = self.channels.open_segments.remove(&peer) {
            self.store_segment(peer, segment);
        }
        if is_full || !item.is_lazy() {
            self.channels.urgent_peers.insert(peer);
        } else {
            self.schedule_lazy_frame(peer);
        }
        self.move_bodies_to_segment(&item);
    }

    /// Like [`Self::send_item`], and charges the sender while `message` waits in a long outbox.
    pub(crate) fn send_message_item(&mut self, peer: ShardId, message: Box<Message>) {
        let outbox =
            self.store.get(ChannelKey(peer)).map_or(0..0, |channel| channel.outbox.clone());
        if outbox.end - outbox.start >= MIN_CHARGED_OUTBOX_LENGTH {
            let charge = get_message_charge(&message);
            self.add_charge(charge);
            self.channels.open_segments.entry(peer).or_default().summary.charges.push(charge);
        }
        let is_spawn = message.target == Identity::Spawner;
        match is_spawn.then(|| self.derive_ancestry(message.sender)).flatten() {
            Some(ancestry) => self.send_item(peer, Item::Spawn(message, Box::new(ancestry))),
            None => self.send_item(peer, Item::Message(message)),
        }
    }

    /// Attributes the next item for `peer` to `sender`. Does nothing if `peer` is this shard.
    pub(crate) fn record_item_sender(&mut self, peer: ShardId, sender: HolderId) {
        if peer != self.shard {
            let senders = &mut self.channels.open_segments.entry(peer).or_default().summary.senders;
            if senders.last() != Some(&sender) {
                senders.push(sender);
            }
        }
    }

    fn store_segment(&mut self, peer: ShardId, OpenSegment { payload, summary, .. }: OpenSegment) {
        self.channels.outbox_item_count += summary.item_count;
        let channel = self.get_channel_mut(peer);
        channel.outbox_item_count += summary.item_count;
        let sequence = push_index(&mut channel.outbox);
        self.store.insert(SegmentKey(peer, sequence), Segment { payload: payload.into(), summary });
    }

    fn store_open_segments(&mut self) {
        while let Some((peer, segment)) = self.channels.open_segments.pop_first() {
            self.store_segment(peer, segment);
        }
    }

    fn schedule_lazy_frame(&mut self, peer: ShardId) {
        let now = self.now.monotonic;
        let is_busy = self.channels.get_link_mut(peer).unacknowledged_bytes >= BUSY_LINK_BYTES;
        let due_time =
            self.channels.lazy_peers.entry(peer).or_insert(now + self.config.lazy_frame_delay);
        if is_busy {
            *due_time = now;
        }
        self.schedule_channel_tick();
    }

    /// Ticks are aligned, so that the lazy frames of all of a node's shards share packets.
    fn schedule_channel_tick(&mut self) {
        let period_us = (self.config.lazy_frame_delay.as_micros() as u64).max(1);
        let time = MonotonicTime((self.now.monotonic.0 + 1).next_multiple_of(period_us));
        self.channels.next_tick.get_or_insert(time);
    }

    /// Releases lazy frames and retransmits after a timeout.
    pub(crate) fn run_channel_tick(&mut self) {
        self.expire_body_transfers();
        let (channels, now) = (&mut self.channels, self.now.monotonic);
        if channels.next_tick.take_if(|time| *time <= now).is_none() {
            return;
        }
        let due_peers = channels.lazy_peers.extract_if(.., |_, due_time| *due_time <= now);
        channels.urgent_peers.extend(due_peers.map(|(peer, _)| peer));
        if !channels.lazy_peers.is_empty() {
            self.schedule_channel_tick();
        }
        let links = self.channels.links.iter();
        let timers: Vec<_> =
            links.filter_map(|(peer, link)| Some((*peer, link.retransmit_time?))).collect();
        for (peer, retransmit_time) in timers {
            match retransmit_time <= now {
                true => self.channels.restart_transmission(peer),
                false => self.schedule_channel_tick(),
            }
        }
    }

    /// Adds one frame for each urgent peer to the batch that is being sealed.
    pub(crate) fn emit_frames(&mut self) {
        self.store_open_segments();
        for peer in std::mem::take(&mut self.channels.urgent_peers) {
            self.channels.lazy_peers.remove(&peer);
            let frame = self.build_frame(peer);
            let (payload, expects_reply) = (frame.to_bytes(), frame.expects_reply());
            self.outputs.push(Some(Output::Frame { destination: peer, payload, expects_reply }));
        }
    }

    fn build_frame(&mut self, peer: ShardId) -> Frame<Bytes> {
        let channel = self.get_channel_mut(peer);
        let (outbox, next_inbound_sequence) =
            (channel.outbox.clone(), channel.next_inbound_sequence);
        let (receiver_epoch, sender_epoch) = (channel.peer_epoch, self.names.get_epoch() as u32);
        let link = self.channels.links.entry(peer).or_default();
        link.unacknowledged_bytes = 0;
        let first_sequence = outbox.start + link.in_transit.len() as u64;
        let frame_limit = link.in_transit_bytes + MAX_FRAME_BYTES;
        let mut segments = Vec::new();
        for sequence in first_sequence..outbox.end {
            if link.in_transit_bytes >= WINDOW_BYTES {
                break;
            }
            if link.in_transit_bytes >= frame_limit {
                self.channels.urgent_peers.insert(peer);
                break;
            }
            let payload = self.store.load_segment_payload(SegmentKey(peer, sequence));
            link.in_transit.push_back(payload.len() + SEGMENT_OVERHEAD_BYTES);
            link.in_transit_bytes += payload.len() + SEGMENT_OVERHEAD_BYTES;
            segments.push(payload);
        }
        let has_deferred_segments = self.deferred.get_segment_count(peer) > 0;
        let signals = Signals { has_deferred_segments, ..std::mem::take(&mut link.signals) };
        if !segments.is_empty() {
            link.awaits_acknowledgement = true;
            link.retransmit_time.get_or_insert(self.now.monotonic + self.config.retransmit_timeout);
            self.schedule_channel_tick();
        }
        Frame {
            next_inbound_sequence,
            sender_epoch,
            receiver_epoch,
            signals,
            first_sequence,
            segments,
        }
    }

    fn receive_acknowledgement(&mut self, peer: ShardId, acknowledged_end: u64) {
        let outbox = self.get_channel_mut(peer).outbox.clone();
        if acknowledged_end <= outbox.start || acknowledged_end > outbox.end {
            return;
        }
        let mut item_count = 0;
        for sequence in outbox.start..acknowledged_end {
            let segment = self.store.remove(SegmentKey(peer, sequence)).expect("outbox is dense");
            item_count += segment.summary.item_count;
            self.release_segment_targets(&segment.summary.targets);
            segment.summary.charges.into_iter().for_each(|charge| self.remove_charge(charge));
            let link = self.channels.get_link_mut(peer);
            link.in_transit_bytes -= link.in_transit.pop_front().unwrap_or(0);
        }
        let channel = self.get_channel_mut(peer);
        channel.outbox.start = acknowledged_end;
        channel.outbox_item_count -= item_count;
        self.channels.outbox_item_count -= item_count;

        let link = self.channels.get_link_mut(peer);
        link.awaits_acknowledgement = acknowledged_end < outbox.end;
        link.progress_count += 1;
        let retransmit_time = self.now.monotonic + self.config.retransmit_timeout;
        link.retransmit_time = (!link.in_transit.is_empty()).then_some(retransmit_time);
        if acknowledged_end + (link.in_transit.len() as u64) < outbox.end {
            self.channels.urgent_peers.insert(peer);
        }
        self.sweeper.resume_waiting_jobs();
    }

    /// The end of each outbox that holds anything sent so far.
    pub(crate) fn get_outbox_ends(&mut self) -> Vec<(ShardId, u64)> {
        self.store_open_segments();
        let Channels { links, urgent_peers, lazy_peers, .. } = &self.channels;
        let peers: BTreeSet<_> =
            links.keys().chain(urgent_peers).chain(lazy_peers.keys()).collect();
        let find_end = |peer: &ShardId| {
            let outbox = &self.store.get(ChannelKey(*peer))?.outbox;
            (!outbox.is_empty()).then_some((*peer, outbox.end))
        };
        peers.into_iter().filter_map(find_end).collect()
    }

    /// Lowers `end` past a bounded number of segments that hold no message of `sender`.
    pub(crate) fn check_acknowledged(
        &mut self,
        peer: ShardId,
        end: &mut u64,
        sender: HolderId,
    ) -> AcknowledgementStatus {
        let first_sequence = self.get_channel_mut(peer).outbox.start;
        for _ in 0..32 {
            if *end <= first_sequence {
                return AcknowledgementStatus::Complete;
            }
            let segment = self.store.get(SegmentKey(peer, *end - 1)).expect("outbox is dense");
            if segment.summary.senders.contains(&sender) {
                let link = self.channels.get_link_mut(peer);
                if link.prompt_ack_end < *end {
                    link.prompt_ack_end = *end;
                    self.channels.get_signals_mut(peer).needs_prompt_ack = true;
                }
                return AcknowledgementStatus::Awaited;
            }
            *end -= 1;
        }
        AcknowledgementStatus::Unknown
    }
}

/// Whether a peer has acknowledged one sender's messages.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum AcknowledgementStatus {
    Complete,
    Awaited,
    /// More segments have to be examined.
    Unknown,
}
