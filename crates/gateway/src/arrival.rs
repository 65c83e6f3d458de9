//! Dates the bytes of a connection. A pipelined HTTP/1.1 request waits unread, in the socket or in a
//! buffer, until the previous one is answered. See `journal/pipelined-repeat-runs-again.md`.

use std::{
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
};

use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, ReadBuf},
    task::coop::has_budget_remaining,
    time::Instant,
};

use crate::Gateway;

/// A request extension: the earliest time at which the request can have reached this machine.
#[derive(Clone, Copy)]
pub(crate) struct ArrivalTime(pub Instant);

pub(crate) struct ArrivalReader<R> {
    reader: R,
    gateway: Gateway,
    /// That of the bytes which were read last. Nothing is read while a whole request is buffered.
    arrival_time: Arc<Mutex<Instant>>,
    /// When `reader` was last empty. `None` while a read is pending, which new bytes end at once.
    empty_time: Option<Instant>,
}

impl<R> ArrivalReader<R> {
    pub fn new(reader: R, gateway: Gateway, arrival_time: Arc<Mutex<Instant>>) -> Self {
        Self { reader, gateway, arrival_time, empty_time: None }
    }
}

impl<R: AsyncRead + Unpin> AsyncRead for ArrivalReader<R> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let result = Pin::new(&mut self.reader).poll_read(context, buffer);
        if result.is_ready() {
            let now = self.gateway.0.stalls.estimate_arrival_time(Instant::now());
            let arrival_time = self.empty_time.map_or(now, |time| time.min(now));
            *self.arrival_time.lock() = arrival_time;
            self.empty_time = Some(if buffer.remaining() > 0 { now } else { arrival_time });
        } else if has_budget_remaining() {
            self.empty_time = None;
        }
        result
    }
}
