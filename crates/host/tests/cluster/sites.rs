//! Five replicas over three distant sites of three nodes each. All times are simulated.

use std::{rc::Rc, time::Duration};

use vatwork_engine::{CompileMode, ModuleCache, WasmtimeEngine};
use vatwork_host::{HostConfig, MachineTimes};
use vatwork_sim::cluster::{Cluster, ClusterConfig, Timing};
use vatwork_types::{NodeId, ShardId, control::ControlRequest};

use crate::client::Counter;

const NODE_COUNT: u32 = 9;
const PRIMARY_SITE: u32 = 1;
const CALL_INTERVAL_MS: u32 = 10;

fn get_site(node: NodeId) -> u32 {
    (node.0 - 1) / 3
}

fn iter_nodes(site: u32) -> impl Iterator<Item = NodeId> {
    (1..=NODE_COUNT).map(NodeId).filter(move |&node| get_site(node) == site)
}

thread_local!(static READING_COUNT: std::cell::Cell<u32> = const { std::cell::Cell::new(0) });

/// Each machine is half busy, so leaders batch the appends of their spare voters.
fn read_machine_times() -> Option<MachineTimes> {
    let time = Duration::from_millis(8) * READING_COUNT.replace(READING_COUNT.get() + 1);
    Some(MachineTimes { busy: time, idle: time, ..MachineTimes::default() })
}

fn configure_host(config: &mut HostConfig) {
    config.machine_probes.read_machine_times = read_machine_times;
    config.descriptor.failure_domain = get_site(config.node).to_string();
    for (&node, descriptor) in &mut config.bootstrap.nodes {
        descriptor.failure_domain = get_site(node).to_string();
    }
}

/// `round_trips_ms` are from the primary site to each other, and between those two.
fn start_sites(round_trips_ms: [u64; 2]) -> Cluster {
    let mut cluster = Cluster::new(ClusterConfig {
        seed: std::env::var("VATWORK_TEST_SEED").map_or(1, |seed| seed.parse().unwrap()),
        node_count: NODE_COUNT,
        shard_count: 6,
        replica_count: 5,
        timing: Timing::default(),
        configure_host: Box::new(configure_host),
        create_engine: Box::new(|| {
            Rc::new(WasmtimeEngine::new(ModuleCache::new(CompileMode::Blocking)))
        }),
    });
    for sender in (1..=NODE_COUNT).map(NodeId) {
        for receiver in
            (1..=NODE_COUNT).map(NodeId).filter(|&node| get_site(node) != get_site(sender))
        {
            let is_secondary_link = ![sender, receiver].map(get_site).contains(&PRIMARY_SITE);
            let delay = Duration::from_millis(round_trips_ms[usize::from(is_secondary_link)]) / 2;
            cluster.network.link_delays.insert((sender, receiver), delay);
        }
    }
    cluster.wait_until_healthy();
    let request = ControlRequest::SetPrimaryDomain { domain: Some(PRIMARY_SITE.to_string()) };
    cluster.execute_control(NodeId(1), request).unwrap();
    cluster.wait_until(is_settled);
    cluster.run_for(Duration::from_secs(10));
    cluster.wait_until_healthy();
    cluster
}

fn are_leaders_primary(cluster: &Cluster) -> bool {
    let shards = cluster.get_shard_summaries();
    shards.iter().all(|shard| shard.leader.map(get_site) == Some(PRIMARY_SITE))
}

/// Each group is 2 + 2 + 1, with its leader and one follower in the primary site.
fn is_settled(cluster: &Cluster) -> bool {
    let map = cluster.get_map();
    let is_placed = map.shards.values().all(|placement| {
        let primary_nodes =
            placement.replicas.iter().filter(|&&node| get_site(node) == PRIMARY_SITE);
        !placement.is_moving() && primary_nodes.count() == 2
    });
    is_placed
        && map.find_critical_domains().is_empty()
        && cluster.is_healthy()
        && are_leaders_primary(cluster)
}

fn sum_terms(cluster: &Cluster) -> u64 {
    let replicas =
        Vec::from_iter(cluster.get_statuses().into_values().flat_map(|status| status.replicas));
    let find_term = |shard: &ShardId| {
        replicas.iter().filter(|replica| replica.shard == *shard).map(|replica| replica.term).max()
    };
    cluster.get_map().shards.keys().filter_map(find_term).sum()
}

/// One counter in each shard, with its session there.
fn deploy_counters(cluster: &mut Cluster, node: NodeId) -> Vec<Counter> {
    (1..=6).map(ShardId).map(|shard| Counter::deploy(cluster, node, shard, shard)).collect()
}

fn submit_calls(cluster: &mut Cluster, counters: &mut [Counter], duration_ms: u32) {
    for _ in 0..duration_ms / CALL_INTERVAL_MS {
        counters.iter_mut().for_each(|counter| _ = counter.submit_increment(cluster));
        cluster.run_for(Duration::from_millis(CALL_INTERVAL_MS.into()));
    }
}

/// Checks that each call ran once and in order. Returns the median and the longest latency in milliseconds.
fn run_calls(cluster: &mut Cluster, counters: &mut [Counter], duration_ms: u32) -> (u128, u128) {
    submit_calls(cluster, counters, duration_ms);
    let mut latencies = Vec::from_iter(
        counters.iter_mut().flat_map(|counter| counter.verify_submitted_increments(cluster)),
    );
    latencies.sort_unstable();
    (latencies[latencies.len() / 2].as_millis(), latencies[latencies.len() - 1].as_millis())
}

fn check_site_loss(lost_site: u32) {
    let cluster = &mut start_sites([20, 20]);
    let client_site = if lost_site == PRIMARY_SITE { 0 } else { PRIMARY_SITE };
    let counters = &mut deploy_counters(cluster, iter_nodes(client_site).next().unwrap());
    let first_terms = sum_terms(cluster);
    let steady_ms = run_calls(cluster, counters, 2000);
    assert_eq!(sum_terms(cluster), first_terms);

    submit_calls(cluster, counters, 500);
    iter_nodes(lost_site).for_each(|node| cluster.crash_node(node));
    let loss_ms = run_calls(cluster, counters, 3000);
    // Past the replacement timeout, the other sites get every replica.
    let repair_ms = run_calls(cluster, counters, 25_000);
    let map = cluster.get_map();
    let mut nodes = map.shards.values().flat_map(|placement| placement.iter_nodes());
    assert!(nodes.all(|node| get_site(node) != lost_site) && cluster.is_healthy());
    assert!(!map.find_critical_domains().is_empty());
    let election_count = sum_terms(cluster) - first_terms;

    iter_nodes(lost_site).for_each(|node| cluster.start_node(node));
    let return_ms = run_calls(cluster, counters, 15_000);
    assert!(is_settled(cluster), "{:?}", cluster.get_map().shards);
    let last_terms = sum_terms(cluster);
    cluster.run_for(Duration::from_secs(150));
    assert_eq!(sum_terms(cluster), last_terms);

    let figures = format!(
        "lost_site={lost_site} steady_ms={steady_ms:?} loss_ms={loss_ms:?} repair_ms={repair_ms:?} \
         return_ms={return_ms:?} election_count={election_count}"
    );
    println!("{figures}");
    let max_latency_ms = loss_ms.1.max(repair_ms.1).max(return_ms.1);
    match lost_site {
        PRIMARY_SITE => assert!(steady_ms.1 <= 60 && max_latency_ms <= 350, "{figures}"),
        _ => {
            assert!(steady_ms.1 <= 40 && max_latency_ms <= 100 && election_count == 0, "{figures}")
        }
    }
}

#[test]
fn loss_of_the_primary_site_loses_no_call_and_leaders_return_with_it() {
    check_site_loss(PRIMARY_SITE);
}

#[test]
fn loss_of_the_first_site_changes_no_leader() {
    check_site_loss(0);
}

#[test]
fn loss_of_the_last_site_changes_no_leader() {
    check_site_loss(2);
}

#[test]
fn leaders_return_after_a_partition_of_the_primary_site_that_moves_no_replica() {
    let cluster = &mut start_sites([20, 20]);
    let counters = &mut deploy_counters(cluster, NodeId(1));
    let placements = cluster.get_map().shards.clone();
    submit_calls(cluster, counters, 1000);
    let links = cluster.network.link_delays.keys().copied();
    cluster.network.blocked_links = links
        .filter(|&(sender, receiver)| [sender, receiver].map(get_site).contains(&PRIMARY_SITE))
        .collect();
    let partition_ms = run_calls(cluster, counters, 5000);
    cluster.network.blocked_links.clear();
    // These processes have been given leaderships before, so the delay of the failback has doubled to 8 s.
    let return_ms = run_calls(cluster, counters, 10_000);
    println!("partition_ms={partition_ms:?} return_ms={return_ms:?}");
    assert!(partition_ms.1.max(return_ms.1) <= 350, "{partition_ms:?} {return_ms:?}");
    assert!(is_settled(cluster), "{:?}", cluster.get_shard_summaries());
    assert_eq!(cluster.get_map().shards, placements);
}

#[test]
fn groups_of_a_lost_or_starved_node_stay_in_the_primary_site() {
    for is_lost in [true, false] {
        let cluster = &mut start_sites([20, 20]);
        let node = cluster.get_leader(ShardId::CONTROL).unwrap();
        let client_node = iter_nodes(PRIMARY_SITE).find(|&other| other != node).unwrap();
        let counters = &mut deploy_counters(cluster, client_node);
        submit_calls(cluster, counters, 1000);
        if is_lost {
            cluster.crash_node(node);
        }
        // The node's neighbours stall too, although much less, so the distant nodes are the least starved.
        for round in 0..if is_lost { 0 } else { 40 } {
            for (is_paused, duration_ms) in [(true, 40), (false, 10)] {
                for paused_node in
                    iter_nodes(PRIMARY_SITE).filter(|&other| other == node || round == 0)
                {
                    cluster.processes.get_mut(&paused_node).unwrap().is_paused = is_paused;
                }
                submit_calls(cluster, counters, duration_ms);
            }
        }
        let latency_ms = run_calls(cluster, counters, 2000);
        println!("is_lost={is_lost} latency_ms={latency_ms:?}");
        let shards = cluster.get_shard_summaries();
        assert!(are_leaders_primary(cluster), "is_lost={is_lost} {shards:?}");
        assert!(shards.iter().all(|shard| shard.leader != Some(node)), "{shards:?}");
    }
}

#[test]
fn primary_site_keeps_its_leaders_although_the_others_are_much_closer_to_each_other() {
    let cluster = &mut start_sites([60, 2]);
    let counters = &mut deploy_counters(cluster, iter_nodes(PRIMARY_SITE).next().unwrap());
    let first_terms = sum_terms(cluster);
    run_calls(cluster, counters, 5000);
    assert!(are_leaders_primary(cluster) && sum_terms(cluster) == first_terms);
}
