//! Acts on [suspicions](crate::suspicions), and tells the whole cluster of each failover.
//!
//! A node that shares no group with a lost leader needs 600 ms to notice its silence, and the new
//! leader may have no link to that node. So the announcement spreads along the gossip links, which
//! costs each node three packets and no connection.

use vatwork_types::{NodeId, Now, ShardId};

use super::Host;
use crate::{routes::Target, suspicions::Verdict, wire::PeerMessage, worker::Command};

impl Host {
    /// Must precede the messages of the packet.
    pub(super) fn end_silence(&mut self, now: Now, peer: NodeId) {
        if self.suspicions.handle_packet(now.monotonic, peer) {
            self.set_suspicion(now, peer, false);
        }
    }

    pub(super) fn advance_suspicions(&mut self, now: Now) {
        let get_round_trip_time = |peer| self.peers.get_peer_round_trip_time(peer);
        for (peer, verdict) in self.suspicions.take_verdicts(now.monotonic, get_round_trip_time) {
            match verdict {
                Verdict::ProbeDue => self.peers.send_probe(peer),
                Verdict::Suspected => self.set_suspicion(now, peer, true),
            }
        }
    }

    fn set_suspicion(&mut self, now: Now, peer: NodeId, is_suspected: bool) {
        tracing::debug!(%peer, is_suspected, "suspicion changed");
        self.workers.broadcast_command(now, || Command::SetSuspicion { peer, is_suspected });
    }

    /// A leader that hands over tells its own peers, so only one that may be lost needs this.
    pub(super) fn announce_failover(&mut self, shard: ShardId, term: u64) {
        let is_silent = |node| self.suspicions.is_suspected(node) || self.peers.is_down(node);
        let placement = self.map_cache.get_map().shards.get(&shard);
        if placement.is_some_and(|placement| placement.iter_nodes().any(is_silent)) {
            self.handle_failover(shard, self.config.node, term);
        }
    }

    pub(super) fn handle_failover(&mut self, shard: ShardId, leader: NodeId, term: u64) {
        if !self.map_cache.get_map().shards.contains_key(&shard)
            || !self.routes.record_failover(shard, term)
        {
            return;
        }
        for &node in self.gossip_neighbours.iter().filter(|&&node| node != leader) {
            self.peers.send_message(node, &PeerMessage::Failover { shard, leader, term });
        }
        if leader != self.config.node && !self.peers.is_down(leader) {
            self.routes.resolve_route(shard, Target::Direct(leader), term);
        }
    }
}
