//! Serves TLS connections, and authenticates every request before routing it.

use std::{convert::Infallible, io, pin::pin, sync::Arc, time::Duration};

use axum::{
    Router,
    body::Body,
    http::{HeaderValue, Request, StatusCode, Version, header::CONNECTION, request::Parts},
    response::{IntoResponse, Response},
};
use futures::{FutureExt, future::OptionFuture};
use hyper::{body::Incoming, service::service_fn};
use hyper_util::{
    rt::{TokioExecutor, TokioIo, TokioTimer},
    server::conn::auto,
};
use parking_lot::Mutex;
use tokio::{
    io::AsyncBufRead,
    net::{TcpListener, TcpStream},
    runtime::Handle,
    sync::{Notify, Semaphore},
    time::{Instant, sleep},
};
use tokio_rustls::TlsAcceptor;
use tonic::Status;
use tower_service::Service;

use crate::{
    ConnectionLimits, Gateway, HandshakeSlot, accept_connections,
    arrival::{ArrivalReader, ArrivalTime},
    authentication::Caller,
    budget::{Budget, Holder, Lease, Owner, Share},
    exchange::OVERLOADED,
    grpc,
    half_close::wait_for_disconnection,
    head_timer::{HeadTimer, RequestPhase},
    http,
    limits::{HEAD_TIMEOUT, TRANSFER_TIMEOUT},
};

/// Routes under this path need no token. They must serve only static files.
pub const PUBLIC_PATH_PREFIX: &str = "/dashboard";
/// Each request to one of these computes the node's status.
const MONITORING_PATHS: [&str; 3] = ["/healthz", "/readyz", "/metrics"];
/// Detects clients that vanished without closing their connections.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(60);
const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_secs(5);
const MAX_STREAM_COUNT: u32 = 1024;
/// The HTTP/2 library ends a connection whose unread frames, at 256 bytes each, exceed half of this.
/// With frames of 16 bytes or more, a stream's own window of 1 MiB fills first.
const CONNECTION_WINDOW_BYTES: u32 = 32 << 20;
/// Also the limit of a request's head, as in HTTP/2.
const HTTP1_BUFFER_BYTES: usize = 16 << 10;
/// The HTTP library buffers a whole HTTP/2 frame outside every budget. So only one in this many of
/// the permitted connections can send frames above the protocol's default size.
const LARGE_FRAME_DIVISOR: usize = 64;
const DEFAULT_HTTP2_FRAME_BYTES: u32 = 16 << 10;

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
        limits: ConnectionLimits,
    ) -> io::Result<()> {
        tracing::info!(address = %listener.local_addr()?, ?limits, "serving clients");
        tls.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        let ConnectionLimits { authenticated_count, unauthenticated_count } = limits;
        let server = Arc::new(Server {
            gateway: self.clone(),
            acceptor: TlsAcceptor::from(Arc::new(tls)),
            router: http::build_router(self.clone()).merge(extra_routes),
            connections: Budget::new(authenticated_count, Share::Whole),
            large_frame_permits: Semaphore::new(authenticated_count.div_ceil(LARGE_FRAME_DIVISOR)),
        });
        let accept_task = accept_connections(
            listener,
            unauthenticated_count,
            authenticated_count,
            runtimes,
            |stream, slot| server.clone().run_connection(stream, slot),
        );
        let expiry_task = async {
            loop {
                sleep(EXPIRY_CHECK_INTERVAL).await;
                self.0.budgets.responses.evict_expired_leases(TRANSFER_TIMEOUT);
                self.close_expired_streams();
            }
        };
        let (isolation_task, tick_task) = (self.watch_isolation(), self.0.stalls.run_ticks());
        let rollout_task = self.supervise_rollouts();
        match futures::future::join5(
            accept_task,
            expiry_task,
            isolation_task,
            tick_task,
            rollout_task,
        )
        .await {}
    }
}

struct Server {
    gateway: Gateway,
    acceptor: TlsAcceptor,
    router: Router,
    /// Those that have authenticated, each charged to its first valid token and renewed by a request.
    connections: Budget,
    large_frame_permits: Semaphore,
}

/// The limit that a connection counts toward.
enum Slot {
    Unauthenticated { _slot: HandshakeSlot },
    Authenticated(Lease),
}

struct Connection {
    slot: Mutex<Slot>,
    close_signal: Arc<Notify>,
    phase: RequestPhase,
    arrival_time: Arc<Mutex<Instant>>,
}

impl Server {
    async fn run_connection(self: Arc<Self>, stream: TcpStream, slot: HandshakeSlot) {
        let connection = Connection {
            close_signal: slot.close_signal.clone(),
            slot: Mutex::new(Slot::Unauthenticated { _slot: slot }),
            phase: RequestPhase::default(),
            arrival_time: Arc::new(Mutex::new(Instant::now())),
        };
        let is_unauthenticated =
            |()| matches!(*connection.slot.lock(), Slot::Unauthenticated { .. });
        tokio::select! {
            result = self.serve_requests(stream, &connection) => {
                if let Err(error) = result {
                    tracing::debug!(%error, "client connection failed");
                }
            }
            true = sleep(HEAD_TIMEOUT).map(is_unauthenticated) => {}
        }
    }

    async fn serve_requests(
        self: &Arc<Self>,
        stream: TcpStream,
        connection: &Connection,
    ) -> Result<(), axum::BoxError> {
        // This moves the socket from the listener's I/O driver to that of the current runtime.
        let stream = TcpStream::from_std(stream.into_std()?)?;
        stream.set_nodelay(true)?;
        let (reader, writer) = stream.into_split();
        let arrival_time = connection.arrival_time.clone();
        let reader = ArrivalReader::new(reader, self.gateway.clone(), arrival_time);
        let mut is_closing = self.gateway.0.shutdown.is_closing.subscribe();
        let stream = tokio::select! {
            biased;
            _ = is_closing.wait_for(|is_closing| *is_closing) => return Ok(()),
            stream = self.acceptor.accept(tokio::io::join(reader, writer)) => stream?,
        };
        let is_http2 = stream.get_ref().1.alpn_protocol() == Some(b"h2");
        let permit = is_http2.then(|| self.large_frame_permits.try_acquire().ok()).flatten();
        let max_frame_bytes = match permit {
            Some(_) => vatwork_api::MAX_HTTP2_FRAME_BYTES,
            None => DEFAULT_HTTP2_FRAME_BYTES,
        };
        let tls_stream = Arc::new(Mutex::new(stream));
        let stream = HeadTimer::new(tls_stream.clone(), connection.phase.clone());
        let mut builder = auto::Builder::new(TokioExecutor::new());
        builder.http1().max_buf_size(HTTP1_BUFFER_BYTES).half_close(true);
        builder
            .http2()
            .timer(TokioTimer::new())
            .keep_alive_interval(KEEP_ALIVE_INTERVAL)
            .max_frame_size(max_frame_bytes)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_pending_accept_reset_streams(MAX_STREAM_COUNT as usize)
            .max_concurrent_streams(MAX_STREAM_COUNT);
        let service = service_fn(|request| self.handle_request(request, connection, &tls_stream));
        let mut requests = pin!(builder.serve_connection(TokioIo::new(stream), service));
        tokio::select! {
            biased;
            result = &mut requests => return result,
            _ = is_closing.wait_for(|is_closing| *is_closing) => {}
        }
        requests.as_mut().graceful_shutdown();
        requests.await
    }

    fn handle_request<S: AsyncBufRead + Unpin>(
        self: &Arc<Self>,
        mut request: Request<Incoming>,
        connection: &Connection,
        tls_stream: &Arc<Mutex<S>>,
    ) -> impl Future<Output = Result<Response, Infallible>> + use<S> {
        let caller = self.gateway.authenticate(request.headers());
        let owner =
            caller.as_ref().map_or(Owner::Anonymous, |caller| Owner::Token(caller.principal.token));
        let holder = Holder { owner, close_signal: connection.close_signal.clone() };
        if caller.is_ok() {
            match &mut *connection.slot.lock() {
                Slot::Authenticated(lease) => lease.renew(),
                slot => *slot = Slot::Authenticated(self.connections.charge(&holder, 1)),
            }
        }
        let head_lease = self.gateway.0.budgets.charge_head(&holder, &request);
        let phase = (request.version() != Version::HTTP_2).then(|| connection.phase.clone());
        phase.as_ref().map_or_else(|| connection.phase.disable_timer(), RequestPhase::advance);
        if phase.is_some() {
            request.extensions_mut().insert(ArrivalTime(*connection.arrival_time.lock()));
        }
        let server = self.clone();
        let disconnection = phase.is_some().then(|| {
            wait_for_disconnection(
                tls_stream.clone(),
                connection.arrival_time.clone(),
                request.uri().path(),
            )
        });
        async move {
            let has_key = http::has_idempotency_key(&request);
            let response = tokio::select! {
                biased;
                response = server.route_request(request.map(Body::new), caller, &holder) => response,
                Some(error) = OptionFuture::from(disconnection) => error.into_response(),
            };
            let mut response =
                if has_key { http::mark_inconclusive_error(response) } else { response };
            if phase.is_some() && server.gateway.is_stopping() {
                response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            phase.inspect(|phase| phase.advance());
            let budgets = &server.gateway.0.budgets;
            Ok(response.map(|body| budgets.charge_response(holder, head_lease, body)))
        }
    }

    async fn route_request(
        &self,
        request: Request<Body>,
        caller: Result<Arc<Caller>, Status>,
        holder: &Holder,
    ) -> Response {
        let (head, body) = request.into_parts();
        if let Some(method) = head.uri.path().strip_prefix(grpc::PATH_PREFIX) {
            let response =
                async { self.gateway.call_grpc_method(method, caller?, holder, body).await };
            return response.await.unwrap_or_else(Status::into_http);
        }
        let caller = match caller {
            Ok(caller) => caller,
            Err(_) if head.uri.path().starts_with(PUBLIC_PATH_PREFIX) => {
                return self.call_router(head, Body::empty()).await;
            }
            Err(status) => {
                http::discard_body(body).await;
                let error = http::ApiError::from(vatwork_client::Error::from(status));
                return error.with_unknown_outcome(false).into_response();
            }
        };
        let Some(request_in_flight) = self.gateway.start_request() else {
            http::discard_body(body).await;
            return self.gateway.render_shutdown_error(false);
        };
        tokio::select! {
            biased;
            response = self.serve_http_request(head, body, caller, holder) => response,
            () = request_in_flight.wait_for_exit() => self.gateway.render_shutdown_error(true),
        }
    }

    async fn serve_http_request(
        &self,
        mut head: Parts,
        body: Body,
        caller: Arc<Caller>,
        holder: &Holder,
    ) -> Response {
        let budgets = &self.gateway.0.budgets;
        let is_monitoring = MONITORING_PATHS.contains(&head.uri.path());
        let is_overloaded = !is_monitoring && budgets.has_too_many_requests(holder);
        let refusal = http::check_encodings(&head.headers).err();
        if let Some(error) = refusal.or(is_overloaded.then(|| OVERLOADED.into())) {
            http::discard_body(body).await;
            return error.into_response();
        }
        let (body, _lease) =
            match http::read_body(body, head.uri.path(), &budgets.bodies, holder).await {
                Ok(result) => result,
                Err(error) => return error.into_response(),
            };
        if let Some(route) = http::DirectRoute::match_request(&head) {
            return route.serve_request(&self.gateway, &caller, &head, body).await;
        }
        if head.uri.path() == "/healthz"
            && let Some(message) = self.gateway.describe_isolation()
        {
            return (StatusCode::SERVICE_UNAVAILABLE, message + "\n").into_response();
        }
        let _guard = match is_monitoring {
            true => Some(caller.status_lock.lock().await),
            false => None,
        };
        if let Some(inspector) = caller.find_inspector() {
            head.extensions.insert(inspector);
        }
        head.extensions.insert(caller.clone());
        self.call_router(head, Body::from(body)).await
    }

    async fn call_router(&self, head: Parts, body: Body) -> Response {
        let Ok(response) = self.router.clone().call(Request::from_parts(head, body)).await;
        response
    }
}
