//! What the harness gives to a workload.

use std::sync::{
    Arc,
    atomic::{AtomicU32, Ordering},
};

use anyhow::{Context as _, Result};
use rand::{Rng, SeedableRng};
use rand_distr::weighted::WeightedAliasIndex;
use vatwork_abi::ModuleHash;
use vatwork_checker::Actor;
use vatwork_client::{Client, ClientConfig, Operator, Session, SessionOptions};
use vatwork_types::ShardId;

use crate::{
    run::progress::Progress,
    workload::{Clock, KeyDistribution, LoadOptions, Partition, Random, Recorder},
};

const MODULES: &[(&str, &[u8])] = include!(concat!(env!("OUT_DIR"), "/modules.rs"));
const ZIPF_EXPONENT: f64 = 0.99;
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
    session_count: Arc<AtomicU32>,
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
        KeySampler::new(self.options.distribution, key_count)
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

    pub async fn open_session(&self, shard: ShardId) -> Result<Session> {
        let options = SessionOptions { shard: Some(shard), ..self.get_session_options() };
        Ok(self.client.open_session(options).await?)
    }

    /// Uploads the embedded module whose file stem is `name`.
    pub async fn upload_module(&self, name: &str) -> Result<ModuleHash> {
        let module = MODULES.iter().find(|(module_name, _)| *module_name == name);
        let (_, wasm) = module.with_context(|| format!("module={name} is not embedded"))?;
        Ok(Operator::new(&self.client).upload_module(*wasm).await?)
    }
}

/// Chooses keys in constant time. Under Zipf, index 0 is the most frequent.
#[derive(Clone)]
pub struct KeySampler {
    weights: Vec<f64>,
    indexes: WeightedAliasIndex<f64>,
}

impl KeySampler {
    fn new(distribution: KeyDistribution, key_count: usize) -> Self {
        let exponent = if distribution == KeyDistribution::Zipf { ZIPF_EXPONENT } else { 0.0 };
        let weights: Vec<_> = (1..=key_count).map(|rank| (rank as f64).powf(-exponent)).collect();
        let indexes =
            WeightedAliasIndex::new(weights.clone()).expect("key_count must be at least 1");
        Self { weights, indexes }
    }

    /// The probability of each key.
    pub fn iter_probabilities(&self) -> impl Iterator<Item = f64> {
        let total: f64 = self.weights.iter().sum();
        self.weights.iter().map(move |weight| weight / total)
    }

    pub fn sample_index(&self, random: &mut Random) -> usize {
        random.sample(&self.indexes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_key_has_the_share_that_its_distribution_predicts() {
        // The sum of rank^-0.99 over 6,000 ranks is 9.666.
        for (distribution, expected) in
            [(KeyDistribution::Zipf, 1.0 / 9.666), (KeyDistribution::Uniform, 1.0 / 6000.0)]
        {
            let sampler = KeySampler::new(distribution, 6000);
            let mut random = Random::seed_from_u64(1);
            let count = (0..100_000).filter(|_| sampler.sample_index(&mut random) == 0).count();
            assert!((count as f64 / 1e5 - expected).abs() < 0.004, "count={count}");
        }
    }
}
