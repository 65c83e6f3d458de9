//! Turns the counters that nodes report into rates, latency quantiles and health. A node answers
//! from memory, so a sample costs no commit and needs no quorum.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Add,
    time::{Duration, UNIX_EPOCH},
};

use serde::Serialize;
use serde_json::{Value, json};
use vatwork_client::{ClusterSurvey, Operator, Result};
use vatwork_types::{
    NodeId, ShardId,
    cluster_map::ClusterMap,
    inspect::ShardStatistics,
    latency::LatencyHistogram,
    status::{NodeStatus, ReplicaRole, ShardSummary, summarize_shards},
};

use crate::{
    observer::{Observer, apply_timeout},
    upgrades::UpgradeTracker,
};

const MAX_SAMPLE_COUNT: usize = 180;
/// Each of these many nodes adds a second to the interval between samples.
const NODES_PER_SECOND: usize = 100;

fn find_statistics(report: &NodeStatus, shard: ShardId) -> Option<&ShardStatistics> {
    report.replicas.iter().find(|replica| replica.shard == shard)?.statistics.as_ref()
}

/// Two consecutive reports of one process.
#[derive(Clone, Copy)]
struct Interval<'a> {
    earlier: &'a NodeStatus,
    later: &'a NodeStatus,
}

impl Interval<'_> {
    /// The increase of a counter per second, by the node's own clock.
    fn compute_rate(self, get_counter: impl Fn(&NodeStatus) -> Option<u64>) -> Option<f64> {
        let increase = get_counter(self.later)?.checked_sub(get_counter(self.earlier)?)?;
        let duration_ms = self.later.uptime_ms.checked_sub(self.earlier.uptime_ms)?;
        Some(increase as f64 * 1000.0 / duration_ms.max(1) as f64)
    }

    fn compute_call_rate(self) -> Option<f64> {
        self.compute_rate(|report| Some(report.call_latency.get_total_count()))
    }
}

#[derive(Serialize)]
struct Sample {
    unix_time_us: u64,
    p50_us: Option<f64>,
    p99_us: Option<f64>,
    /// Each rate is `None` if nothing was measured.
    call_rate: Option<f64>,
    message_rate: Option<f64>,
    rejection_rate: Option<f64>,
    trap_rate: Option<f64>,
    /// The shards' rates lack some shard.
    is_partial: bool,
}

#[derive(Default)]
pub struct Sampler {
    map: ClusterMap,
    /// Of the nodes that answered.
    reports: BTreeMap<NodeId, NodeStatus>,
    earlier_reports: BTreeMap<NodeId, NodeStatus>,
    samples: VecDeque<Sample>,
    upgrades: UpgradeTracker,
}

impl Sampler {
    pub fn get_interval(&self) -> Duration {
        Duration::from_secs(self.map.nodes.len().div_ceil(NODES_PER_SECOND).max(1) as u64)
    }

    /// Returns the overview page's data.
    pub async fn take_sample(&mut self, observer: &Observer) -> Result<Value> {
        let unix_time_us = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        self.fetch_reports(&observer.operator).await?;
        let shards = summarize_shards(&self.map, &self.reports);
        observer.set_leaders(
            shards.iter().filter_map(|shard| Some((shard.shard, shard.leader?))).collect(),
        );
        if !self.earlier_reports.is_empty() {
            self.append_sample(unix_time_us, &shards);
        }
        self.update_upgrades(observer, unix_time_us, &shards).await;
        Ok(json!({
            "unix_time_us": unix_time_us,
            "interval_ms": self.get_interval().as_millis(),
            "nodes": Vec::from_iter(self.map.nodes.keys().map(|&node| self.describe_node(node))),
            "shards": Vec::from_iter(shards.iter().map(|shard| self.describe_shard(shard))),
            "samples": self.samples,
            "upgrades": self.upgrades.get_upgrades(),
        }))
    }

    async fn fetch_reports(&mut self, operator: &Operator) -> Result<()> {
        // Without any report, only these requests tell whether the token is still valid.
        let known_map = (!self.reports.is_empty()).then(|| self.map.clone());
        if known_map.is_none() {
            apply_timeout(operator.get_client().refresh_topology()).await?;
        }
        let ClusterSurvey { map, statuses } =
            operator.survey_cluster(known_map, 2 * self.get_interval()).await?;
        // A node that did not answer keeps its last report, so that its calls are counted later.
        self.earlier_reports.append(&mut self.reports);
        (self.map, self.reports) = (map, statuses);
        Ok(())
    }

    async fn update_upgrades(
        &mut self,
        observer: &Observer,
        unix_time_us: u64,
        shards: &[ShardSummary],
    ) {
        for summary in shards {
            if let Some(statistics) = self.find_statistics(summary).cloned() {
                self.upgrades.start_query(&observer.operator, summary.shard, &statistics);
            }
        }
        // The cached names can be older than an upgrade's component.
        if self.upgrades.has_queries() || self.upgrades.lacks_names() {
            observer.refresh_names();
        }
        let window_start_us = self.samples.front().map_or(0, |sample| sample.unix_time_us);
        self.upgrades.collect_answers(unix_time_us, window_start_us).await;
        self.upgrades.set_names(&observer.names.get_value().unwrap_or_default());
    }

    fn find_interval(&self, node: NodeId) -> Option<Interval<'_>> {
        let (earlier, later) = (self.earlier_reports.get(&node)?, self.reports.get(&node)?);
        (earlier.boot_id == later.boot_id).then_some(Interval { earlier, later })
    }

    fn find_statistics(&self, summary: &ShardSummary) -> Option<&ShardStatistics> {
        find_statistics(self.reports.get(&summary.leader?)?, summary.shard)
    }

    fn compute_shard_rate(
        &self,
        summary: &ShardSummary,
        get_counter: fn(&ShardStatistics) -> u64,
    ) -> Option<f64> {
        let epoch = self.find_statistics(summary)?.epoch;
        self.find_interval(summary.leader?)?.compute_rate(|report| {
            let statistics = find_statistics(report, summary.shard);
            Some(statistics.filter(|statistics| statistics.epoch == epoch).map_or(0, get_counter))
        })
    }

    fn append_sample(&mut self, unix_time_us: u64, shards: &[ShardSummary]) {
        let intervals = self.reports.keys().filter_map(|&node| self.find_interval(node));
        let mut latency = LatencyHistogram::default();
        for Interval { earlier, later } in intervals.clone() {
            latency.add_difference(&earlier.call_latency, &later.call_latency);
        }
        let sum_rates = |get_counter: fn(&ShardStatistics) -> u64| {
            shards
                .iter()
                .filter_map(|shard| self.compute_shard_rate(shard, get_counter))
                .reduce(f64::add)
        };
        let sample = Sample {
            unix_time_us,
            p50_us: latency.estimate_quantile_us(0.5),
            p99_us: latency.estimate_quantile_us(0.99),
            call_rate: intervals.filter_map(Interval::compute_call_rate).reduce(f64::add),
            message_rate: sum_rates(|statistics| statistics.message_count),
            rejection_rate: sum_rates(|statistics| statistics.upgrade_rejection_count),
            trap_rate: sum_rates(|statistics| statistics.trap_count),
            is_partial: (shards.iter().filter(|shard| shard.shard != ShardId::CONTROL))
                .any(|shard| self.compute_shard_rate(shard, |_| 0).is_none()),
        };
        if self.samples.len() == MAX_SAMPLE_COUNT {
            self.samples.pop_front();
        }
        self.samples.push_back(sample);
    }

    fn describe_node(&self, node: NodeId) -> Value {
        let (report, interval) = (self.reports.get(&node), self.find_interval(node));
        let state = match report {
            None => "unreachable",
            Some(_) if self.map.draining_nodes.contains(&node) => "draining",
            Some(report) if report.is_ready => "ready",
            Some(_) => "not ready",
        };
        let replicas = report.iter().flat_map(|report| &report.replicas);
        let get_cpu_us = |report: &NodeStatus| Some(report.process.counters.cpu_us);
        json!({
            "node": node,
            "descriptor": self.map.nodes[&node],
            "state": state,
            "replica_count": self.map.iter_node_shards(node).count(),
            "leader_count": report.map(|_| replicas.filter(|replica| replica.role == ReplicaRole::Leader).count()),
            "uptime_ms": report.map(|report| report.uptime_ms),
            "rss_bytes": report.map(|report| report.process.gauges.rss_bytes),
            "cpu_us_per_s": interval.and_then(|interval| interval.compute_rate(get_cpu_us)),
            "call_rate": interval.and_then(Interval::compute_call_rate),
        })
    }

    fn describe_shard(&self, summary: &ShardSummary) -> Value {
        json!({
            "summary": summary,
            "is_dedicated": self.map.shards[&summary.shard].is_dedicated,
            "statistics": self.find_statistics(summary),
            "message_rate": self.compute_shard_rate(summary, |statistics| statistics.message_count),
        })
    }
}
