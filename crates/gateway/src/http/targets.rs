//! The sessions through which one token's sessionless requests reach components.
//!
//! Requests without a key share one session for each shard. It sheds load, because otherwise an
//! overloaded component would delay the requests to all others.
//!
//! Names are cached, which keeps the control group off the path of a call. A name moves only after
//! its component has ended, so that component's shard can tell when a cached one may be stale.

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
use vatwork_api::ClientRequest;
use vatwork_client::{Cleanup, Client, Error, Reference, Result, Session, SessionOptions};
use vatwork_types::{
    ComponentId, ShardId,
    request::RequestError,
    session::{Capability, RequestOptions, SessionOperation, format_sessionless_key},
};

use super::predecessors::Predecessors;

/// How long a result is kept under its idempotency key.
pub(super) const KEY_RETENTION: Duration = Duration::from_secs(24 * 60 * 60);
const IDLE_EVICTION_INTERVAL: Duration = Duration::from_secs(120);
/// Estimated size of one target's requests that are not yet saved.
const MAX_UNSAVED_BYTES: usize = 4 << 20;

type SessionCell = tokio::sync::Mutex<Option<Session>>;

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
    pub component: ComponentId,
    /// The root in a session of this node, whose results are discarded once they are returned.
    pub root: Reference,
    _session: Arc<SessionCell>,
    /// The root in the session that all nodes share, which stores results under their keys.
    keyed_root: OnceCell<Reference>,
    predecessors: Predecessors,
    pub unsaved_bytes: Arc<Semaphore>,
    is_recently_used: AtomicBool,
}

impl Targets {
    /// The name may have moved, so requests to the result must set `is_target_cached`. The caller
    /// has checked that the token grants `name`.
    pub(super) fn find_cached_target(&self, name: &str) -> Option<Arc<Target>> {
        let target = self.0.lock().targets.get(name)?.get()?.clone();
        target.is_recently_used.store(true, Relaxed);
        Some(target)
    }

    /// Returns a target that `name` had during this call, and whose keyed session was live.
    pub(super) async fn get_verified_target(
        &self,
        client: &Client,
        name: &str,
    ) -> Result<Arc<Target>> {
        if let Some(target) = self.find_cached_target(name) {
            match target.verify_binding(client).await {
                Err(Error::Refused(
                    RequestError::NotFound { .. } | RequestError::UnknownSession { .. },
                )) => {
                    self.evict_target(name, &target);
                }
                result => return result.map(|()| target),
            }
        }
        self.get_or_open_target(client, name, client.resolve_name(name).await?).await
    }

    /// `name` must have resolved to `component`, which keeps unknown names out of the map.
    pub(super) async fn get_or_open_target(
        &self,
        client: &Client,
        name: &str,
        component: ComponentId,
    ) -> Result<Arc<Target>> {
        loop {
            let cell = self.0.lock().targets.entry(name.to_owned()).or_default().clone();
            let target = cell.get_or_try_init(|| self.open_target(client, name, component)).await?;
            if target.component == component {
                return Ok(target.clone());
            }
            self.evict_target(name, target);
        }
    }

    async fn open_target(
        &self,
        client: &Client,
        name: &str,
        component: ComponentId,
    ) -> Result<Arc<Target>> {
        let predecessors = Predecessors::fetch_list(client, name, component).await?;
        let mut session = self.get_session_cell(component.shard);
        let root = match import_root(client, &session, component).await {
            Err(Error::Refused(RequestError::UnknownSession { .. })) => {
                self.0.lock().sessions.remove(&component.shard);
                session = self.get_session_cell(component.shard);
                import_root(client, &session, component).await?
            }
            result => result?,
        };
        let target = Arc::new(Target {
            component,
            root,
            _session: session,
            keyed_root: OnceCell::new(),
            predecessors,
            unsaved_bytes: Arc::new(Semaphore::new(MAX_UNSAVED_BYTES)),
            is_recently_used: AtomicBool::new(true),
        });
        tokio::spawn(self.clone().evict_when_stale(name.to_owned(), target.clone()));
        Ok(target)
    }

    /// Does nothing if another target has replaced `target`.
    pub(super) fn evict_target(&self, name: &str, target: &Arc<Target>) {
        let targets = &mut self.0.lock().targets;
        if targets
            .get(name)
            .and_then(|cell| cell.get())
            .is_some_and(|cached| Arc::ptr_eq(cached, target))
        {
            targets.remove(name);
        }
    }

    fn get_session_cell(&self, shard: ShardId) -> Arc<SessionCell> {
        let sessions = &mut self.0.lock().sessions;
        let cell = sessions.get(&shard).and_then(Weak::upgrade).unwrap_or_default();
        sessions.insert(shard, Arc::downgrade(&cell));
        cell
    }

    /// Evicts `target` once it is idle, its component has terminated, or its session has ended.
    async fn evict_when_stale(self, name: String, target: Arc<Target>) {
        let mut termination = target.root.monitor();
        while tokio::time::timeout(IDLE_EVICTION_INTERVAL, &mut termination).await.is_err()
            && target.is_recently_used.swap(false, Relaxed)
        {}
        self.evict_target(&name, &target);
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
    cell: &Arc<SessionCell>,
    component: ComponentId,
) -> Result<Reference> {
    let options =
        SessionOptions { shard: Some(component.shard), sheds_load: true, ..Default::default() };
    let (mut guard, client) = (cell.clone().lock_owned().await, client.clone());
    // The open outlives a caller that disconnects, so later callers must wait for the same one.
    let task = tokio::spawn(async move {
        Result::Ok(match &*guard {
            Some(session) => session.clone(),
            None => guard.insert(client.open_session(options).await?).clone(),
        })
    });
    let session = task.await.or(Err(Error::Closed))??;
    session.import(Capability::Root(component)).await
}

impl Target {
    /// Fails with `NotFound` if the component has ended, so that its name can have moved.
    async fn verify_binding(&self, client: &Client) -> Result<()> {
        let session = self.get_keyed_root(client).await?.get_session().get_id();
        let options = RequestOptions { is_target_cached: true, ..RequestOptions::default() };
        let operation = SessionOperation::Import(Capability::Root(self.component));
        client
            .send_request(ClientRequest::with_options(session, options, operation))
            .await
            .map(drop)
    }

    pub async fn get_keyed_root(&self, client: &Client) -> Result<&Reference> {
        let import_root = || {
            Box::pin(async move {
                let session = join_keyed_session(client, self.component).await?;
                session.import(Capability::Root(self.component)).await
            })
        };
        self.keyed_root.get_or_try_init(import_root).await
    }

    /// The earlier component of the name to which this client has sent a request with `key`.
    pub async fn find_predecessor(
        &self,
        client: &Client,
        key: &str,
    ) -> Result<Option<ComponentId>> {
        self.predecessors.find_key_holder(client, self.component, key).await
    }
}

/// Joins the session that all nodes share, which stores results under their keys.
pub(super) async fn join_keyed_session(client: &Client, component: ComponentId) -> Result<Session> {
    let options = SessionOptions {
        shard: Some(component.shard),
        key: Some(format_sessionless_key(component)),
        idle_timeout: KEY_RETENTION,
        cleanup: Cleanup::Manual,
        sheds_load: true,
    };
    client.join_session(options).await
}
