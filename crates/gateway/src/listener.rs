//! Accepts connections without ever waiting for one that has not authenticated.

use std::{sync::Arc, time::Duration};

use tokio::{
    net::{TcpListener, TcpStream},
    runtime::Handle,
    sync::Notify,
    task::JoinSet,
    time::sleep,
};

use crate::budget::{Budget, Holder, Lease, Owner, Share};

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Bounds the memory of the handshakes that use the limit of authenticated connections.
const MAX_BORROWED_COUNT: usize = 4096;

/// A connection's part of the limit on unauthenticated ones. Drop it once it has authenticated.
pub struct HandshakeSlot {
    pub(crate) close_signal: Arc<Notify>,
    _lease: Lease,
}

/// Runs `serve_connection` for each connection, on each of `runtimes` in turn or else on the current
/// one. Unauthenticated connections can use `max_unauthenticated_count`, and half of what the others
/// leave of `max_authenticated_count`, so that a burst of clients is served. Beyond that, it cancels
/// the oldest one of the address that has most. The caller must keep the others within their limit.
///
/// Dropping the future closes every connection.
pub async fn accept_connections<F: Future<Output = ()> + Send + 'static>(
    listener: TcpListener,
    max_unauthenticated_count: usize,
    max_authenticated_count: usize,
    runtimes: Vec<Handle>,
    serve_connection: impl Fn(TcpStream, HandshakeSlot) -> F,
) -> std::convert::Infallible {
    let mut handshakes = Budget::new(max_unauthenticated_count, Share::Whole);
    let mut connections = JoinSet::new();
    let mut runtimes = runtimes.into_iter().cycle();
    loop {
        // An evicted connection keeps its file descriptor until its task has run.
        let has_capacity = connections.len() <= max_unauthenticated_count + max_authenticated_count;
        tokio::select! {
            Some(_) = connections.join_next() => {}
            result = listener.accept(), if has_capacity => match result {
                Ok((stream, address)) => {
                    while connections.try_join_next().is_some() {}
                    let used_count = connections.len().saturating_sub(handshakes.get_usage());
                    let unused_count = max_authenticated_count.saturating_sub(used_count);
                    let borrowed_count = (unused_count / 2).min(MAX_BORROWED_COUNT);
                    handshakes.set_capacity(max_unauthenticated_count + borrowed_count);
                    let close_signal = Arc::new(Notify::new());
                    let owner = Owner::Address(address.ip());
                    let holder = Holder { owner, close_signal: close_signal.clone() };
                    let _lease = handshakes.charge(&holder, 1);
                    let connection = serve_connection(stream, HandshakeSlot { close_signal, _lease });
                    let task = async move {
                        tokio::select! {
                            biased;
                            () = holder.close_signal.notified() => {
                                tracing::debug!(%address, "evicted a connection");
                            }
                            () = connection => {}
                        }
                    };
                    connections.spawn_on(task, &runtimes.next().unwrap_or_else(Handle::current));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }
}
