//! The local cluster that a run starts for itself.

use std::{cell::RefCell, path::Path, sync::Arc, time::Duration};

use anyhow::{Error, Result, anyhow};
use vatwork_launcher::{ClusterOptions, LocalCluster};
use vatwork_types::NodeId;

use crate::{FaultKind, RunOptions};

/// Dropping it kills the nodes.
pub(crate) struct LocalTarget {
    pub cluster: Arc<LocalCluster>,
    /// The nodes that an injected fault may have stopped.
    pub faulty_nodes: RefCell<Vec<NodeId>>,
}

impl LocalTarget {
    pub fn start(options: &RunOptions, directory: &Path) -> Result<Self> {
        let binary = std::env::current_exe()?;
        let cluster = LocalCluster::start(ClusterOptions {
            shard_count: options.shard_count,
            is_partitionable: options.fault_options.faults.contains(&FaultKind::Partition),
            node_arguments: options.node_arguments.clone(),
            ..ClusterOptions::new(binary, directory.join("cluster"), options.node_count)
        })?;
        Ok(Self { cluster: cluster.into(), faulty_nodes: RefCell::default() })
    }

    /// Runs a launcher operation, all of which block, on another thread.
    pub async fn run_blocking<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&LocalCluster) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let cluster = self.cluster.clone();
        tokio::task::spawn_blocking(move || operation(&cluster)).await?
    }

    /// Completes when a node has exited by itself. Replication would otherwise hide a crash.
    pub async fn wait_for_crash(&self) -> Error {
        loop {
            tokio::time::sleep(Duration::from_millis(500)).await;
            for node in self.cluster.get_node_ids() {
                if !self.faulty_nodes.borrow().contains(&node)
                    && self.cluster.get_pid(node).is_none()
                {
                    let log = self.cluster.get_log_path(node);
                    return anyhow!("node={node} exited unexpectedly: see log={log:?}");
                }
            }
        }
    }
}
