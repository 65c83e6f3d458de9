//! Calls a component through a session in its host, wherever it moves. See `journal/design/following-moves.md`.
//!
//! The acknowledgement of a message to another shard names the target's host. A task then imports the root there, and
//! replaces the reference.
//!
//! Invariant: the reference is replaced only after every message through it has been delivered, which a barrier in its
//! session shows. So messages keep their order, although two sessions are two senders. For example, A is in transit from
//! shard 1 when the root is ready in shard 2. B waits in [`FollowedRoot::submit`] until the barrier behind A returns,
//! and then goes through shard 2. If the barrier does not return in time, B goes through shard 1.

use std::{
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use serde::{Serialize, de::DeserializeOwned};
use tokio::{
    sync::Mutex,
    time::{sleep, timeout},
};
use vatwork_types::{ComponentId, ShardId, session::Capability};

use crate::{Reference, Result, SessionPool};

/// The longest time for which a change of session delays new messages.
const MAX_HOLD_TIME: Duration = Duration::from_millis(500);
/// After this, a further move may have made the attempt obsolete.
const PREPARATION_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// A component's root object, for calls that take one commit also after the component has moved. Its messages are
/// delivered in the order in which they are submitted.
#[derive(Clone)]
pub struct FollowedRoot(Arc<Follower>);

pub(crate) struct Follower {
    pool: SessionPool,
    source: RootSource,
    /// The lock is fair, so waiting messages keep their order.
    current: Mutex<CurrentRoot>,
    is_switching: AtomicBool,
}

/// How a session gets the root.
pub(crate) enum RootSource {
    Component(ComponentId),
    Name(String),
}

struct CurrentRoot {
    reference: Reference,
    submission_count: u64,
}

impl RootSource {
    async fn import_root(&self, pool: &SessionPool, shard: ShardId) -> Result<Reference> {
        let session = pool.get_session(shard).await?;
        match self {
            Self::Component(component) => session.import(Capability::Root(*component)).await,
            Self::Name(name) => session.import_name(name).await,
        }
    }
}

impl FollowedRoot {
    pub(crate) async fn new(pool: &SessionPool, source: RootSource, host: ShardId) -> Result<Self> {
        let reference = source.import_root(pool, host).await?;
        Ok(Self(Arc::new_cyclic(|follower| Follower {
            pool: pool.clone(),
            source,
            current: Mutex::new(CurrentRoot {
                reference: reference.with_follower(follower.clone()),
                submission_count: 0,
            }),
            is_switching: AtomicBool::new(false),
        })))
    }

    /// Like [`Reference::call`], but the call is submitted when this is first polled.
    pub async fn call<R: DeserializeOwned>(
        &self,
        method: &str,
        arguments: &impl Serialize,
    ) -> Result<R> {
        self.submit(|root| root.call(method, arguments)).await.await
    }

    /// Like [`Reference::send`], but the message is submitted when this is first polled.
    pub async fn send(&self, method: &str, arguments: &impl Serialize) -> Result<()> {
        self.submit(|root| root.send(method, arguments)).await.await
    }

    /// Passes the root in the current session to `submit`. A clone that outlives it does not follow the component, and
    /// its messages have no order with later ones.
    pub async fn submit<T>(&self, submit: impl FnOnce(&Reference) -> T) -> T {
        let mut current = self.0.current.lock().await;
        current.submission_count += 1;
        submit(&current.reference)
    }
}

impl Follower {
    /// A message through this follower was saved in a shard that sends it on to `host`.
    pub fn handle_remote_host(follower: &Weak<Self>, host: ShardId) {
        let Some(follower) =
            follower.upgrade().filter(|follower| !follower.is_switching.swap(true, Relaxed))
        else {
            return;
        };
        tokio::spawn(async move {
            if follower.switch_session(host).await.is_none() {
                sleep(RETRY_DELAY).await;
            }
            follower.is_switching.store(false, Relaxed);
        });
    }

    /// Returns `None` if the old session remains in use. Its messages then report any lasting error.
    async fn switch_session(self: &Arc<Self>, host: ShardId) -> Option<()> {
        let (old_root, submission_count) = {
            let current = self.current.lock().await;
            (current.reference.clone(), current.submission_count)
        };
        if old_root.get_session().get_id().shard == host {
            return Some(());
        }
        // The first barrier holds no message back. It does not return while the component is suspended.
        let preparation = async {
            tokio::try_join!(self.source.import_root(&self.pool, host), old_root.submit_barrier())
        };
        let (new_root, ()) = timeout(PREPARATION_TIMEOUT, preparation).await.ok()?.ok()?;
        let mut current = self.current.lock().await;
        // A name gets another component only after a termination, which rejects a barrier that follows the import.
        if current.submission_count != submission_count
            || matches!(self.source, RootSource::Name(_))
        {
            timeout(MAX_HOLD_TIME, old_root.submit_barrier()).await.ok()?.ok()?;
        }
        // The refusal must still stop the later messages.
        if old_root.get_session().has_unread_refusal(old_root.get_name()) {
            return None;
        }
        current.reference = new_root.with_follower(Arc::downgrade(self));
        Some(())
    }
}
