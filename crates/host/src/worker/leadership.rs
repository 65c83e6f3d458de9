//! Creates the state machine of each shard that a worker comes to lead, and transfers leaderships.

use vatwork_control::Controller;
use vatwork_kernel::{Kernel, KernelConfig, ShardLoader};
use vatwork_replication::get_history_number;
use vatwork_types::{Now, ShardId, cluster_map::ClusterMap};

use super::{Event, Leader, Machine, Worker, cuts::Cuts};
use crate::HostConfig;

/// A shard's epochs start at a random number, so that a cluster that is installed again on empty
/// machines does not repeat its names. Epochs then take 4 bytes: `journal/design/founding.md`.
const EPOCH_ORIGIN_COUNT: u64 = 1 << 28;

impl Worker {
    pub(super) fn set_lease(&mut self, now: Now, is_held: bool) {
        self.has_lease = is_held;
        self.is_summary_stale = true;
        self.start_leaders(now);
        for &shard in self.leaders.keys().filter(|&&shard| !is_held && shard != ShardId::CONTROL) {
            self.replicator.resign_leadership(now.monotonic, shard);
        }
    }

    /// The control group needs no lease: it must be able to change the quorums that grant one.
    pub(super) fn start_leaders(&mut self, now: Now) {
        let startable = self.pending_terms.extract_if(.., |&shard, _| {
            (self.has_lease || shard == ShardId::CONTROL)
                && is_permanent(shard, &self.map, &self.config)
        });
        for (shard, term) in startable.collect::<Vec<_>>() {
            let mut leader = Leader::new(
                shard,
                term,
                self.create_migrator(shard)
                    .unwrap_or_else(|| self.create_machine(now, shard, term)),
                self.create_translation(shard),
                self.config.pipeline_depth,
                Cuts::new(self.config.node, shard, self.state.clone()),
            );
            leader.load.start_time = now.monotonic;
            leader.release_maps(&mut self.events);
            self.leaders.insert(shard, leader);
            self.restart_load_average(now.monotonic);
            if !self.is_migrating(shard) {
                self.events.push(Event::LeaderReady { shard, term });
            }
        }
    }

    /// Discards the state machine of `shard`, with the outputs that it has not released.
    pub(super) fn stop_leader(&mut self, now: Now, shard: ShardId) {
        self.pending_terms.remove(&shard);
        self.migrations.handle_leadership_lost(shard);
        let leader = self.leaders.remove(&shard);
        self.restart_load_average(now.monotonic);
        self.former_leader_cuts.extend(leader.map(|leader| leader.cuts.into_images()));
        self.events.push(Event::LeadershipLost { shard });
    }

    pub(super) fn create_machine(&self, now: Now, shard: ShardId, term: u64) -> Machine {
        let config = &self.config;
        let reader = self.create_native_reader(shard);
        let history_number = get_history_number(term);
        if shard == ShardId::CONTROL {
            let mut controller =
                Controller::new(config.node, config.control.clone(), &config.bootstrap, reader);
            self.live_peers.keys().for_each(|&peer| controller.set_peer_reachability(peer, true));
            let plan = self.control_plan.as_ref();
            controller.recover_map((now, config.node), history_number, &self.map, plan);
            return Machine::Controller(Box::new(controller));
        }
        let loader = ShardLoader::new(self.create_native_reader(shard));
        if loader.is_loading() {
            return Machine::Loader(Box::new(loader));
        }
        let seed = config.boot_id ^ (u64::from(shard.0) << 32) ^ term;
        let epoch_origin = (config.boot_id % EPOCH_ORIGIN_COUNT) as u32;
        let engine = self.engine.clone();
        let mut kernel = Kernel::new(
            shard,
            self.map.generation,
            KernelConfig {
                epoch_origin,
                forced_recovery_count: history_number,
                read_thread_cpu_time: config.read_thread_cpu_time,
                ..config.kernel.clone()
            },
            reader,
            engine,
            seed,
            now,
        );
        kernel.handle_tick(now);
        set_kernel_shards(&mut kernel, &self.map, config);
        kernel.set_disk_spaces(self.list_disk_spaces(shard));
        Machine::Kernel(Box::new(kernel))
    }

    /// Transfers each leadership to any voter during a shutdown, and otherwise to its preferred node.
    /// While that is silent, its successor stands in, although a newer log may have won the election.
    pub(super) fn transfer_leaderships(&mut self, now: Now) {
        for (&shard, leader) in &self.leaders {
            if self.is_shutting_down {
                self.replicator.transfer_leadership(now.monotonic, shard, None);
            } else if let Some(placement) = self.map.shards.get(&shard)
                && let Some(node) =
                    [Some(placement.preferred_leader), self.successors.get(&shard).copied()]
                        .into_iter()
                        .flatten()
                        .find(|&node| {
                            node == self.config.node || self.replicator.is_peer_responsive(node)
                        })
                && let Some(&boot_id) = self.live_peers.get(&node)
            {
                let is_permitted = self.permits_failback(shard, node);
                let replicator = &mut self.replicator;
                self.failback.handle_tick(
                    (shard, node == placement.preferred_leader),
                    (node, boot_id),
                    replicator.is_peer_starved(node),
                    || {
                        // A successor with cold caches would be slow in a hub's retry storm and clean-up.
                        let is_hub_busy = placement.is_dedicated && leader.has_pending_sweeps();
                        !is_hub_busy
                            && is_permitted
                            && !replicator.has_live_learner(shard)
                            && replicator.transfer_leadership(now.monotonic, shard, Some(node))
                    },
                );
            }
        }
    }
}

pub(super) fn set_kernel_shards(kernel: &mut Kernel, map: &ClusterMap, config: &HostConfig) {
    let shards = map.shards.iter().filter(|(shard, _)| is_permanent(**shard, map, config));
    kernel.set_shards(shards.map(|(&shard, placement)| (shard, placement.is_dedicated)));
    kernel.set_placement_settings(&map.placement);
    let down_shards = map.shards.iter().filter(|(_, placement)| !map.has_quorum(placement));
    kernel.set_down_shards(down_shards.map(|(&shard, _)| shard));
    kernel.set_tokens(map);
    kernel.set_module_tags(&map.module_tags);
}

/// The controller may abandon an added shard that is still forming, so such a shard must hold no
/// state.
fn is_permanent(shard: ShardId, map: &ClusterMap, config: &HostConfig) -> bool {
    config.bootstrap.is_initial_shard(shard)
        || map.shards.get(&shard).is_some_and(|placement| !placement.is_forming())
}
