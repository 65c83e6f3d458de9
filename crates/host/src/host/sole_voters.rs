//! Delays the groups in which this node's disk shows it as the only voter.
//!
//! Recovery asks the other voters whether the disk was rolled back. A sole voter has none, although
//! its disk may be empty or older than the group's growth. So the node first looks for a newer
//! cluster map: it waits for peers to make contact, and for its seeds if its map lists no other node.
//! Each sole voter then queries the nodes that its group can have according to that map.
//! See `journal/replica-count.md`.

use std::{collections::BTreeSet, time::Duration};

use vatwork_types::{NodeId, Now, ShardId, cluster_map::ClusterMap};

use super::Host;
use crate::{HostConfig, count_ticks, worker::Command};

/// The peers of a grown cluster contact a missing member at each tick.
const LISTENING_TICK_COUNT: u32 = count_ticks(Duration::from_millis(600));

/// The search for a newer map, which runs once after each start.
pub(super) struct MapSearch {
    unanswered_seeds: BTreeSet<NodeId>,
    newest_peer_version: u64,
    /// According to the stored map.
    down_nodes: BTreeSet<NodeId>,
}

impl MapSearch {
    pub(super) fn new(config: &HostConfig, map: &ClusterMap) -> Self {
        let is_required = |node: &NodeId| *node != config.node && !map.removed_nodes.contains(node);
        Self {
            unanswered_seeds: config.seeds.keys().copied().filter(is_required).collect(),
            newest_peer_version: 0,
            down_nodes: map.down_nodes.clone(),
        }
    }

    pub(super) fn record_peer_version(&mut self, peer: NodeId, version: u64) {
        self.unanswered_seeds.remove(&peer);
        self.newest_peer_version = self.newest_peer_version.max(version);
    }
}

impl Host {
    pub(super) fn handle_sole_voter_tick(&mut self, now: Now) {
        self.contact_sole_founder();
        let (config, map) = (&self.config, self.map_cache.get_map());
        let Some(search) = &self.map_search else { return };
        if map.nodes.len() == 1 && !search.unanswered_seeds.is_empty() {
            return search.unanswered_seeds.iter().for_each(|&node| self.peers.send_probe(node));
        }
        if self.tick_count < LISTENING_TICK_COUNT || map.version < search.newest_peer_version {
            return;
        }
        // After a forced recovery, the map lists the lost members until other nodes replace them.
        let absent_nodes = &search.down_nodes & &map.down_nodes;
        if !self.map_cache.has_stored_map() {
            if !config.bootstrap.nodes.keys().eq([&config.node]) {
                return;
            }
            self.apply_map(now);
        }
        self.map_search = None;
        let create_command = || Command::ReleaseSoleVoters { absent_nodes: absent_nodes.clone() };
        self.workers.broadcast_command(now, create_command);
    }

    /// No group monitors a sole founder that is down, once its replicas have moved.
    fn contact_sole_founder(&mut self) {
        let (config, map) = (&self.config, self.map_cache.get_map());
        let mut founders = config.bootstrap.nodes.keys().copied();
        if let (Some(founder), None) = (founders.next(), founders.next())
            && founder != config.node
            && map.down_nodes.contains(&founder)
            && map.iter_node_shards(config.node).next() == Some(ShardId::CONTROL)
        {
            self.peers.send_heartbeat(founder);
        }
    }
}
