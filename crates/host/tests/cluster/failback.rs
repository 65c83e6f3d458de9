//! The return of a leadership to a restarted node.

use std::{cell::Cell, rc::Rc, time::Duration};

use bytes::Bytes;
use vatwork_engine::WasmtimeEngine;
use vatwork_types::{
    NodeId, ShardId,
    abi::ModuleHash,
    engine::{Engine, ModuleStatus},
};

use crate::{client::Counter, setup::start_cluster_with_engine};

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

#[test]
fn a_restarted_node_neither_leads_nor_is_ready_until_its_modules_are_compiled() {
    let is_stalled = Rc::new(Cell::new(false));
    let flag = is_stalled.clone();
    let mut cluster = start_cluster_with_engine(
        3,
        |config| config.worker_count = 2,
        move |inner| Rc::new(StallableEngine { inner, is_stalled: flag.clone() }),
    );
    let (node, shard) = (NodeId(2), ShardId(2));
    Counter::deploy(&mut cluster, NodeId(1), shard, shard);
    cluster.disks[&node].state.flush_all();
    cluster.crash_node(node);
    cluster.run_for(Duration::from_secs(2));
    is_stalled.set(true);
    cluster.start_node(node);
    cluster.run_for(Duration::from_secs(15));
    assert_ne!(cluster.get_leader(shard).unwrap(), node);
    assert!(!cluster.get_statuses()[&node].is_ready);

    is_stalled.set(false);
    cluster.wait_until(|cluster| cluster.get_leader(shard) == Some(node));
    assert!(cluster.get_statuses()[&node].is_ready);
}
