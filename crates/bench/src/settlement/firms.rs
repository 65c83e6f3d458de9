//! The sessions through which one worker calls. A firm makes every call on behalf of its accounts.

use std::{collections::BTreeSet, rc::Rc};

use anyhow::{Result, ensure};
use rustc_hash::FxHashMap;
use settlement::MemberId;
use vatwork_client::{Reference, Session, SessionPool};
use vatwork_types::{ComponentId, session::Capability};

use super::{
    deployment::Deployment,
    layout::{HUB, Layout},
    single_call::CallStream,
};
use crate::workload::{Context, map_concurrently, polling::run_concurrently};

/// Each firm has its own imports in flight as well.
const CONNECTION_CONCURRENCY: usize = 16;

enum Sessions {
    /// A session in each target's shard.
    Pool(SessionPool),
    Single(Session),
}

impl Sessions {
    async fn import_root(&self, component: ComponentId) -> Result<Reference> {
        Ok(match self {
            Self::Pool(pool) => pool.get_root(component).await?,
            Self::Single(session) => session.import(Capability::Root(component)).await?,
        })
    }
}

struct Firm {
    sessions: Sessions,
    streams: FxHashMap<MemberId, Rc<CallStream>>,
}

/// The accounts are assigned to the firms round-robin.
pub struct Firms(Vec<Firm>);

impl Firms {
    /// Connects this worker's share of `--session-count`, or else one firm with a pool.
    pub async fn connect(
        context: &Context,
        deployment: &Deployment,
        layout: &Layout,
    ) -> Result<Self> {
        let Context { worker_index, worker_count, .. } = *context;
        let session_count = deployment.options.session_count;
        let firm_count = session_count.unwrap_or(worker_count);
        ensure!(
            firm_count >= worker_count,
            "session_count={firm_count} is below the generators' thread_count={worker_count}"
        );
        let firm_count = (firm_count - worker_index).div_ceil(worker_count) as usize;
        let firms = run_concurrently(0..firm_count, CONNECTION_CONCURRENCY, async |index| {
            let options = context.get_session_options();
            let sessions = match session_count {
                None => Sessions::Pool(SessionPool::with_options(&context.client, options)),
                Some(_) => {
                    Sessions::Single(context.connect_client().await?.open_session(options).await?)
                }
            };
            let accounts = layout.accounts.clone().filter(|id| *id as usize % firm_count == index);
            let targets =
                accounts.flat_map(|id| layout.list_approved_contracts(id).chain([id, HUB]));
            let sender = context.allocate_session_actor();
            let streams = map_concurrently(targets.collect::<BTreeSet<_>>(), async |target| {
                let root = sessions.import_root(deployment.components[target as usize]).await?;
                Ok((target, CallStream::new(context, sender, target, root)))
            });
            let streams = streams.await?.into_iter().collect();
            Ok((index, Firm { sessions, streams }))
        });
        let mut firms = firms.await?;
        firms.sort_by_key(|(index, _)| *index);
        Ok(Self(firms.into_iter().map(|(_, firm)| firm).collect()))
    }

    /// `target` is the hub, `account` or a contract that it has approved.
    pub fn get_stream(&self, account: MemberId, target: MemberId) -> &Rc<CallStream> {
        &self.0[account as usize % self.0.len()].streams[&target]
    }

    /// Call once, after the last reply.
    pub async fn close(self) -> Result<()> {
        let closures = map_concurrently(self.0, async |Firm { sessions, streams }| {
            streams.values().for_each(|stream| stream.record_sent_count());
            match sessions {
                Sessions::Pool(pool) => Ok(pool.close_sessions().await?),
                Sessions::Single(session) => Ok(session.close().await?),
            }
        });
        closures.await.map(drop)
    }
}
