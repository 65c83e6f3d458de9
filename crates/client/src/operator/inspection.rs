//! Read-only queries to shards.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use vatwork_abi::{Incarnation, LocalName};
use vatwork_types::{
    ComponentId, ShardId,
    inspect::{
        ComponentDetails, DeadLetter, DeadLetterDetails, DecidedPromise, LogRecord, Query, Report,
        ShardStatistics, UpgradeProgress, WatcherSummary,
    },
    request::{Response, ShardRequest},
};

use super::{Operator, PAGE_LIMIT};
use crate::{Error, Result};

impl Operator {
    /// If `query` concerns a component that `shard` does not host, its host answers.
    pub async fn inspect(&self, shard: ShardId, query: Query) -> Result<Report> {
        match self.client.send_to_host(shard, ShardRequest::Inspect(query)).await? {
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

    pub async fn get_dead_letter(
        &self,
        component: ComponentId,
        sequence: u64,
    ) -> Result<DeadLetterDetails> {
        match self.inspect(component.shard, Query::DeadLetter { component, sequence }).await? {
            Report::DeadLetter(details) => Ok(*details),
            report => Err(Error::from_unexpected_response(report)),
        }
    }

    /// Returns one page of the promises that the component decides.
    pub async fn list_decided_promises(
        &self,
        component: ComponentId,
        after: Option<LocalName>,
    ) -> Result<Vec<DecidedPromise>> {
        // These rows are small, and a hub has hundreds of thousands.
        let query = Query::DecidedPromises { component, after, limit: 4 * PAGE_LIMIT };
        match self.inspect(component.shard, query).await? {
            Report::DecidedPromises(promises) => Ok(promises),
            report => Err(Error::from_unexpected_response(report)),
        }
    }

    /// Returns one page of the component's watchers and timers.
    pub async fn list_watchers(
        &self,
        component: ComponentId,
        after: Option<LocalName>,
    ) -> Result<Vec<WatcherSummary>> {
        let query = Query::Watchers { component, after, limit: PAGE_LIMIT };
        match self.inspect(component.shard, query).await? {
            Report::Watchers(watchers) => Ok(watchers),
            report => Err(Error::from_unexpected_response(report)),
        }
    }

    /// Returns the shard's latest upgrade attempts, and those still being swept.
    pub async fn list_upgrades(&self, shard: ShardId) -> Result<Vec<UpgradeProgress>> {
        match self.inspect(shard, Query::Upgrades).await? {
            Report::Upgrades(upgrades) => Ok(upgrades),
            report => Err(Error::from_unexpected_response(report)),
        }
    }

    /// Counts the transient objects of `owner`'s `incarnation` that each component or session
    /// holds, by the holder's ID.
    pub async fn count_transient_references(
        &self,
        owner: ComponentId,
        incarnation: Incarnation,
    ) -> Result<BTreeMap<String, u64>> {
        let shards = self.list_kernel_shards().await?;
        let counts =
            shards.into_iter().map(|shard| self.count_shard_references(shard, owner, incarnation));
        Ok(try_join_all(counts).await?.into_iter().flatten().collect())
    }

    async fn count_shard_references(
        &self,
        shard: ShardId,
        owner: ComponentId,
        incarnation: Incarnation,
    ) -> Result<BTreeMap<String, u64>> {
        let (mut counts, mut cursor) = (BTreeMap::new(), None);
        loop {
            let page = match self
                .inspect(shard, Query::TransientHolders { owner, incarnation, cursor })
                .await?
            {
                Report::TransientHolders(page) => page,
                report => return Err(Error::from_unexpected_response(report)),
            };
            for (holder, count) in page.reference_counts {
                *counts.entry(holder).or_default() += count;
            }
            cursor = page.cursor;
            if cursor.is_none() {
                return Ok(counts);
            }
        }
    }
}

/// Collects up to `limit` elements of a paged list. `fetch_page` receives the last element so far.
pub async fn collect_pages<T, F: Future<Output = Result<Vec<T>>>>(
    limit: usize,
    mut fetch_page: impl FnMut(Option<&T>) -> F,
) -> Result<Vec<T>> {
    let mut elements = Vec::new();
    while elements.len() < limit {
        let page = fetch_page(elements.last()).await?;
        if page.is_empty() {
            break;
        }
        elements.extend(page);
    }
    elements.truncate(limit);
    Ok(elements)
}
