//! Answers other nodes' requests for machine code.

use std::{
    io,
    net::TcpStream,
    sync::{
        Arc, Mutex,
        mpsc::{self, RecvTimeoutError},
    },
    thread,
    time::Duration,
};

use bytes::Bytes;
use rustls::{ServerConnection, StreamOwned};
use tokio::sync::Semaphore;
use vatwork_engine::{COMPILER_FINGERPRINT, CodeCache, CodeKey, lower_thread_priority};
use vatwork_types::NodeId;

use super::{CodeClient, protocol::*};
use crate::peer::{InboundStream, refuse_peer, set_timeouts};

/// Enough for every child to make all of its requests at once.
const MAX_REQUEST_COUNT: usize = 128;
/// A client may first have to receive a module from its own child.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);

type Stream = StreamOwned<ServerConnection, TcpStream>;

#[derive(Clone)]
pub(crate) struct CodeServer {
    cache: Arc<CodeCache>,
    client: Arc<CodeClient>,
    request_slots: Arc<Semaphore>,
}

impl CodeServer {
    /// `client` is the source of `cache`.
    pub(crate) fn new(cache: Arc<CodeCache>, client: Arc<CodeClient>) -> Self {
        Self { cache, client, request_slots: Arc::new(Semaphore::new(MAX_REQUEST_COUNT)) }
    }

    /// Answers the request on `stream` in a new thread.
    pub(crate) fn start_request(&self, peer: NodeId, stream: InboundStream) -> io::Result<()> {
        let slot = self.request_slots.clone().try_acquire_owned().map_err(io::Error::other)?;
        // Nothing is buffered, because the client waits for the fingerprint.
        let (socket, connection) = stream.into_inner();
        let socket = socket.into_inner().into_std()?;
        socket.set_nonblocking(false)?;
        set_timeouts(&socket, SILENCE_TIMEOUT)?;
        let server = self.clone();
        thread::Builder::new().name("code-server".to_owned()).spawn(move || {
            if let Err(error) = server.serve_request(peer, StreamOwned::new(connection, socket)) {
                tracing::debug!(%peer, %error, "cannot provide machine code");
            }
            drop(slot);
        })?;
        Ok(())
    }

    /// This thread sends the keepalives, so that they do not depend on a low-priority one.
    fn serve_request(&self, peer: NodeId, mut stream: Stream) -> io::Result<()> {
        self.client.position.check_member(peer)?;
        if self.client.position.compare_rank(peer).is_ge() {
            return Err(refuse_peer("the peer does not rank after this node"));
        }
        send_bytes(&mut stream, &*COMPILER_FINGERPRINT)?;
        let key = CodeKey(read_array(&mut stream)?);
        let stream = Mutex::new(stream);
        let lock_stream = || stream.lock().expect("no holder panics");
        let mut wasm = None;
        let mut get_wasm =
            || wasm.get_or_insert_with(|| request_module(&mut lock_stream()).ok()).clone();
        let (sender, receiver) = mpsc::channel();
        let artifact = thread::scope(|scope| {
            thread::Builder::new().name("compiler".to_owned()).spawn_scoped(scope, move || {
                lower_thread_priority();
                sender.send(self.cache.obtain_artifact(key, &mut get_wasm))
            })?;
            loop {
                match receiver.recv_timeout(KEEPALIVE_INTERVAL) {
                    Err(RecvTimeoutError::Timeout) => {
                        send_bytes(&mut *lock_stream(), &[PENDING_TAG])?;
                    }
                    result => return result.expect("the thread sends").map_err(io::Error::other),
                }
            }
        })?;
        self.client.position.check_member(peer)?;
        send_bytes(&mut *lock_stream(), &[ARTIFACT_TAG])?;
        send_blob(&mut *lock_stream(), &artifact)
    }
}

fn request_module(stream: &mut Stream) -> io::Result<Bytes> {
    send_bytes(stream, &[MODULE_REQUEST_TAG])?;
    read_blob(stream).map(Bytes::from)
}
