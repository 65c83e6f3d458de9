//! Adding shards.

use std::time::Duration;

use vatwork_types::{
    ShardId,
    control::{ControlRequest, ControlResponse},
};

use super::{MAP_POLL_INTERVAL, Operator};
use crate::{Error, Result};

/// How long [`Operator::add_shard`] waits for the nodes to learn of the shard.
pub const SHARD_PROPAGATION_TIMEOUT: Duration = Duration::from_secs(5);

impl Operator {
    /// Creates one shard for each distinct `key`, and waits until components can spawn into it.
    pub async fn add_shard(&self, key: &str, is_dedicated: bool) -> Result<ShardId> {
        let shard = self.create_shard(key, is_dedicated).await?;
        self.wait_for_shard_propagation(shard, SHARD_PROPAGATION_TIMEOUT).await?;
        Ok(shard)
    }

    /// The first step of [`Self::add_shard`]. It returns once this client can use the shard.
    pub async fn create_shard(&self, key: &str, is_dedicated: bool) -> Result<ShardId> {
        let request = ControlRequest::AddShard { key: key.to_owned(), is_dedicated };
        let shard = match self.send_control(request).await? {
            Some(ControlResponse::Shard(shard)) => shard,
            response => return Err(Error::from_unexpected_response(response)),
        };
        // Requests go to the shard's replicas only once the topology lists them. Any other node
        // might not know the shard yet.
        let mut poll_interval = tokio::time::interval(MAP_POLL_INTERVAL);
        while !self.client.get_topology().shards.contains_key(&shard) {
            poll_interval.tick().await;
            self.client.refresh_topology().await?;
        }
        Ok(shard)
    }

    /// Waits until each reachable node knows that `shard` has formed. Until then, the node's
    /// kernels refuse to spawn into it. A node that still lags after `timeout` is not an error.
    pub async fn wait_for_shard_propagation(
        &self,
        shard: ShardId,
        timeout: Duration,
    ) -> Result<()> {
        let propagation = async {
            let mut map = self.get_cluster_map().await?;
            while map.shards.get(&shard).is_none_or(|placement| placement.is_forming()) {
                tokio::time::sleep(MAP_POLL_INTERVAL).await;
                map = self.get_cluster_map().await?;
            }
            self.wait_for_map_propagation(&map, timeout).await;
            Ok(())
        };
        tokio::time::timeout(timeout, propagation).await.unwrap_or(Ok(()))
    }
}
