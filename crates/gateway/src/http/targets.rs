//! The sessions through which one token's sessionless requests reach components.
//!
//! Each component gets sessions of its own. A session's commands are admitted in order, so in a
//! shared one an overloaded component would delay the requests to all others.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore};
use vatwork_client::{Cleanup, Client, Reference, Result, SessionOptions};
use vatwork_types::ComponentId;

/// How long a result is kept under its idempotency key.
const KEY_RETENTION: Duration = Duration::from_secs(24 * 60 * 60);
const IDLE_EVICTION_INTERVAL: Duration = Duration::from_secs(120);
/// Estimated size of one target's requests that are not yet saved.
const MAX_UNSAVED_BYTES: usize = 4 << 20;

type TargetCell = Arc<OnceCell<Arc<Target>>>;

/// Targets by component name.
#[derive(Clone, Default)]
pub(crate) struct Targets(Arc<Mutex<HashMap<String, TargetCell>>>);

pub(super) struct Target {
    component: ComponentId,
    /// The root in a session of this node, whose results are discarded once they are returned.
    pub root: Reference,
    /// The root in the session that all nodes share, which stores results under their keys.
    keyed_root: OnceCell<Reference>,
    pub unsaved_bytes: Arc<Semaphore>,
    is_recently_used: AtomicBool,
}

impl Targets {
    pub(super) async fn get_target(&self, client: &Client, name: &str) -> Result<Arc<Target>> {
        let cached_target = self.0.lock().get(name).and_then(|cell| cell.get().cloned());
        let target = match cached_target {
            Some(target) => target,
            None => Box::pin(self.create_target(client, name)).await?,
        };
        target.is_recently_used.store(true, Relaxed);
        Ok(target)
    }

    async fn create_target(&self, client: &Client, name: &str) -> Result<Arc<Target>> {
        // Resolving first keeps unknown names out of the map.
        let component = client.resolve_name(name).await?;
        let cell = self.0.lock().entry(name.to_owned()).or_default().clone();
        let open_target = async || {
            let options = SessionOptions { shard: Some(component.shard), ..Default::default() };
            let target = Arc::new(Target {
                component,
                root: client.open_session(options).await?.import_name(name).await?,
                keyed_root: OnceCell::new(),
                unsaved_bytes: Arc::new(Semaphore::new(MAX_UNSAVED_BYTES)),
                is_recently_used: AtomicBool::new(true),
            });
            tokio::spawn(self.clone().evict_when_stale(name.to_owned(), target.clone()));
            Ok(target)
        };
        cell.get_or_try_init(open_target).await.cloned()
    }

    /// The name of a terminated component can be bound again. Monitoring the component keeps the
    /// control group off the path of a call.
    async fn evict_when_stale(self, name: String, target: Arc<Target>) {
        let mut termination = target.root.monitor();
        while tokio::time::timeout(IDLE_EVICTION_INTERVAL, &mut termination).await.is_err()
            && target.is_recently_used.swap(false, Relaxed)
        {}
        self.0.lock().remove(&name);
    }
}

impl Target {
    pub async fn get_keyed_root(&self, client: &Client, name: &str) -> Result<&Reference> {
        let import_root = || {
            let options = SessionOptions {
                shard: Some(self.component.shard),
                key: Some(format!("http {}", self.component)),
                idle_timeout: KEY_RETENTION,
                cleanup: Cleanup::Manual,
            };
            Box::pin(async { client.open_session(options).await?.import_name(name).await })
        };
        self.keyed_root.get_or_try_init(import_root).await
    }
}
