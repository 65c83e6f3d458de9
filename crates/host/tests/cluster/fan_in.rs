//! One node that exchanges frames with all others. Run with `--nocapture` to see the figures.

use std::{collections::BTreeMap, time::Duration};

use rand::Rng;
use vatwork_host::{HostConfig, RelayPolicy};
use vatwork_sim::cluster::{Cluster, PacketFaults};
use vatwork_types::{NodeId, ShardId};

use crate::{client::Counter, setup::start_configured_cluster};

const HUB: NodeId = NodeId(1);
const HIGH_RATE: u32 = 8000;
const LOW_RATE: u32 = 400;
/// Three commits of 2 ms, each of which may wait for another's sync, and two links.
const MAX_DIRECT_LATENCY: Duration = Duration::from_millis(9);
const MAX_RELAYED_LATENCY: Duration = Duration::from_millis(22);

fn set_packet_cost(config: &mut HostConfig) {
    config.machine_probes.read_packet_cost = || Duration::from_micros(50);
}

fn disable_relays(config: &mut HostConfig) {
    set_packet_cost(config);
    config.relay_policy = RelayPolicy::Never;
}

fn find_led_shard(cluster: &Cluster, node: NodeId) -> ShardId {
    let mut shards = cluster.processes[&HUB].map.as_ref().unwrap().shards.iter();
    *shards.rfind(|(_, placement)| placement.preferred_leader == node).unwrap().0
}

/// Each node but the hub has a session in its own shard, which calls a counter in the hub's shard.
struct FanIn {
    cluster: Cluster,
    counters: BTreeMap<NodeId, Counter>,
}

impl FanIn {
    fn start(node_count: u32, configure_host: fn(&mut HostConfig)) -> Self {
        let mut cluster = start_configured_cluster(node_count, configure_host);
        let deploy_counter = |node| {
            let [shard, hub_shard] = [node, HUB].map(|node| find_led_shard(&cluster, node));
            (node, Counter::deploy(&mut cluster, node, shard, hub_shard))
        };
        let counters = (HUB.0 + 1..=node_count).map(NodeId).map(deploy_counter).collect();
        cluster.run_for(Duration::from_secs(1));
        Self { cluster, counters }
    }

    /// Returns the packets that each node sent and received in a second.
    fn offer_calls(&mut self, calls_per_second: u32, duration_ms: u32) -> BTreeMap<NodeId, u64> {
        let count_packets = |cluster: &Cluster| {
            BTreeMap::from_iter(cluster.get_statuses().into_iter().map(|(node, status)| {
                (node, status.counters.sent_packet_count + status.counters.received_packet_count)
            }))
        };
        let earlier_counts = count_packets(&self.cluster);
        for _ in 0..calls_per_second * duration_ms / 1000 {
            let index = self.cluster.random.random_range(0..self.counters.len());
            let counter = self.counters.values_mut().nth(index).unwrap();
            counter.submit_increments(
                &mut self.cluster,
                1,
                Duration::from_secs(1) / calls_per_second,
            );
        }
        let get_rate =
            |(node, count)| (node, (count - earlier_counts[&node]) * 1000 / u64::from(duration_ms));
        count_packets(&self.cluster).into_iter().map(get_rate).collect()
    }

    /// Checks every call since the previous check.
    fn take_max_latency(&mut self) -> Duration {
        let counters = self.counters.values_mut();
        counters
            .flat_map(|counter| counter.verify_submitted_increments(&mut self.cluster))
            .max()
            .unwrap()
    }

    /// Returns a relay: the node with the most packets, apart from the replicas of the hub's shard.
    fn warm_up(&mut self) -> NodeId {
        self.offer_calls(HIGH_RATE, 300);
        let mut rates = self.offer_calls(HIGH_RATE, 100);
        self.take_max_latency();
        let map = self.cluster.processes[&HUB].map.as_ref().unwrap();
        map.shards[&find_led_shard(&self.cluster, HUB)]
            .iter_nodes()
            .for_each(|node| _ = rates.remove(&node));
        rates.into_iter().max_by_key(|&(_, rate)| rate).unwrap().0
    }

    /// Returns the hub's packet rate and the highest latency under high load.
    fn measure_high_load(mut self) -> (u64, Duration) {
        self.warm_up();
        let figures = (self.offer_calls(HIGH_RATE, 250)[&HUB], self.take_max_latency());
        println!("caller_count={} figures={figures:?}", self.counters.len());
        figures
    }
}

#[test]
fn the_packet_rate_of_a_busy_hub_does_not_grow_with_its_peers() {
    let [(few_peers_rate, _), (many_peers_rate, _)] =
        [12, 48].map(|node_count| FanIn::start(node_count, disable_relays).measure_high_load());
    assert!(many_peers_rate <= few_peers_rate);
}

#[test]
fn relays_shorten_the_calls_to_a_busy_hub_with_many_peers() {
    let [(_, direct_latency), (_, relayed_latency)] = [disable_relays, set_packet_cost]
        .map(|configure_host| FanIn::start(48, configure_host).measure_high_load());
    assert!(relayed_latency <= MAX_RELAYED_LATENCY && MAX_RELAYED_LATENCY < direct_latency);
}

#[test]
fn frames_are_neither_delayed_nor_relayed_before_or_after_a_period_of_high_load() {
    let mut fan_in = FanIn::start(30, set_packet_cost);
    for calls_per_second in [LOW_RATE, HIGH_RATE, LOW_RATE] {
        fan_in.cluster.run_for(Duration::from_millis(1500));
        fan_in.offer_calls(calls_per_second, 400);
        let max_latency = fan_in.take_max_latency();
        println!("calls_per_second={calls_per_second} max_latency={max_latency:?}");
        assert_eq!(max_latency > MAX_DIRECT_LATENCY, calls_per_second == HIGH_RATE);
    }
}

#[test]
fn a_lost_relay_delays_calls_far_less_than_a_failover() {
    let mut fan_in = FanIn::start(30, set_packet_cost);
    let relay = fan_in.warm_up();
    fan_in.counters.remove(&relay);
    fan_in.cluster.crash_node(relay);
    fan_in.offer_calls(HIGH_RATE, 300);
    let max_latency = fan_in.take_max_latency();
    println!("max_latency={max_latency:?}");
    assert!((2 * MAX_RELAYED_LATENCY..Duration::from_millis(100)).contains(&max_latency));
}

#[test]
fn calls_complete_while_a_relay_reaches_the_hub_but_not_its_group() {
    let mut fan_in = FanIn::start(30, set_packet_cost);
    let relay = fan_in.warm_up();
    fan_in.counters.remove(&relay);
    let links = fan_in.counters.keys().flat_map(|&node| [(relay, node), (node, relay)]);
    fan_in.cluster.network.blocked_links.extend(links);
    fan_in.offer_calls(HIGH_RATE, 700);
    let max_latency = fan_in.take_max_latency();
    println!("max_latency={max_latency:?}");
    assert!((2 * MAX_RELAYED_LATENCY..Duration::from_millis(400)).contains(&max_latency));
}

#[test]
fn relayed_calls_arrive_once_and_in_order_despite_faulty_packets_and_a_restarted_hub() {
    let mut fan_in = FanIn::start(24, set_packet_cost);
    fan_in.warm_up();
    fan_in.cluster.network.packet_faults =
        PacketFaults { loss: 0.01, duplication: 0.01, reordering: 0.01 };
    fan_in.offer_calls(HIGH_RATE, 200);
    fan_in.cluster.crash_node(HUB);
    fan_in.offer_calls(HIGH_RATE, 20);
    fan_in.cluster.start_node(HUB);
    fan_in.offer_calls(HIGH_RATE, 200);
    fan_in.cluster.network.packet_faults = PacketFaults::default();
    let max_latency = fan_in.take_max_latency();
    println!("max_latency={max_latency:?}");
    assert!(max_latency <= Duration::from_secs(2));
}
