//! The volatile state of the channel with one peer: what is in transit, and what is due to it.

use std::{cmp::Ordering, collections::VecDeque, ops::Range};

use bytes::Bytes;
use vatwork_types::MonotonicTime;

use super::{
    deferral::{MAX_DEFERRABLE_SEGMENT_LENGTH, can_wait, is_deferrable},
    frame::{Item, Signals},
    window::{Share, Window},
};
use crate::{
    identity::{HolderId, Identity},
    references::is_counted,
    storage::{
        encode_into,
        rows::{Segment, SegmentSummary},
    },
};

const MAX_SEGMENT_BYTES: usize = 64 << 10;
pub const MAX_SEGMENT_ITEM_COUNT: u64 = 256;
/// A frame ends with the segment that reaches this size.
const MAX_FRAME_BYTES: usize = 128 << 10;
/// Most data in transit. Flows keep an outbox shorter, unless it was inherited.
const MAX_TRANSIT_BYTES: usize = 2 << 20;
/// Added to each segment's size, so that `MAX_TRANSIT_BYTES` also bounds the number of small ones.
const SEGMENT_OVERHEAD_BYTES: usize = 512;
/// This much data is acknowledged at the very next tick, because its sender may be paced by that.
const BUSY_LINK_BYTES: usize = 4 << 10;
/// An acknowledgement is requested each time that a window's capacity divided by this has been sent.
const ACKNOWLEDGEMENTS_PER_WINDOW: u64 = 16;

/// The windows of a channel are independent, so no kind of traffic can starve another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WindowKind {
    Foreground,
    /// Decrements, a sweep's rejections, and their retries.
    Background,
    /// Items that come from flow queues.
    Queued,
    /// The pages of components that move.
    Images,
}

impl WindowKind {
    pub fn get_capacity_bytes(self, flow_credit_bytes: u64) -> u64 {
        match self {
            Self::Foreground => flow_credit_bytes,
            Self::Images => flow_credit_bytes.div_ceil(2),
            Self::Background | Self::Queued => flow_credit_bytes.div_ceil(4),
        }
    }
}

#[derive(Default)]
struct OpenSegment {
    payload: Vec<u8>,
    summary: SegmentSummary,
    deferrable_item_count: u64,
    /// What a frame adds to `payload`.
    chunk_bytes: usize,
    /// What its last [`Item::Decider`] names. Those items are not counted in `summary`.
    decider: Option<HolderId>,
}

#[derive(Default)]
pub struct Link {
    /// The stored segments that are not acknowledged. The open segment follows them.
    outbox: Range<u64>,
    open_segment: OpenSegment,
    windows: [Window; 4],
    /// For each window, the bytes reserved since an acknowledgement was requested or received.
    unrequested_bytes: [u64; 4],
    /// The sizes of the oldest unacknowledged segments that are in transit.
    in_transit: VecDeque<usize>,
    in_transit_bytes: usize,
    retransmit_time: Option<MonotonicTime>,
    /// While a sent segment is unacknowledged, its first `retransmit_time` since the channel last advanced.
    stall_time: Option<MonotonicTime>,
    /// The frames in which the peer acknowledged or deferred the oldest segment.
    progress_count: u64,
    /// A prompt acknowledgement was requested for the segments before this one.
    prompt_ack_end: u64,
    /// The same for [`Signals::needs_exit_ack`].
    exit_ack_end: u64,
    /// No segment from this one on is known to hold a page of an image.
    image_end: u64,

    /// Received since the last acknowledgement.
    unacknowledged_bytes: usize,
    /// The inbound sequence number whose absence was last reported.
    reported_gap: Option<u64>,
    /// The peer waits for the acknowledgement of the segments before this one.
    awaited_inbound_end: Option<u64>,
    /// For the next frame.
    signals: Signals,
    /// A caller may wait for something that is not sent yet.
    has_foreground_work: bool,
}

impl Link {
    /// The sizes of inherited segments are unknown, so `byte_count` is reserved in every window.
    pub fn from_outbox(outbox: Range<u64>, byte_count: u64) -> Self {
        let mut link = Self { outbox, ..Self::default() };
        if let Some(last_sequence) = link.outbox.clone().next_back() {
            for window in &mut link.windows {
                window.reserve_bytes(last_sequence, None, byte_count);
            }
            (link.prompt_ack_end, link.has_foreground_work) = (link.outbox.end, true);
        }
        link
    }

    pub fn get_window(&self, kind: WindowKind) -> &Window {
        &self.windows[kind as usize]
    }

    /// Reserves bytes for the next item. Its frame requests an acknowledgement if one is due.
    pub fn reserve_bytes(
        &mut self,
        (kind, capacity_bytes): (WindowKind, u64),
        share: Option<Share>,
        byte_count: u64,
    ) {
        self.windows[kind as usize].reserve_bytes(self.outbox.end, share, byte_count);
        self.unrequested_bytes[kind as usize] += byte_count;
        if self.unrequested_bytes[kind as usize] >= capacity_bytes / ACKNOWLEDGEMENTS_PER_WINDOW {
            self.request_prompt_ack(self.outbox.end + 1);
        }
    }

    /// Returns false if a request covered the segments before `end` already.
    pub fn request_prompt_ack(&mut self, end: u64) -> bool {
        let is_new = self.prompt_ack_end < end;
        if is_new {
            (self.prompt_ack_end, self.unrequested_bytes) = (end, [0; 4]);
            self.signals.needs_prompt_ack = true;
        }
        is_new
    }

    /// Returns false if a request covered the segments before `end` already.
    pub fn request_exit_ack(&mut self, end: u64) -> bool {
        let is_new = self.prompt_ack_end.max(self.exit_ack_end) < end;
        if is_new {
            (self.exit_ack_end, self.signals.needs_exit_ack) = (end, true);
        }
        is_new
    }

    /// Whether the next frame requests a prompt acknowledgement.
    pub fn needs_prompt_ack(&self) -> bool {
        self.signals.needs_prompt_ack
    }

    pub fn has_open_segment(&self) -> bool {
        self.open_segment.summary.item_count > 0
    }

    /// The unacknowledged segments, with the open one.
    pub fn get_unacknowledged_range(&self) -> Range<u64> {
        self.outbox.start..self.outbox.end + u64::from(self.has_open_segment())
    }

    /// Returns the size of the item's encoding. A termination proof of `sender` waits for the item.
    pub fn append_item(&mut self, item: &Item, sender: Option<HolderId>) -> usize {
        let OpenSegment { payload, summary, deferrable_item_count, chunk_bytes, decider, .. } =
            &mut self.open_segment;
        let previous_length = payload.len();
        if let (Item::Settle(..), Some(sender)) = (item, sender)
            && decider.replace(sender).unwrap_or(HolderId::KERNEL) != sender
        {
            encode_into(&Item::Decider(sender), payload);
        }
        encode_into(item, payload);
        summary.item_count += 1;
        summary.targets.extend(item.get_message().map(|message| message.target).filter(is_counted));
        summary.targets.extend(item.iter_held_bodies().map(Identity::Body));
        *chunk_bytes += item.get_chunk_bytes();
        if matches!(item, Item::Image(_)) {
            self.image_end = self.outbox.end + 1;
        }
        summary.senders.extend(sender.filter(|sender| summary.senders.last() != Some(sender)));
        *deferrable_item_count += u64::from(is_deferrable(item));
        self.has_foreground_work |= !(can_wait(item) || matches!(item, Item::Charge(..)));
        payload.len() - previous_length
    }

    pub fn is_open_segment_full(&self) -> bool {
        let OpenSegment { payload, summary, deferrable_item_count, chunk_bytes, .. } =
            &self.open_segment;
        payload.len() + chunk_bytes >= MAX_SEGMENT_BYTES
            || *deferrable_item_count >= MAX_DEFERRABLE_SEGMENT_LENGTH
            || summary.item_count >= MAX_SEGMENT_ITEM_COUNT
    }

    /// Moves the open segment to the end of the outbox, and returns it to be stored.
    pub fn close_segment(&mut self) -> Segment {
        let OpenSegment { payload, summary, .. } = std::mem::take(&mut self.open_segment);
        self.outbox.end += 1;
        Segment { payload: payload.into(), summary }
    }

    /// Returns the first sequence number and the payloads for the next frame.
    pub fn transmit_segments(
        &mut self,
        retransmit_time: MonotonicTime,
        mut read_payload: impl FnMut(u64) -> Bytes,
    ) -> (u64, Vec<Bytes>) {
        let first_sequence = self.outbox.start + self.in_transit.len() as u64;
        let limit_bytes = MAX_TRANSIT_BYTES.min(self.in_transit_bytes + MAX_FRAME_BYTES);
        let mut payloads = Vec::new();
        for sequence in first_sequence..self.outbox.end {
            if self.in_transit_bytes >= limit_bytes {
                break;
            }
            let payload = read_payload(sequence);
            self.in_transit.push_back(payload.len() + SEGMENT_OVERHEAD_BYTES);
            self.in_transit_bytes += payload.len() + SEGMENT_OVERHEAD_BYTES;
            payloads.push(payload);
        }
        if !payloads.is_empty() {
            self.stall_time.get_or_insert(retransmit_time);
            self.retransmit_time.get_or_insert(retransmit_time);
            self.signals.needs_exit_ack |= first_sequence < self.exit_ack_end;
            self.signals.needs_prompt_ack |= first_sequence < self.prompt_ack_end
                || self.in_transit_bytes >= MAX_TRANSIT_BYTES / 2;
        }
        (first_sequence, payloads)
    }

    pub fn may_have_image_pages(&self, first_sequence: u64) -> bool {
        first_sequence < self.image_end
    }

    /// Whether [`Self::transmit_segments`] would return any.
    pub fn can_transmit(&self) -> bool {
        self.outbox.start + (self.in_transit.len() as u64) < self.outbox.end
            && self.in_transit_bytes < MAX_TRANSIT_BYTES
    }

    /// Returns the segments that are newly acknowledged.
    pub fn acknowledge_segments(&mut self, end: u64, retransmit_time: MonotonicTime) -> Range<u64> {
        if end <= self.outbox.start || end > self.outbox.end {
            return 0..0;
        }
        let sequences = std::mem::replace(&mut self.outbox.start, end)..end;
        let transmitted_count = self.in_transit.len().min((end - sequences.start) as usize);
        self.in_transit_bytes -= self.in_transit.drain(..transmitted_count).sum::<usize>();
        for (window, unrequested_bytes) in self.windows.iter_mut().zip(&mut self.unrequested_bytes)
        {
            window.release_bytes(end);
            *unrequested_bytes = window.get_used_bytes().min(*unrequested_bytes);
        }
        self.stall_time = (!self.outbox.is_empty()).then_some(retransmit_time);
        self.progress_count += 1;
        self.retransmit_time = (!self.in_transit.is_empty()).then_some(retransmit_time);
        sequences
    }

    /// The peer has the oldest segment, and defers it.
    pub fn record_deferral(&mut self, retransmit_time: MonotonicTime) {
        self.stall_time = self.stall_time.and(Some(retransmit_time));
        self.progress_count += 1;
    }

    pub fn get_stall_time(&self) -> Option<MonotonicTime> {
        self.stall_time
    }

    /// While the peer owes an acknowledgement, a number that changes when the channel advances.
    pub fn get_head(&self) -> Option<u64> {
        self.stall_time.and(Some(self.progress_count))
    }

    pub fn get_retransmit_time(&self) -> Option<MonotonicTime> {
        self.retransmit_time
    }

    /// Treats every segment in transit as lost. Returns whether there was one.
    pub fn restart_transmission(&mut self) -> bool {
        let had_segments = !self.in_transit.is_empty();
        self.has_foreground_work |= had_segments;
        self.in_transit.clear();
        (self.in_transit_bytes, self.retransmit_time) = (0, None);
        had_segments
    }

    /// Returns whether the peer needs a frame at once, to learn of a gap or a lost acknowledgement.
    pub fn receive_segment(&mut self, sequence: u64, expected: u64, byte_count: usize) -> bool {
        match sequence.cmp(&expected) {
            Ordering::Less => true,
            Ordering::Equal => {
                self.unacknowledged_bytes += byte_count + SEGMENT_OVERHEAD_BYTES;
                false
            }
            Ordering::Greater => {
                let is_new_gap = self.reported_gap.replace(expected) != Some(expected);
                self.signals.has_gap |= is_new_gap;
                is_new_gap
            }
        }
    }

    /// The peer has requested a prompt acknowledgement of segments before `end` that are deferred.
    pub fn await_inbound_end(&mut self, end: u64) {
        self.awaited_inbound_end.get_or_insert(end);
    }

    /// Returns whether the peer waits for the acknowledgement of `applied_end`.
    pub fn take_awaited_inbound_end(&mut self, applied_end: u64) -> bool {
        self.awaited_inbound_end.take_if(|end| *end <= applied_end).is_some()
    }

    pub fn is_busy(&self) -> bool {
        self.unacknowledged_bytes >= BUSY_LINK_BYTES
    }

    pub fn mark_foreground(&mut self) {
        self.has_foreground_work = true;
    }

    /// Whether no caller waits for the frame that was just built.
    pub fn end_frame(&mut self) -> bool {
        let is_background = !self.has_foreground_work;
        self.has_foreground_work &= self.can_transmit();
        is_background
    }

    pub fn get_signals_mut(&mut self) -> &mut Signals {
        &mut self.signals
    }

    /// For a frame, which acknowledges what was received.
    pub fn take_signals(&mut self) -> Signals {
        self.unacknowledged_bytes = 0;
        std::mem::take(&mut self.signals)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: MonotonicTime = MonotonicTime(400);

    /// Returns the sequence numbers in the next frame, if each segment has 64 KiB.
    fn transmit_frame(link: &mut Link) -> Range<u64> {
        let (first, payloads) = link.transmit_segments(TIMEOUT, |_| vec![0; 64 << 10].into());
        first..first + payloads.len() as u64
    }

    #[test]
    fn inherited_outbox_is_sent_in_bounded_frames_and_again_from_the_first_lost_segment() {
        let mut link = Link::from_outbox(10..1000, 500);
        let frames = std::iter::from_fn(|| link.can_transmit().then(|| transmit_frame(&mut link)));
        assert!(frames.eq((10..42).step_by(2).map(|first| first..first + 2)));
        assert_eq!(link.acknowledge_segments(15, TIMEOUT), 10..15);
        assert!(link.acknowledge_segments(1001, TIMEOUT).is_empty());
        assert_eq!(transmit_frame(&mut link), 42..44);
        assert!(link.restart_transmission());
        assert_eq!(transmit_frame(&mut link), 15..17);
        assert!(link.take_signals().needs_prompt_ack);

        assert_eq!(link.get_window(WindowKind::Queued).get_used_bytes(), 500);
        link.acknowledge_segments(1000, TIMEOUT);
        assert_eq!(link.get_window(WindowKind::Queued).get_used_bytes(), 0);
        assert_eq!((link.get_head(), link.get_retransmit_time()), (None, None));
    }

    #[test]
    fn acknowledgement_is_requested_only_if_none_arrives_by_itself() {
        let mut link = Link::default();
        let send_segment = |link: &mut Link| {
            link.reserve_bytes((WindowKind::Foreground, 16_000), None, 400);
            link.close_segment();
            transmit_frame(link);
            link.take_signals().needs_prompt_ack
        };
        for end in 1..10 {
            assert!(!send_segment(&mut link));
            link.acknowledge_segments(end, TIMEOUT);
        }
        assert_eq!(
            [(); 6].map(|()| send_segment(&mut link)),
            [false, false, true, false, false, true]
        );
    }

    #[test]
    fn each_gap_is_reported_once_and_each_duplicate_is_answered() {
        let mut link = Link::default();
        let answers = [(5, 3), (6, 3), (3, 3), (6, 4), (3, 4), (3, 4)]
            .map(|(sequence, expected)| link.receive_segment(sequence, expected, 1));
        assert_eq!(answers, [true, false, false, true, true, true]);
    }
}
