//! Delays that are no overload, and so refuse nothing.

use vatwork_abi::{Event, services::*};

use super::{
    load::{Load, Pacing},
    simulation::{Simulation, create_shedding_options},
};
use crate::support::*;

/// A worker that serves about 1,000 calls a second, called directly and through a relay.
async fn deploy_slow_worker() -> (Simulation, [Load; 2]) {
    let mut simulation = Simulation::new(2, 0).await;
    let [worker, relay] = [1, 2].map(|shard| simulation.spawn_worker(shard));
    let sessions = [(1, vec![worker]), (2, vec![relay, worker])];
    let mut paths = simulation.import_roots(&create_shedding_options(), sessions).await.into_iter();
    let loads = ["work", "forward"].map(|method| {
        Load::new(vec![paths.next().unwrap()], method, 1, Pacing::CallsPerSecond(300.0))
    });
    (simulation, loads)
}

async fn assert_all_calls_succeed(
    mut simulation: Simulation,
    mut loads: [Load; 2],
    min_latency_ms: u64,
) {
    simulation.run_loads(&mut loads.each_mut(), 4000).await;
    simulation.finish_loads(&mut loads.each_mut()).await;
    for load in &loads {
        assert_eq!(load.list_refusals(0..u64::MAX), []);
        assert!(load.get_max_latency_ms(0..u64::MAX) >= min_latency_ms);
    }
    assert_eq!(loads[0].count_results() + loads[1].count_results(), simulation.work_count.get());
}

#[tokio::test(start_paused = true)]
async fn repeated_bursts_are_queued() {
    let (mut simulation, mut loads) = deploy_slow_worker().await;
    for _ in 0..4 {
        loads.iter_mut().for_each(|load| load.start_calls(&mut simulation, 250));
        simulation.run_loads(&mut loads.each_mut(), 1500).await;
    }
    assert_all_calls_succeed(simulation, loads, 400).await;
}

#[tokio::test(start_paused = true)]
async fn neither_a_pause_nor_a_failover_refuses_a_call() {
    for has_new_leader in [false, true] {
        let (mut simulation, mut loads) = deploy_slow_worker().await;
        simulation.run_loads(&mut loads.each_mut(), 500).await;
        for _ in 0..3000 {
            loads.iter_mut().for_each(|load| load.run_round(&mut simulation));
            simulation.skip_round().await;
        }
        if has_new_leader {
            simulation.restart_leader(1);
        }
        assert_all_calls_succeed(simulation, loads, 3000).await;
    }
}

#[tokio::test(start_paused = true)]
async fn lost_frames_refuse_no_call() {
    let (mut simulation, [direct, relayed]) = deploy_slow_worker().await;
    let mut loads = [direct, relayed];
    simulation.cluster.broken_links.insert((2, 1));
    simulation.run_loads(&mut loads.each_mut(), 3000).await;
    simulation.cluster.broken_links.clear();
    assert_all_calls_succeed(simulation, loads, 0).await;
}

#[tokio::test(start_paused = true)]
async fn retries_after_an_upgrade_refuse_no_call_to_the_hub_the_waiters_or_their_neighbors() {
    const WAITER_SHARDS: [u32; 3] = [1, 2, 3];
    let mut simulation = Simulation::new(3, 0).await;
    let cluster = &mut simulation.cluster;
    let module = cluster.engine.register_module(create_service_manifest(1), |guest, mut event| {
        if let Event::Message { method, arguments, .. } = &mut event
            && method == "add"
        {
            *arguments = to_value(1);
        }
        run_service(guest, event)
    });
    let mut spawn = |shard| from_value::<Spawned>(&cluster.try_spawn(shard, module, ()).unwrap());
    let (hub, waiters) = (spawn(1), WAITER_SHARDS.map(spawn));
    for waiter in &waiters {
        let calls =
            Calls { target: hub.root, method: "subscribe".into(), count: 1000, retry_count: 1 };
        for _ in 0..8 {
            cluster.call_method::<()>(waiter.root, "call_many", &calls);
            cluster.run_until_idle();
        }
    }
    let roots = waiters.iter().chain([&hub]).map(|spawned| spawned.root);
    let mut targets: Vec<_> = roots.map(|root| cluster.identify_owner(root)).collect();
    targets.push(simulation.spawn_worker(1));
    let sessions = [1, 2].map(|shard| (shard, targets.clone()));
    let roots = simulation.import_roots(&create_shedding_options(), sessions).await;
    let paths = roots.into_iter().flatten().map(|root| vec![root]).collect();
    let mut load = Load::new(paths, "add", 0, Pacing::CallsPerSecond(4000.0));

    simulation.cluster.submit_command(create_call(hub.admin, UPGRADE, create_upgrade(module, ())));
    let start_ms = simulation.get_time_ms();
    while simulation.cluster.get_statistics(1).retry_count < 24_000 {
        assert!(simulation.get_time_ms() < start_ms + 60_000);
        simulation.run_loads(&mut [&mut load], 100).await;
    }
    assert!(simulation.get_time_ms() > start_ms + 1500, "the storm is too short for an overload");
    simulation.finish_loads(&mut [&mut load]).await;
    assert_eq!(load.list_refusals(0..u64::MAX), []);
}

/// Otherwise a client that repeats its whole batch after each refusal would make no progress.
#[tokio::test(start_paused = true)]
async fn first_call_of_a_batch_is_delivered_although_its_target_is_overloaded() {
    let mut simulation = Simulation::new(1, 0).await;
    let worker = simulation.spawn_worker(1);
    let sessions = vec![(1, vec![worker]); 2];
    let mut paths = simulation.import_roots(&create_shedding_options(), sessions).await.into_iter();
    let [mut flood, mut batches] = [Pacing::CallsPerSecond(3000.0), Pacing::Concurrency(0)]
        .map(|pacing| Load::new(vec![paths.next().unwrap()], "work", 1, pacing));
    simulation.run_loads(&mut [&mut flood], 2000).await;
    for first_number in (0..10_000).step_by(500) {
        batches.start_calls(&mut simulation, 500);
        while batches.calls.len() < first_number + 500 {
            simulation.run_loads(&mut [&mut flood, &mut batches], 1).await;
        }
        assert!(
            batches.calls[&(first_number as u64)].result.is_ok(),
            "first_number={first_number}"
        );
    }
    assert!(!batches.list_refusals(0..u64::MAX).is_empty());
}
