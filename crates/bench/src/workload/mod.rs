//! What a workload implements.
//!
//! No future needs to be `Send`: each worker is one thread with its own runtime and client.

pub mod clock;
pub mod context;
mod key_sampler;
mod partition;
pub mod payload;
pub mod polling;
pub mod recorder;
mod root;

use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Serialize, de::DeserializeOwned};

pub use crate::{
    options::{KeyDistribution, LoadOptions, SessionPlacement},
    report::timeline::{LatencySummary, Timeline},
    workload::{
        clock::Clock, context::Context, key_sampler::KeySampler, partition::Partition,
        recorder::Recorder, root::Root,
    },
};

/// The part of `--duration` before a scenario starts, which gives the figures to compare it with.
pub const BASELINE_FRACTION: f64 = 0.3;
const MAX_SETUP_CONCURRENCY: usize = 512;

/// A workload's own keys in the JSON report.
pub type Figures = serde_json::Map<String, serde_json::Value>;
pub type Random = rand::rngs::SmallRng;

/// How an attempt at an operation ended. A refusal is not an error, whose backtrace would cost
/// more than a call.
#[derive(Clone, Copy, Debug)]
pub enum Completion {
    Answered {
        /// Index into [`Workload::get_class_names`].
        class: usize,
        /// The number of method deliveries that the operation took.
        message_count: u32,
    },
    /// One message, whose answer the workload has delayed by `wait`. Its latency excludes that.
    AnsweredAfterWait { class: usize, wait: Duration },
    /// The cluster or the client was overloaded, and the attempt had no effect.
    Refused { retry_after: Duration },
    /// The generator had no idle HTTP connection.
    Unsent,
}

#[expect(async_fn_in_trait, reason = "the futures stay on their own thread")]
pub trait Workload: Send + Sync + 'static {
    /// What a worker needs to find the components. It is copied to every generator process.
    type Deployment: Serialize + DeserializeOwned + Send + Sync;
    /// State of the coordinating generator alone.
    type Controller;
    type Worker: Worker;

    fn get_name(&self) -> &'static str;

    /// What `--rate` and the figures "per message" count.
    fn get_unit_name(&self) -> &'static str {
        "message"
    }

    /// Latency is recorded separately for each class of operation.
    fn get_class_names(&self) -> &'static [&'static str];

    /// The mean of [`Completion::message_count`], which converts `--rate` to operations.
    fn get_messages_per_operation(&self) -> f64;

    /// In messages per second.
    fn get_default_rate(&self, scale: f64) -> f64;

    fn get_default_burst_size(&self, _seed: u64) -> u32 {
        1
    }

    async fn deploy(&self, context: &Context) -> Result<(Self::Deployment, Self::Controller)>;

    async fn create_worker(
        &self,
        context: &Context,
        deployment: &Self::Deployment,
    ) -> Result<Self::Worker>;

    /// Starts when the warm-up ends. The load runs until `--duration` has passed and this has
    /// returned.
    async fn run_scenario(
        &self,
        context: &Context,
        deployment: &Self::Deployment,
        controller: &mut Self::Controller,
    ) -> Result<()>;

    /// Records the final observations, after every worker has finished.
    async fn audit(
        &self,
        context: &Context,
        deployment: &Self::Deployment,
        controller: Self::Controller,
        timeline: &Timeline,
    ) -> Result<Figures>;
}

/// One thread's share of the load.
#[expect(async_fn_in_trait, reason = "the futures stay on their own thread")]
pub trait Worker: 'static {
    /// Starts one operation. The futures are first polled in this order, which is the send order. Each checks
    /// the answer and records events; its error is recorded as a wrong answer.
    fn start_operation(
        &mut self,
        random: &mut Random,
    ) -> impl Future<Output = Result<Completion>> + use<Self>;

    /// Called when every operation has completed, or was dropped at the drain timeout.
    async fn finish(self) -> Result<()>;
}

pub fn collect_figures<const N: usize>(entries: [(&str, serde_json::Value); N]) -> Figures {
    entries.into_iter().map(|(key, value)| (key.to_owned(), value)).collect()
}

/// Applies `operation` to each item, with a bounded number in flight, and keeps their order.
pub async fn map_concurrently<T, U, F: Future<Output = Result<U>>>(
    items: impl IntoIterator<Item = T>,
    operation: impl FnMut(T) -> F,
) -> Result<Vec<U>> {
    stream::iter(items).map(operation).buffered(MAX_SETUP_CONCURRENCY).try_collect().await
}
