//! What the nodes used during the measured period. It is read from their status, so that it works
//! on remote clusters too, and repeatedly, so that a node's restart loses one interval at most.

use std::{
    collections::BTreeMap,
    fmt,
    time::{Duration, Instant},
};

use futures::{StreamExt, future::join_all, stream};
use serde::Serialize;
use serde_json::json;
use tokio::time::{sleep, timeout};
use vatwork_client::{Error, Operator};
use vatwork_types::{NodeId, ShardId, inspect::ShardStatistics, status::NodeStatus};

use crate::{
    report::{round_figure, series::MemorySample},
    workload::{Context, Timeline},
};

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const CONNECT_CONCURRENCY: usize = 64;
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// Keeps the status requests to a large cluster at 50 a second.
const SAMPLE_INTERVAL_PER_NODE: Duration = Duration::from_millis(20);

/// The first and the latest reading of each set of counters that never restarts from zero.
struct Readings<K, T>(BTreeMap<K, (T, T)>);

impl<K: Ord, T: Clone + Default> Readings<K, T> {
    /// Without `is_baseline`, a new `key` started from zero during the measured period.
    fn add_reading(&mut self, key: K, reading: T, is_baseline: bool) {
        let first = if is_baseline { reading.clone() } else { T::default() };
        self.0.entry(key).or_insert((first, T::default())).1 = reading;
    }

    fn sum_increases(&self, select: impl Fn(&T) -> u64) -> Option<u64> {
        let increases =
            self.0.values().map(|(first, last)| select(last).saturating_sub(select(first)));
        increases.reduce(u64::saturating_add)
    }
}

pub(crate) struct ResourceUsage {
    start: Instant,
    /// Keyed by node and boot ID.
    processes: Readings<(NodeId, u64), NodeStatus>,
    /// Keyed by shard and epoch.
    kernels: Readings<(ShardId, u64), ShardStatistics>,
    pub memory_samples: Vec<MemorySample>,
}

/// Sums over all nodes, divided by the messages that clients saw complete. `None` if no node
/// reported or no message completed.
#[derive(Debug, Serialize)]
pub(crate) struct ResourceFigures {
    cpu_us_per_message: Option<f64>,
    /// Between nodes.
    packets_per_message: Option<f64>,
    /// Between nodes.
    network_bytes_per_message: Option<f64>,
    fsyncs_per_message: Option<f64>,
    log_bytes_per_message: Option<f64>,
    /// Of the largest node, since its process started.
    peak_rss_mb: Option<f64>,
    /// Method deliveries as the kernels counted them, components' retries included.
    kernel_message_count: Option<u64>,
    notification_count: Option<u64>,
    #[serde(flatten)]
    pub placement: PlacementFigures,
}

#[derive(Debug, Serialize)]
pub(crate) struct PlacementFigures {
    pub move_count: Option<u64>,
    aborted_move_count: Option<u64>,
    /// Of the messages between components, those that stayed in one shard.
    local_fraction: Option<f64>,
}

impl ResourceUsage {
    fn new() -> Self {
        Self {
            start: Instant::now(),
            processes: Readings(BTreeMap::new()),
            kernels: Readings(BTreeMap::new()),
            memory_samples: Vec::new(),
        }
    }

    /// Opens the connections for sampling. In a large cluster, their handshakes would make the first
    /// sample time out, and the usage until the second would not be counted.
    pub async fn connect_to_nodes(context: &Context) {
        let operator = Operator::new(&context.client);
        let topology = context.client.get_topology();
        stream::iter(topology.nodes.keys())
            .for_each_concurrent(CONNECT_CONCURRENCY, async |node| {
                _ = timeout(STATUS_TIMEOUT, operator.get_node_status(*node)).await;
            })
            .await;
    }

    /// Samples every node from now until `period` completes.
    pub async fn measure_during<T>(
        context: &Context,
        period: impl Future<Output = T>,
    ) -> (Self, T) {
        let mut usage = Self::new();
        let node_count = context.client.get_topology().nodes.len() as u32;
        let sample_repeatedly = async {
            loop {
                usage.sample_nodes(context).await;
                sleep(MIN_SAMPLE_INTERVAL.max(SAMPLE_INTERVAL_PER_NODE * node_count)).await;
            }
        };
        let output = tokio::select! {
            output = period => output,
            never = sample_repeatedly => never,
        };
        usage.sample_nodes(context).await;
        (usage, output)
    }

    /// Skips the nodes that do not answer: they may be the subject of a fault.
    async fn sample_nodes(&mut self, context: &Context) {
        let operator = Operator::new(&context.client);
        let topology = context.client.get_topology();
        let requests = topology.nodes.keys().map(async |node| {
            let result = timeout(STATUS_TIMEOUT, operator.get_node_status(*node)).await.ok()?;
            if let Err(Error::Protocol(error)) = &result {
                context.report_progress(format!("node={node} sent an invalid status: {error}"));
            }
            result.ok()
        });
        let elapsed = self.start.elapsed();
        let mut memory =
            MemorySample { time_us: context.clock.get_time_us(), ..Default::default() };
        for sample in join_all(requests).await.into_iter().flatten() {
            memory.add_node(sample.process.gauges.rss_bytes);
            self.add_sample(sample, elapsed);
        }
        self.memory_samples.push(memory);
    }

    fn add_sample(&mut self, sample: NodeStatus, elapsed: Duration) {
        let NodeStatus { node, boot_id, uptime_ms, ref replicas, .. } = sample;
        let is_baseline = Duration::from_millis(uptime_ms) > elapsed
            && !self.processes.0.contains_key(&(node, boot_id));
        for replica in replicas {
            let Some(statistics) = replica.statistics.clone() else { continue };
            self.kernels.add_reading((replica.shard, statistics.epoch), statistics, is_baseline);
        }
        self.processes.add_reading((node, boot_id), sample, is_baseline);
    }

    pub fn compute_figures(&self, timeline: &Timeline) -> ResourceFigures {
        let (_, message_count) = timeline.count_completions();
        let compute_ratio = |select: fn(&NodeStatus) -> u64| {
            let total = self.processes.sum_increases(select).filter(|_| message_count > 0)?;
            Some(round_figure(total as f64 / message_count as f64))
        };
        let peak_rss_bytes =
            self.processes.0.values().map(|(_, last)| last.process.gauges.peak_rss_bytes).max();
        ResourceFigures {
            cpu_us_per_message: compute_ratio(|sample| sample.process.counters.cpu_us),
            packets_per_message: compute_ratio(|sample| sample.counters.sent_packet_count),
            network_bytes_per_message: compute_ratio(|sample| sample.counters.sent_bytes),
            fsyncs_per_message: compute_ratio(|sample| sample.process.counters.fsync_count),
            log_bytes_per_message: compute_ratio(|sample| sample.process.counters.log_bytes),
            peak_rss_mb: peak_rss_bytes.map(|bytes| round_figure(bytes as f64 / 1e6)),
            kernel_message_count: self.kernels.sum_increases(|statistics| statistics.message_count),
            notification_count: self
                .kernels
                .sum_increases(|statistics| statistics.notification_count),
            placement: self.compute_placement_figures(),
        }
    }

    pub fn compute_placement_figures(&self) -> PlacementFigures {
        // This file is also compiled in the tree of release 0.3, whose type lacks these fields.
        let sum_field = |name: &str| {
            self.kernels.sum_increases(|statistics| json!(statistics)[name].as_u64().unwrap_or(0))
        };
        let [local_count, remote_count] = ["local_message_count", "remote_message_count"]
            .map(|name| sum_field(name).unwrap_or(0) as f64);
        PlacementFigures {
            move_count: sum_field("move_count"),
            aborted_move_count: sum_field("aborted_move_count"),
            local_fraction: Some((1e4 * local_count / (local_count + remote_count)).round() / 1e4)
                .filter(|fraction| fraction.is_finite()),
        }
    }
}

impl fmt::Display for PlacementFigures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [move_count, aborted_count] =
            [self.move_count, self.aborted_move_count].map(Option::unwrap_or_default);
        write!(formatter, "{move_count} moves, {aborted_count} aborted")?;
        self.local_fraction.iter().try_for_each(|fraction| {
            write!(formatter, ", {:.1}% of components' messages local", 100.0 * fraction)
        })
    }
}

impl fmt::Display for ResourceFigures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            cpu_us_per_message: Some(cpu_us),
            packets_per_message: Some(packets),
            fsyncs_per_message: Some(fsyncs),
            log_bytes_per_message: Some(log_bytes),
            peak_rss_mb: Some(peak_rss_mb),
            ..
        } = self
        else {
            return writeln!(formatter, "Resource use was not measured");
        };
        writeln!(
            formatter,
            "Per message {cpu_us:.1} us of CPU, {packets:.3} packets, {fsyncs:.3} fsyncs, \
             {log_bytes:.0} log bytes (all nodes)\nPeak RSS    {peak_rss_mb:.0} MB (largest node)\n\
             Placement   {}",
            self.placement
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn usage_spans_restarts_and_excludes_the_time_before_the_period() {
        let mut usage = ResourceUsage::new();
        // Node 1 restarts during the period. Node 2 misses the first sample.
        for (elapsed_s, node, boot_id, uptime_ms, cpu_us) in [
            (0, 1, 7, 9000, 500),
            (1, 1, 7, 10_000, 510),
            (3, 1, 8, 400, 20),
            (1, 2, 7, 10_000, 900),
            (3, 2, 7, 12_000, 940),
        ] {
            let mut sample =
                NodeStatus { node: NodeId(node), boot_id, uptime_ms, ..Default::default() };
            sample.process.counters.cpu_us = cpu_us;
            usage.add_sample(sample, Duration::from_secs(elapsed_s));
        }
        assert_eq!(
            usage.processes.sum_increases(|sample| sample.process.counters.cpu_us),
            Some(70)
        );
    }
}
