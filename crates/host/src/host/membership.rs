//! Keeps the node and the cluster map in agreement: receives the map and acts on it, joins the
//! cluster, and reports to the controller whatever the map does not reflect.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use vatwork_control::{INITIAL_MAP_VERSION, MembershipReport, NodeReport};
use vatwork_replication::get_history_number;
use vatwork_types::{
    NodeId, Now, ShardId,
    cluster_map::{ADMISSION_WAIT_MESSAGE, ClusterMap, NodeDescriptor},
    status::ReplicaRole,
};

use super::{Host, founding::WARNING_TICK_COUNT};
use crate::{
    count_ticks,
    delivery_rates::SAMPLE_TICK_COUNT,
    map_cache::MapCache,
    wire::{LeaderInput, PeerMessage},
    worker::WorkerSummary,
};

/// The period of probes to gossip neighbours, and of storing a changed map.
const GOSSIP_TICK_COUNT: u32 = count_ticks(Duration::from_secs(2));
const REPORT_TICK_COUNT: u32 = 3;
const MAP_REQUEST_TIMEOUT: Duration = Duration::from_millis(300);

impl Host {
    pub(super) fn start_membership(&mut self, now: Now) {
        if self.map_cache.has_stored_map() {
            self.apply_map(now);
        }
        self.update_neighbours(now);
    }

    /// Every packet carries the sender's map version.
    pub(super) fn handle_peer_map_version(&mut self, now: Now, from: NodeId, peer_version: u64) {
        let version = self.map_cache.get_map().version;
        if peer_version > version && now.monotonic >= self.map_request_deadline {
            self.map_request_deadline = now.monotonic + MAP_REQUEST_TIMEOUT;
            self.peers.send_message(from, &PeerMessage::MapRequest { version });
        } else if version == INITIAL_MAP_VERSION
            && (peer_version == version || (peer_version == 0 && self.is_witness(from)))
        {
            if !self.map_cache.has_stored_map() {
                self.apply_map(now);
            }
            self.confirm_witness(now, from);
        }
    }

    /// `update_cache` returns the previous map if it has replaced it.
    pub(super) fn update_map(
        &mut self,
        now: Now,
        update_cache: impl FnOnce(&mut MapCache) -> Option<Arc<ClusterMap>>,
    ) {
        let Some(previous_map) = update_cache(&mut self.map_cache) else { return };
        self.map_request_deadline = now.monotonic;
        let map = self.map_cache.get_map();
        // Requests for a shard that this node did not know have been dropped.
        for shard in map.shards.keys().filter(|shard| !previous_map.shards.contains_key(shard)) {
            self.routes.reset_route(*shard);
        }
        let has_sole_replica_changed = previous_map.shards.iter().any(|(shard, previous)| {
            previous.replicas.len() == 1
                && map.shards.get(shard).is_some_and(|next| next.replicas != previous.replicas)
        });
        let has_dedication_changed = previous_map.shards.iter().any(|(shard, previous)| {
            map.shards.get(shard).is_some_and(|next| next.is_dedicated != previous.is_dedicated)
        });
        // The control group cannot restart without the addresses of its voters, and a sole voter
        // on an old disk relies on its peers' maps. A restarted node checks tokens, places spawns
        // and takes part in recoveries by its stored map, and a recovery must find every shard. Other
        // changes are stored periodically, since losing them costs only time.
        if has_sole_replica_changed
            || has_dedication_changed
            || map.tokens != previous_map.tokens
            || map.revoked_tokens != previous_map.revoked_tokens
            || map.history_numbers != previous_map.history_numbers
            || map.pending_recoveries != previous_map.pending_recoveries
            || map.shards.keys().ne(previous_map.shards.keys())
            || map.nodes != previous_map.nodes
            || map.removed_nodes != previous_map.removed_nodes
        {
            self.map_cache.store_map();
        }
        self.apply_map(now);
        self.update_neighbours(now);
        let map = self.map_cache.get_map().clone();
        for &node in map.removed_nodes.difference(&previous_map.removed_nodes) {
            self.refuse_removed_peer(node);
        }
    }

    pub(super) fn apply_map(&mut self, now: Now) {
        if !self.adopt_version(now, self.map_cache.get_map().format.version) {
            return;
        }
        if !self.map_cache.has_stored_map() {
            self.map_cache.store_map();
        }
        let map = self.map_cache.get_map();
        self.outputs.cluster_map = Some(map.clone());
        self.workers.set_map(now, map);
        if map.removed_nodes.contains(&self.config.node) {
            self.handle_own_removal(now);
        }
        self.finish_control_plan(now);
        self.update_lease_quorums(now);
        self.update_possible_members(now);
        self.found_groups(now);
    }

    /// Recomputes the peers that follow from the map, and tells the neighbours its version.
    fn update_neighbours(&mut self, now: Now) {
        let previous_neighbours =
            std::mem::replace(&mut self.gossip_neighbours, self.map_cache.list_gossip_neighbours());
        self.request_lease(now, &self.gossip_neighbours - &previous_neighbours);
        self.gossip_neighbours.iter().for_each(|&node| self.peers.send_heartbeat(node));
        self.update_monitored_peers();
    }

    pub(super) fn update_monitored_peers(&mut self) {
        let map = self.map_cache.get_map();
        let placements = map.iter_node_shards(self.config.node).map(|shard| &map.shards[&shard]);
        let mut nodes: BTreeSet<_> =
            placements.flat_map(|placement| placement.iter_nodes()).collect();
        nodes.extend(self.workers.get_summary().monitored_peers);
        nodes.remove(&self.config.node);
        self.peers.set_monitored_peers(&nodes);
    }

    pub(super) fn handle_membership_tick(&mut self, now: Now) {
        self.expire_addresses();
        self.send_join();
        if self.is_waiting_for_admission() && self.tick_count.is_multiple_of(WARNING_TICK_COUNT) {
            tracing::warn!("{ADMISSION_WAIT_MESSAGE}");
        }
        self.contact_down_nodes();
        self.probe_witnesses(now);
        self.handle_sole_voter_tick(now);
        if self.tick_count.is_multiple_of(GOSSIP_TICK_COUNT) {
            self.gossip_neighbours.iter().for_each(|&node| self.peers.expect_reply(node));
            if self.map_cache.has_stored_map() {
                self.map_cache.store_map();
            }
        }
        if self.tick_count.is_multiple_of(SAMPLE_TICK_COUNT) {
            let rates =
                self.rate_meter.sample_rates(now.monotonic, &self.workers.get_summary().replicas);
            self.send_report(now, rates);
        } else {
            self.is_report_due |= self.tick_count.is_multiple_of(REPORT_TICK_COUNT);
        }
    }

    /// No group monitors a down node once its replicas have moved, and it may return with files
    /// that list no current node.
    fn contact_down_nodes(&mut self) {
        let (config, map) = (&self.config, self.map_cache.get_map());
        let placement = map.shards.get(&ShardId::CONTROL);
        if placement.is_some_and(|placement| placement.replicas.contains(&config.node)) {
            for &node in map.down_nodes.iter().filter(|&&node| node != config.node) {
                let addresses = vec![(config.node, config.descriptor.peer_address.clone())];
                self.peers.send_message(node, &PeerMessage::Addresses(addresses));
            }
        }
    }

    pub(super) fn is_waiting_for_admission(&self) -> bool {
        let map = self.map_cache.get_map();
        map.version > INITIAL_MAP_VERSION && map.must_wait_for_admission(self.config.node)
    }

    /// Until the node has a map that lists its addresses, contacts another known node at each tick.
    fn send_join(&mut self) {
        let (config, map) = (&self.config, self.map_cache.get_map());
        let is_listed = self.map_cache.has_stored_map()
            && map.nodes.get(&config.node) == Some(&config.descriptor);
        if is_listed || map.removed_nodes.contains(&config.node) {
            return;
        }
        let known_nodes =
            config.seeds.keys().chain(map.nodes.keys()).chain(config.bootstrap.nodes.keys());
        let seeds: Vec<_> = known_nodes.filter(|&&node| node != config.node).collect();
        let index = (config.node.0 as usize + self.tick_count as usize).checked_rem(seeds.len());
        let mut receivers = BTreeSet::from_iter(index.map(|index| *seeds[index]));
        if self.tick_count.is_multiple_of(GOSSIP_TICK_COUNT) {
            receivers.extend(self.peers.iter_monitored_peers());
        }
        for node in receivers {
            self.peers.send_message(node, &PeerMessage::Join(config.descriptor.clone()));
        }
    }

    pub(super) fn handle_join(&mut self, now: Now, from: NodeId, descriptor: NodeDescriptor) {
        self.peers.send_heartbeat(from);
        if self.map_cache.get_map().nodes.get(&from) != Some(&descriptor) {
            self.exchange_addresses(from, descriptor.peer_address.clone());
            let report = Box::new(NodeReport::new(from, descriptor));
            self.route_input(now, ShardId::CONTROL, LeaderInput::Report(report));
        }
    }

    /// Sends nothing if the map agrees with every observation and `delivery_rates` is empty.
    pub(super) fn send_report(&mut self, now: Now, delivery_rates: BTreeMap<ShardId, u32>) {
        let (node, map) = (self.config.node, self.map_cache.get_map());
        if !self.map_cache.has_stored_map() || !map.nodes.contains_key(&node) {
            return;
        }
        let observed_peers =
            self.peers.iter_monitored_peers().chain(self.gossip_neighbours.iter().copied());
        let unreachable_peers: BTreeSet<_> = observed_peers
            .filter(|peer| {
                self.peers.is_down(*peer)
                    && map.nodes.contains_key(peer)
                    && !map.down_nodes.contains(peer)
            })
            .collect();
        let is_changing = |shard| {
            map.shards.get(&shard).is_some_and(|placement| {
                placement.is_forming() || placement.is_moving() || !map.has_quorum(placement)
            })
        };
        let WorkerSummary { replicas, shards_without_space, .. } = self.workers.get_summary();
        let memberships: BTreeMap<_, _> = (replicas.into_iter())
            .filter(|replica| replica.role == ReplicaRole::Leader && is_changing(replica.shard))
            .map(|replica| {
                let (voters, target_version) = (replica.voters, replica.target_version);
                let history_number = get_history_number(replica.term);
                (replica.shard, MembershipReport { voters, target_version, history_number })
            })
            .collect();
        let newest_version = self.config.formats.newest_version;
        let staged_version = self.staged_version.filter(|version| *version > newest_version);
        if unreachable_peers.is_empty()
            && staged_version.is_none()
            && map.format.get_newest_version(node) == newest_version
            && memberships.is_empty()
            && shards_without_space.is_empty()
            && delivery_rates.is_empty()
            && !map.down_nodes.contains(&node)
            && map.former_lease_groups.is_empty()
        {
            return;
        }
        let descriptor = self.config.descriptor.clone();
        let report = NodeReport {
            node,
            descriptor,
            unreachable_peers,
            memberships,
            delivery_rates,
            newest_version: Some(newest_version),
            staged_version,
            durable_map_version: self.map_cache.poll_durable_version(),
            shards_without_space,
        };
        self.route_input(now, ShardId::CONTROL, LeaderInput::Report(Box::new(report)));
    }
}
