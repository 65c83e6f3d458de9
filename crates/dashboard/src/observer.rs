//! A client that watches the cluster for all pages opened with one token.

use std::{
    collections::{BTreeMap, HashMap},
    sync::{Arc, Mutex, Weak},
    thread,
    time::Duration,
};

use serde_json::Value;
use tokio::{
    runtime::{self, Handle},
    sync::{Notify, oneshot, watch},
    time::{Instant, sleep_until, timeout},
};
use vatwork_client::{Client, ClientConfig, Error, Operator, Result};
use vatwork_types::{ComponentId, NodeId, ShardId, abi::ModuleHash, inspect::ComponentSummary};

use crate::{cache::Cache, components::ComponentScans, overview::Sampler, rollouts::Rollouts};

/// The observer, its thread and its connections end this long after the last request.
const IDLE_TIMEOUT: Duration = Duration::from_secs(90);
const QUERY_TIMEOUT: Duration = Duration::from_secs(10);

pub type WeakObserver = Weak<Observer>;
pub type Names = BTreeMap<ComponentId, String>;

pub struct Observer {
    pub operator: Operator,
    /// The client address of the serving node.
    pub address: String,
    pub runtime: Handle,
    /// Restarts the idle timeout.
    pub request_signal: Notify,
    pub components: ComponentScans,
    pub names: Cache<Names>,
    pub rollouts: Cache<Rollouts>,
    module_names: Mutex<HashMap<ModuleHash, Arc<str>>>,
    /// As of the latest sample.
    leaders: Mutex<BTreeMap<ShardId, NodeId>>,
    overview: watch::Sender<Option<Result<Arc<Value>>>>,
}

impl Observer {
    pub async fn start(config: ClientConfig) -> Result<Arc<Self>> {
        let (sender, receiver) = oneshot::channel();
        let run_thread = move || {
            let runtime = runtime::Builder::new_current_thread().enable_all().build();
            runtime.map(|runtime| runtime.block_on(Self::run_until_idle(config, sender)))
        };
        // Any failure to start drops `sender`.
        drop(thread::Builder::new().name("dashboard".to_owned()).spawn(run_thread));
        receiver
            .await
            .map_err(|_| Error::Unreachable("cannot start the dashboard thread".into()))?
    }

    async fn run_until_idle(config: ClientConfig, sender: oneshot::Sender<Result<Arc<Self>>>) {
        let observer = Client::connect(&config).await.map(|client| {
            Arc::new(Self {
                operator: Operator::new(&client),
                address: config.endpoints[0].clone(),
                runtime: Handle::current(),
                request_signal: Notify::new(),
                components: ComponentScans::default(),
                names: Cache::new(),
                rollouts: Cache::new(),
                module_names: Mutex::default(),
                leaders: Mutex::default(),
                overview: watch::Sender::default(),
            })
        });
        let (Ok(()), Ok(observer)) = (sender.send(observer.clone()), observer) else { return };
        let wait_until_idle = async {
            while timeout(IDLE_TIMEOUT, observer.request_signal.notified()).await.is_ok() {}
        };
        tokio::select! {
            () = observer.publish_overviews() => {}
            () = wait_until_idle => {}
        }
    }

    /// Returns once the cluster has refused the token, because a client does not recover from that.
    async fn publish_overviews(&self) {
        let mut sampler = Sampler::default();
        loop {
            let start_time = Instant::now();
            let overview = sampler.take_sample(self).await;
            let is_refused = matches!(overview, Err(Error::Unauthenticated(_)));
            self.overview.send_replace(Some(overview.map(Arc::new)));
            sleep_until(start_time + sampler.get_interval()).await;
            if is_refused {
                return;
            }
        }
    }

    /// Returns the latest overview.
    pub async fn get_overview(&self) -> Result<Arc<Value>> {
        let mut receiver = self.overview.subscribe();
        let overview = receiver.wait_for(Option::is_some).await.expect("`self` holds the sender");
        overview.clone().expect("the condition holds")
    }

    pub fn set_leaders(&self, leaders: BTreeMap<ShardId, NodeId>) {
        *self.leaders.lock().expect("no holder panics") = leaders;
    }

    pub fn find_leader(&self, shard: ShardId) -> Option<NodeId> {
        self.leaders.lock().expect("no holder panics").get(&shard).copied()
    }

    /// Asks for the manifest of each module once.
    pub async fn find_module_name(&self, summary: &ComponentSummary) -> Option<Arc<str>> {
        let lock_names = || self.module_names.lock().expect("no holder panics");
        if !lock_names().contains_key(&summary.module) {
            let details =
                apply_timeout(self.operator.get_component(summary.component)).await.ok()?;
            lock_names().insert(details.summary.module, details.manifest.name.into());
        }
        lock_names().get(&summary.module).cloned()
    }

    pub fn refresh_names(&self) -> &Cache<Names> {
        let (operator, known_names) = (self.operator.clone(), self.names.get_value());
        self.names.refresh_if_stale(async move {
            match scan_names(&operator).await {
                Ok(names) => {
                    let name_count = names.len();
                    (names, name_count)
                }
                Err(_) => (known_names.as_deref().cloned().unwrap_or_default(), 0),
            }
        })
    }
}

pub async fn scan_names(operator: &Operator) -> Result<Names> {
    apply_timeout(operator.list_names_by_component()).await
}

pub async fn apply_timeout<T>(query: impl Future<Output = Result<T>>) -> Result<T> {
    let describe_timeout = |_| Error::Unreachable(format!("no answer within {QUERY_TIMEOUT:?}"));
    timeout(QUERY_TIMEOUT, query).await.map_err(describe_timeout)?
}
