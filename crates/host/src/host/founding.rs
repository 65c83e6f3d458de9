//! Decides which groups this node may create.
//!
//! The founders of a group confirm to each other that it has no history, which is not enough if all
//! of them have lost their disks. So a kernel shard is founded only from a committed map, which
//! lists founders only until the shard has formed. The control group is founded from the computed
//! map, once a sample of the whole cluster, the witnesses, has shown that it has no committed one.

use std::{collections::BTreeSet, time::Duration};

use vatwork_control::INITIAL_MAP_VERSION;
use vatwork_types::{NodeId, Now, ShardId, cluster_map::ClusterMap};

use super::Host;
use crate::{HostConfig, count_ticks, worker::Command};

const MAX_WITNESS_COUNT: usize = 16;
const WARNING_TICK_COUNT: u32 = count_ticks(Duration::from_secs(10));

/// Empty unless the node is to found the control group.
pub(super) fn select_witnesses(config: &HostConfig, map: &ClusterMap) -> BTreeSet<NodeId> {
    if map.version != INITIAL_MAP_VERSION
        || !map.shards[&ShardId::CONTROL].founders.contains(&config.node)
    {
        return BTreeSet::new();
    }
    let sample = map.nodes.keys().step_by(map.nodes.len().div_ceil(MAX_WITNESS_COUNT));
    sample.copied().filter(|&node| node != config.node).collect()
}

impl Host {
    pub(super) fn found_groups(&mut self, now: Now) {
        let (config, map) = (&self.config, self.map_cache.get_map());
        for (&shard, placement) in &map.shards {
            let is_new = match shard {
                ShardId::CONTROL => {
                    map.version == INITIAL_MAP_VERSION && self.unconfirmed_witnesses.is_empty()
                }
                _ => map.version > INITIAL_MAP_VERSION,
            };
            let may_be_lost = config.has_lost_store && config.bootstrap.is_initial_shard(shard);
            if is_new && !may_be_lost && placement.founders.contains(&config.node) {
                self.workers.send_command(now, shard, Command::BootstrapGroup(shard));
            }
        }
    }

    /// `peer` has no committed map.
    pub(super) fn confirm_witness(&mut self, now: Now, peer: NodeId) {
        if self.unconfirmed_witnesses.remove(&peer) && self.unconfirmed_witnesses.is_empty() {
            self.found_groups(now);
        }
    }

    pub(super) fn probe_witnesses(&mut self) {
        let nodes = &self.unconfirmed_witnesses;
        if nodes.is_empty() || self.map_cache.get_map().version != INITIAL_MAP_VERSION {
            return;
        }
        nodes.iter().for_each(|&node| self.peers.send_probe(node));
        if self.tick_count > 0 && self.tick_count.is_multiple_of(WARNING_TICK_COUNT) {
            tracing::warn!(?nodes, "the cluster forms only once these founders have started");
        }
    }
}
