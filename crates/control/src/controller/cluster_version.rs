//! Raises the cluster version once the build of every node supports a later one, or on request once
//! every node has staged such a build.

use std::{collections::BTreeMap, time::Duration};

use vatwork_types::{
    MonotonicTime, NodeId, control::ControlResponse, format::FormatVersion, request::RequestError,
};

use super::{Controller, RequestContext};
use crate::NodeReport;

/// A node repeats its report several times in this period, for as long as it has a staged binary.
const STAGED_VERSION_LIFETIME: Duration = Duration::from_secs(3);

/// The version of each node's staged binary, and when its report expires.
#[derive(Default)]
pub(super) struct StagedVersions(BTreeMap<NodeId, (FormatVersion, MonotonicTime)>);

impl StagedVersions {
    pub(super) fn record_report(&mut self, now: MonotonicTime, report: &NodeReport) {
        match report.staged_version {
            Some(version) => self.0.insert(report.node, (version, now + STAGED_VERSION_LIFETIME)),
            None => self.0.remove(&report.node),
        };
    }

    fn get_version(&self, now: MonotonicTime, node: NodeId) -> Option<FormatVersion> {
        self.0.get(&node).filter(|(_, expiry)| now < *expiry).map(|&(version, _)| version)
    }
}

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

    pub(super) fn switch_version(
        &mut self,
        context: RequestContext,
        version: FormatVersion,
    ) -> Result<(), RequestError> {
        let (map, now) = (&self.map, context.now.monotonic);
        if version <= map.format.version {
            return Ok(());
        }
        if map.format.is_held {
            return Err(RequestError::Conflict { message: "the version is held".to_owned() });
        }
        let is_ready = |node: NodeId| {
            let staged_version = self.staged_versions.get_version(now, node);
            !map.down_nodes.contains(&node)
                && staged_version.unwrap_or(map.format.get_newest_version(node)) == version
        };
        if let Some(node) = map.nodes.keys().find(|&&node| !is_ready(node)) {
            let message = format!(
                "node={node} is down, or has reported no binary of format_version={version}"
            );
            return Err(RequestError::Conflict { message });
        }
        self.record_map_change(context, format!("raise cluster_version={version}"));
        self.map.format.version = version;
        self.raise_version();
        Ok(())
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
