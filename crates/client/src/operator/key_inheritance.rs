//! Gives a name's next component the idempotency keys of its predecessor, so that a repeat of a call
//! to that one does not run on it.

use vatwork_api::{ClientRequest, Topology};
use vatwork_types::{
    ComponentId, ShardId,
    inspect::{Query, Report},
    keys::{KeyHash, KeyInheritance, KeyPage},
    request::{RequestBody, RequestError, ShardRequest},
};

use super::Operator;
use crate::{Error, Result};

impl Operator {
    /// The default shard of a deployment: the last host of a `predecessor` that has idempotency keys, since a
    /// successor there needs no copy of them, or else a random one that has a majority, if any does. It avoids
    /// draining shards.
    pub async fn choose_shard(&self, predecessor: Option<ComponentId>) -> Result<ShardId> {
        let (map, topology) = (self.get_cluster_map().await?, self.client.get_topology());
        if let Some(predecessor) = predecessor
            && let Some(page) = self.read_key_page(predecessor, None).await?
            && !page.keys.is_empty()
            && let host = self.client.find_host(predecessor).await?
            && !map.placement.draining_shards.contains(&host)
        {
            return Ok(host);
        }
        let mut available = Topology::clone(&topology);
        available.shards.retain(|shard, _| {
            map.shards.get(shard).is_some_and(|placement| map.has_quorum(placement))
                && !map.placement.draining_shards.contains(shard)
        });
        Ok(available.choose_shard().or_else(|_| topology.choose_shard())?)
    }

    /// Prepares the spawn with `spawn_key` in `shard`. `predecessor` must have ended.
    pub(super) async fn inherit_keys(
        &self,
        predecessor: ComponentId,
        shard: ShardId,
        spawn_key: &str,
    ) -> Result<()> {
        // The spawn reports an unknown shard.
        if !self.has_shard(shard).await? {
            return Ok(());
        }
        let mut after = None;
        while let Some(mut page) = self.read_key_page(predecessor, after).await? {
            if after.is_none() && shard == self.client.find_host(predecessor).await? {
                page.keys.clear();
            }
            after = self.send_key_page(shard, spawn_key, page).await?;
            if after.is_none() {
                return self.inherit_lost_keys(predecessor, shard, spawn_key).await;
            }
        }
        Ok(())
    }

    /// The keys of a `predecessor` that was lost are in the replacement of a former host, which its home need not
    /// know. So this asks every shard.
    async fn inherit_lost_keys(
        &self,
        predecessor: ComponentId,
        shard: ShardId,
        spawn_key: &str,
    ) -> Result<()> {
        if self.read_lost_key_page(predecessor.shard, predecessor, None).await?.is_none() {
            return Ok(());
        }
        let shards = self.get_cluster_map().await?.shards.into_keys();
        for source in shards.filter(|source| *source != ShardId::CONTROL) {
            let mut after = None;
            // A shard that lacks the predecessor's inherited scope reports another one, which has no keys.
            while let Some(page) = self.read_lost_key_page(source, predecessor, after).await?
                && !page.keys.is_empty()
            {
                after = self.send_key_page(shard, spawn_key, page).await?;
            }
        }
        Ok(())
    }

    /// Returns the hash of the last key of `page`.
    async fn send_key_page(
        &self,
        shard: ShardId,
        spawn_key: &str,
        page: KeyPage,
    ) -> Result<Option<KeyHash>> {
        let last_hash = page.keys.last().map(|record| record.hash);
        let inheritance = Box::new(KeyInheritance { spawn_key: spawn_key.to_owned(), page });
        let body = RequestBody::Shard(shard, ShardRequest::InheritKeys(inheritance));
        self.client.send_request(ClientRequest::Routed(body)).await?;
        Ok(last_hash)
    }

    async fn read_lost_key_page(
        &self,
        shard: ShardId,
        component: ComponentId,
        after: Option<KeyHash>,
    ) -> Result<Option<KeyPage>> {
        match self.inspect(shard, Query::LostKeys { component, after }).await? {
            Report::LostKeys(page) => Ok(page),
            report => Err(Error::from_unexpected_response(report)),
        }
    }

    /// `None` if the shard of `component` does not exist, which `bind_name` allows.
    async fn read_key_page(
        &self,
        component: ComponentId,
        after: Option<KeyHash>,
    ) -> Result<Option<KeyPage>> {
        match self.inspect(component.shard, Query::UsedKeys { component, after }).await {
            Ok(Report::UsedKeys(page)) => Ok(Some(page)),
            Ok(report) => Err(Error::from_unexpected_response(report)),
            Err(Error::Refused(RequestError::NotFound { .. })) => Ok(None),
            Err(error) => Err(error),
        }
    }
}
