//! Keeps a restarted node from serving a shard before it has asked its peers for a newer map.
//!
//! The shard may have been forced from another replica meanwhile, which only the map can show. The
//! wait is bounded, because restarts must work while the control group is down.
//! See `journal/bugs/restart-reverses-fence.md`.

use std::time::Duration;

use vatwork_types::{Now, ShardId};

use super::Host;
use crate::{count_ticks, peers::Liveness, worker::Command};

/// Ends the wait for a newer map that does not arrive. A silent peer times out sooner.
const REFRESH_TICK_COUNT: u32 = count_ticks(Duration::from_secs(3));

impl Host {
    pub(super) fn start_map_refresh(&mut self, now: Now) {
        let mut peers = self.map_cache.list_gossip_neighbours();
        let placement = self.map_cache.get_map().shards.get(&ShardId::CONTROL);
        peers.extend(placement.into_iter().flat_map(|placement| placement.iter_nodes()));
        peers.remove(&self.config.node);
        peers.iter().for_each(|&peer| self.peers.send_probe(peer));
        self.map_refresh_peers = Some(peers);
        self.workers.broadcast_command(now, || Command::SetMapStale(true));
    }

    pub(super) fn advance_map_refresh(&mut self, now: Now) {
        let Some(peers) = &self.map_refresh_peers else { return };
        let is_pending = self.has_peer_with_newer_map()
            || peers.iter().any(|&peer| self.peers.get_liveness(peer) == Liveness::Unknown);
        if !is_pending || self.tick_count >= REFRESH_TICK_COUNT {
            self.map_refresh_peers = None;
            self.workers.broadcast_command(now, || Command::SetMapStale(false));
        }
    }
}
