//! A cluster of node processes on this machine.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    process::Command,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rustix::process::Signal;
use vatwork_api::ClientConfig;
use vatwork_node::{count_available_cores, raise_file_limit};
use vatwork_types::NodeId;

use crate::{
    AdmissionRequired, ClusterDirectory, ClusterShape, NodeSpecification,
    local_addresses::AddressAllocator, node_process::NodeProcess, proxy::PartitionProxies,
    readiness::ReadinessProbe,
};

const MAX_NODE_COUNT: u32 = 2_000;
const READINESS_TIMEOUT: Duration = Duration::from_secs(120);
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// The `vatwork` executable.
    pub binary: PathBuf,
    /// Created if missing. An existing cluster in it is restarted.
    pub data_directory: PathBuf,
    /// An existing cluster with fewer nodes grows to this count; one with more keeps them.
    pub node_count: u32,
    /// Kernel shards of a new cluster. `None` selects the default for `node_count`.
    pub shard_count: Option<u32>,
    /// Replicas per shard of a new cluster. `None` selects 3, or `node_count` if that is lower.
    pub replica_count: Option<u32>,
    /// Routes peer traffic through proxy threads of this process, which partitions require.
    pub is_partitionable: bool,
    /// Additional flags of `vatwork node run`, for every node.
    pub node_arguments: Vec<String>,
}

impl ClusterOptions {
    pub fn new(
        binary: impl Into<PathBuf>,
        data_directory: impl Into<PathBuf>,
        node_count: u32,
    ) -> Self {
        Self {
            binary: binary.into(),
            data_directory: data_directory.into(),
            node_count,
            shard_count: None,
            replica_count: None,
            is_partitionable: false,
            node_arguments: Vec::new(),
        }
    }
}

/// Dropping a cluster returned by [`LocalCluster::start`] kills its nodes and keeps their data.
pub struct LocalCluster {
    options: ClusterOptions,
    directory: ClusterDirectory,
    processes: Mutex<BTreeMap<NodeId, Arc<NodeProcess>>>,
    proxies: PartitionProxies,
    kills_on_drop: bool,
}

impl LocalCluster {
    /// Creates what is missing, starts every node that is down, and waits until all are ready.
    ///
    /// On failure, the nodes that were already running continue.
    pub fn start(options: ClusterOptions) -> Result<Self> {
        let mut cluster = Self::create(options)?;
        cluster.start_all_nodes()?;
        cluster.kills_on_drop = true;
        Ok(cluster)
    }

    /// Writes the files that are missing, and starts no node.
    pub fn create(options: ClusterOptions) -> Result<Self> {
        let node_count = options.node_count;
        ensure!(node_count <= MAX_NODE_COUNT, "node_count={node_count} exceeds {MAX_NODE_COUNT}");
        let cluster = Self::new(options)?;
        cluster.provision_nodes()?;
        Ok(cluster)
    }

    /// Starts every node that is down, and waits until all are ready.
    pub fn start_all_nodes(&self) -> Result<()> {
        raise_file_limit();
        let nodes = self.get_node_ids();
        self.start_nodes(&nodes)?;
        // A process that has just been killed looks as if it ran until its exit is complete.
        self.wait_for_nodes(|| {
            let is_down = |node: &NodeId| self.get_process(*node).needs_start();
            let exited_nodes: Vec<_> = nodes.iter().copied().filter(is_down).collect();
            self.start_nodes(&exited_nodes)
        })
    }

    /// Attaches to the cluster in `data_directory` without starting or owning its nodes.
    pub fn open(binary: &Path, data_directory: &Path) -> Result<Self> {
        let cluster = Self::new(ClusterOptions::new(binary, data_directory, 0))?;
        ensure!(cluster.directory.is_initialized(), "data_dir={data_directory:?} holds no cluster");
        Ok(cluster)
    }

    fn new(options: ClusterOptions) -> Result<Self> {
        Ok(Self {
            directory: ClusterDirectory::new(std::path::absolute(&options.data_directory)?),
            options,
            processes: Mutex::default(),
            proxies: PartitionProxies::default(),
            kills_on_drop: false,
        })
    }

    /// Leaves the nodes running after this process exits.
    pub fn detach(mut self) {
        self.kills_on_drop = false;
        self.processes.get_mut().values().for_each(|process| process.detach_child());
    }

    /// Sends SIGTERM to every node and waits until all have exited.
    pub fn stop(&self) -> Result<()> {
        self.stop_nodes(
            &[self.get_node_ids(), self.directory.list_revoked_nodes()].concat(),
            Signal::TERM,
        )
    }

    pub fn get_client_config_path(&self) -> PathBuf {
        self.directory.get_client_config_path()
    }

    pub fn get_node_ids(&self) -> Vec<NodeId> {
        self.directory.list_nodes()
    }

    /// `None` if `node` is not running.
    pub fn get_pid(&self, node: NodeId) -> Option<u32> {
        self.get_process(node).get_pid().map(|pid| pid.as_raw_pid().cast_unsigned())
    }

    pub fn count_running_nodes(&self) -> usize {
        self.get_node_ids().into_iter().filter_map(|node| self.get_pid(node)).count()
    }

    pub fn get_node_directory(&self, node: NodeId) -> PathBuf {
        self.directory.get_node_directory(node)
    }

    pub fn get_log_path(&self, node: NodeId) -> PathBuf {
        self.get_process(node).get_log_path()
    }

    pub fn get_client_address(&self, node: NodeId) -> Result<String> {
        Ok(self.directory.load_node_config(node)?.client_address.to_string())
    }

    /// Waits for every node that is running and not paused.
    pub fn wait_until_ready(&self) -> Result<()> {
        self.wait_for_nodes(|| Ok(()))
    }

    /// Calls `restart_nodes` whenever a node is found down or not ready.
    fn wait_for_nodes(&self, restart_nodes: impl Fn() -> Result<()>) -> Result<()> {
        let probe = ReadinessProbe::new(&ClientConfig::load(&self.get_client_config_path())?)?;
        for node in self.get_node_ids() {
            let process = self.get_process(node);
            let client_address = self.get_client_address(node)?;
            let start_time = Instant::now();
            loop {
                if !process.is_expected_to_respond()? {
                    restart_nodes()?;
                    if !process.is_expected_to_respond()? {
                        break;
                    }
                }
                let Err(cause) = probe.check_node(&client_address) else { break };
                if cause.is::<AdmissionRequired>() {
                    return Err(cause);
                }
                ensure!(
                    start_time.elapsed() < READINESS_TIMEOUT,
                    "node={node} is not ready after timeout={READINESS_TIMEOUT:?}: {cause}; {}",
                    process.quote_log()
                );
                thread::sleep(READINESS_POLL_INTERVAL);
                restart_nodes()?;
            }
        }
        Ok(())
    }

    /// Sends SIGKILL and waits for the exit.
    pub fn kill_node(&self, node: NodeId) -> Result<()> {
        self.stop_nodes(&[node], Signal::KILL)
    }

    /// Sends SIGTERM, on which the node transfers its leaderships, and waits for the exit.
    pub fn terminate_node(&self, node: NodeId) -> Result<()> {
        self.stop_nodes(&[node], Signal::TERM)
    }

    pub fn pause_node(&self, node: NodeId) -> Result<()> {
        self.get_process(node).send_signal(Signal::STOP)
    }

    pub fn resume_node(&self, node: NodeId) -> Result<()> {
        self.get_process(node).send_signal(Signal::CONT)
    }

    /// Starts `node` unless it is running. Returns before it is ready.
    pub fn start_node(&self, node: NodeId) -> Result<()> {
        self.start_nodes(&[node])
    }

    pub fn restart_node(&self, node: NodeId) -> Result<()> {
        self.terminate_node(node)?;
        self.start_node(node)
    }

    /// Creates and starts a node, which joins a cluster of several nodes by itself.
    pub fn add_node(&self) -> Result<NodeId> {
        let nodes = self.specify_new_nodes(1)?;
        self.directory.add_nodes(&nodes)?;
        let node = nodes[0].member.id;
        self.start_node(node)?;
        Ok(node)
    }

    /// Drops peer traffic between the sides, in addition to earlier partitions. Clients still
    /// reach every node.
    pub fn partition(&self, side: &[NodeId], other_side: &[NodeId]) -> Result<()> {
        self.partition_one_way(side, other_side)?;
        self.partition_one_way(other_side, side)
    }

    /// Drops only what `senders` send to `receivers`.
    pub fn partition_one_way(&self, senders: &[NodeId], receivers: &[NodeId]) -> Result<()> {
        ensure!(self.options.is_partitionable, "a partition requires is_partitionable=true");
        self.proxies.block_traffic(senders, receivers);
        Ok(())
    }

    pub fn heal_partitions(&self) -> Result<()> {
        self.proxies.unblock_traffic();
        Ok(())
    }

    pub(crate) fn get_process(&self, node: NodeId) -> Arc<NodeProcess> {
        let create_process = || Arc::new(NodeProcess::new(self.get_node_directory(node)));
        self.processes.lock().entry(node).or_insert_with(create_process).clone()
    }

    fn provision_nodes(&self) -> Result<()> {
        let ClusterOptions { node_count, shard_count, replica_count, .. } = self.options;
        if !self.directory.is_initialized() {
            let shape = ClusterShape { shard_count, replica_count };
            return self.directory.initialize_cluster(shape, &self.specify_new_nodes(node_count)?);
        }
        let cluster = self.directory.load_cluster_file()?;
        for (key, requested, actual) in [
            ("shard_count", shard_count, cluster.shard_count),
            ("replica_count", replica_count, cluster.replica_count),
        ] {
            let requested = requested.unwrap_or(actual);
            ensure!(
                requested == actual,
                "{key}={requested} differs from the existing cluster's {actual}"
            );
        }
        match node_count.saturating_sub(self.get_node_ids().len().try_into()?) {
            0 => Ok(()),
            missing_count => self.directory.add_nodes(&self.specify_new_nodes(missing_count)?),
        }
    }

    fn specify_new_nodes(&self, node_count: u32) -> Result<Vec<NodeSpecification>> {
        let mut allocator = AddressAllocator::new(&self.directory)?;
        let first_id = self.directory.get_next_node_id()?.0;
        (first_id..first_id + node_count)
            .map(|id| allocator.allocate_node(NodeId(id), self.options.is_partitionable))
            .collect()
    }

    fn start_nodes(&self, nodes: &[NodeId]) -> Result<()> {
        let node_count = self.get_node_ids().len().max(1);
        let core_count = (usize::from(count_available_cores().get()) / node_count).max(1);
        for &node in nodes {
            if self.options.is_partitionable {
                let config = self.directory.load_node_config(node)?;
                self.proxies.start_proxy(node, &config.peer_address, config.peer_listen_address)?;
            }
            if self.get_pid(node).is_none() {
                let mut command = Command::new(&self.options.binary);
                command
                    .args(["node", "run", "--config"])
                    .arg(self.directory.get_node_config_path(node));
                command
                    .arg(format!("--core-count={core_count}"))
                    .args(&self.options.node_arguments);
                self.get_process(node).spawn_command(&mut command)?;
            }
        }
        nodes.iter().try_for_each(|&node| self.get_process(node).wait_until_started())
    }

    fn stop_nodes(&self, nodes: &[NodeId], signal: Signal) -> Result<()> {
        for &node in nodes {
            self.get_process(node).send_signal(signal)?;
            self.resume_node(node)?;
        }
        nodes.iter().try_for_each(|&node| self.get_process(node).wait_until_exited())
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        if self.kills_on_drop
            && let Err(error) = self.stop_nodes(&self.get_node_ids(), Signal::KILL)
        {
            eprintln!("cannot stop the local cluster: {error:#}");
        }
    }
}
