//! `vatwork cluster status`. It asks each node directly, so it works without any quorum.

use std::{
    collections::BTreeMap,
    path::PathBuf,
    time::{Duration, Instant, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tokio::time::{sleep, timeout};
use vatwork_client::{ClusterSurvey, Operator};
use vatwork_types::{
    NodeId, ShardId,
    cluster_map::ClusterMap,
    status::{NodeStatus, ShardHealth, ShardSummary, summarize_shards},
};

use super::{domains::list_domain_warnings, version::describe_version};
use crate::{
    connection::ConnectionOptions,
    output::{OutputOptions, Text, format_list, format_time},
};

pub const NODE_STATUS_TIMEOUT: Duration = Duration::from_secs(5);
/// A routine handover leaves a shard briefly without a leader, so it is polled for this long.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const EXPIRY_WARNING_PERIOD: Duration = Duration::from_hours(30 * 24);

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory of a local cluster, instead of --config
    #[arg(long = "data-dir", value_name = "DIRECTORY")]
    data_directory: Option<PathBuf>,
    #[command(flatten)]
    output: OutputOptions,
    #[command(flatten)]
    connection: ConnectionOptions,
}

#[derive(Serialize)]
struct ClusterReport {
    /// The health of the least healthy shard.
    health: ShardHealth,
    map_version: u64,
    /// The cluster version, and what its rise waits for.
    version_summary: String,
    replica_count: u32,
    primary_domain: Option<String>,
    /// For each failure domain, the shards that its loss would stop.
    critical_domains: BTreeMap<String, Vec<ShardId>>,
    nodes: Vec<NodeReport>,
    shards: Vec<ShardSummary>,
    /// Risks that do not affect `health`.
    warnings: Vec<String>,
}

#[derive(Serialize)]
struct NodeReport {
    node: NodeId,
    state: &'static str,
    is_draining: bool,
    client_address: String,
    failure_domain: String,
    /// Absent if the node is unreachable.
    status: Option<NodeStatus>,
}

pub fn run(Arguments { data_directory, output, mut connection }: Arguments) -> Result<()> {
    if let Some(directory) = data_directory {
        connection.config = Some(directory.join("client.toml"));
    }
    let node_timeout = Duration::from_secs(connection.timeout) / 2;
    connection.run_command(async |operator| {
        let election_timeout = ELECTION_TIMEOUT.min(node_timeout / 2);
        let report = poll_until_available(election_timeout, async || {
            fetch_report(operator, node_timeout).await
        })
        .await?;
        output.print_report(&report, |text| describe_cluster(text, &report))?;
        let shards = report.shards.iter().filter(|shard| shard.health == ShardHealth::Unavailable);
        let unavailable_shards = format_list(shards.map(|shard| shard.shard));
        ensure!(unavailable_shards.is_empty(), "unavailable shards: {unavailable_shards}");
        Ok(())
    })
}

/// Returns the first report without an unavailable shard, or the latest once `timeout` has passed.
async fn poll_until_available(
    timeout: Duration,
    mut fetch_report: impl AsyncFnMut() -> Result<ClusterReport>,
) -> Result<ClusterReport> {
    let deadline = Instant::now() + timeout;
    let mut report = fetch_report().await?;
    while report.health == ShardHealth::Unavailable && Instant::now() < deadline {
        sleep(POLL_INTERVAL).await;
        report = fetch_report().await?;
    }
    Ok(report)
}

async fn fetch_report(operator: &Operator, node_timeout: Duration) -> Result<ClusterReport> {
    let ClusterSurvey { map, statuses } =
        operator.survey_cluster(None, node_timeout.min(NODE_STATUS_TIMEOUT)).await?;
    Ok(build_report(&map, statuses))
}

pub async fn fetch_node_status(operator: &Operator, node: NodeId) -> Result<NodeStatus> {
    timeout(NODE_STATUS_TIMEOUT, operator.get_node_status(node))
        .await
        .with_context(|| format!("node={node} does not respond"))?
        .map_err(Into::into)
}

fn build_report(map: &ClusterMap, mut statuses: BTreeMap<NodeId, NodeStatus>) -> ClusterReport {
    let shards = summarize_shards(map, &statuses);
    let health = [ShardHealth::Unavailable, ShardHealth::Degraded]
        .into_iter()
        .find(|health| shards.iter().any(|shard| shard.health == *health))
        .unwrap_or(ShardHealth::Healthy);
    let storage_warnings = statuses.iter().flat_map(|(node, status)| {
        status.storage.list_warnings().into_iter().map(move |text| format!("node={node}: {text}"))
    });
    let warnings = describe_missing_replicas(map)
        .into_iter()
        .chain(list_domain_warnings(map))
        .chain(storage_warnings)
        .chain(statuses.values().flat_map(list_fence_warnings))
        .chain(statuses.values().filter_map(describe_expiry))
        .collect();
    let nodes = map.nodes.iter().map(|(&node, descriptor)| NodeReport {
        node,
        state: match statuses.get(&node) {
            None => "unreachable",
            Some(status) if status.is_shutting_down => "stopping",
            Some(status) if status.is_ready => "ready",
            Some(_) => "waiting",
        },
        is_draining: map.draining_nodes.contains(&node),
        client_address: descriptor.client_address.clone(),
        failure_domain: descriptor.failure_domain.clone(),
        status: statuses.remove(&node),
    });
    ClusterReport {
        health,
        map_version: map.version,
        version_summary: describe_version(map),
        replica_count: map.replica_count,
        primary_domain: map.primary_domain.clone(),
        critical_domains: map.find_critical_domains(),
        nodes: nodes.collect(),
        shards,
        warnings,
    }
}

pub fn describe_missing_replicas(map: &ClusterMap) -> Option<String> {
    let (shard_count, replica_count) = (map.count_under_replicated_shards(), map.replica_count);
    let remedy = match (replica_count as usize).saturating_sub(map.count_usable_nodes()) {
        0 => "replicas are being added".to_owned(),
        count if map.nodes.len() == 1 => {
            format!(
                "add node_count={count} and run `vatwork cluster grow`, or run `cluster set-replicas`"
            )
        }
        count => format!("add node_count={count}, or run `vatwork cluster set-replicas`"),
    };
    (shard_count > 0).then(|| {
        format!(
            "{shard_count} shards have fewer replicas than replica_count={replica_count}: {remedy}"
        )
    })
}

fn describe_cluster(text: &mut Text, report: &ClusterReport) {
    let ClusterReport { health, nodes, shards, .. } = report;
    text.add_line(format_args!(
        "The cluster is {}: {} of {} nodes are reachable, {} of {} shards are healthy",
        format_health(*health),
        nodes.iter().filter(|node| node.status.is_some()).count(),
        nodes.len(),
        shards.iter().filter(|shard| shard.health == ShardHealth::Healthy).count(),
        shards.len(),
    ));
    text.add_line(&report.version_summary);
    if let Some(domain) = &report.primary_domain {
        text.add_line(format_args!("Leaders prefer the failure domain {domain:?}"));
    }
    report.warnings.iter().for_each(|warning| text.add_line(format_args!("Warning: {warning}")));
    text.add_header(&[
        "NODE", "STATE", "ADDRESS", "DOMAIN", "REPLICAS", "LEADERS", "UPTIME", "VERSION",
    ]);
    nodes.iter().for_each(|node| describe_node(text, node, shards));
    text.add_header(&["SHARD", "HEALTH", "LEADER", "REPLICAS", "WAITING FOR"]);
    shards.iter().for_each(|shard| describe_shard(text, shard));
}

/// The summary of a shard omits the replicas outside its placement.
fn list_fence_warnings(status: &NodeStatus) -> impl Iterator<Item = String> {
    status.replicas.iter().filter_map(|replica| {
        let reason = replica.waiting_for.as_ref().filter(|_| replica.is_fenced())?;
        Some(format!("node={}: shard={} is {reason}", status.node, replica.shard))
    })
}

fn describe_expiry(status: &NodeStatus) -> Option<String> {
    let expiry = Duration::from_secs(status.installation.certificate_expiry_unix_s);
    (expiry < UNIX_EPOCH.elapsed().unwrap_or_default() + EXPIRY_WARNING_PERIOD).then(|| {
        let time = format_time(expiry.as_micros() as u64);
        format!("The certificate of node {} expires at {time}", status.node)
    })
}

fn describe_node(text: &mut Text, report: &NodeReport, shards: &[ShardSummary]) {
    let uptime = report.status.as_ref().map_or("-".to_owned(), |status| {
        humantime::format_duration(Duration::from_secs(status.uptime_ms / 1000)).to_string()
    });
    text.add_row(&[
        &report.node,
        &format_args!("{}{}", report.state, if report.is_draining { ", draining" } else { "" }),
        &report.client_address,
        &report.failure_domain,
        &shards.iter().filter(|shard| shard.replicas.contains(&report.node)).count(),
        &shards.iter().filter(|shard| shard.leader == Some(report.node)).count(),
        &uptime,
        &report.status.as_ref().map_or("-", |status| &status.installation.version),
    ]);
}

fn describe_shard(text: &mut Text, summary: &ShardSummary) {
    let suffix = if summary.shard == ShardId::CONTROL { " (control)" } else { "" };
    text.add_row(&[
        &format_args!("{}{suffix}", summary.shard),
        &format_health(summary.health),
        &summary.leader.map_or("-".to_owned(), |leader| leader.to_string()),
        &format_list(&summary.replicas),
        &summary.waiting_for.join("; "),
    ]);
}

fn format_health(health: ShardHealth) -> String {
    format!("{health:?}").to_lowercase()
}

#[cfg(test)]
mod tests {
    use ShardHealth::{Degraded, Healthy, Unavailable};

    use super::*;

    async fn poll_health(timeout: Duration, samples: &[ShardHealth]) -> ShardHealth {
        let mut samples = samples.iter().copied();
        let fetch_report = async || {
            let health = samples.next().unwrap();
            Ok(ClusterReport {
                health,
                map_version: 1,
                version_summary: String::new(),
                replica_count: 3,
                primary_domain: None,
                critical_domains: BTreeMap::new(),
                nodes: Vec::new(),
                shards: Vec::new(),
                warnings: Vec::new(),
            })
        };
        poll_until_available(timeout, fetch_report).await.unwrap().health
    }

    #[tokio::test]
    async fn handover_is_reported_as_an_outage_only_if_it_outlasts_the_timeout() {
        let samples = [Unavailable, Unavailable, Degraded, Healthy];
        assert_eq!(poll_health(Duration::from_hours(1), &samples).await, Degraded);
        assert_eq!(poll_health(Duration::ZERO, &samples).await, Unavailable);
    }
}
