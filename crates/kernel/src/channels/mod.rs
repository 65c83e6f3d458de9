//! Exactly-once FIFO channels between shards.
//!
//! A batch's items for one peer form a numbered segment, which commits with the deliveries that
//! produced it. The receiver's cursor commits with the segment's effects. Acknowledgements are
//! cumulative, and lost frames are repaired by go-back-N retransmission. [`flows`] decides the order
//! in which items enter a channel, and [`credit`] slows the components that send too many.

mod backlogs;
mod credit;
pub mod deferral;
pub mod flows;
pub mod frame;
mod images;
mod link;
mod receiver;
mod shared_commits;
pub mod trailers;
mod validation;
mod window;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use backlogs::Backlogs;
use bytes::Bytes;
use credit::Credits;
pub use credit::Sink;
use flows::ITEM_BYTES;
use frame::{Frame, Item, Signals};
use link::Link;
pub use link::MAX_SEGMENT_ITEM_COUNT;
use vatwork_types::{MonotonicTime, ShardId, state_machine::Output};

use crate::{
    Kernel,
    identity::{HolderId, Sender},
    references::bodies::transfer::TransferTimeouts,
    storage::{
        rows::{Channel, push_index},
        schema::{ChannelKey, SegmentKey},
    },
};

const ITEM_COST_NS: u64 = 500;

/// The volatile state of a shard's channels.
pub struct Channels {
    links: BTreeMap<ShardId, Link>,
    /// Includes every peer that has an open segment.
    open_peers: Vec<ShardId>,
    /// Peers that get a frame with the next batch.
    urgent_peers: BTreeSet<ShardId>,
    shared_commits: shared_commits::SharedCommits,
    /// Peers that get a frame at the first tick after the given time, unless they get one sooner.
    lazy_peers: BTreeMap<ShardId, MonotonicTime>,
    /// The period of ticks, and the delay of a lazy frame.
    lazy_frame_delay: Duration,
    next_tick: Option<MonotonicTime>,
    refusals: validation::PendingRefusals,
    outbox_item_count: u64,
    credits: Credits,
    backlogs: Backlogs,
    pub(crate) deferred: deferral::DeferredSegments,
    /// Peers that have a backlog, and room for it.
    ready_peers: VecDeque<ShardId>,
    producer: HolderId,
    /// The sender of the message that is being received, and the shard that it has come from.
    pub(crate) message_source: Option<(Sender, ShardId)>,
    transfer_timeouts: TransferTimeouts,
}

impl Channels {
    pub fn new(lazy_frame_delay: Duration) -> Self {
        Self {
            links: BTreeMap::new(),
            deferred: Default::default(),
            open_peers: Vec::new(),
            urgent_peers: BTreeSet::new(),
            shared_commits: Default::default(),
            lazy_peers: BTreeMap::new(),
            lazy_frame_delay,
            next_tick: None,
            refusals: Default::default(),
            outbox_item_count: 0,
            credits: Credits::default(),
            backlogs: Backlogs::default(),
            ready_peers: VecDeque::new(),
            producer: HolderId::KERNEL,
            message_source: None,
            transfer_timeouts: TransferTimeouts::default(),
        }
    }

    /// The outcomes and decrements that follow belong to flows of `producer`.
    pub fn set_producer(&mut self, producer: HolderId) {
        self.producer = producer;
    }

    pub fn get_producer(&self) -> HolderId {
        self.producer
    }

    pub fn has_urgent_frames(&self) -> bool {
        !self.urgent_peers.is_empty()
    }

    pub fn has_open_segments(&self) -> bool {
        !self.open_peers.is_empty()
    }

    pub fn get_transfer_timeouts(&mut self) -> &mut TransferTimeouts {
        &mut self.transfer_timeouts
    }

    pub fn get_deadline(&self) -> Option<MonotonicTime> {
        let deadlines = [self.transfer_timeouts.get_deadline(), self.shared_commits.get_deadline()];
        deadlines.into_iter().flatten().chain(self.next_tick).min()
    }

    /// The items in outboxes and in flow queues.
    pub fn count_unacknowledged_items(&self) -> u64 {
        self.outbox_item_count + self.backlogs.get_item_count()
    }

    /// Each peer that owes an acknowledgement, with a number that changes when its channel advances.
    pub fn iter_heads(&self) -> impl Iterator<Item = (ShardId, u64)> {
        self.links.iter().filter_map(|(&peer, link)| Some((peer, link.get_head()?)))
    }

    /// Whether `peer` has owed an acknowledgement for the whole retransmit timeout.
    pub fn is_stalled(&self, peer: ShardId, now: MonotonicTime) -> bool {
        self.links.get(&peer).and_then(Link::get_stall_time).is_some_and(|time| time <= now)
    }

    /// The end of each channel that holds anything sent so far.
    pub fn list_unacknowledged_ends(&self) -> Vec<(ShardId, u64)> {
        let ranges = self.links.iter().map(|(&peer, link)| (peer, link.get_unacknowledged_range()));
        ranges
            .filter(|(_, range)| !range.is_empty())
            .map(|(peer, range)| (peer, range.end))
            .collect()
    }

    /// Makes `peer` acknowledge everything that was sent so far, without delay.
    pub fn request_acknowledgement(&mut self, peer: ShardId) {
        let link = self.get_link_mut(peer);
        let end = link.get_unacknowledged_range().end;
        if link.request_prompt_ack(end) {
            self.urgent_peers.insert(peer);
        }
    }

    pub fn schedule_urgent_frame(&mut self, peer: ShardId) {
        self.urgent_peers.insert(peer);
    }

    /// For a frame that is due, but that no caller waits for.
    fn schedule_shared_frame(&mut self, peer: ShardId, now: MonotonicTime) {
        if !self.shared_commits.hold_frame(peer, now) {
            self.urgent_peers.insert(peer);
        }
    }

    /// The signals of the frame that `peer` gets with the next batch.
    pub fn get_signals_mut(&mut self, peer: ShardId) -> &mut Signals {
        self.urgent_peers.insert(peer);
        self.get_link_mut(peer).get_signals_mut()
    }

    /// Like [`Self::get_signals_mut`], for signals that can wait for a frame to share.
    pub fn get_lazy_signals_mut(&mut self, peer: ShardId, now: MonotonicTime) -> &mut Signals {
        self.schedule_lazy_frame(peer, now);
        self.get_link_mut(peer).get_signals_mut()
    }

    /// Sends every unacknowledged segment again.
    pub fn restart_transmission(&mut self, peer: ShardId) {
        if self.links.get_mut(&peer).is_some_and(Link::restart_transmission) {
            self.urgent_peers.insert(peer);
        }
    }

    /// Releases lazy frames and retransmits after a timeout.
    fn run_tick(&mut self, now: MonotonicTime) {
        if self.shared_commits.get_deadline().is_some_and(|deadline| deadline <= now) {
            self.urgent_peers.append(&mut self.shared_commits.take_peers());
        }
        if self.next_tick.take_if(|time| *time <= now).is_none() {
            return;
        }
        let due_peers = self.lazy_peers.extract_if(.., |_, due_time| *due_time <= now);
        for (peer, _) in Vec::from_iter(due_peers) {
            self.schedule_shared_frame(peer, now);
        }
        let mut needs_tick = !self.lazy_peers.is_empty();
        for (&peer, link) in &mut self.links {
            match link.get_retransmit_time() {
                Some(time) if time <= now && link.restart_transmission() => {
                    self.urgent_peers.insert(peer);
                }
                time => needs_tick |= time.is_some(),
            }
        }
        if needs_tick {
            self.schedule_tick(now);
        }
    }

    fn get_link_mut(&mut self, peer: ShardId) -> &mut Link {
        self.links.entry(peer).or_default()
    }

    fn schedule_lazy_frame(&mut self, peer: ShardId, now: MonotonicTime) {
        let is_busy = self.get_link_mut(peer).is_busy();
        let due_time = self.lazy_peers.entry(peer).or_insert(now + self.lazy_frame_delay);
        if is_busy {
            *due_time = now;
        }
        self.schedule_tick(now);
    }

    /// Ticks are aligned, so that the lazy frames of all of a node's shards share packets.
    fn schedule_tick(&mut self, now: MonotonicTime) {
        let period_us = (self.lazy_frame_delay.as_micros() as u64).max(1);
        self.next_tick.get_or_insert(MonotonicTime((now.0 + 1).next_multiple_of(period_us)));
    }
}

impl Kernel {
    pub(crate) fn load_channels(&mut self) {
        self.load_body_transfers();
        for ChannelKey(peer) in self.store.load_table() {
            let Channel { outbox, outbox_item_count, .. } = self.get_channel_mut(peer).clone();
            self.channels.outbox_item_count += outbox_item_count;
            self.channels.urgent_peers.extend((outbox_item_count > 0).then_some(peer));
            let link = Link::from_outbox(outbox, outbox_item_count * ITEM_BYTES);
            self.channels.links.insert(peer, link);
        }
        self.load_flows();
    }

    pub(crate) fn run_channel_tick(&mut self) {
        self.expire_body_transfers();
        self.channels.run_tick(self.now.monotonic);
    }

    /// The peers that have sent or acknowledged a segment, and so are known to exist.
    pub(crate) fn list_known_peers(&mut self) -> Vec<ShardId> {
        let peers = self.channels.links.keys().copied().filter(|peer| {
            let channel = self.store.get(ChannelKey(*peer));
            channel.is_some_and(|row| row.next_inbound_sequence > 0 || row.outbox.start > 0)
        });
        peers.collect()
    }

    fn get_channel_mut(&mut self, peer: ShardId) -> &mut Channel {
        self.store.get_slot(ChannelKey(peer)).get_or_insert_default()
    }

    /// Adds `item` to the channel, which must have had its bodies. A termination proof of `sender` waits for its acknowledgement.
    fn append_item(&mut self, peer: ShardId, item: &Item, sender: Option<HolderId>) {
        item.iter_slots().for_each(|slot| self.adjust_exported_count(slot, 1));
        let link = self.channels.links.entry(peer).or_default();
        self.channels.open_peers.extend((!link.has_open_segment()).then_some(peer));
        self.store.add_cost(ITEM_COST_NS + link.append_item(item, sender) as u64);
        let is_full = link.is_open_segment_full();
        let is_proof = matches!(item, Item::Settle(promise, _) if promise.is_monitor);
        if is_full || !(item.is_lazy() || is_proof) || link.needs_prompt_ack() {
            self.channels.urgent_peers.insert(peer);
        } else if is_proof {
            self.channels.schedule_shared_frame(peer, self.now.monotonic);
        } else {
            self.channels.schedule_lazy_frame(peer, self.now.monotonic);
        }
        if is_full {
            self.store_open_segment(peer);
        }
        self.move_bodies_to_segment(item);
    }

    fn store_open_segment(&mut self, peer: ShardId) {
        let link = self.channels.get_link_mut(peer);
        if !link.has_open_segment() {
            return;
        }
        let segment = link.close_segment();
        self.channels.outbox_item_count += segment.summary.item_count;
        let channel = self.get_channel_mut(peer);
        channel.outbox_item_count += segment.summary.item_count;
        let sequence = push_index(&mut channel.outbox);
        self.store.insert(SegmentKey(peer, sequence), segment);
    }

    pub(crate) fn store_open_segments(&mut self) {
        while let Some(peer) = self.channels.open_peers.pop() {
            self.store_open_segment(peer);
        }
    }

    /// Adds one frame for each urgent peer to the batch that is being sealed.
    pub(crate) fn emit_frames(&mut self) {
        self.store_open_segments();
        self.channels.shared_commits.record_batch(self.now.monotonic);
        self.channels.urgent_peers.append(&mut self.channels.shared_commits.take_peers());
        for peer in std::mem::take(&mut self.channels.urgent_peers) {
            self.channels.lazy_peers.remove(&peer);
            let frame = self.build_frame(peer);
            let (payload, expects_reply) = (frame.to_bytes(), frame.expects_reply());
            let is_background = self.channels.get_link_mut(peer).end_frame();
            self.batch.push_output(Output::Frame {
                destination: peer,
                payload,
                expects_reply,
                is_background,
            });
        }
    }

    fn build_frame(&mut self, peer: ShardId) -> Frame<Bytes> {
        let Channel { next_inbound_sequence, peer_epoch, .. } = *self.get_channel_mut(peer);
        let (load_percent, placement_report) =
            (self.get_reported_load(), self.create_placement_report());
        let (link, now) = (self.channels.links.entry(peer).or_default(), self.now.monotonic);
        let (first_sequence, segments) = link
            .transmit_segments(now + self.config.retransmit_timeout, |sequence| {
                self.store.load_segment_payload(SegmentKey(peer, sequence))
            });
        let has_deferred_segments = self.channels.deferred.get_segment_count(peer) > 0;
        let signals = Signals {
            has_deferred_segments,
            disk_level: self.disk_limits.get_level(),
            load_percent,
            placement_report,
            ..link.take_signals()
        };
        self.channels.urgent_peers.extend(link.can_transmit().then_some(peer));
        let has_image_pages = !segments.is_empty() && link.may_have_image_pages(first_sequence);
        if !segments.is_empty() {
            self.channels.schedule_tick(now);
        }
        Frame {
            has_image_pages,
            next_inbound_sequence,
            sender_epoch: self.names.get_epoch() as u32,
            receiver_epoch: peer_epoch,
            signals,
            first_sequence,
            segments,
        }
    }

    fn receive_acknowledgement(&mut self, peer: ShardId, acknowledged_end: u64) {
        let retransmit_time = self.now.monotonic + self.config.retransmit_timeout;
        let link = self.channels.links.entry(peer).or_default();
        let sequences = link.acknowledge_segments(acknowledged_end, retransmit_time);
        if sequences.is_empty() {
            return;
        }
        self.channels.urgent_peers.extend(link.can_transmit().then_some(peer));
        let mut item_count = 0;
        for sequence in sequences {
            let segment = self.store.remove(SegmentKey(peer, sequence)).expect("outbox is dense");
            item_count += segment.summary.item_count;
            self.release_segment_targets(&segment.summary.targets);
            for sender in segment.summary.senders {
                self.resume_waiting_sweep(sender);
            }
            segment.summary.charges.into_iter().for_each(|charge| self.remove_charge(charge));
        }
        let channel = self.get_channel_mut(peer);
        channel.outbox.start = acknowledged_end;
        channel.outbox_item_count -= item_count;
        self.channels.outbox_item_count -= item_count;
        self.schedule_flow_turn(peer);
        self.resume_departures();
        self.resume_image_exports(peer);
    }

    /// Raises each peer's cursor past the segments that hold no unacknowledged message or result of `sender`.
    /// Returns the peers that have yet to acknowledge one, or `None` if the step's budget has ended first.
    pub(crate) fn scan_outboxes(
        &mut self,
        sender: HolderId,
        cursors: &mut BTreeMap<ShardId, u64>,
    ) -> Option<Vec<ShardId>> {
        self.store_open_segments();
        let mut awaited_peers = Vec::new();
        for (peer, end) in self.channels.list_unacknowledged_ends() {
            let cursor = cursors.entry(peer).or_default();
            *cursor = self.channels.links[&peer].get_unacknowledged_range().start.max(*cursor);
            for (count, sequence) in (*cursor..end).enumerate() {
                if count >= 32 && !self.has_step_budget() {
                    return None;
                }
                if self
                    .store
                    .get(SegmentKey(peer, sequence))
                    .expect("outbox is dense")
                    .summary
                    .senders
                    .contains(&sender)
                {
                    awaited_peers.push(peer);
                    break;
                }
                *cursor += 1;
            }
        }
        Some(awaited_peers)
    }

    /// Lowers `end` past a bounded number of stored segments that hold no message of `sender`.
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
                if self.channels.get_link_mut(peer).request_exit_ack(*end) {
                    self.channels.schedule_shared_frame(peer, self.now.monotonic);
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

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: ShardId = ShardId(2);

    /// Returns the time of the first tick after which a frame is due.
    fn run_until_frame(channels: &mut Channels) -> Option<u64> {
        let now = channels.get_deadline()?;
        channels.run_tick(now);
        if channels.has_urgent_frames() { Some(now.0) } else { run_until_frame(channels) }
    }

    #[test]
    fn lazy_frame_leaves_at_an_aligned_tick_and_sooner_for_a_busy_link() {
        let times = [1, 10_000].map(|byte_count| {
            let mut channels = Channels::new(Duration::from_micros(100));
            channels.get_link_mut(PEER).receive_segment(0, 0, byte_count);
            channels.schedule_lazy_frame(PEER, MonotonicTime(130));
            run_until_frame(&mut channels)
        });
        assert_eq!(times, [Some(300), Some(200)]);
    }

    #[test]
    fn ticks_continue_until_a_segment_is_acknowledged_or_sent_again() {
        let times = [0, 1].map(|acknowledged_end| {
            let (mut channels, timeout) =
                (Channels::new(Duration::from_micros(100)), MonotonicTime(450));
            let link = channels.get_link_mut(PEER);
            link.close_segment();
            link.transmit_segments(timeout, |_| Bytes::new());
            link.acknowledge_segments(acknowledged_end, timeout);
            channels.schedule_tick(MonotonicTime(50));
            run_until_frame(&mut channels)
        });
        assert_eq!(times, [Some(500), None]);
    }
}
