//! How a worker reaches a component. `scripts/backport-lifecycle-workload` edits this file.

use anyhow::Result;
use vatwork_client::{FollowedRoot, Reference, SessionPool};
use vatwork_types::ComponentId;

#[derive(Clone)]
pub enum Root {
    /// Through one session.
    Fixed(Reference),
    /// Through a session in the component's host, wherever it moves.
    Followed(FollowedRoot),
}

impl Root {
    pub async fn follow_component(pool: &SessionPool, component: ComponentId) -> Result<Self> {
        Ok(Self::Followed(pool.follow_root(component).await?))
    }

    /// Passes the root to `submit`, at once unless its session is changing.
    pub async fn submit<T>(&self, submit: impl FnOnce(&Reference) -> T) -> T {
        match self {
            Self::Fixed(reference) => submit(reference),
            Self::Followed(root) => root.submit(submit).await,
        }
    }
}
