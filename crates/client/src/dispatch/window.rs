//! Limits how many of one queue's requests are sent and not yet acknowledged.

const MIN_REQUEST_COUNT: f64 = 8.0;
const MAX_REQUEST_COUNT: f64 = 4096.0;
const MAX_BYTES: usize = 4 << 20;
/// The limit after a timeout, so that little is resent to a shard that is not answering.
const RESTART_REQUEST_COUNT: f64 = 128.0;
/// Growth per ack above the limit at which the shard last refused requests.
const SLOW_GROWTH: f64 = 1.0 / 16.0;

pub(super) struct Window {
    limit: f64,
    /// Below this, the limit doubles with each round trip.
    slow_growth_threshold: f64,
}

impl Default for Window {
    fn default() -> Self {
        Self { limit: MAX_REQUEST_COUNT, slow_growth_threshold: MAX_REQUEST_COUNT }
    }
}

impl Window {
    pub fn is_open(&self, request_count: usize, byte_count: usize) -> bool {
        (request_count as f64) < self.limit && byte_count < MAX_BYTES
    }

    pub fn handle_ack(&mut self) {
        let growth = if self.limit < self.slow_growth_threshold { 1.0 } else { SLOW_GROWTH };
        self.limit = (self.limit + growth).min(MAX_REQUEST_COUNT);
    }

    /// Every request behind a refused one is wasted, so the limit halves.
    pub fn handle_overload(&mut self, request_count: usize) {
        self.limit = (request_count as f64 / 2.0).max(MIN_REQUEST_COUNT);
        self.slow_growth_threshold = self.limit;
    }

    pub fn handle_timeout(&mut self) {
        self.limit = self.limit.min(RESTART_REQUEST_COUNT);
    }
}
