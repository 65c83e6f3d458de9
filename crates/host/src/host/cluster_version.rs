//! Follows the cluster version, which arrives in the map and in every packet.

use vatwork_types::{NodeId, Now, format::FormatVersion};

use super::Host;
use crate::{PacketError, wire::PacketVersions, worker::Command};

impl Host {
    /// Returns false if the sender's build is too old to take part in the cluster.
    pub(super) fn negotiate_version(
        &mut self,
        now: Now,
        from: NodeId,
        PacketVersions { version, newest_version }: PacketVersions,
    ) -> Result<bool, PacketError> {
        if version < self.config.formats.oldest_version || !self.adopt_version(now, version) {
            return Err(PacketError::UnsupportedVersion(version));
        }
        let is_outdated = newest_version < self.cluster_version.get();
        if is_outdated {
            // The version in this packet makes the peer exit with an explanation.
            self.peers.send_heartbeat(from);
        }
        Ok(!is_outdated)
    }

    /// The cluster has reached `version`. Returns false if this build does not support it.
    pub(super) fn adopt_version(&mut self, now: Now, version: FormatVersion) -> bool {
        if let Err(error) = self.config.formats.check_version(version) {
            self.outputs.outdated_build = Some(error);
            return false;
        }
        if self.cluster_version.raise_to(version) {
            tracing::info!(%version, "the cluster version has risen");
            self.send_cluster_version(now);
        }
        true
    }

    pub(super) fn send_cluster_version(&mut self, now: Now) {
        let version = self.cluster_version.get();
        self.workers.broadcast_command(now, || Command::SetClusterVersion(version));
    }
}
