//! Follows the cluster version, which arrives in the map and in every packet.

use bytes::Bytes;
use vatwork_types::{NodeId, Now, format::FormatVersion};

use super::Host;
use crate::{OutdatedBuild, PacketError, wire::PacketVersions, worker::Command};

impl Host {
    /// The version of the binary that this node would switch to.
    pub fn set_staged_version(&mut self, version: Option<FormatVersion>) {
        self.is_report_due |= self.staged_version != version;
        self.staged_version = version;
    }

    /// Returns whether `packet` has more that this build can read, from a sender that can take part in
    /// the cluster.
    pub(super) fn negotiate_version(
        &mut self,
        now: Now,
        from: NodeId,
        packet: &[u8],
    ) -> Result<bool, PacketError> {
        let (PacketVersions { version, newest_version }, remainder) =
            postcard::take_from_bytes(packet)?;
        let is_supported = self.adopt_version(now, version);
        if remainder.is_empty() {
            return Ok(false);
        }
        if !is_supported {
            return Err(PacketError::UnsupportedVersion(version));
        }
        let is_outdated = newest_version < self.cluster_version.get();
        if is_outdated {
            // The version in this packet makes the peer switch, or exit with an explanation.
            self.peers.send_heartbeat(from);
        } else if version < self.config.formats.oldest_version {
            return Err(PacketError::UnsupportedVersion(version));
        }
        Ok(!is_outdated)
    }

    /// Replaces an outdated build's packets by its versions alone. Otherwise each peer would learn the
    /// cluster version only after this node's restart.
    pub(super) fn announce_unsupported_version(&mut self) {
        if let Some(OutdatedBuild { version, newest_version }) = self.outputs.outdated_build {
            let packet = postcard::to_stdvec(&PacketVersions { version, newest_version });
            let packet = Bytes::from(packet.expect("it is serializable"));
            let peers = self.peers.iter_active_peers().map(|(peer, _)| (peer, packet.clone()));
            self.outputs.packets = peers.collect();
        }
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
