//! A local cluster with one recorder component in each shard. Each recorder receives one stream
//! from a client session and one from a component in another shard.

use std::{
    collections::BTreeMap,
    fs,
    path::Path,
    thread,
    time::{Duration, Instant},
};

use tempfile::TempDir;
use tokio::{runtime::Runtime, task::JoinSet, time::timeout};
use vatwork_abi::{ModuleHash, services::UpgradeOptions};
use vatwork_client::{
    Client, ClientConfig, NoArguments, Operator, Placement, Reference, SpawnOptions,
};
use vatwork_launcher::{ClusterOptions, LocalCluster};
use vatwork_types::{
    ComponentId, NodeId, ShardId,
    cluster_map::ClusterMap,
    control::{ControlRequest, ControlResponse},
    session::Capability,
    status::{NodeStatus, ShardHealth, ShardSummary, summarize_shards},
};

use crate::load::{Stream, WINDOW_SIZE, verify_deliveries};

const BINARY: &str = env!("CARGO_BIN_EXE_vatwork");
const SHARD_COUNT: u32 = 3;
const TIMEOUT: Duration = Duration::from_secs(120);
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

struct Recorder {
    component: ComponentId,
    root: Reference,
    streams: [Stream; 2],
}

pub struct Fixture {
    pub cluster: LocalCluster,
    operator: Operator,
    module: ModuleHash,
    recorders: Vec<Recorder>,
    incarnation: u32,
    runtime: Runtime,
    directory: TempDir,
}

impl Fixture {
    /// Three nodes with one thread each for sockets and shards.
    pub fn start() -> Self {
        Self::start_with(&[], |_| ())
    }

    pub fn start_with(node_flags: &[&str], configure: impl FnOnce(&mut ClusterOptions)) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let mut options = ClusterOptions::new(BINARY, directory.path(), 3);
        options.shard_count = Some(SHARD_COUNT);
        options.node_arguments =
            ["--worker-count=1"].iter().chain(node_flags).map(|&flag| flag.into()).collect();
        configure(&mut options);
        let cluster = LocalCluster::start(options).unwrap();
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()
            .unwrap();
        let config = ClientConfig::load(&cluster.get_client_config_path()).unwrap();
        let client = runtime.block_on(Client::connect(&config)).unwrap();
        let operator = Operator::new(&client);
        let module =
            wait_for_future(&runtime, operator.upload_module(read_recorder_module())).unwrap();
        let mut fixture = Self {
            cluster,
            operator,
            module,
            recorders: Vec::new(),
            incarnation: 1,
            runtime,
            directory,
        };
        fixture.recorders = wait_for_future(&fixture.runtime, fixture.start_recorders()).unwrap();
        fixture.wait_until_healthy();
        fixture
    }

    async fn start_recorders(&self) -> vatwork_client::Result<Vec<Recorder>> {
        let mut components = Vec::new();
        for shard in 1..=SHARD_COUNT {
            let options = SpawnOptions { placement: Placement::Shard(shard), ..Default::default() };
            components
                .push(self.operator.spawn(self.module, &NoArguments {}, options).await?.component);
        }
        let mut recorders = Vec::new();
        for (&component, &forwarder) in components.iter().zip(components.iter().cycle().skip(1)) {
            let session = self.operator.get_pool().get_session(component.shard).await?;
            let root = session.import(Capability::Root(component)).await?;
            let forwarder = session.import(Capability::Root(forwarder)).await?;
            let streams = [
                Stream::start("direct", root.clone(), None),
                Stream::start("forwarded", root.clone(), Some(forwarder)),
            ];
            recorders.push(Recorder { component, root, streams });
        }
        Ok(recorders)
    }

    pub fn wait_until(&self, description: &str, mut condition: impl FnMut() -> bool) {
        let start_time = Instant::now();
        while !condition() {
            assert!(
                start_time.elapsed() < TIMEOUT,
                "timeout until {description}: {:#?}",
                self.summarize_shards()
            );
            thread::sleep(POLL_INTERVAL);
        }
        println!("{description} after {:.2?}", start_time.elapsed());
    }

    /// Waits until every stream has replies to messages that it sends after this call.
    pub fn wait_for_progress(&self) {
        let get_reply_counts = || {
            self.recorders
                .iter()
                .flat_map(|recorder| &recorder.streams)
                .map(Stream::get_reply_count)
        };
        let targets = Vec::from_iter(get_reply_counts().map(|count| count + 2 * WINDOW_SIZE));
        self.wait_until("every stream advanced", || {
            get_reply_counts().zip(&targets).all(|(count, &target)| count >= target)
        });
    }

    /// Waits until every replica votes again, so that the cluster tolerates another fault.
    pub fn wait_until_healthy(&self) {
        self.cluster.wait_until_ready().unwrap();
        self.wait_until("every shard is healthy", || {
            self.summarize_shards().iter().all(|shard| shard.health == ShardHealth::Healthy)
        });
        self.wait_for_progress();
    }

    /// Once `node` leads a recorder's shard, the final check reads that node's copy of the state.
    ///
    /// A process that the machine's other load has starved is by design given no leadership for
    /// 90 s after each episode. Only if a leader has reported that, the timeout restarts `node`
    /// instead of failing the test.
    pub fn wait_until_leading(&self, node: NodeId) {
        let deadline = Instant::now() + TIMEOUT;
        while !self.is_leading(node) {
            if Instant::now() >= deadline {
                assert!(
                    self.is_failback_postponed(node),
                    "timeout until node={node} leads a kernel shard: {:#?}",
                    self.summarize_shards()
                );
                return self.restart_until_leading(node);
            }
            thread::sleep(POLL_INTERVAL);
        }
    }

    /// Like [`Self::wait_until_leading`], but restarts a starved `node` at once. It is for a test
    /// that is about to kill the process anyway.
    pub fn restart_until_leading(&self, node: NodeId) {
        self.wait_until("the node leads a kernel shard", || {
            let is_leading = self.is_leading(node);
            if !is_leading && self.is_failback_postponed(node) {
                println!("restarting starved node={node}");
                self.cluster.restart_node(node).unwrap();
                self.wait_until_healthy();
            }
            is_leading
        });
    }

    fn is_leading(&self, node: NodeId) -> bool {
        self.summarize_shards()
            .iter()
            .any(|shard| shard.shard != ShardId::CONTROL && shard.leader == Some(node))
    }

    /// Whether a leader has logged that the current process of `node` is starved.
    fn is_failback_postponed(&self, node: NodeId) -> bool {
        let Some(NodeStatus { boot_id, .. }) = self.fetch_status(node) else { return false };
        let message =
            format!("postponing failback to a starved node node={node} boot_id={boot_id} ");
        self.cluster.get_node_ids().into_iter().any(|peer| {
            fs::read_to_string(self.cluster.get_log_path(peer))
                .is_ok_and(|log| log.contains(&message))
        })
    }

    pub fn find_leader(&self, shard: ShardId) -> NodeId {
        let mut leader = None;
        self.wait_until("the shard has a leader", || {
            leader = self.summarize_shards()[shard.0 as usize].leader;
            leader.is_some()
        });
        leader.unwrap()
    }

    /// `None` if `node` does not answer.
    pub fn fetch_status(&self, node: NodeId) -> Option<NodeStatus> {
        self.cluster.get_pid(node)?;
        let request = async { timeout(STATUS_TIMEOUT, self.operator.get_node_status(node)).await };
        self.runtime.block_on(request).ok()?.ok()
    }

    fn summarize_shards(&self) -> Vec<ShardSummary> {
        let map = self.fetch_cluster_map();
        let statuses: BTreeMap<_, _> =
            map.nodes.keys().filter_map(|&node| Some((node, self.fetch_status(node)?))).collect();
        summarize_shards(&map, &statuses)
    }

    pub fn fetch_cluster_map(&self) -> ClusterMap {
        match self.send_control(ControlRequest::GetClusterMap) {
            Ok(Some(ControlResponse::ClusterMap(map))) => *map,
            response => panic!("expected a cluster map, got {response:?}"),
        }
    }

    pub fn send_control(
        &self,
        request: ControlRequest,
    ) -> vatwork_client::Result<Option<ControlResponse>> {
        wait_for_future(&self.runtime, self.operator.send_control(request))
    }

    /// Upgrades each recorder `upgrade_count` times in a row while `inject_fault` runs. Every
    /// request must take effect exactly once.
    pub fn upgrade_during(&mut self, upgrade_count: u32, inject_fault: impl FnOnce(&Self)) {
        let incarnations = self.incarnation + 1..=self.incarnation + upgrade_count;
        self.incarnation += upgrade_count;
        let mut upgrades = JoinSet::new();
        for &Recorder { component, .. } in &self.recorders {
            let (operator, module, incarnations) =
                (self.operator.clone(), Some(self.module), incarnations.clone());
            let upgrade_repeatedly = async move {
                for expected in incarnations {
                    let report = operator.upgrade(
                        component,
                        module,
                        &NoArguments {},
                        UpgradeOptions::default(),
                    );
                    assert_eq!(report.await.unwrap().incarnation, expected);
                }
            };
            upgrades.spawn_on(upgrade_repeatedly, self.runtime.handle());
        }
        inject_fault(self);
        wait_for_future(&self.runtime, upgrades.join_all());
    }

    /// Uploads a module of several chunks that no node has compiled. Later upgrades install it.
    pub fn upload_new_module(&mut self) {
        // An unnamed custom section of 1 MiB.
        let mut wasm = [&read_recorder_module()[..], &[0, 0x80, 0x80, 0x40, 0]].concat();
        wasm.resize(wasm.len() + (1 << 20) - 1, self.incarnation as u8);
        self.module = wait_for_future(&self.runtime, self.operator.upload_module(wasm)).unwrap();
    }

    /// Stops the load and checks every delivery.
    pub fn verify_history(mut self) {
        self.wait_for_progress();
        self.recorders.iter().flat_map(|recorder| &recorder.streams).for_each(Stream::stop_sending);
        for Recorder { root, streams, .. } in std::mem::take(&mut self.recorders) {
            let incarnation = wait_for_future(&self.runtime, verify_deliveries(&root, streams));
            assert_eq!(incarnation, self.incarnation);
        }
        // This also fails if a node has exited by itself.
        self.cluster.wait_until_ready().unwrap();
    }
}

impl Drop for Fixture {
    fn drop(&mut self) {
        if thread::panicking() {
            self.directory.disable_cleanup(true);
            println!("the nodes' logs and stores are kept in {:?}", self.directory.path());
        }
    }
}

#[track_caller]
fn wait_for_future<T>(runtime: &Runtime, future: impl Future<Output = T>) -> T {
    runtime.block_on(async { timeout(TIMEOUT, future).await }).expect("the cluster must answer")
}

fn read_recorder_module() -> Vec<u8> {
    let path = Path::new(BINARY).with_file_name("../components/delivery_recorder.wasm");
    fs::read(path).expect("scripts/build-components must run before the tests")
}
