//! Overloads whose backlog is in many flow queues, each far below its credit, while inboxes are short.

use vatwork_kernel::KernelConfig;

use super::{
    load::{Load, Pacing},
    simulation::{Simulation, create_shedding_options},
};

const PATH_COUNT: u32 = 200;

/// `get_shards` gives the shard of each component on the path with that index. Sessions are in shard 1.
async fn check_overload(frame_interval_ms: u64, get_shards: fn(u32) -> Vec<u32>) {
    // The window then passes about 3,000 items a second, half of what a shard delivers.
    let flow_credit_bytes = 650 * frame_interval_ms;
    let config = KernelConfig { flow_credit_bytes, ..KernelConfig::default() };
    let mut simulation = Simulation::with_config(6, config).await;
    let mut spawn_path = |index| {
        (1, get_shards(index).into_iter().map(|shard| simulation.spawn_worker(shard)).collect())
    };
    let sessions: Vec<_> = (0..PATH_COUNT).map(&mut spawn_path).collect();
    let paths = simulation.import_roots(&create_shedding_options(), sessions).await;
    let heads = paths.iter().map(|path| path[..1].to_vec()).filter(|_| get_shards(0)[0] == 1);
    let heads: Vec<_> = heads.collect();
    let rate = if heads.is_empty() { 0.0 } else { 100.0 };
    let mut bystanders = Load::new(heads, "add", 0, Pacing::CallsPerSecond(rate));
    let method = if paths[0].len() == 1 { "work" } else { "forward" };
    let mut load = Load::new(paths, method, 0, Pacing::Concurrency(0));
    simulation.frame_interval_ms = frame_interval_ms;
    let mut run_phase = async |pacing, duration_ms| {
        let initial_count = load.count_results();
        load.pacing = pacing;
        let interval = simulation.run_loads(&mut [&mut load, &mut bystanders], duration_ms).await;
        (interval, (load.count_results() - initial_count) as f64 * 1e3 / duration_ms as f64)
    };
    run_phase(Pacing::Concurrency(300), 1000).await;
    let (_, peak_rate) = run_phase(Pacing::Concurrency(300), 2000).await;
    let [normal, excessive] = [0.3, 3.0].map(|factor| Pacing::CallsPerSecond(factor * peak_rate));
    run_phase(normal, 1000).await;
    let (quiet, _) = run_phase(normal, 1000).await;
    let (_, onset_rate) = run_phase(excessive, 6000).await;
    let (steady, steady_rate) = run_phase(excessive, 3000).await;
    run_phase(normal, 2000).await;
    let (recovered, _) = run_phase(normal, 1000).await;
    simulation.finish_loads(&mut [&mut load, &mut bystanders]).await;
    let [quiet_ms, steady_ms, recovered_ms] =
        [quiet, steady, recovered.clone()].map(|interval| load.get_p99_latency_ms(interval));
    println!(
        "peak_rate={peak_rate} onset_rate={onset_rate:.0} steady_rate={steady_rate:.0} \
         quiet_ms={quiet_ms} steady_ms={steady_ms} recovered_ms={recovered_ms}"
    );
    assert!(steady_rate >= 0.8 * peak_rate);
    assert!(steady_ms <= 1500 && recovered_ms <= 2 * quiet_ms + 5);
    assert_eq!(load.list_refusals(recovered), []);
    assert_eq!(bystanders.list_refusals(0..u64::MAX), []);
    assert_eq!(load.count_results(), simulation.work_count.get());
    simulation.cluster.run_until_idle();
    simulation.cluster.audit_state();
}

#[tokio::test(start_paused = true)]
async fn overload_of_a_channel_by_components_is_contained() {
    check_overload(25, |_| vec![1, 2]).await;
}

#[tokio::test(start_paused = true)]
async fn overload_of_a_channel_by_sessions_is_contained() {
    check_overload(25, |_| vec![2]).await;
}

#[tokio::test(start_paused = true)]
async fn overload_of_a_channel_by_results_is_contained() {
    check_overload(10, |index| vec![1, 2 + index % 4, 6]).await;
}
