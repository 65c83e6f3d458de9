//! Runs a driver for each active rollout while this node leads the control group.

use std::{collections::BTreeSet, convert::Infallible, sync::Arc, time::Duration};

use tokio::{task::JoinSet, time::timeout};
use vatwork_client::{Operator, Result};
use vatwork_types::{RolloutId, ShardId};

use crate::{Gateway, authentication::Caller};

/// A driver that has failed, or whose rollout this node's map still lists, starts again after this.
const RESTART_DELAY: Duration = Duration::from_millis(200);
/// Sessions that are not closed by then expire instead.
const SESSION_CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

impl Gateway {
    pub(crate) async fn supervise_rollouts(&self) -> Infallible {
        let (mut drivers, mut driven_rollouts) = (JoinSet::new(), BTreeSet::new());
        loop {
            match self.list_own_rollouts() {
                // A driver ends by itself, once it has recorded the upgrades that are in flight.
                Some(rollouts) => {
                    for id in rollouts.into_iter().filter(|id| driven_rollouts.insert(*id)) {
                        drivers.spawn(self.clone().run_driver(id));
                    }
                }
                None => (drivers, driven_rollouts) = Default::default(),
            }
            tokio::select! {
                () = self.0.rollout_changes.notified() => {}
                Some(id) = drivers.join_next() => {
                    driven_rollouts.remove(&id.expect("a driver neither panics nor is aborted"));
                }
            }
        }
    }

    /// `None` unless this node leads the control group.
    fn list_own_rollouts(&self) -> Option<BTreeSet<RolloutId>> {
        let tables = self.0.tables.lock();
        let is_leader = tables.leaders.get(&ShardId::CONTROL) == Some(&self.0.node);
        tables.map.as_ref().filter(|_| is_leader).map(|map| map.active_rollouts.clone())
    }

    async fn run_driver(self, id: RolloutId) -> RolloutId {
        let drive = |operator| async move { vatwork_rollouts::drive_rollout(&operator, id).await };
        if let Err(error) = self.run_as_driver(drive).await {
            tracing::warn!(rollout = %id, %error, "a rollout's driver starts again");
        }
        tokio::time::sleep(RESTART_DELAY).await;
        id
    }

    /// Each `task` has a client of its own, whose unanswered requests end with it.
    pub(crate) async fn run_as_driver<T, F: Future<Output = Result<T>>>(
        &self,
        task: impl FnOnce(Operator) -> F,
    ) -> Result<T> {
        let caller = Arc::new(Caller::for_rollout_driver());
        let operator = Operator::new(&self.connect_local_client(&caller).await?);
        let result = task(operator.clone()).await;
        _ = timeout(SESSION_CLOSE_TIMEOUT, operator.get_pool().close_sessions()).await;
        result
    }
}
