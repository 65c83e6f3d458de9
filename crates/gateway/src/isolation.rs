//! Sends HTTP callers elsewhere while this node is cut off from the cluster.
//!
//! A gRPC client changes nodes by itself, and its operator may need a node that is cut off.

use std::{
    mem,
    pin::{Pin, pin},
    time::Duration,
};

use axum::{
    extract::{Request, State},
    http::StatusCode,
    middleware::Next,
    response::{IntoResponse, Response},
};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use vatwork_types::{ShardId, status::NodeStatus};

use crate::{Gateway, http::ApiError};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The interval while the node is not suspected.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// Outlasts an election and the restart of a peer.
const MIN_FAILED_CHECK_COUNT: u32 = 15;
/// How long a request can wait in a node with [`Isolation::Partial`].
const PARTIAL_ISOLATION_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Isolation {
    #[default]
    None,
    /// The node and the peers that it reaches were a minority at the last check, or half of the nodes
    /// without a known leader of the control group.
    Suspected,
    /// They have been a minority for [`MIN_FAILED_CHECK_COUNT`] checks, and can still serve some shard.
    Partial,
    /// As `Partial`, and none of its replicas knows a leader.
    Total,
}

fn is_in_minority(status: &NodeStatus) -> bool {
    let up_count = status.peers.values().filter(|is_up| **is_up).count();
    status.peers.len() - up_count > up_count + 1
}

fn may_lack_tokens(status: &NodeStatus) -> bool {
    let up_count = status.peers.values().filter(|is_up| **is_up).count();
    let has_control_leader = (status.replicas.iter())
        .any(|replica| replica.shard == ShardId::CONTROL && replica.leader.is_some());
    is_in_minority(status) || (status.peers.len() - up_count > up_count && !has_control_leader)
}

impl Gateway {
    pub(crate) async fn watch_isolation(&self) -> ! {
        let (mut minority_count, mut leaderless_count) = (0, 0);
        loop {
            sleep(CHECK_INTERVAL).await;
            if *self.0.isolation.borrow() == Isolation::None {
                // A client fails permanently after 2 s of refusals.
                let refusal = self.0.token_refusals.notified();
                let _ = timeout(IDLE_CHECK_INTERVAL - CHECK_INTERVAL, refusal).await;
            }
            let status = self.0.backend.get_node_status().await;
            let has_leader = status.replicas.iter().any(|replica| replica.leader.is_some());
            minority_count = if is_in_minority(&status) { minority_count + 1 } else { 0 };
            leaderless_count =
                if has_leader { 0 } else { minority_count.min(leaderless_count + 1) };
            let isolation = match (minority_count, leaderless_count) {
                (_, MIN_FAILED_CHECK_COUNT..) => Isolation::Total,
                (MIN_FAILED_CHECK_COUNT.., _) => Isolation::Partial,
                _ if may_lack_tokens(&status) => Isolation::Suspected,
                _ => Isolation::None,
            };
            self.0
                .isolation
                .send_if_modified(|current| mem::replace(current, isolation) != isolation);
        }
    }

    /// Returns once a request that arrived at `start_time` should stop waiting for its answer.
    pub(crate) async fn wait_for_isolation(&self, start_time: Instant) {
        let mut isolation = self.0.isolation.subscribe();
        let deadline = start_time + PARTIAL_ISOLATION_TIMEOUT;
        loop {
            let current = *isolation.borrow_and_update();
            tokio::select! {
                _ = isolation.changed(), if current != Isolation::Total => {}
                () = async { sleep_until(deadline).await }, if current == Isolation::Partial => return,
                else => return,
            }
        }
    }

    /// Refuses `request`, or stops waiting for it, while the node is cut off.
    pub(crate) async fn run_unless_cut_off<T>(
        &self,
        request: Pin<&mut impl Future<Output = T>>,
    ) -> Result<T, ApiError> {
        let is_started = self.describe_isolation().is_none();
        if is_started {
            tokio::select! {
                biased;
                output = request => return Ok(output),
                () = self.wait_for_isolation(Instant::now()) => {}
            }
        }
        let message = self.format_isolation_message();
        Err(ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", message)
            .with_unknown_outcome(is_started))
    }

    /// `None` unless the isolation is total.
    pub(crate) fn describe_isolation(&self) -> Option<String> {
        (*self.0.isolation.borrow() == Isolation::Total).then(|| self.format_isolation_message())
    }

    /// `None` unless the node may have lacked tokens at the last check.
    pub(crate) fn describe_suspected_isolation(&self) -> Option<String> {
        (*self.0.isolation.borrow() != Isolation::None).then(|| self.format_isolation_message())
    }

    pub(crate) fn format_isolation_message(&self) -> String {
        format!("node={} is cut off from most of its peers; use another node", self.0.node)
    }
}

/// Middleware that applies [`Gateway::run_unless_cut_off`].
pub(crate) async fn refuse_while_cut_off(
    State(gateway): State<Gateway>,
    request: Request,
    next: Next,
) -> Response {
    gateway.run_unless_cut_off(pin!(next.run(request))).await.into_response()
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
