//! A removed node keeps a valid certificate, so every node refuses its ID, which is never used
//! again. It gets a notice of its removal and nothing else.

use vatwork_types::{NodeId, Now};

use super::Host;
use crate::wire::{HEADER_BYTES, Header, PacketVersions, PeerMessage};

impl Host {
    /// Returns whether `peer` has been removed. If so, the next turn notifies it and closes its
    /// connection. The driver calls this for each connection that it accepts.
    pub fn refuse_removed_peer(&mut self, peer: NodeId) -> bool {
        let is_removed = self.map_cache.get_map().removed_nodes.contains(&peer);
        if is_removed && !self.outputs.idle_peers.contains(&peer) {
            self.outputs.idle_peers.push(peer);
        }
        is_removed
    }

    /// Replaces whatever this turn would send to removed nodes.
    pub(super) fn filter_packets_to_removed_nodes(&mut self) {
        let removed_nodes = &self.map_cache.get_map().removed_nodes;
        self.outputs.packets.retain(|(peer, _)| !removed_nodes.contains(peer));
        for &peer in self.outputs.idle_peers.iter().filter(|peer| removed_nodes.contains(peer)) {
            let (formats, version) = (&self.config.formats, self.cluster_version.get());
            let versions = PacketVersions { version, newest_version: formats.newest_version };
            let mut packet = vec![0; HEADER_BYTES];
            Header { versions, ..Header::default() }.write_to(&mut packet);
            let notice = postcard::to_stdvec(&PeerMessage::Removed).expect("it is serializable");
            packet.extend_from_slice(&formats.convert_to_peer(version, &notice));
            self.outputs.packets.push((peer, packet.into()));
        }
    }

    pub(super) fn handle_own_removal(&mut self, now: Now) {
        if self.shutdown.is_none() {
            tracing::warn!(node = %self.config.node, "stopping because this node was removed");
            self.begin_shutdown(now);
        }
    }
}
