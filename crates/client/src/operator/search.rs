//! Queries about many components, any of which can move meanwhile.
//!
//! Invariant: only its home lists a component, so a search neither misses nor repeats one that moves. For those that
//! other shards host, the home returns IDs, which are then looked up at their hosts.

use std::collections::{BTreeMap, HashMap};

use futures::{
    Stream, StreamExt, TryStreamExt,
    future::{ready, try_join_all},
    stream::{self, FuturesUnordered},
};
use vatwork_abi::Incarnation;
use vatwork_types::{
    ComponentId, ShardId,
    inspect::{
        ComponentFilter, ComponentPage, ComponentSummary, ExitFilter, Lookup,
        MAX_TARGET_QUERY_LENGTH, Query, Report, TargetState,
    },
};

use super::Operator;
use crate::{Error, Result, hosts::wait_after_redirects};

/// The queries that one lookup has in flight.
const MAX_CONCURRENT_QUERY_COUNT: usize = 256;

/// Divides `elements` into queries for their shards.
fn group_by_shard<E: Clone>(
    elements: impl IntoIterator<Item = (E, ShardId)>,
) -> Vec<(ShardId, Vec<E>)> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    elements
        .into_iter()
        .for_each(|(element, shard)| groups.entry(shard).or_default().push(element));
    let chunks = groups.iter().flat_map(|(shard, group)| {
        group.chunks(MAX_TARGET_QUERY_LENGTH).map(|chunk| (*shard, chunk.to_vec()))
    });
    chunks.collect()
}

impl Operator {
    /// Includes every exit record, of which a shard can have 10,000. [`Self::find_components`] can skip them.
    pub async fn list_components(&self) -> Result<Vec<ComponentSummary>> {
        self.find_components(&ComponentFilter { exits: ExitFilter::All, ..Default::default() })
            .await
    }

    /// Returns them in the order of their IDs.
    pub async fn find_components(&self, filter: &ComponentFilter) -> Result<Vec<ComponentSummary>> {
        let lists = self.list_kernel_shards().await?.into_iter().map(|shard| async move {
            let pages = self.search_shard(shard, filter);
            let add_page = |mut summaries: BTreeMap<_, _>, page: Vec<ComponentSummary>| {
                summaries.extend(page.into_iter().map(|summary| (summary.component, summary)));
                ready(Ok(summaries))
            };
            pages.try_fold(BTreeMap::new(), add_page).await
        });
        Ok(try_join_all(lists).await?.into_iter().flat_map(BTreeMap::into_values).collect())
    }

    /// Yields the components that were spawned in `home`, wherever they run, in pages of which some may be empty. A host
    /// that does not answer delays only its own components, and the end.
    pub fn search_shard<'a>(
        &'a self,
        home: ShardId,
        filter: &'a ComponentFilter,
    ) -> impl Stream<Item = Result<Vec<ComponentSummary>>> + Send + 'a {
        let pages = stream::try_unfold(
            (Some(Vec::new()), Vec::new()),
            move |(cursor, mut moved)| async move {
                let Some(cursor) = cursor else { return Ok(None) };
                let query = Query::HomeSearch { filter: filter.clone(), cursor };
                let ComponentPage { components, moved_components, cursor } =
                    match self.inspect(home, query).await? {
                        Report::HomeSearch(page) => page,
                        report => return Err(Error::from_unexpected_response(report)),
                    };
                moved.extend(moved_components);
                // Waiting for the last page makes the hosts' queries large.
                let due = if cursor.is_none() { std::mem::take(&mut moved) } else { Vec::new() };
                let lookups = self.look_up_components(due, move |host, components| async move {
                    match self
                        .inspect(host, Query::Summaries { components, filter: filter.clone() })
                        .await?
                    {
                        Report::Summaries(lookups) => Ok(lookups),
                        report => Err(Error::from_unexpected_response(report)),
                    }
                });
                let hosted_elsewhere =
                    lookups.map_ok(|page| page.into_iter().map(|(_, summary)| summary).collect());
                Ok(Some((stream::iter([Ok(components)]).chain(hosted_elsewhere), (cursor, moved))))
            },
        );
        pages.try_flatten()
    }

    /// Asks only the homes and hosts of `targets`. The result lacks those that were lost with their shard.
    pub async fn get_target_states(
        &self,
        targets: &[(ComponentId, Incarnation)],
    ) -> Result<HashMap<ComponentId, TargetState>> {
        let targets = targets.iter().map(|target| (*target, target.0.shard)).collect();
        let pages = self.look_up_components(targets, move |shard, targets| async move {
            match self
                .inspect(shard, Query::TargetStates { targets, includes_methods: false })
                .await?
            {
                Report::TargetStates(lookups) => Ok(lookups),
                report => Err(Error::from_unexpected_response(report)),
            }
        });
        let states = pages.try_concat().await?.into_iter();
        Ok(states.map(|((component, _), state)| (component, state)).collect())
    }

    /// Runs `query` for each element in its shard, and again wherever it has moved. Yields the answers as they arrive.
    pub fn look_up_components<
        E: Clone + Send,
        T: Send,
        F: Future<Output = Result<Vec<Lookup<T>>>> + Send,
    >(
        &self,
        elements: Vec<(E, ShardId)>,
        query: impl Fn(ShardId, Vec<E>) -> F + Copy + Send,
    ) -> impl Stream<Item = Result<Vec<(E, T)>>> + Send {
        let run_query = move |((shard, elements), redirect_count): ((_, Vec<E>), u32)| async move {
            wait_after_redirects(redirect_count).await;
            let lookups = query(shard, elements.clone()).await?;
            Result::Ok((elements.into_iter().zip(lookups), redirect_count))
        };
        let queued = Vec::from_iter(group_by_shard(elements).into_iter().map(|group| (group, 0)));
        stream::try_unfold(
            (queued, FuturesUnordered::new()),
            move |(mut queued, mut running)| async move {
                let start = queued.len().saturating_sub(MAX_CONCURRENT_QUERY_COUNT - running.len());
                running.extend(queued.drain(start..).map(run_query));
                let Some((lookups, redirect_count)) = running.try_next().await? else {
                    return Ok(None);
                };
                let (mut answers, mut moved) = (Vec::new(), Vec::new());
                for (element, lookup) in lookups {
                    match lookup {
                        Lookup::Found(answer) => answers.push((element, answer)),
                        Lookup::Absent => {}
                        Lookup::Moved(host) => moved.push((element, host)),
                    }
                }
                queued.extend(
                    group_by_shard(moved).into_iter().map(|group| (group, redirect_count + 1)),
                );
                Ok(Some((answers, (queued, running))))
            },
        )
    }
}
