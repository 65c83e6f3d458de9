//! The policy on simulated clusters.

mod cluster;
mod full_size;
mod spare_time;
mod survey;
mod traffic;

use cluster::Cluster;
use traffic::{Graph, Lifecycle, Settlement, Shape, Traffic};

const SEEDS: [u64; 2] = [11, 12];

fn create_cluster(seed: u64, shard_count: usize, traffic: &impl Traffic) -> Cluster {
    Cluster::new(seed, shard_count, traffic.count_components())
}

/// A cluster after 170 s of `traffic`.
fn settle_cluster(seed: u64, shard_count: usize, traffic: &impl Traffic) -> Cluster {
    let mut cluster = create_cluster(seed, shard_count, traffic);
    cluster.run_traffic(traffic, 170);
    cluster
}

fn count_loaded_shards(cluster: &Cluster) -> usize {
    cluster.list_loads().iter().filter(|percent| **percent > 1.0).count()
}

#[test]
fn markets_come_together_within_180_s_and_remain_separate() {
    for (seed, shard_count, cross_share) in [(11, 80, 0.0), (12, 80, 0.1), (13, 6, 0.0)] {
        let mut traffic = Settlement::new(5);
        traffic.cross_share = cross_share;
        let mut cluster = settle_cluster(seed, shard_count, &traffic);
        let figures = cluster.run_traffic(&traffic, 10);
        let share = figures.get_local_operation_share();
        assert!(share > 0.985 - cross_share, "seed={seed} share={share}");
        assert!(figures.move_count <= 5, "seed={seed} {figures:?}");
        let counts = cluster.count_components();
        assert!(counts.iter().filter(|count| **count >= 230).count() >= 3, "counts={counts:?}");
    }
}

#[test]
fn split_market_is_merged_although_no_single_component_gains() {
    let traffic = Settlement::new(1);
    for (seed, contract_shard) in SEEDS.into_iter().zip([0, 1]) {
        let mut cluster = create_cluster(seed, 2, &traffic);
        for (index, component) in cluster.components.iter_mut().enumerate() {
            let is_account = index >= traffic.get_account(0, 0);
            component.shard = if is_account { 1 - contract_shard } else { contract_shard };
        }
        cluster.run_traffic(&traffic, 120);
        let figures = cluster.run_traffic(&traffic, 60);
        assert!(figures.get_local_operation_share() > 0.99, "seed={seed} {figures:?}");
    }
}

#[test]
fn pairs_and_chains_come_together() {
    for (seed, length) in SEEDS.into_iter().zip([2, 5]) {
        let traffic = Graph::new(Shape::Chains(length), 500, 0.99, 500);
        let figures = settle_cluster(seed, 20, &traffic).run_traffic(&traffic, 10);
        assert!(figures.get_local_operation_share() > 0.98, "length={length} {figures:?}");
    }
}

#[test]
fn pairs_come_together_in_a_cluster_whose_shards_are_all_busy() {
    let traffic = Graph::new(Shape::Chains(2), 600, 0.0, 2000);
    let mut cluster = create_cluster(SEEDS[0], 6, &traffic);
    cluster.delivery_us = 1000.0;
    cluster.run_traffic(&traffic, 120);
    let figures = cluster.run_traffic(&traffic, 10);
    assert!(figures.get_local_operation_share() > 0.98, "{figures:?}");
    let loads = cluster.list_loads();
    assert!(loads.iter().all(|percent| *percent < 85.0), "loads={loads:?}");
}

#[test]
fn buyers_join_the_hub_that_spawns_their_contracts() {
    let traffic = Lifecycle::new();
    let figures = settle_cluster(SEEDS[0], 80, &traffic).run_traffic(&traffic, 10);
    // A seller has another hub in seven of eight trades, so the optimum is 56%.
    assert!(figures.get_local_message_share() > 0.52, "{figures:?}");
}

#[test]
fn moves_end_if_the_parties_are_unrelated() {
    for (seed, shard_count, skew) in [(11, 3, 0.0), (12, 80, 0.0), (13, 12, 0.7), (14, 80, 0.99)] {
        let traffic = Graph::new(Shape::Unrelated, 1000, skew, 1000);
        let mut cluster = create_cluster(seed, shard_count, &traffic);
        let early_count = cluster.run_traffic(&traffic, 300).move_count;
        let late_count = cluster.run_traffic(&traffic, 120).move_count;
        assert!(early_count < 1000 && late_count <= 2, "seed={seed}: {early_count}, {late_count}");
    }
}

#[test]
fn placement_follows_a_change_of_traffic() {
    let mut traffic = Settlement::new(4);
    let mut cluster = settle_cluster(SEEDS[0], 12, &traffic);
    cluster.run_traffic(&traffic, 130);
    traffic.drift = 1;
    assert!(cluster.run_traffic(&traffic, 5).get_local_operation_share() < 0.4);
    cluster.run_traffic(&traffic, 240);
    let figures = cluster.run_traffic(&traffic, 10);
    assert!(figures.get_local_operation_share() > 0.95, "{figures:?}");
}

#[test]
fn added_shards_get_whole_markets() {
    for seed in SEEDS {
        let traffic = Settlement::new(8);
        let mut cluster = settle_cluster(seed, 3, &traffic);
        cluster.delivery_us *= 4.0;
        cluster.run_traffic(&traffic, 60);
        let previous_load = cluster.get_max_load();
        cluster.add_shards(3);
        cluster.run_traffic(&traffic, 180);
        let figures = cluster.run_traffic(&traffic, 30);
        let loads = cluster.list_loads();
        assert!(count_loaded_shards(&cluster) >= 5, "seed={seed} loads={loads:?}");
        assert!(cluster.get_max_load() < 0.8 * previous_load, "seed={seed} loads={loads:?}");
        assert!(figures.get_local_operation_share() > 0.98, "seed={seed} {figures:?}");
        assert!(figures.move_count <= 3, "seed={seed} {figures:?}");
    }
}

#[test]
fn market_leaves_the_shard_of_a_hub_that_cannot_move_and_has_once_talked_to_it() {
    let traffic = Settlement::new(1);
    let setup = Graph::new(Shape::Star, traffic.count_components(), 0.0, 1000);
    let mut cluster = create_cluster(SEEDS[0], 1, &traffic);
    (cluster.components[0].is_pinned, cluster.components[0].extra_delivery_us) = (true, 1000.0);
    cluster.run_traffic(&setup, 5);
    cluster.delivery_us = 150.0;
    cluster.add_shards(3);
    cluster.run_traffic(&traffic, 150);
    let figures = cluster.run_traffic(&traffic, 10);
    assert!(cluster.count_components()[0] < 10, "loads={:?}", cluster.list_loads());
    assert!(figures.get_local_operation_share() > 0.99 && figures.move_count <= 2, "{figures:?}");
}

#[test]
fn components_that_only_clients_call_are_spread_unless_their_sessions_would_stay_behind() {
    let traffic = Graph::new(Shape::Singles, 200, 0.5, 2000);
    let shard_counts = [false, true].map(|has_fixed_sessions| {
        let mut cluster = create_cluster(SEEDS[0], 2, &traffic);
        (cluster.delivery_us, cluster.has_fixed_sessions) = (300.0, has_fixed_sessions);
        cluster.add_shards(2);
        cluster.run_traffic(&traffic, 120);
        count_loaded_shards(&cluster)
    });
    assert_eq!(shard_counts, [4, 2]);
}

#[test]
fn hub_attracts_neither_too_much_load_nor_too_many_components() {
    for (delivery_us, component_count) in [(400.0, 300), (1.0, 3000)] {
        let traffic = Graph::new(Shape::Star, component_count, 0.0, 1000);
        let mut cluster = create_cluster(SEEDS[0], 12, &traffic);
        cluster.delivery_us = delivery_us;
        let figures = cluster.run_traffic(&traffic, 180);
        let (load, counts) = (cluster.get_max_load(), cluster.count_components());
        assert!(figures.move_count > 20 && load < 70.0, "load={load} {figures:?}");
        assert!(counts.iter().all(|count| *count < 1100), "counts={counts:?}");
    }
}

#[test]
fn neighbours_of_a_component_that_becomes_hot_leave_and_do_not_return() {
    let traffic = Graph::new(Shape::Star, 200, 0.0, 1000);
    let mut cluster = settle_cluster(SEEDS[0], 8, &traffic);
    let hub_shard = cluster.components[0].shard;
    assert_eq!(cluster.count_components()[hub_shard], 200);
    cluster.delivery_us = 500.0;
    cluster.run_traffic(&traffic, 90);
    assert!(cluster.get_max_load() < 70.0, "loads={:?}", cluster.list_loads());
    assert_eq!(cluster.components[0].shard, hub_shard);
    let remaining_count = cluster.count_components()[hub_shard];
    cluster.run_traffic(&traffic, 300);
    assert_eq!(cluster.count_components()[hub_shard], remaining_count);
    assert_eq!(cluster.run_traffic(&traffic, 120).move_count, 0);
}

#[test]
fn bursts_of_load_move_nothing() {
    let traffic = Graph::new(Shape::Star, 200, 0.0, 1000);
    let mut cluster = settle_cluster(SEEDS[0], 8, &traffic);
    for delivery_us in [500.0, 20.0].repeat(5) {
        cluster.delivery_us = delivery_us;
        assert_eq!(cluster.run_traffic(&traffic, 12).move_count, 0);
    }
}

#[test]
fn young_and_pinned_components_stay_and_only_listed_shards_receive() {
    let traffic = Graph::new(Shape::Chains(2), 200, 0.0, 1000);
    let mut cluster = create_cluster(SEEDS[0], 8, &traffic);
    cluster.destinations.remove(0);
    cluster.components.iter_mut().step_by(4).for_each(|component| component.is_pinned = true);
    let initial_components = cluster.components.clone();
    assert_eq!(cluster.run_traffic(&traffic, 10).move_count, 0);
    assert!(cluster.run_traffic(&traffic, 60).move_count > 50);
    for (initial, current) in initial_components.iter().zip(&cluster.components) {
        assert!(current.shard == initial.shard || !(current.is_pinned || current.shard == 0));
    }
}

#[test]
fn failed_moves_are_repeated_ever_less_often() {
    let traffic = Graph::new(Shape::Chains(2), 2, 0.0, 100);
    let mut cluster = create_cluster(SEEDS[0], 2, &traffic);
    cluster.components.iter_mut().for_each(|component| component.fails_to_move = true);
    cluster.run_traffic(&traffic, 600);
    let attempt_count = cluster.components[0].attempt_count;
    assert!((5..=8).contains(&attempt_count), "attempt_count={attempt_count}");
}

#[test]
fn settled_cluster_asks_no_shard_for_its_load_and_an_idle_one_has_no_deadline() {
    let mut traffic = Graph::new(Shape::Chains(50), 100, 0.0, 200);
    let mut cluster = create_cluster(SEEDS[0], 80, &traffic);
    cluster
        .components
        .iter_mut()
        .zip(0..)
        .for_each(|(component, index)| component.shard = index / 50);
    let figures = cluster.run_traffic(&traffic, 120);
    assert!(cluster.get_max_load() > 5.0);
    assert_eq!((figures.move_count, figures.report_request_count), (0, 0));
    traffic.rate = 0;
    cluster.run_traffic(&traffic, 2);
    assert!(cluster.policies.iter().all(|policy| policy.get_deadline().is_none()));
}
