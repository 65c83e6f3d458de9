//! Frames that wait for the shard's time, which is equivalent to a delay in the network.
//!
//! A frame is normally applied as it arrives. Once frames have used their part of a turn, or before
//! the first epoch is committed, each waits for a task of its source. So the peers take turns, and a
//! burst from all of them holds the thread no longer than any other work.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use vatwork_types::ShardId;

use super::Kernel;
use crate::{
    scheduler::{Task, TaskKind, TaskState, WorkClass},
    tuning::{IMMEDIATE_FRAME_TIME_NS, STEP_TIME_NS},
};

/// Further frames are dropped, and their senders repeat them.
const MAX_QUEUED_BYTES: usize = 32 << 20;

struct QueuedFrame {
    payload: Bytes,
    /// The service time of its arrival.
    arrival_us: u64,
}

impl QueuedFrame {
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
        self.find_oldest_frame().map(|(arrival_us, _)| arrival_us)
    }

    /// Returns its `arrival_us` and its source.
    fn find_oldest_frame(&self) -> Option<(u64, ShardId)> {
        let queues = self.queues.iter();
        queues.filter_map(|(source, queue)| Some((queue.front()?.arrival_us, *source))).min()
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
        if self.has_epoch() && self.inbound_frames.can_apply_immediately(source) {
            let start_ns = self.read_clock_ns();
            self.apply_frame(source, &payload);
            self.inbound_frames.immediate_time_ns += self.read_clock_ns() - start_ns;
            return;
        }
        // An early frame may hold messages that were sent in time while the shard had no leader.
        let arrival_us = if self.has_epoch() { self.get_service_time_us() } else { 0 };
        self.inbound_frames.push_frame(source, QueuedFrame { payload, arrival_us });
        self.wake_task(Task::for_shard(TaskKind::Frames(source), WorkClass::Foreground));
    }

    /// Begins a slice: the oldest waiting frames get what arrivals have left of the frames' time.
    /// A source's task alone has one share among all busy components, and may never catch up. And an
    /// admin request that arrived before the epoch precedes the deliveries that a failover interrupted.
    pub(super) fn apply_waiting_frames(&mut self) {
        let mut time_ns = std::mem::take(&mut self.inbound_frames.immediate_time_ns);
        while time_ns < IMMEDIATE_FRAME_TIME_NS
            && let Some((_, source)) = self.inbound_frames.find_oldest_frame()
        {
            let start_ns = self.read_clock_ns();
            self.run_frame_step(source);
            time_ns += self.read_clock_ns() - start_ns;
        }
    }

    pub(super) fn run_frame_step(&mut self, source: ShardId) -> TaskState {
        let Some(payload) = self.inbound_frames.pop_payload(source) else { return TaskState::Idle };
        self.apply_frame(source, &payload);
        TaskState::from_readiness(self.inbound_frames.queues.contains_key(&source))
    }

    /// While replication is far behind, frames are dropped; their senders repeat them.
    fn apply_frame(&mut self, source: ShardId, payload: &[u8]) {
        if self.store.get_unapplied_bytes() / 2 <= self.config.max_unapplied_bytes {
            self.receive_frame(source, payload);
            if !self.is_replication_congested() {
                self.run_settlements(2 * STEP_TIME_NS);
            }
        }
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
            frames.push_frame(source, QueuedFrame { payload, arrival_us: index.into() });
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
