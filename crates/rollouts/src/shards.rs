//! Requests to shards that may be unavailable. Only the first request to such a shard waits for it.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    time::Duration,
};

use futures::TryStreamExt;
use parking_lot::Mutex;
use tokio::task::JoinHandle;
use vatwork_abi::Incarnation;
use vatwork_client::{Operator, Result};
use vatwork_types::{
    ComponentId, ShardId,
    cluster_map::ClusterMap,
    inspect::{Lookup, Query, Report, TargetState},
};

/// It covers a failover.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// Has no entry for a component whose shard is silent, and `None` for one that was lost with its shard.
pub type TargetStates = HashMap<ComponentId, Option<TargetState>>;

pub struct Shards {
    pub operator: Operator,
    /// A shard is *silent* from a failed request until it has answered its probe.
    probes: Mutex<BTreeMap<ShardId, JoinHandle<()>>>,
    /// The shard that was last asked about each component.
    hosts: Mutex<HashMap<ComponentId, ShardId>>,
}

impl Shards {
    pub fn new(operator: &Operator) -> Self {
        Self { operator: operator.clone(), probes: Mutex::default(), hosts: Mutex::default() }
    }

    /// Spares the shards that are known to be down their timeout.
    pub async fn load_cluster_map(&self) -> Result<ClusterMap> {
        let map = self.operator.get_committed_cluster_map().await?;
        let down_shards = map.shards.iter().filter(|(_, placement)| !map.has_quorum(placement));
        down_shards.for_each(|(&shard, _)| self.start_probe(shard));
        Ok(map)
    }

    pub fn is_silent(&self, shard: ShardId) -> bool {
        self.probes.lock().get(&shard).is_some_and(|probe| !probe.is_finished())
    }

    /// The shard whose silence keeps `component` from being upgraded. An upgrade passes through its home.
    pub fn find_silent_shard(&self, component: ComponentId) -> Option<ShardId> {
        [self.get_host(component), component.shard].into_iter().find(|shard| self.is_silent(*shard))
    }

    pub fn list_silent_shards(
        &self,
        components: impl Iterator<Item = ComponentId>,
    ) -> BTreeSet<ShardId> {
        components.filter_map(|component| self.find_silent_shard(component)).collect()
    }

    fn start_probe(&self, shard: ShardId) {
        if !self.is_silent(shard) {
            let operator = self.operator.clone();
            let probe = tokio::spawn(async move { _ = operator.get_shard_statistics(shard).await });
            self.probes.lock().insert(shard, probe);
        }
    }

    /// `None` if `shard` is silent or refuses `request`.
    pub async fn send_request<T>(
        &self,
        shard: ShardId,
        request: impl Future<Output = Result<T>>,
    ) -> Option<T> {
        if self.is_silent(shard) {
            return None;
        }
        match tokio::time::timeout(REQUEST_TIMEOUT, request).await {
            Ok(Ok(response)) => return Some(response),
            Ok(Err(error)) => tracing::warn!(%shard, %error, "a rollout's request failed"),
            Err(_) => tracing::info!(%shard, "a rollout's request timed out"),
        }
        self.start_probe(shard);
        None
    }

    /// Asks only the shards of these components, each about one incarnation.
    pub async fn query_states(
        &self,
        incarnations: impl Iterator<Item = (ComponentId, Incarnation)>,
        includes_methods: bool,
    ) -> TargetStates {
        let read_lookups = |report| match report {
            Report::TargetStates(lookups) => Some(lookups),
            _ => None,
        };
        let create_query = |targets| Query::TargetStates { targets, includes_methods };
        self.query_components(incarnations.collect(), create_query, read_lookups).await
    }

    /// Asks each component's host. The result has no entry if that is silent, and `None` if it lacks the component.
    pub async fn query_components<A: Clone + Send + Sync, T: Send>(
        &self,
        arguments: Vec<(ComponentId, A)>,
        create_query: impl Fn(Vec<(ComponentId, A)>) -> Query + Copy + Send + Sync,
        read_lookups: fn(Report) -> Option<Vec<Lookup<T>>>,
    ) -> HashMap<ComponentId, Option<T>> {
        let elements = arguments.into_iter().map(|element| {
            let host = self.get_host(element.0);
            (element, host)
        });
        let elements = elements.collect();
        let query_shard = |shard, targets: Vec<(ComponentId, A)>| async move {
            self.hosts.lock().extend(targets.iter().map(|(component, _)| (*component, shard)));
            let report =
                self.send_request(shard, self.operator.inspect(shard, create_query(targets))).await;
            let convert_lookup = |lookup| match lookup {
                Lookup::Found(answer) => Lookup::Found(Some(answer)),
                Lookup::Absent => Lookup::Found(None),
                Lookup::Moved(host) => Lookup::Moved(host),
            };
            Ok(Vec::from_iter(
                report.and_then(read_lookups).into_iter().flatten().map(convert_lookup),
            ))
        };
        let answers = self.operator.look_up_components(elements, query_shard).try_concat().await;
        let answers = answers.expect("no query fails").into_iter();
        answers.map(|((component, _), answer)| (component, answer)).collect()
    }

    fn get_host(&self, component: ComponentId) -> ShardId {
        self.hosts.lock().get(&component).copied().unwrap_or(component.shard)
    }
}

impl Drop for Shards {
    fn drop(&mut self) {
        self.probes.get_mut().values().for_each(JoinHandle::abort);
    }
}
