//! Accepts TLS connections and authenticates every request before routing it.

use std::{convert::Infallible, io, sync::Arc, time::Duration};

use axum::{
    Router,
    body::Body,
    http::Request,
    response::{IntoResponse, Response},
};
use hyper::{body::Incoming, service::service_fn};
use hyper_util::{
    rt::{TokioExecutor, TokioIo, TokioTimer},
    server::conn::auto,
};
use tokio::{
    net::{TcpListener, TcpStream},
    runtime::Handle,
    sync::{Notify, Semaphore},
    task::JoinSet,
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;
use tower_service::Service;

use crate::{Gateway, grpc, http};

/// Routes under this path need no token. They must serve only static files.
pub const PUBLIC_PATH_PREFIX: &str = "/dashboard";
/// Further connections wait to be accepted.
pub const MAX_CONNECTION_COUNT: usize = 16_384;
/// A connection that presents no valid token within this time is closed.
const AUTHENTICATION_TIMEOUT: Duration = Duration::from_secs(30);
/// Detects clients that vanished without closing their connections.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(60);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_STREAM_COUNT: u32 = 1024;

impl Gateway {
    /// Serves gRPC, the HTTP API and `extra_routes`, each to holders of a valid token only,
    /// except under [`PUBLIC_PATH_PREFIX`].
    ///
    /// A handler can require the request extension `Inspector`. Dropping the future closes
    /// every connection. Connections are spread over `runtimes`, or stay on the current runtime if
    /// that is empty.
    pub async fn serve(
        &self,
        listener: TcpListener,
        mut tls: rustls::ServerConfig,
        extra_routes: Router,
        runtimes: Vec<Handle>,
        max_connection_count: usize,
    ) -> io::Result<()> {
        tracing::info!(address = %listener.local_addr()?, "serving clients");
        tls.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        let router = http::build_router(self.clone()).merge(grpc::build_router(self.clone()));
        let server = Arc::new(Server {
            gateway: self.clone(),
            acceptor: TlsAcceptor::from(Arc::new(tls)),
            router: router.merge(extra_routes),
        });
        let mut connections = JoinSet::new();
        let mut runtimes = runtimes.into_iter().cycle();
        loop {
            tokio::select! {
                Some(_) = connections.join_next() => {}
                result = listener.accept(), if connections.len() < max_connection_count => match result {
                    Ok((stream, _)) => {
                        let runtime = runtimes.next().unwrap_or_else(Handle::current);
                        connections.spawn_on(server.clone().run_connection(stream), &runtime);
                    }
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a client connection");
                        sleep(ACCEPT_RETRY_DELAY).await;
                    }
                }
            }
        }
    }
}

struct Server {
    gateway: Gateway,
    acceptor: TlsAcceptor,
    router: Router,
}

impl Server {
    async fn run_connection(self: Arc<Self>, stream: TcpStream) {
        let authentication_signal = Notify::new();
        tokio::select! {
            result = self.serve_requests(stream, &authentication_signal) => {
                if let Err(error) = result {
                    tracing::debug!(%error, "client connection failed");
                }
            }
            Err(_) = timeout(AUTHENTICATION_TIMEOUT, authentication_signal.notified()) => {}
        }
    }

    async fn serve_requests(
        &self,
        stream: TcpStream,
        authentication_signal: &Notify,
    ) -> Result<(), axum::BoxError> {
        // This moves the socket from the listener's I/O driver to that of the current runtime.
        let stream = TcpStream::from_std(stream.into_std()?)?;
        stream.set_nodelay(true)?;
        let stream = TokioIo::new(self.acceptor.accept(stream).await?);
        let mut builder = auto::Builder::new(TokioExecutor::new());
        builder
            .http2()
            .timer(TokioTimer::new())
            .keep_alive_interval(KEEP_ALIVE_INTERVAL)
            .max_frame_size(vatwork_api::MAX_HTTP2_FRAME_BYTES)
            .max_concurrent_streams(MAX_STREAM_COUNT);
        let service = service_fn(|request| self.handle_request(request, authentication_signal));
        builder.serve_connection(stream, service).await
    }

    fn handle_request(
        &self,
        mut request: Request<Incoming>,
        authentication_signal: &Notify,
    ) -> impl Future<Output = Result<Response, Infallible>> + use<> {
        let caller = self.gateway.authenticate(request.headers());
        let caller = caller.inspect(|_| authentication_signal.notify_one());
        let mut router = self.router.clone();
        async move {
            if let Ok(caller) = &caller {
                if let Some(inspector) = caller.find_inspector() {
                    request.extensions_mut().insert(inspector);
                }
                request.extensions_mut().insert(caller.clone());
            }
            let is_grpc = request.uri().path().starts_with(grpc::PATH_PREFIX);
            match caller {
                Ok(_) if is_grpc => router.call(request).await,
                Ok(caller) => {
                    let (head, body) = request.into_parts();
                    match http::read_body(Body::new(body), &caller.body_budget).await {
                        Ok((body, _permit)) => {
                            router.call(Request::from_parts(head, Body::from(body))).await
                        }
                        Err(error) => Ok(error.into_response()),
                    }
                }
                Err(_) if request.uri().path().starts_with(PUBLIC_PATH_PREFIX) => {
                    router.call(request).await
                }
                Err(status) if is_grpc => Ok(status.into_http()),
                Err(status) => {
                    let _ =
                        http::read_body(Body::new(request.into_body()), &Semaphore::new(0)).await;
                    Ok(http::ApiError::from(vatwork_client::Error::from(status)).into_response())
                }
            }
        }
    }
}
