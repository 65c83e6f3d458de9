//! The state that a node's connections share, and the node's handle to it.

use std::sync::Arc;

use axum::http::HeaderMap;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, watch};
use tonic::Status;
use vatwork_api::{ShardRoute, Topology, token::REVOKED_TOKEN_MESSAGE};
use vatwork_types::{
    NodeId, ShardId, TokenId,
    cluster_map::ClusterMap,
    latency::LatencyHistogram,
    request::{ReplyAddress, Response},
};

use crate::{
    Backend,
    authentication::{Caller, CallerTable, describe_expired_token, describe_invalid_token},
    budget::Holder,
    isolation::Isolation,
    limits::MemoryBudgets,
    outbox::Outbox,
    rollout_previews::Previews,
    shutdown::Shutdown,
    stalls::StallDetector,
};

/// Only the `async` methods wait or need a runtime.
#[derive(Clone)]
pub struct Gateway(pub(crate) Arc<GatewayState>);

pub(crate) struct GatewayState {
    pub node: NodeId,
    /// The trusted authorities as PEM text, for connections to other nodes' client ports.
    pub ca_certificate: String,
    pub backend: Arc<dyn Backend>,
    pub budgets: MemoryBudgets,
    pub tables: Mutex<Tables>,
    pub isolation: watch::Sender<Isolation>,
    /// Brings the next check of `isolation` forward.
    pub token_refusals: Notify,
    /// The cluster map or the control group's leader has changed.
    pub rollout_changes: Notify,
    pub previews: Previews,
    pub stalls: StallDetector,
    pub shutdown: Shutdown,
}

#[derive(Default)]
pub(crate) struct Tables {
    pub map: Option<Arc<ClusterMap>>,
    callers: CallerTable,
    /// By connection ID.
    pub outboxes: FxHashMap<u64, Outbox>,
    pub leaders: FxHashMap<ShardId, NodeId>,
    call_latency: LatencyHistogram,
    last_connection_id: u64,
}

impl Gateway {
    pub fn new(node: NodeId, backend: Arc<dyn Backend>, ca_certificate: String) -> Self {
        // A response addressed to this node's previous process must match no connection.
        let tables =
            Tables { last_connection_id: rand::random_range(0..1 << 62), ..Tables::default() };
        let (budgets, isolation, token_refusals, stalls, shutdown) = Default::default();
        let tables = Mutex::new(tables);
        Self(Arc::new(GatewayState {
            node,
            ca_certificate,
            backend,
            budgets,
            tables,
            isolation,
            token_refusals,
            rollout_changes: Notify::new(),
            previews: Previews::default(),
            stalls,
            shutdown,
        }))
    }

    /// Queues each response on its connection, if that is still open.
    pub fn deliver_responses(&self, responses: impl IntoIterator<Item = (ReplyAddress, Response)>) {
        let now = tokio::time::Instant::now();
        let Tables { outboxes, leaders, call_latency, .. } = &mut *self.0.tables.lock();
        for (address, response) in responses {
            if let Some(outbox) = outboxes.get_mut(&address.connection_id) {
                outbox.call_timer.handle_response(now, address.request_id, &response, call_latency);
                outbox.push_response(address.request_id, response, leaders);
            }
        }
    }

    /// Covers every call that this node has accepted from a client and answered with its outcome.
    pub fn get_call_latency(&self) -> LatencyHistogram {
        self.0.tables.lock().call_latency.clone()
    }

    /// Tells the connections that have used `shard` to resend their unanswered requests.
    pub fn reset_route(&self, shard: ShardId, leader: Option<NodeId>) {
        let mut tables = self.0.tables.lock();
        match leader {
            Some(leader) => tables.leaders.insert(shard, leader),
            None => tables.leaders.remove(&shard),
        };
        if shard == ShardId::CONTROL {
            self.0.rollout_changes.notify_one();
        }
        for outbox in tables.outboxes.values_mut() {
            outbox.reset_route(shard, leader);
            // The previous leader tells its clients too, but it may be starved.
            if leader == Some(self.0.node) {
                outbox.send_leader_hint(shard, self.0.node);
            }
        }
    }

    /// Replaces the valid tokens and the topology, and ends the streams of revoked tokens.
    pub fn set_cluster_map(&self, map: Arc<ClusterMap>) {
        self.close_expired_streams();
        let mut tables = self.0.tables.lock();
        tables.callers.update_tokens(&map);
        let has_new_nodes = tables.map.as_ref().is_some_and(|old_map| old_map.nodes != map.nodes);
        for outbox in tables.outboxes.values_mut() {
            if map.revoked_tokens.contains(&outbox.token) {
                outbox.close(Status::unauthenticated(REVOKED_TOKEN_MESSAGE));
            } else if !map.is_valid_token(outbox.token) {
                outbox.close(describe_invalid_token());
            } else if has_new_nodes {
                // An idle client must learn the addresses before the nodes that it knows are gone.
                outbox.request_frame();
            }
        }
        tables.map = Some(map);
        self.0.rollout_changes.notify_one();
    }

    /// A stream that sends a frame is checked then. This ends those that only wait.
    pub(crate) fn close_expired_streams(&self) {
        let Tables { map: Some(map), outboxes, .. } = &mut *self.0.tables.lock() else { return };
        if map.token_expiry_times.is_empty() {
            return;
        }
        let unix_time_us = vatwork_client::get_unix_time_us();
        for outbox in outboxes.values_mut() {
            if map.has_token_expired(outbox.token, unix_time_us) {
                outbox.close(describe_expired_token());
            }
        }
    }

    /// Lets whoever presents `text` create tokens, and nothing else.
    pub fn add_recovery_token(&self, text: &str) {
        self.0.tables.lock().callers.add_recovery_token(text);
    }

    pub(crate) fn authenticate(&self, headers: &HeaderMap) -> Result<Arc<Caller>, Status> {
        let tables = self.0.tables.lock();
        if tables.map.is_none() {
            return Err(Status::unavailable(format!("node={} is starting", self.0.node)));
        }
        // The token may be newer than the map of a node that is cut off.
        let caller = tables.callers.authenticate(headers).map_err(|status| {
            self.0.token_refusals.notify_one();
            match self.describe_suspected_isolation() {
                Some(message) => Status::unavailable(format!("cannot verify the token: {message}")),
                None => status,
            }
        })?;
        caller.check_expiry().map(|()| caller)
    }

    /// Fails if the token has been revoked or has expired since it was authenticated.
    pub(crate) fn check_caller(&self, caller: &Caller) -> Result<(), Status> {
        let map = self.0.tables.lock().map.clone().unwrap_or_default();
        caller.check_expiry()?;
        map.is_valid_token(caller.principal.token).then_some(()).ok_or_else(describe_invalid_token)
    }

    /// Returns the new connection's ID.
    pub(crate) fn open_outbox(&self, token: TokenId, holder: Holder) -> u64 {
        let mut tables = self.0.tables.lock();
        let mut outbox = Outbox::new(token, self.0.budgets.responses.clone(), holder);
        if !tables.map.as_ref().is_some_and(|map| map.is_valid_token(token)) {
            outbox.close(describe_invalid_token());
        }
        tables.last_connection_id += 1;
        let connection_id = tables.last_connection_id;
        tables.outboxes.insert(connection_id, outbox);
        connection_id
    }

    pub(crate) fn get_topology(&self) -> Topology {
        let tables = self.0.tables.lock();
        let (map, leaders) = (tables.map.clone().unwrap_or_default(), tables.leaders.clone());
        drop(tables);
        let nodes =
            map.nodes.iter().map(|(&node, descriptor)| (node, descriptor.client_address.clone()));
        let shards = map.shards.iter().map(|(&shard, placement)| {
            let replicas = placement.iter_nodes().collect();
            let leader = Some(*leaders.get(&shard).unwrap_or(&placement.preferred_leader));
            (
                shard,
                ShardRoute {
                    replicas,
                    leader,
                    is_dedicated: placement.is_dedicated,
                    is_forming: placement.is_forming(),
                },
            )
        });
        let (version, source_node) = (map.version, self.0.node);
        Topology { version, source_node, nodes: nodes.collect(), shards: shards.collect() }
    }
}
