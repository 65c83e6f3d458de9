//! Raises the cluster version once the build of every node supports a later one.

use vatwork_types::{NodeId, control::ControlResponse, format::FormatVersion};

use super::{Controller, RequestContext};

impl Controller {
    /// A node that reports no version is starting, possibly with an older build than before.
    pub(super) fn record_newest_version(&mut self, node: NodeId, version: Option<FormatVersion>) {
        let format = &mut self.map.format;
        match version.filter(|version| *version > format.version) {
            Some(version) => format.upgraded_nodes.insert(node, version),
            None => format.upgraded_nodes.remove(&node),
        };
    }

    /// Waits while any node is down, because it may be about to start an older build.
    pub(super) fn raise_version(&mut self) {
        let (nodes, format) = (&self.map.nodes, &mut self.map.format);
        let common_version = nodes.keys().map(|&node| format.get_newest_version(node)).min();
        let has_suspect_node =
            !self.map.down_nodes.is_empty() || self.health.iter_probed_nodes().next().is_some();
        if let Some(version) = common_version
            && version > format.version
            && !format.is_held
            && !has_suspect_node
        {
            tracing::info!(%version, "raising the cluster version");
            format.version = version;
        }
        let version = format.version;
        format.upgraded_nodes.retain(|node, newest| *newest > version && nodes.contains_key(node));
    }

    pub(super) fn hold_version(
        &mut self,
        context: RequestContext,
        is_held: bool,
    ) -> ControlResponse {
        if self.map.format.is_held != is_held {
            let verb = if is_held { "hold" } else { "release" };
            let action = format!("{verb} cluster_version={}", self.map.format.version);
            self.record_map_change(context, action);
            self.map.format.is_held = is_held;
            self.raise_version();
        }
        ControlResponse::ClusterMap(Box::new(self.map.clone()))
    }
}
