//! The sessions through which one token's sessionless requests reach components.
//!
//! Requests without a key share one session for each shard. It sheds load, because otherwise an
//! overloaded component would delay the requests to all others.
//!
//! Names are cached, which keeps the control group off the path of a call. A name moves only after
//! its component has ended, so that component's host can tell when a cached one may be stale. Any
//! other shard refuses a cached target, which is how a node learns that a component has moved. An unavailable
//! former host refuses nothing, so a request is submitted away from the home only if that shard has answered recently.

use std::{
    collections::HashMap,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::sync::{OnceCell, OwnedSemaphorePermit, Semaphore};
use vatwork_api::ClientRequest;
use vatwork_client::{Client, Error, Reference, Result, Session, SessionOptions};
use vatwork_types::{
    ComponentId, ShardId,
    hashing::SeededHashMap,
    overload::Cause,
    request::RequestError,
    session::{Capability, RequestOptions, SessionOperation},
};

use super::{keyed_sessions::KeyedSessions, predecessors::Predecessors};

const IDLE_EVICTION_INTERVAL: Duration = Duration::from_secs(120);
/// For this long after a shard has answered a look-up, requests are submitted to it without another one.
const AVAILABILITY_TTL: Duration = Duration::from_secs(1);
/// A look-up that a cached host has not answered within this time is also sent to the home.
const HEDGE_DELAY: Duration = Duration::from_millis(100);
/// Estimated size of one target's requests that are not yet saved.
const MAX_UNSAVED_BYTES: usize = 4 << 20;
const TARGET_FULL: RequestError = RequestError::from_overload(Cause::QueueBytes, 100);

type SessionCell = tokio::sync::Mutex<Option<Session>>;

#[derive(Clone, Default)]
pub(crate) struct Targets(Arc<Mutex<Tables>>);

#[derive(Default)]
struct Tables {
    /// By component name.
    targets: SeededHashMap<String, Arc<OnceCell<Arc<Target>>>>,
    /// A session closes when the last of its targets is evicted.
    sessions: HashMap<ShardId, Weak<SessionCell>>,
    /// When each shard last answered a look-up.
    answer_times: HashMap<ShardId, Instant>,
}

pub(super) struct Target {
    pub component: ComponentId,
    /// The component's host when this was opened.
    pub host: ShardId,
    /// The root in a session of this node in `host`, whose results are discarded once they are returned.
    pub root: Reference,
    _session: Arc<SessionCell>,
    pub keyed_sessions: Arc<KeyedSessions>,
    /// The root that `keyed_sessions` has for `host`.
    keyed_root: OnceCell<Reference>,
    /// Set after `host` has refused this target: the one in the new host, if the component has moved.
    replacement: OnceCell<Option<Arc<Target>>>,
    /// Held during [`Targets::confirm_host`], so that waiting requests share its look-up.
    confirmation_lock: tokio::sync::Mutex<()>,
    unsaved_bytes: Arc<Semaphore>,
    is_recently_used: AtomicBool,
}

impl Targets {
    /// The name may have moved, so requests to the result must set `is_target_cached`. The caller
    /// has checked that the token grants `name`. While it waits, it reserves `request_bytes` of the target.
    pub(super) async fn find_cached_target(
        &self,
        client: &Client,
        name: &str,
        request_bytes: u32,
    ) -> Result<Option<Arc<Target>>> {
        let cached_target = self.0.lock().targets.get(name).and_then(|cell| cell.get().cloned());
        let Some(target) = cached_target else { return Ok(None) };
        target.is_recently_used.store(true, Relaxed);
        if target.host == target.component.shard || self.has_recent_answer(target.host) {
            return Ok(Some(target));
        }
        let _permit = target.reserve_bytes(request_bytes)?;
        Box::pin(self.confirm_host(client, name, &target)).await
    }

    fn has_recent_answer(&self, shard: ShardId) -> bool {
        self.0.lock().answer_times.get(&shard).is_some_and(|time| time.elapsed() < AVAILABILITY_TTL)
    }

    /// Returns `target` once its shard has answered, or else the result of [`Self::follow_move`].
    async fn confirm_host(
        &self,
        client: &Client,
        name: &str,
        target: &Arc<Target>,
    ) -> Result<Option<Arc<Target>>> {
        let _guard = target.confirmation_lock.lock().await;
        let is_confirmed = !target.replacement.initialized()
            && (self.has_recent_answer(target.host)
                || self.find_host(client, target).await.is_ok_and(|host| host == target.host));
        match is_confirmed {
            true => Ok(Some(target.clone())),
            false => self.follow_move(client, name, target).await,
        }
    }

    /// The current host of the target's component. Either the cached host or the home may be unavailable.
    async fn find_host(&self, client: &Client, target: &Target) -> Result<ShardId> {
        let query_home = async {
            tokio::time::sleep(HEDGE_DELAY).await;
            client.find_host(target.component).await
        };
        let host = tokio::select! {
            result = client.find_host_from(target.host, target.component) => result?,
            result = query_home, if target.host != target.component.shard => result?,
        };
        self.0.lock().answer_times.insert(host, Instant::now());
        Ok(host)
    }

    /// Returns a target that `name` had during this call, and whose keyed session was live.
    pub(super) async fn get_verified_target(
        &self,
        client: &Client,
        name: &str,
    ) -> Result<Arc<Target>> {
        let mut cached_target = self.find_cached_target(client, name, 0).await?;
        while let Some(target) = cached_target {
            match target.verify_binding(client).await {
                Err(
                    error @ Error::Refused(
                        RequestError::NotFound { .. } | RequestError::UnknownSession { .. },
                    ),
                ) => cached_target = self.replace_target(client, name, &target, &error).await?,
                result => return result.map(|()| target),
            }
        }
        self.get_or_open_target(client, name, client.resolve_name(name).await?).await
    }

    /// `target` has been refused with `error`. Returns its component's target in another host, if that has moved, and
    /// otherwise evicts it.
    pub(super) async fn replace_target(
        &self,
        client: &Client,
        name: &str,
        target: &Arc<Target>,
        error: &Error,
    ) -> Result<Option<Arc<Target>>> {
        if let Error::Refused(RequestError::NotFound { .. }) = error {
            return self.follow_move(client, name, target).await;
        }
        self.exchange_target(name, target, None);
        Ok(None)
    }

    /// Replaces `target` with the one in its component's new host, or evicts it if there is none. Needs no control group.
    async fn follow_move(
        &self,
        client: &Client,
        name: &str,
        target: &Arc<Target>,
    ) -> Result<Option<Arc<Target>>> {
        let open_replacement = || async {
            let host = self.find_host(client, target).await?;
            if host == target.host {
                return Ok(None);
            }
            let keyed_sessions = target.keyed_sessions.clone();
            self.open_target(client, name, target.component, host, keyed_sessions).await.map(Some)
        };
        let replacement = match target.replacement.get_or_try_init(open_replacement).await {
            // The component is lost.
            Err(Error::Refused(RequestError::NotFound { .. })) => None,
            result => result?.clone(),
        };
        self.exchange_target(name, target, replacement.clone());
        Ok(replacement)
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
            let open_target = || async {
                let (predecessors, host) = tokio::try_join!(
                    Predecessors::fetch_list(client, name, component),
                    client.find_host(component)
                )?;
                let keyed_sessions = Arc::new(KeyedSessions::new(component, predecessors));
                self.open_target(client, name, component, host, keyed_sessions).await
            };
            let target = cell.get_or_try_init(open_target).await?;
            if target.component == component {
                return Ok(target.clone());
            }
            self.exchange_target(name, target, None);
        }
    }

    async fn open_target(
        &self,
        client: &Client,
        name: &str,
        component: ComponentId,
        host: ShardId,
        keyed_sessions: Arc<KeyedSessions>,
    ) -> Result<Arc<Target>> {
        let mut session = self.get_session_cell(host);
        let root = match import_root(client, &session, host, component).await {
            Err(Error::Refused(RequestError::UnknownSession { .. })) => {
                self.0.lock().sessions.remove(&host);
                session = self.get_session_cell(host);
                import_root(client, &session, host, component).await?
            }
            result => result?,
        };
        let target = Arc::new(Target {
            component,
            host,
            root,
            _session: session,
            keyed_sessions,
            keyed_root: OnceCell::new(),
            replacement: OnceCell::new(),
            confirmation_lock: Default::default(),
            unsaved_bytes: Arc::new(Semaphore::new(MAX_UNSAVED_BYTES)),
            is_recently_used: AtomicBool::new(true),
        });
        tokio::spawn(self.clone().evict_when_stale(name.to_owned(), target.clone()));
        Ok(target)
    }

    /// Does nothing if another target has replaced `target`.
    fn exchange_target(&self, name: &str, target: &Arc<Target>, replacement: Option<Arc<Target>>) {
        let targets = &mut self.0.lock().targets;
        if targets
            .get(name)
            .and_then(|cell| cell.get())
            .is_some_and(|cached| Arc::ptr_eq(cached, target))
        {
            match replacement {
                Some(target) => targets.insert(name.to_owned(), Arc::new(target.into())),
                None => targets.remove(name),
            };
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
        self.exchange_target(&name, &target, None);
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
    shard: ShardId,
    component: ComponentId,
) -> Result<Reference> {
    let options = SessionOptions { shard: Some(shard), sheds_load: true, ..Default::default() };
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
    /// Counts `byte_count` against [`MAX_UNSAVED_BYTES`] until the permit is dropped.
    pub fn reserve_bytes(&self, byte_count: u32) -> Result<OwnedSemaphorePermit> {
        self.unsaved_bytes.clone().try_acquire_many_owned(byte_count).or(Err(TARGET_FULL.into()))
    }

    /// The root in the keyed session in `host`.
    pub async fn get_keyed_root(&self, client: &Client) -> Result<&Reference> {
        let get_root = || Box::pin(self.keyed_sessions.get_root(client, self.host));
        self.keyed_root.get_or_try_init(get_root).await
    }

    /// Fails with `NotFound` if the component has moved or ended, so that its name can have another one.
    pub async fn verify_binding(&self, client: &Client) -> Result<()> {
        let session = self.get_keyed_root(client).await?.get_session().get_id();
        let options = RequestOptions { is_target_cached: true, ..RequestOptions::default() };
        let operation = SessionOperation::Import(Capability::Root(self.component));
        client
            .send_request(ClientRequest::with_options(session, options, operation))
            .await
            .map(drop)
    }
}
