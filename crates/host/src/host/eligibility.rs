//! Tells peers when this node would serve slowly as a leader, so that they hand it no leadership,
//! and lets its workers hand theirs to faster voters.

use std::{mem, time::Duration};

use vatwork_types::{NodeId, Now};

use super::Host;
use crate::{TICK_INTERVAL, wire::PeerMessage, worker::Command};

/// Three intervals of [`PeerMessage::Ineligible`].
pub(super) const ANNOUNCEMENT_LIFETIME: Duration = TICK_INTERVAL.saturating_mul(3);

impl Host {
    /// The round-trip time that counts toward starvation. The distance between failure domains is no
    /// fault of this node: a peer in its own domain shows that, and so does the choice of a primary one.
    pub(super) fn get_own_network_delay(&self) -> Duration {
        let (map, domain) = (self.map_cache.get_map(), &self.config.descriptor.failure_domain);
        let local_peers = self.peers.iter_monitored_peers().filter(|peer| {
            map.nodes.get(peer).is_some_and(|descriptor| descriptor.failure_domain == *domain)
        });
        match local_peers.map(|peer| self.peers.get_peer_round_trip_time(peer)).min() {
            Some(local_time) => local_time.min(self.peers.get_round_trip_time()),
            None if map.is_in_primary_domain(self.config.node) => Duration::ZERO,
            None => self.peers.get_round_trip_time(),
        }
    }

    /// Runs at each tick, and right after a stall, when the next one is furthest away.
    pub(super) fn apply_starvation(&mut self, now: Now) {
        let (node, percent) = (self.config.node, self.starvation.get_peak_percent());
        if mem::replace(&mut self.peers.own_starvation_percent, percent) != percent {
            self.workers.broadcast_command(now, || Command::SetStarvation { node, percent });
        }
        if !self.workers.has_thread_in_long_step() {
            let recent_lost_percent = self.starvation.get_recent_percent();
            self.workers
                .broadcast_command(now, || Command::BalanceLeaderships { recent_lost_percent });
        }
    }

    /// Runs at each tick, and when a compilation starts: a small shard's learner is promoted
    /// within a tick of receiving its modules.
    pub(super) fn announce_ineligibility(&mut self) {
        let summary = self.workers.get_summary();
        let is_compiling = summary.is_compiling;
        self.has_announced_compilation = is_compiling;
        let is_busy = summary.is_catching_up || self.workers.has_thread_in_long_step();
        if is_compiling || is_busy || self.shutdown.is_some() {
            self.announce_to_peers(&PeerMessage::Ineligible { is_compiling });
        }
    }

    /// Sends `message` to the live peers that share a group with this node.
    pub(super) fn announce_to_peers(&mut self, message: &PeerMessage) {
        let peers = self.peers.iter_monitored_peers().filter(|&peer| self.peers.is_up(peer));
        for peer in Vec::from_iter(peers) {
            self.peers.send_message(peer, message);
        }
    }

    pub(super) fn handle_ineligible_peer(&mut self, now: Now, peer: NodeId, is_compiling: bool) {
        let deadline = now.monotonic + ANNOUNCEMENT_LIFETIME;
        self.repair.handle_busy_peer(peer, deadline);
        if is_compiling {
            self.peer_compilation_deadline = deadline;
        }
        self.workers.broadcast_command(now, || Command::MarkIneligible { peer, deadline });
    }
}
