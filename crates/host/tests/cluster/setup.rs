//! Starts simulated clusters that run Wasm components.

use std::rc::Rc;

use vatwork_engine::{CompileMode, ModuleCache, WasmtimeEngine};
use vatwork_host::HostConfig;
use vatwork_sim::cluster::{Cluster, ClusterConfig, Timing};
use vatwork_types::engine::Engine;

/// Starts nodes `1..=node_count`, each preferred for one shard, and waits until all is healthy.
pub fn start_cluster(node_count: u32) -> Cluster {
    start_configured_cluster(node_count, |_| {})
}

/// `VATWORK_TEST_SEED` selects other boot IDs, election delays and packet losses.
pub fn start_configured_cluster(node_count: u32, configure_host: fn(&mut HostConfig)) -> Cluster {
    start_cluster_with_engine(node_count, configure_host, |engine| Rc::new(engine))
}

pub fn start_cluster_with_engine(
    node_count: u32,
    configure_host: fn(&mut HostConfig),
    wrap_engine: impl Fn(WasmtimeEngine) -> Rc<dyn Engine> + 'static,
) -> Cluster {
    let mut cluster = create_cluster(node_count, configure_host, wrap_engine);
    cluster.wait_until_healthy();
    cluster
}

/// No simulated time passes.
pub fn create_cluster(
    node_count: u32,
    configure_host: fn(&mut HostConfig),
    wrap_engine: impl Fn(WasmtimeEngine) -> Rc<dyn Engine> + 'static,
) -> Cluster {
    Cluster::new(ClusterConfig {
        seed: std::env::var("VATWORK_TEST_SEED").map_or(1, |seed| seed.parse().unwrap()),
        node_count,
        shard_count: node_count,
        replica_count: node_count.min(3),
        timing: Timing::default(),
        configure_host: Box::new(configure_host),
        create_engine: Box::new(move || {
            wrap_engine(WasmtimeEngine::new(ModuleCache::new(CompileMode::Blocking)))
        }),
    })
}
