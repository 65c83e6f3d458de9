//! What the node supplies to the gateway: its backend, and the monitoring routes.

use std::{collections::BTreeSet, pin::Pin};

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
    monitoring::metrics::{CONTENT_TYPE, render_metrics},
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

/// The body also lists the stalls that leave the node ready, because their cause is elsewhere.
async fn report_readiness(State(events): State<EventSender>) -> impl IntoResponse {
    let status = events.fetch_status().await;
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

async fn report_metrics(State(events): State<EventSender>) -> impl IntoResponse {
    ([(header::CONTENT_TYPE, CONTENT_TYPE)], render_metrics(events.fetch_status().await))
}
