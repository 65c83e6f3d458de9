//! Ends an HTTP/1.1 request some time after its client's FIN or `close_notify`. A client that has only
//! closed its sending side still reads, but one that has left sends the same.

use std::{future::poll_fn, pin::Pin, sync::Arc, task::Poll, time::Duration};

use axum::http::StatusCode;
use parking_lot::Mutex;
use tokio::{
    io::AsyncBufRead,
    time::{Instant, sleep},
};

use crate::http::ApiError;

/// For a request that goes on without its caller anyway.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(10);
/// For a request that only waits. Callers abandon and repeat these, and each holds its session and quota.
const POLL_TIMEOUT: Duration = Duration::from_millis(250);

/// Must run in the connection's task, which also consumes the bytes that precede the end of `stream`.
pub(crate) fn wait_for_disconnection<S: AsyncBufRead + Unpin>(
    stream: Arc<Mutex<S>>,
    arrival_time: Arc<Mutex<Instant>>,
    path: &str,
) -> impl Future<Output = ApiError> + use<S> {
    let timeout = if is_poll(path) { POLL_TIMEOUT } else { COMMAND_TIMEOUT };
    let end_of_stream = poll_fn(move |context| {
        let previous_arrival_time = *arrival_time.lock();
        let has_ended = matches!(
            Pin::new(&mut *stream.lock()).poll_fill_buf(context),
            Poll::Ready(Ok([]) | Err(_))
        );
        // Reading ahead must not give a later time to a request that is already buffered.
        *arrival_time.lock() = previous_arrival_time;
        if has_ended { Poll::Ready(()) } else { Poll::Pending }
    });
    async move {
        end_of_stream.await;
        sleep(timeout).await;
        let message = format!("no outcome within timeout={timeout:?} of the client's half-close");
        ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", message)
            .with_unknown_outcome(true)
    }
}

fn is_poll(path: &str) -> bool {
    let get_segment = |index| path.split('/').nth(index);
    get_segment(4) == Some("results") || matches!(get_segment(6), Some("watch" | "monitor"))
}
