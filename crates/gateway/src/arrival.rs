//! Dates the bytes of a connection. A pipelined HTTP/1.1 request waits unread, in the socket or in a
//! buffer, until the previous one is answered. See `journal/bugs/pipelined-repeat-runs-again.md`.

use std::{
    collections::VecDeque,
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, ReadBuf},
    task::coop::has_budget_remaining,
    time::Instant,
};

use crate::Gateway;

/// A request extension: the earliest time at which the request can have been sent.
#[derive(Clone, Copy)]
pub(crate) struct ArrivalTime(pub Instant);

/// Fewer unread bytes do not close a receive window, and newer ones are ordinary traffic.
const MIN_BACKLOG_BYTES: u64 = 16 << 10;
const MIN_BACKLOG_AGE: Duration = Duration::from_millis(500);
/// The bytes that waited in the sender's socket behind a backlog have arrived once reads have been
/// pending for this long in total, or have returned more than both sockets hold.
const MAX_DRAIN_DELAY: Duration = Duration::from_secs(10);
const MAX_DRAIN_BYTES: u64 = 16 << 20;

/// Bytes that waited unread, and may have closed the receive window. The socket can then be empty
/// while equally old bytes wait in the sender's.
struct Backlog {
    arrival_time: Instant,
    /// The connection's totals when the backlog was detected.
    byte_count: u64,
    pending_duration: Duration,
}

#[derive(Default)]
struct ReadHistory {
    /// When the socket was last empty, and `byte_count` then. `None` while a read is pending, which
    /// new bytes end at once.
    last_empty: Option<(Instant, u64)>,
    pending_start_time: Option<Instant>,
    pending_duration: Duration,
    byte_count: u64,
    /// Oldest first.
    backlogs: VecDeque<Backlog>,
}

impl ReadHistory {
    fn record_pending_read(&mut self, now: Instant) {
        self.last_empty = None;
        self.pending_start_time.get_or_insert(now);
    }

    /// Returns the earliest time at which the bytes of a read can have been sent. `earliest_time`
    /// is `now`, or the start of a recent pause of this process.
    fn record_read(
        &mut self,
        now: Instant,
        earliest_time: Instant,
        byte_count: u64,
        is_socket_empty: bool,
    ) -> Instant {
        if let Some(start_time) = self.pending_start_time.take() {
            self.pending_duration += earliest_time.saturating_duration_since(start_time);
        }
        self.backlogs.retain(|backlog| {
            self.pending_duration - backlog.pending_duration < MAX_DRAIN_DELAY
                && self.byte_count - backlog.byte_count < MAX_DRAIN_BYTES
        });
        let (empty_time, start_count) = self.last_empty.unwrap_or((earliest_time, self.byte_count));
        let arrival_time = empty_time.min(earliest_time);
        self.byte_count += byte_count;
        if self.byte_count - start_count >= MIN_BACKLOG_BYTES
            && now >= arrival_time + MIN_BACKLOG_AGE
        {
            self.backlogs.pop_back_if(|backlog| backlog.arrival_time == arrival_time);
            let Self { byte_count, pending_duration, .. } = *self;
            self.backlogs.push_back(Backlog { arrival_time, byte_count, pending_duration });
        }
        self.last_empty = Some(match is_socket_empty {
            true => (earliest_time, self.byte_count),
            false => (arrival_time, start_count),
        });
        self.backlogs.front().map_or(arrival_time, |backlog| backlog.arrival_time.min(arrival_time))
    }
}

pub(crate) struct ArrivalReader<R> {
    reader: R,
    gateway: Gateway,
    /// That of the bytes which were read last. Nothing is read while a whole request is buffered.
    arrival_time: Arc<Mutex<Instant>>,
    history: ReadHistory,
}

impl<R> ArrivalReader<R> {
    pub fn new(reader: R, gateway: Gateway, arrival_time: Arc<Mutex<Instant>>) -> Self {
        Self { reader, gateway, arrival_time, history: ReadHistory::default() }
    }
}

impl<R: AsyncRead + Unpin> AsyncRead for ArrivalReader<R> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let capacity = buffer.remaining();
        let result = Pin::new(&mut self.reader).poll_read(context, buffer);
        let now = Instant::now();
        if result.is_ready() {
            let earliest_time = self.gateway.0.stalls.estimate_arrival_time(now);
            let byte_count = (capacity - buffer.remaining()) as u64;
            let arrival_time =
                self.history.record_read(now, earliest_time, byte_count, buffer.remaining() > 0);
            *self.arrival_time.lock() = arrival_time;
        } else if has_budget_remaining() {
            self.history.record_pending_read(now);
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLOCKED_DURATION: Duration = Duration::from_secs(60);

    /// Returns the history of a connection that was not read for `BLOCKED_DURATION`, and then had
    /// `backlog_bytes`.
    fn read_backlog(start_time: Instant, backlog_bytes: u64) -> ReadHistory {
        let (mut history, now) = (ReadHistory::default(), start_time + BLOCKED_DURATION);
        history.record_read(start_time, start_time, 100, true);
        assert_eq!(history.record_read(now, now, backlog_bytes, true), start_time);
        history.record_pending_read(now);
        history
    }

    #[test]
    fn bytes_that_follow_a_large_backlog_have_its_arrival_time_until_the_sender_has_drained() {
        let start_time = Instant::now();
        let now = start_time + BLOCKED_DURATION + MAX_DRAIN_DELAY / 2;
        let mut history = read_backlog(start_time, MIN_BACKLOG_BYTES - 1);
        assert_eq!(history.record_read(now, now, 100, true), now);

        let mut history = read_backlog(start_time, MIN_BACKLOG_BYTES);
        assert_eq!(history.record_read(now, now, MAX_DRAIN_BYTES, true), start_time);
        assert_eq!(history.record_read(now, now, 100, true), now);

        let mut history = read_backlog(start_time, MIN_BACKLOG_BYTES);
        assert_eq!(history.record_read(now, now, 100, true), start_time);
        history.record_pending_read(now);
        let now = now + MAX_DRAIN_DELAY / 2;
        assert_eq!(history.record_read(now, now, 100, true), now);
    }
}
