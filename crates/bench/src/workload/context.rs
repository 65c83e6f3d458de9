//! What the harness gives to a workload.

use std::sync::{
    Arc,
    atomic::{AtomicU32, Ordering},
};

use anyhow::{Context as _, Result};
use parking_lot::Mutex;
use rand::SeedableRng;
use vatwork_abi::ModuleHash;
use vatwork_checker::Actor;
use vatwork_client::{
    Client, ClientConfig, ClientStatistics, Operator, Placement, Session, SessionOptions,
};
use vatwork_types::ShardId;

use crate::{
    HubPlacement,
    run::progress::Progress,
    workload::{
        Clock, KeyDistribution, KeySampler, LoadOptions, Partition, Random, Recorder,
        key_sampler::ZIPF_EXPONENT,
    },
};

const MODULES: &[(&str, &[u8])] = include!(concat!(env!("OUT_DIR"), "/modules.rs"));
/// Workloads number their components below this value.
const FIRST_SESSION_ACTOR: Actor = 1 << 31;

/// What all threads of one generator process have in common.
#[derive(Clone)]
pub(crate) struct Environment {
    pub config: Arc<ClientConfig>,
    pub options: Arc<LoadOptions>,
    pub clock: Clock,
    pub progress: Progress,
    pub worker_count: u32,
}

impl Environment {
    /// Connects a client that runs on the calling thread.
    pub async fn create_context(self, worker_index: u32, recorder: Recorder) -> Result<Context> {
        let Self { config, options, clock, progress, worker_count } = self;
        let client = Client::connect(&config).await?;
        let session_count = Arc::default();
        Ok(Context {
            client,
            options,
            recorder,
            clock,
            worker_index,
            worker_count,
            config,
            progress,
            session_count,
            other_clients: Arc::default(),
            spare_shards: Arc::default(),
        })
    }
}

/// The environment of one worker, or of the controller.
#[derive(Clone)]
pub struct Context {
    pub client: Client,
    pub options: Arc<LoadOptions>,
    pub recorder: Recorder,
    pub clock: Clock,
    /// Unique over all generator processes. The controller's is `worker_count`.
    pub worker_index: u32,
    pub worker_count: u32,
    pub(crate) config: Arc<ClientConfig>,
    pub(crate) progress: Progress,
    /// The shards that a fault will stop. Only the controller knows them.
    pub(crate) spare_shards: Arc<[ShardId]>,
    session_count: Arc<AtomicU32>,
    other_clients: Arc<Mutex<Vec<Client>>>,
}

impl Context {
    /// Returns a number that no other session or component of the run has.
    pub fn allocate_session_actor(&self) -> Actor {
        let session_index = self.session_count.fetch_add(1, Ordering::Relaxed);
        FIRST_SESSION_ACTOR + session_index * (self.worker_count + 1) + self.worker_index
    }

    /// Creates a generator that depends only on the seed and `worker_index`.
    pub fn create_random(&self) -> Random {
        Random::seed_from_u64(self.options.seed ^ u64::from(self.worker_index) << 40)
    }

    /// `key_count` must be at least 1.
    pub fn create_key_sampler(&self, key_count: usize) -> KeySampler {
        let is_zipf = self.options.distribution == KeyDistribution::Zipf;
        self.create_zipf_sampler(if is_zipf { ZIPF_EXPONENT } else { 0.0 }, key_count)
    }

    pub fn create_zipf_sampler(&self, exponent: f64, key_count: usize) -> KeySampler {
        let drift = self.options.drift.map(|interval| (self.clock, interval));
        KeySampler::new(exponent, key_count, drift)
    }

    /// `weights` are the relative frequencies of the targets, each with its shard.
    pub fn create_partition(&self, weights: impl IntoIterator<Item = (ShardId, f64)>) -> Partition {
        match self.options.partition_by_shard {
            true => Partition::new(weights, self.worker_index, self.worker_count),
            false => Partition::new(weights, 0, 1),
        }
    }

    pub fn report_progress(&self, message: impl Into<String>) {
        self.progress.print_line(&message.into());
    }

    /// Names the current instant in the progress output and the plot, and returns its time.
    pub fn add_marker(&self, label: &str) -> u64 {
        self.progress.add_marker(label, false)
    }

    /// A closed loop limits its own calls, so they wait instead of being refused.
    pub fn get_session_options(&self) -> SessionOptions {
        SessionOptions { sheds_load: self.options.concurrency.is_none(), ..Default::default() }
    }

    /// Connects a client that shares no connection or window with `self.client`.
    pub async fn connect_client(&self) -> Result<Client> {
        let client = Client::connect(&self.config).await?;
        self.other_clients.lock().push(client.clone());
        Ok(client)
    }

    pub(crate) fn sum_client_statistics(&self) -> ClientStatistics {
        let mut total = self.client.get_statistics();
        for statistics in self.other_clients.lock().iter().map(Client::get_statistics) {
            total.resend_count += statistics.resend_count;
            total.overload_count += statistics.overload_count;
        }
        total
    }

    pub async fn open_session(&self, shard: ShardId) -> Result<Session> {
        let options = SessionOptions { shard: Some(shard), ..self.get_session_options() };
        Ok(self.client.open_session(options).await?)
    }

    /// The shards that the workload can deploy in.
    pub fn list_shards(&self) -> Vec<ShardId> {
        let topology = self.client.get_topology();
        let is_usable = |shard: &ShardId| {
            !topology.shards[shard].is_dedicated && !self.spare_shards.contains(shard)
        };
        topology.iter_kernel_shards().filter(is_usable).collect()
    }

    /// Keeps the component with `index` out of the spare shards.
    pub fn restrict_placement(&self, placement: Placement, index: u32) -> Placement {
        if self.spare_shards.is_empty() || !matches!(placement, Placement::Any) {
            return placement;
        }
        let shards = self.list_shards();
        Placement::Shard(shards[index as usize % shards.len()].0)
    }

    /// Adds the dedicated shard named `name`, if `placement` needs one.
    pub async fn choose_hub_placement(
        &self,
        placement: HubPlacement,
        name: &str,
    ) -> Result<Placement> {
        match placement {
            HubPlacement::Any => return Ok(Placement::Any),
            HubPlacement::Shard(shard) => return Ok(Placement::Shard(shard)),
            HubPlacement::Dedicated => {}
        }
        let shard = Operator::new(&self.client).add_shard(name, true).await?;
        self.client.refresh_topology().await?;
        Ok(Placement::Shard(shard.0))
    }

    /// Uploads the embedded module whose file stem is `name`.
    pub async fn upload_module(&self, name: &str) -> Result<ModuleHash> {
        let module = MODULES.iter().find(|(module_name, _)| *module_name == name);
        let (_, wasm) = module.with_context(|| format!("module={name} is not embedded"))?;
        Ok(Operator::new(&self.client).upload_module(*wasm).await?)
    }
}
