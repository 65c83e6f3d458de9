//! Finds the targets of a release or a rollback. A silent shard withholds only its own.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    pin::pin,
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use vatwork_abi::{Incarnation, ModuleHash};
use vatwork_client::{Error, Result};
use vatwork_types::{
    ComponentId, ShardId,
    inspect::{ComponentFilter, ComponentSummary, Query, Report, TargetState},
    rollout::{
        MAX_BATCH_SIZE, Rollout, RolloutPlan, RolloutState, TagMove, Target, TargetOutcome,
        TargetStatus,
    },
};

use crate::{
    earlier_canaries::list_earlier_canaries,
    shards::Shards,
    tag_history::TagHistory,
    upgrade::{find_upgrade, get_new_incarnation, is_upgraded_by},
};

const TAG_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// One in this many active components counts as one of the busiest.
const BUSIEST_DIVISOR: usize = 10;

pub struct Search<'a> {
    pub shards: &'a Shards,
    pub rollout: &'a Rollout,
    /// The shards to search.
    pub scope: BTreeSet<ShardId>,
    /// A dry run cancels nothing.
    pub is_dry_run: bool,
}

#[derive(Default)]
pub struct SearchResult {
    /// In the order in which to upgrade them.
    pub targets: Vec<TargetStatus>,
    /// These may hold further targets.
    pub silent_shards: BTreeSet<ShardId>,
    /// Whether any component matches the selector, even if it runs the module already.
    has_match: bool,
}

impl SearchResult {
    /// An error if nothing can match the selector of `plan`. A tag is moved even so.
    pub fn describe_empty_selection(&self, plan: &RolloutPlan) -> Option<String> {
        (plan.module.is_some()
            && plan.tag.is_none()
            && !self.has_match
            && self.silent_shards.is_empty())
        .then(|| format!("no live component has {}; see `vatwork list`", plan.describe_selector()))
    }
}

/// The incarnations on its source's module that a rollback restores, whichever upgrade has begun them.
enum RestorationScope {
    /// The rollback has moved the tag back.
    All,
    /// Those that the rollback that moved the tag back has found. Any other belongs to a later upgrade.
    Incarnations(HashSet<(ComponentId, Incarnation)>),
}

impl RestorationScope {
    fn has_incarnation(&self, component: ComponentId, incarnation: Incarnation) -> bool {
        match self {
            Self::All => true,
            Self::Incarnations(incarnations) => incarnations.contains(&(component, incarnation)),
        }
    }
}

impl Search<'_> {
    /// Leaves out the `known_targets`.
    pub async fn find_targets(mut self, known_targets: &[TargetStatus]) -> Result<SearchResult> {
        let map = self.shards.load_cluster_map().await?;
        self.scope.retain(|shard| *shard != ShardId::CONTROL && map.shards.contains_key(shard));
        let mut known =
            HashSet::from_iter(known_targets.iter().map(|status| status.target.component));
        let (plan, mut result) = (&self.rollout.plan, SearchResult::default());
        if let Some(module) = plan.module {
            let summaries =
                self.search_shards(&plan.to_filter(), &map.module_tags, &mut result).await;
            result.has_match = !summaries.is_empty();
            self.add_release_targets(summaries, module, &known, &mut result).await;
            known.extend(result.targets.iter().map(|status| status.target.component));
            self.add_stranded_components(module, &map.module_tags, &known, &mut result).await?;
            self.add_earlier_canaries(module, &map.module_tags, &known, &mut result).await?;
        }
        if let Some(source) = plan.rollback_of {
            let source = self.shards.operator.get_rollout(source).await?;
            let scope = &self.load_restoration_scope(&source, &map.module_tags).await?;
            self.add_rollback_targets(&source, scope, &known, &mut result).await?;
            known.extend(result.targets.iter().map(|status| status.target.component));
            self.add_tagged_components(&source, &map.module_tags, scope, &known, &mut result)
                .await?;
        }
        result.targets = interleave_shards(result.targets);
        Ok(result)
    }

    /// A shard is searched once its spawns get the current module of the rollout's tag.
    async fn search_shards(
        &self,
        filter: &ComponentFilter,
        tags: &BTreeMap<String, ModuleHash>,
        result: &mut SearchResult,
    ) -> Vec<ComponentSummary> {
        // What a search has found is kept even if it ends early, at a silent host.
        let search_shard = |shard| async move {
            let mut summaries = BTreeMap::new();
            let search = async {
                if let Some(tag) = &self.rollout.plan.tag {
                    let propagation = self.wait_for_tag(shard, tag, tags.get(tag).copied());
                    self.shards.send_request(shard, propagation).await?;
                }
                let mut pages = pin!(self.shards.operator.search_shard(shard, filter));
                while let Some(page) = self.shards.send_request(shard, pages.try_next()).await? {
                    summaries.extend(page.into_iter().map(|summary| (summary.component, summary)));
                }
                Some(())
            };
            (search.await.is_none().then_some(shard), summaries.into_values())
        };
        let (silent_shards, lists): (Vec<_>, Vec<_>) =
            join_all(self.scope.iter().copied().map(search_shard)).await.into_iter().unzip();
        result.silent_shards.extend(silent_shards.into_iter().flatten());
        lists.into_iter().flatten().collect()
    }

    async fn wait_for_tag(
        &self,
        shard: ShardId,
        tag: &str,
        module: Option<ModuleHash>,
    ) -> Result<()> {
        let query = Query::ModuleTag { tag: tag.to_owned() };
        while self.shards.operator.inspect(shard, query.clone()).await? != Report::ModuleTag(module)
        {
            tokio::time::sleep(TAG_POLL_INTERVAL).await;
        }
        Ok(())
    }

    async fn add_release_targets(
        &self,
        mut summaries: Vec<ComponentSummary>,
        module: ModuleHash,
        known: &HashSet<ComponentId>,
        result: &mut SearchResult,
    ) {
        summaries.retain(|summary| summary.module != module && !known.contains(&summary.component));
        order_by_activity(&mut summaries);
        // A late search skips what was upgraded meanwhile, as the rollout would have if it had found that in time.
        let is_late = self.rollout.state != RolloutState::Planning;
        let may_be_newer = |summary: &&ComponentSummary| is_late && summary.incarnation > 1;
        let start_times =
            self.query_start_times(summaries.iter().filter(may_be_newer), result).await;
        for summary in &summaries {
            let is_newer = match start_times.get(&summary.component) {
                None if may_be_newer(&summary) => continue,
                time => time > Some(&self.rollout.creation_unix_time_us),
            };
            let cause = "another request has upgraded it since the rollout started".to_owned();
            let outcome = is_newer.then_some(TargetOutcome::Skipped { cause });
            result.targets.push(TargetStatus { target: create_target(summary, module), outcome });
        }
    }

    /// Adopts the selected components that an unfinished release has given `module`. No release has accepted their
    /// behaviour, so this one observes them.
    async fn add_earlier_canaries(
        &self,
        module: ModuleHash,
        tags: &BTreeMap<String, ModuleHash>,
        known: &HashSet<ComponentId>,
        result: &mut SearchResult,
    ) -> Result<()> {
        let mut canaries = list_earlier_canaries(&self.shards.operator, self.rollout).await?;
        canaries.retain(|component, _| !known.contains(component));
        if canaries.is_empty() {
            return Ok(());
        }
        let filter =
            ComponentFilter { module_prefix: module.to_string(), ..self.rollout.plan.to_filter() };
        for summary in self.search_shards(&filter, tags, result).await {
            if let Some(&target) = canaries.get(&summary.component)
                && summary.incarnation > target.previous_incarnation
            {
                // The component may have been restarted since, and its current incarnation is the one to observe.
                let target = Target { previous_incarnation: summary.incarnation - 1, ..target };
                result.targets.push(TargetStatus::from_adopted_target(target));
                result.has_match = true;
            }
        }
        Ok(())
    }

    /// A release that selects its tag's module misses the components that the tag's rollouts have left on another one.
    /// They fail, unless the release is of the tag's module itself, and so a retry.
    async fn add_stranded_components(
        &self,
        module: ModuleHash,
        tags: &BTreeMap<String, ModuleHash>,
        known: &HashSet<ComponentId>,
        result: &mut SearchResult,
    ) -> Result<()> {
        let (Rollout { plan, tag_move, .. }, operator) = (self.rollout, &self.shards.operator);
        let Some(tag) = &plan.tag else { return Ok(()) };
        let tagged_module =
            tag_move.map(|tag_move| tag_move.previous_module).or(tags.get(tag).copied());
        let Some(tagged_module) = tagged_module.filter(|hash| hash.to_string() == plan.from) else {
            return Ok(());
        };
        let history = TagHistory::load(operator, self.rollout).await?;
        let mut outdated_modules = history.list_modules();
        outdated_modules.retain(|other| ![module, tagged_module].contains(other));
        if outdated_modules.is_empty() {
            return Ok(());
        }
        let filter = ComponentFilter { module_prefix: String::new(), ..plan.to_filter() };
        let mut summaries = self.search_shards(&filter, tags, result).await;
        summaries.retain(|summary| {
            outdated_modules.contains(&summary.module) && !known.contains(&summary.component)
        });
        let members = history.find_members(operator, &summaries).await?;
        for summary in summaries.iter().filter(|summary| members.contains(&summary.component)) {
            let cause = format!(
                "an earlier rollout of tag={tag:?} has left component={} on module={:.12}; release the \
                 tag's module={tagged_module:.12} again first, or select by --label",
                summary.component, summary.module
            );
            let outcome = (module != tagged_module).then_some(TargetOutcome::Failed { cause });
            result.targets.push(TargetStatus { target: create_target(summary, module), outcome });
        }
        Ok(())
    }

    /// When the current incarnation of each component began. Lacks the components of silent shards.
    async fn query_start_times(
        &self,
        summaries: impl Iterator<Item = &ComponentSummary>,
        result: &mut SearchResult,
    ) -> HashMap<ComponentId, u64> {
        let incarnations =
            Vec::from_iter(summaries.map(|summary| (summary.component, summary.incarnation)));
        let states = self.shards.query_states(incarnations.iter().copied(), false).await;
        let silent = incarnations.iter().filter(|(component, _)| !states.contains_key(component));
        result.silent_shards.extend(silent.map(|(component, _)| component.shard));
        let get_time = |state: Option<TargetState>| Some(state?.start?.unix_time_us);
        states
            .into_iter()
            .map(|(component, state)| (component, get_time(state).unwrap_or(0)))
            .collect()
    }

    async fn load_restoration_scope(
        &self,
        source: &Rollout,
        tags: &BTreeMap<String, ModuleHash>,
    ) -> Result<RestorationScope> {
        let (operator, mut incarnations) = (&self.shards.operator, HashSet::new());
        if is_tag_restored(source, tags) {
            if self.rollout.tag_move.is_some() {
                return Ok(RestorationScope::All);
            }
            for other in operator.list_rollouts().await? {
                if other.plan.rollback_of == Some(source.id) && other.tag_move.is_some() {
                    for TargetStatus { target, .. } in
                        operator.list_rollout_targets(other.id).await?
                    {
                        incarnations.insert((target.component, target.previous_incarnation));
                    }
                }
            }
        }
        Ok(RestorationScope::Incarnations(incarnations))
    }

    /// Adds what `source`, which has ended, has upgraded.
    async fn add_rollback_targets(
        &self,
        source: &Rollout,
        scope: &RestorationScope,
        known: &HashSet<ComponentId>,
        result: &mut SearchResult,
    ) -> Result<()> {
        let mut candidates = self.shards.operator.list_rollout_targets(source.id).await?;
        candidates.retain(|status @ TargetStatus { target, .. }| {
            !status.is_ignored()
                && self.scope.contains(&target.component.shard)
                && !known.contains(&target.component)
        });
        let uncancelled = match self.is_dry_run {
            true => HashSet::new(),
            false => self.cancel_upgrades(source, &candidates).await,
        };
        let incarnations = candidates.iter().map(|status| get_new_incarnation(&status.target));
        let states = self.shards.query_states(incarnations, false).await;
        for status in &candidates {
            let component = status.target.component;
            match states.get(&component).filter(|_| !uncancelled.contains(&component)) {
                Some(state) => result.targets.extend(
                    state.as_ref().and_then(|state| plan_rollback(source, scope, status, state)),
                ),
                None if status.outcome.is_some() || source.progress.has_unrecorded_requests => {
                    result.silent_shards.insert(component.shard);
                }
                None => {}
            }
        }
        Ok(())
    }

    /// Ends the upgrades of `source` that may be in flight. Returns the components for which that failed.
    async fn cancel_upgrades(
        &self,
        source: &Rollout,
        candidates: &[TargetStatus],
    ) -> HashSet<ComponentId> {
        let may_be_requested = |status: &&TargetStatus| {
            status.is_in_doubt()
                || (source.progress.has_unrecorded_requests && status.outcome.is_none())
        };
        let doubtful = Vec::from_iter(candidates.iter().filter(may_be_requested));
        let incarnations = doubtful.iter().map(|status| get_new_incarnation(&status.target));
        let states = &self.shards.query_states(incarnations, false).await;
        let cancel_upgrade = |status: &TargetStatus| {
            let (component, is_in_doubt) = (status.target.component, status.is_in_doubt());
            async move {
                let Some(state) = states.get(&component) else { return Some(component) };
                state.as_ref().filter(|state| is_in_doubt || state.has_queued_events)?;
                let operator = &self.shards.operator;
                let cancellation = async {
                    match operator.cancel_upgrade(component, source.get_upgrade_key()).await {
                        Err(error) if operator.is_live(component).await? => Err(error),
                        _ => Ok::<_, Error>(()),
                    }
                };
                self.shards
                    .send_request(component.shard, cancellation)
                    .await
                    .is_none()
                    .then_some(component)
            }
        };
        let failures = stream::iter(Vec::from_iter(doubtful.into_iter().map(cancel_upgrade)))
            .buffer_unordered(MAX_BATCH_SIZE as usize);
        failures.filter_map(std::future::ready).collect().await
    }

    /// Adds the components that run the module to which `source` has moved its tag: those that were spawned with it,
    /// and those to which the tag's other rollouts have given it.
    async fn add_tagged_components(
        &self,
        source: &Rollout,
        tags: &BTreeMap<String, ModuleHash>,
        scope: &RestorationScope,
        known: &HashSet<ComponentId>,
        result: &mut SearchResult,
    ) -> Result<()> {
        let Some(TagMove { previous_module, module }) = source.tag_move else { return Ok(()) };
        // A later release can have moved the tag to the same module.
        if previous_module == module || get_tagged_module(source, tags) == Some(module) {
            return Ok(());
        }
        let filter =
            ComponentFilter { module_prefix: module.to_string(), ..source.plan.to_filter() };
        let mut summaries = self.search_shards(&filter, tags, result).await;
        summaries.retain(|summary| !known.contains(&summary.component));
        let spawns = summaries.iter().filter(|summary| summary.incarnation == 1);
        let start_times = self.query_start_times(spawns, result).await;
        let (operator, mut members) = (&self.shards.operator, HashSet::new());
        let is_in_scope = |summary: &ComponentSummary| {
            scope.has_incarnation(summary.component, summary.incarnation)
        };
        if summaries.iter().any(is_in_scope) {
            members = TagHistory::load(operator, source)
                .await?
                .find_members(operator, &summaries)
                .await?;
        }
        summaries.retain(|summary| {
            start_times.get(&summary.component) > Some(&source.creation_unix_time_us)
                || (members.contains(&summary.component) && is_in_scope(summary))
        });
        let targets = summaries.iter().map(|summary| create_target(summary, previous_module));
        result.targets.extend(targets.map(|target| TargetStatus { target, outcome: None }));
        Ok(())
    }
}

fn get_tagged_module(rollout: &Rollout, tags: &BTreeMap<String, ModuleHash>) -> Option<ModuleHash> {
    tags.get(rollout.plan.tag.as_ref()?).copied()
}

/// Whether `source` has moved its tag, and the tag has its previous module again.
fn is_tag_restored(source: &Rollout, tags: &BTreeMap<String, ModuleHash>) -> bool {
    source.tag_move.is_some_and(|TagMove { previous_module, module }| {
        previous_module != module && get_tagged_module(source, tags) == Some(previous_module)
    })
}

fn create_target(summary: &ComponentSummary, module: ModuleHash) -> Target {
    let ComponentSummary { component, incarnation, .. } = *summary;
    Target { component, previous_incarnation: incarnation, previous_module: summary.module, module }
}

/// `None` if there is nothing to undo.
fn plan_rollback(
    source: &Rollout,
    scope: &RestorationScope,
    status: &TargetStatus,
    state: &TargetState,
) -> Option<TargetStatus> {
    let (Target { component, previous_module, .. }, id) = (status.target, source.id);
    let is_latest = status.target.is_new_version(state.incarnation, state.module);
    let may_be_requested = status.is_in_doubt() || source.progress.has_unrecorded_requests;
    let cause = if !state.is_live || (!is_latest && state.module == previous_module) {
        return None;
    } else if is_upgraded_by(&source.get_upgrade_key(), status, state) {
        let is_due = is_latest
            || (state.module == status.target.module
                && scope.has_incarnation(component, state.incarnation));
        (!is_due).then(|| format!("another request has upgraded it since rollout {id}"))
    } else if may_be_requested && is_latest && find_upgrade(&status.target, state).is_some() {
        Some(format!(
            "its upgrade lacks the key of rollout {id}; to undo it, run `vatwork rollback {component}`"
        ))
    } else {
        return None;
    };
    let target = Target {
        component,
        previous_incarnation: state.incarnation,
        previous_module: state.module,
        module: previous_module,
    };
    Some(TargetStatus { target, outcome: cause.map(|cause| TargetOutcome::Skipped { cause }) })
}

/// A canary needs deliveries to be judged by, but should not be one on which most calls depend. So the busy
/// components come first, then the idle ones, and last the busiest.
fn order_by_activity(summaries: &mut [ComponentSummary]) {
    let get_rate = |ComponentSummary { activity, .. }: &ComponentSummary| {
        let is_active = activity.recent_cpu_us_per_s > 0;
        (is_active, activity.delivery_count * 1_000_000 / activity.measured_ms.max(1))
    };
    summaries.sort_by_key(|summary| Reverse(get_rate(summary)));
    let active_count = summaries.iter().filter(|summary| get_rate(summary).0).count();
    summaries.rotate_left(active_count / BUSIEST_DIVISOR);
}

/// Orders targets round-robin by shard, which spreads the canaries and each batch over the cluster.
fn interleave_shards(targets: Vec<TargetStatus>) -> Vec<TargetStatus> {
    let mut counts_by_shard = HashMap::<_, usize>::new();
    let mut ranked_targets = Vec::new();
    for status in targets {
        let rank = counts_by_shard.entry(status.target.component.shard).or_default();
        ranked_targets.push((*rank, status));
        *rank += 1;
    }
    ranked_targets.sort_by_key(|&(rank, _)| rank);
    ranked_targets.into_iter().map(|(_, status)| status).collect()
}
