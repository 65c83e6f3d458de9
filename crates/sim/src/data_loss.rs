//! Destroys the majority of some groups under traffic, and follows the operator's procedure:
//! `force-recover` from the best survivor, then `replace-shards` for those that cannot serve.
//!
//! The model cannot undo a commit, so it stops here. The checks of replicas, reference counts,
//! progress and leaks continue.

use std::{collections::BTreeSet, time::Duration};

use rand::{Rng, seq::IteratorRandom};
use vatwork_kernel::{AuditScratch, plan_replacements};
use vatwork_storage::StateStore;
use vatwork_types::{
    NodeId, ShardId,
    backup::{BackupRequest, RestoreStep},
    control::ControlRequest,
    request::{RequestBody, Response},
    status::{ReplicaSummary, ShardHealth},
};

use crate::{
    faults::{Fault, add_node},
    invariants::read_committed_shards,
    recovery::{CHECK_INTERVAL, OPERATOR_DELAY},
    scenario::Scenario,
    simulation::Simulation,
};

/// Longer than a packet can be delayed, and than an election takes.
const DETECTION_DELAY: Duration = Duration::from_secs(8);

impl Simulation {
    /// Requires a healthy cluster. Returns false if a group has no replica left.
    pub fn lose_majorities(&mut self) -> bool {
        self.destroy_replicas();
        let Some(stale_shards) = self.force_recoveries() else { return false };
        self.inject_transient_faults(20);
        let mut vouching_time = self.workload.cluster.time + OPERATOR_DELAY;
        self.wait_while(|simulation| {
            if simulation.workload.cluster.time >= vouching_time {
                vouching_time = simulation.workload.cluster.time + DETECTION_DELAY;
                simulation.vouch_for_disks();
            }
            let lost_shards = simulation.find_lost_shards().unwrap_or_default();
            assert!(
                lost_shards.is_subset(&stale_shards),
                "lost_shards={lost_shards:?} do not serve, but only {stale_shards:?} lost a commit"
            );
            if !lost_shards.is_empty() {
                simulation.replace_shards(&lost_shards);
            }
            simulation.add_missing_node();
            (!simulation.workload.cluster.is_healthy()).then(|| "a forced recovery".into())
        });
        true
    }

    fn inject_transient_faults(&mut self, step_count: u32) {
        let fault_weights = Fault::ALL.map(|fault| fault.is_transient().into());
        let scenario = Scenario { fault_weights, ..(*self.workload.scenario).clone() };
        for _ in 0..step_count {
            self.advance_time(CHECK_INTERVAL);
            let cluster = &mut self.workload.cluster;
            self.faults.run_step(cluster);
            if cluster.random.random_bool(scenario.fault_probability) {
                self.faults.inject_fault(cluster, &scenario);
            }
        }
        self.faults.end_faults(&mut self.workload.cluster);
    }

    /// Leaves one replica of a random group, which may have been cut off for the last operations.
    fn destroy_replicas(&mut self) {
        let (cluster, scenario) = (&mut self.workload.cluster, self.workload.scenario.clone());
        let map = cluster.get_map();
        let placement = map.shards.values().choose(&mut cluster.random).expect("a group exists");
        let survivor =
            *placement.replicas.iter().choose(&mut cluster.random).expect("it has a replica");
        let isolation_step = cluster.random.random_range(0..25);
        for step in 0..20 {
            if step == isolation_step {
                self.workload.cluster.isolate_node(survivor);
            }
            self.workload.submit_random_operation();
            let interval = scenario.step_interval.sample(&mut self.workload.cluster.random);
            self.advance_time(interval.min(Duration::from_millis(100)));
        }
        self.workload.disconnect_sessions();
        self.workload.has_lost_commits = true;
        for &node in placement.replicas.iter().filter(|&&node| node != survivor) {
            self.workload.cluster.crash_node(node);
            self.faults.retired_nodes.insert(node);
            self.faults.damaged_nodes.insert(node);
            add_node(&mut self.workload.cluster);
        }
        self.workload.cluster.network.blocked_links.clear();
        self.advance_time(DETECTION_DELAY);
    }

    fn list_replicas(&self, shard: ShardId) -> Vec<(NodeId, u64, ReplicaSummary)> {
        let statuses = self.workload.cluster.get_statuses().into_values();
        let replicas = statuses.filter_map(|status| {
            let replica = status.replicas.into_iter().find(|replica| replica.shard == shard)?;
            Some((status.node, status.boot_id, replica))
        });
        replicas.filter(|(.., replica)| replica.applied_index > 0).collect()
    }

    /// Returns the shards whose survivor may lack a commit.
    fn force_recoveries(&mut self) -> Option<BTreeSet<ShardId>> {
        let mut stale_shards = BTreeSet::new();
        for &shard in self.workload.cluster.get_map().shards.keys() {
            let replicas = self.list_replicas(shard).into_iter();
            let (node, boot_id, replica) =
                replicas.max_by_key(|(.., replica)| replica.last_index)?;
            let voters = replica.voters;
            if 2 * voters.difference(&self.faults.retired_nodes).count() > voters.len() {
                continue;
            }
            let cluster = &self.workload.cluster;
            let applied = cluster.disks[&node].state.get_applied_state(shard)?;
            if cluster.commit_log.lock().rewind_history(shard, &applied) {
                stale_shards.insert(shard);
            }
            let request = ControlRequest::ForceSoleVoter {
                node,
                boot_id,
                shard,
                log_position: None,
                expiry_uptime_ms: None,
            };
            self.execute_requests(vec![RequestBody::Control(request)]);
        }
        Some(stale_shards)
    }

    /// `None` while a shard has yet to find out whether it can serve.
    fn find_lost_shards(&self) -> Option<BTreeSet<ShardId>> {
        let summaries = self.workload.cluster.get_shard_summaries().into_iter();
        summaries
            .filter(|summary| summary.health == ShardHealth::Unavailable)
            .map(|summary| {
                summary.waiting_for.concat().contains("replace-shards").then_some(summary.shard)
            })
            .collect()
    }

    fn replace_shards(&mut self, lost_shards: &BTreeSet<ShardId>) {
        tracing::info!(?lost_shards, "replacing lost shards");
        let cluster = &mut self.workload.cluster;
        let plan = read_committed_shards(cluster, |shards| {
            plan_replacements(shards, lost_shards, AuditScratch::default().sorter, cluster.time.0)
        });
        let attempt = cluster.random.random();
        let create_steps =
            |step: RestoreStep| lost_shards.iter().map(move |&shard| (shard, step.clone()));
        let loads = plan.chunks.into_iter().flat_map(|(shard, chunks)| {
            (0..).zip(chunks).map(move |(chunk_index, chunk)| {
                (shard, RestoreStep::Load { chunk_index, chunk: chunk.into_bytes() })
            })
        });
        let steps = create_steps(RestoreStep::BeginReplacement).chain(loads);
        for (shard, step) in steps.chain(create_steps(RestoreStep::Finish)) {
            let request = RequestBody::Backup(shard, BackupRequest::Restore(attempt, step));
            assert_eq!(self.execute_requests(vec![request]), [Response::Done], "shard={shard}");
        }
        self.inject_transient_faults(4);
        self.advance_time(DETECTION_DELAY);
    }
}
