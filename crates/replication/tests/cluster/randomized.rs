//! Random faults of every kind, with the oracle checking each commit and each new leader.
//!
//! `VATWORK_SEEDS=START..END` selects other seeds.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use rand::{
    Rng,
    seq::{IndexedRandom, IteratorRandom},
};
use vatwork_storage::{LogRecord, LogStore, mark_log_incomplete};
use vatwork_types::{NodeId, ShardId};

use crate::harness::{Cluster, Disk, VALUE_SIZE, create_small_config};

const DEFAULT_SEEDS: Range<u64> = 0..100;
const SHARD_COUNT: u32 = 2;
const ROUND_COUNT: u32 = 3;
const FAULTS_PER_ROUND: u32 = 40;

struct Scenario {
    cluster: Cluster,
    replica_count: usize,
    /// Five voters tolerate two unreliable disks, provided that no healthy voter is removed.
    has_two_unreliable_disks: bool,
    /// Earlier contents of each node's disk, from any round.
    saved_disks: BTreeMap<NodeId, Vec<Disk>>,
    /// The nodes whose disks may be wiped or rolled back in this round: a minority of any group.
    unreliable_nodes: BTreeSet<NodeId>,
}

impl Scenario {
    fn new(seed: u64) -> Self {
        let replica_count = if seed % 4 == 3 { 5 } else { 3 };
        let mut config = create_small_config();
        if seed % 3 == 1 {
            config.max_entry_bytes = VALUE_SIZE / 2;
        }
        let has_two_unreliable_disks = seed % 8 == 7;
        config.recovery_timeout =
            if has_two_unreliable_disks { Duration::MAX } else { Duration::from_secs(1) };
        let mut scenario = Self {
            cluster: Cluster::new(seed, replica_count + 2, config),
            replica_count: replica_count as usize,
            has_two_unreliable_disks,
            saved_disks: BTreeMap::new(),
            unreliable_nodes: BTreeSet::new(),
        };
        for shard in 1..=SHARD_COUNT {
            let nodes = scenario.choose_nodes(scenario.replica_count);
            scenario.cluster.add_group(ShardId(shard), nodes);
        }
        scenario
    }

    fn choose_nodes(&mut self, count: usize) -> BTreeSet<NodeId> {
        let Cluster { nodes, random, .. } = &mut self.cluster;
        nodes.keys().copied().choose_multiple(random, count).into_iter().collect()
    }

    fn choose_node(&mut self) -> NodeId {
        self.choose_nodes(1).pop_first().unwrap()
    }

    fn run_round(&mut self) {
        self.unreliable_nodes =
            self.choose_nodes(if self.has_two_unreliable_disks { 2 } else { 1 });
        let Cluster { network, random, write_probability, .. } = &mut self.cluster;
        network.loss_probability = *[0.0, 0.02, 0.2].choose(random).unwrap();
        network.duplication_probability = *[0.0, 0.1].choose(random).unwrap();
        network.max_extra_delay_ms = *[0, 3, 40].choose(random).unwrap();
        *write_probability = *[0.0, 0.005, 0.1, 0.1].choose(random).unwrap();
        let max_interval_ms = *[20, 300, 1000].choose(random).unwrap();
        self.cluster.start_all_nodes();
        for _ in 0..FAULTS_PER_ROUND {
            let interval_ms = self.cluster.random.random_range(0..max_interval_ms);
            self.cluster.run_for_ms(interval_ms);
            self.inject_fault();
        }
        self.end_faults();
        self.cluster.network.loss_probability = 0.0;
        self.cluster.network.duplication_probability = 0.0;
        self.cluster.write_probability = 0.0;
        self.cluster.wait_until(|cluster| {
            force_sole_survivors(cluster, &self.unreliable_nodes);
            cluster.is_converged()
        });
        self.cluster.commit_writes(3);
        self.cluster.wait_until_converged();
    }

    fn inject_fault(&mut self) {
        let (node, other_node) = (self.choose_node(), self.choose_node());
        let target_nodes = self.choose_nodes(self.replica_count);
        let cluster = &mut self.cluster;
        let (now, shard) =
            (cluster.get_time(), ShardId(cluster.random.random_range(1..=SHARD_COUNT)));
        match cluster.random.random_range(0..20) {
            0 => cluster.crash_node(node),
            1 | 2 => {
                cluster.crash_node(node);
                cluster.start_node(node);
            }
            3 => {
                target_nodes
                    .iter()
                    .chain([&node, &other_node])
                    .for_each(|&id| cluster.crash_node(id));
                cluster.start_all_nodes();
            }
            4 => cluster.isolate_node(node),
            5 => cluster.block_both_ways(node, other_node),
            6 => cluster.network.blocked_links.extend(target_nodes.iter().map(|&id| (id, node))),
            7 => cluster.get_node(node).is_paused = true,
            8 => cluster.get_node(node).is_disk_stalled = true,
            9 => cluster.get_node(node).extra_sync_delay_ms = cluster.random.random_range(0..60),
            10 => cluster.get_node(node).disk.state.flush_all(),
            11 | 12 if self.has_two_unreliable_disks => self.damage_disk(),
            11 | 12 => cluster.set_target_nodes(shard, target_nodes),
            13 => {
                for process in
                    cluster.nodes.values_mut().filter_map(|node| node.get_running_process())
                {
                    process.replicator.transfer_leadership(now, shard, None);
                }
            }
            14 => {
                for (&id, node) in &cluster.nodes {
                    self.saved_disks.entry(id).or_default().push(node.disk.clone_durable());
                }
            }
            15 | 16 => self.damage_disk(),
            _ => self.end_faults(),
        }
    }

    /// Wipes or rolls back a whole disk, only its log, or only its state store. A third
    /// of the old logs are known to be incomplete, and lack any number of their first entries.
    fn damage_disk(&mut self) {
        let Cluster { nodes, random, .. } = &mut self.cluster;
        let node = *self.unreliable_nodes.iter().choose(random).unwrap();
        let saved_disk = self.saved_disks.get(&node).and_then(|disks| disks.choose(random));
        let saved_disk = saved_disk.filter(|_| random.random_ratio(3, 4));
        let old_disk = saved_disk.map(Disk::clone_durable).unwrap_or_default();
        let current_disk = nodes[&node].disk.clone_durable();
        let disk = match random.random_range(0..6) {
            0 => Disk { log: old_disk.log, state: current_disk.state },
            1 => Disk { log: current_disk.log, state: old_disk.state },
            _ => old_disk,
        };
        // The generator is not used, which would change the faults of every seed.
        let now_ms = self.cluster.now_ms;
        for shard in disk.log.list_shards().into_iter().filter(|_| now_ms.is_multiple_of(3)) {
            let indexes = disk.log.load_replica(shard).unwrap().entry_indexes;
            let first_index = indexes.start + now_ms / 3 % (indexes.end - indexes.start + 1);
            let truncation = LogRecord::TruncatePrefix { shard, first_index };
            disk.log.submit_batch(vec![truncation, mark_log_incomplete(shard, true)]);
            disk.log.sync_all();
        }
        self.cluster.replace_disk(node, disk);
        self.cluster.start_node(node);
    }

    fn end_faults(&mut self) {
        self.cluster.network.blocked_links.clear();
        for node in self.cluster.nodes.values_mut() {
            (node.is_paused, node.is_disk_stalled) = (false, false);
        }
        self.cluster.start_all_nodes();
    }
}

/// Acts as the operator in the one case that needs one: a group that was down to two voters, while
/// it replaced a failed third, has lost the disk of one of them.
fn force_sole_survivors(cluster: &mut Cluster, unreliable_nodes: &BTreeSet<NodeId>) {
    if !cluster.now_ms.is_multiple_of(10_000) {
        return;
    }
    // A group that can repair itself does so well within this time.
    cluster.run_for_ms(20_000);
    let now = cluster.get_time();
    for shard in (1..=SHARD_COUNT).map(ShardId) {
        let nodes = cluster.nodes.keys();
        let statuses: Vec<_> =
            nodes.filter_map(|&node| Some((node, cluster.find_status(node, shard)?))).collect();
        let has_lost_majority = cluster.iter_ready_leaders(shard).next().is_none()
            && statuses.iter().any(|(_, status)| {
                status.voters.len() == 2 && !status.voters.is_disjoint(unreliable_nodes)
            });
        if has_lost_majority {
            let best = statuses.iter().max_by_key(|(_, status)| {
                (status.last_term, status.last_index, status.applied_index)
            });
            let term = statuses.iter().map(|(_, status)| status.term).max().unwrap();
            let number = vatwork_replication::get_history_number(term) + 1;
            cluster.get_replicator(best.unwrap().0).force_sole_voter(now, shard, number).unwrap();
        }
    }
}

/// Returns the number of messages and of bytes sent, as a fingerprint of the run.
fn run_scenario(seed: u64) -> (u64, u64) {
    let mut scenario = Scenario::new(seed);
    (0..ROUND_COUNT).for_each(|_| scenario.run_round());
    (scenario.cluster.network.message_count, scenario.cluster.network.byte_count)
}

fn get_seeds() -> Range<u64> {
    let Ok(text) = std::env::var("VATWORK_SEEDS") else { return DEFAULT_SEEDS };
    let (start, end) = text.split_once("..").expect("VATWORK_SEEDS must be START..END");
    start.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn commits_survive_random_faults_and_groups_converge() {
    let failed_seeds: Vec<_> = get_seeds()
        .filter(|&seed| std::panic::catch_unwind(|| run_scenario(seed)).is_err())
        .collect();
    assert!(failed_seeds.is_empty(), "failed_seeds={failed_seeds:?}");
}

#[test]
fn seed_determines_the_run() {
    assert_eq!(run_scenario(7), run_scenario(7));
}
