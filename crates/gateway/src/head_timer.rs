//! Times an HTTP/1.1 request's head from its first byte.
//!
//! The HTTP library's own timer starts with the previous response, so it would also close idle
//! connections, and a call that is sent at that moment would have an unknown outcome.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll},
};

use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    time::{Sleep, sleep},
};

use crate::limits::HEAD_TIMEOUT;

/// Counts a connection's heads and responses, which alternate. It is even between requests.
#[derive(Clone, Default)]
pub(crate) struct RequestPhase(Arc<AtomicU64>);

impl RequestPhase {
    /// Call this when a head is complete, and again when its response begins.
    pub fn advance(&self) {
        self.0.fetch_add(1, Relaxed);
    }

    /// Call this instead for an HTTP/2 request. A ping detects an endless head there.
    pub fn disable_timer(&self) {
        self.0.store(1, Relaxed);
    }
}

pub(crate) struct HeadTimer<S> {
    /// Shared with the request that watches for its end.
    stream: Arc<Mutex<S>>,
    phase: RequestPhase,
    /// With the phase in which it started.
    timer: Option<(u64, Pin<Box<Sleep>>)>,
}

impl<S> HeadTimer<S> {
    pub fn new(stream: Arc<Mutex<S>>, phase: RequestPhase) -> Self {
        Self { stream, phase, timer: None }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for HeadTimer<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let phase = self.phase.0.load(Relaxed);
        self.timer.take_if(|(start_phase, _)| *start_phase != phase);
        if self.timer.as_mut().is_some_and(|(_, timer)| timer.as_mut().poll(context).is_ready()) {
            let message = format!("the head did not arrive within timeout={HEAD_TIMEOUT:?}");
            return Poll::Ready(Err(io::Error::new(io::ErrorKind::TimedOut, message)));
        }
        let result = Pin::new(&mut *self.stream.lock()).poll_read(context, buffer);
        if result.is_ready() && phase.is_multiple_of(2) {
            self.timer.get_or_insert_with(|| (phase, Box::pin(sleep(HEAD_TIMEOUT))));
        }
        result
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for HeadTimer<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.stream.lock()).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.stream.lock()).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.lock().is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.stream.lock()).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.stream.lock()).poll_shutdown(context)
    }
}
