//! What an operator asks of one node: its status, and a graceful shutdown.

mod readiness;

use std::{collections::BTreeSet, time::Duration};

use vatwork_types::{
    MonotonicTime, Now, ShardId,
    status::{NodeCounters, NodeStatus},
};

use super::Host;
use crate::{routes::Target, worker::Command};

const HANDOVER_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a node that is shutting down keeps serving, because a successor would have to wait for
/// its modules. See `journal/design/rolling-restarts.md`.
const PEER_COMPILATION_TIMEOUT: Duration = Duration::from_secs(15);

pub struct Shutdown {
    has_handover_started: bool,
    /// Of the wait for compiling peers, and then of the handover.
    deadline: MonotonicTime,
    /// The shards that the node has led since the shutdown began.
    shards: BTreeSet<ShardId>,
    is_handed_over: bool,
}

impl Host {
    pub(super) fn get_uptime_ms(&self, now: Now) -> u64 {
        now.monotonic.duration_since(self.start_time).as_millis() as u64
    }

    /// The estimated time that the kernels on the host's own thread have used. For simulations.
    pub fn sum_estimated_work_ns(&self) -> u64 {
        self.workers.get_inline_worker().sum_estimated_work_ns()
    }

    /// The load that decides the pipeline depth and the batching of appends. For simulations.
    pub fn get_machine_busy_percent(&self) -> u8 {
        self.starvation.get_machine_busy_percent()
    }

    /// Empties the kernels' row caches, for a node that has become idle.
    pub fn release_caches(&mut self, now: Now) {
        self.workers.broadcast_command(now, || Command::ReleaseCaches);
    }

    pub fn get_status(&self, now: Now) -> NodeStatus {
        let summary = self.workers.get_summary();
        let unready_reasons = self.list_unready_reasons(&summary);
        let map = self.map_cache.get_map();
        NodeStatus {
            node: self.config.node,
            boot_id: self.config.boot_id,
            uptime_ms: self.get_uptime_ms(now),
            is_ready: unready_reasons.is_empty(),
            unready_reasons,
            is_shutting_down: self.shutdown.is_some(),
            map_version: map.version,
            shard_count: map.shards.values().filter(|placement| !placement.is_forming()).count(),
            under_replicated_shard_count: map.count_under_replicated_shards(),
            replicas: summary.replicas.into_iter().chain(self.summarize_witness_wait()).collect(),
            peers: self
                .peers
                .iter_active_peers()
                .filter(|&(peer, _)| !self.is_removed(peer))
                .collect(),
            counters: NodeCounters { proposals: summary.proposals, ..self.counters.clone() },
            ..NodeStatus::default()
        }
    }

    /// Transfers every leadership, once no peer is compiling. The driver runs turns until
    /// [`Self::is_handed_over`].
    pub fn begin_shutdown(&mut self, now: Now) {
        self.shutdown.get_or_insert(Shutdown {
            has_handover_started: false,
            deadline: now.monotonic + PEER_COMPILATION_TIMEOUT,
            shards: BTreeSet::new(),
            is_handed_over: false,
        });
        self.update_shutdown(now);
    }

    /// Whether clients have been told a new leader for each shard that can have one, or the
    /// shutdown has timed out.
    pub fn is_handed_over(&self) -> bool {
        self.shutdown.as_ref().is_some_and(|shutdown| shutdown.is_handed_over)
    }

    pub(super) fn update_shutdown(&mut self, now: Now) {
        let Some(shutdown) = &mut self.shutdown else { return };
        if !shutdown.has_handover_started
            && now.monotonic >= shutdown.deadline.min(self.peer_compilation_deadline)
        {
            shutdown.has_handover_started = true;
            shutdown.deadline = now.monotonic + HANDOVER_TIMEOUT;
            self.workers.broadcast_command(now, || Command::BeginShutdown);
        }
        let local_shards = self.replica_leaders.keys();
        shutdown
            .shards
            .extend(local_shards.filter(|&&shard| self.routes.get_target(shard) == Target::Local));
        let is_pending = |shard: &ShardId| {
            let placement = self.map_cache.get_map().shards.get(shard);
            let has_successor = placement
                .is_some_and(|placement| placement.iter_nodes().any(|node| self.peers.is_up(node)));
            has_successor
                && matches!(self.routes.get_target(*shard), Target::Local | Target::Unresolved)
        };
        shutdown.shards.retain(is_pending);
        shutdown.is_handed_over |= shutdown.shards.is_empty() || now.monotonic >= shutdown.deadline;
    }
}
