//! Nodes with stalled threads or slow networks. Each of the 3 nodes leads the shard of its own number.

use std::{cell::Cell, time::Duration};

use vatwork_host::MachineTimes;
use vatwork_sim::cluster::Cluster;
use vatwork_types::{NodeId, ShardId, status::WorkerTimes};

use crate::{
    client::Counter,
    setup::{start_cluster, start_configured_cluster},
};

const LEADER: NodeId = NodeId(2);
const SHARD: ShardId = ShardId(2);
const CALL_INTERVAL: Duration = Duration::from_millis(2);

fn start_load(cluster: &mut Cluster) -> Counter {
    let mut counter = Counter::deploy(cluster, NodeId(1), SHARD, SHARD);
    counter.submit_increments(cluster, 200, CALL_INTERVAL);
    counter
}

fn stall_nodes(cluster: &mut Cluster, counter: &mut Counter, nodes: &[NodeId], call_count: u32) {
    for (is_paused, call_count) in [(true, call_count), (false, 3)] {
        for node in nodes {
            cluster.processes.get_mut(node).unwrap().is_paused = is_paused;
        }
        counter.submit_increments(cluster, call_count, CALL_INTERVAL);
    }
}

/// For 0.6 s under load, `nodes` run for 6 ms in every 50.
fn starve_nodes(cluster: &mut Cluster, counter: &mut Counter, nodes: &[NodeId]) {
    (0..12).for_each(|_| stall_nodes(cluster, counter, nodes, 22));
}

fn count_leader_changes(cluster: &Cluster) -> u64 {
    let replicas = cluster.get_statuses().into_values().flat_map(|status| status.replicas);
    replicas.filter(|replica| replica.shard == SHARD).map(|replica| replica.term - 1).max().unwrap()
}

#[test]
fn a_starved_leader_hands_over_to_a_healthy_follower_and_leads_again_once_it_recovers() {
    let mut cluster = start_cluster(3);
    let mut counter = start_load(&mut cluster);
    starve_nodes(&mut cluster, &mut counter, &[LEADER]);
    counter.verify_increments(&mut cluster);
    (0..10).for_each(|_| starve_nodes(&mut cluster, &mut counter, &[LEADER]));
    let latency = counter.verify_increments(&mut cluster).pop().unwrap();
    assert!(latency < Duration::from_millis(5), "simulated latency={latency:?}");
    assert_eq!(count_leader_changes(&cluster), 1);
    cluster.wait_until(|cluster| cluster.get_leader(SHARD) == Some(LEADER));
}

/// Starves the leader of an idle shard, and checks that it hands the shard to a node that can serve.
fn check_handover_beside_long_step(busy_node: NodeId, idle_node: NodeId) {
    let mut cluster = start_configured_cluster(3, |config| config.worker_count = 2);
    let mut counter = Counter::deploy(&mut cluster, LEADER, ShardId(1), ShardId(1));
    cluster.run_for(Duration::from_secs(1));
    cluster.processes.get_mut(&busy_node).unwrap().are_workers_blocked = true;
    cluster.run_for(Duration::from_millis(600));
    (0..3).for_each(|_| starve_nodes(&mut cluster, &mut counter, &[LEADER]));
    let leader = cluster.get_leader(SHARD);
    cluster.processes.get_mut(&busy_node).unwrap().are_workers_blocked = false;
    cluster.run_for(Duration::from_secs(2));
    let (final_leader, change_count) = (cluster.get_leader(SHARD), count_leader_changes(&cluster));
    assert!(
        (leader, final_leader, change_count) == (Some(idle_node), Some(idle_node), 1),
        "with busy_node={busy_node}: leader={leader:?} final_leader={final_leader:?} \
         change_count={change_count}"
    );
}

#[test]
fn a_starved_leader_does_not_hand_over_to_a_node_in_a_long_step() {
    // The control: the leader tries node 3 first.
    check_handover_beside_long_step(NodeId(1), NodeId(3));
    check_handover_beside_long_step(NodeId(3), NodeId(1));
}

#[test]
fn a_starved_node_does_not_lead_for_90_seconds_after_it_recovers() {
    let mut cluster = start_cluster(3);
    let mut counter = start_load(&mut cluster);
    stall_node_briefly(&mut cluster, &mut counter, LEADER);
    cluster.run_for(Duration::from_secs(89));
    assert_eq!(count_leader_changes(&cluster), 1);
    cluster.run_for(Duration::from_secs(60));
    assert_eq!((cluster.get_leader(SHARD), count_leader_changes(&cluster)), (Some(LEADER), 2));
}

#[test]
fn a_leader_stays_if_its_followers_are_starved_too() {
    let mut cluster = start_cluster(3);
    let mut counter = start_load(&mut cluster);
    (0..5).for_each(|_| starve_nodes(&mut cluster, &mut counter, &[1, 2, 3].map(NodeId)));
    assert_eq!(count_leader_changes(&cluster), 0);
}

#[test]
fn a_leader_stays_after_a_single_stall() {
    let mut cluster = start_cluster(3);
    let mut counter = start_load(&mut cluster);
    stall_nodes(&mut cluster, &mut counter, &[LEADER], 45);
    counter.submit_increments(&mut cluster, 500, CALL_INTERVAL);
    assert_eq!(count_leader_changes(&cluster), 0);
}

#[test]
fn a_leader_stays_if_its_own_work_makes_its_turns_long() {
    thread_local!(static CPU_TIME: Cell<Duration> = Cell::default());
    let mut cluster =
        start_configured_cluster(3, |config| config.read_thread_cpu_time = || CPU_TIME.get());
    let mut counter = start_load(&mut cluster);
    for _ in 0..60 {
        CPU_TIME.set(CPU_TIME.get() + 22 * CALL_INTERVAL);
        stall_nodes(&mut cluster, &mut counter, &[LEADER], 22);
    }
    assert_eq!(count_leader_changes(&cluster), 0);
}

#[test]
fn a_leader_whose_worker_loses_time_hands_over_even_if_that_worker_is_cpu_bound() {
    thread_local!(static TIMES: Cell<WorkerTimes> = Cell::default());
    for cpu_us in [2000, 12_000] {
        let mut cluster = start_configured_cluster(3, |config| {
            config.worker_count = 2;
            if config.node == LEADER {
                config.machine_probes.read_worker_times = |_| TIMES.get();
            }
        });
        let mut counter = start_load(&mut cluster);
        for _ in 0..100 {
            let mut times = TIMES.get();
            (times.cpu_us, times.lost_us) = (times.cpu_us + cpu_us, times.lost_us + 6000);
            TIMES.set(times);
            counter.submit_increments(&mut cluster, 10, CALL_INTERVAL);
        }
        assert_eq!(count_leader_changes(&cluster), 1, "cpu_us={cpu_us}");
    }
}

fn count_leaderships(cluster: &Cluster, node: NodeId) -> usize {
    (1..=3).filter(|&shard| cluster.get_leader(ShardId(shard)) == Some(node)).count()
}

/// The control is a worker that loses the same time, but is not CPU-bound.
#[test]
fn a_saturated_and_starved_node_does_not_keep_every_shard() {
    thread_local!(static TIMES: Cell<WorkerTimes> = Cell::default());
    let [control_count, saturated_count] = [2000, 12_000].map(|cpu_us| {
        let mut cluster = start_configured_cluster(3, |config| {
            config.worker_count = 2;
            if config.node == LEADER {
                config.machine_probes.read_worker_times = |_| TIMES.get();
            }
        });
        let mut counter = start_load(&mut cluster);
        for node in [1, 3].map(NodeId) {
            (0..2).for_each(|_| starve_nodes(&mut cluster, &mut counter, &[node]));
        }
        // The followers' peaks decay, but their failback delay of 90 s outlasts the test.
        cluster.run_for(Duration::from_secs(60));
        assert_eq!(count_leaderships(&cluster, LEADER), 3, "before the load with cpu_us={cpu_us}");
        // For 10 s, the worker runs for `cpu_us` and loses 6 ms in every 20.
        for _ in 0..500 {
            let mut times = TIMES.get();
            (times.cpu_us, times.lost_us) = (times.cpu_us + cpu_us, times.lost_us + 6000);
            TIMES.set(times);
            counter.submit_increments(&mut cluster, 10, CALL_INTERVAL);
        }
        counter.verify_increments(&mut cluster);
        count_leaderships(&cluster, LEADER)
    });
    assert!(control_count < 3, "no follower was a successor: control_count={control_count}");
    assert!(
        saturated_count < 3,
        "the saturated node kept every leadership: saturated_count={saturated_count} \
         control_count={control_count}"
    );
}

#[test]
fn handovers_become_rare_if_every_leader_is_starved_in_turn() {
    let mut cluster = start_cluster(3);
    let mut counter = start_load(&mut cluster);
    for _ in 0..100 {
        let leader = cluster.get_leader(SHARD);
        starve_nodes(&mut cluster, &mut counter, leader.as_slice());
        counter.verify_increments(&mut cluster);
    }
    let change_count = count_leader_changes(&cluster);
    assert!((3..=15).contains(&change_count), "change_count={change_count} in a minute");
}

/// For 2 s under load, `node` stalls for 30 ms in every 200.
fn stall_node_briefly(cluster: &mut Cluster, counter: &mut Counter, node: NodeId) {
    for _ in 0..10 {
        stall_nodes(cluster, counter, &[node], 15);
        counter.submit_increments(cluster, 82, CALL_INTERVAL);
    }
}

#[test]
fn a_leader_with_brief_stalls_hands_over_and_does_not_return_between_episodes() {
    let mut cluster = start_cluster(3);
    let mut counter = start_load(&mut cluster);
    for _ in 0..3 {
        stall_node_briefly(&mut cluster, &mut counter, LEADER);
        counter.verify_increments(&mut cluster);
        cluster.run_for(Duration::from_secs(10));
        assert_eq!(count_leader_changes(&cluster), 1);
    }
}

#[test]
fn a_stalling_follower_delays_no_call_and_is_not_chosen_as_the_successor() {
    for [stalling_node, healthy_node] in [[1, 3].map(NodeId), [3, 1].map(NodeId)] {
        let mut cluster = start_cluster(3);
        let mut counter = Counter::deploy(&mut cluster, healthy_node, SHARD, SHARD);
        stall_node_briefly(&mut cluster, &mut counter, stalling_node);
        let latency = counter.verify_increments(&mut cluster).pop().unwrap();
        assert!(latency < Duration::from_millis(5), "simulated latency={latency:?}");
        starve_nodes(&mut cluster, &mut counter, &[LEADER]);
        assert_eq!(cluster.get_leader(SHARD), Some(healthy_node));
    }
}

#[test]
fn a_leader_hands_over_only_if_its_network_is_slower_than_that_of_its_followers() {
    for (slow_nodes, expected_count) in [(&[2][..], 1), (&[3], 0), (&[1, 2, 3], 0)] {
        let mut cluster = start_cluster(3);
        let mut counter = start_load(&mut cluster);
        let delays = slow_nodes.iter().map(|&node| (NodeId(node), Duration::from_millis(50)));
        cluster.network.send_delays.extend(delays);
        counter.submit_increments(&mut cluster, 1000, 5 * CALL_INTERVAL);
        counter.verify_increments(&mut cluster);
        assert_eq!(count_leader_changes(&cluster), expected_count, "slow_nodes={slow_nodes:?}");
        cluster.network.send_delays.clear();
        cluster.wait_until_healthy();
    }
}

#[test]
fn a_loaded_node_attracts_no_leadership_if_every_network_is_equally_slow() {
    thread_local!(static CPU_TIME: Cell<Duration> = Cell::default());
    let mut cluster = start_configured_cluster(3, |config| {
        if config.node == NodeId(3) {
            config.read_thread_cpu_time = || CPU_TIME.get();
        }
    });
    let delays = [1, 2, 3].map(|node| (NodeId(node), Duration::from_millis(30)));
    cluster.network.send_delays.extend(delays);
    cluster.run_for(Duration::from_secs(5));
    for _ in 0..2400 {
        CPU_TIME.set(CPU_TIME.get() + Duration::from_millis(40));
        cluster.run_for(Duration::from_millis(50));
    }
    assert_eq!(count_leader_changes(&cluster), 0, "leader={:?}", cluster.get_leader(SHARD));
}

/// The busy and the stolen percentage of a machine's time.
type Load = (u32, u32);

thread_local!(static MACHINES: Cell<[(Load, MachineTimes); 3]> = Cell::default());

/// Each reading adds one tick of 150 ms.
fn read_machine_times<const INDEX: usize>() -> Option<MachineTimes> {
    let mut machines = MACHINES.get();
    let ((busy_percent, stolen_percent), times) = &mut machines[INDEX];
    let one_percent = Duration::from_micros(1500);
    times.busy += one_percent * *busy_percent;
    times.stolen += one_percent * *stolen_percent;
    times.idle += one_percent * (100 - *busy_percent - *stolen_percent);
    MACHINES.set(machines);
    Some(machines[INDEX].1)
}

fn start_cluster_with_loads(loads: [Load; 3]) -> Cluster {
    MACHINES.set(loads.map(|load| (load, MachineTimes::default())));
    start_configured_cluster(3, |config| {
        let readers = [read_machine_times::<0>, read_machine_times::<1>, read_machine_times::<2>];
        config.machine_probes.read_machine_times = readers[config.node.0 as usize - 1];
    })
}

#[test]
fn a_leader_hands_over_if_much_more_of_its_work_is_stolen_than_of_a_followers() {
    for (loads, expected_leader) in [
        // Node 1 has a lighter load, and loses the same share of it as the leader.
        ([(20, 20), (45, 45), (40, 4)], NodeId(3)),
        ([(40, 0), (40, 12), (40, 0)], LEADER),
        ([(20, 20), (45, 45), (30, 30)], LEADER),
    ] {
        let mut cluster = start_cluster_with_loads(loads);
        let mut counter = start_load(&mut cluster);
        counter.submit_increments(&mut cluster, 5000, CALL_INTERVAL);
        counter.verify_increments(&mut cluster);
        assert_eq!(cluster.get_leader(SHARD), Some(expected_leader), "loads={loads:?}");
        assert_eq!(count_leader_changes(&cluster), u64::from(expected_leader != LEADER));
    }
}

#[test]
fn only_a_busy_leader_batches_appends_and_a_followers_stall_then_costs_about_three_commits() {
    for stalling_node in [1, 3].map(NodeId) {
        // A commit takes 2 ms.
        for (busy_percent, expected_packet_counts, max_latency_us) in
            [(20, 2000..2100, 3000), (50, 1000..1150, 6500)]
        {
            let mut cluster = start_cluster_with_loads([(0, 0), (busy_percent, 0), (0, 0)]);
            let mut counter = Counter::deploy(&mut cluster, LEADER, SHARD, SHARD);
            let [earlier_count, later_count] = [(); 2].map(|()| {
                counter.submit_increments(&mut cluster, 1000, CALL_INTERVAL);
                cluster.get_statuses()[&LEADER].counters.sent_packet_count
            });
            let packet_count = later_count - earlier_count;
            stall_node_briefly(&mut cluster, &mut counter, stalling_node);
            let latency = counter.verify_increments(&mut cluster).pop().unwrap();
            assert!(
                expected_packet_counts.contains(&packet_count)
                    && latency.as_micros() <= max_latency_us,
                "busy_percent={busy_percent} packet_count={packet_count} simulated latency={latency:?}"
            );
        }
    }
}

#[test]
fn a_saturated_leader_has_one_entry_in_flight() {
    // A commit takes 2 ms, and the calls last for 1 s.
    for (busy_percent, expected_counts) in [(50, 700..=1010), (80, 400..=510)] {
        let mut cluster = start_cluster_with_loads([(0, 0), (busy_percent, 0), (0, 0)]);
        let mut counter = start_load(&mut cluster);
        counter.submit_increments(&mut cluster, 1000, CALL_INTERVAL);
        let [earlier_count, later_count] = [(); 2].map(|()| {
            counter.submit_increments(&mut cluster, 4000, CALL_INTERVAL / 8);
            cluster.get_statuses()[&LEADER].counters.proposals.proposed_entry_count
        });
        counter.verify_increments(&mut cluster);
        let entry_count = later_count - earlier_count;
        assert!(
            expected_counts.contains(&entry_count),
            "busy_percent={busy_percent} entry_count={entry_count}"
        );
    }
}
