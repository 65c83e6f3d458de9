//! Destroys the majority of some groups under traffic, and follows the operator's procedure:
//! `cluster recover`, then `replace-shards` for those that cannot serve.
//!
//! The model cannot undo a commit, so it stops here. The checks of replicas, reference counts,
//! progress and leaks continue.

use std::{collections::BTreeSet, time::Duration};

use rand::{Rng, seq::IteratorRandom};
use vatwork_kernel::{AuditScratch, plan_replacements};
use vatwork_types::{
    ShardId,
    backup::{BackupRequest, RestoreStep},
    request::{RequestBody, Response},
    status::ShardHealth,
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
        if !self.remove_lost_nodes() {
            return false;
        }
        self.inject_transient_faults(20);
        let mut vouching_time = self.workload.cluster.time + OPERATOR_DELAY;
        self.wait_while(|simulation| {
            if simulation.workload.cluster.time >= vouching_time {
                vouching_time = simulation.workload.cluster.time + DETECTION_DELAY;
                simulation.vouch_for_disks();
            }
            let lost_shards = simulation.find_lost_shards().unwrap_or_default();
            for &shard in &lost_shards {
                let stale_shard = simulation.find_relaying_shard(shard).unwrap_or(shard);
                assert!(
                    simulation.workload.cluster.commit_log.lock().has_lost_commits(stale_shard),
                    "shard={shard} does not serve, but shard={stale_shard} lost no commit"
                );
            }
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

    /// Returns false if a group has no replica left.
    fn remove_lost_nodes(&mut self) -> bool {
        let node = self.workload.choose_node();
        let cluster = &mut self.workload.cluster;
        let mut lost_nodes = BTreeSet::from_iter(cluster.get_map().nodes.keys().copied());
        lost_nodes.retain(|node| !cluster.processes.contains_key(node));
        let Err(error) = cluster.recover_cluster(node, &lost_nodes) else { return true };
        assert!(error.to_string().contains("no remaining node has the data"), "{error}");
        false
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

    /// The other forced shard whose lost commits are why `shard` does not serve.
    fn find_relaying_shard(&self, shard: ShardId) -> Option<ShardId> {
        let summaries = self.workload.cluster.get_shard_summaries();
        let status = summaries.iter().find(|summary| summary.shard == shard)?.waiting_for.concat();
        let (_, suffix) = status.split_once("through those of shard=")?;
        suffix.split_once(';')?.0.parse().ok().map(ShardId)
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
