//! The sessions through which one token's sessionless requests reach components.
//!
//! Requests without a key share one session for each shard. It sheds load, because otherwise an
//! overloaded component would delay the requests to all others.

use std::{
    collections::HashMap,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore};
use vatwork_client::{Cleanup, Client, Reference, Result, Session, SessionOptions};
use vatwork_types::{ComponentId, ShardId, session::Capability};

/// How long a result is kept under its idempotency key.
const KEY_RETENTION: Duration = Duration::from_secs(24 * 60 * 60);
const IDLE_EVICTION_INTERVAL: Duration = Duration::from_secs(120);
/// Estimated size of one target's requests that are not yet saved.
const MAX_UNSAVED_BYTES: usize = 4 << 20;

type SessionCell = OnceCell<Session>;

#[derive(Clone, Default)]
pub(crate) struct Targets(Arc<Mutex<Tables>>);

#[derive(Default)]
struct Tables {
    /// By component name.
    targets: HashMap<String, Arc<OnceCell<Arc<Target>>>>,
    /// A session closes when the last of its targets is evicted.
    sessions: HashMap<ShardId, Weak<SessionCell>>,
}

pub(super) struct Target {
    component: ComponentId,
    /// The root in a session of this node, whose results are discarded once they are returned.
    pub root: Reference,
    _session: Arc<SessionCell>,
    /// The root in the session that all nodes share, which stores results under their keys.
    keyed_root: OnceCell<Reference>,
    pub unsaved_bytes: Arc<Semaphore>,
    is_recently_used: AtomicBool,
}

impl Targets {
    /// The caller has checked that the token grants `name`.
    pub(super) async fn get_target(&self, client: &Client, name: &str) -> Result<Arc<Target>> {
        let cached_target = self.0.lock().targets.get(name).and_then(|cell| cell.get().cloned());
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
        let cell = self.0.lock().targets.entry(name.to_owned()).or_default().clone();
        let open_target = async || {
            let session = self.get_session_cell(component.shard);
            let root = import_root(client, &session, component).await.inspect_err(|_| {
                // The session may have expired.
                self.0.lock().sessions.remove(&component.shard);
            })?;
            let target = Arc::new(Target {
                component,
                root,
                _session: session,
                keyed_root: OnceCell::new(),
                unsaved_bytes: Arc::new(Semaphore::new(MAX_UNSAVED_BYTES)),
                is_recently_used: AtomicBool::new(true),
            });
            tokio::spawn(self.clone().evict_when_stale(name.to_owned(), target.clone()));
            Ok(target)
        };
        cell.get_or_try_init(open_target).await.cloned()
    }

    fn get_session_cell(&self, shard: ShardId) -> Arc<SessionCell> {
        let sessions = &mut self.0.lock().sessions;
        let cell = sessions.get(&shard).and_then(Weak::upgrade).unwrap_or_default();
        sessions.insert(shard, Arc::downgrade(&cell));
        cell
    }

    /// The name of a terminated component can be bound again. Monitoring the component keeps the
    /// control group off the path of a call.
    async fn evict_when_stale(self, name: String, target: Arc<Target>) {
        let mut termination = target.root.monitor();
        while tokio::time::timeout(IDLE_EVICTION_INTERVAL, &mut termination).await.is_err()
            && target.is_recently_used.swap(false, Relaxed)
        {}
        self.0.lock().targets.remove(&name);
        // Discarding its result cancels a pending monitor. A session that has ended has none.
        if let (Some(sequence), Ok(())) =
            (termination.get_sequence(), termination.wait_for_ack().await)
        {
            let _ = target.root.get_session().discard_results(sequence..sequence + 1).await;
        }
    }
}

async fn import_root(
    client: &Client,
    session: &SessionCell,
    component: ComponentId,
) -> Result<Reference> {
    let options = SessionOptions { shard: Some(component.shard), ..Default::default() };
    let session = session.get_or_try_init(|| client.open_session(options)).await?;
    session.import(Capability::Root(component)).await
}

impl Target {
    pub async fn get_keyed_root(&self, client: &Client) -> Result<&Reference> {
        let import_root = || {
            let options = SessionOptions {
                shard: Some(self.component.shard),
                key: Some(format!("http {}", self.component)),
                idle_timeout: KEY_RETENTION,
                cleanup: Cleanup::Manual,
                ..Default::default()
            };
            let root = Capability::Root(self.component);
            Box::pin(async move { client.open_session(options).await?.import(root).await })
        };
        self.keyed_root.get_or_try_init(import_root).await
    }
}
