//! A queue that stalls during an overload refuses no more than any other stalled queue.

use vatwork_abi::services::{RESUME, SUSPEND, Spawned};

use super::{
    load::{Load, Pacing},
    simulation::{Simulation, create_shedding_options},
};
use crate::support::*;

#[tokio::test(start_paused = true)]
async fn account_that_is_suspended_during_its_overload_does_not_close_its_hub() {
    let mut simulation = Simulation::new(2, 0).await;
    let outcome = simulation.cluster.try_spawn(2, simulation.worker_module, ());
    let hot_account: Spawned = from_value(&outcome.unwrap());
    let mut components = vec![simulation.cluster.identify_owner(hot_account.root)];
    components.extend((0..10).map(|_| simulation.spawn_worker(1)));
    let options = create_shedding_options();
    let mut accounts = simulation.import_roots(&options, [(1, components)]).await.remove(0);
    let hub = accounts.pop().unwrap();
    let paths = Vec::from_iter(accounts.into_iter().map(|account| vec![hub.clone(), account]));

    let mut flood = Load::new(paths[..1].to_vec(), "notify", 1, Pacing::CallsPerSecond(3000.0));
    let mut time_ms = 0;
    while flood.list_refusals(0..u64::MAX).is_empty() {
        assert!(time_ms < 10_000, "the account did not become overloaded");
        time_ms = simulation.run_loads(&mut [&mut flood], 10).await.end;
    }
    simulation.cluster.call_method::<()>(hot_account.admin, SUSPEND, ());
    simulation.finish_loads(&mut [&mut flood]).await;

    let mut trades = Load::new(paths, "notify", 0, Pacing::CallsPerSecond(200.0));
    simulation.run_loads(&mut [&mut trades], 5000).await;
    let interval = simulation.run_loads(&mut [&mut trades], 3000).await;
    simulation.finish_loads(&mut [&mut trades]).await;
    assert_eq!(trades.list_refusals(interval).len(), 0);

    simulation.cluster.call_method::<()>(hot_account.admin, RESUME, ());
    simulation.run_loads(&mut [], 5000).await;
    assert_eq!(simulation.work_count.get(), flood.count_results() + trades.count_results());
}
