//! A client for a Vatwork cluster.
//!
//! ```no_run
//! use serde_json::json;
//! use vatwork_client::{Client, ClientConfig, SessionPool};
//!
//! # async fn run_example() -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::connect(&ClientConfig::load("client.toml".as_ref())?).await?;
//! let counter = SessionPool::new(&client).get_named_root("counter").await?;
//! let total: u64 = counter.call("increment", &json!({"amount": 2})).await?;
//! # Ok(())
//! # }
//! ```
//!
//! A call is submitted when it is made, not when its result is awaited. It is resent, in order and
//! through any reachable node, until the cluster answers, and takes effect exactly once. Under
//! overload it can instead fail with [`Error::Overloaded`], and then has no effect.

mod chains;
mod client;
mod deferred_releases;
mod discovery;
mod dispatch;
mod driver;
mod error;
mod followed_root;
mod grpc;
mod hosts;
mod maintenance;
mod moved_names;
mod name_table;
mod numbering;
mod operator;
mod pending;
mod pool;
mod reference;
mod reply;
mod session;
mod streams;
mod takeover;
pub mod transport;
mod unread_refusals;
mod window;

pub use client::{
    Client, FIRST_KERNEL_SHARD, generate_key, generate_single_use_key, generate_trace,
    get_unix_time_us,
};
pub use dispatch::ClientStatistics;
pub use error::{Error, Result};
pub use followed_root::FollowedRoot;
pub use operator::{
    ClusterSurvey, Cursor, Deployment, DeploymentIdentity, DeploymentOutcome, EncodedArguments,
    Operator, Placement, PoisonEvent, QueuePage, QueuedEvent, ROLLOUT_POLL_INTERVAL, Resumption,
    RevocationStatus, SHARD_PROPAGATION_TIMEOUT, SpawnOptions, StartArguments, StatePage,
    StateRecord, TokenSummary, TraceRow, collect_pages,
};
pub use pending::Pending;
pub use pool::SessionPool;
pub use reference::{NoArguments, Reference};
pub use session::{Cleanup, Session, SessionOptions};
pub use streams::{StreamError, StreamEvent, StreamMember, StreamOptions, StreamPage, StreamStart};
pub use vatwork_api::{ClientConfig, ConfigError, ShardRoute, Topology};
// The types that an application must name, so that it needs no other Vatwork crate.
pub use vatwork_abi::{
    ModuleHash, Reason, Upgrade,
    services::{MoveArguments, MoveReport, ServiceError, UpgradeOptions, UpgradeReport},
};
pub use vatwork_types::{
    self as types, ComponentId, SessionId, ShardId,
    cluster_map::Grant,
    overload::{Cause, Overload},
    request::RequestError,
    session::{Capability, CommandId},
};

/// Compiles the examples in the manual.
#[cfg(doctest)]
#[doc = include_str!("../../../docs/client.md")]
struct Manual;
