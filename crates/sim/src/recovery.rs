//! The end of a run: faults stop, everything that is due must happen, and an operator then ends
//! every component and session, after which nothing may be left.

use std::time::Duration;

use vatwork_abi::services::{TERMINATE, TerminateArguments};
use vatwork_native_engine::to_value;
use vatwork_types::{
    control::ControlRequest,
    inspect::{ComponentStatus, ShardStatistics},
    status::ReplicaSummary,
};

use crate::{
    cluster::CONDITION_TIMEOUT,
    faults::add_node,
    invariants::{audit_reference_counts, find_leak, list_stored_messages},
    simulation::{BACKUP_TASK_NAME, Simulation},
    workload::Workload,
};

/// Longer than a kernel delays a commit, so a cluster that was idle at two consecutive checks, with
/// no delivery between them and no uncommitted log entry at either, has committed everything.
pub const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// How long a cluster that has lost a disk gets to repair itself before an operator looks at it.
pub const OPERATOR_DELAY: Duration = Duration::from_secs(40);
/// How long a cluster may have pending work before an operator looks for joins that hold proofs.
const JOIN_REVIEW_DELAY: Duration = Duration::from_secs(15);
const MAX_DEAD_LETTER_PAGE_COUNT: u32 = 20;

impl Simulation {
    /// Returns false if the faults exceeded the tolerance of a group, which rightly waits.
    pub fn recover_from_faults(&mut self) -> bool {
        tracing::debug!(time_us = self.workload.cluster.time.0, "faults stop");
        self.workload.modules.recorder.borrow_mut().are_faults_stopped = true;
        self.workload.set_automatic_placement(false);
        if !self.wait_for_repair() {
            tracing::info!("a group lost its majority");
            self.audit_state();
            return false;
        }
        self.wait_until_idle();
        let cluster = &self.workload.cluster;
        audit_reference_counts(cluster);
        self.workload.model.check_stored_messages(&list_stored_messages(cluster));
        let idle_events = self.workload.model.appended_events.clone();
        self.check_components();
        if self.workload.modules.recorder.borrow().has_streams {
            self.check_stream(idle_events);
        }
        self.record_statistics();
        true
    }

    /// Returns false if no forced recovery is possible.
    pub fn recover_from_data_loss(&mut self) -> bool {
        self.wait_for_equal_replicas();
        if !self.lose_majorities() {
            tracing::info!("a group lost its majority");
            return false;
        }
        self.wait_until_idle();
        audit_reference_counts(&self.workload.cluster);
        self.record_statistics();
        true
    }

    pub fn tear_down(&mut self, has_data_loss: bool) {
        for component in self.workload.model.components.values_mut() {
            component.is_termination_requested = true;
        }
        let arguments = to_value(TerminateArguments { reason: "teardown".into() });
        let components = self.list_components().into_iter();
        self.call_admins(
            TERMINATE,
            components.map(|summary| (summary.component, arguments.clone())).collect(),
        );
        self.wait_until_idle();
        // Discarding stops after a bounded number of pages, and the leak check reports any rest.
        (0..MAX_DEAD_LETTER_PAGE_COUNT).find(|_| self.discard_dead_letters() == 0);
        self.close_sessions();

        let model = &mut self.workload.model;
        model.coverage.add_count("leak check includes promises", 1);
        let cycle_count = model.has_outcome_cycle().into();
        model.coverage.add_count("leak check includes a cycle of outcomes", cycle_count);
        // The model stops at a data loss.
        let trees = (!has_data_loss).then(|| model.count_trees());
        self.wait_while(|simulation| find_leak(&simulation.workload.cluster, trees));
    }

    /// Waits while `find_wait_reason` describes something that has yet to happen.
    pub fn wait_while(&mut self, mut find_wait_reason: impl FnMut(&mut Self) -> Option<String>) {
        let deadline = self.workload.cluster.time + CONDITION_TIMEOUT;
        loop {
            self.faults.end_faults(&mut self.workload.cluster);
            self.advance_time(CHECK_INTERVAL);
            let Some(wait_reason) = find_wait_reason(self) else { return };
            let cluster = &self.workload.cluster;
            assert!(
                cluster.time < deadline,
                "no progress: {wait_reason}\n{}",
                cluster.describe_state()
            );
        }
    }

    fn wait_for_repair(&mut self) -> bool {
        let mut operator_time = self.workload.cluster.time + OPERATOR_DELAY;
        let mut is_repairable = true;
        self.wait_while(|simulation| {
            let cluster = &simulation.workload.cluster;
            if cluster.is_healthy() && !simulation.workload.is_restoring {
                return None;
            }
            if cluster.time >= operator_time {
                operator_time = cluster.time + OPERATOR_DELAY;
                is_repairable = !simulation.has_lost_majority();
                simulation.vouch_for_disks();
                simulation.add_missing_node();
            }
            is_repairable.then(|| "the cluster is not healthy".into())
        });
        is_repairable
    }

    /// A group that is still replacing a replica after one fault may not survive a lost disk too.
    fn has_lost_majority(&self) -> bool {
        let (statuses, damaged_nodes) =
            (self.workload.cluster.get_statuses(), &self.faults.damaged_nodes);
        let mut replicas = statuses.values().flat_map(|status| &status.replicas);
        replicas.any(|ReplicaSummary { shard, voters, .. }| {
            let intact = voters
                .difference(damaged_nodes)
                .filter_map(|voter| statuses.get(voter))
                .filter(|status| status.replicas.iter().any(|replica| replica.shard == *shard));
            !voters.is_disjoint(damaged_nodes) && 2 * intact.count() <= voters.len()
        })
    }

    /// A replica that restarted waits for every other voter, so indefinitely if one was destroyed.
    pub fn vouch_for_disks(&mut self) {
        if self.faults.damaged_nodes.is_disjoint(&self.faults.retired_nodes) {
            return;
        }
        for (node, status) in self.workload.cluster.get_statuses() {
            self.workload.submit_control_request(ControlRequest::VouchForDisk {
                node,
                boot_id: status.boot_id,
                expiry_uptime_ms: Some(status.uptime_ms + 60_000),
            });
        }
    }

    /// With too few eligible nodes, no replica can be replaced and no shard added.
    pub fn add_missing_node(&mut self) {
        let map = self.workload.cluster.get_map();
        let eligible_count = map.nodes.len() - map.draining_nodes.union(&map.down_nodes).count();
        let have_all_joined =
            self.workload.cluster.processes.keys().all(|node| map.nodes.contains_key(node));
        if have_all_joined && eligible_count < map.replica_count as usize {
            add_node(&mut self.workload.cluster);
        }
    }

    pub fn wait_until_idle(&mut self) {
        let mut previous_idle_count = None;
        let mut review_time = self.workload.cluster.time + JOIN_REVIEW_DELAY;
        self.wait_while(|simulation| {
            let wait_reason = simulation.find_pending_work();
            // A timer can fire, and its work can drain, between two checks.
            let idle_count = wait_reason.is_none().then(|| simulation.count_deliveries());
            let is_confirmed =
                std::mem::replace(&mut previous_idle_count, idle_count) == idle_count;
            if wait_reason.is_some() {
                // Its requests block all tasks, and a cut holds their responses until the backup's
                // next step. Every such cut would therefore expire.
                if !simulation.workload.is_task_running(BACKUP_TASK_NAME) {
                    simulation.resume_components();
                    if simulation.workload.cluster.time >= review_time {
                        simulation.terminate_blocked_components();
                        review_time = simulation.workload.cluster.time + JOIN_REVIEW_DELAY;
                    }
                }
                simulation.add_missing_node();
            }
            wait_reason.or((!is_confirmed).then(|| "idle for only one check".into()))
        });
    }

    fn list_statistics(&self) -> Vec<ShardStatistics> {
        let statuses = self.workload.cluster.get_statuses().into_values();
        statuses
            .flat_map(|status| status.replicas)
            .filter_map(|replica| replica.statistics)
            .collect()
    }

    fn count_deliveries(&self) -> u64 {
        self.list_statistics()
            .iter()
            .map(|shard| shard.message_count + shard.notification_count)
            .sum()
    }

    /// A kernel's statistics include its uncommitted batches, whose replication over a slow link can
    /// exceed [`CHECK_INTERVAL`].
    fn find_uncommitted_entries(&self) -> Option<String> {
        let statuses = self.workload.cluster.get_statuses().into_values();
        let ReplicaSummary { shard, commit_index, last_index, .. } =
            statuses.flat_map(|status| status.replicas).find(|replica| {
                replica.statistics.is_some() && replica.commit_index < replica.last_index
            })?;
        Some(format!("shard={shard} has commit_index={commit_index} last_index={last_index}"))
    }

    fn find_pending_work(&self) -> Option<String> {
        let statistics = self.list_statistics();
        if statistics.len() + 1 != self.workload.cluster.get_map().shards.len() {
            return Some("not every shard has one kernel".into());
        }
        let busy_shard = statistics.iter().find(|shard| {
            shard.queued_event_count + shard.outbox_row_count + shard.pending_sweep_count > 0
        });
        busy_shard
            .map(|statistics| format!("{statistics:?}"))
            .or_else(|| self.find_uncommitted_entries())
            .or_else(|| self.workload.find_outstanding_request())
            .or_else(|| self.find_unfinished_move())
            .or_else(|| {
                self.workload
                    .model
                    .find_outstanding_delivery()
                    .filter(|_| !self.workload.has_lost_commits)
            })
    }

    fn find_unfinished_move(&self) -> Option<String> {
        let Workload { cluster, scenario, modules, .. } = &self.workload;
        // The recorder misses a move that stops before it has committed a route.
        let has_moves = scenario.has_moves() || modules.recorder.borrow().has_moves;
        has_moves.then(|| audit_reference_counts(cluster).unfinished_moves.pop())?
    }

    fn record_statistics(&mut self) {
        for statistics in self.list_statistics() {
            assert_eq!(statistics.refused_item_count, 0, "a true channel item was refused");
            let coverage = &mut self.workload.model.coverage;
            coverage.add_count("throttled message", statistics.throttled_message_count);
            coverage.add_count("delayed rejection", statistics.delayed_rejection_count);
        }
    }

    /// Exactly the components that the model knows exist, with its incarnations and terminations.
    fn check_components(&mut self) {
        let summaries = self.list_components().into_iter();
        let mut actual: Vec<_> = summaries
            .map(|summary| {
                (summary.incarnation, matches!(summary.status, ComponentStatus::Terminated { .. }))
            })
            .collect();
        let components = self.workload.model.components.values();
        let mut expected: Vec<_> = components
            .map(|component| (component.incarnation, component.is_termination_requested))
            .collect();
        actual.sort_unstable();
        expected.sort_unstable();
        assert_eq!(actual, expected, "G6: wrong incarnations or terminations");
    }
}
