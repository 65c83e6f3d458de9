//! Decides which nodes are down. It takes two observers: a peer that reports the node, and the
//! control leader, which then probes it.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use vatwork_types::{MonotonicTime, NodeId};

/// How long the control leader probes a reported node. Longer than the host's liveness timeout.
const PROBE_DURATION: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub struct NodeHealth {
    /// Nodes that the control leader's own host reaches.
    reachable_nodes: BTreeSet<NodeId>,
    probe_deadlines: BTreeMap<NodeId, MonotonicTime>,
    /// Down nodes that are not in `failed_nodes` yet.
    replacement_deadlines: BTreeMap<NodeId, MonotonicTime>,
    failed_nodes: BTreeSet<NodeId>,
}

impl NodeHealth {
    pub fn set_reachability(&mut self, node: NodeId, is_reachable: bool) {
        if is_reachable {
            self.reachable_nodes.insert(node);
        } else {
            self.reachable_nodes.remove(&node);
        }
    }

    pub fn start_probe(&mut self, now: MonotonicTime, node: NodeId) {
        self.probe_deadlines.entry(node).or_insert(now + PROBE_DURATION);
    }

    pub fn iter_probed_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.probe_deadlines.keys().copied()
    }

    /// Cancels the probe and the replacement of `node`.
    pub fn reset_node(&mut self, node: NodeId) {
        self.probe_deadlines.remove(&node);
        self.replacement_deadlines.remove(&node);
        self.failed_nodes.remove(&node);
    }

    /// Adds the nodes whose probe failed to `down_nodes`. Returns the nodes that have been down
    /// for `replacement_timeout`, counted from no earlier than this leader's first call.
    pub fn update_down_nodes(
        &mut self,
        now: MonotonicTime,
        replacement_timeout: Duration,
        down_nodes: &mut BTreeSet<NodeId>,
    ) -> &BTreeSet<NodeId> {
        for (node, _) in self.probe_deadlines.extract_if(.., |_, deadline| *deadline <= now) {
            if !self.reachable_nodes.contains(&node) && down_nodes.insert(node) {
                tracing::warn!(%node, "node is down");
            }
        }
        for &node in down_nodes.difference(&self.failed_nodes) {
            self.replacement_deadlines.entry(node).or_insert(now + replacement_timeout);
        }
        let expired = self.replacement_deadlines.extract_if(.., |_, deadline| *deadline <= now);
        self.failed_nodes.extend(expired.map(|(node, _)| node));
        &self.failed_nodes
    }

    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        self.probe_deadlines.values().chain(self.replacement_deadlines.values()).min().copied()
    }
}
