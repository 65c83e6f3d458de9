//! Describes a worker's replicas to the host.

use std::collections::{BTreeMap, BTreeSet};

use vatwork_replication::{WaitReason, get_history_number};
use vatwork_types::{
    ShardId,
    progress::WorkQueue,
    status::{ReplicaRole, ReplicaSummary},
};

use super::{Event, Leader, Machine, Worker, WorkerSummary};

pub(crate) const NO_LEASE_MESSAGE: &str = "has no lease, because it reaches neither most nodes of \
    the control group nor most nodes of the cluster";

impl Worker {
    pub(crate) fn get_summary(&self) -> WorkerSummary {
        let mut monitored_peers = self.replicator.get_peer_nodes();
        if let Some(Machine::Controller(controller)) =
            self.leaders.get(&ShardId::CONTROL).map(Leader::get_machine)
        {
            monitored_peers.extend(controller.iter_probed_nodes());
        }
        let shards = self.replicator.list_shards().into_iter();
        let replicas = Vec::from_iter(shards.filter_map(|shard| self.summarize_replica(shard)));
        let (mut awaited_nodes, mut shards_without_space) = (BTreeMap::new(), BTreeSet::new());
        for replica in replicas.iter().filter(|replica| replica.waiting_for.is_some()) {
            match self.replicator.get_status(replica.shard).and_then(|status| status.waiting_for) {
                Some(WaitReason::RecoveryAnswers { nodes }) => {
                    awaited_nodes.insert(replica.shard, nodes);
                }
                Some(WaitReason::DiskSpace { .. }) => {
                    shards_without_space.insert(replica.shard);
                }
                _ => {}
            }
        }
        let is_recovered = |replica: &&ReplicaSummary| {
            let get_reason = || self.replicator.get_status(replica.shard)?.waiting_for;
            replica.waiting_for.is_none() || matches!(get_reason(), None | Some(WaitReason::Leader))
        };
        WorkerSummary {
            recovered_shards: replicas
                .iter()
                .filter(is_recovered)
                .map(|replica| replica.shard)
                .collect(),
            awaited_nodes,
            shards_without_space,
            replicas,
            map_version: self.map.version,
            monitored_peers,
            is_compiling: !self.uncompiled_modules.is_empty(),
            is_catching_up: self.replicator.is_catching_up(),
            proposals: self.proposals,
        }
    }

    /// Falls when a leadership ends.
    pub(crate) fn sum_estimated_work_ns(&self) -> u64 {
        let get_work_ns = |leader: &Leader| match leader.get_machine() {
            Machine::Kernel(kernel) => kernel.get_estimated_work_ns(),
            _ => 0,
        };
        self.leaders.values().map(get_work_ns).sum()
    }

    /// Sends the summary to the host if it has changed.
    pub(super) fn send_summary(&mut self) {
        let summary = self.get_summary();
        if summary != self.sent_summary {
            let has_new_peers = summary.monitored_peers != self.sent_summary.monitored_peers;
            self.sent_summary = summary.clone();
            self.events.push(Event::Summary { worker_index: self.index, summary });
            self.events.extend(has_new_peers.then_some(Event::MonitoredPeersChanged));
        }
    }

    fn summarize_replica(&self, shard: ShardId) -> Option<ReplicaSummary> {
        let status = self.replicator.get_status(shard)?;
        let is_leader = status.role == ReplicaRole::Leader;
        let is_forced = shard != ShardId::CONTROL && get_history_number(status.term) > 0;
        let (kernel, recovery_status) = match self.leaders.get(&shard).map(Leader::get_machine) {
            Some(Machine::Kernel(kernel)) => (Some(kernel), kernel.describe_forced_recovery()),
            Some(Machine::Loader(loader)) => (None, loader.describe_wait()),
            Some(Machine::Controller(controller)) => (None, controller.describe_restore()),
            Some(Machine::Migrator(migrator)) => (None, Some(migrator.describe_progress())),
            None if is_leader && shard != ShardId::CONTROL && !self.has_lease => {
                (None, Some(format!("the node {NO_LEASE_MESSAGE}")))
            }
            // Only its kernel can tell whether a forced shard serves.
            None if is_leader && is_forced => {
                (None, Some("the new leader has yet to check the forced recovery".to_owned()))
            }
            _ => (None, None),
        };
        let mut stalls = self.stalls.list_stalls(shard);
        stalls.retain(|stall| is_leader || stall.queue == WorkQueue::LogWrites);
        Some(ReplicaSummary {
            shard,
            role: status.role,
            term: status.term,
            leader: status.leader,
            voters: status.voters,
            learners: status.learners,
            target_version: status.target_version,
            first_index: status.first_index,
            last_index: status.last_index,
            last_term: status.last_term,
            commit_index: status.commit_index,
            applied_index: status.applied_index,
            has_state: status.has_state,
            is_log_incomplete: status.is_log_incomplete,
            log_bytes: status.log_bytes,
            waiting_for: status.waiting_for.map(|reason| reason.to_string()).or(recovery_status),
            stalls,
            statistics: kernel.map(|kernel| kernel.get_statistics()),
            methods: kernel.map_or_else(Vec::new, |kernel| kernel.list_method_series()),
            backup_unix_time_us: match self.leaders.get(&shard).map(Leader::get_machine) {
                Some(Machine::Controller(controller)) => controller.get_backup_time_us(),
                _ => None,
            },
        })
    }
}
