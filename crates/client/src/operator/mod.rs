//! Administration. Everything here requires an operator token.

mod cluster;
mod cluster_map;
mod contents;
mod deployment;
mod inspection;
mod key_inheritance;
mod lifecycle;
mod references;
mod resumption;
mod rollouts;
mod search;
mod sessions;
mod shards;
mod traces;

use std::{sync::Arc, time::Duration};

pub use cluster::TokenSummary;
pub use cluster_map::{ClusterSurvey, RevocationStatus};
pub use contents::{Cursor, PoisonEvent, QueuePage, QueuedEvent, StatePage, StateRecord};
pub use deployment::{DeploymentIdentity, DeploymentOutcome};
pub use inspection::collect_pages;
pub use lifecycle::{Deployment, EncodedArguments, Placement, SpawnOptions, StartArguments};
pub use resumption::Resumption;
pub use rollouts::ROLLOUT_POLL_INTERVAL;
pub use shards::SHARD_PROPAGATION_TIMEOUT;
pub use traces::TraceRow;
use vatwork_types::SessionId;

use crate::{Client, Reference, SessionOptions, SessionPool, pool::Cache};

/// Elements requested per page of a list.
const PAGE_LIMIT: u32 = 256;
/// The time between attempts while a new version of the cluster map spreads.
const MAP_POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub struct Operator {
    client: Client,
    pool: SessionPool,
    /// The key `None` stands for a session of this operator's own.
    spawners: Arc<Cache<Option<SessionId>, Reference>>,
}

impl Operator {
    pub fn new(client: &Client) -> Self {
        let options = SessionOptions::default();
        let pool = SessionPool::with_options(client, options);
        Self { client: client.clone(), pool, spawners: Arc::new(Cache::new()) }
    }

    pub fn get_client(&self) -> &Client {
        &self.client
    }

    /// The sessions in which this operator calls `Admin` objects.
    pub fn get_pool(&self) -> &SessionPool {
        &self.pool
    }
}
