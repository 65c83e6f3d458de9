//! What the node supplies to the gateway: its backend, and the monitoring routes.

use std::{collections::BTreeSet, pin::Pin, time::Duration};

use axum::{
    Router,
    extract::FromRequestParts,
    http::{StatusCode, header, request::Parts},
    response::IntoResponse,
    routing::get,
};
use tokio::time::timeout;
use vatwork_gateway::{Backend, RequestBatch};
use vatwork_types::status::NodeStatus;

use crate::{
    monitoring::metrics::{CONTENT_TYPE, render_metrics},
    threads::event::{Event, EventSender},
};

const EVENT_LOOP_TIMEOUT: Duration = Duration::from_secs(3);

impl Backend for EventSender {
    fn submit_requests(&self, batch: RequestBatch) {
        self.send(Event::Requests(batch));
    }

    fn get_node_status(&self) -> Pin<Box<dyn Future<Output = NodeStatus> + Send>> {
        let events = self.clone();
        Box::pin(async move { events.fetch_status().await })
    }
}

/// The gateway requires a valid token for each of these routes.
pub(crate) fn build_monitoring_routes(events: EventSender) -> Router {
    Router::new()
        .route("/healthz", get(report_health))
        .route("/readyz", get(report_readiness))
        .route("/metrics", get(report_metrics))
        .with_state(events)
}

/// The node's status. A request for it fails with 503 if the event loop does not answer.
struct Status(NodeStatus);

impl FromRequestParts<EventSender> for Status {
    type Rejection = (StatusCode, &'static str);

    async fn from_request_parts(
        _: &mut Parts,
        events: &EventSender,
    ) -> Result<Self, Self::Rejection> {
        let status = timeout(EVENT_LOOP_TIMEOUT, events.fetch_status()).await;
        status.map(Self).or(Err((StatusCode::SERVICE_UNAVAILABLE, "the event loop is blocked\n")))
    }
}

async fn report_health(_: Status) -> &'static str {
    "ok\n"
}

/// The body also lists the stalls that leave the node ready, because their cause is elsewhere.
async fn report_readiness(Status(status): Status) -> impl IntoResponse {
    let (code, verdict) = match status.is_ready {
        true => (StatusCode::OK, "ready"),
        false => (StatusCode::SERVICE_UNAVAILABLE, "not ready"),
    };
    let stalls = status.replicas.iter().flat_map(|replica| {
        replica.stalls.iter().map(|stall| format!("shard={}: {stall}", replica.shard))
    });
    let causes = BTreeSet::from_iter(stalls.chain(status.unready_reasons));
    (code, causes.iter().fold(format!("{verdict}\n"), |body, cause| body + cause + "\n"))
}

async fn report_metrics(Status(status): Status) -> impl IntoResponse {
    ([(header::CONTENT_TYPE, CONTENT_TYPE)], render_metrics(status))
}

#[cfg(test)]
mod tests {
    use axum::http::Request;

    use super::*;
    use crate::threads::event::create_event_queue;

    #[tokio::test(start_paused = true)]
    async fn blocked_event_loop_is_reported_with_its_cause() {
        let (events, _unread_queue) = create_event_queue();
        let result =
            Status::from_request_parts(&mut Request::new(()).into_parts().0, &events).await;
        assert_eq!(
            result.err(),
            Some((StatusCode::SERVICE_UNAVAILABLE, "the event loop is blocked\n"))
        );
    }
}
