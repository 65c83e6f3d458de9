//! Renders a status report in Prometheus's text format.
//!
//! Every numeric field becomes a metric, so a new counter in the host or kernel needs no code here.
//! Labels hold only numbers and the version, so nothing needs escaping.

use std::collections::BTreeMap;

use serde::Serialize;
use serde_json::{Value, json};
use vatwork_types::{
    latency::{BUCKET_BOUNDS_US, LatencyHistogram},
    status::{NodeStatus, ReplicaRole},
};

#[derive(Clone, Copy)]
enum MetricKind {
    Counter,
    Gauge,
}

/// The text of each metric by name. The format requires a metric's samples to be adjacent.
#[derive(Default)]
struct MetricFamilies(BTreeMap<String, String>);

impl MetricFamilies {
    fn add_fields(&mut self, kind: MetricKind, prefix: &str, labels: &str, record: impl Serialize) {
        let Ok(Value::Object(fields)) = serde_json::to_value(record) else { return };
        let (type_name, suffix) = match kind {
            MetricKind::Counter => ("counter", "_total"),
            MetricKind::Gauge => ("gauge", ""),
        };
        for (field, value) in fields {
            let number = match value {
                Value::Number(number) => number,
                Value::Bool(flag) => u8::from(flag).into(),
                _ => continue,
            };
            let name = format!("vatwork_{prefix}{field}{suffix}");
            let sample = format!("{name}{labels} {number}\n");
            self.0
                .entry(name)
                .or_insert_with_key(|name| format!("# TYPE {name} {type_name}\n"))
                .push_str(&sample);
        }
    }
}

pub(crate) fn render_metrics(node: &NodeStatus) -> String {
    let mut families = MetricFamilies::default();
    let node_gauges = json!({
        "is_ready": node.is_ready,
        "uptime_ms": node.uptime_ms,
        "certificate_expiry_unix_s": node.installation.certificate_expiry_unix_s,
        "map_version": node.map_version,
        "unreachable_peer_count": node.peers.values().filter(|&&is_reachable| !is_reachable).count(),
    });
    families.add_fields(MetricKind::Gauge, "node_", "", node_gauges);
    let version_label = format!("{{version=\"{}\"}}", node.installation.version);
    families.add_fields(MetricKind::Gauge, "build_", &version_label, json!({"info": 1}));
    families.add_fields(MetricKind::Counter, "node_", "", &node.counters);
    families.add_fields(MetricKind::Gauge, "process_", "", &node.process.gauges);
    families.add_fields(MetricKind::Counter, "process_", "", &node.process.counters);
    for replica in &node.replicas {
        let labels = format!("{{shard=\"{}\"}}", replica.shard);
        let replica_gauges = json!({
            "is_leader": replica.role == ReplicaRole::Leader,
            "has_leader": replica.leader.is_some(),
            "is_waiting": replica.waiting_for.is_some(),
            "term": replica.term,
            "commit_index": replica.commit_index,
            "applied_index": replica.applied_index,
            "log_bytes": replica.log_bytes,
        });
        families.add_fields(MetricKind::Gauge, "replica_", &labels, replica_gauges);
        families.add_fields(MetricKind::Gauge, "shard_", &labels, &replica.statistics);
    }
    families.0.into_values().chain([render_call_latency(&node.call_latency)]).collect()
}

fn render_call_latency(histogram: &LatencyHistogram) -> String {
    const NAME: &str = "vatwork_call_latency_seconds";
    let bounds = BUCKET_BOUNDS_US.map(|bound_us| (bound_us as f64 / 1e6).to_string());
    let bounds = bounds.iter().map(String::as_str).chain(["+Inf"]);
    let (mut text, mut total_count) = (format!("# TYPE {NAME} histogram\n"), 0);
    for (bound, count) in bounds.zip(&histogram.bucket_counts) {
        total_count += count;
        text += &format!("{NAME}_bucket{{le=\"{bound}\"}} {total_count}\n");
    }
    text + &format!("{NAME}_sum {}\n{NAME}_count {total_count}\n", histogram.sum_us as f64 / 1e6)
}

#[cfg(test)]
mod tests {
    use vatwork_types::{ShardId, status::ReplicaSummary};

    use super::*;

    #[test]
    fn latency_buckets_are_cumulative_and_in_seconds() {
        let mut report = NodeStatus::default();
        for latency_us in [150, 151, 100_000_000] {
            report.call_latency.record_latency(std::time::Duration::from_micros(latency_us));
        }
        let text = render_metrics(&report);
        for sample in [
            r#"bucket{le="0.00015"} 1"#,
            r#"bucket{le="80"} 2"#,
            r#"bucket{le="+Inf"} 3"#,
            "sum 100.000301",
            "count 3",
        ] {
            assert!(text.contains(&format!("\nvatwork_call_latency_seconds_{sample}\n")), "{text}");
        }
    }

    #[test]
    fn samples_of_one_metric_follow_a_single_type_line() {
        let mut report = NodeStatus::default();
        report.counters.turn_count = 9;
        for (shard, role) in [(ShardId(1), ReplicaRole::Leader), (ShardId(2), ReplicaRole::Learner)]
        {
            report.replicas.push(ReplicaSummary { shard, role, ..Default::default() });
        }
        let text = render_metrics(&report);
        let expected = "# TYPE vatwork_replica_is_leader gauge\n\
            vatwork_replica_is_leader{shard=\"1\"} 1\n\
            vatwork_replica_is_leader{shard=\"2\"} 0\n";
        assert!(text.contains(expected), "{text}");
        assert!(text.contains(" counter\nvatwork_node_turn_count_total 9\n"), "{text}");
    }
}
