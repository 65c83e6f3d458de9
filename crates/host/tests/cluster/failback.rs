//! Leadership transfers, which wait for the successor to compile its modules.

use std::{cell::Cell, rc::Rc, time::Duration};

use bytes::Bytes;
use vatwork_engine::{CompileMode, ModuleCache, WasmtimeEngine};
use vatwork_sim::cluster::{Cluster, ClusterConfig, Delay, Timing};
use vatwork_types::{
    NodeId, ShardId,
    abi::ModuleHash,
    control::ControlRequest,
    engine::{Engine, ModuleStatus},
    hash_module,
};

use crate::{
    client::{Counter, Session, read_counter_module},
    setup::{start_cluster_with_engine, start_configured_cluster},
};

struct StallableEngine {
    inner: WasmtimeEngine,
    is_stalled: Rc<Cell<bool>>,
}

impl Engine for StallableEngine {
    fn prepare_module(&self, module: ModuleHash, wasm: Bytes) {
        self.inner.prepare_module(module, wasm);
    }

    fn get_module_status(&self, module: ModuleHash) -> ModuleStatus {
        if self.is_stalled.get() {
            ModuleStatus::Compiling
        } else {
            self.inner.get_module_status(module)
        }
    }
}

const NODE: NodeId = NodeId(2);
const SHARD: ShardId = ShardId(2);

/// `NODE` leads `SHARD`, which has a counter. While the flag is set, no compilation finishes.
fn start_stallable_cluster() -> (Cluster, Rc<Cell<bool>>) {
    let is_stalled = Rc::new(Cell::new(false));
    let flag = is_stalled.clone();
    let mut cluster = start_cluster_with_engine(
        3,
        |config| config.worker_count = 2,
        move |inner| Rc::new(StallableEngine { inner, is_stalled: flag.clone() }),
    );
    Counter::deploy(&mut cluster, NodeId(1), SHARD, SHARD);
    cluster.disks[&NODE].state.flush_all();
    (cluster, is_stalled)
}

#[test]
fn a_restarted_node_neither_leads_nor_is_ready_until_its_modules_are_compiled() {
    for is_wiped in [false, true] {
        let (mut cluster, is_stalled) = start_stallable_cluster();
        cluster.crash_node(NODE);
        if is_wiped {
            cluster.disks.remove(&NODE);
        }
        cluster.run_for(Duration::from_secs(2));
        is_stalled.set(true);
        cluster.start_node(NODE);
        cluster.run_for(Duration::from_secs(15));
        assert_ne!(cluster.get_leader(SHARD).unwrap(), NODE, "is_wiped={is_wiped}");
        assert!(!cluster.get_statuses()[&NODE].is_ready, "is_wiped={is_wiped}");

        is_stalled.set(false);
        cluster.wait_until(|cluster| cluster.get_leader(SHARD) == Some(NODE));
        assert!(cluster.get_statuses()[&NODE].is_ready);
    }
}

#[test]
fn a_restarted_node_is_not_ready_while_a_worker_thread_applies_its_backlog() {
    let mut cluster = Cluster::new(ClusterConfig {
        seed: 1,
        node_count: 3,
        shard_count: 3,
        replica_count: 3,
        // A turn applies 256 KiB, so the backlog lasts much longer than the recovery.
        timing: Timing { turn: Delay::from_micros(10_000, 10_000), ..Timing::default() },
        configure_host: Box::new(|config| config.worker_count = 2),
        create_engine: Box::new(|| {
            Rc::new(WasmtimeEngine::new(ModuleCache::new(CompileMode::Blocking)))
        }),
    });
    cluster.wait_until_healthy();
    let mut session = Session::open(&mut cluster, NodeId(1), SHARD);
    for index in 0..8 {
        // A custom section of 1 MiB with an empty name makes each module distinct and large.
        let section = [&[0, 0x80, 0x80, 0x40, 0][..], &vec![index; (1 << 20) - 1]].concat();
        let wasm = Bytes::from([read_counter_module(), section].concat());
        let module = hash_module(&wasm);
        cluster.execute_control(NodeId(1), ControlRequest::PutModule { wasm }).unwrap();
        session.spawn_component(&mut cluster, module, SHARD).unwrap();
    }
    let get_applied_index = |cluster: &Cluster| {
        let replicas = cluster.get_statuses().remove(&NodeId(3)).unwrap().replicas;
        replicas.into_iter().find(|replica| replica.shard == SHARD).unwrap().applied_index
    };
    let final_index = get_applied_index(&cluster);
    cluster.crash_node(NodeId(3));
    cluster.start_node(NodeId(3));
    cluster.wait_until(|cluster| cluster.get_statuses()[&NodeId(3)].is_ready);
    let applied_index = get_applied_index(&cluster);
    assert!(applied_index > final_index * 5 / 6, "ready at index={applied_index} of {final_index}");
}

#[test]
fn a_shutdown_waits_for_a_compiling_follower_until_a_timeout() {
    for does_compilation_finish in [true, false] {
        let (mut cluster, is_stalled) = start_stallable_cluster();
        cluster.crash_node(NODE);
        is_stalled.set(true);
        cluster.start_node(NODE);
        cluster.run_for(Duration::from_secs(2));

        let (leader, shard) = (NodeId(1), ShardId(1));
        let now = cluster.get_now(leader);
        cluster.get_host(leader).begin_shutdown(now);
        cluster.run_for(Duration::from_secs(4));
        assert_eq!(cluster.get_leader(shard), Some(leader));

        is_stalled.set(!does_compilation_finish);
        cluster.run_for(Duration::from_secs(2));
        assert_eq!(cluster.get_host(leader).is_handed_over(), does_compilation_finish);
        cluster.wait_until(|cluster| cluster.get_leader(shard).is_some_and(|node| node != leader));
    }
}

/// Drains `NODE` under load, onto a fourth node on which no compilation finishes while the flag is
/// set. That node becomes the preferred leader of `SHARD`.
fn start_drain_onto_compiling_node() -> (Cluster, Counter, Rc<Cell<bool>>) {
    let is_stalled = Rc::new(Cell::new(true));
    let (flag, engine_count) = (is_stalled.clone(), Cell::new(0));
    let mut cluster = start_cluster_with_engine(
        3,
        |_| {},
        move |inner| {
            let is_founder = engine_count.replace(engine_count.get() + 1) < 3;
            let is_stalled = if is_founder { Rc::default() } else { flag.clone() };
            Rc::new(StallableEngine { inner, is_stalled })
        },
    );
    let mut counter = Counter::deploy(&mut cluster, NodeId(1), SHARD, SHARD);
    cluster.start_node(NodeId(4));
    cluster.wait_until(|cluster| cluster.get_map().nodes.len() == 4);
    let request = ControlRequest::SetDraining { node: NODE, is_draining: true };
    cluster.execute_control(NodeId(1), request).unwrap();
    counter.submit_increments(&mut cluster, 1000, Duration::from_millis(5));
    assert_eq!(cluster.get_map().shards[&SHARD].preferred_leader, NodeId(4));
    (cluster, counter, is_stalled)
}

#[test]
fn a_moved_leader_serves_until_its_successor_has_compiled_and_hands_over_once() {
    let (mut cluster, mut counter, is_stalled) = start_drain_onto_compiling_node();
    is_stalled.set(false);
    counter.submit_increments(&mut cluster, 1000, Duration::from_millis(1));
    let latency = counter.verify_increments(&mut cluster).pop().unwrap();
    assert!(latency < Duration::from_millis(20), "simulated latency={latency:?}");
    let replicas = cluster.get_statuses().remove(&NodeId(4)).unwrap().replicas;
    let replica = replicas.iter().find(|replica| replica.shard == SHARD).unwrap();
    assert_eq!((replica.leader, replica.term), (Some(NodeId(4)), 2));
}

#[test]
fn a_drain_ends_with_another_successor_if_the_preferred_one_keeps_compiling() {
    let (mut cluster, mut counter, _) = start_drain_onto_compiling_node();
    cluster.wait_until(|cluster| cluster.get_statuses()[&NODE].replicas.is_empty());
    assert_ne!(cluster.get_leader(SHARD), Some(NodeId(4)));
    counter.verify_increments(&mut cluster);
}

#[test]
fn a_dedicated_shard_returns_to_its_preferred_leader_only_after_its_sweep() {
    let mut cluster = start_configured_cluster(3, |config| {
        config.kernel.sweep_step_row_count = 1;
        config.kernel.sweep_step_delay = Duration::from_millis(2);
    });
    let request = ControlRequest::AddShard { key: "hub".into(), is_dedicated: true };
    cluster.execute_control(NodeId(1), request).unwrap();
    let shard = ShardId(4);
    let preferred_node = cluster.get_map().shards[&shard].preferred_leader;
    let mut counter = Counter::deploy(&mut cluster, NodeId(preferred_node.0 % 3 + 1), shard, shard);
    cluster.crash_node(preferred_node);
    counter.verify_increments(&mut cluster);
    counter.submit_increments(&mut cluster, 8000, Duration::from_micros(50));
    counter.verify_increments(&mut cluster);
    // Freeing the stored results takes 16 s.
    counter.close_session(&mut cluster);

    cluster.start_node(preferred_node);
    cluster.run_for(Duration::from_secs(10));
    assert_ne!(cluster.get_leader(shard).unwrap(), preferred_node);
    cluster.wait_until(|cluster| cluster.get_leader(shard) == Some(preferred_node));
}
