//! One node that exchanges frames with all others. Run with `--nocapture` to see the figures.

use std::time::Duration;

use rand::Rng;
use vatwork_sim::cluster::Cluster;
use vatwork_types::{NodeId, ShardId};

use crate::{client::Counter, setup::start_configured_cluster};

const HUB: u32 = 1;
/// The request's commit, the hub's and the reply's, and two links.
const UNBATCHED_LATENCY: Duration = Duration::from_millis(7);

/// Each other node gets a session that calls a counter in the hub's shard.
fn start_callers(node_count: u32) -> (Cluster, Vec<Counter>) {
    let mut cluster = start_configured_cluster(node_count, |config| {
        config.read_packet_cost = || Duration::from_micros(50)
    });
    let deploy_counter = |id| Counter::deploy(&mut cluster, NodeId(id), ShardId(id), ShardId(HUB));
    let counters = (HUB + 1..=node_count).map(deploy_counter).collect();
    cluster.run_for(Duration::from_secs(1));
    (cluster, counters)
}

/// Returns the packets that the hub sent and received in each second.
fn offer_calls(cluster: &mut Cluster, counters: &mut [Counter], calls_per_second: u32) -> u64 {
    let count_packets = |cluster: &Cluster| {
        let counters = &cluster.get_statuses()[&NodeId(HUB)].counters;
        counters.sent_packet_count + counters.received_packet_count
    };
    let earlier_count = count_packets(cluster);
    for _ in 0..calls_per_second / 4 {
        let index = cluster.random.random_range(0..counters.len());
        counters[index].submit_increments(cluster, 1, Duration::from_secs(1) / calls_per_second);
    }
    4 * (count_packets(cluster) - earlier_count)
}

fn get_max_latency(cluster: &mut Cluster, counters: &mut [Counter]) -> Duration {
    counters.iter_mut().flat_map(|counter| counter.verify_increments(cluster)).max().unwrap()
}

#[test]
fn the_packet_rate_of_a_busy_hub_does_not_grow_with_its_peers() {
    let [few_peers_rate, many_peers_rate] = [12, 48].map(|node_count| {
        let (mut cluster, mut counters) = start_callers(node_count);
        offer_calls(&mut cluster, &mut counters, 8000);
        let packet_rate = offer_calls(&mut cluster, &mut counters, 8000);
        let max_latency = get_max_latency(&mut cluster, &mut counters);
        println!("node_count={node_count} packet_rate={packet_rate} max_latency={max_latency:?}");
        assert!(max_latency <= UNBATCHED_LATENCY + Duration::from_millis(node_count.into()));
        packet_rate
    });
    assert!(many_peers_rate <= few_peers_rate);
}

#[test]
fn frames_are_not_delayed_before_or_after_a_period_of_high_load() {
    let (mut cluster, mut counters) = start_callers(24);
    for calls_per_second in [400, 8000, 400] {
        offer_calls(&mut cluster, &mut counters, calls_per_second);
        let max_latency = get_max_latency(&mut cluster, &mut counters);
        println!("calls_per_second={calls_per_second} max_latency={max_latency:?}");
        // Three commits, each of which may wait for another's sync.
        let is_delayed = max_latency > UNBATCHED_LATENCY + Duration::from_millis(3);
        assert_eq!(is_delayed, calls_per_second == 8000);
    }
}
