//! Read-only queries to shards.

use futures::future::try_join_all;
use vatwork_api::ClientRequest;
use vatwork_types::{
    ComponentId, ShardId,
    inspect::{
        ComponentDetails, ComponentSummary, DeadLetter, LogRecord, Query, Report, ShardStatistics,
    },
    request::{RequestBody, Response, ShardRequest},
};

use super::{Operator, PAGE_LIMIT};
use crate::{Error, Result};

impl Operator {
    pub async fn inspect(&self, shard: ShardId, query: Query) -> Result<Report> {
        let body = RequestBody::Shard(shard, ShardRequest::Inspect(query));
        match self.client.send_request(ClientRequest::Routed(body)).await? {
            Response::Report(report) => Ok(*report),
            response => Err(Error::from_unexpected_response(response)),
        }
    }

    pub async fn get_shard_statistics(&self, shard: ShardId) -> Result<ShardStatistics> {
        match self.inspect(shard, Query::Statistics).await? {
            Report::Statistics(statistics) => Ok(statistics),
            report => Err(Error::from_unexpected_response(report)),
        }
    }

    pub async fn get_component(&self, component: ComponentId) -> Result<ComponentDetails> {
        match self.inspect(component.shard, Query::Component { component }).await? {
            Report::Component(details) => Ok(*details),
            report => Err(Error::from_unexpected_response(report)),
        }
    }

    pub async fn list_components(&self) -> Result<Vec<ComponentSummary>> {
        let shards: Vec<_> = self.client.refresh_topology().await?.iter_kernel_shards().collect();
        let lists = shards.into_iter().map(|shard| self.list_shard_components(shard));
        Ok(try_join_all(lists).await?.concat())
    }

    async fn list_shard_components(&self, shard: ShardId) -> Result<Vec<ComponentSummary>> {
        let mut summaries = Vec::<ComponentSummary>::new();
        loop {
            let after = summaries.last().map(|summary| summary.component);
            match self.inspect(shard, Query::Components { after, limit: PAGE_LIMIT }).await? {
                Report::Components(page) if page.is_empty() => return Ok(summaries),
                Report::Components(page) => summaries.extend(page),
                report => return Err(Error::from_unexpected_response(report)),
            }
        }
    }

    /// Returns one page of the component's log, oldest first.
    pub async fn list_logs(
        &self,
        component: ComponentId,
        after: Option<u64>,
    ) -> Result<Vec<LogRecord>> {
        let query = Query::Logs { component, after, limit: PAGE_LIMIT };
        match self.inspect(component.shard, query).await? {
            Report::Logs(records) => Ok(records),
            report => Err(Error::from_unexpected_response(report)),
        }
    }

    /// Returns one page of the component's dead letters, oldest first.
    pub async fn list_dead_letters(
        &self,
        component: ComponentId,
        after: Option<u64>,
    ) -> Result<Vec<DeadLetter>> {
        let query = Query::DeadLetters { component, after, limit: PAGE_LIMIT };
        match self.inspect(component.shard, query).await? {
            Report::DeadLetters(letters) => Ok(letters),
            report => Err(Error::from_unexpected_response(report)),
        }
    }
}
