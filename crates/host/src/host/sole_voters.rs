//! Names the nodes that a replica must query if its disk shows it as its group's only voter.
//!
//! Such a group may since have grown onto any node. So the replica needs an answer from every node
//! that has not been removed: the seeds, and those in the map of this node or of any that answers.
//! A group grows only onto a node that its leader knows, and the driver records those as seeds
//! outside the store. A copy of all files can lack them, so it never leads alone.
//! See `journal/bugs/old-sole-voter.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use vatwork_types::{NodeId, Now};

use super::Host;
use crate::{count_ticks, worker::Command};

/// This delay proves nothing. It lets peers reach a node whose block device was rolled back, which
/// leaves no local evidence. See [`super::fork`].
const LISTENING_TICK_COUNT: u32 = count_ticks(Duration::from_millis(600));

#[derive(Default)]
pub(super) struct PossibleMembers {
    /// The map version in each peer's last packet, if it was above this node's.
    newer_map_versions: BTreeMap<NodeId, u64>,
    /// The last nodes that the workers were sent, and whether the set was complete.
    sent_nodes: Option<(BTreeSet<NodeId>, bool)>,
}

impl Host {
    /// True from a start on copied files until every replica has had a leader.
    pub fn is_disk_copied(&self) -> bool {
        self.config.is_disk_copied
    }

    /// Whether the last packet of one of `peers` had a map version above this node's.
    pub(super) fn has_peer_with_newer_map<'a>(
        &self,
        mut peers: impl Iterator<Item = &'a NodeId>,
    ) -> bool {
        peers.any(|peer| self.possible_members.newer_map_versions.contains_key(peer))
    }

    pub(super) fn resend_possible_members(&mut self, now: Now) {
        self.possible_members.sent_nodes = None;
        self.update_possible_members(now);
    }

    /// Must precede the messages of the packet with `version`, which may answer a sole voter.
    pub(super) fn record_peer_map_version(&mut self, now: Now, peer: NodeId, version: u64) {
        let versions = &mut self.possible_members.newer_map_versions;
        let has_changed = match version > self.map_cache.get_map().version {
            true => versions.insert(peer, version) != Some(version),
            false => versions.remove(&peer).is_some(),
        };
        if has_changed {
            self.update_possible_members(now);
        }
    }

    pub(super) fn handle_sole_voter_tick(&mut self, now: Now) {
        if self.config.is_disk_copied
            && self.has_been_ready
            && self.workers.get_summary().replicas.iter().all(|replica| replica.leader.is_some())
        {
            self.config.is_disk_copied = false;
        }
        if self.tick_count == LISTENING_TICK_COUNT {
            // A sole founder has no peer whose packet would make it act on the initial map.
            if self.config.has_bootstrap_permit
                && !self.map_cache.has_stored_map()
                && self.config.seeds.is_empty()
                && self.config.bootstrap.nodes.keys().eq([&self.config.node])
            {
                self.apply_map(now);
            }
            self.update_possible_members(now);
        }
    }

    pub(super) fn update_possible_members(&mut self, now: Now) {
        let (config, map) = (&self.config, self.map_cache.get_map());
        let mut versions = std::mem::take(&mut self.possible_members.newer_map_versions);
        versions.retain(|&peer, version| *version > map.version && !self.is_removed(peer));
        let is_complete = versions.is_empty()
            && !config.is_disk_copied
            && self.tick_count >= LISTENING_TICK_COUNT;
        self.possible_members.newer_map_versions = versions;
        let nodes = map.nodes.keys().chain(config.seeds.keys()).copied();
        let nodes = BTreeSet::from_iter(nodes.filter(|&node| !self.is_removed(node)));
        // An incomplete set is queried too, so that `vouch` cannot overlook a reachable replica.
        let update = Some((nodes.clone(), is_complete));
        if update != self.possible_members.sent_nodes {
            let create_command =
                || Command::SetPossibleMembers { nodes: nodes.clone(), is_complete };
            self.workers.broadcast_command(now, create_command);
            self.possible_members.sent_nodes = update;
        }
    }
}
