//! `settlement` with 6,000 components on 80 uneven machines, from its set-up on.

use std::{collections::BTreeSet, time::Duration};

use rand::{Rng, SeedableRng};

use crate::{
    cluster::{Cluster, Figures},
    traffic::{Random, Settlement, Setup, SetupPhase, Traffic},
};

const SHARD_COUNT: usize = 80;
const MARKET_COUNT: usize = 25;
const STEP_S: u32 = 10;

pub struct Run {
    cluster: Cluster,
    traffic: Settlement,
    setup_move_count: u32,
    /// One for each [`STEP_S`] of load.
    steps: Vec<Figures>,
}

/// An even `seed` spawns the members in turn, as the kernel does, with the hub in a registry's shard. An odd one
/// spreads them at random, so that several registries share a shard.
fn create_cluster(seed: u64, traffic: &Settlement, random: &mut Random) -> Cluster {
    let mut cluster = Cluster::new(seed, SHARD_COUNT, traffic.count_components());
    if seed.is_multiple_of(2) {
        let components = cluster.components.iter_mut().enumerate();
        components.for_each(|(index, component)| component.shard = index % SHARD_COUNT);
        cluster.components[0].shard = traffic.get_registry(random.random_range(0..MARKET_COUNT));
    }
    cluster.components[0].is_pinned = true;
    (cluster.delivery_us, cluster.remote_us) = (50.0, 40.0);
    (cluster.move_duration, cluster.handover_probability) = (Duration::from_millis(80), 0.005);
    for (shard, worker) in cluster.workers.iter_mut().enumerate() {
        worker.base_percent = random.random_range(3.0..15.0);
        worker.stolen_share = 0.02 + 0.3 * random.random::<f32>().powi(4);
        if shard % 10 == 9 {
            cluster.worker_indexes[shard] = (shard + 26) % SHARD_COUNT;
        }
    }
    cluster
}

impl Run {
    /// `seed` also varies the skew, and the speed of the set-up.
    pub fn new(seed: u64, cross_share: f64, duration_s: u32) -> Self {
        let mut random = Random::seed_from_u64(seed);
        let mut traffic = Settlement::with_skew(MARKET_COUNT, [0.99, 0.85, 1.1][seed as usize % 3]);
        traffic.cross_share = cross_share;
        let mut cluster = create_cluster(seed, &traffic, &mut random);
        let phases = [SetupPhase::Creation, SetupPhase::Approval, SetupPhase::Permits];
        let move_counts = phases.map(|phase| {
            let rate = 50
                * random.random_range(match phase {
                    SetupPhase::Creation => 16..32,
                    SetupPhase::Approval => 6..16,
                    SetupPhase::Permits => 3..8,
                });
            let phase_s = (traffic.count_components() as u32).div_ceil(rate);
            cluster.run_traffic(&Setup::new(&traffic, phase, rate), phase_s).move_count
        });
        let steps = (0..duration_s / STEP_S).map(|_| cluster.run_traffic(&traffic, STEP_S));
        let steps = steps.collect();
        Self { cluster, traffic, setup_move_count: move_counts.iter().sum(), steps }
    }

    fn count_moves(&self) -> u32 {
        self.setup_move_count + self.steps.iter().map(|step| step.move_count).sum::<u32>()
    }

    /// The distinct shards of the hub and the registries.
    fn count_occupied_shards(&self) -> usize {
        let registries = (0..MARKET_COUNT).map(|market| self.traffic.get_registry(market));
        let shards = registries.chain([0]).map(|index| self.cluster.components[index].shard);
        BTreeSet::from_iter(shards).len()
    }

    pub fn describe_figures(&self) -> String {
        let list_steps =
            |get_figure: fn(&Figures) -> u32| Vec::from_iter(self.steps.iter().map(get_figure));
        let sum_steps = |get_figure| list_steps(get_figure).into_iter().sum::<u32>();
        let repeated = self.cluster.components.iter().filter(|component| component.move_count > 1);
        format!(
            "moves={} in_setup={} shed={} moved_twice={} deferrals={} occupied_shards={} \
             max_worker_moves_per_s={} max_load={:.0}\n  moves={:?}\n  local_permille={:?}",
            self.count_moves(),
            self.setup_move_count,
            sum_steps(|step| step.shed_count),
            repeated.count(),
            sum_steps(|step| step.deferral_count),
            self.count_occupied_shards(),
            list_steps(|step| step.max_worker_move_count).into_iter().max().unwrap_or(0),
            self.cluster.get_max_load(),
            list_steps(|step| step.move_count),
            list_steps(|step| (1000.0 * step.get_local_message_share()) as u32),
        )
    }
}

#[test]
fn markets_converge_with_one_move_for_each_component_in_distinct_shards() {
    for seed in [1, 4, 8] {
        let run = Run::new(seed, 0.1, 120);
        let figures = format!("seed={seed} {}", run.describe_figures());
        // Only the registries have steady traffic with the hub.
        assert!(run.setup_move_count <= MARKET_COUNT as u32, "{figures}");
        assert!(run.count_moves() <= 6600, "{figures}");
        assert!(run.steps.last().unwrap().get_local_message_share() >= 0.93, "{figures}");
        assert_eq!(run.count_occupied_shards(), MARKET_COUNT + 1, "{figures}");
        // Arrivals and departures may each take 15% of a worker, and a worker has up to two shards.
        assert!(run.steps.iter().all(|step| step.max_worker_move_count <= 30), "{figures}");
    }
}

/// The retries of an upgrade are not sampled, so the policy sees only their CPU time.
#[test]
fn storm_of_an_upgrade_sheds_nothing() {
    let mut run = Run::new(6, 0.1, 90);
    run.cluster.delivery_us *= 2.0;
    run.cluster.components[0].extra_delivery_us = 400.0;
    let storm = run.cluster.run_traffic(&run.traffic, 15);
    run.cluster.delivery_us /= 2.0;
    run.cluster.components[0].extra_delivery_us = 0.0;
    let recovery = run.cluster.run_traffic(&run.traffic, 30);
    assert_eq!([storm.shed_count, recovery.shed_count], [0, 0]);
}
