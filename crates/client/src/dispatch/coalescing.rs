//! Decides when a connection's next frame is sent.
//!
//! A packet costs a node several times as much CPU as the call in it. So on a busy connection, a
//! small frame waits for the node's next frame, which normally follows its next commit. Any other
//! frame is sent at once. See `journal/client-coalescing.md`.

use std::time::Duration;

use tokio::time::Instant;

/// A connection is busy while the mean interval between its requests is shorter than this.
const BUSY_INTERVAL: Duration = Duration::from_millis(1);
/// The longest time from one frame to the next, while a request waits.
const MAX_FRAME_INTERVAL: Duration = Duration::from_millis(4);
/// A frame with this many requests amortizes its packet.
const FULL_FRAME_REQUEST_COUNT: usize = 32;
/// The mean interval is a moving average over about this many requests.
const AVERAGED_REQUEST_COUNT: u32 = 16;

pub(super) struct Coalescer {
    mean_interval: Duration,
    last_request_at: Instant,
    /// When the last frame was sent, unless the node has sent one since.
    unanswered_frame_at: Option<Instant>,
}

impl Coalescer {
    pub fn new(now: Instant) -> Self {
        Self { mean_interval: MAX_FRAME_INTERVAL, last_request_at: now, unanswered_frame_at: None }
    }

    pub fn handle_request(&mut self, now: Instant) {
        let interval = now - std::mem::replace(&mut self.last_request_at, now);
        let sum = self.mean_interval * (AVERAGED_REQUEST_COUNT - 1) + interval;
        self.mean_interval = (sum / AVERAGED_REQUEST_COUNT).min(MAX_FRAME_INTERVAL);
    }

    pub fn handle_sent_frame(&mut self, now: Instant) {
        self.unanswered_frame_at = Some(now);
    }

    pub fn handle_received_frame(&mut self) {
        self.unanswered_frame_at = None;
    }

    /// Until when a frame with `request_count` requests waits. `None` means not at all.
    pub fn get_send_deadline(&self, request_count: usize) -> Option<Instant> {
        let is_busy = self.mean_interval < BUSY_INTERVAL;
        let deadline = self.unanswered_frame_at? + MAX_FRAME_INTERVAL;
        (is_busy && request_count < FULL_FRAME_REQUEST_COUNT).then_some(deadline)
    }
}
