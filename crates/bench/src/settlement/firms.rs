//! The sessions through which one worker calls. A firm makes every call on behalf of its accounts.

use std::{collections::BTreeSet, rc::Rc};

use anyhow::{Result, ensure};
use rustc_hash::FxHashMap;
use settlement::MemberId;
use vatwork_client::{Session, SessionPool};
use vatwork_types::{ComponentId, session::Capability};

use super::{
    MarketPlacement,
    deployment::Deployment,
    layout::{HUB, Layout},
    single_call::CallStream,
};
use crate::workload::{Context, Root, map_concurrently, polling::run_concurrently};

/// Each firm has its own imports in flight as well.
const CONNECTION_CONCURRENCY: usize = 16;

enum Sessions {
    /// A session in each target's host.
    Pool(SessionPool),
    Single(Session),
}

impl Sessions {
    async fn import_root(&self, component: ComponentId) -> Result<Root> {
        Ok(match self {
            Self::Pool(pool) => Root::follow_component(pool, component).await?,
            Self::Single(session) => {
                Root::Fixed(session.import(Capability::Root(component)).await?)
            }
        })
    }
}

struct Firm {
    sessions: Sessions,
    streams: FxHashMap<MemberId, (Root, Rc<CallStream>)>,
}

/// Assigns the accounts to the firms round-robin, within each of `group_count` groups of both.
#[derive(Clone, Copy)]
struct Assignment {
    firm_count: usize,
    /// 1, or the number of markets if a firm's accounts are to be in one market.
    group_count: usize,
}

impl Assignment {
    fn get_firm_index(self, account: MemberId) -> usize {
        let (rank, group) =
            (account as usize / self.group_count, account as usize % self.group_count);
        match self.firm_count.saturating_sub(group).div_ceil(self.group_count) {
            0 => group % self.firm_count,
            group_size => group + rank % group_size * self.group_count,
        }
    }
}

pub struct Firms {
    firms: Vec<Firm>,
    assignment: Assignment,
}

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
        let is_near = deployment.options.placement == MarketPlacement::Near;
        let assignment = Assignment {
            firm_count,
            group_count: if is_near { layout.registries.len() } else { 1 },
        };
        let firms = run_concurrently(0..firm_count, CONNECTION_CONCURRENCY, async |index| {
            let accounts =
                layout.accounts.clone().filter(|id| assignment.get_firm_index(*id) == index);
            let mut options = context.get_session_options();
            let sessions = match session_count {
                None => Sessions::Pool(SessionPool::with_options(&context.client, options)),
                Some(_) => {
                    let first_account = accounts.clone().next().filter(|_| is_near);
                    options.shard =
                        first_account.map(|id| deployment.components[id as usize].shard);
                    Sessions::Single(context.connect_client().await?.open_session(options).await?)
                }
            };
            let targets =
                accounts.flat_map(|id| layout.list_approved_contracts(id).chain([id, HUB]));
            let sender = context.allocate_session_actor();
            let streams = map_concurrently(targets.collect::<BTreeSet<_>>(), async |target| {
                let root = sessions.import_root(deployment.components[target as usize]).await?;
                Ok((target, (root, CallStream::new(context, sender, target))))
            });
            let streams = streams.await?.into_iter().collect();
            Ok((index, Firm { sessions, streams }))
        });
        let mut firms = firms.await?;
        firms.sort_by_key(|(index, _)| *index);
        Ok(Self { firms: firms.into_iter().map(|(_, firm)| firm).collect(), assignment })
    }

    /// `target` is the hub, `account` or a contract that it has approved.
    pub fn get_stream(&self, account: MemberId, target: MemberId) -> &(Root, Rc<CallStream>) {
        &self.firms[self.assignment.get_firm_index(account)].streams[&target]
    }

    /// Call once, after the last reply.
    pub async fn close(self) -> Result<()> {
        let closures = map_concurrently(self.firms, async |Firm { sessions, streams }| {
            streams.values().for_each(|(_, stream)| stream.record_sent_count());
            match sessions {
                Sessions::Pool(pool) => Ok(pool.close_sessions().await?),
                Sessions::Single(session) => Ok(session.close().await?),
            }
        });
        closures.await.map(drop)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn every_firm_has_accounts_and_those_of_one_market_if_there_are_enough_firms() {
        const MARKET_COUNT: u32 = 5;
        for firm_count in 1..20 {
            let assignment = Assignment { firm_count, group_count: MARKET_COUNT as usize };
            let mut markets = BTreeMap::<_, BTreeSet<_>>::new();
            for account in 100..200 {
                markets
                    .entry(assignment.get_firm_index(account))
                    .or_default()
                    .insert(account % MARKET_COUNT);
            }
            assert!(markets.keys().copied().eq(0..firm_count));
            assert_eq!(markets.values().all(|markets| markets.len() == 1), firm_count >= 5);
        }
    }
}
