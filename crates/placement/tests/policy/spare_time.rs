//! A move needs fresh evidence, and takes only time that the workers can spare.

use crate::{
    SEEDS,
    cluster::Cluster,
    create_cluster, settle_cluster,
    traffic::{Graph, Settlement, Shape, Traffic},
};

/// Component 0, the hub, is pinned.
fn create_star(shard_count: usize, traffic: &Graph) -> Cluster {
    let mut cluster = create_cluster(SEEDS[0], shard_count, traffic);
    cluster.components[0].is_pinned = true;
    cluster
}

#[test]
fn hub_attracts_no_member_that_has_stopped_talking_to_it() {
    let star = Graph::new(Shape::Star, 640, 0.0, 2500);
    let mut cluster = create_star(64, &star);
    cluster.run_traffic(&star, 7);
    cluster.run_traffic(&Graph::new(Shape::Singles, 640, 0.0, 0), 4);
    let figures = cluster.run_traffic(&Graph::new(Shape::Singles, 640, 0.0, 300), 60);
    assert_eq!(figures.move_count, 0);
}

#[test]
fn arrivals_from_any_number_of_shards_take_a_share_of_the_spare_time() {
    // The most moves of 12 ms in a second are 15% and 10% of it, and a burst.
    for (shard_count, base_percent, max_count) in [(8, 0.0, 14), (80, 0.0, 14), (80, 45.0, 10)] {
        let star = Graph::new(Shape::Star, 400, 0.0, 1000);
        let mut cluster = create_star(shard_count, &star);
        let hub_shard = cluster.components[0].shard;
        cluster.workers[hub_shard].base_percent = base_percent;
        let figures = cluster.run_traffic(&star, 90);
        assert!(
            figures.max_worker_move_count <= max_count,
            "shard_count={shard_count} {figures:?}"
        );
        // Deferrals neither penalize a component nor repeat often.
        assert_eq!(cluster.count_components()[hub_shard], 400, "shard_count={shard_count}");
        assert!(figures.deferral_count <= 3 * figures.move_count, "{figures:?}");
    }
}

#[test]
fn shard_on_a_slow_or_shared_worker_keeps_its_headroom() {
    for (base_percent, stolen_share) in [(45.0, 0.0), (0.0, 0.3)] {
        let star = Graph::new(Shape::Star, 300, 0.0, 1000);
        let mut cluster = create_star(12, &star);
        cluster.delivery_us = if stolen_share > 0.0 { 300.0 } else { 100.0 };
        let worker = &mut cluster.workers[cluster.components[0].shard];
        (worker.base_percent, worker.stolen_share) = (base_percent, stolen_share);
        let figures = cluster.run_traffic(&star, 180);
        let load = cluster.get_max_load();
        assert!(figures.move_count > 10 && load < 70.0, "load={load} {figures:?}");
    }
}

#[test]
fn stolen_time_and_handovers_shed_nothing_between_equal_shards() {
    let traffic = Graph::new(Shape::Chains(2), 400, 0.0, 4000);
    let mut cluster = create_cluster(SEEDS[0], 8, &traffic);
    let components = cluster.components.iter_mut().zip(0..);
    components.for_each(|(component, index)| component.shard = index / 50);
    (cluster.delivery_us, cluster.handover_probability) = (100.0, 0.01);
    cluster.workers[0].stolen_share = 0.15;
    for step in 0..8 {
        cluster.worker_indexes = (0..8).collect();
        cluster.worker_indexes[step] = (step + 1) % 8;
        cluster.worker_indexes[(step + 2) % 8] = (step + 1) % 8;
        assert_eq!(cluster.run_traffic(&traffic, 40).move_count, 0, "step={step}");
    }
}

#[test]
fn group_leaves_a_worker_that_others_overload_without_being_split() {
    let traffic = Settlement::new(1);
    let mut cluster = settle_cluster(SEEDS[0], 1, &traffic);
    (cluster.delivery_us, cluster.workers[0].base_percent) = (100.0, 85.0);
    cluster.add_shards(3);
    let figures = cluster.run_traffic(&traffic, 150);
    assert!(figures.move_count <= traffic.count_components() as u32, "{figures:?}");
    assert!(figures.max_worker_move_count <= 8, "{figures:?}");
    let figures = cluster.run_traffic(&traffic, 10);
    assert!(cluster.count_components()[0] <= 1, "counts={:?}", cluster.count_components());
    assert!(figures.get_local_operation_share() > 0.99, "{figures:?}");
}
