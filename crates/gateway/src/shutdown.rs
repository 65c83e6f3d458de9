//! A planned stop. An HTTP caller cannot resend safely without a key, so its request is either
//! refused before it runs, or answered.

use std::time::Duration;

use axum::{
    http::StatusCode,
    response::{IntoResponse, Response},
};
use tokio::{sync::watch, time::timeout};
use tonic::Status;

use crate::{Gateway, http::ApiError};

/// For the HTTP requests in flight. A promise can stay unsettled for ever.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);
/// For the last responses to be written.
const CLOSE_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum RequestPolicy {
    #[default]
    Serve,
    RefuseNew,
    EndAll,
}

/// Each HTTP request in flight and each connection holds a receiver, by which it is counted.
#[derive(Default)]
pub(crate) struct Shutdown {
    request_policy: watch::Sender<RequestPolicy>,
    pub is_closing: watch::Sender<bool>,
}

impl Gateway {
    /// Fails the health checks, refuses new HTTP requests, and waits for those in flight. gRPC
    /// streams continue, because their clients resend.
    pub async fn drain_requests(&self) {
        let policy = &self.0.shutdown.request_policy;
        policy.send_replace(RequestPolicy::RefuseNew);
        if timeout(DRAIN_TIMEOUT, policy.closed()).await.is_err() {
            let request_count = policy.receiver_count();
            tracing::warn!(request_count, timeout = ?DRAIN_TIMEOUT, "HTTP requests did not finish");
        }
    }

    /// Ends every request and stream with a status, and waits until the connections have sent it.
    pub async fn close_connections(&self) {
        let Shutdown { request_policy, is_closing } = &self.0.shutdown;
        request_policy.send_replace(RequestPolicy::EndAll);
        is_closing.send_replace(true);
        for outbox in self.0.tables.lock().outboxes.values_mut() {
            outbox.finish(Status::unavailable(self.format_shutdown_message()));
        }
        // A client that reads nothing loses its connection with the process.
        let _ = timeout(CLOSE_TIMEOUT, is_closing.closed()).await;
    }

    pub(crate) fn is_stopping(&self) -> bool {
        *self.0.shutdown.request_policy.borrow() != RequestPolicy::Serve
    }

    pub(crate) async fn wait_until_stopping(&self) {
        let mut policy = self.0.shutdown.request_policy.subscribe();
        // The sender lives as long as the gateway.
        let _ = policy.wait_for(|policy| *policy != RequestPolicy::Serve).await;
    }

    /// Admits an HTTP request, unless the node is stopping.
    pub(crate) fn start_request(&self) -> Option<RequestInFlight> {
        // Subscribing first ensures that `drain_requests` waits for each admitted request.
        let policy = self.0.shutdown.request_policy.subscribe();
        let is_admitted = *policy.borrow() == RequestPolicy::Serve;
        is_admitted.then_some(RequestInFlight(policy))
    }

    pub(crate) fn render_shutdown_error(&self, is_outcome_unknown: bool) -> Response {
        let message = self.format_shutdown_message();
        ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", message)
            .with_unknown_outcome(is_outcome_unknown)
            .into_response()
    }

    pub(crate) fn format_shutdown_message(&self) -> String {
        format!("node={} is stopping; use another node", self.0.node)
    }
}

pub(crate) struct RequestInFlight(watch::Receiver<RequestPolicy>);

impl RequestInFlight {
    /// Returns when the node can no longer obtain the request's outcome.
    pub async fn wait_for_exit(mut self) {
        // The sender lives as long as the gateway.
        let _ = self.0.wait_for(|policy| *policy == RequestPolicy::EndAll).await;
    }
}
