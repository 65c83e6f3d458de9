//! Where the leaderships settle under an uneven load. Nine nodes form three partitions, each with three
//! shards and one worker for each node. A machine's steal time rises with its load.

use std::{cell::RefCell, collections::BTreeMap, time::Duration};

use vatwork_host::{MachineProbes, MachineTimes};
use vatwork_sim::cluster::Cluster;
use vatwork_types::{NodeId, ShardId, status::WorkerTimes};

use crate::{client::Counter, setup::start_configured_cluster};

const STEP: Duration = Duration::from_millis(10);
/// A shard gets one call in each step for this much load.
const CALL_PERCENT: u32 = 25;
const FOLLOWER_PERCENT: u32 = 4;
/// From this load on, a machine has its whole steal time.
const FULL_STEAL_LOAD_PERCENT: u32 = 20;

#[derive(Clone, Copy, Default)]
struct Machine {
    /// The share of the time with work that is stolen at any load, and under load.
    min_stolen_percent: u32,
    max_stolen_percent: u32,
    worker_times: WorkerTimes,
    times: MachineTimes,
}

thread_local!(static MACHINES: RefCell<[Machine; 10]> = RefCell::default());

fn set_probes<const NODE: usize>(probes: &mut MachineProbes) {
    probes.read_machine_times = || MACHINES.with_borrow(|machines| Some(machines[NODE].times));
    probes.read_worker_times = |index| match index {
        0 => WorkerTimes::default(),
        _ => MACHINES.with_borrow(|machines| machines[NODE].worker_times),
    };
}

struct LoadedShard {
    counter: Counter,
    load_percent: u32,
    credit_percent: u32,
}

struct Fixture {
    cluster: Cluster,
    shards: BTreeMap<ShardId, LoadedShard>,
    /// The shards of each partition, from the busiest, with their preferred leaders.
    partitions: Vec<Vec<(ShardId, NodeId)>>,
    /// While this is false, calls cost no worker any time.
    has_expensive_calls: bool,
    /// The highest demand on a worker, which can exceed its capacity.
    max_demand_percent: u32,
}

impl Fixture {
    fn new(load_percents: [[u32; 3]; 3]) -> Self {
        MACHINES.take();
        let mut cluster = start_configured_cluster(9, |config| {
            config.worker_count = 2;
            #[rustfmt::skip]
            let setters = [
                set_probes::<1>, set_probes::<2>, set_probes::<3>, set_probes::<4>, set_probes::<5>,
                set_probes::<6>, set_probes::<7>, set_probes::<8>, set_probes::<9>,
            ];
            setters[config.node.0 as usize - 1](&mut config.machine_probes);
        });
        let mut partitions = BTreeMap::<_, Vec<_>>::new();
        for (&shard, placement) in cluster.get_map().shards.range(ShardId(1)..) {
            let members = partitions.entry(placement.replicas.clone()).or_default();
            members.push((shard, placement.preferred_leader));
        }
        let partitions = Vec::from_iter(partitions.into_values());
        assert_eq!(Vec::from_iter(partitions.iter().map(Vec::len)), [3; 3]);
        let loads = partitions.concat().into_iter().zip(load_percents.concat());
        let shards = loads.map(|((shard, node), load_percent)| {
            let counter = Counter::deploy(&mut cluster, node, shard, shard);
            (shard, LoadedShard { counter, load_percent, credit_percent: 0 })
        });
        let shards = shards.collect();
        Self { cluster, shards, partitions, has_expensive_calls: true, max_demand_percent: 0 }
    }

    fn run_step(&mut self, leaders: &BTreeMap<ShardId, NodeId>) {
        let mut work_percents = [FOLLOWER_PERCENT; 10];
        for (shard, LoadedShard { counter, load_percent, credit_percent }) in &mut self.shards {
            if let Some(node) = leaders.get(shard).filter(|_| self.has_expensive_calls) {
                work_percents[node.0 as usize] += *load_percent;
            }
            *credit_percent += *load_percent;
            while let Some(remainder) = credit_percent.checked_sub(CALL_PERCENT) {
                *credit_percent = remainder;
                counter.submit_increment(&mut self.cluster);
            }
        }
        MACHINES.with_borrow_mut(|machines| {
            for (machine, work_percent) in machines.iter_mut().zip(work_percents).skip(1) {
                let stolen_percent = machine.max_stolen_percent
                    * work_percent.min(FULL_STEAL_LOAD_PERCENT)
                    / FULL_STEAL_LOAD_PERCENT;
                let stolen_percent = stolen_percent.max(machine.min_stolen_percent);
                let demand_percent = 100 * work_percent / (100 - stolen_percent);
                self.max_demand_percent = self.max_demand_percent.max(demand_percent);
                let busy_time = STEP * demand_percent.min(100) / 100;
                let stolen_time = busy_time * stolen_percent / 100;
                machine.worker_times.busy_us += busy_time.as_micros() as u64;
                machine.worker_times.cpu_us += (busy_time - stolen_time).as_micros() as u64;
                machine.times.busy += busy_time - stolen_time;
                machine.times.stolen += stolen_time;
                machine.times.idle += 2 * STEP - busy_time;
                // The network's work, without which a follower's share of steal time is not measured.
                let network_time = STEP * machine.min_stolen_percent.min(1) / 4;
                machine.times.busy += network_time * (100 - stolen_percent) / 100;
                machine.times.stolen += network_time * stolen_percent / 100;
            }
        });
        self.cluster.run_for(STEP);
    }

    fn get_leaders(&self) -> BTreeMap<ShardId, NodeId> {
        let summaries = self.cluster.get_shard_summaries().into_iter();
        summaries.filter_map(|summary| Some((summary.shard, summary.leader?))).collect()
    }

    fn run_for_seconds(&mut self, duration_s: u32) {
        for _ in 0..10 * duration_s {
            let leaders = self.get_leaders();
            (0..10).for_each(|_| self.run_step(&leaders));
        }
    }

    /// `node` runs for one step after each pause of `step_count` steps.
    fn pause_node(&mut self, node: NodeId, step_count: u32, pause_count: u32) {
        for _ in 0..pause_count {
            let leaders = self.get_leaders();
            for is_paused in (0..=step_count).map(|index| index < step_count) {
                self.cluster.processes.get_mut(&node).unwrap().is_paused = is_paused;
                self.run_step(&leaders);
            }
        }
    }

    fn set_stolen_percent(&mut self, node: NodeId, percent: u32) {
        MACHINES.with_borrow_mut(|machines| machines[node.0 as usize].max_stolen_percent = percent);
    }

    fn sum_terms(&self) -> u64 {
        let statuses = self.cluster.get_statuses();
        let find_term = |shard: &ShardId| {
            let replicas = statuses.values().flat_map(|status| &status.replicas);
            replicas.filter(|replica| replica.shard == *shard).map(|replica| replica.term).max()
        };
        self.shards.keys().filter_map(find_term).sum()
    }

    /// Returns the highest demand on a worker, and the number of leader changes.
    fn observe_for_seconds(&mut self, duration_s: u32) -> (u32, u64) {
        let first_terms = self.sum_terms();
        self.max_demand_percent = 0;
        self.run_for_seconds(duration_s);
        for shard in self.shards.values_mut() {
            shard.counter.verify_increments(&mut self.cluster);
        }
        (self.max_demand_percent, self.sum_terms() - first_terms)
    }
}

/// The loads follow Zipf's law. The partitions' leaderships gather by handovers, by elections and by both.
#[test]
fn leaderships_that_have_gathered_spread_again_within_seconds_and_then_stay() {
    let mut fixture = Fixture::new([[48, 24, 16], [44, 29, 22], [40, 32, 20]]);
    fixture.has_expensive_calls = false;
    fixture.run_for_seconds(1);
    let (starvation, outage) = ((4, 12), (80, 1));
    for (index, faults) in [[starvation; 2], [outage; 2], [starvation, outage]].iter().enumerate() {
        for ((_, node), &(step_count, pause_count)) in
            fixture.partitions[index].clone().into_iter().zip(faults)
        {
            fixture.pause_node(node, step_count, pause_count);
            fixture.run_for_seconds(1);
        }
    }
    fixture.has_expensive_calls = true;
    fixture.run_for_seconds(12);
    assert!(fixture.max_demand_percent > 90, "no worker got all shards of its partition");
    // A node that has been starved gets a shard later, unless its leader is close to saturation.
    for (max_demand_percent, max_change_count) in [(70, 3), (55, 0)] {
        let (demand_percent, change_count) = fixture.observe_for_seconds(15);
        assert!(
            demand_percent <= max_demand_percent && change_count <= max_change_count,
            "demand_percent={demand_percent} change_count={change_count} leaders={:?}",
            fixture.get_leaders()
        );
    }
}

#[test]
fn busy_shard_leaves_a_slow_machine_for_good_unless_it_would_saturate_another() {
    let mut fixture = Fixture::new([[30, 2, 2], [25, 20, 2], [25, 50, 50]]);
    let busiest_shards = Vec::from_iter(fixture.partitions.iter().map(|shards| shards[0]));
    busiest_shards.iter().for_each(|&(_, node)| fixture.set_stolen_percent(node, 50));
    fixture.run_for_seconds(15);
    let (demand_percent, change_count) = fixture.observe_for_seconds(60);
    let leaders = fixture.get_leaders();
    let have_moved = busiest_shards.iter().map(|(shard, node)| leaders[shard] != *node);
    assert!(
        have_moved.eq([true, true, false]) && demand_percent <= 60 && change_count == 0,
        "demand_percent={demand_percent} change_count={change_count} leaders={leaders:?}"
    );
}

/// At most one transfer for each shard in 90 s.
#[test]
fn transfers_become_rare_if_every_machine_is_slow_only_while_it_leads() {
    let mut fixture = Fixture::new([[30, 15, 10], [25, 12, 2], [20, 2, 2]]);
    (1..=9).for_each(|node| fixture.set_stolen_percent(NodeId(node), 30 + 2 * node));
    fixture.run_for_seconds(30);
    let (demand_percent, change_count) = fixture.observe_for_seconds(90);
    assert!(
        demand_percent <= 70 && change_count <= 9,
        "demand_percent={demand_percent} change_count={change_count} leaders={:?}",
        fixture.get_leaders()
    );
}

/// The slow node knows neither the shard's load nor its followers' when it takes over.
#[test]
fn new_leader_on_a_slow_machine_does_not_return_a_shard_to_the_busy_worker_that_it_left() {
    let mut fixture = Fixture::new([[45, 40, 2], [2; 3], [2; 3]]);
    let [(_, busy_node), (_, slow_node), (_, slowest_node)] = fixture.partitions[0][..] else {
        unreachable!("a partition has three shards")
    };
    fixture.has_expensive_calls = false;
    for (node, percent) in [(slow_node, 42), (slowest_node, 80)] {
        MACHINES.with_borrow_mut(|machines| machines[node.0 as usize].min_stolen_percent = percent);
    }
    fixture.run_for_seconds(10);
    let leaders = fixture.get_leaders();
    assert!(
        fixture.partitions[0].iter().all(|(shard, _)| leaders[shard] == busy_node),
        "{leaders:?}"
    );
    fixture.has_expensive_calls = true;
    let (_, change_count) = fixture.observe_for_seconds(20);
    let (demand_percent, later_count) = fixture.observe_for_seconds(5);
    assert!(
        demand_percent < 90 && change_count <= 3 && later_count == 0,
        "demand_percent={demand_percent} change_count={change_count} later_count={later_count}"
    );
}
