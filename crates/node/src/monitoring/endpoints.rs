//! What the node supplies to the gateway: its backend, and the monitoring routes.

use std::pin::Pin;

use axum::{
    Router,
    extract::State,
    http::{StatusCode, header},
    response::IntoResponse,
    routing::get,
};
use vatwork_gateway::{Backend, RequestBatch};
use vatwork_types::status::NodeStatus;

use crate::{
    monitoring::metrics::render_metrics,
    threads::event::{Event, EventSender},
};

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

/// An answer shows that the event loop is not blocked.
async fn report_health(State(events): State<EventSender>) -> &'static str {
    events.fetch_status().await;
    "ok\n"
}

async fn report_readiness(State(events): State<EventSender>) -> impl IntoResponse {
    let status = events.fetch_status().await;
    if status.is_ready && !status.is_shutting_down {
        (StatusCode::OK, "ready\n")
    } else {
        (StatusCode::SERVICE_UNAVAILABLE, "not ready\n")
    }
}

async fn report_metrics(State(events): State<EventSender>) -> impl IntoResponse {
    let text = render_metrics(&events.fetch_status().await);
    ([(header::CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], text)
}
