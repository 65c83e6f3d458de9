//! Turns a status report into Prometheus metrics.

use std::fmt;

use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, NoLabelSet, text::encode},
    metrics::MetricType::{self, Counter, Gauge, Histogram},
    registry::Registry,
};
use vatwork_types::{
    inspect::ShardStatistics,
    latency::BUCKET_BOUNDS_US,
    method_counts::MethodCounts,
    overload::Cause,
    progress::WorkQueue,
    status::{NodeStatus, ReplicaRole, ReplicaSummary, WorkerTimes},
};

/// Prometheus's own text format. OpenMetrics would add a suffix to the names of shards' counters.
pub(crate) const CONTENT_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

/// The name after the prefix `vatwork_`, the type, the value in a `Source`, and the help text.
type Metric<Source> = (&'static str, MetricType, fn(&Source) -> u64, &'static str);
type Labels = Vec<(&'static str, String)>;

#[rustfmt::skip]
const NODE_METRICS: &[Metric<NodeStatus>] = &[
    ("node_is_ready", Gauge, |node| node.is_ready.into(), "1 if /readyz succeeds."),
    ("node_uptime_ms", Gauge, |node| node.uptime_ms, "Time since the process started."),
    ("node_certificate_expiry_unix_s", Gauge, |node| node.installation.certificate_expiry_unix_s, "When the node's certificate chain expires."),
    ("node_map_version", Gauge, |node| node.map_version, "Version of the node's cluster map."),
    ("node_shard_count", Gauge, |node| node.shard_count as u64, "Shards of the cluster that should have a leader, the control group included."),
    ("node_under_replicated_shard_count", Gauge, |node| node.under_replicated_shard_count as u64, "Shards that are placed on fewer nodes than the replica count."),
    ("node_unreachable_peer_count", Gauge, |node| node.peers.values().filter(|&&is_up| !is_up).count() as u64, "Peers that do not answer this node."),
    ("node_turn_count_total", Counter, |node| node.counters.turn_count, "Iterations of the event loop."),
    ("node_sent_packet_count_total", Counter, |node| node.counters.sent_packet_count, "Packets sent to peers."),
    ("node_sent_heartbeat_count_total", Counter, |node| node.counters.sent_heartbeat_count, "Sent packets that held no message."),
    ("node_sent_bytes_total", Counter, |node| node.counters.sent_bytes, "Bytes sent to peers."),
    ("node_received_packet_count_total", Counter, |node| node.counters.received_packet_count, "Packets received from peers."),
    ("node_received_bytes_total", Counter, |node| node.counters.received_bytes, "Bytes received from peers."),
    ("node_request_count_total", Counter, |node| node.counters.request_count, "Requests from this node's clients."),
    ("node_forwarded_request_count_total", Counter, |node| node.counters.forwarded_request_count, "Clients' requests forwarded to another node."),
    ("node_route_reset_count_total", Counter, |node| node.counters.route_reset_count, "Times that requests to a shard had to be resent."),
    ("node_proposed_entry_count_total", Counter, |node| node.counters.proposals.proposed_entry_count, "Log entries proposed by this node's leaders."),
    ("node_proposed_bytes_total", Counter, |node| node.counters.proposals.proposed_bytes, "Bytes of proposed log entries."),
    ("node_batch_wait_us_total", Counter, |node| node.counters.proposals.batch_wait_us, "Time from each log entry's first foreground work to its proposal."),
    ("node_commit_wait_us_total", Counter, |node| node.counters.proposals.commit_wait_us, "Time from each log entry's proposal to its commit."),
    ("storage_scrubbed_bytes_total", Counter, |node| node.storage.scrubbed_bytes, "Stored bytes that the scrub has read."),
    ("storage_scrub_pass_bytes", Gauge, |node| node.storage.pass_bytes, "Bytes read in the scrub's current pass."),
    ("storage_scrub_previous_pass_bytes", Gauge, |node| node.storage.previous_pass_bytes, "Bytes read in the scrub's last complete pass."),
    ("storage_scrub_pass_end_unix_s", Gauge, |node| node.storage.pass_end_unix_s, "When the scrub's last complete pass ended, or 0."),
    ("storage_replaced_file_count_total", Counter, |node| node.storage.replaced_file_count, "Damaged files that were replaced without a restart."),
    ("storage_finding_count", Gauge, |node| node.storage.findings.len() as u64, "Findings of damage that are not repaired yet."),
    ("storage_preserved_store_count", Gauge, |node| node.storage.preserved_stores.len() as u64, "Damaged stores that repairs have left for an operator to delete."),
    ("process_rss_bytes", Gauge, |node| node.process.gauges.rss_bytes, "Resident memory."),
    ("process_peak_rss_bytes", Gauge, |node| node.process.gauges.peak_rss_bytes, "Most resident memory since the process started."),
    ("process_peer_connection_count", Gauge, |node| node.process.gauges.peer_connection_count as u64, "Connections to peers."),
    ("process_cpu_us_total", Counter, |node| node.process.counters.cpu_us, "CPU time of all threads."),
    ("process_fsync_count_total", Counter, |node| node.process.counters.fsync_count, "Syncs of the log."),
    ("process_log_bytes_total", Counter, |node| node.process.counters.log_bytes, "Bytes written to the log."),
    ("process_log_write_us_total", Counter, |node| node.process.counters.log_write_us, "Time spent writing and syncing the log."),
    ("process_instance_miss_count_total", Counter, |_| vatwork_engine::get_instance_miss_count(), "Deliveries that had to create a Wasm instance, because the pool had none or the last one's memory grew."),
    ("process_dropped_packet_count_total", Counter, |node| node.process.counters.dropped_packet_count, "Packets dropped because a peer's queue was full or its address unknown."),
];

#[rustfmt::skip]
const WORKER_METRICS: &[Metric<WorkerTimes>] = &[
    ("worker_busy_us_total", Counter, |worker| worker.busy_us, "Time in which the worker had work. Its rate is the utilization."),
    ("worker_cpu_us_total", Counter, |worker| worker.cpu_us, "CPU time of the worker's thread."),
    ("worker_lost_us_total", Counter, |worker| worker.lost_us, "Time in which the worker had work but did not run, beyond 7 ms at once."),
];

#[rustfmt::skip]
const REPLICA_METRICS: &[Metric<ReplicaSummary>] = &[
    ("replica_is_leader", Gauge, |replica| (replica.role == ReplicaRole::Leader).into(), "1 if the replica leads its shard."),
    ("replica_has_leader", Gauge, |replica| replica.leader.is_some().into(), "1 if the replica knows a leader."),
    ("replica_is_waiting", Gauge, |replica| replica.waiting_for.is_some().into(), "1 while the replica recovers or cannot serve."),
    ("replica_term", Gauge, |replica| replica.term, "Raft term."),
    ("replica_commit_index", Gauge, |replica| replica.commit_index, "Index of the last committed log entry."),
    ("replica_applied_index", Gauge, |replica| replica.applied_index, "Index of the last applied log entry."),
    ("replica_log_bytes", Gauge, |replica| replica.log_bytes, "Size of the retained log entries."),
];

#[rustfmt::skip]
const SHARD_METRICS: &[Metric<ShardStatistics>] = &[
    ("shard_epoch", Gauge, |shard| shard.epoch, "Changes whenever the shard's counters restart from zero."),
    ("shard_message_count", Counter, |shard| shard.message_count, "Method deliveries."),
    ("shard_notification_count", Counter, |shard| shard.notification_count, "Deliveries to handlers."),
    ("shard_trap_count", Counter, |shard| shard.trap_count, "Deliveries that trapped."),
    ("shard_dead_letter_count", Counter, |shard| shard.dead_letter_count, "Events that became dead letters."),
    ("shard_upgrade_count", Counter, |shard| shard.upgrade_count, "Upgrade attempts, failed ones included."),
    ("shard_upgrade_rejection_count", Counter, |shard| shard.upgrade_rejection_count, "Promises rejected by upgrades."),
    ("shard_retry_count", Counter, |shard| shard.retry_count, "Delivered messages that were sent in response to a rejection."),
    ("shard_delayed_rejection_count", Counter, |shard| shard.delayed_rejection_count, "Rejections withheld by back-off."),
    ("shard_throttled_message_count", Counter, |shard| shard.throttled_message_count, "Deliveries that were postponed because they send to a long queue."),
    ("shard_refused_item_count", Counter, |shard| shard.refused_item_count, "Items from other shards that contradicted this shard's state."),
    ("shard_local_message_count", Counter, |shard| shard.local_message_count, "Components' messages to objects in the same shard."),
    ("shard_remote_message_count", Counter, |shard| shard.remote_message_count, "Components' messages to objects in other shards."),
    ("shard_move_count", Counter, |shard| shard.move_count, "Components that have moved to another shard."),
    ("shard_aborted_move_count", Counter, |shard| shard.aborted_move_count, "Moves to another shard that were aborted."),
    ("shard_stream_event_count", Counter, |shard| shard.stream_event_count, "Events appended to the shard's partition of the streams."),
    ("shard_stream_appended_bytes", Counter, |shard| shard.stream_appended_bytes, "The stored size of those events."),
    ("shard_stream_retained_bytes", Gauge, |shard| shard.stream_retained_bytes, "The stored size of the events that the partition retains."),
    ("shard_load_percent", Gauge, |shard| shard.load_percent.into(), "The share of the last few seconds in which the worker that leads the shard had work that cannot wait."),
    ("shard_queued_event_count", Gauge, |shard| shard.queued_event_count, "Events in components' inboxes."),
    ("shard_outbox_row_count", Gauge, |shard| shard.outbox_row_count, "Items that other shards have not acknowledged."),
    ("shard_pending_sweep_count", Gauge, |shard| shard.pending_sweep_count, "Unfinished sweeper jobs and steps of garbage collection."),
    ("shard_storage_quota_bytes", Gauge, |shard| shard.storage_quota_bytes, "What each component can store at present."),
];

#[rustfmt::skip]
const METHOD_METRICS: &[Metric<MethodCounts>] = &[
    ("method_delivery_count", Counter, |counts| counts.delivery_count, "Deliveries to a method or handler."),
    ("method_failure_count", Counter, |counts| counts.failure_count, "Deliveries that returned an error, trapped or rejected a promise."),
    ("method_cpu_ns", Counter, |counts| counts.cpu_ns, "CPU time of the deliveries, estimated from their fuel and syscalls."),
];

pub(crate) fn render_metrics(status: NodeStatus) -> String {
    let mut registry = Registry::with_prefix("vatwork");
    registry.register_collector(Box::new(StatusCollector(status)));
    let mut text = String::new();
    encode(&mut text, &registry).expect("writing to a string cannot fail");
    text
}

#[derive(Debug)]
struct StatusCollector(NodeStatus);

impl Collector for StatusCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let (node, encoder) = (&self.0, &mut encoder);
        for (name, kind, get_value, help) in NODE_METRICS {
            encoder.encode_descriptor(name, help, None, *kind)?.encode_gauge(&get_value(node))?;
        }
        let version = vec![("version", node.installation.version.clone())];
        encode_family(encoder, "build_info", Gauge, "Always 1.", [(version, 1)])?;
        for (name, kind, get_value, help) in WORKER_METRICS {
            let samples = (1..).zip(&node.process.workers).map(|(index, worker): (u32, _)| {
                (vec![("worker", index.to_string())], get_value(worker))
            });
            encode_family(encoder, name, *kind, help, samples)?;
        }
        for (name, kind, get_value, help) in REPLICA_METRICS {
            let replicas = node.replicas.iter();
            let samples = replicas.map(|replica| (create_labels(replica), get_value(replica)));
            encode_family(encoder, name, *kind, help, samples)?;
        }
        for (name, kind, get_value, help) in SHARD_METRICS {
            let samples = node.replicas.iter().filter_map(|replica| {
                Some((create_labels(replica), get_value(replica.statistics.as_ref()?)))
            });
            encode_family(encoder, name, *kind, help, samples)?;
        }
        encode_backup_time(encoder, node)?;
        encode_methods(encoder, node)?;
        encode_refusals(encoder, node)?;
        encode_stalls(encoder, node)?;
        encode_call_latency(encoder, node)
    }
}

fn encode_backup_time(encoder: &mut DescriptorEncoder, node: &NodeStatus) -> fmt::Result {
    let samples = (node.replicas.iter()).filter_map(|replica| {
        Some((create_labels(replica), replica.backup_unix_time_us? / 1_000_000))
    });
    let help = "Time of the newest cut that a continuous backup has confirmed.";
    encode_family(encoder, "backup_cut_unix_s", Gauge, help, samples)
}

fn encode_methods(encoder: &mut DescriptorEncoder, node: &NodeStatus) -> fmt::Result {
    // The encoder writes a label's value as it is, and a module chooses these names.
    let escape = |text: &str| text.replace('\\', "\\\\").replace('"', "\\\"").replace('\n', "\\n");
    for (name, kind, get_value, help) in METHOD_METRICS {
        let samples = node.replicas.iter().flat_map(|replica| {
            replica.methods.iter().map(|series| {
                let mut labels = create_labels(replica);
                let module = series.module.map_or("other".into(), |module| format!("{module:.12}"));
                labels.push(("module", module));
                labels.push(("package", escape(&series.package)));
                labels.push(("method", escape(&series.method)));
                (labels, get_value(&series.counts))
            })
        });
        encode_family(encoder, name, *kind, help, samples)?;
    }
    Ok(())
}

/// Every cause has a series from the start, so that `rate` sees its first refusals.
fn encode_refusals(encoder: &mut DescriptorEncoder, node: &NodeStatus) -> fmt::Result {
    let samples = node.replicas.iter().filter_map(|replica| {
        let counts = &replica.statistics.as_ref()?.overload_refusal_counts;
        Some(Cause::OF_SHARDS.map(|cause| {
            let mut labels = create_labels(replica);
            labels.push(("cause", cause.get_name().to_owned()));
            (labels, counts.get(&cause).copied().unwrap_or(0))
        }))
    });
    let help = "Requests refused because of overload.";
    encode_family(encoder, "shard_overload_refusal_count", Counter, help, samples.flatten())
}

fn create_labels(replica: &ReplicaSummary) -> Labels {
    vec![("shard", replica.shard.to_string())]
}

/// `encode_gauge` writes a sample under exactly `name`, which suits a counter too.
fn encode_family(
    encoder: &mut DescriptorEncoder,
    name: &str,
    kind: MetricType,
    help: &str,
    samples: impl IntoIterator<Item = (Labels, u64)>,
) -> fmt::Result {
    let mut family = encoder.encode_descriptor(name, help, None, kind)?;
    samples
        .into_iter()
        .try_for_each(|(labels, value)| family.encode_family(&labels)?.encode_gauge(&value))
}

fn encode_stalls(encoder: &mut DescriptorEncoder, node: &NodeStatus) -> fmt::Result {
    let samples = node.replicas.iter().flat_map(|replica| {
        replica.stalls.iter().map(|stall| {
            let queue = match stall.queue {
                WorkQueue::Thread => "thread",
                WorkQueue::Commits => "commits",
                WorkQueue::Requests => "requests",
                WorkQueue::Deliveries => "deliveries",
                WorkQueue::Channel(_) => "channel",
                WorkQueue::LogWrites => "log_writes",
            };
            let mut labels = create_labels(replica);
            labels.push(("queue", queue.to_owned()));
            let destination = stall.queue.get_destination();
            labels.extend(destination.map(|shard| ("destination", shard.to_string())));
            (labels, stall.age_ms)
        })
    });
    let help = "How long a stalled queue has not advanced. Absent while it advances.";
    encode_family(encoder, "replica_stall_age_ms", Gauge, help, samples)
}

fn encode_call_latency(encoder: &mut DescriptorEncoder, node: &NodeStatus) -> fmt::Result {
    let histogram = &node.call_latency;
    let bounds = BUCKET_BOUNDS_US.iter().map(|&bound_us| bound_us as f64 / 1e6);
    let bounds = bounds.chain([f64::INFINITY]);
    let buckets = Vec::from_iter(bounds.zip(histogram.bucket_counts.iter().copied()));
    let (sum, count) = (histogram.sum_us as f64 / 1e6, histogram.get_total_count());
    let help = "Time from accepting a call until its outcome is committed.";
    encoder
        .encode_descriptor("call_latency_seconds", help, None, Histogram)?
        .encode_histogram::<NoLabelSet>(sum, count, &buckets, None)
}

#[cfg(test)]
mod tests {
    use vatwork_types::{ShardId, progress::Stall};

    use super::*;

    #[test]
    fn latency_buckets_are_cumulative_and_in_seconds() {
        let mut report = NodeStatus::default();
        for latency_us in [150, 151, 100_000_000] {
            report.call_latency.record_latency(std::time::Duration::from_micros(latency_us));
        }
        let text = render_metrics(report);
        for sample in [
            r#"bucket{le="0.00015"} 1"#,
            r#"bucket{le="80.0"} 2"#,
            r#"bucket{le="+Inf"} 3"#,
            "sum 100.000301",
            "count 3",
        ] {
            assert!(text.contains(&format!("\nvatwork_call_latency_seconds_{sample}\n")), "{text}");
        }
    }

    #[test]
    fn samples_of_one_metric_follow_its_help_text_and_type() {
        let mut report = NodeStatus::default();
        report.counters.turn_count = 9;
        for (shard, role) in [(ShardId(1), ReplicaRole::Leader), (ShardId(2), ReplicaRole::Learner)]
        {
            report.replicas.push(ReplicaSummary { shard, role, ..Default::default() });
        }
        report.replicas[0].statistics =
            Some(ShardStatistics { trap_count: 4, ..Default::default() });
        report.replicas[0].stalls =
            vec![Stall { queue: WorkQueue::Channel(ShardId(3)), age_ms: 6000 }];
        let text = render_metrics(report);
        for expected in [
            "# HELP vatwork_replica_is_leader 1 if the replica leads its shard.\n\
            # TYPE vatwork_replica_is_leader gauge\n\
            vatwork_replica_is_leader{shard=\"1\"} 1\n\
            vatwork_replica_is_leader{shard=\"2\"} 0\n",
            " counter\nvatwork_node_turn_count_total 9\n",
            " counter\nvatwork_shard_trap_count{shard=\"1\"} 4\n#",
            "\nvatwork_replica_stall_age_ms{shard=\"1\",queue=\"channel\",destination=\"3\"} 6000\n",
        ] {
            assert!(text.contains(expected), "{text}");
        }
    }
}
