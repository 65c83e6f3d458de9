//! The settings of a run. Each field is a flag of `vatwork bench`.

use std::{ops::RangeInclusive, path::PathBuf, str::FromStr, time::Duration};

use clap::{Args, Command, FromArgMatches, ValueEnum, value_parser};
use serde::{Deserialize, Serialize};

use crate::{FaultOptions, Ramp, workload::payload::PAYLOAD_BYTES};

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum KeyDistribution {
    /// Zipf with exponent 0.99
    Zipf,
    Uniform,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum SessionPlacement {
    /// A session in each target's own shard: one commit per call
    TargetShard,
    /// A session in a random shard: three commits per call, unless it is the target's
    AnyShard,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Interface {
    /// The streaming client, connected to each shard's leader
    Grpc,
    /// One HTTP/1.1 request per call, to each node in turn
    Http,
    /// HTTP with an idempotency key on each call, so that it can be repeated after a fault
    HttpKeyed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum RefusalPolicy {
    /// Repeat the call until it is accepted. The refusals count as its latency
    Retry,
    /// Count the call as dropped. It has no latency
    Drop,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum HubPlacement {
    #[default]
    Any,
    Dedicated,
    /// An ordinary shard, so that runs can be compared with the hub on the same machine.
    #[serde(untagged)]
    Shard(u32),
}

impl FromStr for HubPlacement {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "any" => Ok(Self::Any),
            "dedicated" => Ok(Self::Dedicated),
            _ => text.parse().map(Self::Shard).or(Err("expected any, dedicated or a shard number")),
        }
    }
}

/// The shape of the load. Every generator process uses the coordinator's.
#[derive(Clone, Debug, Args, Serialize, Deserialize)]
#[command(next_help_heading = "Load")]
pub struct LoadOptions {
    /// Multiplies the number of components, references and promises, and the default rate
    #[arg(long, default_value = "1", value_parser = |text: &str| parse_number(text, 0.001..=100.0))]
    pub scale: f64,
    /// Messages per second, or trades in `lifecycle`, over all generators [default: set by the
    /// workload and the scale]
    #[arg(long, value_parser = parse_rate)]
    pub rate: Option<f64>,
    /// Find peak throughput: keep this many calls in flight, instead of sending at a rate
    #[arg(long, value_name = "CALLS", conflicts_with = "rate")]
    #[arg(value_parser = value_parser!(u32).range(1..=1_000_000))]
    pub concurrency: Option<u32>,
    /// Length of the measured period. It is extended until the workload's upgrades have finished
    #[arg(long, value_name = "SECONDS", default_value = "20")]
    #[arg(value_parser = |text: &str| parse_seconds(text, 0.1))]
    pub duration: Duration,
    /// Length of the load before the measured period
    #[arg(long, value_name = "SECONDS", default_value = "2")]
    #[arg(value_parser = |text: &str| parse_seconds(text, 0.0))]
    pub warmup: Duration,
    #[command(flatten)]
    pub ramp: Ramp,
    #[command(flatten)]
    pub settling: crate::Settling,
    /// Seed of the keys, payloads, send times and faults [default: random]
    #[arg(long, default_value_t = rand::random::<u32>().into(), hide_default_value = true)]
    pub seed: u64,
    /// How calls choose their target
    #[arg(long, default_value = "zipf")]
    pub distribution: KeyDistribution,
    /// Give every rank of the distribution to other keys at this interval
    #[arg(long, value_name = "SECONDS", conflicts_with = "partition_by_shard")]
    #[arg(value_parser = |text: &str| parse_seconds(text, 0.1))]
    pub drift: Option<Duration>,
    /// Make this many calls due at once, and wait accordingly longer in between [default: 1, or by the
    /// seed in `lifecycle`]
    #[arg(long = "burst", value_name = "CALLS", conflicts_with = "concurrency")]
    #[arg(value_parser = value_parser!(u32).range(1..=100_000))]
    pub burst_size: Option<u32>,
    /// Where the streaming client opens its sessions
    #[arg(long, default_value = "target-shard")]
    pub sessions: SessionPlacement,
    /// Give each thread the calls to a few shards, so that a node has about one client connection
    // This saves most client packets on a large cluster. It is off because independent clients are
    // the harder case; use it to model one front end. See `journal/design/headroom.md`.
    #[arg(long)]
    pub partition_by_shard: bool,
    /// The API through which the calls are made
    #[arg(long, default_value = "grpc")]
    pub interface: Interface,
    /// HTTP connections over all generators [default: the concurrency, or 1024]
    #[arg(long = "connections", value_name = "COUNT")]
    #[arg(value_parser = value_parser!(u32).range(1..=1_000_000))]
    pub connection_count: Option<u32>,
    /// What happens to a call that is refused for overload
    #[arg(long, default_value = "retry")]
    pub on_refusal: RefusalPolicy,
    /// Size of the text in each call, except those of `settlement`
    #[arg(long, value_name = "BYTES", default_value_t = PAYLOAD_BYTES)]
    #[arg(value_parser = value_parser!(u32).range(0..=1_000_000))]
    pub payload_bytes: u32,
    /// Worker threads in each generator process [default: set by the load and the core count]
    #[arg(long = "threads", value_name = "COUNT", value_parser = value_parser!(u32).range(1..=256))]
    pub thread_count: Option<u32>,
}

#[derive(Clone, Debug, Args)]
pub struct RunOptions {
    /// Size of the local cluster that the run starts
    #[arg(long = "nodes", value_name = "COUNT", default_value = "3", conflicts_with = "config")]
    #[arg(value_parser = value_parser!(u32).range(1..=1000))]
    pub node_count: u32,
    /// Shards of the local cluster [default: set by the node count]
    #[arg(long = "shards", value_name = "COUNT", conflicts_with = "config")]
    pub shard_count: Option<u32>,
    /// Parent of the run's temporary directory, which holds the local cluster and the history
    #[arg(long = "data-dir", value_name = "DIRECTORY")]
    pub data_directory: Option<PathBuf>,
    /// Drive the existing cluster that this client configuration describes
    #[arg(long, value_name = "FILE", conflicts_with = "faults")]
    pub config: Option<PathBuf>,
    /// Number of generator processes, this one included
    #[arg(long = "generators", value_name = "COUNT", default_value = "1", requires = "listen")]
    #[arg(value_parser = value_parser!(u32).range(1..=256))]
    pub generator_count: u32,
    /// Address at which this process waits for the other generators
    #[arg(long, value_name = "HOST:PORT", requires_all = ["config", "generator_count"])]
    pub listen: Option<String>,
    /// Generate load for the process that listens at this address, with its load options
    #[arg(long, value_name = "HOST:PORT", requires = "config")]
    #[arg(conflicts_with_all = ["listen", "history", "report"])]
    pub join: Option<String>,
    /// Save the history, for `vatwork check`
    #[arg(long, value_name = "FILE")]
    pub history: Option<PathBuf>,
    /// Draw latency over time as an SVG file
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
    /// Flags of `vatwork node run` for every node of the local cluster
    #[arg(last = true, value_name = "NODE_FLAGS", conflicts_with = "config")]
    pub node_arguments: Vec<String>,
    #[command(flatten)]
    pub load: LoadOptions,
    #[command(flatten)]
    pub fault_options: FaultOptions,
}

/// The options of a command line without flags.
impl Default for RunOptions {
    fn default() -> Self {
        let matches = Self::augment_args(Command::new("bench")).get_matches_from(["bench"]);
        Self::from_arg_matches(&matches).expect("every required option has a default")
    }
}

pub(crate) fn parse_number(text: &str, range: RangeInclusive<f64>) -> Result<f64, String> {
    let number = text.parse().ok().filter(|number| range.contains(number));
    number.ok_or_else(|| format!("expected a number from {} to {}", range.start(), range.end()))
}

pub(crate) fn parse_rate(text: &str) -> Result<f64, String> {
    parse_number(text, 1.0..=1e8)
}

pub(crate) fn parse_seconds(text: &str, minimum: f64) -> Result<Duration, String> {
    parse_number(text, minimum..=86_400.0).map(Duration::from_secs_f64)
}
