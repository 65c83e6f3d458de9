//! A removed node keeps a valid certificate, so every node refuses its ID, which is never used
//! again. It gets a notice of its removal and nothing else.

use std::mem;

use vatwork_types::{NodeId, Now, cluster_map::RECOVERY_VERSION_STEP};

use super::Host;
use crate::wire::{HEADER_BYTES, Header, PacketVersions, PeerMessage, decode_header};

impl Host {
    pub(super) fn is_removed(&self, node: NodeId) -> bool {
        self.map_cache.get_map().removed_nodes.contains(&node) || self.is_declared_lost(node)
    }

    /// If `peer` has been removed, the next turn notifies it and closes its connection. The driver
    /// calls this for each connection that it accepts.
    pub fn refuse_removed_peer(&mut self, peer: NodeId) {
        if self.is_removed(peer) {
            self.refused_peers.insert(peer);
        }
    }

    /// Two nodes can have removed each other, so a notice, whose sequence is 0, gets none in return.
    pub(super) fn refuse_removed_packet(&mut self, peer: NodeId, packet: &[u8]) {
        if !decode_header(packet).is_ok_and(|(header, _)| header.sequence == 0) {
            self.refused_peers.insert(peer);
        }
    }

    /// Whether `peer` is no member, and has a map from before a recovery of the control group. Lost
    /// commits may have given it shards that the recovery did not know of, so it may only join.
    pub(super) fn is_of_earlier_cluster(&self, peer: NodeId, map_version: u64) -> bool {
        let map = self.map_cache.get_map();
        map_version / RECOVERY_VERSION_STEP < map.version / RECOVERY_VERSION_STEP
            && !map.nodes.contains_key(&peer)
    }

    /// Replaces whatever this turn would send to removed nodes.
    pub(super) fn filter_packets_to_removed_nodes(&mut self) {
        let mut packets = mem::take(&mut self.outputs.packets);
        packets.retain(|&(peer, _)| !self.is_removed(peer));
        for peer in mem::take(&mut self.refused_peers) {
            let (formats, version) = (&self.config.formats, self.cluster_version.get());
            let versions = PacketVersions { version, newest_version: formats.newest_version };
            let mut packet = vec![0; HEADER_BYTES];
            Header { versions, ..Header::default() }.write_to(&mut packet);
            let notice = postcard::to_stdvec(&PeerMessage::Removed).expect("it is serializable");
            packet.extend_from_slice(&formats.convert_to_peer(version, &notice));
            packets.push((peer, packet.into()));
            self.outputs.idle_peers.push(peer);
        }
        self.outputs.packets = packets;
    }

    pub(super) fn handle_own_removal(&mut self, now: Now) {
        if self.shutdown.is_none() {
            tracing::warn!(node = %self.config.node, "stopping because this node was removed");
            self.begin_shutdown(now);
        }
    }
}
