//! A stall refuses nothing, at the target or at an inner queue, and an overload costs its own length.

use super::{
    load::{Load, Pacing},
    simulation::{Simulation, create_shedding_options},
    trades::{Bottleneck, SHARD_COUNT, deploy_exchange},
};

#[derive(Clone, Copy, Debug)]
enum Fault {
    /// The machine of all shards runs for this many milliseconds in 50.
    SlowMachine(u64),
    /// The same for the first shard alone.
    SlowShard(u64),
    /// The machine runs for 5 ms in 50, and reads too few frames for its shards to see a backlog. Afterwards it reads
    /// them twice as fast as they arrive.
    SlowGateway,
    /// Nothing runs, and then every shard has a new leader.
    Failover,
}

async fn run_fault(
    simulation: &mut Simulation,
    loads: &mut [&mut Load],
    fault: Fault,
    duration_ms: u64,
) {
    for time_ms in 0..duration_ms {
        loads.iter_mut().for_each(|load| load.run_round(simulation));
        match fault {
            Fault::SlowMachine(run_ms) if time_ms % 50 < run_ms => simulation.run_round().await,
            Fault::SlowGateway if time_ms % 50 < 5 => {
                simulation.max_frame_count = 1;
                simulation.run_round().await;
                simulation.max_frame_count = 2;
            }
            Fault::SlowMachine(_) | Fault::SlowGateway | Fault::Failover => {
                simulation.skip_round().await
            }
            Fault::SlowShard(run_ms) => {
                simulation.stopped_shard = (time_ms % 50 >= run_ms).then_some(1);
                simulation.run_round().await;
            }
        }
    }
    simulation.stopped_shard = None;
    if matches!(fault, Fault::Failover) {
        (1..=simulation.cluster.shards.len() as u32)
            .for_each(|shard| simulation.restart_leader(shard));
    }
}

async fn check_stall(
    mut simulation: Simulation,
    loads: &mut [&mut Load],
    fault: Fault,
    duration_ms: u64,
) {
    simulation.run_loads(loads, 3000).await;
    run_fault(&mut simulation, loads, fault, duration_ms).await;
    simulation.run_loads(loads, 3 * duration_ms).await;
    let recovered = simulation.run_loads(loads, 200).await;
    simulation.finish_loads(loads).await;
    let [max_ms, recovered_ms] =
        [0..u64::MAX, recovered].map(|interval| loads[0].get_max_latency_ms(interval));
    let refusals = Vec::from_iter(loads.iter().flat_map(|load| load.list_refusals(0..u64::MAX)));
    println!("max_ms={max_ms} recovered_ms={recovered_ms} refusal_count={}", refusals.len());
    assert_eq!(refusals.first(), None);
    assert!(max_ms >= 300 && recovered_ms <= 100);
}

/// A relay in shard 1 that serves about 6,500 calls a second, and a worker in `worker_shard` that serves 1,000.
async fn deploy_relay(worker_shard: u32, rate: f64) -> (Simulation, Load) {
    let mut simulation = Simulation::new(worker_shard, 0).await;
    let path = [1, worker_shard].map(|shard| simulation.spawn_worker(shard)).to_vec();
    let paths = simulation.import_roots(&create_shedding_options(), [(1, path)]).await;
    (simulation, Load::new(paths, "forward", 1, Pacing::CallsPerSecond(rate)))
}

async fn check_stall_of_relay(worker_shard: u32, fault: Fault, duration_ms: u64) {
    let (simulation, mut load) = deploy_relay(worker_shard, 650.0).await;
    check_stall(simulation, &mut [&mut load], fault, duration_ms).await;
}

async fn check_stall_of_exchange(fault: Fault, duration_ms: u64) {
    let mut simulation = Simulation::new(SHARD_COUNT, 0).await;
    let mut loads = deploy_exchange(&mut simulation, Bottleneck::Account).await;
    loads[0].pacing = Pacing::CallsPerSecond(650.0);
    check_stall(simulation, &mut loads.each_mut(), fault, duration_ms).await;
}

macro_rules! define_stall_tests {
    ($($name:ident: $check:expr,)*) => {
        /// The load is 65% of the capacity.
        mod backlog_is_queued {
            use super::*;
            $(#[tokio::test(start_paused = true)]
            async fn $name() {
                $check.await;
            })*
        }
    };
}

define_stall_tests! {
    after_a_slow_second: check_stall_of_relay(1, Fault::SlowMachine(5), 1200),
    after_a_slow_second_of_a_gateway: check_stall_of_relay(1, Fault::SlowGateway, 1500),
    after_two_seconds_at_half_speed: check_stall_of_relay(1, Fault::SlowMachine(25), 2000),
    after_a_slow_second_of_another_shard: check_stall_of_relay(2, Fault::SlowShard(1), 1800),
    after_a_pause_of_another_shard: check_stall_of_relay(2, Fault::SlowShard(0), 3000),
    after_a_slow_second_of_an_exchange: check_stall_of_exchange(Fault::SlowMachine(5), 1200),
    after_a_pause_of_an_exchange: check_stall_of_exchange(Fault::SlowMachine(0), 2000),
    after_a_pause_of_a_hub: check_stall_of_exchange(Fault::SlowShard(0), 3000),
    after_a_failover_of_an_exchange: check_stall_of_exchange(Fault::Failover, 2000),
}

#[tokio::test(start_paused = true)]
async fn backlog_that_waits_in_the_client_is_queued() {
    let mut simulation = Simulation::new(1, 0).await;
    let worker = simulation.spawn_worker(1);
    let paths = simulation.import_roots(&create_shedding_options(), [(1, vec![worker])]).await;
    let mut load = Load::new(paths, "work", 0, Pacing::CallsPerSecond(4400.0));
    check_stall(simulation, &mut [&mut load], Fault::SlowMachine(5), 1800).await;
}

#[tokio::test(start_paused = true)]
async fn machine_that_stays_slow_is_overloaded() {
    let (mut simulation, mut load) = deploy_relay(1, 650.0).await;
    simulation.run_loads(&mut [&mut load], 3000).await;
    let start_ms = simulation.get_time_ms();
    run_fault(&mut simulation, &mut [&mut load], Fault::SlowMachine(25), 8000).await;
    simulation.finish_loads(&mut [&mut load]).await;
    let [onset_ms, steady_ms] =
        [0, 6000].map(|time_ms| load.get_max_latency_ms(start_ms + time_ms..u64::MAX));
    println!("onset_ms={onset_ms} steady_ms={steady_ms}");
    assert!(onset_ms <= 2000 && steady_ms <= 400);
}

#[tokio::test(start_paused = true)]
async fn overload_that_follows_a_stall_is_refused_as_soon() {
    let (mut simulation, mut load) = deploy_relay(1, 650.0).await;
    simulation.run_loads(&mut [&mut load], 3000).await;
    run_fault(&mut simulation, &mut [&mut load], Fault::SlowMachine(5), 500).await;
    load.pacing = Pacing::CallsPerSecond(3000.0);
    let onset = simulation.run_loads(&mut [&mut load], 2000).await;
    simulation.finish_loads(&mut [&mut load]).await;
    let onset_ms = load.get_max_latency_ms(onset);
    assert!(onset_ms <= 1500, "onset_ms={onset_ms}");
}

#[tokio::test(start_paused = true)]
async fn client_refuses_no_call_300_ms_after_the_last_refusal_by_its_shard() {
    let mut simulation = Simulation::new(SHARD_COUNT, 0).await;
    let [mut trades, _] = deploy_exchange(&mut simulation, Bottleneck::Account).await;
    let (mut refusal_count, mut last_refusal_ms) = (0, 0);
    for (rate, duration_ms) in [(650.0, 1000), (3000.0, 1200), (650.0, 4000)] {
        trades.pacing = Pacing::CallsPerSecond(rate);
        for _ in 0..duration_ms / 10 {
            let end_ms = simulation.run_loads(&mut [&mut trades], 10).await.end;
            let statistics = [1, 2].map(|shard| simulation.cluster.get_statistics(shard));
            let count = statistics.iter().map(|shard| shard.overload_refusal_count).sum();
            if std::mem::replace(&mut refusal_count, count) < count {
                last_refusal_ms = end_ms;
            }
        }
    }
    assert!(refusal_count > 0 && last_refusal_ms + 1000 < simulation.get_time_ms());
    assert_eq!(trades.list_refusals(last_refusal_ms + 300..u64::MAX).len(), 0);
}
