//! Decides when a connection's next frame is sent.
//!
//! A packet costs a node several times as much CPU as the call in it. So a connection with many
//! requests in each round trip sends only a few frames in one. A loaded node answers later, and
//! thereby gets fewer frames from every client. See `journal/design/client-coalescing.md`.

use std::time::Duration;

use tokio::time::Instant;

/// A connection is busy if it has more requests than this in a round trip.
const BUSY_REQUEST_COUNT: u32 = 4;
const FRAMES_PER_ROUND_TRIP: u32 = 2;
/// Bounds the delay, since a long round trip can also result from distance or a stall.
const MAX_ROUND_TRIP_TIME: Duration = Duration::from_millis(20);
/// A frame with this many requests amortizes its packet.
const FULL_FRAME_REQUEST_COUNT: usize = 256;
/// A moving average covers about this many samples.
const AVERAGED_SAMPLE_COUNT: u32 = 16;

pub(super) struct Coalescer {
    mean_request_interval: Duration,
    mean_round_trip_time: Duration,
    last_request_at: Instant,
    /// The frame whose round trip is being measured.
    sampled_frame: Option<SentFrame>,
    /// The last frame, until it is answered.
    unanswered_frame: Option<SentFrame>,
}

#[derive(Clone, Copy)]
struct SentFrame {
    sent_at: Instant,
    first_request_id: u64,
}

fn add_sample(mean: &mut Duration, sample: Duration) {
    let sum = *mean * (AVERAGED_SAMPLE_COUNT - 1) + sample.min(MAX_ROUND_TRIP_TIME);
    *mean = sum / AVERAGED_SAMPLE_COUNT;
}

impl Coalescer {
    pub fn new(now: Instant) -> Self {
        Self {
            mean_request_interval: MAX_ROUND_TRIP_TIME,
            mean_round_trip_time: Duration::ZERO,
            last_request_at: now,
            sampled_frame: None,
            unanswered_frame: None,
        }
    }

    pub fn handle_request(&mut self, now: Instant) {
        let interval = now - std::mem::replace(&mut self.last_request_at, now);
        add_sample(&mut self.mean_request_interval, interval);
    }

    pub fn handle_sent_frame(&mut self, now: Instant, first_request_id: u64) {
        self.unanswered_frame = Some(SentFrame { sent_at: now, first_request_id });
        self.sampled_frame = self.sampled_frame.or(self.unanswered_frame);
    }

    /// Request IDs rise, so a response also shows that the node has read all earlier frames.
    pub fn handle_response(&mut self, now: Instant, request_id: u64) {
        let is_answered = |frame: &mut SentFrame| frame.first_request_id <= request_id;
        self.unanswered_frame.take_if(is_answered);
        if let Some(frame) = self.sampled_frame.take_if(is_answered) {
            add_sample(&mut self.mean_round_trip_time, now - frame.sent_at);
        }
    }

    /// Until when a frame with `request_count` requests waits. `None` means not at all, which is
    /// always the case for a caller that waits for each reply.
    pub fn get_send_deadline(&self, request_count: usize) -> Option<Instant> {
        let is_busy = self.mean_request_interval * BUSY_REQUEST_COUNT < self.mean_round_trip_time;
        let interval = self.mean_round_trip_time / FRAMES_PER_ROUND_TRIP;
        let deadline = self.unanswered_frame?.sent_at + interval;
        (is_busy && request_count < FULL_FRAME_REQUEST_COUNT).then_some(deadline)
    }
}
