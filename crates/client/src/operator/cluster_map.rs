//! Reads the cluster map. One node's copy is not enough, because that node may be cut off.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use vatwork_types::{
    NodeId, ShardId,
    cluster_map::ClusterMap,
    control::{ControlRequest, ControlResponse},
    recovery::LEASE_WAIT_DURATION,
    status::NodeStatus,
};

use super::{MAP_POLL_INTERVAL, Operator};
use crate::{Error, Result};

/// How long [`Operator::get_cluster_map`] waits for the control group, and then for each node.
const MAP_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CONCURRENT_STATUS_COUNT: usize = 128;
/// How long [`Operator::wait_for_revocation`] waits for the nodes before it waits for their leases.
const REVOCATION_TIMEOUT: Duration = Duration::from_secs(5);
const LEASE_POLL_INTERVAL: Duration = Duration::from_secs(1);

pub struct RevocationStatus {
    /// These may accept the token until they reach the cluster.
    pub unconfirmed_nodes: BTreeSet<NodeId>,
    /// No shard accepts the token, so `unconfirmed_nodes` serve it only their status and metrics.
    pub is_enforced: bool,
}

pub struct ClusterSurvey {
    /// The newest map that the nodes of `statuses` had.
    pub map: ClusterMap,
    /// Of the nodes in `map` that answered.
    pub statuses: BTreeMap<NodeId, NodeStatus>,
}

impl Operator {
    /// Has every change that was answered before this call. Waits while the control group is down.
    pub async fn get_committed_cluster_map(&self) -> Result<ClusterMap> {
        self.request_map(ControlRequest::GetCommittedClusterMap).await
    }

    /// The committed map or, while the control group is down, the newest of any reachable node.
    pub async fn get_cluster_map(&self) -> Result<ClusterMap> {
        match timeout(MAP_TIMEOUT, self.get_committed_cluster_map()).await {
            Ok(result) => result,
            Err(_) => Ok(self.survey_cluster(None, MAP_TIMEOUT).await?.map),
        }
    }

    pub async fn list_kernel_shards(&self) -> Result<Vec<ShardId>> {
        let shards = self.get_cluster_map().await?.shards.into_keys();
        Ok(shards.filter(|&shard| shard != ShardId::CONTROL).collect())
    }

    /// Asks each node directly, so it needs no quorum. `known_map` saves a request if it is current.
    pub async fn survey_cluster(
        &self,
        known_map: Option<ClusterMap>,
        node_timeout: Duration,
    ) -> Result<ClusterSurvey> {
        let mut map = match known_map {
            Some(map) => map,
            None => self.request_map(ControlRequest::GetClusterMap).await?,
        };
        let topology = self.client.get_topology();
        let nodes = map.nodes.keys().chain(topology.nodes.keys()).copied().collect();
        let mut statuses = self.fetch_statuses(nodes, node_timeout).await;
        let newest = statuses.iter().max_by_key(|(_, status)| status.map_version);
        if let Some((&newest_node, status)) = newest
            && status.map_version > map.version.min(topology.version)
            && let Ok(Ok(newest_map)) =
                timeout(node_timeout, self.client.fetch_cluster_map(newest_node)).await
        {
            map = newest_map;
            let new_nodes = map.nodes.keys().filter(|node| !topology.nodes.contains_key(node));
            statuses.extend(self.fetch_statuses(new_nodes.copied().collect(), node_timeout).await);
        }
        statuses.retain(|node, _| map.nodes.contains_key(node));
        Ok(ClusterSurvey { map, statuses })
    }

    /// Returns the nodes that are unreachable, or that still lack `map` after `timeout`.
    pub async fn wait_for_map_propagation(
        &self,
        map: &ClusterMap,
        timeout: Duration,
    ) -> BTreeSet<NodeId> {
        let deadline = Instant::now() + timeout;
        let wait_for_node = |node| async move {
            while self.get_node_status(node).await?.map_version < map.version {
                sleep(MAP_POLL_INTERVAL).await;
            }
            Ok::<_, Error>(())
        };
        let lagging_nodes = stream::iter(map.nodes.keys().copied())
            .map(|node| async move {
                let result = timeout_at(deadline, wait_for_node(node)).await;
                (!matches!(result, Ok(Ok(())))).then_some(node)
            })
            .buffer_unordered(MAX_CONCURRENT_STATUS_COUNT)
            .filter_map(std::future::ready);
        lagging_nodes.collect().await
    }

    /// Returns once each node has `map`, which follows a revocation, or can no longer hold a lease from before it.
    /// It does not ask `confirmed_node`. `report_lease_wait` gets the nodes whose leases it is about to wait for.
    pub async fn wait_for_revocation(
        &self,
        map: &ClusterMap,
        confirmed_node: Option<NodeId>,
        report_lease_wait: impl FnOnce(&BTreeSet<NodeId>),
    ) -> RevocationStatus {
        let mut asked_map = map.clone();
        asked_map.nodes.retain(|&node, _| Some(node) != confirmed_node);
        let mut nodes = self.wait_for_map_propagation(&asked_map, REVOCATION_TIMEOUT).await;
        let can_renew_leases = map.can_renew_leases(&nodes);
        if !nodes.is_empty() {
            report_lease_wait(&nodes);
        }
        let deadline = Instant::now() + LEASE_WAIT_DURATION;
        while !nodes.is_empty() && Instant::now() < deadline {
            sleep(LEASE_POLL_INTERVAL).await;
            nodes = &nodes & &self.wait_for_map_propagation(&asked_map, LEASE_POLL_INTERVAL).await;
        }
        RevocationStatus {
            is_enforced: nodes.is_empty() || !can_renew_leases,
            unconfirmed_nodes: nodes,
        }
    }

    async fn fetch_statuses(
        &self,
        nodes: BTreeSet<NodeId>,
        node_timeout: Duration,
    ) -> BTreeMap<NodeId, NodeStatus> {
        let fetch_status = |node| async move {
            let status = timeout(node_timeout, self.get_node_status(node)).await.ok()?.ok()?;
            Some((node, status))
        };
        let statuses = stream::iter(nodes)
            .map(fetch_status)
            .buffer_unordered(MAX_CONCURRENT_STATUS_COUNT)
            .filter_map(std::future::ready);
        statuses.collect().await
    }

    async fn request_map(&self, request: ControlRequest) -> Result<ClusterMap> {
        match self.send_control(request).await? {
            Some(ControlResponse::ClusterMap(map)) => Ok(*map),
            response => Err(Error::from_unexpected_response(response)),
        }
    }
}
