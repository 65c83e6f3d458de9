//! One session per shard, so that a call to any component takes one commit.

use std::{collections::HashMap, hash::Hash, sync::Arc};

use parking_lot::Mutex;
use tokio::sync::OnceCell;
use vatwork_types::{ComponentId, ShardId, session::Capability};

use crate::{
    Client, FollowedRoot, Reference, Result, Session, SessionOptions, followed_root::RootSource,
};

/// Opens sessions and imports roots on first use, and keeps them.
#[derive(Clone)]
pub struct SessionPool(Arc<PoolState>);

struct PoolState {
    client: Client,
    options: SessionOptions,
    shards: Cache<ShardId, Arc<ShardEntry>>,
    /// Each component's host at its first use. Another session would have another order and other references.
    root_shards: Cache<ComponentId, ShardId>,
}

struct ShardEntry {
    session: Session,
    roots: Cache<ComponentId, Reference>,
}

impl SessionPool {
    pub fn new(client: &Client) -> Self {
        Self::with_options(client, SessionOptions::default())
    }

    /// `options.shard` is ignored.
    pub fn with_options(client: &Client, options: SessionOptions) -> Self {
        Self(Arc::new(PoolState {
            client: client.clone(),
            options,
            shards: Cache::new(),
            root_shards: Cache::new(),
        }))
    }

    pub fn get_client(&self) -> &Client {
        &self.0.client
    }

    pub async fn get_session(&self, shard: ShardId) -> Result<Session> {
        Ok(self.get_shard_entry(shard).await?.session.clone())
    }

    async fn get_shard_entry(&self, shard: ShardId) -> Result<Arc<ShardEntry>> {
        let open_session = async {
            let options = SessionOptions { shard: Some(shard), ..self.0.options.clone() };
            let session = self.0.client.open_session(options).await?;
            Ok(Arc::new(ShardEntry { session, roots: Cache::new() }))
        };
        self.0.shards.get_or_create(shard, open_session).await
    }

    async fn get_root_shard(&self, component: ComponentId) -> Result<ShardId> {
        // The next process with this key must find the same session.
        if self.0.options.key.is_some() {
            return Ok(component.shard);
        }
        self.0.root_shards.get_or_create(component, self.0.client.find_host(component)).await
    }

    /// Requires an operator token. The session stays the same if the component moves; see [`Self::follow_root`].
    pub async fn get_root(&self, component: ComponentId) -> Result<Reference> {
        let entry = self.get_shard_entry(self.get_root_shard(component).await?).await?;
        entry
            .roots
            .get_or_create(component, entry.session.import(Capability::Root(component)))
            .await
    }

    /// Resolves `name` on each use, so keep the result.
    pub async fn get_named_root(&self, name: &str) -> Result<Reference> {
        let component = self.0.client.resolve_name(name).await?;
        self.get_session(self.get_root_shard(component).await?).await?.import_name(name).await
    }

    /// Like [`Self::get_root`], but the result changes its session when the component moves. Keep it.
    pub async fn follow_root(&self, component: ComponentId) -> Result<FollowedRoot> {
        let host = self.0.client.find_host(component).await?;
        FollowedRoot::new(self, RootSource::Component(component), host).await
    }

    /// Like [`Self::follow_root`], for the component that has `name` now.
    pub async fn follow_named_root(&self, name: &str) -> Result<FollowedRoot> {
        let host = self.0.client.find_host(self.0.client.resolve_name(name).await?).await?;
        FollowedRoot::new(self, RootSource::Name(name.to_owned()), host).await
    }

    /// Requires an operator token. The session is in the shard of the component's ID.
    pub async fn get_admin(&self, component: ComponentId) -> Result<Reference> {
        self.get_session(component.shard).await?.import(Capability::Admin(component)).await
    }

    /// Forgets `session`, which has expired, so that the next use of its shard opens a new one.
    pub fn evict_session(&self, session: &Session) {
        let id = session.get_id();
        let mut shards = self.0.shards.0.lock();
        let entry = shards.get(&id.shard).and_then(|cell| cell.get());
        if entry.is_some_and(|entry| entry.session.get_id() == id) {
            shards.remove(&id.shard);
        }
    }

    /// Closes every session. Dropping the pool does so too, but a process may exit first.
    pub async fn close_sessions(&self) -> Result<()> {
        let cells = std::mem::take(&mut *self.0.shards.0.lock());
        let sessions = cells.values().filter_map(|cell| Some(&cell.get()?.session));
        futures::future::join_all(sessions.map(Session::close)).await.into_iter().collect()
    }
}

/// Concurrent users of one key share one creation. A failure is not cached.
pub(crate) struct Cache<K, V>(Mutex<HashMap<K, Arc<OnceCell<V>>>>);

impl<K: Eq + Hash, V: Clone> Cache<K, V> {
    pub fn new() -> Self {
        Self(Mutex::default())
    }

    pub async fn get_or_create(
        &self,
        key: K,
        create: impl Future<Output = Result<V>>,
    ) -> Result<V> {
        let cell = self.0.lock().entry(key).or_default().clone();
        cell.get_or_try_init(|| create).await.cloned()
    }
}
