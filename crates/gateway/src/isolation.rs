//! Sends HTTP callers elsewhere while this node is cut off from the cluster.
//!
//! A gRPC client changes nodes by itself, and its operator may need a node that is cut off.

use std::time::Duration;

use axum::{
    extract::{Request, State},
    http::StatusCode,
    middleware::Next,
    response::{IntoResponse, Response},
};
use tokio::time::sleep;
use vatwork_types::status::NodeStatus;

use crate::{Gateway, http::ApiError};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The interval while the node is not suspected.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// Outlasts an election and the restart of a peer.
const MIN_FAILED_CHECK_COUNT: u32 = 15;

/// Whether no replica knows a leader, and the node and the peers that it reaches are a minority.
fn is_in_minority(status: &NodeStatus) -> bool {
    let up_count = status.peers.values().filter(|is_up| **is_up).count();
    status.peers.len() - up_count > up_count + 1
        && status.replicas.iter().all(|replica| replica.leader.is_none())
}

impl Gateway {
    pub(crate) async fn watch_isolation(&self) -> ! {
        let mut failed_count = 0;
        loop {
            sleep(if failed_count == 0 { IDLE_CHECK_INTERVAL } else { CHECK_INTERVAL }).await;
            let status = self.0.backend.get_node_status().await;
            failed_count = if is_in_minority(&status) { failed_count + 1 } else { 0 };
            self.0.is_cut_off.send_if_modified(|is_cut_off| {
                let was_cut_off = *is_cut_off;
                *is_cut_off = failed_count >= MIN_FAILED_CHECK_COUNT;
                *is_cut_off != was_cut_off
            });
        }
    }

    /// `None` unless the node is cut off.
    pub(crate) fn describe_isolation(&self) -> Option<String> {
        self.0.is_cut_off.borrow().then(|| self.format_isolation_message())
    }

    fn format_isolation_message(&self) -> String {
        format!("node={} is cut off from most of its peers; use another node", self.0.node)
    }
}

/// Middleware that refuses a request, or stops waiting for its answer, while the node is cut off.
pub(crate) async fn refuse_while_cut_off(
    State(gateway): State<Gateway>,
    request: Request,
    next: Next,
) -> Response {
    let mut is_cut_off = gateway.0.is_cut_off.subscribe();
    let is_started = !*is_cut_off.borrow();
    if is_started {
        tokio::select! {
            biased;
            response = next.run(request) => return response,
            _ = is_cut_off.changed() => {}
        }
    }
    ApiError::new(
        StatusCode::SERVICE_UNAVAILABLE,
        "unavailable",
        gateway.format_isolation_message(),
    )
    .with_unknown_outcome(is_started)
    .into_response()
}

#[cfg(test)]
mod tests {
    use vatwork_types::NodeId;

    use super::*;

    #[test]
    fn node_is_in_a_minority_only_if_more_peers_are_down_than_its_side_has_nodes() {
        let is_minority = |peers: &[bool]| {
            let peers = (2..).map(NodeId).zip(peers.iter().copied()).collect();
            is_in_minority(&NodeStatus { peers, ..NodeStatus::default() })
        };
        assert!(is_minority(&[false, false]) && is_minority(&[true, false, false, false]));
        assert!(!is_minority(&[]) && !is_minority(&[false]));
        assert!(!is_minority(&[true, false]) && !is_minority(&[true, false, false]));
    }
}
