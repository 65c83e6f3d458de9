//! The cluster's state as an operator sees it, and waiting for conditions on it.

use std::{collections::BTreeMap, fmt::Write, sync::Arc, time::Duration};

use vatwork_types::{
    NodeId, ShardId,
    cluster_map::ClusterMap,
    status::{NodeStatus, ShardHealth, ShardSummary, summarize_shards},
};

use super::{Cluster, Process};

/// In simulated time.
pub const CONDITION_TIMEOUT: Duration = Duration::from_secs(180);

impl Cluster {
    pub fn get_statuses(&self) -> BTreeMap<NodeId, NodeStatus> {
        let processes = self.processes.iter();
        processes
            .map(|(&node, process)| (node, process.host.get_status(self.get_now(node))))
            .collect()
    }

    /// The newest map of any running node.
    pub fn get_map(&self) -> Arc<ClusterMap> {
        let maps = self.processes.values().filter_map(|process| process.map.clone());
        maps.max_by_key(|map| map.version).unwrap_or_default()
    }

    pub fn get_shard_summaries(&self) -> Vec<ShardSummary> {
        summarize_shards(&self.get_map(), &self.get_statuses())
    }

    pub fn get_leader(&self, shard: ShardId) -> Option<NodeId> {
        self.get_shard_summaries().iter().find(|summary| summary.shard == shard)?.leader
    }

    /// Whether every running node is ready and has the same map, and every shard is healthy.
    pub fn is_healthy(&self) -> bool {
        let map = self.get_map();
        let is_current =
            |process: &Process| process.map.as_ref().is_some_and(|own| own.version == map.version);
        !self.processes.is_empty()
            && map.shards.values().all(|placement| !placement.is_forming())
            && self.processes.values().all(|process| is_current(process) && process.host.is_ready())
            && self.get_shard_summaries().iter().all(|shard| shard.health == ShardHealth::Healthy)
    }

    /// Waits until the cluster is healthy and every shard has its preferred leader.
    #[track_caller]
    pub fn wait_until_healthy(&mut self) {
        self.wait_until(|cluster| {
            let map = cluster.get_map();
            let preferred = map.shards.values().map(|placement| Some(placement.preferred_leader));
            cluster.is_healthy()
                && cluster.get_shard_summaries().iter().map(|shard| shard.leader).eq(preferred)
        });
    }

    #[track_caller]
    pub fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) {
        self.poll_condition(Duration::from_millis(20), condition);
    }

    #[track_caller]
    pub fn poll_condition(&mut self, interval: Duration, condition: impl Fn(&Self) -> bool) {
        let deadline = self.time + CONDITION_TIMEOUT;
        while !condition(self) {
            assert!(self.time < deadline, "condition timed out\n{}", self.describe_state());
            self.run_for(interval);
        }
    }

    /// Describes each node, and each shard that is not healthy.
    pub fn describe_state(&self) -> String {
        let (map, statuses) = (self.get_map(), self.get_statuses());
        let mut text =
            format!("down_nodes={:?} draining_nodes={:?}", map.down_nodes, map.draining_nodes);
        for (node, NodeStatus { is_ready, map_version, .. }) in &statuses {
            _ = write!(text, "\nnode={node} is_ready={is_ready} map_version={map_version}");
        }
        for summary in summarize_shards(&map, &statuses) {
            let placement = &map.shards[&summary.shard];
            if summary.health == ShardHealth::Healthy && !placement.is_forming() {
                continue;
            }
            _ = write!(text, "\n{summary:?}\n  {placement:?}");
            for (node, status) in &statuses {
                for replica in status.replicas.iter().filter(|own| own.shard == summary.shard) {
                    _ = write!(text, "\n  node={node} {replica:?}");
                }
            }
        }
        text
    }
}
