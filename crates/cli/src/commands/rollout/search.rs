//! Finds a rollout's targets. A shard that does not answer delays only the rollout's completion.

use std::{
    collections::{BTreeSet, HashSet},
    pin::pin,
    time::Duration,
};

use anyhow::{Result, ensure};
use futures::{TryStreamExt, future::try_join_all};
use vatwork_abi::ModuleHash;
use vatwork_types::{
    ShardId,
    inspect::{ComponentFilter, ComponentSummary},
    rollout::{MAX_BATCH_SIZE, PendingSearch, Rollout, RolloutRequest, Target, TargetStatus},
};

use super::cluster::Cluster;
use crate::output::format_list;

/// Planning waits this long for each page. It covers a failover.
pub const PLANNING_TIMEOUT: Duration = Duration::from_secs(5);

pub struct SearchResult {
    pub summaries: Vec<ComponentSummary>,
    /// `summaries` has nothing of these.
    pub silent_shards: BTreeSet<ShardId>,
}

impl SearchResult {
    /// The components that do not run `module` yet.
    pub fn list_targets(&self, module: ModuleHash) -> Vec<Target> {
        let summaries = self.summaries.iter().filter(|summary| summary.module != module);
        let create_target = |summary: &ComponentSummary| Target {
            component: summary.component,
            previous_incarnation: summary.incarnation,
            previous_module: summary.module,
            module,
        };
        summaries.map(create_target).collect()
    }
}

pub fn describe_silent_shards(shards: &BTreeSet<ShardId>) -> String {
    let shards = format_list(shards.iter().map(ShardId::to_string));
    format!("shards=[{shards}] did not answer, and may hold further targets")
}

pub fn require_all_shards(silent_shards: &BTreeSet<ShardId>) -> Result<()> {
    ensure!(
        silent_shards.is_empty(),
        "{}; see `vatwork cluster status`",
        describe_silent_shards(silent_shards)
    );
    Ok(())
}

impl Cluster<'_> {
    pub async fn search_shards(
        self,
        shards: impl IntoIterator<Item = ShardId>,
        filter: &ComponentFilter,
        page_timeout: Duration,
    ) -> Result<SearchResult> {
        let searches = shards.into_iter().map(async |shard| {
            let (mut pages, mut summaries) =
                (pin!(self.operator.search_shard(shard, filter)), Vec::new());
            while let Ok(page) = tokio::time::timeout(page_timeout, pages.try_next()).await {
                let Some(page) = page? else { return Ok((shard, Some(summaries))) };
                summaries.extend(page);
            }
            anyhow::Ok((shard, None))
        });
        let mut result = SearchResult { summaries: Vec::new(), silent_shards: BTreeSet::new() };
        for (shard, summaries) in try_join_all(searches).await? {
            result.silent_shards.extend(summaries.is_none().then_some(shard));
            result.summaries.extend(summaries.into_iter().flatten());
        }
        Ok(result)
    }

    /// Adds one batch of targets from the shards of `search`, or fails if none of them answers. `targets` are all of
    /// the rollout's.
    pub async fn continue_search(
        self,
        rollout: &Rollout,
        search: &PendingSearch,
        targets: &[TargetStatus],
    ) -> Result<Rollout> {
        let known_components: HashSet<_> =
            targets.iter().map(|status| status.target.component).collect();
        let timeout = Duration::from_secs(self.connection.timeout);
        let searches = search.shards.iter().map(|&shard| {
            Box::pin(async move {
                let result = self.search_shards([shard], &search.filter, timeout).await?;
                require_all_shards(&result.silent_shards).map(|()| (shard, result))
            })
        });
        let ((shard, result), _) = futures::future::select_ok(searches).await?;
        let mut found_targets = result.list_targets(search.module);
        found_targets.retain(|target| !known_components.contains(&target.component));
        let is_last = found_targets.len() <= MAX_BATCH_SIZE as usize;
        found_targets.truncate(MAX_BATCH_SIZE as usize);
        self.exclude_newer_upgrades(rollout, &mut found_targets).await?;
        let (first_index, targets) = (rollout.plan.target_count, found_targets);
        self.request_rollout(RolloutRequest::AddFoundTargets {
            rollout: rollout.id,
            shard,
            first_index,
            targets,
            is_last,
        })
        .await
    }

    /// Makes the rollout skip each of `targets` that has been upgraded since its creation, as it would have if it had
    /// found them then.
    async fn exclude_newer_upgrades(self, rollout: &Rollout, targets: &mut [Target]) -> Result<()> {
        let incarnations =
            targets.iter().map(|target| (target.component, target.previous_incarnation));
        let states = self.query_incarnations(incarnations.collect()).await?;
        for target in targets.iter_mut().filter(|target| target.previous_incarnation > 1) {
            let start = states.get(&target.component).and_then(|state| state.start.as_ref());
            if start.is_some_and(|record| record.unix_time_us > rollout.creation_unix_time_us) {
                target.previous_incarnation -= 1;
            }
        }
        Ok(())
    }
}
