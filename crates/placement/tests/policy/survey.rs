//! Prints the figures of `journal/design/automatic-placement.md`.

use crate::{
    cluster::Cluster,
    full_size::Run,
    traffic::{Graph, Lifecycle, Settlement, Shape, Traffic},
};

fn get_seed() -> u64 {
    std::env::var("SEED").map_or(1, |text| text.parse().expect("SEED is a number"))
}

/// For each period: the shares of local operations and of local messages, and the moves.
fn describe_run(name: &str, cluster: &mut Cluster, traffic: &impl Traffic) -> String {
    let periods = [50, 10, 110, 10, 180, 120].map(|duration_s| {
        let figures = cluster.run_traffic(traffic, duration_s);
        let shares = [figures.get_local_operation_share(), figures.get_local_message_share()];
        format!("{:5.1} {:3.0} {:5}", 100.0 * shares[0], 100.0 * shares[1], figures.move_count)
    });
    let max_count = cluster.count_components().into_iter().max().unwrap();
    let (shard_count, max_load) = (cluster.policies.len(), cluster.get_max_load());
    format!("{name:16}{shard_count:3}|{}|{max_load:3.0} {max_count}\n", periods.join("|"))
}

fn describe_new_run(name: &str, shard_count: usize, traffic: &impl Traffic) -> String {
    describe_run(
        name,
        &mut Cluster::new(get_seed(), shard_count, traffic.count_components()),
        traffic,
    )
}

fn describe_markets(shard_count: usize, cross_share: f64, unrelated_share: f64) -> String {
    let mut traffic = Settlement::new(13);
    (traffic.cross_share, traffic.unrelated_share) = (cross_share, unrelated_share);
    let mut cluster = Cluster::new(get_seed(), shard_count, traffic.count_components());
    let name = format!("Markets {cross_share} {unrelated_share}");
    let mut text = describe_run(&name, &mut cluster, &traffic);
    if cross_share == 0.1 && shard_count < 80 {
        cluster.delivery_us *= 4.0;
        cluster.add_shards(shard_count);
        text += &describe_run("  doubled", &mut cluster, &traffic);
        traffic.drift = 1;
        text += &describe_run("  drifted", &mut cluster, &traffic);
        cluster.delivery_us *= 7.0;
        text += &describe_run("  hot", &mut cluster, &traffic);
    }
    text
}

#[test]
#[ignore = "prints figures, and takes minutes of CPU time"]
fn print_figures_of_every_shape() {
    let shapes = [
        (Shape::Chains(2), 0.99),
        (Shape::Chains(5), 0.99),
        (Shape::Star, 0.99),
        (Shape::Ring, 0.0),
        (Shape::Sparse, 0.0),
        (Shape::Unrelated, 0.0),
        (Shape::Unrelated, 0.99),
    ];
    std::thread::scope(|scope| {
        let mut threads = Vec::new();
        for count in [6, 80] {
            for (cross_share, unrelated_share) in [(0.0, 0.0), (0.1, 0.0), (1.0, 0.0), (0.0, 1.0)] {
                threads.push(
                    scope.spawn(move || describe_markets(count, cross_share, unrelated_share)),
                );
            }
            threads
                .push(scope.spawn(move || describe_new_run("Lifecycle", count, &Lifecycle::new())));
            threads.extend(shapes.map(|(shape, skew)| {
                let (name, traffic) =
                    (format!("{shape:?} {skew}"), Graph::new(shape, 3000, skew, 2000));
                scope.spawn(move || describe_new_run(&name, count, &traffic))
            }));
        }
        threads.into_iter().for_each(|thread| print!("{}", thread.join().unwrap()));
    });
}

#[test]
#[ignore = "prints figures, and takes a minute of CPU time"]
fn print_figures_at_full_size() {
    let seeds = get_seed()..get_seed() + 6;
    let cases = seeds.map(|seed| (seed, 0.1)).chain([(6, 0.0), (6, 1.0)]);
    for (seed, cross_share) in cases {
        let figures = Run::new(seed, cross_share, 120).describe_figures();
        println!("seed={seed} cross_share={cross_share} {figures}");
    }
}
