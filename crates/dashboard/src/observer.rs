//! A client that watches the cluster for all pages opened with one token.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    thread,
    time::Duration,
};

use bytes::Bytes;
use tokio::{
    runtime::{self, Handle},
    sync::{Notify, oneshot, watch},
    time::{Instant, sleep_until, timeout},
};
use vatwork_client::{Client, ClientConfig, Error, Operator, Result};
use vatwork_types::ComponentId;

use crate::{cache::Cache, components::ComponentScans, overview::Sampler};

/// The observer, its thread and its connections end this long after the last request.
const IDLE_TIMEOUT: Duration = Duration::from_secs(90);
const QUERY_TIMEOUT: Duration = Duration::from_secs(10);

pub type WeakObserver = Weak<Observer>;
pub type Names = BTreeMap<ComponentId, String>;

pub struct Observer {
    pub operator: Operator,
    pub runtime: Handle,
    /// Restarts the idle timeout.
    pub request_signal: Notify,
    pub components: ComponentScans,
    pub names: Cache<Names>,
    overview: watch::Sender<Option<Result<Bytes>>>,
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
                runtime: Handle::current(),
                request_signal: Notify::new(),
                components: ComponentScans::default(),
                names: Cache::new(),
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
            self.overview.send_replace(Some(overview.map(|overview| overview.to_string().into())));
            sleep_until(start_time + sampler.get_interval()).await;
            if is_refused {
                return;
            }
        }
    }

    /// Returns the latest overview as JSON.
    pub async fn get_overview(&self) -> Result<Bytes> {
        let mut receiver = self.overview.subscribe();
        let overview = receiver.wait_for(Option::is_some).await.expect("`self` holds the sender");
        overview.clone().expect("the condition holds")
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
