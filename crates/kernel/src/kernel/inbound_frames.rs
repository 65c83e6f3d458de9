//! Frames that wait for the shard's time, which is equivalent to a delay in the network.
//!
//! A frame is normally applied as it arrives. Once frames have used their part of a turn, or before
//! the first epoch is committed, each waits for a task of its source. So the peers take turns, and a
//! burst from all of them holds the thread no longer than any other work.
//!
//! A frame with pages of an image always waits, for a task of the class `Transfer` that applies one segment at a
//! time. The later frames of its source wait behind it, and are then applied as usual.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use bytes::Bytes;
use vatwork_types::ShardId;

use super::Kernel;
use crate::{
    channels::frame::Frame,
    scheduler::{Task, TaskKind, TaskState, WorkClass},
    tuning::{IMMEDIATE_FRAME_TIME_NS, STEP_TIME_NS},
};

/// Further frames are dropped, and their senders repeat them.
const MAX_QUEUED_BYTES: usize = 32 << 20;

struct QueuedFrame {
    payload: Bytes,
    /// The service time of its arrival.
    arrival_us: u64,
    class: WorkClass,
    applied_segment_count: usize,
}

impl QueuedFrame {
    fn new(payload: Bytes, arrival_us: u64) -> Self {
        let class = match Frame::has_image_pages(&payload) {
            true => WorkClass::Transfer,
            false => WorkClass::Foreground,
        };
        Self { payload, arrival_us, class, applied_segment_count: 0 }
    }

    /// A payload can be a slice of a larger packet, which it keeps in memory.
    fn estimate_size(&self) -> usize {
        self.payload.len() + 2048
    }
}

#[derive(Default)]
pub struct InboundFrames {
    /// No queue is empty.
    queues: BTreeMap<ShardId, VecDeque<QueuedFrame>>,
    byte_count: usize,
    /// What frames have used since the last slice.
    immediate_time_ns: u64,
}

impl InboundFrames {
    /// A timer that is due later than this may have to follow a message in a waiting frame.
    pub fn find_oldest_arrival_us(&self) -> Option<u64> {
        self.queues.values().map(|queue| queue[0].arrival_us).min()
    }

    /// Among the sources whose first frame is foreground work, the one that has waited longest.
    fn find_oldest_foreground_source(&self) -> Option<ShardId> {
        let queues =
            self.queues.iter().filter(|(_, queue)| queue[0].class == WorkClass::Foreground);
        queues.min_by_key(|(_, queue)| queue[0].arrival_us).map(|(source, _)| *source)
    }

    fn find_first_frame(&mut self, source: ShardId) -> Option<&mut QueuedFrame> {
        self.queues.get_mut(&source)?.front_mut()
    }

    fn can_apply_immediately(&self, source: ShardId) -> bool {
        self.immediate_time_ns < IMMEDIATE_FRAME_TIME_NS && !self.queues.contains_key(&source)
    }

    fn push_frame(&mut self, source: ShardId, frame: QueuedFrame) {
        if self.byte_count < MAX_QUEUED_BYTES {
            self.byte_count += frame.estimate_size();
            self.queues.entry(source).or_default().push_back(frame);
        }
    }

    fn pop_payload(&mut self, source: ShardId) -> Option<Bytes> {
        let queue = self.queues.get_mut(&source)?;
        let frame = queue.pop_front()?;
        if queue.is_empty() {
            self.queues.remove(&source);
        }
        self.byte_count -= frame.estimate_size();
        Some(frame.payload)
    }
}

impl Kernel {
    pub(super) fn apply_or_queue_frame(&mut self, source: ShardId, payload: Bytes) {
        if self.has_epoch()
            && self.inbound_frames.can_apply_immediately(source)
            && !Frame::has_image_pages(&payload)
        {
            let start_ns = self.read_clock_ns();
            self.apply_frame(source, &payload, 0..usize::MAX);
            self.inbound_frames.immediate_time_ns += self.read_clock_ns() - start_ns;
            return;
        }
        // An early frame may hold messages that were sent in time while the shard had no leader.
        let arrival_us = if self.has_epoch() { self.get_service_time_us() } else { 0 };
        self.inbound_frames.push_frame(source, QueuedFrame::new(payload, arrival_us));
        self.wake_frame_task(source);
    }

    fn wake_frame_task(&mut self, source: ShardId) {
        if let Some(&mut QueuedFrame { class, .. }) = self.inbound_frames.find_first_frame(source) {
            self.wake_task(Task::for_shard(TaskKind::Frames(source), class));
        }
    }

    /// Begins a slice: the oldest waiting frames get what arrivals have left of the frames' time.
    /// A source's task alone has one share among all busy components, and may never catch up. And an
    /// admin request that arrived before the epoch precedes the deliveries that a failover interrupted.
    pub(super) fn apply_waiting_frames(&mut self) {
        let mut time_ns = std::mem::take(&mut self.inbound_frames.immediate_time_ns);
        while time_ns < IMMEDIATE_FRAME_TIME_NS
            && let Some(source) = self.inbound_frames.find_oldest_foreground_source()
        {
            let start_ns = self.read_clock_ns();
            self.run_frame_step(source, WorkClass::Foreground);
            time_ns += self.read_clock_ns() - start_ns;
        }
    }

    pub(super) fn run_frame_step(&mut self, source: ShardId, class: WorkClass) -> TaskState {
        let frame = self.inbound_frames.find_first_frame(source);
        let Some(frame) = frame.filter(|frame| frame.class == class) else {
            return TaskState::Idle;
        };
        let start = frame.applied_segment_count;
        let end = if class == WorkClass::Transfer { start + 1 } else { usize::MAX };
        frame.applied_segment_count = end;
        let payload = frame.payload.clone();
        if !self.apply_frame(source, &payload, start..end) {
            self.inbound_frames.pop_payload(source);
        }
        self.wake_frame_task(source);
        TaskState::Idle
    }

    /// Returns whether the frame has segments after `segment_indexes`. While replication is far behind, frames are
    /// dropped; their senders repeat them.
    fn apply_frame(
        &mut self,
        source: ShardId,
        payload: &[u8],
        segment_indexes: Range<usize>,
    ) -> bool {
        if self.store.get_unapplied_bytes() / 2 > self.config.max_unapplied_bytes {
            return false;
        }
        let has_more = self.receive_frame(source, payload, segment_indexes);
        if !self.is_replication_congested() {
            self.run_settlements(2 * STEP_TIME_NS);
        }
        has_more
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_of_a_source_keep_their_order_and_their_total_size_is_bounded() {
        let (mut frames, source) = (InboundFrames::default(), ShardId(1));
        for index in 0..3 {
            let payload = vec![index; MAX_QUEUED_BYTES / 2].into();
            frames.push_frame(source, QueuedFrame::new(payload, index.into()));
        }
        assert!(frames.can_apply_immediately(ShardId(2)));
        for index in 0..2 {
            assert!(!frames.can_apply_immediately(source));
            assert_eq!(frames.find_oldest_arrival_us(), Some(index.into()));
            assert_eq!(frames.pop_payload(source).map(|payload| payload[0]), Some(index));
        }
        assert!(frames.can_apply_immediately(source));
        assert_eq!((frames.find_oldest_arrival_us(), frames.byte_count), (None, 0));
    }
}
